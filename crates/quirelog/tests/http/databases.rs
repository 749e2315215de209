//! Import, export, clone, vacuum and delete.

use futures::StreamExt;
use object_store::ObjectStore;
use rusqlite::Connection;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::harness::{Cluster, build_bulk_insert, build_statements, wait_until};

const DIGEST: &str = "SELECT count(*) || ':' || sum(rowid * unicode(hex(value))) FROM items";

/// Returns the bytes of a database made by plain SQLite, and its `DIGEST`.
fn create_database_file(setup_sql: &str) -> (Vec<u8>, String) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("source.db");
    let connection = Connection::open(&path).unwrap();
    connection.execute_batch(&format!("{setup_sql}; CREATE TABLE items(value); {}", build_bulk_insert(3_000))).unwrap();
    let digest = connection.query_row(DIGEST, [], |row| row.get(0)).unwrap();
    drop(connection);
    (std::fs::read(path).unwrap(), digest)
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_file_takes_steps_and_exports_as_plain_sqlite() {
    let cluster = Cluster::start(2).await;
    for (index, setup_sql) in ["PRAGMA page_size = 512", "PRAGMA journal_mode = WAL"].into_iter().enumerate() {
        // Both servers import a session of the same slot, so one of the two imports is forwarded.
        let (api, (file, digest)) = (cluster.api(index), create_database_file(setup_sql));
        assert_eq!(api.send("PUT", "/v1/sessions/a/database", None, file.clone()).await.expect_ok(), json!({"lsn": 1}));
        api.send("PUT", "/v1/sessions/a/database", None, file).await.expect_error(409, "already_exists");
        assert_eq!(api.query_value("a", DIGEST).await, digest);
        let statements = build_statements(&["CREATE TABLE added(a)"]).to_string();
        api.send_bound("a", "POST", "/v1/sessions/a/transactions", Some(&format!("k{index}")), statements)
            .await
            .expect_ok();

        let export = api.get("/v1/sessions/a/database").await;
        assert_eq!(export.headers["quirelog-lsn"], "2");
        assert_eq!(export.headers["content-length"], export.body.len().to_string());
        let exported_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(exported_file.path(), &export.body).unwrap();
        let connection = Connection::open(exported_file.path()).unwrap();
        let query_text = |sql| connection.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap();
        assert_eq!(query_text("PRAGMA integrity_check"), "ok");
        assert_eq!(query_text(DIGEST), digest);
        assert_eq!(query_text("SELECT name FROM _quirelog_journal"), format!("k{index}"));

        api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
        let copy = format!("copy-{index}");
        api.send("PUT", &format!("/v1/sessions/{copy}/database?engine_state=drop"), None, export.body)
            .await
            .expect_ok();
        assert_eq!(api.get(&format!("/v1/sessions/{copy}/journal")).await.expect_ok()["entries"], json!([]));
        assert_eq!(api.transact_with_key(&copy, "k", &["SELECT 1"]).await.expect_ok()["lsn"], 2);
    }
}

