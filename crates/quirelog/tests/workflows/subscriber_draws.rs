//! A tracing subscriber that draws random bytes while workflow code runs. See journal/bug-closure-checks-pause-correct-code.md.

use std::sync::Once;

use quirelog::testing::TestEngine;
use quirelog::workflow::Status;
use quirelog::{App, Context};
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::{NoSubscriber, with_default};
use tracing::{Event, Metadata, Subscriber};
use uuid::Uuid;

use crate::fixtures::*;

/// The id of the spans for which the subscriber draws at their exit.
const EXIT_SPAN_ID: u64 = 2;

struct DrawingSubscriber;

impl Subscriber for DrawingSubscriber {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.target() == module_path!()
    }

    fn new_span(&self, attributes: &Attributes<'_>) -> Id {
        std::hint::black_box(Uuid::new_v4());
        Id::from_u64(if attributes.metadata().name() == "exit" { EXIT_SPAN_ID } else { 1 })
    }

    fn event(&self, _: &Event<'_>) {
        std::hint::black_box(Uuid::new_v4());
    }

    fn exit(&self, id: &Id) {
        std::hint::black_box((id.into_u64() == EXIT_SPAN_ID).then(Uuid::new_v4));
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}
}

/// Runs a workflow that posts the value of `read_value` twice, and is evicted after each step.
async fn run_traced_workflow(read_value: fn() -> String, has_replay_checks: bool) -> Status {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| tracing::subscriber::set_global_default(DrawingSubscriber).unwrap());
    let post_twice = move |context: Context, (): ()| async move {
        let value = tracing::info_span!("read").in_scope(read_value);
        for name in ["debit", "credit"] {
            tracing::info!(name);
            context.transact(name, |db| insert_event(db, &value)).await?;
        }
        Ok(())
    };
    let mut engine = TestEngine::start(App::new().workflow("main", post_twice)).await.unwrap();
    engine.set_replay_checks(has_replay_checks);
    engine.set_eviction(true);
    start_main(&mut engine).await.unwrap();
    engine.get_workflow(SESSION, ID).await.unwrap().status
}

#[tokio::test]
async fn subscriber_that_draws_for_each_span_and_event_pauses_no_replay() {
    for has_replay_checks in [false, true] {
        assert_eq!(run_traced_workflow(|| "constant".into(), has_replay_checks).await, Status::Completed);
    }
}

#[tokio::test]
async fn draw_of_the_workflow_beside_such_a_subscriber_still_pauses() {
    assert_eq!(run_traced_workflow(|| Uuid::new_v4().to_string(), false).await, Status::Paused);
}

#[tokio::test]
async fn draw_of_the_workflow_under_a_scoped_no_subscriber_still_pauses() {
    let draw_uuid = || with_default(NoSubscriber::default(), || Uuid::new_v4().to_string());
    assert_eq!(run_traced_workflow(draw_uuid, false).await, Status::Paused);
}

#[tokio::test]
#[should_panic(expected = "the subscriber's draw has paused the workflow")]
async fn known_issue_subscriber_that_draws_at_the_exit_of_a_span_pauses_no_replay() {
    let status = run_traced_workflow(|| tracing::info_span!("exit").in_scope(|| "constant".into()), false).await;
    assert_eq!(status, Status::Completed, "the subscriber's draw has paused the workflow");
}
