//! A replay polls the branches of a workflow in the order in which the live run did.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::{BoxFuture, OptionFuture, select, select_all};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use quirelog::testing::{ErrorCode, TestEngine};
use quirelog::workflow::{Status, join, join_all};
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
    start_version_1_runs();
    check_replay(|context| {
        let streams = join_all((0..2_200).map(|index| nest_in_stream(post_index(context, index))));
        let sibling = context.now().then(|_| post_index(context, u32::MAX));
        join(streams, sibling).map(drop).boxed()
    })
    .await
}

#[tokio::test]
async fn nested_streams_with_an_overlapping_consumer_replay_in_their_first_order() -> Result<()> {
    start_version_1_runs();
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
    start_version_1_runs();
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

/// `tokio::join!` and `stream::select` begin each poll with another branch, so the order depends on the number of polls.
#[tokio::test]
async fn rotating_combinators_over_a_shared_step_replay_in_their_first_order() -> Result<()> {
    start_version_1_runs();
    check_replay(|context| {
        Box::pin(async move {
            for variant in 0..12 {
                let step = async move {
                    match variant / 2 {
                        0 => post_index(context, 0).await,
                        1 => context.sleep("delay", Duration::ZERO).await.unwrap(),
                        yield_count => send_index(context, 0, yield_count - 2).await,
                    }
                };
                let step = step.boxed().shared();
                let [first, second, third] =
                    [1, 2, 3].map(|index| step.clone().then(move |()| post_index(context, index)).boxed());
                match variant % 2 {
                    0 => _ = tokio::join!(first, second, third),
                    _ => stream::select(stream::once(first), stream::once(second)).collect().await,
                }
            }
        })
    })
    .await
}

async fn post_beside_check(
    context: Context,
    (padding_count, has_one_name): (u32, bool),
) -> quirelog::Result<[(u32, Option<u32>); 2]> {
    let context = &context;
    // Each step advances the rotation.
    let padding = async move {
        for _ in 0..padding_count {
            post_index(context, 0).await;
        }
    };
    let padding = padding.boxed().shared();
    let [first, second] = [1, 2].map(|index| {
        let name = if has_one_name { "post".into() } else { format!("post_{index}") };
        let post = async move { (index, context.transact(&name, |_| Ok(index)).await.ok()) };
        padding.clone().then(|()| post).boxed()
    });
    let check = context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems")?));
    let (check, first, second) = tokio::join!(check, first, second);
    check.map(|()| [first, second])
}

#[tokio::test]
async fn retry_of_the_last_step_keeps_the_order_of_a_rotating_join() -> Result<()> {
    async fn post_and_check(context: Context, padding_count: u32) -> quirelog::Result<[u32; 2]> {
        let context = &context;
        // Each step advances the rotation.
        let padding = stream::iter(0..padding_count).for_each(|_| post_index(context, 0)).boxed().shared();
        let [first, second] =
            [1, 2].map(|index| padding.clone().then(move |()| context.transact("post", move |_| Ok(index))).boxed());
        let check = async {
            context.sleep("delay", DAY).await?;
            context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems")?)).await
        };
        let (check, first, second) = tokio::join!(check, first, second);
        check.and(Ok([first?, second?]))
    }
    start_version_1_runs();
    for padding_count in 1..=3 {
        let mut engine = TestEngine::start(App::new().workflow("main", post_and_check)).await?;
        engine.start_workflow(SESSION, ID, "main", &padding_count).await?;
        engine.advance_clock(DAY).await?;
        engine.execute(SESSION, &["CREATE TABLE problems(text)"]).await?;
        engine.retry_workflow(SESSION, ID).await?;
        assert_eq!(engine.get_output::<[u32; 2]>(SESSION, ID).await?, [1, 2]);
    }
    Ok(())
}

#[tokio::test]
async fn retry_exchanges_no_results_of_one_name_in_a_rotating_join() -> Result<()> {
    start_version_1_runs();
    for padding_count in 1..=3 {
        let app = App::new().workflow("main", post_beside_check);
        assert_retry_keeps_results(app, serde_json::json!([padding_count, true])).await?;
    }
    Ok(())
}

/// The delivery of the failure of `check` changes the order in which the other two branches resume.
async fn post_beside_reordering_check(context: Context, variant: u32) -> quirelog::Result<Vec<(u32, u32)>> {
    let context = &context;
    let opening = context.transact("open", |_| Ok(())).boxed().shared();
    let [first, second] = [1, 2].map(|index| {
        let post = context.transact("post", move |_| Ok(index)).map(move |result| Ok((index, result?)));
        opening.clone().then(|_| post).boxed()
    });
    let check = context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems").map(|()| (0, 0))?)).boxed();
    let mut results = Vec::new();
    match variant {
        0 => {
            let mut branches = vec![check, first, second];
            while !branches.is_empty() {
                let (result, _, rest) = select_all(branches).await;
                results.push(result);
                branches = rest;
            }
        }
        1 => {
            let checks = FuturesUnordered::from_iter([check]).collect::<Vec<_>>();
            let (checks, first, second) = tokio::join!(checks, first, second);
            results.extend(checks.into_iter().chain([first, second]));
        }
        _ => {
            let streams = (FuturesUnordered::from_iter([check, first]), FuturesUnordered::from_iter([second]));
            results = stream::select(streams.0, streams.1).collect().await;
        }
    }
    results.into_iter().collect()
}

#[tokio::test]
async fn retry_is_refused_if_branches_of_a_shared_step_may_resume_in_another_order() -> Result<()> {
    start_version_1_runs();
    for variant in 0..3 {
        let mut engine = TestEngine::start(App::new().workflow("main", post_beside_reordering_check)).await?;
        engine.start_workflow(SESSION, ID, "main", &variant).await?;
        assert_eq!(get_status(&mut engine).await?, Status::Failed);
        engine.execute(SESSION, &["CREATE TABLE problems(text)"]).await?;
        let reply = call_route(&mut engine, "POST", &["workflows", ID, "retry"], "").await;
        assert!(
            reply.is_err(),
            "variant {variant} has the output {:?}",
            engine.get_workflow(SESSION, ID).await?.output
        );
        assert_eq!(get_error_code(reply), ErrorCode::InvalidRequest);
        assert_eq!(get_status(&mut engine).await?, Status::Failed);
    }
    Ok(())
}

/// As `post_beside_reordering_check`, but the `FuturesUnordered` in `opening` polls its step once for both branches.
async fn post_after_shared_stream(
    context: Context,
    (enclosure, polls_other_step): (String, bool),
) -> quirelog::Result<Vec<(u32, u32)>> {
    let context = &context;
    let opening = FuturesUnordered::from_iter([context.transact("open", |_| Ok(())).boxed()]).count();
    let stop = context.wait_for_signal::<()>("stop").boxed().shared();
    // The poll of a step that stays pending makes the end of `opening` resemble the yield of a nested stream.
    let opening = opening.map(|_| polls_other_step && stop.clone().now_or_never().is_some()).boxed().shared();
    let [first, second] = [1, 2].map(|index| {
        let post = context.transact("post", move |_| Ok(index)).map(move |result| Ok((index, result?)));
        opening.clone().then(|_| post).boxed()
    });
    let check = context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems").map(|()| (0, 0))?)).boxed();
    let results = stream_results(vec![check, first, second]).collect::<Vec<_>>().boxed();
    let results = match enclosure.as_str() {
        "futures_unordered" => FuturesUnordered::from_iter([results]).concat().await,
        "flatten_unordered" => stream::iter([stream::once(results)]).flatten_unordered(None).concat().boxed().await,
        _ => results.await,
    };
    results.into_iter().collect()
}

/// The steps named `post` are never pending at once.
async fn post_each_shared_result(context: Context, (): ()) -> quirelog::Result<Vec<(u32, u32)>> {
    let context = &context;
    let opening = context.transact("open", |_| Ok(())).boxed().shared();
    let [first, second] = [1, 2].map(|index| opening.clone().map(move |_| Ok(index)).boxed());
    let check = context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems").map(|()| 0)?)).boxed();
    let post = |index| context.transact("post", move |_| Ok(index)).map(move |result| Ok((index, result?))).boxed();
    stream_results(vec![check, first, second]).and_then(post).collect::<Vec<_>>().boxed().await.into_iter().collect()
}

fn stream_results<'a, T: Send + 'a>(branches: Vec<BoxFuture<'a, T>>) -> BoxStream<'a, T> {
    let select_next = |branches: Vec<BoxFuture<'a, T>>| {
        let selection = (!branches.is_empty()).then(|| select_all(branches));
        OptionFuture::from(selection.map(|selection| selection.map(|(result, _, rest)| (result, rest))))
    };
    stream::unfold(branches, select_next).boxed()
}

/// The retry must be refused without any change, or leave each step its own result.
async fn assert_retry_keeps_results(app: App, input: serde_json::Value) -> Result<()> {
    let mut engine = TestEngine::start(app).await?;
    engine.start_workflow(SESSION, ID, "main", &input).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    engine.execute(SESSION, &["CREATE TABLE problems(text)"]).await?;
    let journal = call_route(&mut engine, "GET", &["workflows", ID, "journal"], "").await?;
    let workflow = call_route(&mut engine, "GET", &["workflows", ID], "").await?;
    let reply = call_route(&mut engine, "POST", &["workflows", ID, "retry"], "").await;
    if reply.is_ok() {
        let results: Vec<(u32, u32)> = engine.get_output(SESSION, ID).await?;
        assert!(results.iter().all(|(index, result)| index == result), "the retry exchanged results: {results:?}");
    } else {
        assert_eq!(get_error_code(reply), ErrorCode::InvalidRequest);
        engine.run_until_idle().await?;
        assert_eq!(call_route(&mut engine, "GET", &["workflows", ID, "journal"], "").await?, journal);
        assert_eq!(call_route(&mut engine, "GET", &["workflows", ID], "").await?, workflow);
    }
    Ok(())
}

#[tokio::test]
async fn retry_exchanges_no_results_after_a_shared_stream() -> Result<()> {
    start_version_1_runs();
    assert_retry_keeps_results(
        App::new().workflow("main", post_after_shared_stream),
        serde_json::json!(["none", false]),
    )
    .await
}

#[tokio::test]
async fn retry_exchanges_no_results_after_a_shared_stream_within_another() -> Result<()> {
    start_version_1_runs();
    for enclosure in ["futures_unordered", "flatten_unordered", "none"] {
        for polls_other_step in [false, true] {
            let app = App::new().workflow("main", post_after_shared_stream);
            assert_retry_keeps_results(app, serde_json::json!([enclosure, polls_other_step])).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn retry_exchanges_no_results_of_streams_after_a_shared_stream_within_flatten_unordered() {
    start_version_1_runs();
    async fn post_in_streams(context: Context, (): ()) -> quirelog::Result<Vec<(u32, u32)>> {
        let context = &context;
        let opening = FuturesUnordered::from_iter([context.transact("open", |_| Ok(())).boxed()]).count().shared();
        let [first, second] = [1, 2].map(|index| {
            let post = FuturesUnordered::from_iter([context.transact("post", move |_| Ok(index)).boxed()]);
            let post = post.try_collect::<Vec<_>>().map(move |results| Ok((index, results?[0])));
            opening.clone().then(|_| post).boxed()
        });
        let check =
            context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems").map(|()| (0, 0))?)).boxed();
        let results = stream::iter([stream_results(vec![check, first, second])]).flatten_unordered(None);
        results.collect::<Vec<_>>().boxed().await.into_iter().collect()
    }
    assert_retry_keeps_results(App::new().workflow("main", post_in_streams), ().into()).await.unwrap();
}

#[tokio::test]
async fn retry_exchanges_no_result_of_a_single_step_after_a_shared_step() -> Result<()> {
    start_version_1_runs();
    async fn post_first_result(context: Context, (): ()) -> quirelog::Result<[(u32, u32); 1]> {
        let opening = context.transact("open", |_| Ok(())).boxed().shared();
        let [first, second] = [1, 2].map(|index| opening.clone().map(move |_| Ok(index)).boxed());
        let check = context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems").map(|()| 0)?)).boxed();
        let (mut items, mut results) = (stream_results(vec![check, first, second]), Vec::new());
        while results.iter().flatten().all(|&index| index == 0) {
            results.extend(items.next().await);
        }
        let index = results.last().cloned().unwrap()?;
        let result = context.transact("post", |_| Ok(index)).await?;
        results.extend(items.collect::<Vec<_>>().await);
        results.into_iter().try_for_each(|result| result.map(drop)).map(|()| [(index, result)])
    }
    assert_retry_keeps_results(App::new().workflow("main", post_first_result), ().into()).await
}

#[tokio::test]
async fn retry_exchanges_no_results_of_steps_that_capture_the_order_of_completion() {
    start_version_1_runs();
    async fn post_item_indexes(context: Context, (): ()) -> quirelog::Result<Vec<(usize, usize)>> {
        let check = context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems")?)).boxed();
        let mut items = FuturesUnordered::from_iter([check, context.transact("open", |_| Ok(())).boxed()]);
        let mut results = Vec::new();
        while let Some(item) = items.next().await {
            let index = results.len();
            results.push(match item {
                Ok(()) => context.transact("post", |_| Ok(index)).await.map(|result| (index, result)),
                Err(error) => Err(error),
            });
        }
        results.into_iter().collect()
    }
    assert_retry_keeps_results(App::new().workflow("main", post_item_indexes), ().into()).await.unwrap();
}

#[tokio::test]
async fn retry_exchanges_no_results_of_branches_that_share_a_counter() {
    start_version_1_runs();
    async fn post_item_indexes(context: Context, (): ()) -> quirelog::Result<Vec<(u32, u32)>> {
        let (context, item_count) = (&context, &AtomicU32::new(0));
        let post_item = |sql: &'static str| async move {
            let result = context.transact("check", |db| Ok(db.execute_batch(sql)?)).await;
            let index = item_count.fetch_add(1, Ordering::Relaxed);
            result?;
            context.transact("post", |_| Ok(index)).await.map(|result| (index, result))
        };
        join_all(["DELETE FROM problems", ""].map(post_item)).await.into_iter().collect()
    }
    assert_retry_keeps_results(App::new().workflow("main", post_item_indexes), ().into()).await.unwrap();
}

#[tokio::test]
async fn retry_exchanges_no_results_of_a_select_all_loop_that_counts_its_items() -> Result<()> {
    start_version_1_runs();
    async fn post_item_indexes(context: Context, is_in_stream: bool) -> quirelog::Result<Vec<(u32, u32)>> {
        let context = &context;
        let check = context.transact("check", |db| Ok(db.execute_batch("DELETE FROM problems")?)).boxed();
        let items = stream_results(vec![check, context.transact("open", |_| Ok(())).boxed()]);
        let post = |(item, index): (quirelog::Result<()>, u32)| {
            async move { Ok((item.map(|()| index)?, context.transact("post", |_| Ok(index)).await?)) }.boxed()
        };
        let results = items.zip(stream::iter(0..2)).then(post).collect::<Vec<_>>().boxed();
        let results = if is_in_stream { FuturesUnordered::from_iter([results]).concat().await } else { results.await };
        results.into_iter().collect()
    }
    for is_in_stream in [false, true] {
        assert_retry_keeps_results(App::new().workflow("main", post_item_indexes), is_in_stream.into()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn retry_exchanges_no_results_of_sequential_steps_after_a_shared_step() -> Result<()> {
    start_version_1_runs();
    assert_retry_keeps_results(App::new().workflow("main", post_each_shared_result), ().into()).await
}

/// `tokio::select!` polls no branch while its task's cooperative budget is exhausted.
#[tokio::test]
async fn loop_of_steps_in_tokio_select_completes() -> Result<()> {
    start_version_1_runs();
    async fn draw_until_stopped(context: Context, (): ()) -> quirelog::Result<()> {
        let draw_values = async {
            for _ in 0..1_000 {
                context.random_u64().await;
            }
        };
        tokio::select! { biased; stop = context.wait_for_signal("stop") => stop, () = draw_values => Ok(()) }
    }
    let mut engine = TestEngine::start(App::new().workflow("main", draw_until_stopped)).await?;
    start_main(&mut engine).await?;
    let workflow = engine.get_workflow(SESSION, ID).await?;
    assert_eq!((workflow.status, workflow.error), (Status::Completed, None));
    Ok(())
}
