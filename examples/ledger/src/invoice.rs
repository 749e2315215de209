//! An invoice from its posting to its payment, with reminders in between.

use std::sync::Arc;
use std::time::Duration;

use quirelog::{Context, Result};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::books::post_entry;
use crate::services::Mailer;

const REMINDER_COUNT: u32 = 3;

#[derive(Serialize, Deserialize)]
pub struct Invoice {
    pub customer: String,
    pub amount_cents: i64,
    /// The time until the first reminder, and between reminders.
    pub payment_term_seconds: u64,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Settlement {
    Paid { reminder_count: u32 },
    WrittenOff,
}

/// Posts the invoice and waits for the signal `paid`. Cancelling the workflow voids the invoice.
pub async fn collect_invoice(context: Context, mailer: Arc<dyn Mailer>, invoice: Invoice) -> Result<Settlement> {
    post_step(&context, &invoice, "issue", "receivables", "revenue").await?;
    let settlement = wait_for_payment(&context, mailer.as_ref(), &invoice).await;
    let (step_name, debit_account) = match settlement {
        Ok(Settlement::Paid { .. }) => ("record_payment", "cash"),
        Ok(Settlement::WrittenOff) => ("write_off", "expenses"),
        Err(_) => ("void", "revenue"),
    };
    context.defer_cancellation(post_step(&context, &invoice, step_name, debit_account, "receivables")).await?;
    settlement
}

async fn wait_for_payment(context: &Context, mailer: &dyn Mailer, invoice: &Invoice) -> Result<Settlement> {
    let payment_term = Duration::from_secs(invoice.payment_term_seconds);
    let text = &format!("Invoice {} is overdue.", context.workflow_id());
    let mut reminder_count = 0;
    while context.wait_for_signal_with_timeout::<IgnoredAny>("paid", payment_term).await?.is_none() {
        if reminder_count == REMINDER_COUNT {
            return Ok(Settlement::WrittenOff);
        }
        let reminder = context.run("send_reminder", |attempt| async move {
            mailer.send_mail(attempt.idempotency_key(), &invoice.customer, text).await
        });
        match reminder.await {
            Err(error) if error.is_cancelled() => return Err(error),
            // The debt stands even if the mail could not be sent.
            Ok(()) | Err(_) => reminder_count += 1,
        }
    }
    Ok(Settlement::Paid { reminder_count })
}

async fn post_step(
    context: &Context,
    invoice: &Invoice,
    step_name: &str,
    debit_account: &str,
    credit_account: &str,
) -> Result<i64> {
    let description = format!("{step_name} {}", context.workflow_id());
    context
        .transact(step_name, |db| post_entry(db, &description, debit_account, credit_account, invoice.amount_cents))
        .await
}
