//! Random transactions on a database that is a plain vector of pages.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use quirelog_format::{
    Checksum, DatabaseState, Page, PageNumber, PageSource, PageWrite, SpilledPages, WorkflowSummary, WriteSet,
    WrittenPages,
};
use quirelog_pages::{OwnedSession, View};
use quirelog_protocol::shard::Ownership;

use crate::checker::Step;
use crate::environment::World;
use crate::scenario::Scenario;

const PAGE_SIZE: u32 = 512;
const CHANGED_BYTES: usize = 40;
/// The first byte of a B-tree page. The warm set prefers interior pages.
const INTERIOR_PAGE_TYPE: u8 = 0x05;
const LEAF_PAGE_TYPE: u8 = 0x0d;

pub struct Transaction {
    /// The whole database after the transaction.
    pages: Vec<Page>,
    write_set: WriteSet,
}

/// Draws a count from `count_range`, and then that many existing pages.
pub fn draw_page_numbers(world: &World, page_count: u32, count_range: Range<u64>) -> Vec<PageNumber> {
    let count = if page_count == 0 { 0 } else { world.draw_number(count_range) };
    let numbers = (0..count).map(|_| PageNumber(1 + world.draw_number(0..u64::from(page_count)) as u32));
    numbers.collect::<BTreeSet<_>>().into_iter().collect()
}

/// A new page is incompressible.
fn generate_page(world: &World, number: PageNumber, before: Option<&Page>) -> Page {
    let mut bytes = before.map_or_else(|| vec![0; PAGE_SIZE as usize], |page| page.to_vec());
    let offset = world.draw_number(1..u64::from(PAGE_SIZE) - CHANGED_BYTES as u64) as usize;
    world.fill_bytes(if before.is_some() { &mut bytes[offset..offset + CHANGED_BYTES] } else { &mut bytes });
    bytes[0] = if number.0.is_multiple_of(8) { INTERIOR_PAGE_TYPE } else { LEAF_PAGE_TYPE };
    Page::new(number, bytes.into())
}

impl Transaction {
    pub fn generate(scenario: &Scenario, view: &View, is_spilled: bool) -> Self {
        let world = &scenario.world;
        let mut pages = scenario.history.find_step(view.state()).map(|step| step.pages.clone()).unwrap_or_default();
        let old_page_count = pages.len() as u64;
        let page_count = if is_spilled || pages.is_empty() || world.draw_chance(4) {
            1 + world.draw_number(0..scenario.max_page_count)
        } else {
            scenario.max_page_count.min(old_page_count + world.draw_item(&[0, 0, 0, 1, 3]))
        } as u32;
        pages.truncate(page_count as usize);
        let mut numbers = draw_page_numbers(world, pages.len() as u32, if is_spilled { 1..40 } else { 1..5 });
        numbers.extend((pages.len() as u32 + 1..=page_count).map(PageNumber));
        let mut writes = Vec::new();
        for number in numbers {
            let index = number.0 as usize - 1;
            let before = pages.get(index).cloned();
            let after = generate_page(world, number, before.as_ref());
            match pages.get_mut(index) {
                Some(page) => *page = after.clone(),
                None => pages.push(after.clone()),
            }
            writes.push(PageWrite { before, after });
        }
        let checksum = pages.iter().fold(Checksum::default(), |checksum, page| checksum ^ page.hash());
        let written_pages = match is_spilled {
            true => WrittenPages::Spilled(Box::new(Spill(writes.into_iter()))),
            false => WrittenPages::Memory(writes),
        };
        Self {
            pages,
            write_set: WriteSet {
                page_size: PAGE_SIZE,
                page_count,
                checksum,
                pages: written_pages,
                upper_pages: Vec::new(),
            },
        }
    }

    /// Enters the transaction in the history as the step of `session` after `base`.
    pub fn record_attempt(
        self,
        scenario: &Scenario,
        session: &OwnedSession,
        base: DatabaseState,
    ) -> (Arc<Step>, WriteSet) {
        let WriteSet { page_size, page_count, checksum, .. } = self.write_set;
        let step = Step {
            session: session.id().clone(),
            ownership: Ownership { uid: session.uid(), epoch: session.epoch() },
            base,
            state: DatabaseState { lsn: base.lsn.next(), page_size, page_count, checksum },
            summary: WorkflowSummary { wake_at_ms: Some(scenario.world.draw_number(1..1 << 40)), ..Default::default() },
            pages: self.pages,
            start_time_ms: scenario.world.get_time_ms(),
        };
        (scenario.history.record_attempt(step), self.write_set)
    }
}

struct Spill(std::vec::IntoIter<PageWrite>);

impl SpilledPages for Spill {
    fn page_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn read_next_page(&mut self) -> io::Result<Option<Page>> {
        Ok(self.0.next().map(|write| write.after))
    }
}
