//! A line in the bucket that is replaced every few seconds, and that a reader finds without a listing.
//!
//! A versioned bucket slows down once one key has millions of versions. So the line goes to one of `UPDATE_KEY_COUNT` keys,
//! which changes every hour. Only then is the record's own key written, with the line and the name of that update key.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use object_store::path::Path;

use crate::{Bucket, Error, Result};

const ROTATION_INTERVAL_MS: u64 = 3_600_000;
/// A late PUT of an earlier interval can replace the record's own key, so a writer reads it this often.
const CHECK_INTERVAL_MS: u64 = 60_000;
/// At one write every 3 s, each gets about 41,000 versions a year.
const UPDATE_KEY_COUNT: u64 = 256;

pub struct RotatingRecord {
    bucket: Bucket,
    path: Path,
    /// The number of the interval in which this writer last wrote `path`.
    interval_number: AtomicU64,
    /// The number of the check interval in which this writer last read or wrote `path`.
    check_number: AtomicU64,
}

impl RotatingRecord {
    pub(crate) fn new(bucket: Bucket, path: Path) -> Self {
        Self { bucket, path, interval_number: AtomicU64::new(u64::MAX), check_number: AtomicU64::new(u64::MAX) }
    }

    fn get_update_path(&self, index: u64) -> Path {
        Path::from(format!("{}-updates/{index}", self.path))
    }

    /// `time_ms` is that of a recent cut, so that successive writers choose the same key.
    pub async fn write_line(&self, line: &str, time_ms: u64) -> Result<()> {
        let interval_number = time_ms / ROTATION_INTERVAL_MS;
        let index = interval_number % UPDATE_KEY_COUNT;
        // In this order no reader takes the line that the update key had in an earlier interval.
        self.bucket.put_object(&self.get_update_path(index), format!("{line}\n").into()).await?;
        let check_number = time_ms / CHECK_INTERVAL_MS;
        if self.interval_number.load(Ordering::Relaxed) != interval_number
            || (self.check_number.load(Ordering::Relaxed) != check_number
                && self.read_lines(&self.path).await?.get(1) != Some(&index.to_string()))
        {
            self.bucket.put_object(&self.path, format!("{line}\n{index}\n").into()).await?;
            self.interval_number.store(interval_number, Ordering::Relaxed);
        }
        self.check_number.store(check_number, Ordering::Relaxed);
        Ok(())
    }

    /// Returns `None` if there is no record. That of release 0.3.0 names no update key.
    pub(crate) async fn read_line(&self) -> Result<Option<String>> {
        let mut lines = self.read_lines(&self.path).await?.into_iter();
        let (line, index) = (lines.next(), lines.next().and_then(|text| text.parse().ok()));
        let Some(index) = index else { return Ok(line) };
        Ok(self.read_lines(&self.get_update_path(index)).await?.into_iter().next().or(line))
    }

    async fn read_lines(&self, path: &Path) -> Result<Vec<String>> {
        let split_lines = |bytes: Bytes| Ok(String::from_utf8_lossy(&bytes).lines().map(str::to_owned).collect());
        match self.bucket.read_object(path, None, 0, split_lines).await {
            Err(Error::Missing(_)) => Ok(Vec::new()),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use futures::TryStreamExt;
    use object_store::memory::InMemory;
    use object_store::{ObjectStore, ObjectStoreExt};

    use super::*;

    fn open_record(store: &Arc<InMemory>) -> RotatingRecord {
        RotatingRecord::new(Bucket::new(store.clone()), Path::from("record"))
    }

    #[tokio::test]
    async fn reader_has_the_last_line_and_no_key_gets_more_writes_than_one_interval_has() {
        const WRITES_PER_INTERVAL: u64 = 10;
        let store = Arc::new(InMemory::new());
        let (writers, reader) = ([open_record(&store), open_record(&store)], open_record(&store));
        let mut versions = BTreeMap::<Path, Vec<_>>::new();
        for count in 0..3 * WRITES_PER_INTERVAL {
            let (line, time_ms) = (count.to_string(), count * ROTATION_INTERVAL_MS / WRITES_PER_INTERVAL);
            writers[count as usize / 7 % 2].write_line(&line, time_ms).await.unwrap();
            assert_eq!(reader.read_line().await, Ok(Some(line)));
            for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
                let e_tags = versions.entry(object.location).or_default();
                e_tags.push(object.e_tag);
                e_tags.dedup();
            }
        }
        assert!(versions.values().all(|e_tags| e_tags.len() as u64 <= WRITES_PER_INTERVAL), "{versions:?}");
    }

    #[tokio::test]
    async fn reader_follows_a_reused_key_and_a_clock_that_is_set_back() {
        let record = open_record(&Arc::new(InMemory::new()));
        for interval_number in [1, 2, UPDATE_KEY_COUNT + 1, 2] {
            let line = interval_number.to_string();
            record.write_line(&line, interval_number * ROTATION_INTERVAL_MS).await.unwrap();
            assert_eq!(record.read_line().await, Ok(Some(line)));
        }
    }

    #[tokio::test]
    async fn late_put_of_the_previous_interval_is_repaired_within_a_minute() {
        let store = Arc::new(InMemory::new());
        let record = open_record(&store);
        record.write_line("early", 0).await.unwrap();
        let late_contents = store.get(&record.path).await.unwrap().bytes().await.unwrap();
        record.write_line("next", ROTATION_INTERVAL_MS).await.unwrap();
        store.put(&record.path, late_contents.into()).await.unwrap();
        record.write_line("last", ROTATION_INTERVAL_MS + 60_000).await.unwrap();
        assert_eq!(record.read_line().await, Ok(Some("last".to_owned())));
    }

    #[tokio::test]
    async fn record_of_release_0_3_0_or_without_its_update_key_has_its_own_line() {
        let store = Arc::new(InMemory::new());
        let record = open_record(&store);
        assert_eq!(record.read_line().await, Ok(None));
        for text in ["1234\n", "1234\n7\n"] {
            store.put(&record.path, text.into()).await.unwrap();
            assert_eq!(record.read_line().await, Ok(Some("1234".to_owned())));
        }
    }
}
