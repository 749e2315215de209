//! Posts invoices to one ledger at a fixed rate in simulated time, and reports what maintenance writes and what a
//! cold open costs. It uses real SQLite, the in-memory store and bulk storage in memory.
//!
//! `cargo run --release -p quirelog-pages --example measure_maintenance -- --help`

#[allow(dead_code)]
#[path = "../tests/owner/faulty_store.rs"]
mod faulty_store;
#[allow(dead_code)]
#[path = "../tests/reads/mock_bulk.rs"]
mod mock_bulk;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use faulty_store::{Delivery, FaultyStore};
use parking_lot::Mutex;
use quirelog_format::{PageReadError, SessionId, Tier, WriteSet};
use quirelog_pages::{Pages, PagesConfig, View};
use quirelog_protocol::Store;
use quirelog_protocol::control::ServerId;
use quirelog_protocol::shard::{Command, EditKind, NewPack, Query, Reply};
use quirelog_sqlite::rusqlite::{self, Connection};
use quirelog_sqlite::{ConnectionPool, Database, Error, Limits, PoolOptions};
use quirelog_state::MemoryStore;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Failure = Box<dyn std::error::Error>;

const INVOICES_PER_MIB: u32 = 7_200;
const SAMPLE_COUNT: u64 = 50;
const SCHEMA: &str = "
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER);
    CREATE TABLE invoices (id INTEGER PRIMARY KEY, customer INTEGER, amount INTEGER, memo TEXT);
    CREATE INDEX invoices_by_customer ON invoices (customer);
    CREATE TABLE postings (id INTEGER PRIMARY KEY, invoice INTEGER, account INTEGER, amount INTEGER);
    CREATE INDEX postings_by_account ON postings (account);
    WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 199)
    INSERT INTO accounts SELECT id, 0 FROM ids;";

/// Random row keys for invoices and postings, as a trigger so that both variants share their statements.
const RANDOM_KEY_SCHEMA: &str = "
    CREATE TABLE invoice_keys (key TEXT PRIMARY KEY, id INTEGER) WITHOUT ROWID;
    CREATE TABLE posting_keys (key TEXT PRIMARY KEY, id INTEGER) WITHOUT ROWID;
    CREATE TRIGGER add_invoice_key AFTER INSERT ON invoices
    BEGIN INSERT INTO invoice_keys VALUES (new.memo, new.id); END;
    CREATE TRIGGER add_posting_key AFTER INSERT ON postings
    BEGIN INSERT INTO posting_keys SELECT substr(memo, new.id % 3 + 2), new.id FROM invoices WHERE id = new.invoice; END;";
const RANDOM_KEY_INVOICES_PER_MIB: u32 = 3_300;

#[derive(Parser)]
struct Options {
    /// Approximate size of the ledger before the measured steps.
    #[arg(long, default_value_t = 0)]
    initial_mib: u32,
    #[arg(long, default_value_t = 100_000)]
    step_count: u64,
    /// Checkpoints at this fixed tail size instead of by the default rule.
    #[arg(long)]
    checkpoint_kib: Option<u64>,
    /// Overrides `max_checkpoint_tail_bytes`.
    #[arg(long)]
    tail_mib: Option<u64>,
    /// Overrides `max_checkpoint_page_bytes`.
    #[arg(long)]
    page_mib: Option<u64>,
    /// Gives every row a random key with an index.
    #[arg(long)]
    random_keys: bool,
    #[arg(long, default_value_t = 10)]
    steps_per_ms: u64,
    #[arg(long, default_value_t = 4)]
    fan_in: usize,
    #[arg(long, default_value_t = 1024)]
    warm_set_kib: u64,
}

