//! The upper bounds of the times of marks.
//!
//! A cut gets its time before it is marked, and the command can be delayed without limit, so that time is only a lower
//! bound. The time of a confirmation is read after the mark was applied, so no step that began later precedes the mark.

use std::collections::BTreeMap;

use quirelog_protocol::shard::CutMark;

use crate::segment::Entry;

/// Those of one period.
#[derive(Default)]
pub(crate) struct Confirmations {
    /// By cut number, for each mark that needs a confirmation.
    times_ms: BTreeMap<u64, Option<u64>>,
}

impl Confirmations {
    /// Takes the entries in log order. Returns each that is no confirmation, with any mark as `Entry::Cut`.
    pub fn absorb_entry(&mut self, entry: Entry) -> Option<Entry> {
        match entry {
            Entry::UnconfirmedCut(mark) => {
                self.times_ms.insert(mark.cut.number, None);
                Some(Entry::Cut(mark))
            }
            Entry::CutConfirmation(confirmation) => {
                let covered_times_ms = self.times_ms.range_mut(..=confirmation.number).rev();
                for (_, time_ms) in covered_times_ms.take_while(|(_, time_ms)| time_ms.is_none()) {
                    *time_ms = Some(confirmation.time_ms);
                }
                None
            }
            entry => Some(entry),
        }
    }

    /// The time by which `mark` was in the log, or `None` if the period does not confirm it. A mark from before protocol
    /// version 5 counts as confirmed at its own time.
    pub fn find_time_ms(&self, mark: &CutMark) -> Option<u64> {
        let time_ms = self.times_ms.get(&mark.cut.number).copied().unwrap_or(Some(0))?;
        Some(time_ms.max(mark.cut.time_ms))
    }
}
