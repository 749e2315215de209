//! Retries of a step that failed inside wide joins and nested streams.

use anyhow::Result;
use futures::future::{BoxFuture, select_all, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use quirelog::testing::TestEngine;
use quirelog::workflow::{Status, join_all};
use quirelog::{App, Context};
use serde::Serialize;

use crate::fixtures::*;

/// The argument of a step, and the argument that its result was recorded for.
type ResultPair = (u32, u32);

/// With `is_blocked`, it fails until the table `repaired` exists.
fn post_index<'a>(
    context: &'a Context,
    name: &'a str,
    index: u32,
    is_blocked: bool,
) -> BoxFuture<'a, quirelog::Result<ResultPair>> {
    let step = context.transact(name, move |db| {
        db.execute_batch(if is_blocked { "DELETE FROM repaired" } else { "" })?;
        Ok(index)
    });
    step.map(move |result| Ok((index, result?))).boxed()
}

async fn join_posts(context: &Context, name: &str, indexes: std::ops::Range<u32>) -> quirelog::Result<Vec<ResultPair>> {
    let posts = indexes.map(|index| post_index(context, name, index, name == "check" && index == 1));
    join_all(posts).await.into_iter().collect()
}

/// Returns whether the retry was accepted. It then must leave each step its own result.
async fn retry_after_repair(app: App, input: &impl Serialize) -> Result<bool> {
    let mut engine = TestEngine::start(app).await?;
    engine.start_workflow(SESSION, ID, "main", input).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    engine.execute(SESSION, &["CREATE TABLE repaired(n)"]).await?;
    if let Err(error) = engine.retry_workflow(SESSION, ID).await {
        assert!(error.to_string().contains("a retry would fail again"), "{error}");
        return Ok(false);
    }
    let mut pairs: Vec<ResultPair> = engine.get_output(SESSION, ID).await?;
    pairs.retain(|(index, result)| index != result);
    assert!(pairs.is_empty(), "the retry exchanged results: {pairs:?}");
    Ok(true)
}

/// The failure of `check` changes the order in which the two branches resume, and each of them starts a wide join.
#[tokio::test]
async fn retry_exchanges_no_results_of_wide_joins_after_a_shared_stream() -> Result<()> {
    start_version_1_runs();
    async fn post_after_shared_stream(context: Context, enclosure: String) -> quirelog::Result<Vec<ResultPair>> {
        let context = &context;
        let opening = FuturesUnordered::from_iter([post_index(context, "open", 0, false)]).count();
        let stop = context.wait_for_signal::<()>("stop").boxed().shared();
        let polls_other_step = enclosure == "polls_other_step";
        let opening = opening.map(|_| polls_other_step && stop.clone().now_or_never().is_some()).boxed().shared();
        let [first, second] =
            [0..40, 40..80].map(|indexes| opening.clone().then(|_| join_posts(context, "post", indexes)).boxed());
        let branches = vec![join_posts(context, "check", 1..2).boxed(), first, second];
        let results = stream::unfold(branches, |branches| async {
            if branches.is_empty() {
                return None;
            }
            let (result, _, rest) = select_all(branches).await;
            Some((result, rest))
        });
        let results = match enclosure.as_str() {
            "flatten_unordered" => stream::iter([results.boxed()]).flatten_unordered(None).boxed(),
            _ => results.boxed(),
        };
        Ok(results.collect::<Vec<_>>().await.into_iter().collect::<quirelog::Result<Vec<_>>>()?.concat())
    }
    for enclosure in ["none", "flatten_unordered", "polls_other_step"] {
        assert!(!retry_after_repair(App::new().workflow("main", post_after_shared_stream), &enclosure).await?);
    }
    Ok(())
}

/// The consumer and the second item have the waker of a branch of `join_all`. The failed step has that of an inner stream.
#[tokio::test]
async fn retry_exchanges_no_results_of_a_counting_consumer_inside_a_wide_join() -> Result<()> {
    start_version_1_runs();
    async fn post_item_indexes(context: &Context, is_delayed: bool) -> quirelog::Result<Vec<ResultPair>> {
        let first = try_join_all((0..40).map(|index| post_index(context, "check", index, index == 39)));
        let second = async {
            if is_delayed {
                join_posts(context, "prepare", 0..80).await?;
            }
            for _ in 0..45 {
                post_index(context, "open", 0, false).await?;
            }
            Ok(Vec::new())
        };
        let (mut items, mut results) = (vec![first.boxed(), second.boxed()], Vec::new());
        while !items.is_empty() {
            let (item, _, rest) = select_all(items).await;
            items = rest;
            results.push(match item {
                Ok(_) => post_index(context, "post", results.len() as u32, false).await,
                Err(error) => Err(error),
            });
        }
        results.into_iter().collect()
    }
    let join_branches = async |context: Context, is_delayed: bool| {
        let branches = (0..40).map(|index| match index {
            0 => post_item_indexes(&context, is_delayed).boxed(),
            _ => std::future::ready(Ok(Vec::new())).boxed(),
        });
        join_all(Vec::from_iter(branches)).await.swap_remove(0)
    };
    for is_delayed in [false, true] {
        assert!(!retry_after_repair(App::new().workflow("main", join_branches), &is_delayed).await?);
    }
    Ok(())
}