fn post_invoices(connection: &Connection, seed: u64, invoice_count: u32) -> rusqlite::Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    for _ in 0..invoice_count {
        let (amount, memo) = (random.random_range(1..100_000), format!("{:032x}", random.random::<u128>()));
        let mut insert = connection.prepare_cached("INSERT INTO invoices VALUES (NULL, ?, ?, ?)")?;
        let invoice = insert.insert((random.random_range(0..5000), amount, memo))?;
        for amount in [2 * amount, -amount, -amount] {
            let account = random.random_range(0..200);
            let mut insert = connection.prepare_cached("INSERT INTO postings VALUES (NULL, ?, ?, ?)")?;
            insert.execute((invoice, account, amount))?;
            let mut update = connection.prepare_cached("UPDATE accounts SET balance = balance + ? WHERE id = ?")?;
            update.execute((amount, account))?;
        }
    }
    Ok(())
}

async fn run_transaction(
    database: &Database,
    view: &View,
    body: impl Fn(&Connection) -> rusqlite::Result<()>,
) -> Result<WriteSet, Failure> {
    let limits = Limits { execution_timeout: Duration::from_secs(600), ..Limits::default() };
    loop {
        match database.write(view.to_source(), &limits, |transaction| transaction.run_application_sql(&body)) {
            Err(Error::Page(PageReadError::Miss(number))) => view.fetch_pages(&[number]).await?,
            result => return Ok(result?.1.ok_or("the transaction changed no page")?),
        }
    }
}

#[derive(Default)]
struct Totals {
    /// The count and the bytes of each kind of write.
    writes: BTreeMap<&'static str, (u64, u64)>,
    /// The pages that were written when a tail was replaced.
    checkpoint_page_count: u64,
}

impl Totals {
    fn add_write(&mut self, kind: &'static str, size_bytes: u64) {
        let total = self.writes.entry(kind).or_default();
        *total = (total.0 + 1, total.1 + size_bytes);
    }

    fn count_command(&mut self, command: &Command) {
        match command {
            Command::Commit(record) => self.add_write("record", record.deltas.len() as u64),
            Command::Edit(edit) => {
                let is_merge = edit.kind == EditKind::Merge;
                for NewPack::Inline { info, .. } | NewPack::Reserved { info, .. } in &edit.add {
                    let kind = match (info.tier, is_merge) {
                        _ if info.is_warm_set => "warm sets",
                        (Tier::Hot, false) => "hot packs from tails",
                        (Tier::Hot, true) => "hot packs from merges",
                        (Tier::Bulk | Tier::Cold, false) => "bulk packs from tails",
                        (Tier::Bulk | Tier::Cold, true) => "bulk packs from packs",
                    };
                    self.add_write(kind, info.size_bytes);
                    self.checkpoint_page_count += if is_merge || info.is_warm_set { 0 } else { info.page_count.into() };
                }
            }
            _ => {}
        }
    }

