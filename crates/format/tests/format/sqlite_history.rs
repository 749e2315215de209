//! Page deltas of random SQLite histories, with every kind of page that the file format has.

use std::collections::BTreeMap;

use quirelog_format::{Page, PageDelta, PageNumber, PageWrite, apply_deltas, encode_deltas, split_deltas};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rusqlite::{Connection, MAIN_DB};

const STEP_COUNT: usize = 300;
const SCHEMA: &str =
    "CREATE TABLE entry(id INTEGER PRIMARY KEY, amount, note); CREATE INDEX by_amount ON entry(amount);
    CREATE INDEX by_note ON entry(note); CREATE TABLE account(name PRIMARY KEY, note) WITHOUT ROWID";

fn create_database(page_size: usize, random: &mut ChaCha8Rng) -> Connection {
    let mut db = Connection::open_in_memory().unwrap();
    let auto_vacuum = random.random_range(0..3);
    db.execute_batch(&format!(
        "PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum}; PRAGMA user_version = 1"
    ))
    .unwrap();
    // SQL cannot set the reserved bytes of a page. They precede the empty content area of page 1.
    let (mut file, reserved_bytes) =
        (db.serialize(MAIN_DB).unwrap().to_vec(), [0, 0, 7, 32][random.random_range(0..4)]);
    file[20] = reserved_bytes as u8;
    file[105..107].copy_from_slice(&((page_size - reserved_bytes) as u16).to_be_bytes());
    db.deserialize_read_exact(MAIN_DB, &file[..], file.len(), false).unwrap();
    let secure_delete = ["OFF", "ON", "FAST"][random.random_range(0..3)];
    db.execute_batch(&format!("PRAGMA secure_delete = {secure_delete}; {SCHEMA}")).unwrap();
    db
}

fn generate_sql(page_size: usize, random: &mut ChaCha8Rng) -> String {
    let (key, amount) = (random.random_range(0..2_000), random.random_range(-500..70_000));
    let max_bytes = [8, 8, 60, page_size / 3, 3 * page_size][random.random_range(0..5)];
    let size_bytes = random.random_range(0..max_bytes);
    let note = match random.random_range(0..4) {
        0 => format!("zeroblob({size_bytes})"),
        1 => format!("printf('%.{size_bytes}c', 'x')"),
        2 => format!("'invoice {key} of customer {amount}'"),
        _ => {
            let digits: String = (0..size_bytes.div_ceil(8)).map(|_| format!("{:016x}", random.next_u64())).collect();
            format!("x'{digits}'")
        }
    };
    match random.random_range(0..100) {
        0..25 => format!("INSERT INTO entry(amount, note) VALUES ({amount}, {note})"),
        25..40 => format!("REPLACE INTO entry VALUES ({key}, {amount}, {note})"),
        40..55 => format!("REPLACE INTO account VALUES ('account {key}', {note})"),
        55..60 => format!(
            "WITH RECURSIVE n(value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM n LIMIT {page_size} / 40)
            INSERT INTO entry(amount, note) SELECT value * {amount} % 9973, value FROM n"
        ),
        60..70 => format!("UPDATE entry SET amount = amount + 1 WHERE id = {key} % 100"),
        70..80 => format!("UPDATE entry SET note = {note} WHERE id BETWEEN {key} % 200 AND {key} % 200 + 2"),
        80..90 => format!("DELETE FROM entry WHERE id BETWEEN {key} AND {key} + 200 AND id % 3 = {key} % 3"),
        90..95 => format!("DELETE FROM account WHERE name BETWEEN 'account {key}' AND 'account {}'", key + 99),
        95..97 => "PRAGMA incremental_vacuum".to_owned(),
        97 => "DELETE FROM entry".to_owned(),
        _ => "VACUUM".to_owned(),
    }
}

fn read_pages(db: &mut Connection, page_size: usize) -> Vec<Page> {
    let file = db.serialize(MAIN_DB).unwrap();
    (1..).zip(file.chunks(page_size)).map(|(number, bytes)| Page::copy_from_slice(PageNumber(number), bytes)).collect()
}

/// Applies each delta to its base, and all deltas of a page as one chain. Returns the number of deltas.
fn check_history(seed: u64) -> usize {
    let (mut random, page_size) = (ChaCha8Rng::seed_from_u64(seed), 512 << (seed % 8));
    let mut db = create_database(page_size, &mut random);
    let (mut pages, mut chains) = (Vec::<Page>::new(), BTreeMap::<_, Vec<PageDelta>>::new());
    for step_index in 0..STEP_COUNT {
        db.execute_batch(&generate_sql(page_size, &mut random)).unwrap();
        let old_pages = std::mem::replace(&mut pages, read_pages(&mut db, page_size));
        let create_write =
            |(index, page): (usize, &Page)| PageWrite { before: old_pages.get(index).cloned(), after: page.clone() };
        let mut writes: Vec<_> = pages.iter().enumerate().map(create_write).collect();
        writes.retain(|write| write.before.as_ref() != Some(&write.after));
        let deltas = split_deltas(&encode_deltas(&writes), page_size as u32).unwrap();
        assert_eq!(deltas.len(), writes.len());
        for (delta, write) in deltas.into_iter().zip(writes) {
            assert!(delta.apply(write.before.as_ref()) == Ok(write.after), "seed {seed}, step {step_index}");
            chains.entry(delta.number()).or_default().push(delta);
        }
    }
    assert_eq!(db.query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0)).unwrap(), "ok");
    for page in pages {
        assert!(
            apply_deltas(None, &chains[&page.number()]).as_ref() == Ok(&page),
            "seed {seed}, page {}",
            page.number()
        );
    }
    chains.values().map(Vec::len).sum()
}

/// `QUIRELOG_SEED_COUNT` lengthens the search.
#[test]
fn deltas_reproduce_random_sqlite_histories_at_every_page_size() {
    let seed_count = std::env::var("QUIRELOG_SEED_COUNT").map_or(16, |count| count.parse().unwrap());
    let delta_count: usize = (0..seed_count).map(check_history).sum();
    println!("delta_count is {delta_count}");
    assert!(delta_count > seed_count as usize * STEP_COUNT);
}
