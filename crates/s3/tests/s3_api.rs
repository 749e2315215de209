//! With `QUIRELOG_S3_UPSTREAM` set, the same requests and faults are checked in front of that server.

use std::path::Path as FilePath;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use quirelog_s3::{S3Options, S3Server, Stats};
use serde_json::{Value, json};

struct Fixture {
    url: String,
    store: AmazonS3,
    task: tokio::task::JoinHandle<anyhow::Result<()>>,
}

fn build_options(directory: &FilePath, listen: &str) -> S3Options {
    S3Options {
        data_dir: directory.into(),
        listen: listen.parse().unwrap(),
        bucket: "books".into(),
        allow_unauthenticated_network: false,
        upstream: std::env::var("QUIRELOG_S3_UPSTREAM").ok(),
    }
}

impl Fixture {
    async fn start(directory: &FilePath) -> Self {
        // An aborted server releases the directory once its connection tasks have ended.
        let bind_server = async || S3Server::bind(build_options(directory, "127.0.0.1:0")).await.ok();
        let server = wait_until(bind_server).await;
        let url = format!("http://{}", server.local_address().unwrap());
        let store = AmazonS3Builder::new()
            .with_endpoint(&url)
            .with_allow_http(true)
            .with_bucket_name("books")
            .with_access_key_id("any")
            .with_secret_access_key("any")
            .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
            .build()
            .unwrap();
        Self { url, store, task: tokio::spawn(server.serve()) }
    }

    async fn set_faults(&self, settings: Value) -> u16 {
        let request = reqwest::Client::new().put(format!("{}/_faults", self.url)).json(&settings);
        request.send().await.unwrap().status().as_u16()
    }

    async fn get_stats(&self) -> Stats {
        reqwest::get(format!("{}/_stats", self.url)).await.unwrap().json().await.unwrap()
    }

    async fn put(&self, key: &str, contents: &'static str) -> object_store::Result<()> {
        self.store.put(&key.into(), contents.into()).await.map(drop)
    }

    async fn get(&self, key: &str) -> object_store::Result<bytes::Bytes> {
        self.store.get(&key.into()).await?.bytes().await
    }
}

async fn wait_until<T>(condition: impl AsyncFn() -> Option<T>) -> T {
    for _ in 0..3000 {
        if let Some(value) = condition().await {
            return value;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    panic!("condition did not hold within 30 s");
}

#[tokio::test]
async fn objects_and_overwrite_history_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::start(directory.path()).await;
    fixture.put("a/source", "0123456789").await.unwrap();
    fixture.put("a/source", "0123456789").await.unwrap();
    fixture.store.copy(&"a/source".into(), &"a/copy".into()).await.unwrap();
    fixture.store.delete(&"a/source".into()).await.unwrap();
    assert_eq!(fixture.get_stats().await.overwrite_count, 0);
    fixture.task.abort();
    drop(fixture);

    let fixture = Fixture::start(directory.path()).await;
    assert_eq!(fixture.store.get_range(&"a/copy".into(), 2..5).await.unwrap(), "234");
    assert!(matches!(fixture.get("a/source").await, Err(object_store::Error::NotFound { .. })));
    fixture.put("a/source", "other").await.unwrap();
    let stats = fixture.get_stats().await;
    assert_eq!((stats.overwrite_count, stats.object_count, stats.stored_bytes, stats.get_bytes), (1, 2, 15, 3));
}

#[tokio::test]
async fn multipart_upload_concatenates_parts_and_refuses_small_ones() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::start(directory.path()).await;
    let parts = [vec![1; 5 << 20], vec![2; 100]];
    for (key, order, expected_success) in [("valid", [0, 1], true), ("invalid", [1, 0], false)] {
        let mut upload = fixture.store.put_multipart(&key.into()).await.unwrap();
        for index in order {
            upload.put_part(parts[index].clone().into()).await.unwrap();
        }
        assert_eq!(upload.complete().await.is_ok(), expected_success);
    }
    assert!(fixture.get("valid").await.unwrap() == parts.concat());
}

