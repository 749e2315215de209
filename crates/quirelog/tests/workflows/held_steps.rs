//! Steps whose futures the code holds while it waits for another step, in runs of journal version 1.

use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures::future::{BoxFuture, Either, select, select_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use quirelog::testing::{CrashPlan, TestEngine};
use quirelog::workflow::{Winner, race};
use quirelog::{App, Context};

use crate::fixtures::*;

const BATCH_COUNT: u32 = 8;

/// Posts one batch each day until `stop` has completed. `style` is the way in which it checks that.
async fn post_batches(context: &Context, stop: BoxFuture<'_, ()>, style: &str) -> quirelog::Result<u32> {
    let mut stop = stop.fuse();
    for batch_index in 0..BATCH_COUNT {
        let is_stopped = match style {
            "select" => futures::select_biased! { () = stop => true, default => false },
            "poll" => futures::poll!(&mut stop).is_ready(),
            "take_until" => stream::iter([()]).take_until(&mut stop).next().await.is_none(),
            _ => (&mut stop).now_or_never().is_some(),
        };
        if is_stopped {
            return Ok(batch_index);
        }
        post_event(context, "batch").await?;
        context.sleep("work", DAY).await?;
    }
    Ok(BATCH_COUNT)
}

/// Sends the signal `stop` during the third batch. `expected_count` is the number of batches that release 0.2.0 posts.
async fn check_batch_count(
    workflow: for<'a> fn(&'a Context, &'a str) -> BoxFuture<'a, quirelog::Result<u32>>,
    style: &'static str,
    expected_count: u32,
) {
    let run_workflow = move |context: Context, (): ()| async move { workflow(&context, style).await };
    let scenario = async |engine: &mut TestEngine| {
        start_main(engine).await?;
        engine.advance_clock(2 * DAY + DAY / 2).await?;
        engine.send_signal(SESSION, ID, "stop", &()).await?;
        engine.advance_clock(BATCH_COUNT * DAY).await?;
        assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, expected_count, "{style}");
        assert_eq!(read_events(engine, SESSION).await?.len(), expected_count as usize, "{style}");
        Ok(())
    };
    check_with_crashes(|| App::new().workflow("main", run_workflow), scenario).await;
}

fn wait_for_stop(context: &Context) -> BoxFuture<'_, ()> {
    context.wait_for_signal::<()>("stop").map(drop).boxed()
}

#[tokio::test]
async fn peeked_signal_is_seen_by_the_next_peek() {
    start_version_1_runs();
    for style in ["select", "poll", "take_until", "now_or_never"] {
        check_batch_count(|context, style| post_batches(context, wait_for_stop(context), style).boxed(), style, 3)
            .await;
    }
}

#[tokio::test]
async fn peeked_timer_is_seen_by_the_first_peek_after_its_deadline() {
    start_version_1_runs();
    fn post_until_cutoff<'a>(context: &'a Context, style: &'a str) -> BoxFuture<'a, quirelog::Result<u32>> {
        post_batches(context, context.sleep("cutoff", 3 * DAY + DAY / 2).map(drop).boxed(), style).boxed()
    }
    for style in ["select", "now_or_never"] {
        check_batch_count(post_until_cutoff, style, 4).await;
    }
}

#[tokio::test]
async fn signal_that_an_item_of_a_stream_peeks_at_is_seen_by_the_next_peek() {
    start_version_1_runs();
    fn post_in_stream<'a>(context: &'a Context, style: &'a str) -> BoxFuture<'a, quirelog::Result<u32>> {
        let items = FuturesUnordered::from_iter([post_batches(context, wait_for_stop(context), style)]);
        StreamExt::into_future(items).map(|(item, _)| item.expect("the stream has one item")).boxed()
    }
    check_batch_count(post_in_stream, "poll", 3).await;
}

/// The first peek after the signal is what tells this stream from one with a busy consumer.
#[tokio::test]
async fn signal_in_a_peeked_stream_is_seen_by_the_second_peek() {
    start_version_1_runs();
    fn peek_at_stream<'a>(context: &'a Context, style: &'a str) -> BoxFuture<'a, quirelog::Result<u32>> {
        let stop = StreamExt::into_future(FuturesUnordered::from_iter([wait_for_stop(context)]));
        post_batches(context, stop.map(drop).boxed(), style).boxed()
    }
    check_batch_count(peek_at_stream, "poll", 4).await;
}

