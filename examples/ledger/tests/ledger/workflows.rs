//! The application's workflows in the test engine, with a crash before and after every commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use ledger::invoice::Settlement;
use ledger::services::{FlakyBank, Mailer};
use ledger::transfer::APPROVAL_TIMEOUT;
use parking_lot::Mutex;
use quirelog::testing::{CrashPlan, TestEngine, TestRequest};
use quirelog::workflow::Status;
use serde_json::json;

const DAY: Duration = Duration::from_secs(86_400);
const CAPITAL_CENTS: i64 = 5_000_000;

#[derive(Default)]
struct RecordingMailer {
    idempotency_keys: Mutex<BTreeSet<String>>,
}

#[async_trait]
impl Mailer for RecordingMailer {
    async fn send_mail(&self, idempotency_key: &str, _recipient: &str, _text: &str) -> quirelog::Result<()> {
        self.idempotency_keys.lock().insert(idempotency_key.into());
        Ok(())
    }
}

async fn open_ledgers() -> Result<(TestEngine, Arc<RecordingMailer>)> {
    let mailer = Arc::new(RecordingMailer::default());
    let mut engine = TestEngine::start(ledger::create_app(Arc::new(FlakyBank::default()), mailer.clone())).await?;
    for session in ["acme", "holding"] {
        engine.start_workflow(session, "open", "open_ledger", &json!({ "capital_cents": CAPITAL_CENTS })).await?;
    }
    engine.run_until_idle().await?;
    engine.set_crash_plan(CrashPlan::AtEveryCommit);
    Ok((engine, mailer))
}

/// Compares the accounts that are not zero, apart from equity.
async fn assert_balances(engine: &mut TestEngine, session: &str, expected: &[(&str, i64)]) -> Result<()> {
    let sql = "SELECT name, balance_cents FROM accounts WHERE balance_cents != 0 AND name != 'equity'";
    let actual: BTreeMap<String, i64> = engine.query(session, sql).await?.into_iter().collect();
    assert_eq!(actual, expected.iter().map(|&(name, cents)| (name.into(), cents)).collect(), "balances of {session}");
    Ok(())
}

async fn issue_invoice(engine: &mut TestEngine) -> Result<()> {
    let invoice = json!({ "customer": "ada@example.com", "amount_cents": 700, "payment_term_seconds": 14 * 86_400 });
    engine.start_workflow("acme", "invoice-1", "collect_invoice", &invoice).await.map(drop)
}

async fn start_transfer(engine: &mut TestEngine, id: &str, target_ledger: &str, amount_cents: i64) -> Result<()> {
    let transfer = json!({ "target_ledger": target_ledger, "amount_cents": amount_cents });
    engine.start_workflow("acme", id, "transfer", &transfer).await.map(drop)
}

#[tokio::test]
async fn invoice_is_paid_after_two_reminders() -> Result<()> {
    let (mut engine, mailer) = open_ledgers().await?;
    issue_invoice(&mut engine).await?;
    engine.advance_clock(30 * DAY).await?;
    engine.send_signal("acme", "invoice-1", "paid", &()).await?;

    assert_eq!(engine.get_output::<Settlement>("acme", "invoice-1").await?, Settlement::Paid { reminder_count: 2 });
    assert_eq!(mailer.idempotency_keys.lock().len(), 2);
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS + 700), ("revenue", -700)]).await
}

#[tokio::test]
async fn unpaid_invoice_is_written_off() -> Result<()> {
    let (mut engine, mailer) = open_ledgers().await?;
    issue_invoice(&mut engine).await?;
    engine.advance_clock(56 * DAY).await?;

    assert_eq!(engine.get_output::<Settlement>("acme", "invoice-1").await?, Settlement::WrittenOff);
    assert_eq!(mailer.idempotency_keys.lock().len(), 3);
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS), ("revenue", -700), ("expenses", 700)]).await
}

