//! Migrations that are registered with the cluster, on the stock binary.

use futures::future::join_all;
use quirelog_client::{Client, Error, MigrationList, MigrationRegistration, NewMigration, Statement};
use quirelog_testkit::{DevOptions, TestCluster, wait_until};

use crate::fixture::*;

const CREATE_SQL: &str = "CREATE TABLE invoice (cents INTEGER)";
const ADD_SQL: &str = "ALTER TABLE invoice ADD COLUMN currency TEXT";
const VERSION_SQL: &str = "SELECT version FROM quirelog_schema";

fn configure_cluster(options: &mut DevOptions) {
    (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(2));
}

async fn send_registration(
    client: &Client,
    prefix: &str,
    scripts: &[&str],
    replaced_revision: Option<u64>,
) -> Result<MigrationList, Error> {
    let migrations = (1..).zip(scripts).map(|(version, &sql)| NewMigration { version, sql: sql.into() }).collect();
    client.register_migrations(&MigrationRegistration { prefix: prefix.into(), migrations, replaced_revision }).await
}

async fn register_scripts(client: &Client, prefix: &str, scripts: &[&str]) -> Result<MigrationList, Error> {
    send_registration(client, prefix, scripts, None).await
}

#[track_caller]
fn assert_refused(result: Result<MigrationList, Error>, expected_code: &str, expected_message: &str) {
    let error = result.unwrap_err();
    assert!(error.code() == Some(expected_code) && error.to_string().contains(expected_message), "{error:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_process_runs_a_migration_before_the_first_step_after_its_registration() {
    let mut cluster = TestCluster::start(|options| options.servers = 3).await.unwrap();
    let sessions = Vec::from_iter((0..12).map(|index| cluster.client.session(format!("eu/{index}"))));
    let mut scripts = vec![CREATE_SQL.to_owned()];
    for round in 0..10 {
        scripts.push(format!("ALTER TABLE invoice ADD COLUMN field_{round} INTEGER"));
        register_scripts(&cluster.client, "eu/", &Vec::from_iter(scripts.iter().map(String::as_str))).await.unwrap();
        let sql = format!("INSERT INTO invoice (field_{round}) VALUES (1)");
        join_all(sessions.iter().map(|session| execute_sql(session, &sql))).await;
    }
    let other = cluster.client.session("us/1");
    execute_sql(&other, CREATE_SQL).await;
    assert!(other.query(&[Statement::new(VERSION_SQL)]).await.is_err());

    let expected_list = cluster.client.list_migrations().await.unwrap();
    let names = Vec::from_iter(cluster.nodes().iter().map(|node| node.name.clone()));
    cluster.kill_all_nodes().unwrap();
    names.iter().for_each(|name| cluster.start_node(name).unwrap());
    cluster.wait_until_ready().await.unwrap();
    assert_eq!(cluster.client.list_migrations().await.unwrap(), expected_list);
    execute_sql(&cluster.client.session("eu/new"), "INSERT INTO invoice (field_9) VALUES (1)").await;
    assert_eq!(query_value(&sessions[0], "SELECT count(*) FROM invoice").await, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_overlapping_or_failing_migrations_are_refused_and_change_nothing() {
    let cluster = TestCluster::start(configure_cluster).await.unwrap();
    let client = &cluster.client;
    let list = register_scripts(client, "eu/", &[CREATE_SQL, "-- a\nSELECT 1"]).await.unwrap();
    for unchanged in [&[CREATE_SQL][..], &[], &[CREATE_SQL, "-- a\r\nSELECT 1\r\n"]] {
        assert_eq!(register_scripts(client, "eu/", unchanged).await.unwrap(), list);
    }
    assert_refused(register_scripts(client, "eu/", &[CREATE_SQL, ADD_SQL]).await, "migration_conflict", "migration 2");
    for prefix in ["", "eu", "eu/de/"] {
        assert_refused(register_scripts(client, prefix, &[CREATE_SQL]).await, "migration_conflict", "overlaps \"eu/\"");
    }
    for sql in
        ["CREATE TABEL a (b)", CREATE_SQL, "ATTACH 'other.db' AS other", "COMMIT", "CREATE TABLE quirelog_schema (a)"]
    {
        let result = register_scripts(client, "us/", &[&format!("{CREATE_SQL}; DROP VIEW IF EXISTS a"), sql]).await;
        assert_refused(result, "invalid_request", "migration 2 fails on an empty database");
    }
    let long_sql = format!("-- {}", "a".repeat(2 << 20));
    assert_refused(register_scripts(client, "us/", &[&long_sql]).await, "limit_exceeded", "over the limit");
    let migrations = vec![NewMigration { version: 2, sql: CREATE_SQL.into() }];
    let registration = MigrationRegistration { prefix: "us/".into(), migrations, replaced_revision: None };
    assert_refused(client.register_migrations(&registration).await, "invalid_request", "expected migration 1");
    assert_eq!(client.list_migrations().await.unwrap(), list);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_several_concurrent_versions_is_registered_and_other_prefixes_are_kept() {
    let cluster = TestCluster::start(|options| options.servers = 3).await.unwrap();
    let register = async |index: usize| {
        let client = Client::new([&cluster.find_node(&format!("server-{}", index % 3)).unwrap().url]).unwrap();
        register_scripts(&client, &format!("own-{index}/"), &[CREATE_SQL]).await.unwrap();
        register_scripts(&client, "shared/", &[&format!("CREATE TABLE table_{index} (a)")]).await.is_ok()
    };
    let results = join_all((0..9).map(register)).await;
    let winners = Vec::from_iter((0..9).filter(|&index| results[index]));
    assert_eq!(winners.len(), 1);
    execute_sql(&cluster.client.session("shared/a"), &format!("INSERT INTO table_{} VALUES (1)", winners[0])).await;
    assert_eq!(cluster.client.list_migrations().await.unwrap().migrations.len(), 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_repairs_an_open_session_in_which_the_migration_failed() {
    let cluster = TestCluster::start(configure_cluster).await.unwrap();
    let (client, session) = (&cluster.client, cluster.client.session("acme"));
    let first_list = register_scripts(client, "", &[CREATE_SQL]).await.unwrap();
    execute_sql(&session, "INSERT INTO invoice VALUES (1), (1)").await;
    let list = register_scripts(client, "", &[CREATE_SQL, "CREATE UNIQUE INDEX a ON invoice (cents)"]).await.unwrap();
    let error = session.query(&[Statement::new(VERSION_SQL)]).await.unwrap_err();
    assert_eq!(error.code(), Some("migration_failed"));

    let corrected = [CREATE_SQL, "CREATE INDEX a ON invoice (cents)"];
    let result = send_registration(client, "", &corrected, Some(first_list.revision)).await;
    assert_refused(result, "precondition_failed", "replaced_revision");
    let new_list = send_registration(client, "", &corrected, Some(list.revision)).await.unwrap();
    assert_eq!(send_registration(client, "", &corrected, Some(list.revision)).await.unwrap(), new_list);
    assert_eq!(query_value(&session, VERSION_SQL).await, 2);

    assert_eq!(send_registration(client, "", &[], Some(new_list.revision)).await.unwrap().migrations, []);
    execute_sql(&client.session("new"), CREATE_SQL).await;
    assert_eq!(query_value(&session, "SELECT count(*) FROM invoice").await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_registers_the_migrations_of_its_cut() {
    let configure = |options: &mut DevOptions| {
        TestCluster::enable_backup(options);
        configure_cluster(options);
    };
    let source = TestCluster::start(configure).await.unwrap();
    register_scripts(&source.client, "", &[CREATE_SQL]).await.unwrap();
    execute_sql(&source.client.session("idle"), "INSERT INTO invoice VALUES (1)").await;
    source.wait_for_backup().await;
    let earlier_time = source.wait_for_backup().await;
    source.wait_for_backup().await;
    register_scripts(&source.client, "", &[CREATE_SQL, ADD_SQL]).await.unwrap();
    source.wait_for_backup().await;
    let later_time = source.wait_for_backup().await;
    let source_id = source.client.get_cluster().await.unwrap()["cluster_id"].as_str().unwrap().to_owned();
    for (time, expected_version) in [(earlier_time, 1), (later_time, 2)] {
        let target = source.start_neighbor(configure).await.unwrap();
        let arguments = ["restore", &target.get_stores_option().unwrap(), "--at", &time, "--source", &source_id];
        let output = source.run_backup_command(&arguments).await.unwrap();
        assert!(output.status.success(), "{output:?}");
        let is_registered = |list: &MigrationList| list.revision > 0;
        wait_until("the map has arrived", async || target.client.list_migrations().await.ok().filter(is_registered))
            .await;
        assert_eq!(query_value(&target.client.session("idle"), VERSION_SQL).await, expected_version);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn script_has_the_rules_of_statements() {
    let cluster = TestCluster::start(configure_cluster).await.unwrap();
    for (sql, expected_message) in [
        ("UPDATE invoice SET cents = :cents", "parameter :cents has no value"),
        ("UPDATE invoice SET cents = 0\0 WHERE rowid = 1", "NUL character"),
        ("-- Convert to cents\rUPDATE invoice SET cents = cents * 100;\r", "lines end with CR alone"),
        ("SELECT json(column1) FROM (VALUES ('1'), ('{'))", "malformed JSON"),
    ] {
        assert_refused(
            register_scripts(&cluster.client, "", &[CREATE_SQL, sql]).await,
            "invalid_request",
            expected_message,
        );
    }
}
