use rusqlite::Connection;

use crate::cli::start_cluster;

#[tokio::test(flavor = "multi_thread")]
async fn a_session_is_imported_cloned_exported_and_deleted() {
    let (cluster, cli) = start_cluster(1).await;
    let source = Connection::open(cluster.directory().join("source.db")).unwrap();
    source
        .execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE item AS SELECT randomblob(3000000) AS value")
        .unwrap();
    let read_value =
        |db: Connection| db.query_row("SELECT value FROM item", [], |row| row.get::<_, Vec<u8>>(0)).unwrap();
    cli.expect_error(&["session", "import", "acme/a b", "source.db"], "source.db-wal may hold commits");
    let expected_value = read_value(source);
    cli.expect_text(&["session", "import", "acme/a b", "source.db"]);
    cli.expect_error(&["session", "import", "acme/a b", "source.db"], "already_exists");
    cli.expect_error(&["session", "import", "other", "cluster.json"], "invalid_database");
    cli.expect_error(&["session", "import", "other", "absent.db"], "cannot read absent.db");

    cli.expect_text(&["session", "clone", "acme/a b", "copy"]);
    assert_eq!(cli.expect_json(&["session", "verify", "copy"])["ok"], true);
    cli.expect_text(&["session", "export", "copy", "copy.db"]);
    assert!(read_value(Connection::open(cluster.directory().join("copy.db")).unwrap()) == expected_value);
    cli.expect_error(&["session", "export", "acme/a b", "copy.db"], "copy.db already exists");
    cli.expect_error(&["session", "export", "absent", "absent.db"], "not_found");
    assert!(!cluster.directory().join("absent.db").exists());

    let status = cli.expect_text(&["session", "status", "copy"]);
    assert!(status.contains("size 2.9 MiB") && status.contains("TIER PACKS BYTES TAIL\nhot "), "{status}");
    assert!(cli.expect_text(&["session", "list", "--prefix", "acme/"]).contains("\nacme/a b server-"));
    assert_eq!(cli.expect_json(&["session", "list"]).as_array().unwrap().len(), 2);
    let output = cli.run(&["session", "list", "--limit", "1"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("raise --limit"));

    cli.expect_error(&["session", "delete", "copy"], "--yes");
    cli.expect_text(&["session", "delete", "copy", "--yes"]);
    cli.expect_error(&["session", "status", "copy"], "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_with_a_hot_journal_is_refused() {
    let (cluster, cli) = start_cluster(1).await;
    let source = Connection::open(cluster.directory().join("source.db")).unwrap();
    source
        .execute_batch(
            "PRAGMA journal_mode = PERSIST; PRAGMA cache_size = 2; CREATE TABLE item AS SELECT zeroblob(100000) AS value;
             BEGIN; UPDATE item SET value = randomblob(100000)",
        )
        .unwrap();
    cli.expect_error(&["session", "import", "books", "source.db"], "source.db-journal shows");
    source.execute_batch("COMMIT").unwrap();
    assert!(cluster.directory().join("source.db-journal").metadata().unwrap().len() > 0);
    cli.expect_text(&["session", "import", "books", "source.db"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_imported_with_or_without_its_keys() {
    let (_cluster, cli) = start_cluster(1).await;
    let post = |session| cli.expect_text(&["sql", session, "--key", "once", "INSERT INTO item VALUES (1)"]);
    cli.expect_text(&["sql", "books", "CREATE TABLE item(value)"]);
    post("books");
    cli.expect_text(&["session", "export", "books", "books.db"]);
    cli.expect_error(&["session", "import", "other", "books.db"], "engine_state=keep");
    for (engine_state, expected_table) in [("keep", "count(*)\n1"), ("drop", "count(*)\n2")] {
        cli.expect_text(&["session", "import", engine_state, "books.db", "--engine-state", engine_state]);
        post(engine_state);
        assert_eq!(cli.expect_text(&["sql", engine_state, "SELECT count(*) FROM item"]), expected_table);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_refused_beside_the_log_of_an_earlier_file() {
    let (cluster, cli) = start_cluster(1).await;
    cli.expect_text(&["sql", "books", "CREATE TABLE item(value)"]);
    for (file_name, suffix) in [("first.db", "-wal"), ("second.db", "-journal")] {
        let (log_name, directory) = (format!("{file_name}{suffix}"), cluster.directory());
        std::fs::write(directory.join(&log_name), "pages").unwrap();
        cli.expect_error(&["session", "export", "books", file_name], &log_name);
        assert!(!directory.join(file_name).exists());
        std::fs::write(directory.join(&log_name), "").unwrap();
        cli.expect_text(&["session", "export", "books", file_name]);
    }
}
