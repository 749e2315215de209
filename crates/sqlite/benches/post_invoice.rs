//! Times the post-invoice step on in-memory databases: `cargo bench -p quirelog-sqlite`.
//!
//! A step runs the statements of `quirelog-bench post-invoice` and of the engine's journal. The "bare SQLite" cases are
//! the floor: the same statements on `:memory:` connections. In the others the time covers `Database::write`, write set
//! included, but not applying the write set.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource, WrittenPages};
use quirelog_sqlite::rusqlite::{self, Connection, params};
use quirelog_sqlite::{ConnectionPool, Database, Limits, PoolOptions, Transaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: quirelog_allocator::Allocator = quirelog_allocator::Allocator;

const LEDGER_COUNT: usize = 50_000;
/// The ledgers of one serving process of sixty.
const PROCESS_LEDGER_COUNT: usize = 833;
const STEPS_PER_THREAD: usize = 150_000;
const SCHEMA: &str = "
    CREATE TABLE _quirelog_journal (lsn INTEGER PRIMARY KEY, committed_at_ms, kind, name, request_hash, reply);
    CREATE TABLE _quirelog_keys (position INTEGER, lsn INTEGER, PRIMARY KEY (position, lsn)) WITHOUT ROWID;
    CREATE TABLE invoice (id INTEGER PRIMARY KEY, customer_id INTEGER NOT NULL, amount INTEGER NOT NULL);
    CREATE INDEX invoice_by_customer ON invoice (customer_id);
    CREATE TABLE posting (account_id INTEGER NOT NULL, invoice_id INTEGER NOT NULL, amount INTEGER NOT NULL);
    CREATE INDEX posting_by_account ON posting (account_id);
    CREATE TABLE account (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL DEFAULT 0);
    INSERT INTO account (id) VALUES (1), (2), (3);";

/// How the ledgers of a case came to be.
#[derive(Clone, Copy, Default)]
struct History {
    /// Tables that a migration added, each with an index and a few rows.
    table_count: usize,
    /// Whether each ledger had another size at that migration, which gives it its own root pages.
    has_own_root_pages: bool,
    is_analyzed: bool,
    /// Whether each posting refers to its account and its invoice.
    has_foreign_keys: bool,
}

impl History {
    fn build_sql(self, ledger_index: usize) -> String {
        let mut sql = SCHEMA.to_owned();
        if self.has_foreign_keys {
            for parent in ["account", "invoice"] {
                sql = sql.replace(&format!("{parent}_id INTEGER"), &format!("{parent}_id INTEGER REFERENCES {parent}"));
            }
        }
        if self.has_own_root_pages {
            let sizes_bytes = [ledger_index % 29, ledger_index / 29].map(|page_count| 4096 * page_count);
            for (index, size_bytes) in sizes_bytes.into_iter().enumerate() {
                sql += &format!(
                    "CREATE TABLE document{index} (body); INSERT INTO document{index} VALUES (zeroblob({size_bytes}));"
                );
            }
        }
        for index in 0..self.table_count {
            sql += &format!(
                "CREATE TABLE record{index} (id INTEGER PRIMARY KEY, account_id INTEGER NOT NULL, amount INTEGER,
                     currency TEXT NOT NULL DEFAULT 'EUR', memo TEXT, created_at INTEGER, updated_at INTEGER, status TEXT);
                 CREATE INDEX record{index}_by_account ON record{index} (account_id, created_at);
                 INSERT INTO record{index} (account_id) SELECT a.id * b.id * c.id FROM account a, account b, account c;"
            );
        }
        sql
    }
}

struct Invoice {
    id: i64,
    key: String,
    customer_id: i64,
    postings: [i64; 3],
}

impl Invoice {
    fn generate(id: usize, random: &mut ChaCha8Rng) -> Self {
        let net_amount = random.random_range(100..100_000_i64);
        Self {
            id: id as i64,
            key: format!("{:036x}", random.random::<u128>()),
            customer_id: random.random_range(1..=200),
            postings: [net_amount + net_amount / 5, -net_amount, -net_amount / 5],
        }
    }

    fn check_key(&self, connection: &Connection) -> rusqlite::Result<()> {
        let sql = "SELECT lsn, request_hash, reply FROM _quirelog_keys CROSS JOIN _quirelog_journal USING (lsn) \
                   WHERE position = ? AND name = ?";
        assert!(!connection.prepare_cached(sql)?.exists(params![self.id, self.key])?);
        Ok(())
    }