/// The failure of `check` changes the order in which two receivers resume. `shape` selects the wakers of the steps.
/// Without `is_check_blocked`, the last step fails instead.
async fn retry_beside_channels(shape: &'static str, is_check_blocked: bool) -> Result<bool> {
    let post_after_channels = move |context: Context, (): ()| async move {
        let context = &context;
        let [(first_sender, first_receiver), (second_sender, second_receiver)] =
            [(); 2].map(|()| tokio::sync::oneshot::channel());
        let opener = async move {
            post_index(context, "prepare", 0, false).await?;
            let opening = post_index(context, "open", 0, false);
            match shape {
                "sender_in_stream" => drop(FuturesUnordered::from_iter([opening]).count().await),
                _ => drop(opening.await?),
            }
            let archive = join_posts(context, "archive", if shape.contains("wide_join") { 0..40 } else { 0..0 });
            let send = async move { _ = (first_sender.send(()), second_sender.send(())) };
            futures::future::join(archive, send).await.0?;
            post_index(context, "close", 0, false).await
        };
        let post = move |index| match shape {
            "receivers_in_streams" => {
                let posts = FuturesUnordered::from_iter([post_index(context, "post", index, false)]);
                posts.collect::<Vec<_>>().map(|mut results| results.remove(0)).boxed()
            }
            _ => post_index(context, "post", index, false),
        };
        let [first, second] = [(first_receiver, 100), (second_receiver, 200)]
            .map(|(receiver, index)| receiver.then(move |_| post(index)).boxed());
        let mut branches = vec![opener.boxed(), post_index(context, "check", 1, is_check_blocked), first, second];
        let mut results = Vec::new();
        while !branches.is_empty() {
            let (result, _, rest) = select_all(branches).await;
            branches = rest;
            results.push(result);
        }
        let pairs = results.into_iter().collect::<quirelog::Result<Vec<_>>>()?;
        post_index(context, "finish", 0, !is_check_blocked).await.map(|_| pairs)
    };
    let main = move |context: Context, (): ()| async move {
        let pairs = post_after_channels(context, ()).boxed();
        match shape {
            "loop_in_stream" | "wide_join_in_stream" => {
                FuturesUnordered::from_iter([pairs]).collect::<Vec<_>>().await.remove(0)
            }
            _ => pairs.await,
        }
    };
    retry_after_repair(App::new().workflow("main", main), &()).await
}

#[tokio::test]
async fn retry_of_a_step_that_follows_all_receivers_of_channels_is_accepted() -> Result<()> {
    start_version_1_runs();
    for shape in ["plain", "sender_in_stream", "receivers_in_streams", "loop_in_stream", "send_after_wide_join"] {
        assert!(retry_beside_channels(shape, false).await?, "{shape}");
    }
    Ok(())
}

#[tokio::test]
async fn retry_exchanges_no_results_of_receivers_whose_sender_follows_a_stream() {
    start_version_1_runs();
    retry_beside_channels("sender_in_stream", true).await.unwrap();
}

#[tokio::test]
async fn retry_exchanges_no_results_of_receivers_whose_sender_follows_a_plain_step() {
    start_version_1_runs();
    retry_beside_channels("plain", true).await.unwrap();
}

#[tokio::test]
async fn retry_exchanges_no_results_of_receivers_that_start_streams() {
    start_version_1_runs();
    retry_beside_channels("receivers_in_streams", true).await.unwrap();
}

#[tokio::test]
async fn retry_exchanges_no_results_of_receivers_inside_one_stream_item() {
    start_version_1_runs();
    retry_beside_channels("loop_in_stream", true).await.unwrap();
}

#[tokio::test]
async fn retry_exchanges_no_results_of_receivers_whose_sender_starts_a_wide_join() {
    start_version_1_runs();
    retry_beside_channels("send_after_wide_join", true).await.unwrap();
}

#[tokio::test]
async fn retry_exchanges_no_results_of_receivers_whose_sender_starts_a_wide_join_inside_a_stream_item() {
    start_version_1_runs();
    retry_beside_channels("wide_join_in_stream", true).await.unwrap();
}
