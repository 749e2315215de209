//! Several S3 emulators behind a router behave as one bucket.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use quirelog_bench::bulk_router::serve_bulk_router;
use quirelog_s3::{S3Options, S3Server};
use quirelog_testkit::BulkProbe;

/// More than a page of a listing on each of two emulators.
const OBJECT_COUNT: usize = 2_300;

#[tokio::test(flavor = "multi_thread")]
async fn routed_bucket_lists_copies_and_deletes_objects_of_all_emulators() {
    let (directory, mut backends) = (tempfile::tempdir().unwrap(), Vec::new());
    for name in ["first", "second"] {
        let (data_dir, listen) = (directory.path().join(name), "127.0.0.1:0".parse().unwrap());
        let options = S3Options {
            data_dir,
            listen,
            bucket: "bucket".into(),
            allow_unauthenticated_network: false,
            upstream: None,
        };
        let server = S3Server::bind(options).await.unwrap();
        backends.push(server.local_address().unwrap().to_string());
        tokio::spawn(server.serve());
    }
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(serve_bulk_router(listener, backends.clone()));
    let builder = AmazonS3Builder::new().with_endpoint(&url).with_allow_http(true).with_bucket_name("bucket");
    let bucket = &builder.with_access_key_id("test").with_secret_access_key("test").build().unwrap();

    let paths: Vec<_> = (0..OBJECT_COUNT).map(|index| Path::from(format!("packs/{index:04}"))).collect();
    let source = &paths[0];
    bucket.put(source, "contents".into()).await.unwrap();
    stream::iter(&paths[1..]).map(Ok).try_for_each_concurrent(64, |path| bucket.copy(source, path)).await.unwrap();
    let list_paths = async || bucket.list(None).map_ok(|object| object.location).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(list_paths().await, paths);
    assert_eq!(bucket.list_with_delimiter(None).await.unwrap().common_prefixes, [Path::from("packs")]);
    for path in &paths[..8] {
        assert_eq!(bucket.get_range(path, 1..4).await.unwrap(), "ont");
        assert_eq!(bucket.head(path).await.unwrap().size, 8);
    }
    for path in &paths[..8] {
        bucket.put_multipart(path).await.unwrap();
    }
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let uploads = client.get(format!("{url}/bucket?uploads")).send().await.unwrap().text().await.unwrap();
    assert!(
        uploads.starts_with("<ListMultipartUploadsResult>") && uploads.matches("<Upload>").count() == 8,
        "{uploads}"
    );
    assert!(BulkProbe(url).get_stats().await.unwrap().object_count >= OBJECT_COUNT as u64);
    for backend in &backends {
        assert!(BulkProbe(format!("http://{backend}")).get_stats().await.unwrap().object_count > 1_000);
    }

    let deleted_paths = stream::iter(paths[..2_000].to_vec()).map(Ok).boxed();
    bucket.delete_stream(deleted_paths).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(list_paths().await, paths[2_000..]);
    assert!(matches!(bucket.copy(source, &paths[1]).await, Err(object_store::Error::NotFound { .. })));
}
