//! The release of `tax_with_marker.rs` done wrong: the version marker is missing, which pauses every invoice that the
//! previous release issued. It also panics on an invoice without a customer.

use std::process::ExitCode;
use std::sync::Arc;

use ledger::books::post_entry;
use ledger::invoice::{self, Invoice, Settlement};
use ledger::services::LogMailer;
use quirelog::{App, Context, Result};

async fn collect_invoice(context: Context, invoice: Invoice) -> Result<Settlement> {
    assert!(!invoice.customer.is_empty(), "customer is empty");
    let description = format!("post_tax {}", context.workflow_id());
    let tax_cents = invoice.amount_cents / 10;
    context.transact("post_tax", |db| post_entry(db, &description, "expenses", "cash", tax_cents)).await?;
    invoice::collect_invoice(context, Arc::new(LogMailer), invoice).await
}

fn main() -> ExitCode {
    App::new().workflow("collect_invoice", collect_invoice).serve()
}
