//! Reads all value files in turn, a small range at a time, so that damage is found before more of it accumulates and
//! while peers still have a copy. It bypasses the page cache, which would hide the disk and lose its useful pages.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use super::direct_io::{AlignedBuffer, open_direct};
use super::sector::{SECTOR_BYTES, compute_syndrome};
use super::value_file::ValueFile;
use super::value_map::ValueMap;
use crate::storage::{DiskError, GroupId};

/// A log fsync can wait for one such read.
const RANGE_BYTES: usize = 256 << 10;

/// Groups ascend, but file ids descend: a busy group adds files faster than they are read.
pub struct ScrubCursor {
    group: GroupId,
    file_id: u64,
    offset: u64,
}

impl Default for ScrubCursor {
    fn default() -> Self {
        Self { group: GroupId::CONTROL, file_id: u64::MAX, offset: 0 }
    }
}

impl ScrubCursor {
    pub fn scrub_next_range(&mut self, maps: &BTreeMap<GroupId, Arc<ValueMap>>) -> Option<(GroupId, DiskError)> {
        let current_file = maps.get(&self.group).and_then(|map| Some((self.group, map.find_file(self.file_id)?)));
        let mut next_maps = maps.range(GroupId(self.group.0 + 1)..).chain(maps);
        let (group, (file, size_bytes)) =
            current_file.or_else(|| next_maps.find_map(|(&group, map)| Some((group, map.find_file(u64::MAX)?))))?;
        let offset = if (group, file.id) == (self.group, self.file_id) { self.offset } else { 0 };
        let end = size_bytes.min(offset + RANGE_BYTES as u64);
        let result = find_damaged_sector(&file, offset, end.saturating_sub(offset) as usize);
        *self = match file.id.checked_sub(1) {
            _ if end < size_bytes && matches!(result, Ok(None)) => Self { group, file_id: file.id, offset: end },
            Some(file_id) => Self { group, file_id, offset: 0 },
            None => Self { group: GroupId(group.0 + 1), ..Self::default() },
        };
        let path = &file.location.path;
        match result {
            Ok(sector_index) => sector_index.map(|index| {
                file.damage.record_sector(path, index, false);
                (group, DiskError::Corrupt(format!("{}: sector {index} fails its CRC", path.display())))
            }),
            // No reply has needed the range, so the node keeps serving. It would meet the error again after a restart.
            Err(error) => {
                tracing::error!(path = %path.display(), offset, %error, "cannot read a value file; replace the disk");
                metrics::counter!("quirelog_store_corrupt_values_total").increment(1);
                None
            }
        }
    }
}

/// The first sector in the range that fails its CRC or is absent.
fn find_damaged_sector(file: &ValueFile, offset: u64, size_bytes: usize) -> io::Result<Option<usize>> {
    let mut buffer = AlignedBuffer::new(RANGE_BYTES);
    let buffer = buffer.get_prefix(RANGE_BYTES);
    open_direct(File::options().read(true), &file.location.path)?.read_at(buffer, offset)?;
    metrics::counter!("quirelog_store_scrubbed_bytes_total").increment(size_bytes as u64);
    let index = buffer[..size_bytes].as_chunks().0.iter().position(|sector| compute_syndrome(sector) != 0);
    Ok(index.map(|index| offset as usize / SECTOR_BYTES + index))
}
