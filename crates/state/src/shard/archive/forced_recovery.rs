//! What a forced recovery leaves for the settlement of its messages. See journal/settling-a-forced-recovery.md.
//!
//! The shard is paused like one that was restored in place. The events that its survivor had not uploaded stay queued, because
//! they have the last messages and the recovered state of each session. The lost history may have used their positions for other
//! events, so they are moved to end at the first position of the new generation. A mark precedes them, whose `previous_number` is
//! where they began. If they began in the queue of an earlier survivor, another mark follows the rest of that queue.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use quirelog_format::PinId;
use quirelog_protocol::codec::encode_message;
use quirelog_protocol::shard::{
    ArchiveEvent, Cut, CutMark, Reply, RestorePoint, RestoreStage, ShardSequence, get_first_position,
    is_survivor_queue_position,
};

use super::ImagePin;
use crate::shard::replay::Rule;
use crate::shard::{Answer, ShardMachine};

impl ShardMachine {
    /// Continues from this replica's state in a generation above `used_generation`.
    pub fn recover_from_survivor(&mut self, used_generation: u64) {
        let state = &self.archive.state;
        let archived_cut = state.spans.back().map(|span| span.last).unwrap_or_default();
        let events = self.list_surviving_events(archived_cut).unwrap_or_default();
        let cluster = self.header.budget.settings.cluster_id;
        // The lost history may have released a shard that is paused here. A pause for its own cluster is settled from its own cut.
        let needs_settlement = match state.restore_stage {
            RestoreStage::Running => true,
            RestoreStage::Paused(point) => point.source != cluster && archived_cut.number > 0 && !events.is_empty(),
            _ => false,
        };
        if needs_settlement {
            let point = RestorePoint::from_recovery(cluster, archived_cut.number);
            self.archive.state.restore_stage = RestoreStage::Paused(point);
        }
        let find_pin =
            |event: &ArchiveEvent| if let ArchiveEvent::Image { pin, .. } = event { Some(*pin) } else { None };
        let kept_pins = BTreeSet::from_iter(events.iter().filter_map(find_pin));
        // These two need the recording, so they precede its end as they do in `start_generation`.
        self.retain_lost_backup();
        self.archive.forget_image_uploads();
        self.drop_queue(&kept_pins);
        self.start_generation();
        while self.get_generation() <= used_generation {
            self.start_generation();
        }
        self.queue_surviving_events(&events);
    }

    pub(crate) fn release_after_recovery(&mut self) {
        let stage = &mut self.archive.state.restore_stage;
        if stage.get_recovery_cut_number().is_some() {
            *stage = RestoreStage::Running;
        }
    }

    /// Returns `None` if there is nothing to keep, or if memory lacks a part of the queue.
    fn list_surviving_events(&self, archived_cut: Cut) -> Option<Vec<ArchiveEvent>> {
        let state = &self.archive.state;
        let has_earlier_queue = is_survivor_queue_position(state.start_position);
        if (state.recording.is_none() && !has_earlier_queue) || !self.follows_rule(Rule::KeepSurvivorQueue) {
            return None;
        }
        let mark = CutMark {
            cut: archived_cut,
            previous_number: state.start_position,
            base_position: None,
            last_sequence: ShardSequence(self.header.last_sequence),
        };
        let (mut events, mut position) = (vec![ArchiveEvent::Cut(mark)], state.start_position);
        if has_earlier_queue {
            position = get_first_position(self.get_generation());
            events.extend(self.decode_events(state.start_position..position)?);
            events.push(ArchiveEvent::Cut(mark));
        }
        events.extend(self.decode_events(position..state.end_position)?.into_iter().filter(|event| {
            use ArchiveEvent::{Create, Delete, Image, Record};
            matches!(event, Record(_) | Create { .. } | Image { .. } | Delete { .. })
        }));
        Some(events)
    }

    fn decode_events(&self, positions: Range<u64>) -> Option<Vec<ArchiveEvent>> {
        let (mut position, mut events, mut bytes) = (positions.start, Vec::new(), Bytes::new());
        while position < positions.end {
            if bytes.is_empty() {
                let Answer::Ready(Reply::Blob(chunk)) = self.archive.queue.read_events(position)? else { return None };
                bytes = chunk;
            }
            let (event, remainder) = postcard::take_from_bytes(&bytes).ok()?;
            let size_bytes = bytes.len() - remainder.len();
            events.push(event);
            bytes = bytes.slice(size_bytes..);
            position += size_bytes as u64;
        }
        Some(events)
    }

    fn queue_surviving_events(&mut self, events: &[ArchiveEvent]) {
        if events.is_empty() {
            return;
        }
        let get_size_bytes = |event| encode_message(event).len() as u64;
        let start_position = get_first_position(self.get_generation()) - events.iter().map(get_size_bytes).sum::<u64>();
        let (state, queue) = (&mut self.archive.state, &mut self.archive.queue);
        state.start_position = start_position;
        state.end_position =
            events.iter().fold(start_position, |position, event| position + queue.push_event(position, event));
    }

    /// Whether the queue has the survivor's events, and no recording has started behind them.
    pub(super) fn has_only_surviving_events(&self) -> bool {
        let state = &self.archive.state;
        state.recording.is_none() && is_survivor_queue_position(state.start_position)
    }

    /// The pins of the queued events, oldest first.
    pub(super) fn list_queued_pins(&self) -> Vec<PinId> {
        if let Some(recording) = &self.archive.state.recording {
            return recording.pins.iter().map(|image| image.pin).collect();
        }
        if !self.has_only_surviving_events() {
            return Vec::new();
        }
        let pins = self.sessions.iterate_resident().flat_map(|session| &session.pins);
        let mut ids = Vec::from_iter(pins.filter(|(_, pin)| pin.is_image()).map(|(id, _)| *id));
        ids.sort_unstable();
        ids
    }

    /// For the recording that starts behind the survivor's events. Their pins last until the last of them is acknowledged.
    pub(super) fn list_surviving_pins(&self) -> impl Iterator<Item = ImagePin> + use<> {
        let (position, mark_count) = (self.archive.state.end_position.saturating_sub(1), self.archive.state.mark_count);
        self.list_queued_pins().into_iter().map(move |pin| ImagePin { pin, position, mark_count })
    }
}
