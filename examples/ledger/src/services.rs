//! The outside services that workflows call, and stand-ins for them.

use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use quirelog::{Error, Result};
use serde::{Deserialize, Serialize};

/// A movement on the bank account that the bank initiated. Fees are negative.
#[derive(Serialize, Deserialize)]
pub struct BankLine {
    pub reference: String,
    pub amount_cents: i64,
}

#[async_trait]
pub trait Bank: Send + Sync {
    async fn fetch_statement(&self, ledger: &str, period: &str) -> Result<Vec<BankLine>>;
}

#[async_trait]
pub trait Mailer: Send + Sync {
    /// Sends at most one message for each `idempotency_key`.
    async fn send_mail(&self, idempotency_key: &str, recipient: &str, text: &str) -> Result<()>;
}

/// A bank that fails two requests out of three. Each statement has a fee and an interest payment.
#[derive(Default)]
pub struct FlakyBank {
    request_count: AtomicU64,
}

#[async_trait]
impl Bank for FlakyBank {
    async fn fetch_statement(&self, _ledger: &str, period: &str) -> Result<Vec<BankLine>> {
        if self.request_count.fetch_add(1, Ordering::Relaxed) % 3 != 2 {
            return Err(Error::new("the bank answered 503 Service Unavailable"));
        }
        let build_line = |kind, amount_cents| BankLine { reference: format!("{kind} {period}"), amount_cents };
        Ok(vec![build_line("fee", -1_500), build_line("interest", 200)])
    }
}

/// Writes mail to the log.
pub struct LogMailer;

#[async_trait]
impl Mailer for LogMailer {
    async fn send_mail(&self, idempotency_key: &str, recipient: &str, text: &str) -> Result<()> {
        tracing::info!(idempotency_key, recipient, text, "sending mail");
        Ok(())
    }
}
