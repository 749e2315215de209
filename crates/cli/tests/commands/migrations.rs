use quirelog_testkit::TestCluster;

use crate::cli::{Cli, start_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn directory_is_applied_to_its_prefix_and_all_of_its_sessions_are_migrated() {
    let (cluster, cli) = start_cluster(1).await;
    let directory = cluster.directory().join("migrations");
    std::fs::create_dir(&directory).unwrap();
    let write_file = |name: &str, sql: &str| std::fs::write(directory.join(name), sql).unwrap();
    let apply = ["migrations", "apply", "migrations", "--prefix=eu/"];
    write_file("0000_create.sql", "CREATE TABLE a (b);\n--> statement-breakpoint\nCREATE INDEX c ON a (b);");
    assert_eq!(cli.expect_text(&apply), "the prefix \"eu/\" has 1 migrations");
    cli.expect_text(&["sql", "eu/1", "INSERT INTO a VALUES (1)"]);
    cli.expect_text(&["sql", "us/1", "CREATE TABLE a (b)"]);

    let migrate_all = ["session", "migrate-all", "--progress-file=progress"];
    assert_eq!(cli.expect_json(&migrate_all)["migrated_count"], 2);
    write_file("0001_add.sql", "ALTER TABLE a ADD COLUMN d");
    cli.expect_text(&apply);
    assert_eq!(cli.expect_json(&migrate_all)["migrated_count"], 1);
    assert_eq!(cli.expect_text(&["sql", "eu/1", "--no-migrate", "SELECT count(d) AS n FROM a"]), "n\n0");

    write_file("0001_add.sql", "ALTER TABLE a ADD COLUMN e");
    cli.expect_error(&apply, "migration 2 of the prefix \"eu/\" is registered with the checksum");
    cli.expect_text(&[&apply[..], &["--replace"]].concat());
    cli.expect_text(&["sql", "eu/2", "INSERT INTO a (e) VALUES (1)"]);
    assert_eq!(cli.expect_text(&["migrations", "list"]).lines().count(), 3);
    assert_eq!(cli.expect_text(&["migrations", "remove", "eu/"]), "the prefix \"eu/\" has 0 migrations");
}

#[tokio::test(flavor = "multi_thread")]
async fn progress_file_skips_no_session_whose_migration_a_restore_has_undone() {
    let cluster = TestCluster::start(TestCluster::enable_backup).await.unwrap();
    let cli = Cli::new(cluster.directory()).with_variable("QUIRELOG_URL", &cluster.find_node("server-0").unwrap().url);
    let cli = cli.with_variable("QUIRELOG_RETRY_TIMEOUT", "60s");
    cluster.wait_for_backup().await;
    cli.expect_text(&["sql", "acme", "CREATE TABLE a (b)"]);
    let directory = cluster.directory().join("migrations");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("1.sql"), "CREATE TABLE c (d)").unwrap();
    cli.expect_text(&["migrations", "apply", "migrations"]);
    let migrate_all = ["session", "migrate-all", "--progress-file=progress"];
    assert_eq!(cli.expect_json(&migrate_all)["migrated_count"], 1);
    cluster.wait_for_backup().await;
    cli.expect_text(&["session", "restore", "acme", "--lsn=1"]);
    cli.expect_text(&migrate_all);
    let tables =
        cli.expect_text(&["sql", "acme", "--no-migrate", "SELECT count(*) AS n FROM sqlite_schema WHERE name = 'c'"]);
    assert_eq!(tables, "n\n1", "the restored session was skipped");
}
