//! The real S3 client against the S3 emulator, behind a gateway that answers some requests itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use quirelog_format::{ObjectKey, PackId, SessionUid, Tier};
use quirelog_pages::bulk::{BulkConfig, BulkOptions, BulkStore, Priority, RequestRunner, is_object_missing};
use quirelog_pages::read::{PackError, PackStore, ReadConfig};
use quirelog_protocol::shard::{GarbageObject, PackStatus};
use quirelog_s3::{S3Options, S3Server};
use quirelog_testkit::{BucketGateway, build_s3_error};

use crate::fixture::*;

struct GatewayFixture {
    packs: Fixture,
    objects: Arc<dyn BulkStore>,
    gateway: BucketGateway,
    _directory: tempfile::TempDir,
}

fn get_pack_path(pack: u64) -> Path {
    ObjectKey { cluster: CLUSTER, uid: UID, pack: PackId(pack) }.to_string().into()
}

fn build_options(endpoint: String) -> BulkOptions {
    BulkOptions {
        bulk_bucket: None,
        bulk_endpoint: Some(endpoint),
        bulk_region: None,
        bulk_prefix: Some("team a".into()),
        bulk_anonymous: true,
    }
}

impl GatewayFixture {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let server = S3Server::bind(S3Options {
            data_dir: directory.path().into(),
            listen: "127.0.0.1:0".parse().unwrap(),
            bucket: "quirelog".into(),
            allow_unauthenticated_network: false,
            upstream: None,
        });
        let server = server.await.unwrap();
        let gateway = BucketGateway::start(&format!("http://{}", server.local_address().unwrap())).await.unwrap();
        tokio::spawn(server.serve());
        let options = build_options(gateway.url.clone());
        let (shard, objects) = (Arc::new(MockShard::default()), options.build_store().unwrap());
        let config = ReadConfig { bulk: BulkConfig { max_attempts: 3, ..BulkConfig::default() }, ..build_config() };
        let store = PackStore::new(shard.clone(), objects.clone(), CLUSTER, config).unwrap();
        Self { packs: Fixture { shard, bulk: Arc::default(), store }, objects, gateway, _directory: directory }
    }

    async fn add_dead_pack(&self, pack: u64) {
        self.objects.put(&get_pack_path(pack), "bytes".into()).await.unwrap();
        self.packs.shard.garbage.lock().push(GarbageObject { uid: UID, pack: PackId(pack) });
        self.packs.shard.statuses.lock().insert(PackId(pack), PackStatus::Dead);
    }

    async fn count_objects(&self) -> usize {
        self.objects.list(None).try_collect::<Vec<_>>().await.unwrap().len()
    }
}

#[track_caller]
fn assert_unavailable<T: std::fmt::Debug>(result: Result<T, PackError>) {
    assert!(matches!(result, Err(PackError::BulkUnavailable(_))), "{result:?}");
}

fn build_maintenance_page() -> Response {
    ([("etag", "\"1\"")], "<html><body>Down for maintenance</body></html>").into_response()
}

/// No write, deletion or listing may succeed while `respond` answers every request.
async fn assert_nothing_succeeds(respond: fn(&Parts) -> Response) -> GatewayFixture {
    let fixture = GatewayFixture::start().await;
    let store = &fixture.packs.store;
    fixture.add_dead_pack(1).await;
    fixture.gateway.set_interceptor(move |request| Some(respond(request)));
    let mut writer = store.create_bulk_pack(UID, PackId(2), PAGE_SIZE);
    writer.add_page(build_page(2, 1)).await.unwrap();
    assert_unavailable(writer.finish().await);
    assert_unavailable(store.copy_bulk_pack((UID, PackId(1)), (SessionUid(2), PackId(3))).await);
    assert_unavailable(store.collect_garbage(UID.shard()).await);
    assert_eq!(fixture.packs.shard.garbage.lock().len(), 1);
    assert_unavailable(store.sweep_objects(UID.shard()).await);
    fixture
}

#[tokio::test]
async fn redirected_request_does_not_succeed() {
    assert_nothing_succeeds(|request| match request.uri.path() {
        "/maintenance" => [("etag", "\"1\"")].into_response(),
        _ => Redirect::to("/maintenance").into_response(),
    })
    .await;
}

#[tokio::test]
async fn maintenance_page_with_status_200_is_no_success() {
    assert_nothing_succeeds(|_| build_maintenance_page()).await;
}

