//! A double-entry accounting application on Quirelog. Each company's ledger is one session.

pub mod books;
pub mod invoice;
pub mod month_end;
pub mod reconciliation;
pub mod services;
pub mod transfer;

use std::sync::Arc;

use quirelog::App;
use services::{Bank, Mailer};

/// Registers the workflows, with the outside services that they call.
pub fn create_app(bank: Arc<dyn Bank>, mailer: Arc<dyn Mailer>) -> App {
    let month_end_bank = bank.clone();
    App::new()
        .workflow("open_ledger", books::open_ledger)
        .workflow("collect_invoice", move |context, invoice| invoice::collect_invoice(context, mailer.clone(), invoice))
        .workflow("reconcile", move |context, period| reconciliation::reconcile(context, bank.clone(), period))
        .workflow("transfer", transfer::transfer)
        .workflow("receive_transfer", transfer::receive_transfer)
        .workflow("close_months", move |context, plan| month_end::close_months(context, month_end_bank.clone(), plan))
        .workflow("consolidate", month_end::consolidate)
}

/// Compiles the examples of the pages that are no crate's rustdoc.
#[cfg(doctest)]
mod manual {
    #[doc = include_str!("../../../README.md")]
    mod readme {}
    #[doc = include_str!("../../../docs/clients.md")]
    mod clients {}
    #[doc = include_str!("../../../docs/embedding.md")]
    mod embedding {}
    #[doc = include_str!("../../../docs/messages.md")]
    mod messages {}
    #[doc = include_str!("../../../docs/workflow-operations.md")]
    mod workflow_operations {}
    #[doc = include_str!("../../../docs/workflow-testing.md")]
    mod workflow_testing {}
    #[doc = include_str!("../../../docs/workflow-versioning.md")]
    mod workflow_versioning {}
}
