//! The month-end close: one workflow per ledger that sleeps from each close to the next, for ever.

use std::sync::Arc;
use std::time::Duration;

use quirelog::jiff::Timestamp;
use quirelog::rusqlite::Connection;
use quirelog::workflow::Schedule;
use quirelog::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::books::{get_balance_cents, post_signed_entry};
use crate::reconciliation::reconcile;
use crate::services::Bank;

#[derive(Serialize, Deserialize)]
pub struct ClosingPlan {
    pub time_zone: String,
    /// The ledger that is told each month's profit.
    pub parent_ledger: Option<String>,
    /// Spreads the closes of many ledgers over this time.
    #[serde(default)]
    pub jitter_seconds: u64,
    /// Months that end after this time are closed, at once if they are over. The default is the start time.
    pub closed_until: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
pub struct MonthResult {
    pub ledger: String,
    pub period: String,
    pub profit_cents: i64,
}

pub async fn close_months(context: Context, bank: Arc<dyn Bank>, plan: ClosingPlan) -> Result<()> {
    let schedule = Schedule::new("0 0 1 * *", &plan.time_zone)?.with_jitter(Duration::from_secs(plan.jitter_seconds));
    let closed_until = match plan.closed_until {
        Some(closed_until) => closed_until,
        None => context.now().await,
    };
    let month_end = context.sleep_until_next("month_end", &schedule, closed_until).await?;
    let period = month_end.in_tz(&plan.time_zone)?.yesterday()?.strftime("%Y-%m").to_string();

    // A bank outage is noted in the close rather than allowed to end the schedule.
    let is_reconciled = match reconcile(context.clone(), bank, period.clone()).await {
        Err(error) if error.is_cancelled() => return Err(error),
        result => result.is_ok(),
    };
    let profit_cents = context.transact("close_accounts", |db| close_accounts(db, &period, is_reconciled)).await?;
    if let Some(parent_ledger) = &plan.parent_ledger {
        let result = MonthResult { ledger: context.session_id().into(), period, profit_cents };
        context.send(parent_ledger, "consolidate", &result).await?;
    }
    context.continue_as_new(&ClosingPlan { closed_until: Some(month_end), ..plan }).await
}

/// Moves the balances of revenue and expenses to retained earnings, and returns the profit.
fn close_accounts(db: &Connection, period: &str, is_reconciled: bool) -> Result<i64> {
    let mut profit_cents = 0;
    for account in ["revenue", "expenses"] {
        let balance_cents = get_balance_cents(db, account)?;
        post_signed_entry(db, &format!("close {account} {period}"), "retained_earnings", account, balance_cents)?;
        profit_cents -= balance_cents;
    }
    db.execute("INSERT INTO closes VALUES (?1, ?2, ?3)", (period, profit_cents, is_reconciled))?;
    Ok(profit_cents)
}

/// Runs in the parent ledger.
pub async fn consolidate(context: Context, result: MonthResult) -> Result<()> {
    let row = (&result.ledger, &result.period, result.profit_cents);
    context
        .transact("record_result", |db| Ok(db.execute("INSERT INTO subsidiary_results VALUES (?1, ?2, ?3)", row)?))
        .await?;
    Ok(())
}