#[tokio::test]
async fn status_404_without_an_error_code_proves_no_absence() {
    let fixture = GatewayFixture::start().await;
    let is_absent =
        async || matches!(fixture.objects.head(&get_pack_path(9)).await, Err(object_store::Error::NotFound { .. }));
    let set = fixture.packs.open_bulk_pack(1).await;
    assert!(is_absent().await);
    let respond = |_: &Parts| (StatusCode::NOT_FOUND, "no route").into_response();
    fixture.gateway.set_interceptor(move |request| Some(respond(request)));
    assert_unavailable(fetch_page(&set, 1).await);
    assert!(!is_absent().await);
    assert_nothing_succeeds(respond).await;
}

#[tokio::test]
async fn head_outlasts_slow_down_but_not_an_outage() {
    const REFUSAL_COUNT: u32 = 8;
    let fixture = GatewayFixture::start().await;
    let path = get_pack_path(1);
    fixture.objects.put(&path, "bytes".into()).await.unwrap();
    for (code, expected_size) in [("SlowDown", Some(5)), ("ServiceUnavailable", None)] {
        let mut refusals = 0..REFUSAL_COUNT;
        fixture.gateway.set_interceptor(move |_| refusals.next().map(|_| build_s3_error(503, code)));
        let config = BulkConfig { max_attempts: 3, ..BulkConfig::default() };
        let runner = RequestRunner::without_metrics(fixture.objects.clone(), config);
        let result = runner.run_operation("head", Priority::Scan, 0, || fixture.objects.head(&path)).await;
        assert_eq!(result.ok().map(|object| object.size), expected_size, "code is {code}");
    }
}

/// Serves ranges of `contents`, and fails each connection after `connection_bytes` of its body.
fn serve_with_failures(
    contents: Bytes,
    connection_bytes: usize,
    mut get_e_tag: impl FnMut() -> u32 + Send,
) -> impl FnMut(&Parts) -> Option<Response> + Send {
    move |request| {
        let (start, last) = request.headers["range"].to_str().unwrap().strip_prefix("bytes=")?.split_once('-')?;
        let bytes = contents.slice(start.parse::<usize>().unwrap()..=last.parse().unwrap());
        let headers = [
            ("etag", get_e_tag().to_string()),
            ("content-length", bytes.len().to_string()),
            ("content-range", format!("bytes {start}-{last}/{}", contents.len())),
        ];
        let chunk = bytes.slice(..bytes.len().min(connection_bytes));
        // The server flushes the chunk while the body is pending.
        let failure = tokio::task::yield_now().map(|()| Err(std::io::Error::other("connection reset")));
        let body = stream::iter([Ok(chunk)]).chain(stream::once(failure));
        Some((StatusCode::PARTIAL_CONTENT, headers, Body::from_stream(body)).into_response())
    }
}

#[tokio::test]
async fn download_continues_on_new_connections_while_it_progresses_in_one_object() {
    let fixture = GatewayFixture::start().await;
    let contents: Bytes = (0..100_000u32).flat_map(u32::to_le_bytes).collect();
    let read_range = async || fixture.objects.get_range(&get_pack_path(1), 100..399_000).await.ok();
    fixture.gateway.set_interceptor(serve_with_failures(contents.clone(), 10_000, || 1));
    assert!(read_range().await == Some(contents.slice(100..399_000)));
    fixture.gateway.set_interceptor(serve_with_failures(contents.clone(), 0, || 1));
    assert!(read_range().await.is_none(), "a download without progress has succeeded");
    let mut e_tags = 1..;
    fixture.gateway.set_interceptor(serve_with_failures(contents, 10_000, move || e_tags.next().unwrap()));
    assert!(read_range().await.is_none(), "a download has mixed two objects");
}

#[tokio::test]
async fn truncated_object_is_corrupt() {
    let fixture = GatewayFixture::start().await;
    let set = fixture.packs.open_packs(vec![fixture.packs.write_pack(1, Tier::Bulk, 1..=1000).await]);
    let first_bytes = fixture.objects.get_range(&get_pack_path(1), 0..1000).await.unwrap();
    fixture.objects.put(&get_pack_path(1), first_bytes.into()).await.unwrap();
    for number in [1000, 1] {
        let result = fetch_page(&set, number).await;
        assert!(matches!(result, Err(PackError::Corrupt(_))), "{result:?}");
    }
}

/// SeaweedFS lists other keys or none if `start-after` does not begin with `prefix`.
#[tokio::test]
async fn listing_sends_no_marker_outside_its_prefix() {
    let fixture = GatewayFixture::start().await;
    fixture.add_dead_pack(1).await;
    fixture.gateway.set_interceptor(|request| {
        let get_value = |name| request.uri.query()?.split('&').find_map(|pair| pair.strip_prefix(name));
        let is_outside = !get_value("start-after=")?.starts_with(get_value("prefix=")?);
        is_outside.then(|| "<ListBucketResult></ListBucketResult>".into_response())
    });
    assert_eq!(fixture.packs.store.sweep_objects(UID.shard()).await, Ok(1));
}

