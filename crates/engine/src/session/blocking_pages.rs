//! The pages of a transaction on a blocking thread.

use std::sync::Arc;

use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource};
use quirelog_pages::BlockingSource;
use quirelog_watchdog::{exclude_from_hang_timeout, pause_if_due};
use tokio_util::sync::CancellationToken;

/// Keeps the waits for storage from counting as a workflow's hang, and ends them when the query is cancelled.
pub struct BlockingPages {
    source: Arc<BlockingSource>,
    cancellation: Option<CancellationToken>,
}

impl BlockingPages {
    pub fn new(source: Arc<BlockingSource>, cancellation: Option<CancellationToken>) -> Self {
        if let Some(token) = &cancellation {
            source.cancel_on(token.clone());
        }
        Self { source, cancellation }
    }
}

impl PageSource for BlockingPages {
    fn state(&self) -> DatabaseState {
        self.source.state()
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        exclude_from_hang_timeout(|| self.source.read_page(number))
    }

    /// SQLite asks between two instructions, where a pause delays no other session.
    fn is_cancelled(&self) -> bool {
        pause_if_due();
        self.cancellation.as_ref().is_some_and(CancellationToken::is_cancelled)
    }
}
