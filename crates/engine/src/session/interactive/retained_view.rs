//! The view that an interactive transaction keeps between requests.
//!
//! Later commits replace the pages of its tail, which then count toward no budget. So a view that is kept for long needs a
//! permit for its whole tail. It also keeps the packs that maintenance has replaced, within the limits of `RetainedPacks`.
//! Otherwise it is released, and the transaction can read on only while that state is current.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_admission::Permit;
use quirelog_format::{Lsn, PageSource};
use quirelog_pages::{RetainedPacks, View};

use crate::DelayQueue;
use crate::session::Session;

/// Younger views keep only the pages that were replaced within this time, and share them. A permit for each would release the
/// views of a busy session's short transactions.
const UNCHARGED_DURATION: Duration = Duration::from_secs(1);
const PACK_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct RetainedView {
    pub lsn: Lsn,
    view: Arc<ChargeableView>,
}

/// `None` once the view has been released.
pub(in crate::session) struct ChargeableView(Mutex<Option<(View, Permit)>>);

/// The views that have a permit, oldest first. `check_packs` runs while it is not empty.
#[derive(Default)]
struct ChargedViews(Mutex<Vec<Weak<ChargeableView>>>);

/// For the views of all sessions.
pub(in crate::session) fn create_charge_queue() -> DelayQueue<ChargeableView> {
    let charged_views = Arc::new(ChargedViews::default());
    DelayQueue::new(UNCHARGED_DURATION, move |view: Arc<ChargeableView>| {
        if view.retain_if(|view, permit| permit.try_resize(view.get_tail_memory_bytes() as usize).is_ok()) {
            charged_views.add_view(&view);
        }
    })
}

impl ChargeableView {
    /// Releases the view unless `is_admitted` holds. Returns whether it is still kept.
    fn retain_if(&self, is_admitted: impl FnOnce(&View, &mut Permit) -> bool) -> bool {
        let mut state = self.0.lock();
        let released_view = state.take_if(|(view, permit)| !is_admitted(view, permit));
        if released_view.is_some() {
            metrics::counter!("quirelog_interactive_released_views_total").increment(1);
        }
        state.is_some()
    }
}

impl ChargedViews {
    fn add_view(self: &Arc<Self>, view: &Arc<ChargeableView>) {
        let mut views = self.0.lock();
        if views.is_empty() {
            tokio::spawn(self.clone().check_packs());
        }
        views.push(Arc::downgrade(view));
    }

    async fn check_packs(self: Arc<Self>) {
        loop {
            {
                let (mut views, mut packs) = (self.0.lock(), RetainedPacks::default());
                views.retain(|view| {
                    view.upgrade().is_some_and(|view| view.retain_if(|view, _| packs.try_add_view(view)))
                });
                if views.is_empty() {
                    return;
                }
            }
            tokio::time::sleep(PACK_CHECK_INTERVAL).await;
        }
    }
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
