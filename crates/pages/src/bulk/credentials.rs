//! Keeps the service that issues temporary credentials off the path of requests.
//!
//! `object_store` renews credentials five minutes before they expire, within the request that needs them, and fails that
//! request if the renewal fails. Here a request uses the last credentials, and S3 decides whether they are still valid.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::{ClientConfigKey, CredentialProvider, Result, RetryConfig};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The provider has a cache, so most refreshes send no request.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// For each request to the issuing service.
const REQUEST_TIMEOUT: &str = "10s";
const MAX_RETRY_COUNT: usize = 3;

#[derive(Debug)]
pub(super) struct CachedCredentials {
    provider: AwsCredentialProvider,
    cache: Arc<Mutex<Option<CacheEntry>>>,
}

#[derive(Debug)]
struct CacheEntry {
    credential: Arc<AwsCredential>,
    /// `None` during a refresh.
    refresh_at: Option<Instant>,
}

impl CachedCredentials {
    /// Uses the source of credentials that `builder` selects. That service does not answer as S3 does, so it keeps the HTTP
    /// client of `object_store`, with retries and timeouts of its own.
    pub fn from_builder(builder: AmazonS3Builder) -> Result<Self> {
        let builder = builder
            .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() })
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ConnectTimeout), REQUEST_TIMEOUT);
        Ok(Self { provider: builder.build()?.credentials().clone(), cache: Arc::default() })
    }

    fn get_cached_credential(&self) -> Option<Arc<AwsCredential>> {
        let mut cache = self.cache.lock();
        let entry = cache.as_mut()?;
        if entry.refresh_at.take_if(|refresh_at| *refresh_at <= Instant::now()).is_some() {
            let (provider, cache, previous) = (self.provider.clone(), self.cache.clone(), entry.credential.clone());
            tokio::spawn(async move {
                let credential = provider.get_credential().await.unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot renew the credentials of bulk storage; using the previous ones");
                    previous
                });
                *cache.lock() = Some(CacheEntry::new(credential));
            });
        }
        Some(entry.credential.clone())
    }
}

impl CacheEntry {
    fn new(credential: Arc<AwsCredential>) -> Self {
        Self { credential, refresh_at: Some(Instant::now() + REFRESH_INTERVAL) }
    }
}

#[async_trait]
impl CredentialProvider for CachedCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> Result<Arc<AwsCredential>> {
        if let Some(credential) = self.get_cached_credential() {
            return Ok(credential);
        }
        let credential = self.provider.get_credential().await?;
        self.cache.lock().get_or_insert_with(|| CacheEntry::new(credential.clone()));
        Ok(credential)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};
    use std::time::SystemTime;

    use axum::http::StatusCode;
    use quirelog_testkit::wait_until;
    use tempfile::NamedTempFile;

    use super::*;

    /// A container credentials endpoint on loopback. Each reply has a new key id, and expires so soon that the provider
    /// renews it at once.
    struct MockIssuer {
        builder: AmazonS3Builder,
        request_count: Arc<AtomicU32>,
        _token_file: NamedTempFile,
    }

    impl MockIssuer {
        /// `should_fail` gets the index of each request.
        async fn start(should_fail: fn(u32) -> bool) -> Self {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (url, token_file) =
                (format!("http://{}", listener.local_addr().unwrap()), NamedTempFile::new().unwrap());
            let request_count = Arc::new(AtomicU32::new(0));
            let counter = request_count.clone();
            let respond = async move || {
                let index = counter.fetch_add(1, Ordering::Relaxed);
                let expiration = humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(240));
                let fields = format!(r#""SecretAccessKey": "secret", "Token": "token", "Expiration": "{expiration}""#);
                match should_fail(index) {
                    true => Err(StatusCode::SERVICE_UNAVAILABLE),
                    false => Ok(format!(r#"{{"AccessKeyId": "{index}", {fields}}}"#)),
                }
            };
            tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
            let builder = AmazonS3Builder::new()
                .with_bucket_name("quirelog")
                .with_endpoint(&url)
                .with_metadata_endpoint(&url)
                .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
                .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates), "true")
                .with_config(AmazonS3ConfigKey::ContainerCredentialsFullUri, &url)
                .with_config(AmazonS3ConfigKey::ContainerAuthorizationTokenFile, token_file.path().to_str().unwrap());
            Self { builder, request_count, _token_file: token_file }
        }
    }

    /// The behaviour of `object_store` that this module exists for.
    #[tokio::test]
    async fn provider_alone_fails_although_its_credentials_are_valid() {
        let issuer = MockIssuer::start(|index| index > 0).await;
        let provider = issuer.builder.clone().build().unwrap().credentials().clone();
        provider.get_credential().await.unwrap();
        wait_until("the provider fails", async || provider.get_credential().await.err()).await;
    }

    #[tokio::test]
    async fn failed_renewal_keeps_the_previous_credentials_until_one_succeeds() {
        const FAILURE_COUNT: u32 = MAX_RETRY_COUNT as u32 + 1;
        let issuer = MockIssuer::start(|index| (1..=FAILURE_COUNT).contains(&index)).await;
        let credentials = CachedCredentials::from_builder(issuer.builder.clone()).unwrap();
        let get_key_id = async || credentials.get_credential().await.unwrap().key_id.clone();
        let key_id =
            wait_until("the credentials are renewed", async || Some(get_key_id().await).filter(|id| id != "0"));
        assert_eq!(key_id.await, (FAILURE_COUNT + 1).to_string());
    }

    #[tokio::test]
    async fn first_request_for_credentials_is_retried() {
        let issuer = MockIssuer::start(|index| index < 2).await;
        let credentials = CachedCredentials::from_builder(issuer.builder.clone()).unwrap();
        assert_eq!(credentials.get_credential().await.unwrap().key_id, "2");
        assert_eq!(issuer.request_count.load(Ordering::Relaxed), 3);
    }
}
