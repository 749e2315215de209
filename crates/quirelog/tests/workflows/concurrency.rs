use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use quirelog::testing::TestEngine;
use quirelog::workflow::{Winner, join, join_all, race};
use quirelog::{App, Context};
use tokio::sync::Barrier;

use crate::fixtures::*;

#[tokio::test]
async fn joined_branches_with_the_same_step_names_replay_their_own_results() {
    async fn run_branches(context: Context, (): ()) -> quirelog::Result<Vec<i64>> {
        let context = &context;
        let branches = [3, 1, 2].map(async |day_count| {
            context.sleep("wait", day_count * DAY).await?;
            context.transact("post", |db| insert_event(db, &day_count.to_string())).await
        });
        let row_ids = join_all(branches).await;
        context.sleep("force_replay", DAY).await?;
        row_ids.into_iter().collect()
    }
    check_with_crashes(
        || App::new().workflow("main", run_branches),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(4 * DAY).await?;
            assert_eq!(engine.get_output::<Vec<i64>>(SESSION, ID).await?, [3, 1, 2]);
            assert_eq!(read_events(engine, SESSION).await?, ["1", "2", "3"]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn replay_repeats_the_order_in_which_external_calls_finished() {
    start_version_1_runs();
    async fn record_order(context: Context, (): ()) -> quirelog::Result<String> {
        let context = &context;
        let call_with_delay = async |index: u64| {
            let delay = Duration::from_micros(context.random_u64().await % 3_000);
            context.run("call", |_| tokio::time::sleep(delay).map(|()| Ok(index))).await
        };
        let results: Vec<_> = (0..4).map(call_with_delay).collect::<FuturesUnordered<_>>().collect().await;
        let order = format!("{:?}", results.into_iter().collect::<quirelog::Result<Vec<_>>>()?);
        context.transact("store", |db| insert_event(db, &order)).await?;
        context.sleep("force_replay", DAY).await?;
        Ok(order)
    }
    check_with_crashes(
        || App::new().workflow("main", record_order),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(DAY).await?;
            assert_eq!(read_events(engine, SESSION).await?, [engine.get_output::<String>(SESSION, ID).await?]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn race_is_won_by_the_older_signal_and_the_loser_stays_buffered() {
    async fn race_signals(context: Context, (): ()) -> quirelog::Result<(u32, u32)> {
        context.sleep("start", DAY).await?;
        let winner = race(context.wait_for_signal::<u32>("approve"), context.wait_for_signal("reject")).await;
        let (Winner::First(first) | Winner::Second(first)) = winner;
        let second = context.wait_for_signal("approve").await?;
        context.sleep("force_replay", DAY).await?;
        Ok((first?, second))
    }
    check_with_crashes(
        || App::new().workflow("main", race_signals),
        async |engine| {
            start_main(engine).await?;
            engine.send_signal(SESSION, ID, "reject", &1).await?;
            engine.send_signal(SESSION, ID, "approve", &2).await?;
            engine.advance_clock(2 * DAY).await?;
            assert_eq!(engine.get_output::<(u32, u32)>(SESSION, ID).await?, (1, 2));
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn losing_transaction_runs_only_if_it_is_awaited_later() {
    async fn race_transactions(context: Context, (): ()) -> quirelog::Result<()> {
        race(post_event(&context, "winner"), post_event(&context, "dropped")).await;
        let mut loser = Box::pin(post_event(&context, "postponed"));
        race(context.now(), &mut loser).await;
        post_event(&context, "between").await?;
        loser.await?;
        context.sleep("force_replay", DAY).await
    }
    check_with_crashes(
        || App::new().workflow("main", race_transactions),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(DAY).await?;
            engine.get_output::<()>(SESSION, ID).await?;
            assert_eq!(read_events(engine, SESSION).await?, ["winner", "between", "postponed"]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn joined_external_calls_overlap_each_other_and_transactions() -> Result<()> {
    async fn meet_at_barrier(context: Context, (): ()) -> quirelog::Result<usize> {
        let barrier = Arc::new(Barrier::new(101));
        let calls = join_all((0..100).map(|_| context.run("call", async |_| Ok(barrier.wait().await.is_leader()))));
        let last_call = async {
            post_event(&context, "while_calls_wait").await?;
            context.run("last_call", async |_| Ok(barrier.wait().await.is_leader())).await
        };
        let (results, last_result) = join(calls, last_call).await;
        Ok(results.into_iter().chain([last_result]).filter(Result::is_ok).count())
    }
    let mut engine = TestEngine::start(App::new().workflow("main", meet_at_barrier)).await?;
    start_main(&mut engine).await?;
    assert_eq!(engine.get_output::<usize>(SESSION, ID).await?, 101);
    Ok(())
}
