//! A transfer of cash between two companies' ledgers. The two halves are separate transactions in separate
//! databases, joined by a `call`.

use std::time::Duration;

use quirelog::jiff::Timestamp;
use quirelog::rusqlite::Connection;
use quirelog::{Context, Error, Result};
use serde::{Deserialize, Serialize};

use crate::books::{get_balance_cents, post_entry};

/// A larger transfer waits for the signal `approval`.
pub const APPROVAL_THRESHOLD_CENTS: i64 = 1_000_000;
pub const APPROVAL_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);

#[derive(Serialize, Deserialize)]
pub struct Transfer {
    pub target_ledger: String,
    pub amount_cents: i64,
    /// If the deposit has not been posted by then, it is cancelled and the cash is refunded.
    #[serde(default)]
    pub deadline: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
pub struct Approval {
    pub approver: String,
    pub is_approved: bool,
}

#[derive(Serialize, Deserialize)]
pub struct IncomingTransfer {
    pub description: String,
    pub amount_cents: i64,
}

/// Returns the id of the entry in the target ledger.
pub async fn transfer(context: Context, transfer: Transfer) -> Result<i64> {
    if transfer.amount_cents > APPROVAL_THRESHOLD_CENTS {
        match context.wait_for_signal_with_timeout("approval", APPROVAL_TIMEOUT).await? {
            Some(Approval { is_approved: true, .. }) => {}
            Some(Approval { approver, .. }) => return Err(Error::new(format!("{approver} rejected the transfer"))),
            None => return Err(Error::new("nobody approved the transfer in time")),
        }
    }
    // Once the cash has left, only the target's answer can tell whether to refund it.
    context.defer_cancellation(move_cash(&context, &transfer)).await
}

async fn move_cash(context: &Context, transfer: &Transfer) -> Result<i64> {
    let description = format!("transfer {}/{}", context.session_id(), context.workflow_id());
    let incoming = IncomingTransfer { description, amount_cents: transfer.amount_cents };
    context.transact("withdraw", |db| withdraw_cash(db, &incoming)).await?;
    let target = &transfer.target_ledger;
    // A race with a timer would not do: the deposit could still be posted after the refund.
    let result = match transfer.deadline {
        Some(deadline) => context.call_with_deadline(target, "receive_transfer", &incoming, deadline).await,
        None => context.call(target, "receive_transfer", &incoming).await,
    };
    // If the target was deleted meanwhile, it may have had the deposit, and a refund would create money. The amount
    // stays in `intercompany` for an accountant to settle.
    if result.as_ref().is_err_and(|error| !error.is_outcome_unknown()) {
        let description = format!("refund of {}", incoming.description);
        context
            .transact("refund", |db| post_entry(db, &description, "cash", "intercompany", incoming.amount_cents))
            .await?;
    }
    result
}

fn withdraw_cash(db: &Connection, IncomingTransfer { description, amount_cents }: &IncomingTransfer) -> Result<i64> {
    let cash_cents = get_balance_cents(db, "cash")?;
    if cash_cents < *amount_cents {
        return Err(Error::new(format!("cash is {cash_cents} cents, less than the {amount_cents} to transfer")));
    }
    post_entry(db, description, "intercompany", "cash", *amount_cents)
}

/// Runs in the target ledger. It fails if that ledger was never opened.
pub async fn receive_transfer(context: Context, incoming: IncomingTransfer) -> Result<i64> {
    context
        .transact("deposit", |db| post_entry(db, &incoming.description, "cash", "intercompany", incoming.amount_cents))
        .await
}
