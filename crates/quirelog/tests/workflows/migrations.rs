//! Schema migrations, across crashes, deployments and rollbacks.

use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine, TestRequest};
use quirelog::workflow::{Status, WaitKind};
use quirelog::{App, Context, Migration};
use serde_json::{Value, json};

use crate::fixtures::*;

const MIGRATIONS: [&str; 3] = [
    "CREATE TABLE events(event TEXT); INSERT INTO events VALUES ('migration 1')",
    "INSERT INTO events VALUES ('migration 2'); CREATE UNIQUE INDEX events_by_text ON events(event)",
    "INSERT INTO events VALUES ('migration 3')",
];

async fn close_month(context: Context, (): ()) -> quirelog::Result<()> {
    post_event(&context, "lock").await?;
    context.sleep("period", DAY).await?;
    post_event(&context, "close").await.map(drop)
}

fn create_app(migration_count: u32) -> App {
    let add_migration = |app: App, (version, sql)| app.migration(version, Migration::from_sql(sql));
    (1..=migration_count).zip(MIGRATIONS).fold(App::new().workflow("main", close_month), add_migration)
}

async fn send_sql(engine: &mut TestEngine, route: &str, query: &str, key: &str, sql: &str) -> Result<Value> {
    let (body, idempotency_key) = (json!({"statements": [{"sql": sql}]}).to_string(), Some(key));
    engine.send_request(SESSION, TestRequest { method: "POST", segments: &[route], query, idempotency_key, body }).await
}

async fn get_wait_kind(engine: &mut TestEngine) -> Result<WaitKind> {
    Ok(engine.get_workflow(SESSION, ID).await?.waiting_for[0].kind)
}

#[tokio::test]
async fn each_migration_commits_once_before_the_next_step_of_a_new_or_sleeping_session() {
    let scenario = async |engine: &mut TestEngine| {
        start_main(engine).await?;
        engine.run_until_idle().await?;
        engine.deploy(create_app(3));
        engine.advance_clock(DAY).await?;
        assert_eq!(read_events(engine, SESSION).await?, ["migration 1", "lock", "migration 2", "migration 3", "close"]);
        engine.execute("new", &["INSERT INTO events VALUES ('first')"]).await?;
        assert_eq!(read_events(engine, "new").await?, ["migration 1", "migration 2", "migration 3", "first"]);
        Ok(())
    };
    check_with_crashes(|| create_app(1), scenario).await;
}

#[tokio::test]
async fn failed_migration_holds_back_the_session_until_its_data_is_repaired() -> Result<()> {
    let mut engine = TestEngine::start(create_app(1)).await?;
    start_main(&mut engine).await?;
    engine.run_until_idle().await?;
    let duplicate = "INSERT INTO events VALUES ('lock')";
    let first_reply = send_sql(&mut engine, "transactions", "", "duplicate", duplicate).await?;
    engine.deploy(create_app(3));
    engine.advance_clock(DAY).await?;

    assert_eq!(get_wait_kind(&mut engine).await?, WaitKind::Migration);
    assert_eq!(get_error_message(&mut engine).await?, "migration 2 failed: UNIQUE constraint failed: events.event");
    for route in ["transactions", "query"] {
        assert_eq!(
            get_error_code(send_sql(&mut engine, route, "", "new", "SELECT 1").await),
            ErrorCode::MigrationFailed
        );
    }
    assert_eq!(get_error_code(call_route(&mut engine, "POST", &["migrate"], "").await), ErrorCode::MigrationFailed);
    assert_eq!(send_sql(&mut engine, "transactions", "", "duplicate", duplicate).await?, first_reply);
    let state = send_sql(
        &mut engine,
        "query",
        "migrate=false",
        "read",
        "SELECT version, count(*) FROM quirelog_schema, events",
    );
    assert_eq!(state.await?["results"][0]["rows"], json!([[1, 3]]));

    send_sql(&mut engine, "transactions", "migrate=false", "repair", "DELETE FROM events WHERE rowid = 3").await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(
        read_events(&mut engine, SESSION).await?,
        ["migration 1", "lock", "migration 2", "migration 3", "close"]
    );
    let reply = call_route(&mut engine, "POST", &["migrate"], "").await?;
    let status = call_route(&mut engine, "GET", &[], "").await?;
    let [lsn, epoch] = ["lsn", "epoch"].map(|field| status[field].as_u64().unwrap());
    assert_eq!(reply, json!({"schema_version": 3, "lsn": lsn, "epoch": epoch}));
    Ok(())
}

#[tokio::test]
async fn panic_or_forbidden_statement_fails_the_migration_with_its_cause() -> Result<()> {
    let panic = Migration::new(|db| insert_event(db, "lost").map(|_| panic!("in the migration")));
    for (migration, expected_cause) in
        [(panic, "panicked: in the migration"), (Migration::from_sql("BEGIN"), "not authorized")]
    {
        let mut engine = TestEngine::start(create_app(1).migration(2, migration)).await?;
        let message = engine.execute(SESSION, &["SELECT 1"]).await.unwrap_err().to_string();
        assert!(message.starts_with("migration 2 failed: ") && message.contains(expected_cause), "{message}");
        engine.deploy(create_app(2));
        assert_eq!(read_events(&mut engine, SESSION).await?, ["migration 1", "migration 2"]);
    }
    Ok(())
}

#[tokio::test]
async fn previous_release_runs_on_a_newer_schema_unless_a_migration_is_breaking() -> Result<()> {
    let create_breaking_app = || {
        let app = create_app(2).migration(3, Migration::from_sql(MIGRATIONS[2]).mark_breaking());
        app.migration(4, Migration::from_sql(""))
    };
    let mut engine = TestEngine::start(create_app(2)).await?;
    engine.execute(SESSION, &["SELECT 1"]).await?;
    engine.deploy(create_app(1));
    start_main(&mut engine).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["migration 1", "migration 2", "lock"]);

    engine.deploy(create_breaking_app());
    engine.execute(SESSION, &["SELECT 1"]).await?;
    engine.deploy(create_app(2));
    engine.advance_clock(DAY).await?;
    assert_eq!(get_wait_kind(&mut engine).await?, WaitKind::Code);
    assert_eq!(get_error_code(engine.execute(SESSION, &["DELETE FROM events"]).await), ErrorCode::Unavailable);

    engine.deploy(create_app(3));
    engine.advance_clock(DAY).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Completed);
    assert_eq!(
        read_events(&mut engine, SESSION).await?,
        ["migration 1", "migration 2", "lock", "migration 3", "close"]
    );
    Ok(())
}

#[tokio::test]
async fn release_without_migrations_obeys_a_breaking_one() -> Result<()> {
    let create_breaking_app = || create_app(0).migration(1, Migration::from_sql(MIGRATIONS[0]).mark_breaking());
    let mut engine = TestEngine::start(create_breaking_app()).await?;
    start_main(&mut engine).await?;
    engine.run_until_idle().await?;
    engine.deploy(create_app(0));
    engine.advance_clock(DAY).await?;
    assert_eq!(get_wait_kind(&mut engine).await?, WaitKind::Code);
    for route in ["transactions", "query"] {
        assert_eq!(get_error_code(send_sql(&mut engine, route, "", "new", "SELECT 1").await), ErrorCode::Unavailable);
    }

    engine.deploy(create_breaking_app());
    engine.advance_clock(DAY).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["migration 1", "lock", "close"]);
    Ok(())
}

#[test]
#[should_panic(expected = "migration 3 is out of order: expected 2")]
fn gap_in_the_numbers_is_refused() {
    create_app(1).migration(3, Migration::from_sql(""));
}
