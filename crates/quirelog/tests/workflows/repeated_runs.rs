//! A run that a restore has set back repeats its steps with other timing, and each must get the key that it had.
//!
//! Two engines with one random seed give a workflow the same identity, as a restore to just after its start does.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use anyhow::Result;
use futures::FutureExt;
use quirelog::testing::TestEngine;
use quirelog::workflow::{Winner, join_all, race, race_all, try_join};
use quirelog::{App, Context, Error};

use crate::fixtures::*;

/// By payee, the idempotency key of its payment.
type Keys = BTreeMap<String, String>;

/// A called workflow pays the payees whose names begin with `remote`.
async fn pay(context: &Context, payee: &str) -> quirelog::Result<(String, String)> {
    let key = match payee.starts_with("remote") {
        true => context.call(SESSION, "pay", &payee).await?,
        false => context.run("pay", async |attempt| Ok(attempt.idempotency_key().to_owned())).await?,
    };
    Ok((payee.into(), key))
}

async fn pay_after_signal(context: &Context, payee: &str) -> quirelog::Result<(String, String)> {
    context.wait_for_signal::<()>(payee).await?;
    pay(context, payee).await
}

/// Each of `events` is the name of a signal, `day` to advance the clock, or `other` to start another workflow.
async fn collect_keys(app: App, events: &[&str]) -> Result<Keys> {
    quirelog_random::set_thread_seed(Some(1));
    let app = app.workflow("pay", async |context: Context, _: String| Ok(pay(&context, "local").await?.1));
    let mut engine = TestEngine::start(app).await?;
    engine.start_workflow(SESSION, ID, "main", &0).await?;
    for &event in events {
        match event {
            "day" => engine.advance_clock(DAY).await?,
            "other" => _ = engine.start_workflow(SESSION, "other", "pay", &"").await?,
            name => _ = engine.send_signal(SESSION, ID, name, &()).await?,
        }
        engine.run_until_idle().await?;
    }
    engine.get_output(SESSION, ID).await
}

async fn check_keys(create_app: impl Fn() -> App, events: &[&str], repeated_events: &[&str]) -> Result<()> {
    let keys = collect_keys(create_app(), events).await?;
    assert_eq!(BTreeSet::from_iter(keys.values()).len(), keys.len(), "two payments have one key");
    assert_eq!(collect_keys(create_app(), events).await?, keys, "the seed does not decide the identity");
    assert_eq!(collect_keys(create_app(), repeated_events).await?, keys, "a repeated payment has another key");
    Ok(())
}

#[tokio::test]
async fn keys_in_a_join_do_not_depend_on_the_number_of_earlier_timeouts() -> Result<()> {
    async fn pay_approved(context: Context, _: u32) -> quirelog::Result<Keys> {
        let mut keys = Vec::new();
        for payees in [["a", "b", "remote-a"], ["c", "d", "remote-b"]] {
            while context.wait_for_signal_with_timeout::<()>("approval", DAY).await?.is_none() {}
            keys.extend(join_all(payees.map(|payee| pay(&context, payee))).await);
        }
        keys.into_iter().collect()
    }
    let create_app = || App::new().workflow("main", pay_approved);
    check_keys(create_app, &["approval", "approval"], &["day", "day", "approval", "approval"]).await
}

#[tokio::test]
async fn keys_in_a_held_future_do_not_depend_on_the_number_of_races_that_it_lost() -> Result<()> {
    async fn pay_with_reminders(context: Context, _: u32) -> quirelog::Result<Keys> {
        let mut payments =
            pin!(async { [pay_after_signal(&context, "a").await, pay_after_signal(&context, "b").await] });
        loop {
            if let Winner::First(keys) = race(&mut payments, context.sleep("reminder", DAY)).await {
                return keys.into_iter().collect();
            }
        }
    }
    check_keys(|| App::new().workflow("main", pay_with_reminders), &["a", "day", "b"], &["day", "a", "b"]).await
}