#[tokio::test]
async fn cancelled_invoice_is_voided() -> Result<()> {
    let (mut engine, _) = open_ledgers().await?;
    issue_invoice(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS), ("receivables", 700), ("revenue", -700)]).await?;
    engine.cancel_workflow("acme", "invoice-1").await?;

    assert_eq!(engine.get_workflow("acme", "invoice-1").await?.status, Status::Cancelled);
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS)]).await
}

#[tokio::test]
async fn reconciliation_retries_the_bank_and_posts_each_line_once() -> Result<()> {
    let (mut engine, _) = open_ledgers().await?;
    for (id, expected_count) in [("first", 2), ("second", 0)] {
        engine.start_workflow("acme", id, "reconcile", &"2029-12").await?;
        engine.advance_clock(DAY).await?;
        assert_eq!(engine.get_output::<u32>("acme", id).await?, expected_count);
    }
    assert!(engine.get_journal("acme", "first").await?.iter().any(|entry| entry.error.is_some()));
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS - 1_300), ("revenue", -200), ("expenses", 1_500)])
        .await
}

#[tokio::test]
async fn transfer_that_is_approved_after_its_deadline_is_refunded() -> Result<()> {
    let (mut engine, _) = open_ledgers().await?;
    for (id, deadline) in [("late", engine.now() + DAY), ("timely", engine.now() + 3 * DAY)] {
        let transfer = json!({ "target_ledger": "holding", "amount_cents": 1_500_000, "deadline": deadline });
        engine.start_workflow("acme", id, "transfer", &transfer).await?;
    }
    engine.advance_clock(2 * DAY).await?;
    for (id, expected_status) in [("late", Status::Failed), ("timely", Status::Completed)] {
        engine.send_signal("acme", id, "approval", &json!({ "approver": "Grace", "is_approved": true })).await?;
        assert_eq!(engine.get_workflow("acme", id).await?.status, expected_status);
    }
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS - 1_500_000), ("intercompany", 1_500_000)]).await?;
    assert_balances(&mut engine, "holding", &[("cash", CAPITAL_CENTS + 1_500_000), ("intercompany", -1_500_000)]).await
}

#[tokio::test]
async fn large_transfer_moves_cash_only_if_approved() -> Result<()> {
    let (mut engine, _) = open_ledgers().await?;
    for id in ["approved", "rejected", "ignored"] {
        start_transfer(&mut engine, id, "holding", 1_500_000).await?;
    }
    for (id, is_approved) in [("approved", true), ("rejected", false)] {
        engine.send_signal("acme", id, "approval", &json!({ "approver": "Grace", "is_approved": is_approved })).await?;
    }
    engine.advance_clock(APPROVAL_TIMEOUT).await?;

    let statuses: Vec<_> = engine.list_workflows("acme", None).await?.iter().map(|workflow| workflow.status).collect();
    assert_eq!(statuses[1..], [Status::Completed, Status::Failed, Status::Failed]);
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS - 1_500_000), ("intercompany", 1_500_000)]).await?;
    assert_balances(&mut engine, "holding", &[("cash", CAPITAL_CENTS + 1_500_000), ("intercompany", -1_500_000)]).await
}

#[tokio::test]
async fn transfer_to_an_unopened_ledger_is_refunded() -> Result<()> {
    let (mut engine, _) = open_ledgers().await?;
    start_transfer(&mut engine, "transfer-1", "unopened", 900).await?;

    assert_eq!(engine.get_workflow("acme", "transfer-1").await?.status, Status::Failed);
    assert_eq!(engine.query::<(u32,)>("acme", "SELECT count(*) FROM entries").await?, [(3,)]);
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS)]).await
}

async fn get_cash_change_cents(engine: &mut TestEngine, session: &str) -> Result<i64> {
    let rows: Vec<(i64,)> = engine.query(session, "SELECT balance_cents FROM accounts WHERE name = 'cash'").await?;
    Ok(rows[0].0 - CAPITAL_CENTS)
}

