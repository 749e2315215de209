//! A session whose exact contents the test knows, and a background load made of such sessions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use quirelog_client::{Client, Error, Session, Statement};
use quirelog_testkit::wait_until;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

const LOAD_LEDGER_COUNT: u64 = 8;

/// Row `number` holds a payload that depends only on the session and `number`. The table has no unique constraint, so
/// a step that commits twice leaves two rows.
#[derive(Clone)]
pub struct Ledger {
    pub session: Session,
    pub row_count: u64,
}

impl Ledger {
    pub async fn create(client: &Client, id: &str, row_count: u64) -> Self {
        let mut ledger = Self { session: client.session(id), row_count: 0 };
        let schema = [Statement::new("CREATE TABLE entry (number INTEGER, payload TEXT)")];
        ledger.session.transact_with_key("schema", &schema).await.unwrap();
        ledger.append_rows(row_count).await;
        ledger
    }

    /// The same ledger through `client`.
    pub fn with_client(&self, client: &Client) -> Self {
        Self { session: client.session(self.session.id()), row_count: self.row_count }
    }

    /// 512 hexadecimal digits, which LZ4 cannot compress.
    pub fn create_payload(&self, number: u64) -> String {
        let hash_part = |index| xxh3_64(format!("{}/{number}/{index}", self.session.id()).as_bytes());
        (0..32).map(|index| format!("{:016x}", hash_part(index))).collect()
    }

    /// Commits one step, with a key that depends only on its first row.
    pub async fn try_append_rows(&mut self, row_count: u64) -> Result<(), Error> {
        let create_insert =
            |number| Statement::new("INSERT INTO entry VALUES (?, ?)").bind(number).bind(self.create_payload(number));
        let inserts: Vec<_> = (self.row_count..self.row_count + row_count).map(create_insert).collect();
        self.session.transact_with_key(&format!("row-{}", self.row_count), &inserts).await?;
        self.row_count += row_count;
        Ok(())
    }

    pub async fn append_rows(&mut self, row_count: u64) {
        self.try_append_rows(row_count).await.unwrap();
    }

    /// Returns the query's error, if any. Panics if it returns anything but each acknowledged row once.
    pub async fn check_rows(&self) -> Result<(), Error> {
        let reply = self.session.query(&[Statement::new("SELECT number, payload FROM entry ORDER BY rowid")]).await?;
        self.assert_rows(&reply.results[0].rows);
        Ok(())
    }

    pub fn assert_rows(&self, rows: &[Vec<Value>]) {
        let id = self.session.id();
        assert_eq!(rows.len() as u64, self.row_count, "row count of {id}");
        for (number, row) in (0..).zip(rows) {
            assert_eq!(row, &[json!(number), json!(self.create_payload(number))], "row {number} of {id}");
        }
    }

    /// Checks the rows through the caches, and every page in the durable tiers.
    pub async fn assert_intact(&self) {
        self.check_rows().await.unwrap();
        let verification = self.session.verify().await.unwrap();
        assert!(verification.ok, "{verification:?}");
    }

    pub async fn promote_packs(&self) {
        self.session.run_maintenance("promote").await.unwrap();
    }
}

/// Appends to several ledgers without pause. Any error that the client returns fails the test.
pub struct Load {
    tasks: JoinSet<Ledger>,
    step_counts: Vec<Arc<AtomicU64>>,
    is_stopping: Arc<AtomicBool>,
}

impl Load {
    pub async fn start(client: &Client) -> Self {
        let mut load = Self { tasks: JoinSet::new(), step_counts: Vec::new(), is_stopping: Arc::default() };
        for index in 0..LOAD_LEDGER_COUNT {
            let mut ledger = Ledger::create(client, &format!("load-{index}"), 1).await;
            let (step_count, is_stopping) = (Arc::<AtomicU64>::default(), load.is_stopping.clone());
            load.step_counts.push(step_count.clone());
            load.tasks.spawn(async move {
                while !is_stopping.load(Ordering::Relaxed) {
                    ledger.append_rows(1).await;
                    step_count.fetch_add(1, Ordering::Relaxed);
                }
                ledger
            });
        }
        load
    }

    /// Waits until every ledger has committed steps that were sent after this call.
    pub async fn wait_for_progress(&mut self) {
        for step_count in &self.step_counts {
            let expected_count = step_count.load(Ordering::Relaxed) + 3;
            wait_until("every ledger has committed further steps", async || {
                if let Some(result) = self.tasks.try_join_next() {
                    panic!("the load ended: {:?}", result.err());
                }
                (step_count.load(Ordering::Relaxed) >= expected_count).then_some(())
            })
            .await;
        }
    }

    pub async fn stop(mut self) -> Vec<Ledger> {
        self.wait_for_progress().await;
        self.is_stopping.store(true, Ordering::Relaxed);
        self.tasks.join_all().await
    }
}

pub async fn assert_all_intact(ledgers: &[Ledger]) {
    for ledger in ledgers {
        ledger.assert_intact().await;
    }
}