/// Sends `stop` a day before the workflow's only check of it, and asserts that no payment follows.
async fn check_stop_before_payment(has_shared_wait: bool, is_peek: bool) {
    let pay_unless_stopped = move |context: Context, (): ()| async move {
        let mut stop = wait_for_stop(&context);
        if has_shared_wait {
            stop = stop.shared().boxed();
            assert!(futures::poll!(&mut stop).is_pending());
        } else {
            race(&mut stop, context.sleep("objection", DAY)).await;
        }
        context.sleep("review", 3 * DAY).await?;
        let is_stopped = match is_peek {
            true => (&mut stop).now_or_never().is_some(),
            false => matches!(race(&mut stop, context.sleep("check", Duration::ZERO)).await, Winner::First(())),
        };
        if !is_stopped {
            post_event(&context, "payment").await?;
        }
        Ok::<_, quirelog::Error>(is_stopped)
    };
    let mut engine = TestEngine::start(App::new().workflow("main", pay_unless_stopped)).await.unwrap();
    start_main(&mut engine).await.unwrap();
    engine.advance_clock(2 * DAY).await.unwrap();
    engine.send_signal(SESSION, ID, "stop", &()).await.unwrap();
    engine.advance_clock(3 * DAY).await.unwrap();
    assert!(engine.get_output::<bool>(SESSION, ID).await.unwrap(), "the check missed an acknowledged signal");
}

/// A known issue: see journal/bug-peeked-step-never-completes.md.
#[tokio::test]
#[should_panic(expected = "the check missed an acknowledged signal")]
async fn known_issue_first_peek_after_a_race_sees_the_signal() {
    start_version_1_runs();
    check_stop_before_payment(false, true).await;
}

/// A known issue: see journal/bug-peeked-step-never-completes.md.
#[tokio::test]
#[should_panic(expected = "the check missed an acknowledged signal")]
async fn known_issue_peek_through_shared_sees_the_signal() {
    start_version_1_runs();
    check_stop_before_payment(true, true).await;
}

#[tokio::test]
async fn race_with_a_zero_sleep_sees_the_signal_that_a_peek_misses() {
    start_version_1_runs();
    for has_shared_wait in [false, true] {
        check_stop_before_payment(has_shared_wait, false).await;
    }
}

#[tokio::test]
async fn peeked_external_call_completes() -> Result<()> {
    start_version_1_runs();
    async fn post_during_call(context: Context, (): ()) -> quirelog::Result<u32> {
        let mut call = pin!(context.run("export", async |_| Ok(())));
        for batch_index in 0..BATCH_COUNT {
            if futures::poll!(&mut call).is_ready() {
                return Ok(batch_index);
            }
            post_event(&context, "batch").await?;
        }
        Ok(BATCH_COUNT)
    }
    let mut engine = TestEngine::start(App::new().workflow("main", post_during_call)).await?;
    start_main(&mut engine).await?;
    engine.run_until_idle().await?;
    assert!(engine.get_output::<u32>(SESSION, ID).await? < BATCH_COUNT);
    Ok(())
}

#[tokio::test]
async fn held_loser_of_a_select_leaves_its_signal_buffered() {
    start_version_1_runs();
    async fn remind_and_wait_again(context: Context, (): ()) -> quirelog::Result<u32> {
        let reminder = async { context.sleep("reminder", DAY).await.and(Ok(context.now().await)) };
        match select(context.wait_for_signal("paid").boxed(), reminder.boxed()).await {
            Either::Left((amount, _)) => amount,
            Either::Right((_, _held_loser)) => {
                post_event(&context, "reminded").await?;
                context.wait_for_signal("paid").await
            }
        }
    }
    let scenario = async |engine: &mut TestEngine| {
        start_main(engine).await?;
        engine.advance_clock(2 * DAY).await?;
        engine.send_signal(SESSION, ID, "paid", &7).await?;
        engine.run_until_idle().await?;
        assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 7);
        Ok(())
    };
    check_with_crashes(|| App::new().workflow("main", remind_and_wait_again), scenario).await;
}