#[tokio::test]
async fn keys_in_a_loop_of_race_all_do_not_depend_on_the_order_of_the_winners() -> Result<()> {
    async fn pay_in_any_order(context: Context, _: u32) -> quirelog::Result<Keys> {
        let mut payments = Vec::from(["a", "b", "c", "remote"].map(|payee| pay_after_signal(&context, payee).boxed()));
        let mut keys = Vec::new();
        while !payments.is_empty() {
            let (index, key) = race_all(payments.iter_mut()).await;
            drop(payments.remove(index));
            keys.push(key);
        }
        keys.into_iter().collect()
    }
    let create_app = || App::new().workflow("main", pay_in_any_order);
    check_keys(create_app, &["a", "b", "c", "remote"], &["remote", "b", "a", "c"]).await
}

#[tokio::test]
async fn keys_in_the_callee_of_a_continued_run_do_not_depend_on_other_workflows() -> Result<()> {
    async fn pay_each_period(context: Context, period: u32) -> quirelog::Result<Keys> {
        let (_, key) = pay_after_signal(&context, "remote").await?;
        context.transact("store", |db| insert_event(db, &key)).await?;
        if period < 2 {
            return context.continue_as_new(&(period + 1)).await;
        }
        let sql = "SELECT CAST(rowid AS TEXT), event FROM events";
        let read_keys = |db: &quirelog::rusqlite::Connection| {
            Ok(db.prepare(sql)?.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?)
        };
        context.transact("read", read_keys).await
    }
    let create_app = || App::new().workflow("main", pay_each_period);
    check_keys(create_app, &["remote", "remote", "remote"], &["other", "remote", "remote", "remote"]).await
}

/// The first batch is invalid. Unless `validates_first`, its payment begins, and is dropped before it has an entry.
fn create_batch_app(payee: &'static str, validates_first: bool) -> App {
    let pay_batches = move |context: Context, _: u32| async move {
        let mut keys = Vec::new();
        for is_valid in [false, true, true] {
            let validate = || if is_valid { Ok(()) } else { Err(Error::new("the batch is invalid")) };
            let payment = async {
                if validates_first {
                    validate()?;
                }
                pay(&context, payee).await
            };
            if let Ok(((_, key), ())) = try_join(payment, async { validate() }).await {
                keys.push(key);
                context.sleep("period", DAY).await?;
            }
        }
        Ok(keys)
    };
    let pay_locally = async |context: Context, _: String| Ok(pay(&context, "local").await?.1);
    App::new().workflow("main", pay_batches).workflow("pay", pay_locally)
}

async fn check_keys_across_deployment(payee: &'static str) -> Result<()> {
    let mut engine = TestEngine::start(create_batch_app(payee, false)).await?;
    engine.start_workflow(SESSION, ID, "main", &0).await?;
    engine.run_until_idle().await?;
    engine.deploy(create_batch_app(payee, true));
    engine.advance_clock(3 * DAY).await?;
    let [first_key, second_key]: [String; 2] = engine.get_output(SESSION, ID).await?;
    assert_ne!(first_key, second_key, "two payments have one key");
    Ok(())
}

#[tokio::test]
async fn keys_differ_if_a_replay_omits_a_run_step_that_has_no_entry() -> Result<()> {
    check_keys_across_deployment("local").await
}

#[tokio::test]
async fn callee_ids_differ_if_a_replay_omits_a_call_that_has_no_entry() -> Result<()> {
    check_keys_across_deployment("remote").await
}

/// So a restored workflow pauses before such a step. See `docs/restored-workflows.md`.
#[tokio::test]
async fn held_futures_that_began_at_one_index_get_their_keys_in_the_order_of_their_steps() -> Result<()> {
    async fn pay_held(context: Context, _: u32) -> quirelog::Result<Keys> {
        let mut payments = ["a", "b"].map(|payee| pay_after_signal(&context, payee).boxed());
        for payment in &mut payments {
            race(payment, context.now()).await;
        }
        join_all(payments).await.into_iter().collect()
    }
    let keys = collect_keys(App::new().workflow("main", pay_held), &["a", "b"]).await?;
    let repeated_keys = collect_keys(App::new().workflow("main", pay_held), &["b", "a"]).await?;
    assert_ne!(keys["a"], keys["b"]);
    assert_eq!((&repeated_keys["b"], &repeated_keys["a"]), (&keys["a"], &keys["b"]));
    Ok(())
}
