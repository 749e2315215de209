//! The record of a shard's restore in place, which carries the settlement of its messages from the command to the release of its
//! workflows.
//!
//! There is one for each generation, so the settlement of one restore never releases another. It stays after the release: a later
//! restore to a cut before that release lacks the same messages.

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::segment::{decode_checked, encode_checked};
use crate::{Error, Result, ShardArchive};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreRecord {
    /// The cut to which the shard is restored.
    pub cut_number: u64,
    pub stage: SettlementStage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SettlementStage {
    Unplanned,
    /// The workflow core defines the contents.
    Planned(Vec<u8>),
    /// Every cut above `announced_number` holds the messages that were delivered again.
    Delivered {
        announced_number: u64,
    },
}

/// Stores the result of one comparison, which has a record for the generation of each shard. The shards without a settlement come
/// last, so a release is refused for as long as another shard has one from before their loss.
pub async fn write_settlements(records: &[(ShardArchive, u64, RestoreRecord)]) -> Result<()> {
    let mut first_records = Vec::new();
    for entry @ (archive, generation, record) in records {
        match archive.has_settlement(*generation).await? {
            true => archive.write_restore_record(*generation, record).await?,
            false => first_records.push(entry),
        }
    }
    for (archive, generation, record) in first_records {
        archive.write_restore_record(*generation, record).await?;
    }
    Ok(())
}

impl ShardArchive {
    fn get_restore_record_path(&self, generation: u64) -> Path {
        self.get_record_path("restored", generation)
    }

    pub async fn write_restore_record(&self, generation: u64, record: &RestoreRecord) -> Result<()> {
        let path = self.get_restore_record_path(generation);
        self.bucket.put_object(&path, encode_checked(record, generation).into()).await.map(drop)
    }

    pub async fn read_restore_record(&self, generation: u64) -> Result<Option<RestoreRecord>> {
        let path = self.get_restore_record_path(generation);
        match self.bucket.read_object(&path, None, 0, |bytes| decode_checked(&bytes, generation)).await {
            Err(Error::Missing(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// As `read_restore_record`, but a damaged record counts as absent. The verification reports it.
    pub async fn read_intact_restore_record(&self, generation: u64) -> Result<Option<RestoreRecord>> {
        match self.read_restore_record(generation).await {
            Err(Error::Corrupt(_)) => Ok(None),
            result => result,
        }
    }

    /// Whether a release may have delivered messages to `generation`.
    pub(crate) async fn has_settlement(&self, generation: u64) -> Result<bool> {
        match self.read_restore_record(generation).await {
            Err(Error::Corrupt(_)) => Ok(true),
            result => Ok(result?.is_some_and(|record| record.stage != SettlementStage::Unplanned)),
        }
    }

    /// Removes the messages from the records before `generation`, whose own settlement has replaced them. A purge does not
    /// visit these records.
    pub async fn erase_earlier_settlements(&self, generation: u64) -> Result<()> {
        for generation in 1..generation {
            if let Some(RestoreRecord { cut_number, stage: SettlementStage::Planned(_) }) =
                self.read_intact_restore_record(generation).await?
            {
                let record = RestoreRecord { cut_number, stage: SettlementStage::Unplanned };
                self.write_restore_record(generation, &record).await?;
            }
        }
        Ok(())
    }

    /// Returns the cut of the earliest restore up to `generation` whose settlement the state at `cut_number` lacks.
    pub(crate) async fn find_unsettled_cut(&self, generation: u64, cut_number: u64) -> Result<Option<u64>> {
        let mut earliest_number = None;
        for generation in (1..=generation).rev() {
            match self.read_restore_record(generation).await? {
                // That settlement included the earlier ones.
                Some(RestoreRecord { stage: SettlementStage::Delivered { announced_number }, .. })
                    if announced_number < earliest_number.unwrap_or(cut_number) =>
                {
                    break;
                }
                Some(record) => earliest_number = Some(record.cut_number.min(earliest_number.unwrap_or(cut_number))),
                None => {}
            }
        }
        Ok(earliest_number)
    }
}
