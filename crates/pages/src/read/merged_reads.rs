//! Lets identical reads of blocks share one request, in either tier.
//!
//! After a failover every queued step of a session, and the prefetch of each of its statements, misses the same pages.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use quirelog_format::Block;
use rustc_hash::FxHashMap;

use crate::bulk::{PackError, Priority};
use crate::cache::PackKey;

/// The priority is part of the identity, so that a demand read never waits in the prefetch queue.
type ReadId = (PackKey, Range<u32>, Priority);
type BlockRead = BoxFuture<'static, Result<Vec<Block>, PackError>>;

#[derive(Clone, Default)]
pub(crate) struct MergedReads(Arc<Mutex<FxHashMap<ReadId, WeakShared<BlockRead>>>>);

/// Unregisters a read when it finishes or its last waiter is cancelled.
struct ReadRegistration {
    reads: MergedReads,
    id: ReadId,
}

impl Drop for ReadRegistration {
    fn drop(&mut self) {
        self.reads.0.lock().remove(&self.id);
    }
}

impl MergedReads {
    /// Returns the read with this `id` that is in flight, or else `read`.
    pub fn join_or_start(
        &self,
        id: ReadId,
        read: impl Future<Output = Result<Vec<Block>, PackError>> + Send + 'static,
    ) -> Shared<BlockRead> {
        let mut reads_in_flight = self.0.lock();
        if let Some(read) = reads_in_flight.get(&id).and_then(WeakShared::upgrade) {
            metrics::counter!("quirelog_merged_reads_total").increment(1);
            return read;
        }
        let registration = ReadRegistration { reads: self.clone(), id: id.clone() };
        let read = async move {
            let _registration = registration;
            read.await
        };
        let read = read.boxed().shared();
        reads_in_flight.extend(read.downgrade().map(|weak| (id, weak)));
        read
    }
}
