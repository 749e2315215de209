//! The Raft entry with which a leader proposes buffered records: a list of whole batches.
//!
//! Raft, the entry cache and the state machine see it only with every batch inline. In a message to a follower and on a
//! replica's own disk, a batch that is there already is replaced with a reference; see `held_appends` and
//! `commit_buffer::references`.

use bytes::Bytes;
use quirelog_protocol::codec::{DecodeError, decode_message, encode_message};
use quirelog_protocol::envelope::CommandBatch;
use quirelog_protocol::shard::{Command, KnownHistory, WriterId};
use serde::{Deserialize, Serialize};

use super::commit_buffer::{BatchId, RecordBatch};

/// The first byte of the entry. That of any other is the index of a command, or a key of a membership change.
const TAG: u8 = 0x7f;

#[derive(Clone, Serialize, Deserialize)]
pub enum BatchSource<Data = Bytes> {
    Inline(Data),
    /// The recipient is expected to hold the batch.
    Omitted,
    /// At this index in the log of the replica's commit buffer.
    Stored(u64),
}

pub struct RecordEntry {
    /// Numbers the entries of one leader, so that a rollback behind them shows as one behind a client's batch does.
    writer: WriterId,
    pub batches: Vec<(BatchId, BatchSource)>,
}

impl RecordEntry {
    pub fn new(writer: WriterId, batches: &[RecordBatch]) -> Self {
        let batches = batches.iter().map(|batch| (batch.id, BatchSource::Inline(batch.commands.0.clone())));
        Self { writer, batches: batches.collect() }
    }

    pub fn encode(&self) -> Bytes {
        encode_message(&(TAG, self.writer, &self.batches)).into()
    }

    /// Returns `None` for another kind of entry. The batches are not copied or read.
    pub fn decode(data: &Bytes) -> Option<Result<Self, DecodeError>> {
        let result = decode_message::<(WriterId, Vec<(BatchId, BatchSource<&[u8]>)>)>(data.strip_prefix(&[TAG])?);
        let share_data = |(id, source)| match source {
            BatchSource::Inline(bytes) => (id, BatchSource::Inline(data.slice_ref(bytes))),
            BatchSource::Omitted => (id, BatchSource::Omitted),
            BatchSource::Stored(log_index) => (id, BatchSource::Stored(log_index)),
        };
        Some(result.map(|(writer, batches)| Self { writer, batches: batches.into_iter().map(share_data).collect() }))
    }

    /// The entry of `data` with the references that `find_reference` returns, or `None` if there is none.
    pub fn replace_batches(data: &Bytes, find_reference: impl Fn(BatchId) -> Option<BatchSource>) -> Option<Bytes> {
        let (mut entry, mut has_reference) = (Self::decode(data)?.ok()?, false);
        for (id, source) in &mut entry.batches {
            if let Some(reference) = find_reference(*id) {
                (*source, has_reference) = (reference, true);
            }
        }
        has_reference.then(|| entry.encode())
    }

    /// The commands that the entry stands for.
    pub fn into_commands(self) -> Result<Vec<Command>, DecodeError> {
        let mut commands = vec![Command::ExtendHistory { writer: self.writer, known: KnownHistory::default() }];
        for (id, source) in self.batches {
            let BatchSource::Inline(data) = source else { return Err(DecodeError(format!("{id:?} is not inline"))) };
            commands.extend(CommandBatch(data).decode_commits()?.into_iter().map(Command::CommitBuffered));
        }
        Ok(commands)
    }
}
