//! A database as a plain vector of pages, which produces write sets and checks views.

use std::collections::BTreeSet;
use std::io;

use futures::TryStreamExt;
use quirelog_format::{
    Checksum, Page, PageNumber, PageSource, PageWrite, SpilledPages, WorkflowSummary, WriteSet, WrittenPages,
};
use quirelog_pages::{CommitError, Gate, OwnedSession, View};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const PAGE_SIZE: u32 = 512;

#[derive(Clone)]
pub struct Model {
    pub pages: Vec<Page>,
    pub random: ChaCha8Rng,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        Self { pages: Vec::new(), random: ChaCha8Rng::seed_from_u64(seed) }
    }

    pub fn page_count(&self) -> u32 {
        self.pages.len() as u32
    }

    /// Resizes the database to `page_count`, and changes a few bytes of each of `numbers`. New pages are
    /// incompressible, and every 16th one looks like an interior B-tree page.
    pub fn create_write_set(&mut self, page_count: u32, numbers: impl IntoIterator<Item = u32>) -> WriteSet {
        self.pages.truncate(page_count as usize);
        let numbers: BTreeSet<u32> = numbers.into_iter().chain(self.page_count() + 1..=page_count).collect();
        let mut writes = Vec::new();
        for number in numbers {
            let before = self.pages.get(number as usize - 1).cloned();
            let mut bytes = before.as_ref().map_or(vec![0; PAGE_SIZE as usize], |page| page.to_vec());
            let offset = self.random.random_range(12..PAGE_SIZE as usize - 40);
            self.random.fill(if before.is_some() { &mut bytes[offset..offset + 40] } else { &mut bytes[12..] });
            bytes[0] = if number % 16 == 0 { 0x05 } else { 0x0d };
            let after = Page::new(PageNumber(number), bytes.into());
            match self.pages.get_mut(number as usize - 1) {
                Some(page) => *page = after.clone(),
                None => self.pages.push(after.clone()),
            }
            writes.push(PageWrite { before, after });
        }
        let checksum = self.pages.iter().fold(Checksum::default(), |checksum, page| checksum ^ page.hash());
        WriteSet {
            page_size: PAGE_SIZE,
            page_count,
            checksum,
            pages: WrittenPages::Memory(writes),
            upper_pages: Vec::new(),
        }
    }

    pub fn pick_pages(&mut self, count: usize) -> Vec<u32> {
        let page_count = self.page_count();
        (0..count).map(|_| self.random.random_range(1..=page_count)).collect()
    }

    /// Commits a change to `numbers`, without waiting for durability.
    pub async fn start_update(&mut self, session: &OwnedSession, numbers: impl IntoIterator<Item = u32>) -> Gate {
        start_commit(session, self.create_write_set(self.page_count(), numbers)).await.unwrap()
    }

    pub async fn update_pages(&mut self, session: &OwnedSession, numbers: impl IntoIterator<Item = u32>) {
        session.admit_step().await.unwrap();
        self.start_update(session, numbers).await.await.unwrap();
    }

    pub async fn update_random_pages(&mut self, session: &OwnedSession, step_count: usize) {
        for _ in 0..step_count {
            let numbers = self.pick_pages(4);
            self.update_pages(session, numbers).await;
        }
    }

    /// Grows in steps small enough for ordinary records.
    pub async fn resize(&mut self, session: &OwnedSession, page_count: u32) {
        while self.page_count() != page_count {
            session.admit_step().await.unwrap();
            let write_set = self.create_write_set(page_count.min(self.page_count() + 8), [1]);
            start_commit(session, write_set).await.unwrap().await.unwrap();
        }
    }

    /// Reads `view` both page by page and as a stream.
    pub async fn assert_matches(&self, view: &View) {
        assert_eq!(view.state().page_count, self.page_count());
        for expected in &self.pages {
            if view.read_page(expected.number()).is_err() {
                view.fetch_pages(&[expected.number()]).await.unwrap();
            }
            assert!(view.read_page(expected.number()).unwrap() == *expected, "page {} differs", expected.number());
        }
        assert!(view.stream_pages().try_collect::<Vec<_>>().await.unwrap() == self.pages, "streamed pages differ");
    }

    pub async fn assert_session_matches(&self, session: &OwnedSession) {
        self.assert_matches(&session.get_view().await.unwrap()).await;
        assert_eq!(session.verify().await.unwrap().problems, Vec::<String>::new());
    }
}

pub async fn start_commit(session: &OwnedSession, write_set: WriteSet) -> Result<Gate, CommitError> {
    session.commit(session.get_view().await.unwrap(), write_set, WorkflowSummary::default()).await
}

struct Spill {
    page_count: u32,
    pages: std::vec::IntoIter<io::Result<Page>>,
}

impl SpilledPages for Spill {
    fn page_count(&self) -> u32 {
        self.page_count
    }

    fn read_next_page(&mut self) -> io::Result<Option<Page>> {
        self.pages.next().transpose()
    }
}

/// Turns `write_set` into a spilled one, whose page at `failing_index` cannot be read.
pub fn spill(write_set: WriteSet, failing_index: Option<usize>) -> WriteSet {
    let WrittenPages::Memory(writes) = write_set.pages else { panic!("write set is already spilled") };
    let mut pages: Vec<_> = writes.into_iter().map(|write| Ok(write.after)).collect();
    if let Some(index) = failing_index {
        pages[index] = Err(io::Error::other("disk failed"));
    }
    let spill = Spill { page_count: pages.len() as u32, pages: pages.into_iter() };
    WriteSet { pages: WrittenPages::Spilled(Box::new(spill)), ..write_set }
}