/// Returns the output of `step`, or `None` if `stop` wins. The caller keeps `stop`.
pub async fn race_with_stop<T>(
    stop: &mut BoxFuture<'_, ()>,
    step: BoxFuture<'_, T>,
    combinator: &str,
    is_stop_first: bool,
) -> Option<T> {
    let (stop, step) = (stop.map(|()| None).boxed(), step.map(Some).boxed());
    let (first, second) = if is_stop_first { (stop, step) } else { (step, stop) };
    match combinator {
        "race" => match race(first, second).await {
            Winner::First(output) | Winner::Second(output) => output,
        },
        "select" => select(first, second).await.factor_first().0,
        _ => futures::select_biased! { output = first.fuse() => output, output = second.fuse() => output },
    }
}

pub const RACE_COMBINATORS: [&str; 3] = ["race", "select", "select_biased"];

#[derive(Clone, Copy, Debug)]
struct PaymentRun {
    stop_kind: &'static str,
    step_kind: &'static str,
    combinator: &'static str,
    is_stop_first: bool,
    is_in_stream: bool,
}

/// Makes one payment each day, and holds `stop` in between. Returns the number of payments.
async fn pay_until_stop(context: &Context, run: PaymentRun) -> quirelog::Result<u32> {
    let mut stop = match run.stop_kind {
        "signal" => wait_for_stop(context),
        "timer" => context.sleep("cutoff", DAY + DAY / 2).map(drop).boxed(),
        _ => async {
            let signal = context.wait_for_signal_with_timeout::<()>("stop", DAY + DAY / 4).await;
            assert!(matches!(signal, Ok(None)), "a signal that arrived after its timeout won");
        }
        .boxed(),
    };
    for payment_index in 0..BATCH_COUNT {
        let payment = async {
            match run.step_kind {
                "send" => context.send(SESSION, "pay", &()).await.map(drop),
                "call" => context.call(SESSION, "pay", &()).await,
                _ => {
                    context.run("pay", async |_| Ok(())).await?;
                    post_event(context, "payment").await.map(drop)
                }
            }
        };
        match race_with_stop(&mut stop, payment.boxed(), run.combinator, run.is_stop_first).await {
            Some(result) => result?,
            None => return Ok(payment_index),
        }
        context.sleep("pace", DAY).await?;
    }
    Ok(BATCH_COUNT)
}

fn create_payment_app(run: PaymentRun) -> App {
    let run_payments = move |context: Context, (): ()| async move {
        let payments = pay_until_stop(&context, run);
        let payment_count = match run.is_in_stream {
            true => FuturesUnordered::from_iter([payments]).next().await.expect("the stream has one item")?,
            false => payments.await?,
        };
        // A replay must repeat the decision.
        context.sleep("end", DAY).await.map(|()| payment_count)
    };
    let pay = async |context: Context, (): ()| post_event(&context, "payment").await.map(drop);
    App::new().workflow("main", run_payments).workflow("pay", pay)
}

async fn check_stop_after_second_payment(engine: &mut TestEngine, run: PaymentRun) -> Result<()> {
    start_main(engine).await?;
    engine.advance_clock(DAY + DAY / 2).await?;
    engine.send_signal(SESSION, ID, "stop", &()).await?;
    engine.advance_clock(BATCH_COUNT * DAY).await?;
    assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 2, "{run:?}");
    assert_eq!(read_events(engine, SESSION).await?.len(), 2, "{run:?}");
    Ok(())
}