#[tokio::test]
async fn listing_spans_pages_and_groups_prefixes() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::start(directory.path()).await;
    let keys: Vec<_> = (0..1100).map(|index| format!("p/{}/{index:04}", index / 400)).collect();
    for chunk in keys.chunks(50) {
        futures::future::try_join_all(chunk.iter().map(|key| fixture.put(key, ""))).await.unwrap();
    }
    fixture.put("q", "").await.unwrap();
    let prefix = Path::from("p");
    let listed_keys = fixture.store.list(Some(&prefix)).map_ok(|object| object.location.to_string());
    assert_eq!(listed_keys.try_collect::<Vec<_>>().await.unwrap(), keys);
    let grouped = fixture.store.list_with_delimiter(Some(&prefix)).await.unwrap();
    assert_eq!(grouped.common_prefixes, ["p/0", "p/1", "p/2"].map(Path::from));
}

#[tokio::test]
async fn faults_fail_and_corrupt_requests_until_cleared() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::start(directory.path()).await;
    fixture.put("key", "contents").await.unwrap();
    for settings in [json!({"outage": true}), json!({"error_rate": 1})] {
        assert_eq!(fixture.set_faults(settings).await, 200);
        assert!(fixture.get("key").await.unwrap_err().to_string().contains("503"));
    }
    fixture.set_faults(json!({"corrupt_rate": 1})).await;
    let contents = fixture.get("key").await.unwrap();
    assert_eq!(contents.iter().zip(b"contents").map(|(a, b)| (a ^ b).count_ones()).sum::<u32>(), 1);
    fixture.set_faults(json!({})).await;
    assert_eq!(fixture.set_faults(json!({"error_rate": 2})).await, 400);
    assert_eq!(fixture.set_faults(json!({"latency": 2})).await, 400);
    assert_eq!(fixture.get("key").await.unwrap(), "contents");
}

#[tokio::test]
async fn unanswered_and_delayed_mutations_still_take_effect() {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Fixture::start(directory.path()).await;
    for (put_count, settings) in [(1, json!({"drop_response_rate": 1})), (2, json!({"mutation_delay_ms": 2000}))] {
        fixture.set_faults(settings).await;
        let key = put_count.to_string();
        tokio::select! {
            _ = fixture.put(&key, "contents") => panic!("the PUT was answered"),
            () = wait_until(async || (fixture.get_stats().await.put_count == put_count).then_some(())) => {}
        }
        wait_until(async || (fixture.get_stats().await.object_count == put_count).then_some(())).await;
    }
}

#[tokio::test]
async fn network_listeners_and_browser_requests_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let error = S3Server::bind(build_options(directory.path(), "0.0.0.0:0")).await.err().unwrap();
    assert!(error.to_string().contains("not a loopback address"));
    let fixture = Fixture::start(directory.path()).await;
    for (name, value) in [("host", "rebound.example"), ("origin", "http://page.example")] {
        let request = reqwest::Client::new().get(format!("{}/books", fixture.url)).header(name, value);
        assert_eq!(request.send().await.unwrap().status(), 403);
    }
}

#[test]
fn throttled_uploads_hold_no_thread_and_finish_when_the_limit_is_removed() {
    const UPLOAD_COUNT: usize = 4;
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
    runtime.block_on(async {
        let directory = tempfile::tempdir().unwrap();
        let fixture = Fixture::start(directory.path()).await;
        assert_eq!(fixture.set_faults(json!({"bandwidth_bytes_per_s": 0.001})).await, 200);
        let keys: Vec<_> = (0..UPLOAD_COUNT).map(|index| index.to_string()).collect();
        let uploads = futures::future::try_join_all(keys.iter().map(|key| fixture.put(key, "contents")));
        let remove_limit = async {
            let count_files = || directory.path().join("objects").read_dir().unwrap().count();
            wait_until(async || (count_files() == UPLOAD_COUNT).then_some(())).await;
            fixture.store.delete(&"other".into()).await.unwrap();
            assert_eq!(fixture.get_stats().await.put_count, 0);
            assert_eq!(fixture.set_faults(json!({})).await, 200);
        };
        tokio::join!(uploads, remove_limit).0.unwrap();
        assert_eq!(fixture.get("0").await.unwrap(), "contents");
    });
}
