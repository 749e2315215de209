//! The output gate: a future that resolves once the state that a reply saw is durable.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use quirelog_faults::{Defect, has_defect};
use quirelog_format::Lsn;
use quirelog_protocol::StoreFuture;
use quirelog_protocol::shard::Reply;

use super::PageSession;
use crate::{CommitError, Outcome};

/// Resolves when output that depends on `lsn()` may leave the process. Dropping it affects nothing.
pub struct Gate {
    session: Arc<PageSession>,
    lsn: Lsn,
    /// In a mutex only to make the gate `Sync`.
    epoch_check: Option<parking_lot::Mutex<StoreFuture<Reply>>>,
    /// Whether the caller committed nothing, so that no failure says anything about its request.
    is_confirmation: bool,
    registered_waker: Option<Waker>,
}

impl PageSession {
    pub fn wait_until_durable(self: &Arc<Self>, lsn: Lsn) -> Gate {
        Gate { session: self.clone(), lsn, epoch_check: None, is_confirmation: false, registered_waker: None }
    }

    /// An acknowledgement that arrives later proves nothing about the epoch now, since the shard may have applied
    /// that commit before a takeover. So the check is always sent.
    pub(super) fn confirm_lsn(self: &Arc<Self>, lsn: Lsn) -> Gate {
        let epoch_check = (!has_defect(Defect::NoEpochCheckOnRead)).then(|| self.start_epoch_check().into());
        Gate { epoch_check, is_confirmation: true, ..self.wait_until_durable(lsn) }
    }
}

impl Gate {
    pub fn lsn(&self) -> Lsn {
        self.lsn
    }
}

impl Future for Gate {
    type Output = Result<(), CommitError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let gate = self.get_mut();
        if let Some(epoch_check) = &mut gate.epoch_check {
            let reply = ready!(epoch_check.get_mut().as_mut().poll(context));
            gate.epoch_check = None;
            gate.session.check_reply(reply).map_err(CommitError::unknown)?;
        }
        let mut state = gate.session.state.lock();
        if gate.lsn <= state.pipeline.durable_lsn {
            return Poll::Ready(Ok(()));
        }
        if let Some(loss) = &state.loss {
            let outcome = if loss.is_exact && !gate.is_confirmation { Outcome::NotCommitted } else { Outcome::Unknown };
            return Poll::Ready(Err(CommitError { outcome, cause: loss.cause.clone() }));
        }
        if !gate.registered_waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
            state.pipeline.add_waiter(gate.lsn, context.waker().clone());
            gate.registered_waker = Some(context.waker().clone());
        }
        Poll::Pending
    }
}
