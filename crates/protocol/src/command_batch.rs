//! The commands of one request or log entry, as bytes.

use bytes::Bytes;
use quirelog_format::CommitRecord;
use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, take_message};
use crate::shard::Command;
use crate::version::VersionRange;

/// The indexes of these variants in `Command`, with which their encodings start.
const COMMIT_INDEX: u8 = 2;
const COMMIT_BUFFERED_INDEX: u8 = 17;

/// Concatenated encoded commands. A leader puts these bytes in a log entry unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandBatch(pub Bytes);

impl CommandBatch {
    pub fn encode<'a>(commands: impl IntoIterator<Item = &'a Command>) -> Self {
        let commands: Vec<_> = commands.into_iter().collect();
        let count_bytes = |command| postcard::serialized_size(command).expect("commands have no fallible serializer");
        let mut buffer = vec![0; commands.iter().map(count_bytes).sum()];
        commands.iter().fold(0, |offset, command| {
            offset + postcard::to_slice(command, &mut buffer[offset..]).expect("buffer has the serialized size").len()
        });
        Self(buffer.into())
    }

    /// The deltas of a commit record are not copied or read. They keep the whole batch in memory.
    pub fn decode(&self) -> Result<Vec<Command>, DecodeError> {
        let (mut commands, mut bytes) = (Vec::new(), &self.0[..]);
        while !bytes.is_empty() {
            let (command, remainder) = self.take_command(bytes)?;
            commands.push(command);
            bytes = remainder;
        }
        // To the release before it, the test builds' next command must be as unknown as any other new one.
        match commands.iter().map(Command::get_required_version).max() {
            Some(version) if version > VersionRange::get_supported().max => {
                Err(DecodeError(format!("a command requires protocol version {version}")))
            }
            _ => Ok(commands),
        }
    }

    /// As `decode`, for a batch that must hold nothing but `Command::Commit`.
    pub fn decode_commits(&self) -> Result<Vec<CommitRecord>, DecodeError> {
        let (mut records, mut bytes) = (Vec::new(), &self.0[..]);
        while let Some((&index, fields)) = bytes.split_first() {
            if index != COMMIT_INDEX {
                return Err(DecodeError(format!("command has the index {index}, expected {COMMIT_INDEX}")));
            }
            let (record, remainder) = self.take_record(fields)?;
            records.push(record);
            bytes = remainder;
        }
        Ok(records)
    }

    /// `bytes` are a suffix of the batch.
    fn take_command<'a>(&self, bytes: &'a [u8]) -> Result<(Command, &'a [u8]), DecodeError> {
        let (create_command, fields): (fn(CommitRecord) -> Command, _) = match bytes {
            [COMMIT_INDEX, fields @ ..] => (Command::Commit, fields),
            [COMMIT_BUFFERED_INDEX, fields @ ..] => (Command::CommitBuffered, fields),
            _ => return take_message(bytes),
        };
        self.take_record(fields).map(|(record, remainder)| (create_command(record), remainder))
    }

    fn take_record<'a>(&self, fields: &'a [u8]) -> Result<(CommitRecord, &'a [u8]), DecodeError> {
        let ((uid, epoch, previous_checksum, state, summary, deltas), remainder) =
            take_message::<(_, _, _, _, _, &[u8])>(fields)?;
        let record = CommitRecord { uid, epoch, previous_checksum, state, summary, deltas: self.0.slice_ref(deltas) };
        Ok((record, remainder))
    }
}

#[cfg(test)]
mod tests {
    use quirelog_format::{Checksum, DatabaseState, Epoch, Lsn, SessionUid, WorkflowSummary};

    use super::*;
    use crate::codec::encode_message;

    #[test]
    fn records_decode_as_serde_encodes_them_and_share_the_batch() {
        let record = CommitRecord {
            uid: SessionUid(1),
            epoch: Epoch(2),
            previous_checksum: Checksum(3),
            state: DatabaseState { lsn: Lsn(4), page_size: 5, page_count: 6, checksum: Checksum(7) },
            summary: WorkflowSummary { wake_at_ms: Some(8), paused_count: 9, failed_count: 10, ..Default::default() },
            deltas: vec![11; 300].into(),
        };
        let commands =
            [Command::Commit(record.clone()), Command::ForgetGarbage(Vec::new()), Command::CommitBuffered(record)];
        let batch = CommandBatch::encode(&commands);
        assert_eq!(batch.0, commands.iter().flat_map(encode_message).collect::<Vec<_>>());
        let decoded_commands = batch.decode().unwrap();
        assert_eq!(decoded_commands, commands);
        for command in decoded_commands {
            if let Command::Commit(record) | Command::CommitBuffered(record) = command {
                assert!(batch.0.as_ptr_range().contains(&record.deltas.as_ptr()));
            }
        }
    }
}
