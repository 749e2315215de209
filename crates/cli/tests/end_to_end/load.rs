//! Concurrent writers on one ledger, and the check of the ledger against their acknowledged steps.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use quirelog_client::{Session, Statement, StepReply};
use quirelog_testkit::wait_until;
use serde_json::json;
use tokio::task::JoinSet;

use crate::fixture::{assert_verified, execute_sql, query_rows, query_value};

const WRITER_COUNT: usize = 4;
/// Retrying every key would take as long as the load itself.
const RETRIED_KEY_COUNT: usize = 100;

/// The schema has no unique constraint on `key`, so a step that commits twice leaves two rows.
pub struct Ledger {
    pub session: Session,
    replies_by_key: Arc<Mutex<BTreeMap<String, StepReply>>>,
    load_count: usize,
}

/// Writers that retry each step until it is acknowledged.
pub struct Load {
    writers: JoinSet<()>,
    is_stopping: Arc<AtomicBool>,
    replies_by_key: Arc<Mutex<BTreeMap<String, StepReply>>>,
}

/// The reply holds a random value, so a second execution cannot reproduce it.
fn build_step(key: &str) -> [Statement; 2] {
    [
        Statement::new("INSERT INTO entry (key, memo) VALUES (?, randomblob(400)) RETURNING id, random()").bind(key),
        Statement::new("UPDATE total SET entry_count = entry_count + 1"),
    ]
}

impl Ledger {
    pub async fn create(session: Session) -> Self {
        execute_sql(&session, "CREATE TABLE entry (id INTEGER PRIMARY KEY, key TEXT, memo BLOB)").await;
        execute_sql(&session, "CREATE TABLE total AS SELECT 0 AS entry_count").await;
        Self { session, replies_by_key: Arc::default(), load_count: 0 }
    }

    pub fn start_load(&mut self) -> Load {
        self.load_count += 1;
        let mut load =
            Load { writers: JoinSet::new(), is_stopping: Arc::default(), replies_by_key: self.replies_by_key.clone() };
        for writer_index in 0..WRITER_COUNT {
            let (session, replies_by_key) = (self.session.clone(), self.replies_by_key.clone());
            let (is_stopping, key_prefix) = (load.is_stopping.clone(), format!("{}-{writer_index}", self.load_count));
            load.writers.spawn(async move {
                for step_index in (0..).take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
                    let key = format!("{key_prefix}-{step_index:08}");
                    let reply = session.transact_with_key(&key, &build_step(&key)).await.unwrap();
                    replies_by_key.lock().unwrap().insert(key, reply);
                }
            });
        }
        load
    }

    /// Asserts that the ledger holds each acknowledged step once and no other, that a retried key returns its first
    /// reply, and that `verify` passes. No load may be running.
    pub async fn assert_consistent(&self) {
        let replies_by_key = self.replies_by_key.lock().unwrap().clone();
        for (key, reply) in replies_by_key.iter().step_by(replies_by_key.len().div_ceil(RETRIED_KEY_COUNT)) {
            assert_eq!(&self.session.transact_with_key(key, &build_step(key)).await.unwrap(), reply, "key {key}");
        }
        let rows = query_rows(&self.session, "SELECT key, id FROM entry ORDER BY key").await;
        for (row, (key, reply)) in rows.iter().zip(&replies_by_key) {
            assert_eq!(row, &[json!(key), reply.results[0].rows[0][0].clone()]);
        }
        assert_eq!(rows.len(), replies_by_key.len());
        assert_eq!(query_value(&self.session, "SELECT entry_count FROM total").await, rows.len());
        assert_verified(&self.session).await;
    }
}

impl Load {
    /// Waits until `step_count` more steps are acknowledged.
    pub async fn wait_for_steps(&mut self, step_count: usize) {
        let expected_count = self.replies_by_key.lock().unwrap().len() + step_count;
        wait_until("more steps are acknowledged", async || {
            assert!(self.writers.try_join_next().is_none(), "a writer failed");
            (self.replies_by_key.lock().unwrap().len() >= expected_count).then_some(())
        })
        .await;
    }

    /// Waits for the steps in flight.
    pub async fn stop(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.writers.join_all().await;
    }
}