    fn post(&self, connection: &Connection) -> rusqlite::Result<()> {
        let [gross, revenue, tax] = self.postings;
        connection.prepare_cached("INSERT INTO invoice VALUES (?, ?, ?)")?.execute([
            self.id,
            self.customer_id,
            gross,
        ])?;
        connection
            .prepare_cached("INSERT INTO posting VALUES (1, ?1, ?2), (2, ?1, ?3), (3, ?1, ?4)")?
            .execute([self.id, gross, revenue, tax])?;
        for (account_id, amount) in (1..).zip(self.postings) {
            let sql = "UPDATE account SET balance = balance + ? WHERE id = ?";
            connection.prepare_cached(sql)?.execute([amount, account_id])?;
        }
        Ok(())
    }

    fn append_journal(&self, connection: &Connection) -> rusqlite::Result<()> {
        let sql = "INSERT INTO _quirelog_journal VALUES (?1, ?1 << 22, 'transaction', ?2, ?1 << 44, ?3)";
        connection.prepare_cached(sql)?.execute(params![self.id, self.key, [1_u8; 21]])?;
        connection.prepare_cached("INSERT INTO _quirelog_keys VALUES (?1, ?1)")?.execute([self.id]).map(drop)
    }
}

#[derive(Default)]
struct MemorySource(RwLock<(DatabaseState, Vec<Page>)>);

impl PageSource for MemorySource {
    fn state(&self) -> DatabaseState {
        self.0.read().0
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        Ok(self.0.read().1[number.0 as usize - 1].clone())
    }
}

struct Ledger {
    database: Database,
    source: Arc<MemorySource>,
    expected_receivable: i64,
}

impl Ledger {
    /// Returns the duration of the transaction and the number of pages that it changed.
    fn write(&self, body: impl FnOnce(&mut Transaction) -> rusqlite::Result<()>) -> (Duration, usize) {
        let limits = Limits { inline_budget: Some(Duration::from_secs(10)), ..Limits::default() };
        let started_at = Instant::now();
        let write_set = self.database.write(self.source.clone(), &limits, body).unwrap().1.unwrap();
        let duration = started_at.elapsed();

        let (state, pages) = &mut *self.source.0.write();
        (state.page_size, state.page_count, state.checksum) =
            (write_set.page_size, write_set.page_count, write_set.checksum);
        let WrittenPages::Memory(writes) = write_set.pages else { panic!("a step spilled") };
        let changed_page_count = writes.len();
        for write in writes {
            match pages.get_mut(write.after.number().0 as usize - 1) {
                Some(page) => *page = write.after,
                None => pages.push(write.after),
            }
        }
        (duration, changed_page_count)
    }

    fn post_invoice(&mut self, invoice: &Invoice) -> (Duration, usize) {
        self.expected_receivable += invoice.postings[0];
        self.write(|transaction| {
            invoice.check_key(transaction.get_engine_connection())?;
            transaction.user_or_abort(|connection| invoice.post(connection))?;
            invoice.append_journal(transaction.get_engine_connection())
        })
    }

    fn check_balance(&self) {
        let sql = "SELECT balance FROM account WHERE id = 1";
        let read_balance =
            |transaction: &mut Transaction| transaction.get_engine_connection().query_row(sql, [], |row| row.get(0));
        let balance: i64 = self.database.read(self.source.clone(), &Limits::default(), read_balance).unwrap();
        assert_eq!(balance, self.expected_receivable);
    }
}

/// Returns the mean microseconds per creation and per step, and the mean changed pages per step.
fn run_thread(ledger_count: usize, history: History, get_pool: &impl Fn() -> ConnectionPool) -> [f64; 3] {
    let mut ledgers: Vec<_> = (0..ledger_count)
        .map(|_| Ledger { database: get_pool().create_database(), source: Arc::default(), expected_receivable: 0 })
        .collect();
    let create_ledger = |(index, ledger): (usize, &Ledger)| {
        ledger.write(|transaction| transaction.get_engine_connection().execute_batch(&history.build_sql(index))).0
    };
    let creation_time: Duration = ledgers.iter().enumerate().map(create_ledger).sum();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for ledger in &mut ledgers {
        ledger.post_invoice(&Invoice::generate(1, &mut random));
        if history.is_analyzed {
            ledger.write(|transaction| transaction.get_engine_connection().execute_batch("ANALYZE"));
        }
    }
    let (mut step_time, mut page_count) = (Duration::ZERO, 0);
    for id in 2..STEPS_PER_THREAD + 2 {
        let invoice = Invoice::generate(id, &mut random);
        let (duration, changed_page_count) = ledgers[random.random_range(0..ledger_count)].post_invoice(&invoice);
        step_time += duration;
        page_count += changed_page_count;
    }
    ledgers.iter().for_each(Ledger::check_balance);
    let step_count = STEPS_PER_THREAD as f64;
    [
        creation_time.as_secs_f64() * 1e6 / ledger_count as f64,
        step_time.as_secs_f64() * 1e6 / step_count,
        page_count as f64 / step_count,
    ]
}

