//! Seeded random SQL through checkpoints, promotions, compactions and cold reopens, compared with plain SQLite.
//! `QUIRELOG_TEST_SEED_COUNT` sets the length of the run. A seed fixes the SQL and the forced maintenance.

use futures::future::join_all;
use quirelog_testkit::{FaultSettings, TestCluster};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::reference::MirroredSession;

const CONCURRENT_SEED_COUNT: usize = 8;
const REOPEN_COUNT: usize = 4;
const STEPS_PER_REOPEN: usize = 40;
const TABLE_COUNT: usize = 3;
const COLUMNS: &str = "(id INTEGER PRIMARY KEY, a, b)";

pub fn build_schema() -> Vec<String> {
    (0..TABLE_COUNT).map(|index| format!("CREATE TABLE t{index} {COLUMNS}")).collect()
}

/// A deterministic expression of `id` that compresses poorly, with one of SQLite's types.
fn generate_value(random: &mut ChaCha8Rng) -> String {
    let max_word_count = *[2, 30, 900].choose(random).unwrap();
    let (word_count, factor) = (random.random_range(1..max_word_count), random.random_range(1..1 << 30));
    let text = format!(
        "(WITH RECURSIVE w(n, x) AS (SELECT 1, id + {factor} UNION ALL SELECT n + 1, x * 48271 % 2147483647 FROM w \
         WHERE n < {word_count}) SELECT group_concat(printf('%08x', x), '') FROM w)"
    );
    match random.random_range(0..8) {
        0 => "NULL".into(),
        1 => format!("id / 7.0 * {factor}"),
        2..=4 => text,
        _ => format!("unhex({text})"),
    }
}

pub fn generate_statements(random: &mut ChaCha8Rng) -> Vec<String> {
    let table = format!("t{}", random.random_range(0..TABLE_COUNT));
    let (id, divisor, value) = (random.random_range(0..1500), random.random_range(1..5), generate_value(random));
    let rows = format!(
        "WITH RECURSIVE r(id) AS (SELECT {id} UNION ALL SELECT id + 1 FROM r LIMIT {}) SELECT id, id % 50, {value} FROM r",
        random.random_range(1..300)
    );
    let sql = match random.random_range(0..32) {
        0..=9 => format!("INSERT OR REPLACE INTO {table} (id, a, b) {rows}"),
        10 => format!("INSERT INTO {table} (id, a, b) {rows}"),
        11 => format!("INSERT OR ROLLBACK INTO {table} (id, a, b) {rows}"),
        12..=13 => format!("UPDATE {table} SET b = {value} WHERE id % {divisor} = 0 AND id > {id}"),
        14..=15 => format!("UPDATE {table} SET a = a + 1 WHERE id BETWEEN {id} AND {id} + 20 RETURNING 1"),
        16..=17 => format!("DELETE FROM {table} WHERE id % {divisor} = 0 AND id < {id}"),
        18 => format!("DELETE FROM {table}"),
        19..=20 => format!("SELECT count(*), sum(a), sum(length(b)), max(b) FROM {table} WHERE id > {id}"),
        21 => format!("PRAGMA user_version = {id}"),
        22 => return vec![format!("DROP TABLE {table}"), format!("CREATE TABLE {table} {COLUMNS}")],
        23 => format!("CREATE INDEX i{divisor} ON {table} (b, a)"),
        24 => format!("DROP INDEX IF EXISTS i{divisor}"),
        25 => format!("ALTER TABLE {table} ADD COLUMN c{divisor} DEFAULT {id}"),
        26 => format!("ALTER TABLE {table} DROP COLUMN c{divisor}"),
        27 => format!(
            "CREATE TRIGGER g{divisor} AFTER DELETE ON {table} BEGIN UPDATE t0 SET a = {id} WHERE id = old.id + 1; END"
        ),
        _ => {
            let rollback = [Some("ROLLBACK TO s"), Some("ROLLBACK TO s"), None].choose(random).unwrap();
            let end = rollback.iter().chain(&["RELEASE s"]).map(|sql| sql.to_string()).collect();
            return [vec!["SAVEPOINT s".into()], generate_statements(random), end].concat();
        }
    };
    vec![sql]
}

struct SeedRun {
    mirror: MirroredSession,
    random: ChaCha8Rng,
    committed_step_count: usize,
    has_used_bulk_storage: bool,
}

impl SeedRun {
    async fn create(cluster: &TestCluster, seed: u64) -> Self {
        let name = format!("seed-{seed}");
        let mut mirror = MirroredSession::new(cluster.client.session(&name), &cluster.directory().join(&name));
        assert!(mirror.transact(&build_schema()).await);
        Self { mirror, random: ChaCha8Rng::seed_from_u64(seed), committed_step_count: 0, has_used_bulk_storage: false }
    }

    async fn run_steps(&mut self) {
        for _ in 0..STEPS_PER_REOPEN {
            let group_count = self.random.random_range(1..4);
            let statements: Vec<_> = (0..group_count).flat_map(|_| generate_statements(&mut self.random)).collect();
            self.committed_step_count += usize::from(self.mirror.transact(&statements).await);
            if self.random.random_bool(0.25) {
                let operations = ["checkpoint", "promote", "compact", "cleanup", "vacuum"];
                self.mirror.session.run_maintenance(operations.choose(&mut self.random).unwrap()).await.unwrap();
                self.has_used_bulk_storage |= self.mirror.session.get_status().await.unwrap().bulk_bytes > 0;
            }
        }
        self.mirror.assert_equal_queries().await;
    }

    async fn assert_final_state(&self) {
        self.mirror.assert_equal_queries().await;
        self.mirror.assert_equal_export().await;
        assert_verified(&self.mirror.session).await;
        assert!(self.has_used_bulk_storage && self.committed_step_count > STEPS_PER_REOPEN, "the run was trivial");
        self.mirror.session.delete().await.unwrap();
    }
}

async fn run_seeds(mut cluster: TestCluster) {
    let seed_count = std::env::var("QUIRELOG_TEST_SEED_COUNT").map_or(4, |count| count.parse().unwrap());
    for seeds in (0..seed_count).collect::<Vec<u64>>().chunks(CONCURRENT_SEED_COUNT) {
        let mut runs = join_all(seeds.iter().map(|&seed| SeedRun::create(&cluster, seed))).await;
        for _ in 0..REOPEN_COUNT {
            join_all(runs.iter_mut().map(SeedRun::run_steps)).await;
            drop_all_caches(&mut cluster).await;
        }
        join_all(runs.iter().map(SeedRun::assert_final_state)).await;
    }
    assert_eq!(cluster.take_exited_nodes(), []);
}

#[tokio::test]
async fn random_sql_matches_plain_sqlite_through_maintenance_and_cold_reopens() {
    run_seeds(start_tiering_cluster(|options| options.servers = 2).await).await;
}

#[tokio::test]
async fn random_sql_matches_plain_sqlite_on_unreliable_bulk_storage() {
    let cluster = TestCluster::start(|options| {
        (options.servers, options.promotion_threshold) = (2, Some(PROMOTION_THRESHOLD_BYTES));
    });
    let cluster = cluster.await.unwrap();
    let faults = FaultSettings {
        latency_ms: 1.0,
        latency_p99_ms: 30.0,
        error_rate: 0.05,
        corrupt_rate: 0.02,
        mutation_delay_ms: 5.0,
        ..FaultSettings::default()
    };
    cluster.get_bulk_probe().unwrap().set_faults(faults).await.unwrap();
    run_seeds(cluster).await;
}
