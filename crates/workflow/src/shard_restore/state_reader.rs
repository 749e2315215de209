//! Runs queries on the archived states of many sessions, without a cluster.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, stream};
use quirelog_backup::{SessionStates, StateRange};
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::{Lsn, SessionId, SessionUid};
use quirelog_pages::{ImageHistory, ImageVerifier};
use quirelog_protocol::shard::SessionImage;
use quirelog_sqlite::{ConnectionPool, Database, Limits, PoolOptions};
use rusqlite::Connection;

/// Most of them wait for the bucket if the sessions are offloaded.
const SESSION_CONCURRENCY: usize = 64;

#[derive(Clone)]
pub struct StateReader {
    verifier: Arc<ImageVerifier>,
    pool: ConnectionPool,
}

/// The states of one `StateRange`. Its queries block.
pub struct OpenRange {
    pub range: StateRange,
    history: Arc<ImageHistory>,
    database: Database,
}

/// Collects what it needs of one session. It gets the session's ranges in order.
pub trait SessionVisitor: Send + 'static {
    fn visit_range(&mut self, range: &OpenRange) -> Result<()>;
}

impl OpenRange {
    pub fn get_lsns(&self) -> RangeInclusive<u64> {
        self.range.first_lsn.0..=*self.history.get_lsns().end()
    }

    pub fn is_held(&self, lsn: u64) -> bool {
        self.history.find_summary(Lsn(lsn)).is_some_and(|summary| summary.is_held())
    }

    pub fn query_state<T>(&self, lsn: u64, query: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        query_archived_state(&self.database, &self.history, lsn, query)
    }
}

/// It blocks. `history` must have `lsn`.
pub fn query_archived_state<T>(
    database: &Database,
    history: &Arc<ImageHistory>,
    lsn: u64,
    query: impl FnOnce(&Connection) -> Result<T>,
) -> Result<T> {
    let source = history.open_state(Lsn(lsn));
    let result = database.read(source, &Limits::default(), |reader| query(reader.get_engine_connection()));
    result.map_err(|error| match (error, history.take_error()) {
        (_, Some(cause)) => cause.into(),
        (quirelog_sqlite::Error::Body(error), None) => error,
        (error, None) => Error::internal(format!("cannot read LSN {lsn}: {error}")),
    })
}

impl StateReader {
    pub fn new(verifier: ImageVerifier) -> Self {
        Self { verifier: Arc::new(verifier), pool: ConnectionPool::new(PoolOptions::default()) }
    }

    /// Returns each session's visitor. `unchecked` gets a line for each session of which a range cannot be read.
    pub async fn visit_sessions<V: SessionVisitor>(
        &self,
        states: &SessionStates,
        create_visitor: impl Fn(&StateRange) -> V,
        unchecked: &mut Vec<String>,
    ) -> Result<BTreeMap<SessionUid, (SessionId, V)>> {
        let mut visitors = BTreeMap::new();
        let mut batches = pin!(states.stream_batches());
        while let Some(batch) = batches.next().await {
            let mut ranges_by_uid = BTreeMap::<_, Vec<_>>::new();
            for (range, image) in batch? {
                ranges_by_uid.entry(range.get_uid()).or_default().push((range.clone(), image));
            }
            let visits = ranges_by_uid.into_iter().map(|(uid, ranges)| {
                let (reader, session) = (self.clone(), ranges[0].0.get_session().clone());
                let mut visitor =
                    visitors.remove(&uid).map_or_else(|| create_visitor(&ranges[0].0), |(_, visitor)| visitor);
                move || {
                    let visit = |(range, image)| reader.visit_range(&mut visitor, range, image);
                    let errors: Vec<_> = ranges.into_iter().map(visit).filter_map(Result::err).collect();
                    (uid, session, visitor, errors)
                }
            });
            let visits = stream::iter(Vec::from_iter(visits)).map(tokio::task::spawn_blocking);
            let mut results = visits.buffer_unordered(SESSION_CONCURRENCY);
            while let Some(result) = results.next().await {
                let (uid, session, visitor, errors) = result.map_err(|error| Error::internal(error.to_string()))?;
                if let Some(error) = errors.iter().find(|error| error.code == ErrorCode::BulkUnavailable) {
                    return Err(error.clone());
                }
                unchecked.extend(errors.first().map(|error| format!("session {:?}: {error}", session.as_str())));
                visitors.insert(uid, (session, visitor));
            }
        }
        Ok(visitors)
    }

    fn visit_range(
        &self,
        visitor: &mut impl SessionVisitor,
        range: StateRange,
        image: quirelog_backup::Result<SessionImage>,
    ) -> Result<()> {
        // An object that is missing will not return, unlike a bucket that is down.
        let image = image.map_err(|error| Error::new(ErrorCode::CorruptData, error.to_string()))?;
        let history = self.verifier.open_history(image)?;
        visitor.visit_range(&OpenRange { range, history, database: self.pool.create_database() })
    }
}
