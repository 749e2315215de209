//! The workload, and the record of acknowledged steps that every ledger is checked against.

use anyhow::ensure;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Zipf};
use uuid::Uuid;

use crate::cpu::RoleProcess;
use crate::stages::StageProbe;

const ZIPF_EXPONENT: f64 = 0.8;

/// One step: an invoice, three postings and three balance updates.
#[derive(Clone, Copy, Debug)]
pub struct Invoice {
    pub ledger_index: usize,
    pub idempotency_key: Uuid,
    pub invoice_id: i64,
    pub customer_id: i32,
    pub net_amount: i64,
}

impl Invoice {
    /// For the accounts 1 (receivable), 2 (revenue) and 3 (tax).
    pub fn compute_postings(&self) -> [i64; 3] {
        let tax_amount = self.net_amount / 5;
        [self.net_amount + tax_amount, -self.net_amount, -tax_amount]
    }
}

/// Returns a function that creates an invoice with a given id for a Zipf-distributed ledger.
pub fn create_invoice_generator(ledger_count: usize) -> anyhow::Result<impl Fn(&mut SmallRng, i64) -> Invoice> {
    let ledger_ranks = Zipf::new(ledger_count as f64, ZIPF_EXPONENT)?;
    Ok(move |rng: &mut SmallRng, invoice_id| Invoice {
        ledger_index: ledger_ranks.sample(rng) as usize - 1,
        idempotency_key: Uuid::now_v7(),
        invoice_id,
        customer_id: rng.random_range(1..=200),
        net_amount: rng.random_range(100..=100_000),
    })
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerTotals {
    pub invoice_count: i64,
    pub invoice_amount: i64,
    pub posting_count: i64,
    pub balances: [i64; 3],
}

impl From<[i64; 6]> for LedgerTotals {
    fn from([invoice_count, invoice_amount, posting_count, balances @ ..]: [i64; 6]) -> Self {
        Self { invoice_count, invoice_amount, posting_count, balances }
    }
}

/// A system under test, with its ledgers already created.
pub trait Backend: Send + Sync + 'static {
    const NAME: &str;
    /// Calls of `load_invoices` that aging keeps in flight, and the invoices in each.
    const AGING_CONCURRENCY: usize;
    const AGING_BATCH_SIZE: i64;

    /// Commits `invoice` at most once per idempotency key.
    fn post_invoice(&self, invoice: &Invoice) -> impl Future<Output = anyhow::Result<()>> + Send;

    /// Ages the ledgers by `invoices`, with the result of posting them. It is complete after `finish_aging`.
    fn load_invoices(&self, invoices: &[Invoice]) -> impl Future<Output = anyhow::Result<()>> + Send;

    fn finish_aging(&self) -> impl Future<Output = anyhow::Result<()>> {
        std::future::ready(Ok(()))
    }

    /// The attempts after a request's first, so far.
    fn get_retry_count(&self) -> u64 {
        0
    }

    fn get_stage_probe(&self) -> StageProbe {
        StageProbe::default()
    }

    /// In the order of the ledger indexes.
    fn read_totals(&self) -> impl Future<Output = anyhow::Result<Vec<LedgerTotals>>>;

    fn list_processes(&self) -> Vec<RoleProcess>;
}

/// What each ledger must hold, given the acknowledged steps.
pub struct ExpectedTotals(Vec<Mutex<LedgerTotals>>);

impl ExpectedTotals {
    pub fn new(ledger_count: usize) -> Self {
        Self((0..ledger_count).map(|_| Mutex::default()).collect())
    }

    pub fn add_invoice(&self, invoice: &Invoice) {
        let postings = invoice.compute_postings();
        let mut totals = self.0[invoice.ledger_index].lock();
        totals.invoice_count += 1;
        totals.invoice_amount += postings[0];
        totals.posting_count += 3;
        totals.balances.iter_mut().zip(postings).for_each(|(balance, amount)| *balance += amount);
    }

    /// Returns the number of invoices, or an error that names the first ledger that differs.
    pub fn check(&self, actual_totals: &[LedgerTotals]) -> anyhow::Result<i64> {
        ensure!(
            actual_totals.len() == self.0.len(),
            "expected {} ledgers, found {}",
            self.0.len(),
            actual_totals.len()
        );
        for (index, (expected, actual)) in self.0.iter().zip(actual_totals).enumerate() {
            let expected = *expected.lock();
            ensure!(expected == *actual, "ledger {index}: expected {expected:?}, found {actual:?}");
        }
        Ok(actual_totals.iter().map(|totals| totals.invoice_count).sum())
    }
}