    fn print_report(&self, step_count: u64) {
        for (kind, (count, size_bytes)) in &self.writes {
            println!("{kind}: {count}, {} bytes per step", size_bytes / step_count);
        }
        println!("checkpointed pages per step: {:.2}", self.checkpoint_page_count as f64 / step_count as f64);
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<(), Failure> {
    let options = Options::parse();
    let mut config =
        PagesConfig { merge_fan_in: options.fan_in, warm_set_bytes: options.warm_set_kib << 10, ..Default::default() };
    config.read.use_blocking_threads = false;
    config.max_checkpoint_tail_bytes = options.tail_mib.map_or(config.max_checkpoint_tail_bytes, |mib| mib << 20);
    config.max_checkpoint_page_bytes = options.page_mib.map_or(config.max_checkpoint_page_bytes, |mib| mib << 20);
    if let Some(size_kib) = options.checkpoint_kib {
        config.min_checkpoint_tail_bytes = u64::MAX;
        (config.max_checkpoint_tail_bytes, config.max_checkpoint_page_bytes) = (size_kib << 10, u64::MAX);
    }
    let (store, bulk) = (Arc::new(MemoryStore::default()), Arc::new(mock_bulk::MockBulk::default()));
    let (settings, observed_store) = (store.get_settings(), Arc::new(FaultyStore::new(store.clone())));
    let start_server = || Pages::new(observed_store.clone(), bulk.clone(), settings, ServerId(1), config.clone());
    let (id, pages) = (SessionId::new("ledger")?, start_server()?);
    let session = pages.open_session(id.clone(), 1, true).await?;
    let database = ConnectionPool::new(PoolOptions::default()).create_database();

    let view = session.get_view().await?;
    let (invoices_per_mib, key_schema) =
        if options.random_keys { (RANDOM_KEY_INVOICES_PER_MIB, RANDOM_KEY_SCHEMA) } else { (INVOICES_PER_MIB, "") };
    let fill = |db: &Connection| {
        db.execute_batch(&[SCHEMA, key_schema].concat())?;
        post_invoices(db, 0, options.initial_mib * invoices_per_mib)
    };
    let write_set = run_transaction(&database, &view, fill).await?;
    session.commit(view, write_set, Default::default()).await?.await?;

    let totals = Arc::new(Mutex::new(Totals::default()));
    let rule_totals = totals.clone();
    observed_store.set_rule(move |command| {
        rule_totals.lock().count_command(command);
        Delivery::Normal
    });
    let count_gets = || bulk.state.lock().requests.iter().filter(|(operation, _)| *operation == "get").count();
    let (mut commit_time, mut open_time, mut cold_get_count) = (Duration::ZERO, Duration::ZERO, 0);
    let (mut tail_bytes, mut hot_bytes, mut max_object_count, mut max_stored_ratio) = (0, 0, 0, 0f64);
    for step in 1..=options.step_count {
        session.admit_step().await?;
        let view = session.get_view().await?;
        let write_set = run_transaction(&database, &view, |db| post_invoices(db, step, 1)).await?;
        let started_at = Instant::now();
        drop(session.commit(view, write_set, Default::default()).await?);
        commit_time += started_at.elapsed();
        if step % options.steps_per_ms == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if step % (options.step_count / SAMPLE_COUNT).max(1) != 0 {
            continue;
        }
        session.cleanup().await?;
        let Reply::Status(status) = store.query(session.uid().shard(), Query::GetSession(id.clone())).await? else {
            return Err("shard did not reply with a status".into());
        };
        let objects = status.manifest.packs.iter().filter(|pack| pack.tier == Tier::Bulk);
        let stored_page_count: u32 = objects.clone().map(|pack| pack.page_count).sum();
        max_object_count = max_object_count.max(objects.count());
        max_stored_ratio = max_stored_ratio.max(f64::from(stored_page_count) / f64::from(status.state.page_count));
        (tail_bytes, hot_bytes) = (tail_bytes + status.tail_bytes, hot_bytes + status.hot_bytes);

        // A pin loads the same image as an open, without ending the epoch.
        let (pin, _) = pages.create_pin(id.clone(), Duration::from_secs(60)).await?;
        let (cold_server, get_count, started_at) = (start_server()?, count_gets(), Instant::now());
        run_transaction(&database, &cold_server.open_pin(&id, pin).await?, |db| post_invoices(db, 1 << 40 | step, 1))
            .await?;
        open_time += started_at.elapsed();
        cold_get_count += count_gets() - get_count;
        pages.release_pin(pin).await?;
    }

    let problems = session.verify().await?.problems;
    if !problems.is_empty() {
        return Err(format!("verification failed: {problems:?}").into());
    }
    println!("final size: {} MiB", session.get_state().size_bytes() >> 20);
    totals.lock().print_report(options.step_count);
    println!("commit call, store included: {:.1?}", commit_time.div_f64(options.step_count as f64));
    println!("mean tail: {} KiB, mean hot: {} KiB", tail_bytes / SAMPLE_COUNT / 1024, hot_bytes / SAMPLE_COUNT / 1024);
    println!("most objects: {max_object_count}, most stored pages per page: {max_stored_ratio:.2}");
    let (open_time, get_count) = (open_time / SAMPLE_COUNT as u32, cold_get_count as f64 / SAMPLE_COUNT as f64);
    println!("cold open and first step: {open_time:.1?}, {get_count:.1} GETs");
    Ok(())
}
