//! Seeded interleavings of interactive transactions, against a model that runs each one serially.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{Api, Cluster};
use crate::interactive::Transaction;

const KEY_COUNT: i64 = 12;
const CLIENT_COUNT: usize = 4;

type Table = BTreeMap<i64, i64>;

#[derive(Clone, Copy, Debug)]
enum Operation {
    SumRange(i64),
    Insert(i64, i64),
    Add(i64, i64),
    DeleteRange(i64),
    /// An update that changes no row if the key is absent, and is sent without waiting for that.
    DeferredAdd(i64, i64),
    Savepoint,
    RollbackToSavepoint,
}

impl Operation {
    fn draw(rng: &mut StdRng) -> Self {
        let (key, value) = (rng.random_range(0..KEY_COUNT), rng.random_range(1..100));
        match rng.random_range(0..14) {
            0..4 => Self::SumRange(key),
            4..7 => Self::Insert(key, value),
            7..9 => Self::Add(key, value),
            9 => Self::DeleteRange(key),
            10..12 => Self::DeferredAdd(key, value),
            12 => Self::Savepoint,
            _ => Self::RollbackToSavepoint,
        }
    }

    fn build_request(self) -> Value {
        let sql = match self {
            Self::SumRange(key) => format!("SELECT coalesce(sum(value), 0) FROM t WHERE key IN ({key}, {key} + 1)"),
            Self::Insert(key, value) => format!("INSERT INTO t VALUES ({key}, {value})"),
            Self::Add(key, value) | Self::DeferredAdd(key, value) => {
                format!("UPDATE t SET value = value + {value} WHERE key = {key}")
            }
            Self::DeleteRange(key) => format!("DELETE FROM t WHERE key BETWEEN {key} AND {key} + 1"),
            Self::Savepoint => "SAVEPOINT point".into(),
            Self::RollbackToSavepoint => "ROLLBACK TO point".into(),
        };
        json!({"statements": [{"sql": sql}], "deferred_count": u8::from(matches!(self, Self::DeferredAdd(..)))})
    }

    /// Returns what the client observes: a sum, a number of changed rows, or `None` for an error.
    fn apply(self, table: &mut Table, savepoint: &mut Option<Table>) -> Option<i64> {
        let mut add = |key, value| table.get_mut(&key).map(|stored| *stored += value).is_some();
        match self {
            Self::Add(key, value) => Some(add(key, value).into()),
            Self::DeferredAdd(key, value) => {
                add(key, value);
                Some(0)
            }
            Self::SumRange(key) => Some(table.range(key..=key + 1).map(|(_, value)| value).sum()),
            Self::Insert(key, _) if table.contains_key(&key) => None,
            Self::Insert(key, value) => Some(table.insert(key, value).is_none().into()),
            Self::DeleteRange(key) => Some([key, key + 1].iter().filter_map(|key| table.remove(key)).count() as i64),
            Self::Savepoint => {
                *savepoint = Some(table.clone());
                Some(0)
            }
            Self::RollbackToSavepoint => savepoint.as_ref().map(|saved| table.clone_from(saved)).map(|()| 0),
        }
    }
}

fn read_observation(reply: &Value) -> Option<i64> {
    let result = &reply["results"][0];
    reply.get("error").is_none().then(|| result["rows"][0][0].as_i64().or(result["changes"].as_i64()).unwrap_or(0))
}

/// Returns the table after a serial run of `log` on `table`, unless an observation differs.
fn run_serially(log: &[(Operation, Option<i64>)], table: &Table) -> Option<Table> {
    let (mut table, mut savepoint) = (table.clone(), None);
    log.iter().all(|(operation, observed)| operation.apply(&mut table, &mut savepoint) == *observed).then_some(table)
}

struct Client {
    transaction: Transaction,
    log: Vec<(Operation, Option<i64>)>,
    /// The LSN at its first request.
    first_lsn: usize,
}

#[derive(Debug, Default)]
struct OutcomeCounts {
    uncontended: u32,
    validated: u32,
    read_only: u32,
    conflicts: u32,
    lost: u32,
}

async fn read_table(api: &Api, session: &str) -> Table {
    let rows = api.query(session, "SELECT key, value FROM t").await.expect_ok()["results"][0]["rows"].take();
    serde_json::from_value::<Vec<(i64, i64)>>(rows).unwrap().into_iter().collect()
}

async fn run_schedule(cluster: &Cluster, seed: u64, counts: &mut OutcomeCounts) {
    let (mut rng, api, session) = (StdRng::seed_from_u64(seed), cluster.api(0), format!("seed-{seed}"));
    api.transact(&session, &["CREATE TABLE t(key INTEGER PRIMARY KEY, value)"]).await.expect_ok();
    // By LSN.
    let mut states = vec![Table::new(); 2];
    let mut clients: [Option<Client>; CLIENT_COUNT] = Default::default();
    for _ in 0..400 {
        if rng.random_ratio(1, 150) {
            cluster.move_session(&session, rng.random_range(0..2)).await;
        }
        let (slot, lsn) = (&mut clients[rng.random_range(0..CLIENT_COUNT)], states.len() - 1);
        let mut client = slot.take().unwrap_or_else(|| {
            let transaction = Transaction::new(&api, &session, Some(rng.random_ratio(1, 8).into()));
            Client { transaction, log: Vec::new(), first_lsn: lsn }
        });
        client.transaction.api = cluster.api(rng.random_range(0..2));
        let operation = (client.log.is_empty() || rng.random_ratio(2, 3)).then(|| Operation::draw(&mut rng));
        let reply = client.transaction.send(operation.map_or(json!({"end": "commit"}), Operation::build_request)).await;
        let context = format!("seed {seed}, LSN {lsn}, {:?}: {:?}", client.log, reply.body);
        match (reply.status, operation) {
            (410, _) => counts.lost += 1,
            (200, Some(operation)) => {
                client.log.push((operation, read_observation(&reply.json())));
                assert!(run_serially(&client.log, &states[client.first_lsn]).is_some(), "{context}");
                *slot = Some(client);
            }
            (409, None) => {
                assert_eq!(run_serially(&client.log, &states[lsn]), None, "{context}");
                counts.conflicts += 1;
            }
            (200, None) if reply.json()["commit"]["lsn"] == lsn + 1 => {
                states.push(run_serially(&client.log, &states[lsn]).expect(&context));
                *(if client.first_lsn == lsn { &mut counts.uncontended } else { &mut counts.validated }) += 1;
            }
            (200, None) => {
                assert_eq!(reply.json()["commit"]["lsn"], client.first_lsn, "{context}");
                let state = &states[client.first_lsn];
                assert_eq!(run_serially(&client.log, state).as_ref(), Some(state), "{context}");
                counts.read_only += 1;
            }
            _ => panic!("{context}"),
        }
        assert_eq!(Some(&read_table(&api, &session).await), states.last(), "{context}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_result_matches_a_serial_run_and_every_conflict_is_real() {
    let (cluster, mut counts) = (Cluster::start(2).await, OutcomeCounts::default());
    for seed in 0..10 {
        run_schedule(&cluster, seed, &mut counts).await;
    }
    let OutcomeCounts { uncontended, validated, read_only, conflicts, lost } = counts;
    assert!([uncontended, validated, read_only, conflicts, lost].iter().all(|&count| count >= 10), "{counts:?}");
}
