//! Signals from one workflow to another.

use anyhow::Result;
use quirelog::testing::TestEngine;
use quirelog::workflow::{EntryKind, Status, join, try_join_all};
use quirelog::{App, Context, Error};

use crate::fixtures::*;

const TARGET: &str = "other";
const RECEIVER_ID: &str = "receiver";

/// `receive` returns the payloads that it takes, and those that remain buffered a day later. `try_send` returns the message
/// of an error for which `is_not_run` holds.
fn create_app() -> App {
    let receive = async |context: Context, signal_count: usize| {
        let mut payloads = Vec::new();
        while payloads.len() < signal_count {
            payloads.push(context.wait_for_signal::<u64>("paid").await?);
        }
        context.sleep("duplicates", DAY).await?;
        payloads.extend(context.try_take_signal::<u64>("paid").await?);
        Ok(payloads)
    };
    let send = async |context: Context, (session, payloads): (String, Vec<u64>)| {
        let signals = payloads.iter().map(|payload| context.send_signal(&session, RECEIVER_ID, "paid", payload));
        try_join_all(signals).await.map(drop)
    };
    let try_send = async |context: Context, (session, id, size_bytes): (String, String, usize)| match context
        .send_signal(&session, &id, "paid", &"x".repeat(size_bytes))
        .await
    {
        Err(error) if error.is_not_run() => Ok(error.to_string()),
        result => Err(Error::new(format!("unexpected result {result:?}"))),
    };
    let start_and_signal = async |context: Context, (): ()| {
        let context = context.with_session_creation();
        let id = context.send(TARGET, "receive", &1).await?;
        context.send_signal(TARGET, &id, "paid", &7).await.map(|()| id)
    };
    // A call and a signal have one name, and the signal goes to the sender itself.
    let signal_itself = async |context: Context, (): ()| {
        let (session, id) = (context.session_id(), context.workflow_id());
        let (reply, receipt) =
            join(context.call(session, "paid", &()), context.send_signal(session, id, "paid", &2)).await;
        receipt?;
        Ok([reply?, context.wait_for_signal::<u64>("paid").await?])
    };
    App::new()
        .workflow("receive", receive)
        .workflow("send", send)
        .workflow("try_send", try_send)
        .workflow("start_and_signal", start_and_signal)
        .workflow("signal_itself", signal_itself)
        .workflow("paid", async |_: Context, (): ()| Ok(1))
}

async fn assert_received(engine: &mut TestEngine, session: &str, id: &str, expected_payloads: &[u64]) -> Result<()> {
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_output::<Vec<u64>>(session, id).await?, expected_payloads);
    Ok(())
}

#[tokio::test]
async fn signals_arrive_once_and_in_order_across_crashes() {
    for session in [SESSION, TARGET] {
        let scenario = async |engine: &mut TestEngine| {
            engine.start_workflow(session, RECEIVER_ID, "receive", &3).await?;
            engine.start_workflow(SESSION, ID, "send", &(session, [1, 1, u64::MAX])).await?;
            assert_eq!(get_status(engine).await?, Status::Completed);
            assert_received(engine, session, RECEIVER_ID, &[1, 1, u64::MAX]).await
        };
        check_with_crashes(create_app, scenario).await;
    }
}

#[tokio::test]
async fn signal_follows_the_message_that_starts_its_receiver() {
    let scenario = async |engine: &mut TestEngine| {
        engine.start_workflow(SESSION, ID, "start_and_signal", &()).await?;
        let id: String = engine.get_output(SESSION, ID).await?;
        let kinds = Vec::from_iter(engine.get_journal(SESSION, ID).await?.iter().map(|entry| entry.kind));
        assert_eq!(kinds, [EntryKind::Send, EntryKind::SendSignal, EntryKind::SignalReceipt]);
        assert_received(engine, TARGET, &id, &[7]).await
    };
    check_with_crashes(create_app, scenario).await;
}

#[tokio::test]
async fn receipt_is_not_taken_for_the_reply_of_a_call_in_either_journal_version() {
    for is_version_1 in [false, true] {
        if is_version_1 {
            start_version_1_runs();
        }
        let scenario = async |engine: &mut TestEngine| {
            engine.start_workflow(SESSION, ID, "signal_itself", &()).await?;
            assert_eq!(engine.get_output::<[u64; 2]>(SESSION, ID).await?, [1, 2]);
            Ok(())
        };
        check_with_crashes(create_app, scenario).await;
    }
}

#[tokio::test]
async fn signal_that_cannot_be_delivered_is_the_error_of_its_step() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.start_workflow(TARGET, "ended", "paid", &()).await?;
    engine.start_workflow(TARGET, "full", "receive", &0).await?;
    engine.start_workflow(TARGET, RECEIVER_ID, "receive", &0).await?;
    engine.start_workflow(SESSION, "fill", "send", &(TARGET, vec![1; 10_000])).await?;
    assert_eq!(engine.get_workflow(SESSION, "fill").await?.status, Status::Completed);
    let cases = [
        ("absent", "full", 1, r#"session "absent" does not exist"#),
        (TARGET, "absent", 1, r#"workflow "absent" does not exist"#),
        (TARGET, "ended", 1, r#"workflow "ended" has ended with the status completed"#),
        (TARGET, RECEIVER_ID, 1, "has 10000 unconsumed signals"),
        (TARGET, "", 1, "workflow id"),
        ("", "full", 1, "session id"),
        (TARGET, "full", 1 << 20, "payload has 1048578 bytes"),
    ];
    for (index, (session, id, size_bytes, expected_text)) in cases.into_iter().enumerate() {
        engine.start_workflow(SESSION, &index.to_string(), "try_send", &(session, id, size_bytes)).await?;
        let message: String = engine.get_output(SESSION, &index.to_string()).await?;
        assert!(message.contains(expected_text), "{message}");
    }
    assert_eq!(engine.list_summaries().await?.len(), 2);
    Ok(())
}

#[tokio::test]
async fn retry_sends_the_signal_once_its_session_exists() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    engine.start_workflow(SESSION, ID, "send", &(TARGET, [5])).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    engine.start_workflow(TARGET, RECEIVER_ID, "receive", &1).await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_received(&mut engine, TARGET, RECEIVER_ID, &[5]).await
}
