//! Finds the entries of a dry run whose delivery woke other branches, as a channel does, after which the code registered
//! two steps of one kind and name. Neither names nor origins show which branch has which of them.
//!
//! `sharing` ignores such a wake-up if the entry's step has the function's own waker, or a pending step has the same
//! waker. Here every wake-up counts, unless it can be the yield of a stream that has just polled a step.
//! See journal/bug-retry-misses-channel.md.

use std::sync::Arc;
use std::task::Waker;

use rustc_hash::FxHashSet;

use super::entry::{EntryKind, StepId};
use super::wake::WakeFlag;

/// The numbers of wake-ups of the function by value and by reference.
type WakeUpCounts = [u64; 2];

#[derive(Default)]
pub struct ChannelTracker {
    /// `None` outside a delivery.
    delivery_index: Option<u32>,
    /// The address of the waker with which the code took the delivered result. `None` until then.
    result_waker_address: Option<usize>,
    /// As of the last poll of a step since the result, the highest counts that yields explain.
    max_wake_up_counts: WakeUpCounts,
    has_woken_branch: bool,
    /// The steps that have been registered since `has_woken_branch` holds.
    successor_names: FxHashSet<(EntryKind, Arc<str>)>,
    /// In ascending order.
    ambiguous_indexes: Vec<u32>,
}

impl ChannelTracker {
    pub fn start_delivery(&mut self, index: u32) {
        let ambiguous_indexes = std::mem::take(&mut self.ambiguous_indexes);
        *self = Self { delivery_index: Some(index), ambiguous_indexes, ..Self::default() };
    }

    pub fn finish_delivery(&mut self) {
        self.delivery_index = None;
    }

    /// Call it for each poll of a step with `waker`.
    pub fn record_poll(&mut self, waker: &Waker, has_result: bool, wake_flag: &WakeFlag) {
        let (counts, address) = (self.check_wake_ups(wake_flag), waker.data().addr());
        if has_result {
            self.result_waker_address.get_or_insert(address);
        }
        // A stream yields by reference. One that is nested in it also wakes the function once by value.
        let yield_count = u64::from(!has_result && self.result_waker_address != Some(address));
        self.max_wake_up_counts = counts.map(|count| count + yield_count);
    }

    pub fn record_registration(&mut self, step: &StepId, wake_flag: &WakeFlag) {
        self.check_wake_ups(wake_flag);
        if self.has_woken_branch && !self.successor_names.insert((step.kind, step.name.clone())) {
            self.ambiguous_indexes.extend(self.delivery_index.take());
        }
    }

    /// Updates `has_woken_branch`, and returns the current counts.
    fn check_wake_ups(&mut self, wake_flag: &WakeFlag) -> WakeUpCounts {
        let by_value_count = wake_flag.get_wake_up_count();
        let counts = [by_value_count, wake_flag.get_total_wake_up_count().saturating_sub(by_value_count)];
        self.has_woken_branch |= self.result_waker_address.is_some()
            && counts.iter().zip(&self.max_wake_up_counts).any(|(count, max_count)| count > max_count);
        counts
    }

    /// The last such entry that is not after `max_index`.
    pub fn find_last_ambiguous_index(&self, max_index: Option<u32>) -> Option<u32> {
        self.ambiguous_indexes.iter().copied().rfind(|&index| Some(index) <= max_index)
    }
}
