//! The stored form of a base's catalog: pages of slot ranges, followed by their directory. A lookup of one session reads
//! the directory and one page, however many sessions the shard has.

use bytes::Bytes;
use object_store::GetRange;
use quirelog_format::{SLOT_COUNT, SessionId};
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::shard::{Catalog, CatalogSession, ReleasedCatalog, ShardSequence};
use serde::{Deserialize, Serialize};

use crate::layout::BaseKey;
use crate::segment::{Extent, decode_checked, decode_versioned, encode_versioned, get_checked_size, get_version};
use crate::{Result, ShardArchive};

/// Releases up to 0.3.0 stored one checked `ReleasedCatalog`.
const PAGED_VERSION: u8 = 2;
const PAGE_ENTRY_COUNT: usize = 128;
const MAX_PAGE_COUNT: usize = 1024;
/// Exceeds the directory of `MAX_PAGE_COUNT` pages, and holds the whole of a small catalog.
const SUFFIX_BYTES: u64 = 24 << 10;
const SIZE_HINT_BYTES: u64 = 4 << 20;

#[derive(Serialize, Deserialize)]
struct Directory {
    time_ms: u64,
    shard_count: u16,
    /// Each has an equal range of slots.
    pages: Vec<Extent>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Page {
    sessions: Vec<CatalogSession>,
    tombstones: Vec<(SessionId, ShardSequence)>,
}

fn get_page_index(session: &SessionId, page_count: usize) -> usize {
    usize::from(session.slot().0) * page_count / usize::from(SLOT_COUNT)
}

pub(crate) fn encode_catalog(catalog: Catalog, position: u64) -> Vec<u8> {
    let Catalog { time_ms, shard_count, sessions, tombstones } = catalog;
    let page_count = ((sessions.len() + tombstones.len()) / PAGE_ENTRY_COUNT).clamp(1, MAX_PAGE_COUNT);
    let mut pages = vec![Page::default(); page_count];
    for session in sessions {
        pages[get_page_index(&session.id, page_count)].sessions.push(session);
    }
    for tombstone in tombstones {
        pages[get_page_index(&tombstone.0, page_count)].tombstones.push(tombstone);
    }
    let mut bytes = Vec::new();
    let append_page = |page: &Page| {
        let offset = bytes.len();
        bytes.extend(encode_message(page));
        Extent::describe(offset, &bytes[offset..])
    };
    let directory = Directory { time_ms, shard_count, pages: pages.iter().map(append_page).collect() };
    bytes.extend(encode_versioned(&directory, PAGED_VERSION, position));
    bytes
}

impl Directory {
    /// `bytes` are those of the object from `start` on.
    fn decode_pages(&self, extents: &[Extent], bytes: &Bytes, start: u64) -> Result<Catalog, String> {
        let (time_ms, shard_count) = (self.time_ms, self.shard_count);
        let mut catalog = Catalog { time_ms, shard_count, sessions: Vec::new(), tombstones: Vec::new() };
        for extent in extents {
            let page: Page = decode_message(&extent.extract_bytes(bytes, start)?).map_err(|error| error.to_string())?;
            catalog.sessions.extend(page.sessions);
            catalog.tombstones.extend(page.tombstones);
        }
        Ok(catalog)
    }
}

fn decode_catalog(bytes: &Bytes, position: u64) -> Result<Catalog, String> {
    if get_version(bytes) != Some(PAGED_VERSION) {
        return decode_checked::<ReleasedCatalog>(bytes, position).map(Catalog::from);
    }
    let directory: Directory = decode_versioned(bytes, PAGED_VERSION, position)?;
    directory.decode_pages(&directory.pages, bytes, 0)
}

/// What the end of an object tells of one session.
enum Suffix {
    /// It has the session's page.
    Complete(Catalog),
    NeedsPage(Directory, Extent),
    NeedsObject,
}

fn decode_suffix(bytes: &Bytes, position: u64, session: &SessionId) -> Result<Suffix, String> {
    if (bytes.len() as u64) < SUFFIX_BYTES {
        return decode_catalog(bytes, position).map(Suffix::Complete);
    }
    if get_version(bytes) != Some(PAGED_VERSION) {
        return Ok(Suffix::NeedsObject);
    }
    let directory: Directory = decode_versioned(bytes, PAGED_VERSION, position)?;
    let extent = *directory.pages.get(get_page_index(session, directory.pages.len())).ok_or("has no page")?;
    let page_bytes = (bytes.len() - get_checked_size(bytes).unwrap_or_default()) as u64;
    let start = directory.pages[directory.pages.len() - 1].get_range().end.saturating_sub(page_bytes);
    match extent.offset >= start {
        true => directory.decode_pages(&[extent], bytes, start).map(Suffix::Complete),
        false => Ok(Suffix::NeedsPage(directory, extent)),
    }
}

impl ShardArchive {
    pub(crate) async fn read_catalog(&self, base: BaseKey) -> Result<Catalog> {
        let decode = |bytes: Bytes| decode_catalog(&bytes, base.position);
        self.bucket.read_object(&self.layout.get_base_path(base), None, SIZE_HINT_BYTES, decode).await
    }

