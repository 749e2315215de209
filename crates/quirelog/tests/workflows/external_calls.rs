use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use quirelog::testing::TestEngine;
use quirelog::workflow::{EntryKind, RetryPolicy};
use quirelog::{App, Context, Error};

use crate::fixtures::*;

const POLICY: RetryPolicy = RetryPolicy {
    max_attempts: 4,
    initial_backoff: Duration::from_secs(100),
    max_backoff: Duration::from_secs(200),
    attempt_timeout: Duration::from_millis(20),
};

#[tokio::test]
async fn attempts_share_one_key_and_never_see_a_step_that_is_later_lost() {
    let requests = Arc::new(Mutex::new(BTreeSet::new()));
    let create_app = || {
        let requests = requests.clone();
        requests.lock().clear();
        App::new().workflow("main", move |context: Context, (): ()| {
            let requests = requests.clone();
            async move {
                let random_sql = "SELECT lower(hex(randomblob(8)))";
                let draw_token = |db: &quirelog::rusqlite::Connection| {
                    let token: String = db.query_row(random_sql, [], |row| row.get(0))?;
                    insert_event(db, &token).map(|_| token)
                };
                let token = context.transact("draw_token", draw_token).await?;
                let charge = context.run("charge", |attempt| {
                    requests.lock().insert((token.clone(), attempt.idempotency_key().to_string()));
                    async move { if attempt.number() < 3 { Err(Error::new("busy")) } else { Ok(attempt.number()) } }
                });
                charge.await
            }
        })
    };
    check_with_crashes(create_app, async |engine| {
        start_main(engine).await?;
        engine.advance_clock(DAY).await?;
        assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 3);
        // A call that started before `draw_token` was durable would have sent a token that a crash replaced.
        let tokens: Vec<_> = requests.lock().iter().map(|(token, _)| token.clone()).collect();
        assert_eq!(tokens, read_events(engine, SESSION).await?);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn each_step_has_its_own_key() -> Result<()> {
    let echo_keys = async |context: Context, (): ()| {
        let echo_key = || context.run("echo", async |attempt| Ok(attempt.idempotency_key().to_string()));
        Ok([echo_key().await?, echo_key().await?])
    };
    let mut engine = TestEngine::start(App::new().workflow("main", echo_keys)).await?;
    start_main(&mut engine).await?;
    assert_eq!(engine.get_output::<BTreeSet<String>>(SESSION, ID).await?.len(), 2);
    Ok(())
}

#[tokio::test]
async fn retries_back_off_until_the_attempts_are_used_up() {
    let always_fail = async |context: Context, (): ()| {
        context
            .run_with_policy("call", POLICY, async |attempt| {
                Err::<(), _>(Error::new(format!("failure {}", attempt.number())))
            })
            .await
    };
    check_with_crashes(
        || App::new().workflow("main", always_fail),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(get_error_message(engine).await?, "failure 4");
            let journal = engine.get_journal(SESSION, ID).await?;
            let attempts = journal.iter().filter(|entry| entry.kind == EntryKind::Run);
            let times: Vec<_> = attempts.map(|entry| entry.committed_at).collect();
            let delays: Vec<_> = times.windows(2).map(|pair| pair[1].duration_since(pair[0]).as_secs()).collect();
            assert!(matches!(delays[..], [75..=100, 150..=200, 150..=200]), "{delays:?}");
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn terminal_error_is_not_retried() -> Result<()> {
    let decline =
        async |context: Context, (): ()| context.run("call", async |_| Err::<(), _>(Error::terminal("declined"))).await;
    let mut engine = TestEngine::start(App::new().workflow("main", decline)).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_error_message(&mut engine).await?, "declined");
    Ok(())
}

#[tokio::test]
async fn attempt_that_hangs_times_out_and_is_retried() -> Result<()> {
    let hang_once = async |context: Context, (): ()| {
        let call = context.run_with_policy("call", POLICY, async |attempt| match attempt.number() {
            1 => std::future::pending().await,
            number => Ok(number),
        });
        call.await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", hang_once)).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 2);
    assert_eq!(engine.get_journal(SESSION, ID).await?[1].error.as_deref(), Some("attempt timed out after 20ms"));
    Ok(())
}

#[tokio::test]
async fn pause_of_the_process_does_not_time_out_an_attempt() -> Result<()> {
    let policy = RetryPolicy { max_attempts: 1, attempt_timeout: Duration::from_millis(400), ..POLICY };
    let call_across_pause = move |context: Context, (): ()| async move {
        let call = context.run_with_policy("call", policy, async |_| {
            // The runtime has one thread, so this stops the whole engine.
            std::thread::sleep(policy.attempt_timeout * 2);
            tokio::time::sleep(Duration::from_millis(10)).await;
            Ok(7)
        });
        call.await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", call_across_pause)).await?;
    start_main(&mut engine).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 7);
    Ok(())
}
