//! Concurrent steps that share a name keep their own journal entries, and markers keep their versions.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::Poll;

use anyhow::Result;
use futures::StreamExt;
use futures::future::select;
use futures::stream::FuturesUnordered;
use quirelog::testing::TestEngine;
use quirelog::workflow::try_join;
use quirelog::workflow::{Status, join, join_all, race};
use quirelog::{App, Context, Error};
use tokio::sync::Notify;

use crate::fixtures::*;

/// A step called `post` that commits `index`. Returns the index in its result, which a replay reads from the journal.
async fn post_index(context: &Context, index: u32) -> quirelog::Result<u32> {
    context.transact("post", |db| insert_event(db, &index.to_string()).map(|_| index)).await
}

/// An attempt that never ends. With `wakes_task`, it wakes its task whenever it is polled.
async fn wait_forever(wakes_task: bool) -> quirelog::Result<()> {
    poll_fn(|context| {
        if wakes_task {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

#[tokio::test]
async fn marker_that_is_added_to_one_branch_leaves_each_branch_its_result() {
    fn create_app(has_marker: bool) -> App {
        App::new().workflow("main", move |context: Context, (): ()| async move {
            let context = &context;
            let postings = (0..2).map(|index| async move {
                if has_marker && index == 0 {
                    assert_eq!(context.version("screening", 1).await, 0);
                }
                post_index(context, index).await
            });
            let indexes: quirelog::Result<Vec<_>> = join_all(postings).await.into_iter().collect();
            context.sleep("force_replay", DAY).await.and(indexes)
        })
    }
    let scenario = async |engine: &mut TestEngine| {
        start_main(engine).await?;
        engine.run_until_idle().await?;
        engine.deploy(create_app(true));
        engine.advance_clock(DAY).await?;
        assert_eq!(engine.get_output::<Vec<u32>>(SESSION, ID).await?, [0, 1]);
        Ok(())
    };
    check_with_crashes(|| create_app(false), scenario).await;
}

#[tokio::test]
async fn cancelled_branches_of_a_wide_join_replay_in_their_first_order() -> Result<()> {
    const BRANCH_COUNT: u32 = 40;
    static ATTEMPT_COUNT: AtomicU32 = AtomicU32::new(0);
    static LAST_ATTEMPT: Notify = Notify::const_new();
    async fn reserve_items(context: Context, (): ()) -> quirelog::Result<Vec<u32>> {
        let context = &context;
        let branches = (0..BRANCH_COUNT).map(|index| async move {
            let reservation = context.run("reserve", move |_| {
                if ATTEMPT_COUNT.fetch_add(1, Ordering::Relaxed) == BRANCH_COUNT - 1 {
                    LAST_ATTEMPT.notify_one();
                }
                wait_forever(index == 17)
            });
            assert!(reservation.await.is_err_and(|error| error.is_cancelled()));
            post_index(context, index).await
        });
        let indexes: quirelog::Result<Vec<_>> = join_all(branches).await.into_iter().collect();
        context.sleep("force_replay", DAY).await.and(indexes)
    }
    let mut engine = TestEngine::start(App::new().workflow("main", reserve_items)).await?;
    start_main(&mut engine).await?;
    LAST_ATTEMPT.notified().await;
    engine.cancel_workflow(SESSION, ID).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_output::<Vec<u32>>(SESSION, ID).await?, Vec::from_iter(0..BRANCH_COUNT));
    Ok(())
}

#[tokio::test]
async fn branches_of_a_stream_that_is_not_polled_replay_in_their_first_order() -> Result<()> {
    start_version_1_runs();
    // The attempt of branch 1 wakes it while the consumer takes steps, and then the signals arrive in branch order.
    async fn consume_stream(context: Context, (): ()) -> quirelog::Result<Vec<u32>> {
        let (context, wake_up) = (&context, &Arc::new(Notify::new()));
        let create_branch = |index: u32| async move {
            let signal = context.wait_for_signal::<()>("item");
            if index == 1 {
                race(
                    signal,
                    context.run("listen", |_| async {
                        wake_up.notified().await;
                        wait_forever(false).await
                    }),
                )
                .await;
            } else {
                signal.await?;
            }
            post_index(context, index).await.map(|result| 10 * index + result)
        };
        let mut branches: FuturesUnordered<_> = (0..2).map(create_branch).collect();
        let first_call = Box::pin(context.run("first", async |_| Ok(())));
        drop(select(branches.next(), first_call).await);
        let wake_branch = async |_| {
            wake_up.notify_one();
            Ok(())
        };
        context.run("wake", wake_branch).await?;
        context.wait_for_signal::<()>("continue").await?;
        let results: quirelog::Result<Vec<_>> = branches.collect::<Vec<_>>().await.into_iter().collect();
        context.sleep("force_replay", DAY).await.and(results)
    }
    let mut engine = TestEngine::start(App::new().workflow("main", consume_stream)).await?;
    start_main(&mut engine).await?;
    while engine
        .query::<(u8,)>(SESSION, "SELECT 1 FROM _quirelog_workflow_journal WHERE name = 'wake' AND kind = 'run'")
        .await?
        .is_empty()
    {
        tokio::task::yield_now().await;
    }
    for name in ["item", "item", "continue"] {
        engine.send_signal(SESSION, ID, name, &()).await?;
    }
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_output::<Vec<u32>>(SESSION, ID).await?, [0, 11]);
    Ok(())
}

#[tokio::test]
async fn retry_keeps_a_failure_that_was_compensated_after_a_join() -> Result<()> {
    async fn post_transfers(context: Context, (): ()) -> quirelog::Result<()> {
        let context = &context;
        let post = |name: &'static str, index: u32| async move {
            let event = format!("{name} {index}");
            context.transact(name, |db| insert_event(db, &event)).await
        };
        let transfers = (0..2).map(|index| async move {
            let (debit, credit) = join(post("debit", index), post("credit", index)).await;
            if debit.is_ok() != credit.is_ok() {
                post("reverse", index).await?;
            }
            debit.and(credit).map(drop)
        });
        join_all(transfers).await.into_iter().collect()
    }
    let mut engine = TestEngine::start(App::new().workflow("main", post_transfers)).await?;
    let trigger = "CREATE TRIGGER locked BEFORE INSERT ON events WHEN new.event IN ('debit 0', 'credit 1', 'reverse 1') \
        BEGIN SELECT RAISE(ABORT, 'the account is locked'); END";
    engine.execute(SESSION, &["CREATE TABLE events(event TEXT)", trigger]).await?;
    start_main(&mut engine).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["credit 0", "debit 1", "reverse 0"]);
    engine.execute(SESSION, &["DROP TRIGGER locked"]).await?;
    engine.retry_workflow(SESSION, ID).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["credit 0", "debit 1", "reverse 0", "reverse 1"]);
    Ok(())
}