/// Starts a transfer that a crash interrupts after `commit_count` commits. Returns false if it ends before that.
async fn interrupt_transfer(engine: &mut TestEngine, commit_count: u32) -> Result<bool> {
    engine.set_crash_plan(CrashPlan::AfterCommits(commit_count));
    start_transfer(engine, "transfer-1", "holding", 100).await?;
    let soon_ms = (engine.now() + DAY).as_millisecond() as u64;
    // Unlike `run_until_idle`, this does not restart the process.
    while engine.get_crash_count() == 0 {
        let summaries = engine.list_summaries().await?;
        if summaries.iter().all(|(_, summary)| summary.wake_at_ms.is_none_or(|wake_at_ms| wake_at_ms > soon_ms)) {
            return Ok(false);
        }
        tokio::task::yield_now().await;
    }
    Ok(true)
}

#[tokio::test]
async fn transfer_creates_no_money_wherever_a_delete_of_its_target_interrupts_it() -> Result<()> {
    let mut unknown_count = 0;
    for is_recreated in [false, true] {
        for commit_count in 1.. {
            let (mut engine, _) = open_ledgers().await?;
            if !interrupt_transfer(&mut engine, commit_count).await? {
                break;
            }
            let mut deposited_cents = get_cash_change_cents(&mut engine, "holding").await?;
            let delete = TestRequest { method: "DELETE", ..TestRequest::default() };
            engine.send_request::<serde_json::Value>("holding", delete).await?;
            if is_recreated {
                let opening = json!({ "capital_cents": CAPITAL_CENTS });
                engine.start_workflow("holding", "open", "open_ledger", &opening).await?;
            }
            engine.advance_clock(DAY).await?;
            if is_recreated {
                deposited_cents += get_cash_change_cents(&mut engine, "holding").await?;
            } else {
                assert_eq!(engine.list_summaries().await?.len(), 1, "the target stays deleted");
            }

            let transfer = engine.get_workflow("acme", "transfer-1").await?;
            let withdrawn_cents = -get_cash_change_cents(&mut engine, "acme").await?;
            let context = format!("after {commit_count} commits: {transfer:?}");
            if transfer.error.is_some_and(|error| error.contains("unknown")) {
                unknown_count += 1;
                assert!(withdrawn_cents == 100 && deposited_cents <= 100, "{context}");
            } else if transfer.status == Status::Completed {
                assert_eq!((withdrawn_cents, deposited_cents), (100, 100), "{context}");
            } else {
                assert_eq!((transfer.status, withdrawn_cents, deposited_cents), (Status::Failed, 0, 0), "{context}");
            }
        }
    }
    assert!(unknown_count > 0);
    Ok(())
}

#[tokio::test]
async fn months_are_closed_in_order_even_after_an_outage() -> Result<()> {
    let (mut engine, _) = open_ledgers().await?;
    let plan = json!({ "time_zone": "Europe/Oslo", "parent_ledger": "holding", "jitter_seconds": 3_600 });
    engine.start_workflow("acme", "month-end", "close_months", &plan).await?;
    engine.advance_clock(32 * DAY).await?;
    engine.simulate_outage(65 * DAY);
    engine.advance_clock(DAY).await?;

    let results: Vec<(String, i64)> =
        engine.query("holding", "SELECT period, profit_cents FROM subsidiary_results").await?;
    assert_eq!(results, ["2030-01", "2030-02", "2030-03"].map(|period| (period.to_string(), -1_300)));
    let wake_at = engine.get_workflow("acme", "month-end").await?.wake_at.expect("the close sleeps until the next one");
    let jitter = wake_at.duration_since("2030-05-01T00:00:00+02:00".parse()?);
    assert!((0..=3_600).contains(&jitter.as_secs()), "wake_at is {wake_at}");
    assert_balances(&mut engine, "acme", &[("cash", CAPITAL_CENTS - 3_900), ("retained_earnings", 3_900)]).await
}
