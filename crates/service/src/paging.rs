//! The size of a listing's pages.

use quirelog_engine::error::{Error, Result};

const DEFAULT_PAGE_SIZE: u32 = 1_000;
const MAX_PAGE_SIZE: u32 = 10_000;

pub fn validate_page_size(limit: Option<u32>) -> Result<u32> {
    match limit.unwrap_or(DEFAULT_PAGE_SIZE) {
        limit @ 1..=MAX_PAGE_SIZE => Ok(limit),
        limit => Err(Error::invalid_request(format!("limit must be 1 to {MAX_PAGE_SIZE}, but is {limit}"))),
    }
}

/// Cuts `items` to `limit`, and returns the last one that is kept if any was cut.
pub fn truncate_page<T>(items: &mut Vec<T>, limit: u32) -> Option<&T> {
    let has_more = items.len() > limit as usize;
    items.truncate(limit as usize);
    items.last().filter(|_| has_more)
}
