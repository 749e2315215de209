//! Compares the pages that a view returns with those of the step that produced its state.

use futures::TryStreamExt;
use quirelog_format::{Page, PageNumber, PageSource};
use quirelog_pages::{Result, View};

use crate::Check;
use crate::scenario::Scenario;

/// Reads `numbers` as SQLite does, fetching after a miss.
pub async fn check_pages(scenario: &Scenario, view: &View, numbers: &[PageNumber]) -> Result<()> {
    let Some(step) = scenario.history.find_step(view.state()) else { return Ok(()) };
    let missing: Vec<_> = numbers.iter().copied().filter(|&number| view.read_page(number).is_err()).collect();
    if !missing.is_empty() {
        scenario.world.count_event("reads.misses");
        view.fetch_pages(&missing).await?;
    }
    for &number in numbers {
        // A tiny cache may have evicted the page again.
        if view.read_page(number).is_ok_and(|page| page != step.pages[number.0 as usize - 1]) {
            let detail = format!("page {number} of {} differs at {:?}", step.session, step.state);
            scenario.world.record_violation(Check::ConsistentReads, detail);
        }
    }
    Ok(())
}

pub async fn check_all_pages(scenario: &Scenario, view: &View) -> Result<()> {
    let Some(step) = scenario.history.find_step(view.state()) else { return Ok(()) };
    if view.stream_pages().try_collect::<Vec<Page>>().await? != step.pages {
        let detail = format!("streamed pages of {} differ at {:?}", step.session, step.state);
        scenario.world.record_violation(Check::ConsistentReads, detail);
    }
    scenario.world.count_event("reads.whole_databases");
    Ok(())
}
