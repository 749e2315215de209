//! Random writes, shrinks, regrowth, maintenance, clones and cold reopens, checked against a plain model.
//! `QUIRELOG_SEED_COUNT` sets the number of seeds.

use std::time::Duration;

use quirelog_format::{Tier, WorkflowSummary};
use quirelog_pages::{Error, PagesConfig};
use quirelog_protocol::Store;
use quirelog_protocol::control::ServerId;
use quirelog_protocol::shard::{Command, CreditClass};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::faulty_store::Delivery;
use crate::fixture::*;
use crate::model::{Model, spill, start_commit};

const OPERATION_COUNT: usize = 300;

fn start_random_server(cluster: &Cluster, random: &mut ChaCha8Rng) -> Server {
    let server = cluster.start_server(PagesConfig {
        tail_memory_bytes: [0, 8 << 10, 1 << 20][random.random_range(0..3)],
        preload_bytes: [0, 4 << 10, 1 << 20][random.random_range(0..3)],
        merge_fan_in: random.random_range(2..5),
        max_bulk_pack_bytes: random.random_range(16..256) << 10,
        checkpoint_interval: Duration::ZERO,
        admission_timeout: Duration::from_secs(60),
        ..create_config()
    });
    let mut random = ChaCha8Rng::seed_from_u64(random.random());
    server.store.set_rule(move |_| if random.random_ratio(1, 10) { Delivery::Twice } else { Delivery::Normal });
    server
}

/// Takes so much credit that the promotion threshold falls, while sessions still have room.
async fn apply_pressure(cluster: &Cluster) {
    let minimum_bytes = cluster.store.get_settings().hot_budget_bytes / 100 * 65;
    let (server, class) = (ServerId(u64::MAX), CreditClass::Large);
    let command = Command::RequestCredit { server, class, minimum_bytes, target_bytes: 0, returned_bytes: 0 };
    cluster.store.submit(SHARD, command).await.unwrap();
    assert!(cluster.get_usage().await.promotion_threshold_bytes < THRESHOLD_BYTES);
}

async fn run_history(seed: u64, is_under_pressure: bool) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let cluster = Cluster::new();
    cluster.bulk.state.lock().median_latency = Duration::from_millis(random.random_range(0..20));
    let (mut name, mut server) = (String::from("a"), start_random_server(&cluster, &mut random));
    let (mut session, mut model) = (server.open_session(&name).await, Model::new(seed));
    model.resize(&session, 20).await;
    let mut old_views = Vec::new();
    let mut maintenance_tasks = Vec::new();

    for index in 0..OPERATION_COUNT {
        if is_under_pressure {
            apply_pressure(&cluster).await;
            if random.random_ratio(1, 4) {
                let session = session.clone();
                maintenance_tasks.push(tokio::spawn(async move { session.run_maintenance().await }));
            }
        }
        match random.random_range(0..100) {
            0..45 => {
                session.admit_step().await.unwrap();
                let numbers = model.pick_pages(random.random_range(1..30));
                drop(model.start_update(&session, numbers).await);
            }
            45..55 => model.resize(&session, random.random_range(1..400)).await,
            55..61 => {
                let page_count = random.random_range(1..400);
                let numbers = (1..=page_count).step_by(random.random_range(1..6));
                let write_set = spill(model.create_write_set(page_count, numbers), None);
                start_commit(&session, write_set).await.unwrap().await.unwrap();
            }
            61..76 => {
                let (session, choice) = (session.clone(), random.random_range(0..5));
                maintenance_tasks.push(tokio::spawn(async move {
                    match choice {
                        0 => session.checkpoint().await,
                        1 => session.promote().await,
                        2 => session.compact().await,
                        3 => session.cleanup().await,
                        _ => session.run_maintenance().await,
                    }
                }));
            }
            76..88 => tokio::time::sleep(Duration::from_millis(random.random_range(0..40))).await,
            88..92 => old_views.push((session.get_view().await.unwrap(), model.clone())),
            92..95 => model.assert_session_matches(&session).await,
            choice => {
                for (view, old_model) in old_views.drain(..) {
                    old_model.assert_matches(&view).await;
                }
                session.wait_until_durable(session.get_state().lsn).await.unwrap();
                assert_eq!(session.get_loss(), None);
                server = start_random_server(&cluster, &mut random);
                if choice < 99 {
                    session = server.open_session(&name).await;
                    continue;
                }
                let (pin, view) = server.pages.create_pin(create_id(&name), Duration::from_secs(5)).await.unwrap();
                session.delete().await.unwrap();
                name = format!("clone-{index}");
                session = server.open_session(&name).await;
                session.commit_clone(&view, None, WorkflowSummary::default()).await.unwrap();
                server.pages.release_pin(pin).await.unwrap();
            }
        }
    }

    for task in maintenance_tasks {
        let result = task.await.unwrap();
        assert!(matches!(result, Ok(()) | Err(Error::Fenced)), "{result:?}");
    }
    tokio::time::sleep(Duration::from_secs(10)).await;
    let session = cluster.open_session(&name).await;
    model.assert_session_matches(&session).await;
    session.cleanup().await.unwrap();
    server.pages.pack_store().sweep_objects(SHARD).await.unwrap();
    assert_eq!(cluster.list_objects().await.len(), cluster.list_packs(&name, Tier::Bulk).await.len());
}

fn run_histories(is_under_pressure: bool) {
    let seed_count = std::env::var("QUIRELOG_SEED_COUNT").map_or(30, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(run_history(seed, is_under_pressure));
    }
}

#[test]
fn random_histories_match_the_model() {
    run_histories(false);
}

#[test]
fn random_histories_match_the_model_in_a_shard_under_pressure() {
    run_histories(true);
}
