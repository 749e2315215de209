//! Immutable states of a session. A page comes from the tail if a commit after the manifest wrote it, and from the
//! manifest's packs otherwise. A view keeps those packs alive, through the owner's holds or through a pin.

mod blocking;
mod page_slots;
mod retained_packs;
mod speculative;
mod stream;
mod tail;
mod walk_detector;
mod walk_reader;

use std::sync::{Arc, Weak};

pub use blocking::BlockingSource;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource, SessionUid};
use quirelog_protocol::shard::SessionImage;
pub use retained_packs::RetainedPacks;
pub use speculative::SpeculativeSource;
pub(crate) use tail::Tail;

use crate::archived::ArchivedBlobs;
use crate::bulk::Priority;
use crate::pack_references::PackReference;
use crate::pin::PinLease;
use crate::read::{PackError, PackSet, PackStore};
use crate::session::PageSession;
use crate::{Damage, Error, Result};

/// One immutable state of a session. Cloning is cheap. As a `PageSource` it never blocks: it reports `Miss`.
#[derive(Clone)]
pub struct View(pub(crate) Arc<Snapshot>);

#[derive(Clone)]
pub(crate) struct Snapshot {
    pub uid: SessionUid,
    pub state: DatabaseState,
    pub tail: Tail,
    pub packs: PackSet,
    pub retention: Arc<Retention>,
}

/// What keeps the packs of a snapshot from being cleaned up.
pub(crate) enum Retention {
    /// One hold for each pack of the manifest, in its order.
    Owner {
        session: Weak<PageSession>,
        holds: Vec<Arc<PackReference>>,
    },
    Pin(PinLease),
    /// Without a lease, the state may expire while it is read.
    Archive {
        lease: Option<PinLease>,
        _blobs: Arc<ArchivedBlobs>,
    },
}

impl Snapshot {
    pub fn from_image(pack_store: &PackStore, image: SessionImage, retention: Arc<Retention>) -> Result<Self> {
        let mut state = image.manifest.state;
        for record in &image.tail {
            if record.state.lsn != state.lsn.next() {
                return Err(Error::Internal(format!(
                    "tail record {} does not follow LSN {}",
                    record.state.lsn, state.lsn
                )));
            }
            let describe_base = || format!("the base of tail record {}", record.state.lsn);
            Damage::check_checksum(describe_base, state.checksum, record.previous_checksum)?;
            state = record.state;
        }
        let tail = Tail::from_records(&image.tail, image.uid, pack_store)?;
        let packs = PackSet::new(pack_store, image.uid, image.manifest, &image.blobs);
        Ok(Self { uid: image.uid, state, tail, packs, retention })
    }

    /// Returns `None` if the page, or the base of its deltas, is not in memory.
    fn try_read_page(&self, number: PageNumber) -> Result<Option<Page>> {
        if let Some(page) = self.tail.get_upper_page(number) {
            return Ok(Some(page.clone()));
        }
        match self.tail.get_version(number) {
            Some(version) => Ok(version.resolve_cached_page(|| self.packs.try_read_page(number))?),
            None => Ok(self.packs.try_read_page(number)),
        }
    }

    /// Returns the current version of a page, given the manifest's version of it.
    fn apply_tail(&self, stored: Page) -> Result<Page> {
        let Some(version) = self.tail.get_version(stored.number()) else { return Ok(stored) };
        Ok(version.resolve_page(|| Some(stored))?.expect("a page resolves when its base is given"))
    }
}

impl PageSource for Snapshot {
    fn state(&self) -> DatabaseState {
        self.state
    }

    /// A delta that fails its check is also a miss: the fetch that follows reports the cause.
    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.try_read_page(number).ok().flatten().ok_or(PageReadError::Miss(number))
    }

    fn borrow_page(&self, number: PageNumber) -> Option<&Page> {
        self.tail.borrow_page(number)
    }
}

impl PageSource for View {
    fn state(&self) -> DatabaseState {
        self.0.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.0.read_page(number)
    }
}

impl View {
    /// The incarnation whose state this is.
    pub fn get_uid(&self) -> SessionUid {
        self.0.uid
    }

    /// The same non-blocking source, without an allocation, for a transaction that is about to run.
    pub fn to_source(&self) -> Arc<dyn PageSource> {
        self.0.tail.prefetch_pages(self.0.state.lsn);
        self.0.clone()
    }

    /// Brings pages into memory, in parallel, for this view and later ones. The cache may evict them again.
    pub async fn fetch_pages(&self, numbers: &[PageNumber]) -> Result<()> {
        self.record_misses(numbers);
        self.load_pages(numbers, Priority::Demand).await.map(drop)
    }

    /// As `fetch_pages`, but the future holds no other page of the tail. Later commits replace those pages, and the old
    /// versions are outside the memory budget, so thousands of steps that wait for bulk storage must not keep them.
    pub fn into_page_fetch(self, number: PageNumber) -> impl Future<Output = Result<()>> {
        let view = Self(Arc::new(Snapshot { tail: self.0.tail.retain_page(number), ..Snapshot::clone(&self.0) }));
        async move { view.fetch_pages(&[number]).await }
    }

    /// The most memory that the view can keep outside the budget, once later commits have replaced its tail.
    pub fn get_tail_memory_bytes(&self) -> u64 {
        self.0.tail.memory_bytes()
    }

    /// Whether a fetch of the page waits for bulk storage.
    pub fn needs_bulk_read(&self, number: PageNumber) -> bool {
        self.0.packs.needs_bulk_read(number)
    }

    /// See `PackSet::expect_serial_reads`.
    pub fn expect_serial_reads(&self) {
        self.0.packs.expect_serial_reads();
    }

    fn record_misses(&self, numbers: &[PageNumber]) {
        if let Retention::Owner { session, .. } = &*self.0.retention
            && let Some(session) = session.upgrade()
        {
            session.record_misses(&self.0, numbers);
        }
    }

    /// Returns the pages in the order of `numbers`.
    pub(crate) async fn load_pages(&self, numbers: &[PageNumber], priority: Priority) -> Result<Vec<Page>> {
        let mut pages = numbers.iter().map(|&number| self.0.try_read_page(number)).collect::<Result<Vec<_>>>()?;
        let missing: Vec<_> =
            numbers.iter().zip(&pages).filter(|(_, page)| page.is_none()).map(|(number, _)| *number).collect();
        if !missing.is_empty() {
            let fetched = self.check_read(self.0.packs.fetch_pages(&missing, priority).await).await?;
            for (slot, stored) in pages.iter_mut().filter(|page| page.is_none()).zip(fetched) {
                *slot = Some(self.0.apply_tail(stored)?);
            }
        }
        Ok(pages.into_iter().flatten().collect())
    }

    /// Converts the result of reading this view's packs. A missing pack is corruption only if the epoch or pin that
    /// protects it has not ended.
    pub(crate) async fn check_read<T>(&self, result: Result<T, PackError>) -> Result<T> {
        if let Err(PackError::Missing(_)) = result {
            match &*self.0.retention {
                Retention::Owner { session, .. } => session.upgrade().ok_or(Error::Fenced)?.check_epoch().await?,
                Retention::Pin(lease) | Retention::Archive { lease: Some(lease), .. } => lease.renew_pin().await?,
                Retention::Archive { lease: None, .. } => {}
            }
        }
        Ok(result?)
    }
}