#[tokio::test]
async fn retry_does_not_continue_a_call_whose_branch_was_abandoned() -> Result<()> {
    async fn transfer(context: Context, (): ()) -> quirelog::Result<()> {
        let credit =
            async { Ok(join(context.call::<i64>("other", "credit", &()), context.sleep("fee", 2 * DAY)).await) };
        let limit = async { context.sleep("limit", DAY).await.and(Err::<(), _>(Error::new("too slow"))) };
        let result = try_join(credit, limit).await;
        post_event(&context, "refund").await?;
        result.map(drop)
    }
    let credit = async |context: Context, (): ()| {
        context
            .transact("credit", |db| db.execute("DELETE FROM repaired", []).map(|_| insert_event(db, "credit"))?)
            .await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", transfer).workflow("credit", credit)).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    engine.execute("other", &["CREATE TABLE repaired(n)"]).await?;
    assert!(engine.retry_workflow(SESSION, ID).await.is_err());
    assert!(read_events(&mut engine, "other").await?.is_empty());
    Ok(())
}

/// Release 1 waits for `approval`. Release 2 renames the signal behind a marker, and returns the marker's version.
fn create_approval_app(release: u32) -> App {
    App::new().workflow("main", move |context: Context, has_earlier_step: bool| async move {
        if has_earlier_step {
            post_event(&context, "request").await?;
        }
        let version = if release >= 2 { context.version("manager", 1).await } else { 0 };
        context.wait_for_signal::<u32>(if version >= 1 { "manager_approval" } else { "approval" }).await?;
        context.sleep("force_replay", DAY).await.map(|()| version)
    })
}

#[tokio::test]
async fn marker_before_an_awaited_signal_returns_version_0() {
    for has_earlier_step in [false, true] {
        let scenario = async |engine: &mut TestEngine| {
            engine.start_workflow(SESSION, ID, "main", &has_earlier_step).await?;
            engine.run_until_idle().await?;
            // The workflow wakes first in a process that lacks its code, and then for a signal that it does not await.
            for (app, signal_name) in [(App::new(), "other"), (create_approval_app(2), "other")] {
                engine.deploy(app);
                engine.send_signal(SESSION, ID, signal_name, &0).await?;
                engine.advance_clock(DAY / 86_400).await?;
            }
            engine.send_signal(SESSION, ID, "approval", &0).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 0);
            Ok(())
        };
        check_with_crashes(|| create_approval_app(1), scenario).await;
    }
}

