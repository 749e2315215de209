//! The SQL of a test ledger.
//!
//! Every step increments `head.sequence` and appends its id to `entries`, so the final database states the order of
//! the steps. Everything that a step writes depends on `head.digest`, and so on all earlier steps.

use quirelog_client::Statement;
use serde::Serialize;

/// A document takes about one page, so rewriting this many exceeds one commit record and is staged as packs.
pub const LARGE_DOCUMENT_COUNT: u32 = 360;
pub const SMALL_DOCUMENT_COUNT: u32 = 24;

/// Together, these return all deterministic contents of a ledger.
pub const CONTENT_QUERIES: [&str; 5] = [
    "SELECT * FROM head",
    "SELECT * FROM noise",
    "SELECT sequence, step_id FROM entries ORDER BY sequence",
    "SELECT * FROM accounts ORDER BY id",
    "SELECT * FROM documents ORDER BY id",
];

#[derive(Clone, Debug, Serialize)]
pub struct Step {
    /// Also the idempotency key, if the step has one.
    pub id: String,
    pub seed: u32,
    pub kind: StepKind,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub enum StepKind {
    WriteDocuments {
        first_id: u32,
        count: u32,
    },
    DeleteDocuments {
        first_id: u32,
    },
    /// Its last statement fails, so the earlier ones must leave no trace.
    ViolateConstraint,
}

impl Step {
    pub fn build_statements(&self) -> Vec<Statement> {
        let last_statement = match self.kind {
            StepKind::WriteDocuments { first_id, count } => Statement::new(
                "WITH RECURSIVE ids(id) AS (SELECT ?1 UNION ALL SELECT id + 1 FROM ids WHERE id + 1 < ?1 + ?2)
                 INSERT OR REPLACE INTO documents SELECT id, sequence, CAST(substr((SELECT bytes FROM noise),
                 1 + (digest + id * 977) % 50000, 2500 + (digest + id * 31) % 2000) AS TEXT) FROM ids, head",
            )
            .bind(first_id)
            .bind(count),
            StepKind::DeleteDocuments { first_id } => {
                Statement::new("DELETE FROM documents WHERE id >= ?").bind(first_id)
            }
            StepKind::ViolateConstraint => Statement::new("INSERT OR ROLLBACK INTO accounts VALUES (0, 0)"),
        };
        vec![
            Statement::new(
                "UPDATE head SET sequence = sequence + 1, digest = (digest * 48271 + ?) % 2147483647
                 RETURNING sequence, digest",
            )
            .bind(self.seed),
            Statement::new("INSERT INTO entries SELECT sequence, ?, round(unixepoch('subsec') * 1000) FROM head")
                .bind(&*self.id),
            Statement::new(
                "UPDATE accounts SET balance = balance + (SELECT digest % 1000 FROM head) WHERE id = ? % 16
                 RETURNING balance",
            )
            .bind(self.seed),
            last_statement,
        ]
    }
}

/// A request that observes one state of a ledger. Its first result is that state's sequence.
#[derive(Clone, Debug, Serialize)]
pub enum Probe {
    Summary,
    /// Reads both ends of every document.
    Scan,
    /// A step on a copy of the ledger, which must not affect the original.
    StepOnCopy(Step),
}

impl Probe {
    pub fn build_statements(&self) -> Vec<Statement> {
        let mut statements = vec![
            Statement::new("SELECT sequence, digest FROM head"),
            Statement::new("SELECT sequence, step_id FROM entries ORDER BY sequence DESC LIMIT 1"),
            Statement::new("SELECT sum(balance * (id + 1)) FROM accounts"),
        ];
        match self {
            Self::Summary => {}
            Self::Scan => statements.push(Statement::new(
                "SELECT count(*), sum(version * (id + 1)), sum(length(body)),
                 sum(CAST(substr(body, 1, 9) AS INTEGER) + CAST(substr(body, -9) AS INTEGER)) FROM documents",
            )),
            Self::StepOnCopy(step) => statements.extend(step.build_statements()),
        }
        statements
    }
}

/// Creates a ledger at sequence 0. `entries.step_id` is not unique, so that a repeated step is recorded, not refused.
pub fn build_schema() -> Vec<Statement> {
    [
        "CREATE TABLE head AS SELECT 0 AS sequence, 1 AS digest",
        "CREATE TABLE entries(sequence INTEGER PRIMARY KEY, step_id TEXT, applied_at_ms INTEGER)",
        "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER)",
        "CREATE TABLE documents(id INTEGER PRIMARY KEY, version INTEGER, body TEXT)",
        "CREATE INDEX documents_by_version ON documents(version)",
        "WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 15)
         INSERT INTO accounts SELECT id, 0 FROM ids",
        "CREATE TABLE noise AS WITH RECURSIVE numbers(number) AS
         (SELECT 1 UNION ALL SELECT number * 48271 % 2147483647 FROM numbers LIMIT 6000)
         SELECT CAST(group_concat(number, '') AS BLOB) AS bytes FROM numbers",
    ]
    .map(Statement::new)
    .into()
}
