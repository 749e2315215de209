//! The ledger's tables and the one way to change a balance. Debits are positive, and all postings sum to zero.

use quirelog::rusqlite::Connection;
use quirelog::{Context, Error, Result};
use serde::{Deserialize, Serialize};

const SCHEMA: &str = "
    CREATE TABLE accounts(name TEXT PRIMARY KEY, balance_cents INTEGER NOT NULL DEFAULT 0) STRICT, WITHOUT ROWID;
    INSERT INTO accounts(name) VALUES
        ('cash'), ('receivables'), ('intercompany'), ('equity'), ('retained_earnings'), ('revenue'), ('expenses');
    CREATE TABLE entries(id INTEGER PRIMARY KEY, description TEXT NOT NULL) STRICT;
    CREATE TABLE postings(
        entry_id INTEGER NOT NULL REFERENCES entries,
        account TEXT NOT NULL REFERENCES accounts,
        amount_cents INTEGER NOT NULL
    ) STRICT;
    CREATE TABLE bank_lines(reference TEXT PRIMARY KEY, entry_id INTEGER NOT NULL REFERENCES entries) STRICT;
    CREATE TABLE closes(period TEXT NOT NULL, profit_cents INTEGER NOT NULL, is_reconciled INTEGER NOT NULL) STRICT;
    CREATE TABLE subsidiary_results(ledger TEXT NOT NULL, period TEXT NOT NULL, profit_cents INTEGER NOT NULL) STRICT;";

#[derive(Serialize, Deserialize)]
pub struct Opening {
    pub capital_cents: i64,
}

/// Creates the tables and pays in the capital.
pub async fn open_ledger(context: Context, opening: Opening) -> Result<()> {
    let create_books = |db: &Connection| {
        db.execute_batch(SCHEMA)?;
        post_entry(db, "opening capital", "cash", "equity", opening.capital_cents).map(drop)
    };
    context.transact("create_books", create_books).await
}

/// Moves `amount_cents` from `credit_account` to `debit_account`, and returns the entry's id.
pub fn post_entry(
    db: &Connection,
    description: &str,
    debit_account: &str,
    credit_account: &str,
    amount_cents: i64,
) -> Result<i64> {
    if amount_cents < 0 {
        return Err(Error::new(format!("amount_cents must not be negative, but is {amount_cents}")));
    }
    let entry_id = db.prepare_cached("INSERT INTO entries(description) VALUES (?1)")?.insert([description])?;
    for (account, change_cents) in [(debit_account, amount_cents), (credit_account, -amount_cents)] {
        db.prepare_cached("INSERT INTO postings VALUES (?1, ?2, ?3)")?.execute((entry_id, account, change_cents))?;
        db.prepare_cached("UPDATE accounts SET balance_cents = balance_cents + ?2 WHERE name = ?1")?
            .execute((account, change_cents))?;
    }
    Ok(entry_id)
}

/// Like [`post_entry`], but a negative `amount_cents` moves in the other direction.
pub fn post_signed_entry(
    db: &Connection,
    description: &str,
    debit_account: &str,
    credit_account: &str,
    amount_cents: i64,
) -> Result<i64> {
    match amount_cents {
        0.. => post_entry(db, description, debit_account, credit_account, amount_cents),
        _ => post_entry(db, description, credit_account, debit_account, amount_cents.saturating_neg()),
    }
}

pub fn get_balance_cents(db: &Connection, account: &str) -> Result<i64> {
    Ok(db
        .prepare_cached("SELECT balance_cents FROM accounts WHERE name = ?1")?
        .query_row([account], |row| row.get(0))?)
}