#[tokio::test]
async fn marker_before_a_retried_step_returns_version_0() -> Result<()> {
    let mut engine = TestEngine::start(create_approval_app(1)).await?;
    engine.start_workflow(SESSION, ID, "main", &true).await?;
    engine.send_signal(SESSION, ID, "approval", &"not a number").await?;
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    engine.deploy(create_approval_app(2));
    engine.retry_workflow(SESSION, ID).await?;
    engine.send_signal(SESSION, ID, "approval", &0).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 0);
    Ok(())
}

#[tokio::test]
async fn marker_in_a_loop_keeps_its_first_version() {
    fn create_app(current_version: u32) -> App {
        App::new().workflow("main", move |context: Context, (): ()| async move {
            let mut versions = Vec::new();
            for _ in 0..3 {
                versions.push(if current_version > 0 { context.version("fee", current_version).await } else { 0 });
                context.sleep("day", DAY).await?;
            }
            Ok(versions)
        })
    }
    for first_version in [0, 1] {
        let scenario = async |engine: &mut TestEngine| {
            start_main(engine).await?;
            engine.run_until_idle().await?;
            engine.deploy(create_app(2));
            engine.advance_clock(3 * DAY).await?;
            assert_eq!(engine.get_output::<[u32; 3]>(SESSION, ID).await?, [first_version; 3]);
            Ok(())
        };
        check_with_crashes(|| create_app(first_version), scenario).await;
    }
}

#[tokio::test]
async fn retry_keeps_a_failure_that_was_compensated_after_waiting_in_a_buffer() -> Result<()> {
    start_version_1_runs();
    // Without the failure of item 1, item 2 starts at the point at which the compensation did, under the same name.
    async fn post_items(context: Context, (): ()) -> quirelog::Result<()> {
        let context = &context;
        let post_item = |index: u32| async move {
            match index {
                0 => context.sleep("wait", DAY).await,
                _ => post_index(context, index).await.map(drop),
            }
        };
        let (mut items, mut result) = (futures::stream::iter(0..3).map(post_item).buffered(2), Ok(()));
        while let Some(item) = items.next().await {
            if item.is_err() {
                post_index(context, 100).await?;
                return item;
            }
            result = result.and(item);
        }
        result
    }
    let mut engine = TestEngine::start(App::new().workflow("main", post_items)).await?;
    let trigger =
        "CREATE TRIGGER locked BEFORE INSERT ON events WHEN new.event = '1' BEGIN SELECT RAISE(ABORT, 'locked'); END";
    engine.execute(SESSION, &["CREATE TABLE events(event TEXT)", trigger]).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["100"]);
    engine.execute(SESSION, &["DROP TRIGGER locked"]).await?;
    assert!(engine.retry_workflow(SESSION, ID).await.is_err());
    assert_eq!(read_events(&mut engine, SESSION).await?, ["100"]);
    Ok(())
}