/// SeaweedFS answers a copy of a missing object with `InvalidArgument`.
#[tokio::test]
async fn refused_copy_reports_a_missing_source_only_if_it_is_missing() {
    let fixture = GatewayFixture::start().await;
    fixture.add_dead_pack(1).await;
    fixture.gateway.set_interceptor(|request| {
        request.headers.contains_key("x-amz-copy-source").then(|| build_s3_error(400, "InvalidArgument"))
    });
    for (source_pack, is_missing) in [(1, false), (2, true)] {
        let error = fixture.objects.copy(&get_pack_path(source_pack), &get_pack_path(3)).await.unwrap_err();
        assert_eq!(is_object_missing(&error), is_missing, "{error}");
    }
}

#[tokio::test]
async fn undeletable_objects_keep_no_other_object() {
    // More than one batch of the garbage list is denied.
    for (status_code, held_count, uses_sweep) in [(403, 260, false), (500, 1, false), (403, 20, true)] {
        let fixture = GatewayFixture::start().await;
        futures::future::join_all((0..held_count + 40).map(|pack| fixture.add_dead_pack(pack))).await;
        fixture.packs.shard.garbage.lock().sort_by_key(|object| object.pack);
        let held_paths: Vec<_> = (0..held_count).map(get_pack_path).collect();
        fixture.gateway.set_interceptor(move |request| {
            let is_held = held_paths.iter().any(|path| request.uri.path().ends_with(path.as_ref()));
            (request.method == Method::DELETE && is_held).then(|| build_s3_error(status_code, "Held"))
        });
        if uses_sweep {
            assert_unavailable(fixture.packs.store.sweep_objects(UID.shard()).await);
        } else {
            assert_unavailable(fixture.packs.store.collect_garbage(UID.shard()).await);
            assert_eq!(fixture.packs.shard.garbage.lock().len(), held_count as usize);
        }
        assert_eq!(fixture.count_objects().await, held_count as usize);
    }
}

#[tokio::test]
async fn sweep_aborts_the_multipart_uploads_of_dead_packs() {
    let fixture = GatewayFixture::start().await;
    let mut uploads = Vec::new();
    for (pack, status) in [(1, PackStatus::Dead), (2, PackStatus::Reserved)] {
        fixture.packs.shard.statuses.lock().insert(PackId(pack), status);
        uploads.push((get_pack_path(pack), fixture.objects.create_multipart(&get_pack_path(pack)).await.unwrap()));
    }
    let is_open =
        async |(path, id): &(Path, String)| fixture.objects.put_part(path, id, 0, "rows".into()).await.is_ok();

    // A role without the permission to list uploads still sweeps objects.
    fixture.gateway.set_interceptor(|request| {
        request.uri.query()?.starts_with("uploads").then(|| build_s3_error(403, "AccessDenied"))
    });
    assert_eq!(fixture.packs.store.sweep_objects(UID.shard()).await, Ok(0));
    assert!(is_open(&uploads[0]).await);

    fixture.gateway.set_interceptor(|_| None);
    assert_eq!(fixture.packs.store.sweep_objects(UID.shard()).await, Ok(0));
    assert_eq!([is_open(&uploads[0]).await, is_open(&uploads[1]).await], [false, true]);
}

#[tokio::test]
async fn unsigned_upload_that_is_damaged_in_transit_is_refused_and_repeated() {
    let fixture = GatewayFixture::start().await;
    let (upstream_url, path) = (fixture.gateway.url.clone(), get_pack_path(1));
    let damages_next_body = Arc::new(AtomicBool::new(true));
    let forward_request = async move |request: Parts, body: Bytes| {
        let mut body = body.to_vec();
        body[0] ^= u8::from(damages_next_body.swap(false, Ordering::Relaxed));
        let request = reqwest::Client::new().put(format!("{upstream_url}{}", request.uri)).headers(request.headers);
        axum::http::Response::from(request.body(body).send().await.unwrap()).map(Body::new)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let objects = build_options(format!("http://{}", listener.local_addr().unwrap())).build_store().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(forward_request)).into_future());
    let runner = RequestRunner::without_metrics(objects.clone(), BulkConfig::default());
    runner.run_operation("put", Priority::Maintenance, 5, || objects.put(&path, "bytes".into())).await.unwrap();
    assert_eq!(fixture.objects.get(&path).await.unwrap().bytes().await.unwrap(), "bytes");
}
