//! The view that an interactive transaction keeps between requests.
//!
//! Later commits replace the pages of its tail, which then count toward no budget. So a view that is kept for long needs a
//! permit for its whole tail. Without one it is released, and the transaction can read on only while that state is current.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{Lsn, PageSource};
use quirelog_pages::View;
use tokio_util::task::AbortOnDropHandle;

use crate::session::Session;

/// Younger views keep only the pages that were replaced within this time, and share them. A permit for each would release the
/// views of a busy session's short transactions.
const UNCHARGED_DURATION: Duration = Duration::from_secs(1);

pub(super) struct RetainedView {
    pub lsn: Lsn,
    view: Arc<Mutex<Option<View>>>,
    _permit_holder: AbortOnDropHandle<()>,
}

impl RetainedView {
    pub fn new(session: &Session, view: View) -> Self {
        let (lsn, size_bytes) = (view.state().lsn, view.get_tail_memory_bytes() as usize);
        let mut permit = session.executor.resources.retained_view_memory.create_permit(session.get_key());
        let view = Arc::new(Mutex::new(Some(view)));
        let charged_view = Arc::downgrade(&view);
        let permit_holder = tokio::spawn(async move {
            tokio::time::sleep(UNCHARGED_DURATION).await;
            if permit.try_resize(size_bytes).is_ok() {
                return std::future::pending().await;
            }
            drop(charged_view.upgrade().and_then(|view| view.lock().take()));
            metrics::counter!("quirelog_interactive_released_views_total").increment(1);
        });
        Self { lsn, view, _permit_holder: AbortOnDropHandle::new(permit_holder) }
    }

    /// Returns `None` if the view has been released.
    pub fn get_view(&self) -> Option<View> {
        self.view.lock().clone()
    }
}