fn is_selected(name: &str) -> bool {
    std::env::args().skip(1).all(|filter| filter.starts_with('-') || name.contains(&filter))
}

fn run_bare_case(name: &str, ledger_count: usize) -> rusqlite::Result<()> {
    if !is_selected(name) {
        return Ok(());
    }
    let connections = (0..ledger_count).map(|_| Connection::open_in_memory()).collect::<rusqlite::Result<Vec<_>>>()?;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let run_step = |connection: &Connection, invoice: Invoice| {
        let started_at = Instant::now();
        connection.prepare_cached("BEGIN")?.execute([])?;
        invoice.check_key(connection)?;
        invoice.post(connection)?;
        invoice.append_journal(connection)?;
        connection.prepare_cached("COMMIT")?.execute([]).map(|_| started_at.elapsed())
    };
    for connection in &connections {
        connection.execute_batch(SCHEMA)?;
        run_step(connection, Invoice::generate(1, &mut random))?;
    }
    let mut step_time = Duration::ZERO;
    for id in 2..STEPS_PER_THREAD + 2 {
        step_time += run_step(&connections[random.random_range(0..ledger_count)], Invoice::generate(id, &mut random))?;
    }
    println!("{name:<32} {:6.1} us/step", step_time.as_secs_f64() * 1e6 / STEPS_PER_THREAD as f64);
    Ok(())
}

fn run_case(
    name: &str,
    ledger_count: usize,
    thread_count: usize,
    history: History,
    get_pool: impl Fn() -> ConnectionPool + Sync,
) {
    if !is_selected(name) {
        return;
    }
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count)
            .map(|_| scope.spawn(|| run_thread(ledger_count / thread_count, history, &get_pool)))
            .collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let [creation_us, step_us, page_count] =
        [0, 1, 2].map(|index| results.iter().map(|result| result[index]).sum::<f64>() / thread_count as f64);
    println!("{name:<32} {step_us:6.1} us/step {page_count:4.1} pages/step {creation_us:6.0} us/creation");
}

fn main() -> rusqlite::Result<()> {
    let create_pool =
        |max_idle_connections| ConnectionPool::new(PoolOptions { max_idle_connections, ..PoolOptions::default() });
    let (shared_pool, empty_pool) = (ConnectionPool::new(PoolOptions::default()), create_pool(0));
    let history = History::default();
    run_bare_case("bare SQLite, one ledger", 1)?;
    run_bare_case("bare SQLite, rotating", LEDGER_COUNT)?;
    run_case("one ledger", 1, 1, history, || shared_pool.clone());
    run_case("foreign keys", 1, 1, History { has_foreign_keys: true, ..history }, || shared_pool.clone());
    run_case("shared pool, 1 thread", LEDGER_COUNT, 1, history, || shared_pool.clone());
    run_case("shared pool, 8 threads", LEDGER_COUNT, 8, history, || shared_pool.clone());
    run_case("connection per step", LEDGER_COUNT, 1, history, || empty_pool.clone());
    for table_count in [50, 200] {
        for (name, has_own_root_pages, is_analyzed) in
            [("clones", false, false), ("migrated", true, false), ("analyzed", true, true)]
        {
            let history = History { table_count, has_own_root_pages, is_analyzed, ..history };
            let pool = ConnectionPool::new(PoolOptions {
                spill_threshold_bytes: u64::MAX,
                schema_cache_bytes: 1 << 30,
                ..PoolOptions::default()
            });
            run_case(&format!("{table_count} tables, {name}"), PROCESS_LEDGER_COUNT, 1, history, || pool.clone());
            if let size_bytes @ 1.. = pool.get_schema_cache_bytes() {
                println!("{:<32} {:6} MiB of cached schemas", "", size_bytes >> 20);
            }
        }
    }
    // This case needs several GiB. Each `Database` keeps its pool alive.
    run_case("connection per session", LEDGER_COUNT, 1, history, || create_pool(1));
    Ok(())
}
