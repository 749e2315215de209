//! The simulation's application: one workflow, which interprets a list of actions. Its own code never fails, so an
//! error from one of its steps is a fault of the engine.

use std::sync::Arc;
use std::time::Duration;

use quirelog::workflow::RetryPolicy;
use quirelog::{App, Context, Result};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::process::START_TIME_MS;
use crate::Check;
use crate::checker::{EffectId, parse_effects};
use crate::scenario::Scenario;

pub const WORKFLOW_NAME: &str = "run_actions";
pub const SIGNAL_NAME: &str = "continue";

pub const CREATE_TABLE_SQL: &str =
    "CREATE TABLE IF NOT EXISTS effects(position INTEGER PRIMARY KEY, effect INTEGER, padding TEXT)";
pub const INSERT_EFFECT_SQL: &str = "INSERT INTO effects(effect, padding) VALUES (?, ?)";
pub const LIST_EFFECTS_SQL: &str = "SELECT json_group_array(effect ORDER BY position) FROM effects";

/// Far above the duration of an external call, and below that of a long pause.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    Insert {
        effect: EffectId,
        padding: String,
    },
    Sleep {
        duration_ms: u64,
    },
    WaitForSignal,
    /// Shows the result of the last `Insert` to the outside world, which takes `duration_ms` to answer.
    CallService {
        duration_ms: u64,
    },
    Send {
        target: String,
        actions: Vec<Action>,
    },
    Call {
        target: String,
        actions: Vec<Action>,
    },
}

pub fn create_app(scenario: Arc<Scenario>) -> App {
    App::new().workflow(WORKFLOW_NAME, move |context: Context, actions: Vec<Action>| {
        let scenario = scenario.clone();
        async move {
            let mut last_insert = None;
            for action in &actions {
                if let Err(error) = run_action(&scenario, &context, action, &mut last_insert).await {
                    let detail = format!("{action:?} failed in {}: {error}", context.session_id());
                    scenario.world.record_violation(Check::ErrorClasses, detail);
                }
            }
            Ok(())
        }
    })
}

/// `last_insert` is the last inserted effect, with the session's effects after it.
async fn run_action(
    scenario: &Scenario,
    context: &Context,
    action: &Action,
    last_insert: &mut Option<(EffectId, String)>,
) -> Result<()> {
    let Scenario { world, effects, .. } = scenario;
    match action {
        Action::Insert { effect, padding } => {
            let insert = context.transact("insert", |connection| {
                connection.execute(CREATE_TABLE_SQL, ())?;
                connection.execute(INSERT_EFFECT_SQL, (effect, padding))?;
                Ok(connection.query_row(LIST_EFFECTS_SQL, (), |row| row.get(0))?)
            });
            *last_insert = Some((*effect, insert.await?));
        }
        Action::Sleep { duration_ms } => {
            let deadline = context.now().await + Duration::from_millis(*duration_ms);
            context.sleep_until("sleep", deadline).await?;
            if START_TIME_MS + world.get_time_ms() < deadline.as_millisecond() as u64 {
                world.record_violation(Check::Workflows, format!("the timer for {deadline} fired early"));
            }
            world.count_event("workflows.timers");
        }
        Action::WaitForSignal => _ = context.wait_for_signal::<IgnoredAny>(SIGNAL_NAME).await?,
        Action::CallService { duration_ms } => {
            let (effect, list) = last_insert.as_ref().expect("an Insert precedes CallService");
            let policy = RetryPolicy { max_attempts: 1, attempt_timeout: ATTEMPT_TIMEOUT, ..RetryPolicy::default() };
            let call = context.run_with_policy("service", policy, async |attempt| {
                effects.record_external_call(*effect, attempt.idempotency_key(), parse_effects(list));
                // The request and the reply. One timer would have expired by the end of any pause.
                for _ in 0..2 {
                    tokio::time::sleep(Duration::from_millis(duration_ms / 2)).await;
                }
                Ok(())
            });
            call.await?
        }
        Action::Send { target, actions } | Action::Call { target, actions } => {
            let sender = context.with_session_creation();
            let result = match action {
                Action::Send { .. } => sender.send(target, WORKFLOW_NAME, actions).await.map(drop),
                _ => sender.call(target, WORKFLOW_NAME, actions).await.map(|()| world.count_event("workflows.calls")),
            };
            match result {
                Ok(()) => {}
                Err(error) if !effects.has_delete_attempt(target) => return Err(error),
                Err(error) if error.is_outcome_unknown() => world.count_event("workflows.calls_with_unknown_outcome"),
                Err(error) if error.is_not_run() => {
                    let Some(Action::Insert { effect, .. }) = actions.first() else {
                        panic!("a callee starts with Insert")
                    };
                    // An external call starts only once the error is durable.
                    let report = async |_| {
                        effects.record_call_not_run(*effect);
                        Ok(())
                    };
                    context.run("report", report).await?
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}
