//! Import: pages are compressed and uploaded while the rest of the file arrives, and the session appears in one edit.
//!
//! Until then its packs are only reserved, so an import that is dropped leaves garbage for the collector and no session.

use std::sync::{Arc, Weak};

use quirelog_format::{DatabaseState, Lsn, Manifest, Page, Tier};

use super::PageSession;
use crate::maintenance::{BuiltPack, PackBuilder, WarmSetBuilder};
use crate::read::PackSet;
use crate::view::{Retention, Snapshot, Tail};
use crate::{Result, View};

/// Takes the pages of a database in order, from page 1.
pub struct ImportWriter<'a> {
    session: &'a PageSession,
    state: DatabaseState,
    /// All pages so far, while the database may still be small enough to stay in the hot tier.
    buffered_pages: Vec<Page>,
    bulk_builders: Option<(PackBuilder<'a>, WarmSetBuilder<'a>)>,
}

/// A complete database that no manifest names yet.
pub struct StagedImport {
    pub(super) view: View,
    pub(super) packs: Vec<BuiltPack>,
    pub(super) lsn: Lsn,
}

impl StagedImport {
    pub fn view(&self) -> &View {
        &self.view
    }

    /// Makes the session start at `lsn` instead of LSN 1.
    pub fn with_lsn(self, lsn: Lsn) -> Self {
        Self { lsn, ..self }
    }
}

impl<'a> ImportWriter<'a> {
    pub(super) fn new(session: &'a PageSession) -> Self {
        Self { session, state: DatabaseState::default(), buffered_pages: Vec::new(), bulk_builders: None }
    }

    pub async fn add_pages(&mut self, pages: Vec<Page>) -> Result<()> {
        let (session, state) = (self.session, &mut self.state);
        for page in &pages {
            state.page_size = page.size_bytes() as u32;
            state.page_count += 1;
            state.checksum ^= page.hash();
        }
        self.buffered_pages.extend(pages);
        if self.bulk_builders.is_none()
            && state.size_bytes() <= session.get_account(state).get_usage().max_hot_database_bytes
        {
            return Ok(());
        }
        let (builder, warm_set) = self.bulk_builders.get_or_insert_with(|| {
            (PackBuilder::new(session, Tier::Bulk, state.page_size), WarmSetBuilder::new(session, state.page_size))
        });
        for page in self.buffered_pages.drain(..) {
            warm_set.offer_page(&page, false);
            // Validation starts with the schema on page 1.
            let should_cache = page.number().0 == 1;
            builder.add_page(page, should_cache).await?;
        }
        Ok(())
    }

    pub async fn finish(self) -> Result<StagedImport> {
        let Self { session, state, buffered_pages, bulk_builders } = self;
        let mut tail = Tail::default();
        tail.apply_commit(&state, buffered_pages.into_iter());
        let mut manifest = Manifest::default();
        let (mut packs, mut blobs, mut holds) = (Vec::new(), Vec::new(), Vec::new());
        if let Some((builder, warm_set)) = bulk_builders {
            packs = builder.finish().await?;
            manifest.state = state;
            for pack in &packs {
                manifest.packs.push(pack.info.clone());
                blobs.push((pack.info.id, pack.blob.clone()));
                holds.extend(pack.hold.clone());
            }
            packs.extend(warm_set.build_packs().await?);
        }
        let uid = session.ownership.uid;
        // Without a session, misses start no filling, and a missing pack is reported as the end of the epoch.
        let retention = Arc::new(Retention::Owner { session: Weak::new(), holds });
        let pack_set = PackSet::new(&session.services.pack_store, uid, manifest, &blobs);
        Ok(StagedImport {
            view: View(Arc::new(Snapshot { uid, state, tail, packs: pack_set, retention })),
            packs,
            lsn: Lsn(1),
        })
    }
}