/// Without engine tables the import writes nothing, so the session starts with the stale header.
#[tokio::test(flavor = "multi_thread")]
async fn file_with_a_stale_page_count_grows_and_exports_intact() {
    let cluster = Cluster::start(1).await;
    let (api, (mut file, digest)) = (cluster.api(0), create_database_file(""));
    file[28..32].copy_from_slice(&2_u32.to_be_bytes());
    file[92..96].fill(0xff);
    api.send("PUT", "/v1/sessions/a/database", None, file).await.expect_ok();
    assert_eq!(api.query_value("a", DIGEST).await, digest);
    api.transact("a", &["CREATE TABLE added AS SELECT * FROM items"]).await.expect_ok();

    let export = api.get("/v1/sessions/a/database").await;
    api.send("PUT", "/v1/sessions/b/database?engine_state=drop", None, export.body).await.expect_ok();
    assert_eq!(api.query_value("b", "PRAGMA integrity_check").await, "ok");
    assert_eq!(api.query_value("b", &DIGEST.replace("items", "added")).await, digest);
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_file_leaves_nothing_behind() {
    let cluster = Cluster::start(2).await;
    let (file, _) = create_database_file("");
    for node in &cluster.nodes {
        for body in [Vec::new(), b"id,amount\n1,2\n".repeat(1_000), file[..file.len() / 2].to_vec()] {
            node.api.send("PUT", "/v1/sessions/a/database", None, body).await.expect_error(400, "invalid_database");
            node.api.get("/v1/sessions/a").await.expect_error(404, "not_found");
        }
    }
    assert_eq!(count_packs(&cluster).await, 0);
    cluster.api(0).send("PUT", "/v1/sessions/a/database", None, file).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn large_file_is_uploaded_in_packs_that_are_deleted_if_it_is_invalid() {
    let cluster = Cluster::start_with(1, |config| config.pages.max_bulk_pack_bytes = 1 << 20).await;
    let api = cluster.api(0);
    let journal_sql = "CREATE TABLE _quirelog_journal AS SELECT zeroblob(12000000) AS reply";
    let (file, digest) = create_database_file(journal_sql);
    let mut malformed_file = file.clone();
    malformed_file[100] = 0;
    for body in [file[..file.len() - 1].to_vec(), malformed_file] {
        api.send("PUT", "/v1/sessions/a/database", None, body).await.expect_error(400, "invalid_database");
        api.get("/v1/sessions/a").await.expect_error(404, "not_found");
    }
    wait_until(async || count_packs(&cluster).await == 0).await;
    wait_until(async || api.get("/v1/cluster").await.expect_ok()["hot_bytes"] == 0).await;

    api.send("PUT", "/v1/sessions/a/database", None, file).await.expect_ok();
    assert!(count_packs(&cluster).await > 10);
    assert_eq!(api.query_value("a", DIGEST).await, digest);
    assert_eq!(api.query_value("a", "SELECT count(*) FROM sqlite_schema").await, 1);
    assert_eq!(api.run_maintenance("a", "verify").await["ok"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn clone_is_independent_and_delete_reclaims_bulk_storage() {
    let cluster = Cluster::start(2).await;
    let api = cluster.api(1);
    cluster.create_ledger("a", 1).await;
    api.transact_with_key("a", "k", &[&build_bulk_insert(3_000)]).await.expect_ok();
    api.run_maintenance("a", "promote").await;
    api.transact("a", &["INSERT INTO items VALUES (x'01')"]).await.expect_ok();
    let digest = api.query_value("a", DIGEST).await;

    let clone =
        async |source, target| api.post(&format!("/v1/sessions/{source}/clone"), json!({"target": target})).await;
    assert_eq!(clone("a", "b").await.expect_ok(), json!({"lsn": 1}));
    clone("a", "b").await.expect_error(409, "already_exists");
    clone("a", "a").await.expect_error(409, "already_exists");
    clone("missing", "c").await.expect_error(404, "not_found");

    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_error(404, "not_found");
    assert_eq!(api.query_value("b", DIGEST).await, digest);
    assert_eq!(api.transact_with_key("b", "k", &["SELECT 1"]).await.expect_ok()["lsn"], 2);
    assert_eq!(api.run_maintenance("b", "verify").await["ok"], true);
    assert!(count_packs(&cluster).await > 0);
    api.send("DELETE", "/v1/sessions/b", None, "").await.expect_ok();
    wait_until(async || count_packs(&cluster).await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn vacuum_shrinks_the_database_and_keeps_rows_and_keys() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    api.transact("a", &[&build_bulk_insert(3_000)]).await.expect_ok();
    let delete = ["DELETE FROM items WHERE rowid > 10"];
    let deletion = api.transact_with_key("a", "k", &delete).await.expect_ok();
    let digest = api.query_value("a", DIGEST).await;

    assert_eq!(api.run_maintenance("a", "vacuum").await, json!({"lsn": 4}));
    assert!(api.get_status("a").await["size_bytes"].as_u64().unwrap() < 100_000);
    assert_eq!(api.query_value("a", DIGEST).await, digest);
    assert_eq!(api.transact_with_key("a", "k", &delete).await.expect_ok(), deletion);
}

#[tokio::test(flavor = "multi_thread")]
async fn clone_holds_neither_the_journal_nor_the_deleted_rows_of_its_source() {
    const SECRET: &str = "secret-of-the-source-session";
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let large_text = format!("'{SECRET}' || hex(zeroblob(9000)) || '{SECRET}'");
    api.transact_with_key("a", SECRET, &["CREATE TABLE items(value)"]).await.expect_ok();
    api.transact_with_key("a", "reply", &[&format!("SELECT {large_text}")]).await.expect_ok();
    let insert = format!("INSERT INTO items VALUES ('{SECRET}'), ({large_text}), ('kept')");
    api.transact_with_key("a", "insert", &[&insert]).await.expect_ok();
    api.transact_with_key("a", "delete", &["DELETE FROM items WHERE value != 'kept'"]).await.expect_ok();
    api.post("/v1/sessions/a/clone", json!({"target": "b"})).await.expect_ok();
    for (session, is_secret_expected) in [("a", true), ("b", false)] {
        let export = api.get(&format!("/v1/sessions/{session}/database")).await;
        assert_eq!(export.status, 200);
        assert_eq!(export.body.windows(SECRET.len()).any(|window| window == SECRET.as_bytes()), is_secret_expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn sessions_with_one_schema_report_their_own_auto_vacuum_mode() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let directory = tempfile::tempdir().unwrap();
    for mode in [1, 2] {
        let path = directory.path().join(mode.to_string());
        let sql = format!("PRAGMA auto_vacuum = {mode}; CREATE TABLE items(value)");
        rusqlite::Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
        api.send("PUT", &format!("/v1/sessions/{mode}/database"), None, std::fs::read(path).unwrap()).await.expect_ok();
    }
    for mode in [1, 2, 1, 2] {
        assert_eq!(api.query_value(&mode.to_string(), "PRAGMA auto_vacuum").await, mode);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn table_that_was_imported_malformed_is_not_reported_as_damage() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("source.db");
    let sql = "PRAGMA page_size = 4096; CREATE TABLE items(value); INSERT INTO items VALUES (1)";
    Connection::open(&path).unwrap().execute_batch(sql).unwrap();
    let mut file = std::fs::read(path).unwrap();
    // The type of the table's root page.
    file[4096] = 0xff;

    let cluster = crate::malformed_files::start_cluster_with_unchecked_file(&file).await;
    let api = cluster.api(0);
    api.send("PUT", "/v1/sessions/a/database", None, file).await.expect_error(400, "invalid_database");
    api.query("tenant", "SELECT value FROM items").await.expect_error(400, "invalid_database");
    assert_eq!(api.run_maintenance("tenant", "verify").await["ok"], true);
}

async fn count_packs(cluster: &Cluster) -> usize {
    let objects: Vec<_> = cluster.bulk.list(None).collect().await;
    objects.iter().filter(|object| object.as_ref().unwrap().location.extension() == Some("pack")).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn clones_beyond_the_work_memory_run_one_after_another() {
    let cluster = Cluster::start_with(1, |config| config.limits.work_memory_bytes = 1 << 20).await;
    let api = cluster.api(0);
    cluster.create_ledger("cold", 0).await;
    cluster.create_ledger("hot", 0).await;
    api.run_maintenance("cold", "promote").await;
    cluster.bulk.config_mut(|config| config.wait_put_per_call = std::time::Duration::from_secs(1));
    let has_first_copy = async || api.get("/v1/sessions/first").await.status == 200;
    let has_pin = async || api.get("/v1/sessions/cold/snapshots").await.expect_ok()["snapshots"] != json!([]);
    let clone_second = async {
        wait_until(async || has_pin().await || has_first_copy().await).await;
        api.post("/v1/sessions/hot/clone", json!({"target": "second"})).await.expect_ok();
        assert!(has_first_copy().await, "the second clone did not wait for the memory of the first");
    };
    let (reply, ()) = tokio::join!(api.post("/v1/sessions/cold/clone", json!({"target": "first"})), clone_second);
    reply.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn clone_that_exceeds_the_work_memory_leaves_capacity_for_a_small_one() {
    let cluster = Cluster::start_with(1, |config| config.limits.work_memory_bytes = 6 << 20).await;
    let (api, are_replies_held) = (cluster.api(0), &cluster.nodes[0].link.are_replies_held);
    api.transact("small", &["CREATE TABLE items(value)"]).await.expect_ok();
    api.transact("large", &["CREATE TABLE items(value)"]).await.expect_ok();
    for _ in 0..4 {
        api.transact("large", &["INSERT INTO items VALUES (randomblob(500000))"]).await.expect_ok();
    }
    // The clone of `large` keeps its permit while it waits for the unconfirmed step of its target.
    are_replies_held.send_replace(true);
    let clone_large = async {
        wait_until(async || api.get("/v1/sessions/first").await.status == 200).await;
        api.post("/v1/sessions/large/clone", json!({"target": "first"})).await
    };
    let clone_small = async {
        wait_until(async || api.get("/v1/sessions/large/snapshots").await.expect_ok()["snapshots"] != json!([])).await;
        api.post("/v1/sessions/small/clone", json!({"target": "second"})).await.expect_ok();
        are_replies_held.send_replace(false);
    };
    let (step, clone, ()) =
        tokio::join!(api.transact("first", &["CREATE TABLE items(value)"]), clone_large, clone_small);
    step.expect_ok();
    assert_eq!(clone.json()["code"], "already_exists");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_that_overlaps_a_delete_fails_with_session_deleted() {
    let (cluster, (file, _)) = (Cluster::start(1).await, create_database_file("PRAGMA page_size = 4096"));
    let api = cluster.api(0);
    let address = api.url.trim_start_matches("http://");
    let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
    let head = format!(
        "PUT /v1/sessions/a/database HTTP/1.1\r\nHost: {address}\r\nContent-Length: {}\r\n\
         Expect: 100-continue\r\nConnection: close\r\n\r\n",
        file.len()
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    // The server asks for the body once it has opened the session.
    let mut reply = String::new();
    stream.read_line(&mut reply).await.unwrap();
    assert!(reply.contains("100 Continue"), "{reply}");

    api.transact("a", &["CREATE TABLE items(value)"]).await.expect_ok();
    api.send("DELETE", "/v1/sessions/a", None, "").await.expect_ok();
    stream.write_all(&file).await.unwrap();
    stream.read_to_string(&mut reply).await.unwrap();
    for expected_text in ["HTTP/1.1 404", "\"session_deleted\"", "\"not_committed\""] {
        assert!(reply.contains(expected_text), "{reply}");
    }
    api.get("/v1/sessions/a").await.expect_error(404, "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_that_exceeds_the_work_memory_leaves_capacity_for_a_small_clone() {
    let cluster = Cluster::start_with(1, |config| config.limits.work_memory_bytes = 128 << 20).await;
    let (file, _) = create_database_file("CREATE TABLE documents AS SELECT zeroblob(48 << 20) AS content");
    let api = cluster.api(0);
    cluster.create_ledger("small", 0).await;
    let address = api.url.trim_start_matches("http://");
    let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
    let head =
        format!("PUT /v1/sessions/a/database HTTP/1.1\r\nHost: {address}\r\nContent-Length: {}\r\n\r\n", file.len());
    let (first_bytes, last_byte) = file.split_at(file.len() - 1);
    // `first_bytes` exceeds the socket buffers, so the import has its permit when this write ends.
    stream.write_all(&[head.as_bytes(), first_bytes].concat()).await.unwrap();
    api.post("/v1/sessions/small/clone", json!({"target": "copy"})).await.expect_ok();

    stream.write_all(last_byte).await.unwrap();
    let mut reply = String::new();
    stream.read_line(&mut reply).await.unwrap();
    assert!(reply.contains("200 OK"), "the clone waited until the import had timed out: {reply}");
}

#[tokio::test(flavor = "multi_thread")]
async fn vacuum_erases_the_returned_rows_of_a_key_whose_retention_has_ended() {
    const OLD: [&str; 1] = ["INSERT INTO items VALUES ('old-secret') RETURNING value"];
    const RECENT: [&str; 1] = ["DELETE FROM items RETURNING 'recent'"];
    let cluster = Cluster::start_with(1, |config| config.limits.retention = std::time::Duration::from_secs(3600)).await;
    let api = cluster.api(0);
    cluster.create_ledger("a", 0).await;
    api.transact_with_key("a", "old", &OLD).await.expect_ok();
    let path = "/v1/sessions/a/transactions/interactive";
    let commit = json!({"statements": [{"sql": "SELECT 1 WHERE 0"}], "end": "commit", "output": "output-secret"});
    let send_commit = async || api.send("POST", path, Some("interactive"), commit.to_string()).await;
    send_commit().await.expect_ok();
    cluster.clock.offset_ms.store(7_200_000, std::sync::atomic::Ordering::Relaxed);
    let recent_reply = api.transact_with_key("a", "recent", &RECENT).await;

    api.run_maintenance("a", "vacuum").await;
    let export = crate::restore::export_session(&api, "a").await;
    assert!(!String::from_utf8_lossy(&export).contains("-secret"));
    assert_eq!(api.transact_with_key("a", "recent", &RECENT).await.body, recent_reply.body);
    for late_reply in [api.transact_with_key("a", "old", &OLD).await, send_commit().await] {
        assert_eq!(late_reply.expect_error(500, "internal_error")["outcome"], "unknown");
    }
    assert_eq!(api.query_value("a", "SELECT count(*) FROM items").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn vacuum_erases_the_returned_rows_that_no_client_can_ask_for_again() {
    const KEYLESS: [&str; 1] = ["INSERT INTO items VALUES ('keyless-secret') RETURNING value"];
    const KEYED: [&str; 1] = ["INSERT INTO items VALUES ('keyed') RETURNING value"];
    let cluster = Cluster::start(2).await;
    for (session, owner_index) in [("direct", 0), ("forwarded", 1)] {
        cluster.create_ledger(session, owner_index).await;
        let api = cluster.api(0);
        let keyless_reply = api.transact(session, &KEYLESS).await;
        let keyed_reply = api.transact_with_key(session, "key", &KEYED).await;
        let statement = json!({"sql": "INSERT INTO items VALUES ('libsql-secret') RETURNING value"});
        let pipeline = json!({"requests": [{"type": "execute", "stmt": statement}]});
        let reply = api.post(&format!("/libsql/{session}/db/v2/pipeline"), pipeline).await.expect_ok();
        assert_eq!(reply["results"][0]["type"], "ok");
        api.transact(session, &["DELETE FROM items"]).await.expect_ok();
        // With the generated key, a request is like a late attempt of the server.
        let key = api.query_value(session, "SELECT name FROM _quirelog_journal WHERE lsn = 2").await;
        let repeat_keyless = async || api.transact_with_key(session, key.as_str().unwrap(), &KEYLESS).await;
        assert_eq!(repeat_keyless().await.body, keyless_reply.body);

        api.run_maintenance(session, "vacuum").await;
        let export = crate::restore::export_session(&api, session).await;
        assert!(!String::from_utf8_lossy(&export).contains("-secret"));
        assert_eq!(api.transact_with_key(session, "key", &KEYED).await.body, keyed_reply.body);
        assert_eq!(repeat_keyless().await.expect_error(500, "internal_error")["outcome"], "unknown");
        assert_eq!(api.query_value(session, "SELECT count(*) FROM items").await, 0);
    }
}
