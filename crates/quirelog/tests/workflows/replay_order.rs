//! A replay polls the branches of a workflow in the order in which the live run did.

use std::sync::Arc;

use anyhow::Result;
use futures::future::{BoxFuture, select};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use quirelog::testing::TestEngine;
use quirelog::workflow::{join, join_all};
use quirelog::{App, Context};
use tokio::sync::Notify;

use crate::fixtures::*;

/// Panics, which pauses the workflow, if the step gets the result of another step.
async fn post_index(context: &Context, index: u32) {
    assert_eq!(context.transact("post", |_| Ok(index)).await.unwrap(), index, "the result is another step's");
}

/// As `post_index`, with an attempt that wakes its task `yield_count` times.
async fn send_index(context: &Context, index: u32, yield_count: u32) {
    let send_request = async |_| {
        for _ in 0..yield_count {
            tokio::task::yield_now().await;
        }
        Ok(index)
    };
    assert_eq!(context.run("send", send_request).await.unwrap(), index, "the result is another step's");
}

fn nest_in_stream<'a>(future: impl Future<Output = ()> + Send + 'a) -> BoxFuture<'a, ()> {
    FuturesUnordered::from_iter([future.boxed()]).collect().boxed()
}

/// Runs `program`, and then replays it.
async fn check_replay(program: fn(&Context) -> BoxFuture<'_, ()>) -> Result<()> {
    let app = App::new().workflow("main", move |context: Context, (): ()| async move {
        program(&context).await;
        context.sleep("force_replay", DAY).await
    });
    let mut engine = TestEngine::start(app).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    engine.get_output(SESSION, ID).await
}

#[tokio::test]
async fn join_of_thousands_of_streams_replays_in_its_first_order() -> Result<()> {
    check_replay(|context| {
        let streams = join_all((0..2_200).map(|index| nest_in_stream(post_index(context, index))));
        let sibling = context.now().then(|_| post_index(context, u32::MAX));
        join(streams, sibling).map(drop).boxed()
    })
    .await
}

#[tokio::test]
async fn nested_streams_with_an_overlapping_consumer_replay_in_their_first_order() -> Result<()> {
    check_replay(|context| {
        Box::pin(async move {
            let batches: Vec<_> =
                (0..8).map(|index| nest_in_stream(send_index(context, index, index * 7 % 5))).collect();
            let mut batches = stream::iter(batches).buffer_unordered(4).boxed();
            batches.next().await;
            for index in 100..107 {
                join(batches.next(), send_index(context, index, 50)).await;
            }
        })
    })
    .await
}

#[tokio::test]
async fn branches_that_await_shared_steps_replay_in_their_first_order() -> Result<()> {
    check_replay(|context| {
        Box::pin(async move {
            // The lookups start in the order 0, 1 and end in the order 1, 0.
            let second_end = &Arc::new(Notify::new());
            let look_up = |index: u32| async move {
                let wait_for_turn = |_| async move {
                    match index {
                        0 => second_end.notified().await,
                        _ => second_end.notify_one(),
                    }
                    Ok(())
                };
                context.run("look_up", wait_for_turn).await.unwrap();
            };
            let lookups = [0, 1].map(|index| look_up(index).boxed().shared());
            let mut branches = FuturesUnordered::new();
            for (index, lookup) in (0..).zip(lookups.clone()) {
                branches.push(lookup.then(move |()| post_index(context, index)).boxed());
            }
            drop(select(branches.next(), context.now().boxed()).await);
            join_all(lookups).await;
            branches.collect::<()>().await;
        })
    })
    .await
}
