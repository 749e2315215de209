//! The real S3 client against an endpoint on loopback that refuses requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use futures::future::join_all;
use metrics_exporter_prometheus::PrometheusBuilder;
use quirelog_format::PackId;
use quirelog_pages::bulk::{BulkConfig, BulkOptions};
use quirelog_pages::read::{PackError, PackStore, ReadConfig};

use crate::fixture::*;

/// Returns a store whose endpoint answers its first `refusal_count` requests with `status` and the error `code`.
async fn start_store(status: StatusCode, code: &'static str, refusal_count: u32) -> PackStore {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = BulkOptions {
        bulk_bucket: None,
        bulk_endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        bulk_region: None,
        bulk_prefix: None,
        bulk_anonymous: true,
    };
    let request_count = Arc::new(AtomicU32::new(0));
    let respond = async move |_: bytes::Bytes| match request_count.fetch_add(1, Ordering::Relaxed) < refusal_count {
        true => (status, [("etag", "1")], format!("<Error><Code>{code}</Code></Error>")),
        false => (StatusCode::OK, [("etag", "1")], String::new()),
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
    let bulk = BulkConfig { max_attempts: 2, max_retry_delay: Duration::from_millis(20), ..BulkConfig::default() };
    let config = ReadConfig { bulk, ..build_config() };
    PackStore::new(Arc::new(MockShard::default()), options.build_store().unwrap(), CLUSTER, config).unwrap()
}

async fn upload_pack(store: &PackStore, id: u64) -> Result<(), PackError> {
    let mut writer = store.create_bulk_pack(UID, PackId(id), PAGE_SIZE);
    writer.add_page(build_page(id, 1)).await?;
    writer.finish().await.map(drop)
}

#[tokio::test]
async fn retries_outlast_a_request_to_slow_down() {
    for (status, code) in [(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"), (StatusCode::TOO_MANY_REQUESTS, "Other")] {
        let store = start_store(status, code, 20).await;
        assert_eq!(join_all((1..=4).map(|id| upload_pack(&store, id))).await, vec![Ok(()); 4], "{status}");
    }
    let store = start_store(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable", 20).await;
    assert!(matches!(upload_pack(&store, 1).await, Err(PackError::BulkUnavailable(_))));
}

#[tokio::test]
async fn each_denied_request_counts_for_the_alert() {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let store = start_store(StatusCode::FORBIDDEN, "AccessDenied", 3).await;
    for id in 1..=4 {
        assert_eq!(upload_pack(&store, id).await.is_ok(), id == 4);
    }
    let (_, rule) = include_str!("../../../../deploy/alerts.yml").split_once("alert: BulkStorageFailing").unwrap();
    let (expression, _) = rule.split_once("for:").unwrap();
    let samples = recorder.handle().render();
    let sum_samples = |name: &str| -> u64 {
        let lines = samples.lines().filter(|line| line.starts_with(name));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };
    let names = expression.split(['(', '[']).filter(|word| word.starts_with("quirelog_"));
    assert_eq!(names.map(sum_samples).collect::<Vec<_>>(), [3, 4], "numerator and denominator of{expression}");
}