#[tokio::test]
async fn stop_that_became_due_while_it_was_held_wins_the_next_race() -> Result<()> {
    start_version_1_runs();
    for stop_kind in ["signal", "timer"] {
        for step_kind in ["send", "call", "run"] {
            for combinator in RACE_COMBINATORS {
                for (is_stop_first, is_in_stream) in [(true, false), (false, false), (true, true)] {
                    let run = PaymentRun { stop_kind, step_kind, combinator, is_stop_first, is_in_stream };
                    for crash_plan in [CrashPlan::Never, CrashPlan::AtEveryCommit] {
                        let mut engine = TestEngine::start(create_payment_app(run)).await?;
                        engine.set_crash_plan(crash_plan);
                        check_stop_after_second_payment(&mut engine, run).await?;
                    }
                }
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn held_stop_prevents_the_next_call_after_a_crash_at_any_commit() {
    start_version_1_runs();
    for stop_kind in ["signal", "timer", "timeout"] {
        let run =
            PaymentRun { stop_kind, step_kind: "call", combinator: "race", is_stop_first: true, is_in_stream: false };
        let scenario = async |engine: &mut TestEngine| check_stop_after_second_payment(engine, run).await;
        check_with_crashes(|| create_payment_app(run), scenario).await;
    }
}

async fn check_late_signal_between_sends(combinator: &'static str) {
    start_version_1_runs();
    let run =
        PaymentRun { stop_kind: "timeout", step_kind: "send", combinator, is_stop_first: true, is_in_stream: false };
    let mut engine = TestEngine::start(create_payment_app(run)).await.unwrap();
    check_stop_after_second_payment(&mut engine, run).await.unwrap();
}

#[tokio::test]
async fn late_signal_loses_against_a_timeout_that_is_held_between_sends() {
    check_late_signal_between_sends("race").await;
}

/// A known issue: see journal/bug-held-stop-sends-one-more.md.
#[tokio::test]
#[should_panic(expected = "a signal that arrived after its timeout won")]
async fn known_issue_late_signal_loses_against_a_timeout_that_has_lost_a_select() {
    check_late_signal_between_sends("select").await;
}

/// A known issue: see journal/bug-held-stop-sends-one-more.md. `branches.rs` has the same workflow with `race`.
#[tokio::test]
#[should_panic(expected = "the held loser dropped an acknowledged signal")]
async fn known_issue_held_loser_of_a_select_with_a_send_leaves_its_signal_for_the_next_run() {
    start_version_1_runs();
    async fn check_stop_in_next_run(context: Context, is_first_run: bool) -> quirelog::Result<bool> {
        if !is_first_run {
            return Ok(context.try_take_signal::<()>("stop").await?.is_some());
        }
        let mut stop = wait_for_stop(&context);
        race_with_stop(&mut stop, context.send(SESSION, "pay", &()).boxed(), "select", true).await.transpose()?;
        context.sleep("period", DAY).await?;
        context.continue_as_new(&false).await
    }
    let app = App::new().workflow("main", check_stop_in_next_run).workflow("pay", async |_: Context, (): ()| Ok(()));
    let mut engine = TestEngine::start(app).await.unwrap();
    engine.start_workflow(SESSION, ID, "main", &true).await.unwrap();
    engine.advance_clock(DAY / 2).await.unwrap();
    engine.send_signal(SESSION, ID, "stop", &()).await.unwrap();
    engine.advance_clock(DAY).await.unwrap();
    assert!(engine.get_output::<bool>(SESSION, ID).await.unwrap(), "the held loser dropped an acknowledged signal");
}

/// Lets a `send` and a `call` lose against a future that is ready, and asserts that no payment follows.
async fn check_losing_messages(is_loser_held: bool) {
    start_version_1_runs();
    let skip_payments = move |context: Context, (): ()| async move {
        let send = context.send(SESSION, "pay", &()).map(drop).boxed();
        let call = context.call::<()>(SESSION, "pay", &()).map(drop).boxed();
        let mut losers = Vec::new();
        for message in [send, call] {
            let Either::Right(((), loser)) = select(message, std::future::ready(())).await else {
                panic!("a message won against a future that was ready");
            };
            losers.extend(is_loser_held.then_some(loser));
        }
        context.sleep("end", DAY).await
    };
    let pay = async |context: Context, (): ()| post_event(&context, "payment").await.map(drop);
    let mut engine = TestEngine::start(App::new().workflow("main", skip_payments).workflow("pay", pay)).await.unwrap();
    start_main(&mut engine).await.unwrap();
    engine.advance_clock(2 * DAY).await.unwrap();
    engine.get_output::<()>(SESSION, ID).await.unwrap();
    let payment_count = read_events(&mut engine, SESSION).await.unwrap().len();
    assert_eq!(payment_count, 0, "{payment_count} losing messages were sent");
}

#[tokio::test]
async fn dropped_messages_that_lost_against_a_ready_future_are_not_sent() {
    check_losing_messages(false).await;
}

/// A known issue: see journal/bug-held-stop-sends-one-more.md.
#[tokio::test]
#[should_panic(expected = "2 losing messages were sent")]
async fn known_issue_held_messages_that_lost_against_a_ready_future_are_not_sent() {
    check_losing_messages(true).await;
}

#[tokio::test]
async fn timely_signal_wins_against_a_held_deadline_beside_a_send() {
    start_version_1_runs();
    async fn wait_beside_send(context: Context, (): ()) -> quirelog::Result<bool> {
        let mut deadline = pin!(context.sleep("deadline", 2 * DAY));
        race(&mut deadline, context.sleep("first", DAY)).await;
        context.sleep("second", 3 * DAY).await?;
        let (winner, result) =
            futures::join!(race(wait_for_stop(&context), &mut deadline), context.send(SESSION, "notify", &()));
        result.map(|_| matches!(winner, Winner::First(())))
    }
    let app = App::new().workflow("main", wait_beside_send).workflow("notify", async |_: Context, (): ()| Ok(()));
    let mut engine = TestEngine::start(app).await.unwrap();
    start_main(&mut engine).await.unwrap();
    engine.advance_clock(DAY + DAY / 2).await.unwrap();
    engine.send_signal(SESSION, ID, "stop", &()).await.unwrap();
    engine.advance_clock(5 * DAY).await.unwrap();
    assert!(engine.get_output::<bool>(SESSION, ID).await.unwrap(), "the deadline won against a timely signal");
}

async fn take_step(context: &Context, kind: &str, name: &str, index: u32) -> quirelog::Result<u32> {
    match kind {
        "run" => context.run(name, async |_| Ok(index)).await,
        "transact" => context.transact(name, |_| Ok(index)).await,
        _ => context.sleep(name, DAY).await.map(|()| index),
    }
}

/// Each item has its own name. The function waits at its end, so that a replay follows.
async fn consume_stream(context: Context, kinds: [String; 3], item_count: u32) -> quirelog::Result<()> {
    let (context, [combinator, item_kind, consumer_kind]) = (&context, &kinds);
    let create_item =
        |index| async move { take_step(context, item_kind, &format!("pay-{index}"), index).await }.boxed();
    let items = Vec::from_iter((0..item_count).map(create_item));
    let mut items = match combinator.as_str() {
        "select_all" => stream::unfold(items, async |items| match items.is_empty() {
            true => None,
            false => Some(select_all(items).map(|(item, _, rest)| (item, rest)).await),
        })
        .boxed(),
        _ => FuturesUnordered::from_iter(items).boxed(),
    };
    while let Some(index) = items.next().await.transpose()? {
        assert_eq!(take_step(context, consumer_kind, "post", index).await?, index);
    }
    context.wait_for_signal("end").await
}

#[tokio::test]
async fn journal_of_a_stream_with_a_consumer_is_linear() -> Result<()> {
    start_version_1_runs();
    const ITEM_COUNT: u32 = 200;
    let shapes = [
        ["unordered", "run", "transact"],
        ["unordered", "run", "run"],
        ["unordered", "sleep", "transact"],
        ["unordered", "transact", "run"],
        ["select_all", "run", "run"],
    ];
    for shape in shapes {
        let workflow = |context, kinds| consume_stream(context, kinds, ITEM_COUNT);
        let mut engine = TestEngine::start(App::new().workflow("main", workflow)).await?;
        engine.start_workflow(SESSION, ID, "main", &shape).await?;
        engine.advance_clock(DAY).await?;
        engine.crash();
        engine.send_signal(SESSION, ID, "end", &()).await?;
        engine.run_until_idle().await?;
        engine.get_output::<()>(SESSION, ID).await?;
        let sql = "SELECT sum(length(input)) FROM _quirelog_workflow_inputs";
        let [(size_bytes,)] = engine.query::<(u32,)>(SESSION, sql).await?[..] else { panic!("expected one row") };
        assert!(size_bytes < 600 * ITEM_COUNT, "{shape:?} stored {size_bytes} bytes of trial polls");
    }
    Ok(())
}
