//! The view that an interactive transaction keeps between requests.
//!
//! Later commits replace the pages of its tail, which then count toward no budget. So a view that is kept for long needs a
//! permit for its whole tail. Without one it is released, and the transaction can read on only while that state is current.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_admission::Permit;
use quirelog_format::{Lsn, PageSource};
use quirelog_pages::View;

use crate::DelayQueue;
use crate::session::Session;

/// Younger views keep only the pages that were replaced within this time, and share them. A permit for each would release the
/// views of a busy session's short transactions.
const UNCHARGED_DURATION: Duration = Duration::from_secs(1);

pub(super) struct RetainedView {
    pub lsn: Lsn,
    view: Arc<ChargeableView>,
}

/// `None` once the view has been released.
pub(in crate::session) struct ChargeableView(Mutex<Option<(View, Permit)>>);

/// For the views of all sessions.
pub(in crate::session) fn create_charge_queue() -> DelayQueue<ChargeableView> {
    DelayQueue::new(UNCHARGED_DURATION, |view: Arc<ChargeableView>| {
        let is_refused =
            |(view, permit): &mut (View, Permit)| permit.try_resize(view.get_tail_memory_bytes() as usize).is_err();
        let released_view = view.0.lock().take_if(is_refused);
        if released_view.is_some() {
            metrics::counter!("quirelog_interactive_released_views_total").increment(1);
        }
    })
}

impl RetainedView {
    pub fn new(session: &Session, view: View) -> Self {
        let (lsn, resources) = (view.state().lsn, &session.executor.resources);
        let permit = resources.retained_view_memory.create_permit(session.get_key());
        let view = Arc::new(ChargeableView(Mutex::new(Some((view, permit)))));
        resources.uncharged_views.push_value(&view);
        Self { lsn, view }
    }

    /// Returns `None` if the view has been released.
    pub fn get_view(&self) -> Option<View> {
        self.view.0.lock().as_ref().map(|(view, _)| view.clone())
    }
}
