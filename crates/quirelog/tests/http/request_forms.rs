//! The forms in which clients send one request: spellings of a key, query parameters and HEAD.

use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

use crate::harness::*;

const INSERT: &[&str] = &["INSERT INTO items VALUES (1)"];

/// Returns a client of each node for HTTP/2, which keeps the whitespace around a header value, and one for HTTP/1.1.
fn list_clients(cluster: &Cluster) -> Vec<Api> {
    let http2_client = Client::builder(TokioExecutor::new()).http2_only(true).build_http();
    let create_pair = |node: &Node| [Api { client: http2_client.clone(), ..node.api.clone() }, node.api.clone()];
    cluster.nodes.iter().flat_map(create_pair).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_spelling_of_a_key_commits_once_on_every_path() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 0).await;
    let spellings_by_key: [&[&str]; 4] = [
        &["B0 ", "B0", "\tB0", r#""B0""#, r#" "B0 " "#],
        &[r#""a\"b\\c""#, r#"a"b\c"#],
        &["\"blåbær 100%\"", "blåbær 100%"],
        &["B%30"],
    ];
    for (expected_lsn, spellings) in (2..).zip(spellings_by_key) {
        for api in list_clients(&cluster) {
            for key in spellings {
                assert_eq!(api.transact_with_key("a", key, INSERT).await.expect_ok()["lsn"], expected_lsn, "{key:?}");
            }
        }
    }
    let journal = cluster.api(0).get("/v1/sessions/a/journal?cursor=1").await.expect_ok();
    let keys: Vec<_> = journal["entries"].as_array().unwrap().iter().map(|entry| entry["key"].clone()).collect();
    assert_eq!(keys, ["B0", r#"a"b\c"#, "blåbær 100%", "B%30"]);
    for api in list_clients(&cluster) {
        for key in [" ", r#""""#, r#"" ""#] {
            api.transact_with_key("a", key, INSERT).await.expect_error(400, "invalid_request");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unknown_query_parameter_is_refused_on_every_route() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let document = api.get("/openapi.json").await.expect_ok();
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = format!("{}?staus=failed", template.replace(['{', '}'], ""));
        for method in operations.as_object().unwrap().keys() {
            let reply = api.send(&method.to_uppercase(), &path, None, "").await;
            assert!(reply.status == 400 && reply.json()["detail"].to_string().contains("staus"), "{path}: {reply:?}");
        }
    }
    cluster.create_ledger("a", 0).await;
    // Another workflow route has this parameter.
    let problem = api.get("/v1/sessions/a/workflows?force=true").await.expect_error(400, "invalid_request");
    assert!(
        problem["detail"].to_string().contains("takes cursor, journal_version, keep_open, limit, name, status"),
        "{problem}"
    );
    api.get("/v1/sessions/a/workflows?&%73tatus=failed&").await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn head_returns_the_headers_of_get_without_a_body() {
    let cluster = Cluster::start(2).await;
    cluster.create_ledger("a", 0).await;
    for api in list_clients(&cluster) {
        for path in ["/healthz", "/v1/sessions/a/journal", "/v1/sessions/a/database", "/v1/sessions/absent/journal"] {
            let (get, head) = (api.get(path).await, api.send("HEAD", path, None, "").await);
            assert_eq!((head.status, head.body.len()), (get.status, 0), "{path}");
            assert_eq!(head.headers["content-type"], get.headers["content-type"], "{path}");
            assert_eq!(head.headers["content-length"], get.body.len().to_string(), "{path}");
        }
        assert_eq!(api.send("HEAD", "/v1/sessions/a/transactions", None, "").await.status, 405);
        assert_eq!(api.send("POST", "/healthz", None, "").await.headers["allow"], "GET, HEAD");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_quoted_key_that_an_earlier_release_stored_gets_its_first_reply() {
    let cluster = Cluster::start(2).await;
    let api = cluster.api(0);
    cluster.create_ledger("source", 0).await;
    let reply = api.transact_with_key("source", "placeholder", INSERT).await.expect_ok();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, api.get("/v1/sessions/source/database").await.body).unwrap();
    let database = rusqlite::Connection::open(&file).unwrap();
    database.execute(r#"UPDATE _quirelog_journal SET name = '""' WHERE lsn = 2"#, []).unwrap();
    let position = !((xxhash_rust::xxh3::xxh3_64(br#""""#) >> 17) as i64);
    database.execute("UPDATE _quirelog_keys SET position = ?1 WHERE lsn = 2", [position]).unwrap();
    drop(database);
    api.send("PUT", "/v1/sessions/a/database?engine_state=keep", None, std::fs::read(&file).unwrap()).await.expect_ok();
    for api in list_clients(&cluster) {
        assert_eq!(api.transact_with_key("a", r#""""#, INSERT).await.expect_ok(), reply);
    }
}
