//! A source for a run whose only purpose is to find the pages that a statement needs.
//!
//! A normal run ends at its first miss, so an insert into three indexes waits for three reads in turn. This source answers a
//! missing child of an index page with a placeholder leaf, and records the miss. The run then reaches the other indexes.
//! What it computes is wrong, so nothing of it may be kept: neither its result, nor pages under the session's state.

use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource};

use crate::btree::{create_placeholder_index_leaf, is_index_interior_page, list_children};

pub struct SpeculativeSource {
    source: Arc<dyn PageSource>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The interior index pages that the run has read, unless a child has been replaced. A second missing child of one page
    /// usually means that the run has not found a row in the placeholder, and looks for it in pages that it does not need.
    parents: Vec<Page>,
    placeholders: Vec<Page>,
}

impl SpeculativeSource {
    /// The run must have an empty page cache, so that it reads each parent from here.
    pub fn new(source: Arc<dyn PageSource>) -> Arc<Self> {
        Arc::new(Self { source, state: Mutex::default() })
    }

    pub fn list_replaced_pages(&self) -> Vec<PageNumber> {
        self.state.lock().placeholders.iter().map(Page::number).collect()
    }
}

impl PageSource for SpeculativeSource {
    fn state(&self) -> DatabaseState {
        self.source.state()
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        let mut state = self.state.lock();
        // The page may have arrived since, but a run must see one version of it.
        if let Some(placeholder) = state.placeholders.iter().find(|page| page.number() == number) {
            return Ok(placeholder.clone());
        }
        match self.source.read_page(number) {
            Ok(page) => {
                state.parents.extend(is_index_interior_page(&page).then(|| page.clone()));
                Ok(page)
            }
            Err(error) => {
                let index = state.parents.iter().rposition(|parent| list_children(parent).any(|child| child == number));
                let parent = state.parents.remove(index.ok_or(error)?);
                let placeholder = create_placeholder_index_leaf(number, parent.size_bytes());
                state.placeholders.push(placeholder.clone());
                Ok(placeholder)
            }
        }
    }
}