    /// Returns a part of the catalog that has all of its entries for `session`.
    pub(crate) async fn read_catalog_page(&self, base: BaseKey, session: &SessionId) -> Result<Catalog> {
        let (path, decode) = (self.layout.get_base_path(base), |bytes| decode_suffix(&bytes, base.position, session));
        match self.bucket.read_object(&path, Some(GetRange::Suffix(SUFFIX_BYTES)), SUFFIX_BYTES, decode).await? {
            Suffix::Complete(catalog) => Ok(catalog),
            Suffix::NeedsPage(directory, extent) => {
                let decode = |bytes| directory.decode_pages(&[extent], &bytes, extent.offset);
                self.bucket.read_object(&path, Some(extent.get_range().into()), extent.size_bytes, decode).await
            }
            Suffix::NeedsObject => self.read_catalog(base).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use quirelog_format::{ClusterId, Lsn, SessionUid, ShardId};

    use super::*;
    use crate::Bucket;
    use crate::segment::encode_checked;

    const BASE: BaseKey = BaseKey { position: 7, time_ms: 9 };

    fn build_released_catalog(session_count: u64) -> ReleasedCatalog {
        let format_id = |index| SessionId::new(&format!("ledger-{index}")).unwrap();
        let sessions = (0..session_count).map(|index| (format_id(index), SessionUid(index), Lsn(index))).collect();
        let tombstones = (0..session_count).step_by(10).map(|index| (format_id(index), ShardSequence(index))).collect();
        ReleasedCatalog { time_ms: BASE.time_ms, shard_count: 1, sessions, tombstones }
    }

    async fn store_catalog(bytes: Vec<u8>) -> ShardArchive {
        let archive = ShardArchive::new(Bucket::new(Arc::new(InMemory::new())), ClusterId(1), ShardId(0));
        archive.bucket.put_object(&archive.layout.get_base_path(BASE), bytes.into()).await.unwrap();
        archive
    }

    #[tokio::test]
    async fn page_has_the_entries_of_its_session_and_few_others() {
        for session_count in [1, 1_000, 2_000, 150_000] {
            let catalog = Catalog::from(build_released_catalog(session_count));
            let archive = store_catalog(encode_catalog(catalog.clone(), BASE.position)).await;
            let mut sessions = archive.read_catalog(BASE).await.unwrap().sessions;
            sessions.sort_by_key(|session| session.uid);
            assert!(sessions == catalog.sessions);
            for tombstone @ (id, sequence) in catalog.tombstones.iter().take(200) {
                let page = archive.read_catalog_page(BASE, id).await.unwrap();
                assert!(page.sessions.contains(&sessions[sequence.0 as usize]) && page.tombstones.contains(tombstone));
                assert!(page.sessions.len() <= 1_000, "{} of {session_count} sessions", page.sessions.len());
            }
        }
    }

    #[tokio::test]
    async fn released_catalog_is_read_whole() {
        for released in [1, 5_000].map(build_released_catalog) {
            let archive = store_catalog(encode_checked(&released, BASE.position)).await;
            let id = released.sessions[0].0.clone();
            assert!(archive.read_catalog_page(BASE, &id).await.unwrap() == Catalog::from(released));
        }
    }
}
