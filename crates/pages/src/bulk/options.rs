//! Command-line options that build the S3 client. Credentials come only from the environment.

use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path;
use object_store::{ClientConfigKey, RetryConfig};

use super::BulkStore;
use super::credentials::CachedCredentials;
use super::s3_store::{S3Store, create_error};
use super::transport::Transport;

const DEFAULT_REGION: &str = "us-east-1";
const EMULATOR_BUCKET: &str = "quirelog";

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Bulk storage")]
pub struct BulkOptions {
    /// S3 bucket. Credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY or, without those, from the
    /// machine's web identity, container role or instance role [required; default with --bulk-anonymous: quirelog]
    #[arg(long, env = "QUIRELOG_BULK_BUCKET", value_name = "NAME")]
    pub bulk_bucket: Option<String>,
    /// URL of an S3-compatible service [default: AWS_ENDPOINT_URL, or Amazon S3]
    #[arg(long, env = "QUIRELOG_BULK_ENDPOINT", value_name = "URL", value_parser = parse_endpoint)]
    pub bulk_endpoint: Option<String>,
    /// S3 region [default: AWS_REGION, or us-east-1]
    #[arg(long, env = "QUIRELOG_BULK_REGION", value_name = "REGION")]
    pub bulk_region: Option<String>,
    /// Prefix of every object key. It must be the same on all serving processes
    #[arg(long, env = "QUIRELOG_BULK_PREFIX", value_name = "PREFIX")]
    pub bulk_prefix: Option<String>,
    /// Send unsigned requests and look for no credentials, as for `quirelog s3`
    #[arg(long, env = "QUIRELOG_BULK_ANONYMOUS", requires = "bulk_endpoint")]
    pub bulk_anonymous: bool,
}

impl BulkOptions {
    /// Builds the client without sending a request.
    pub fn build_store(&self) -> Result<Arc<dyn BulkStore>, object_store::Error> {
        let builder = self.create_builder()?;
        let transport = Transport::new(|key| builder.get_config_value(&AmazonS3ConfigKey::Client(key)));
        let transport = transport.map_err(create_error)?;
        let credentials = Arc::new(CachedCredentials::from_builder(builder.clone())?);
        let region = builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or_else(|| DEFAULT_REGION.into());
        let bucket = builder.with_credentials(credentials).with_http_connector(transport.clone()).build()?;
        Ok(Arc::new(S3Store::new(bucket, self.parse_prefix()?, transport, (!self.bulk_anonymous).then_some(region))))
    }

    pub fn get_location(&self) -> Result<super::BulkLocation, object_store::Error> {
        let builder = self.create_builder()?;
        let get_value = |key| builder.get_config_value(&key);
        let endpoint = get_value(AmazonS3ConfigKey::S3Endpoint).or_else(|| get_value(AmazonS3ConfigKey::Endpoint));
        let bucket = get_value(AmazonS3ConfigKey::Bucket).unwrap_or_default();
        Ok(super::BulkLocation::new(&endpoint.unwrap_or_default(), &bucket, self.parse_prefix()?.as_ref()))
    }

    fn parse_prefix(&self) -> Result<Path, object_store::Error> {
        Ok(Path::parse(self.bulk_prefix.as_deref().unwrap_or_default())?)
    }

    fn create_builder(&self) -> Result<AmazonS3Builder, object_store::Error> {
        // Bucket names of a public service are global, so a default could name a bucket that someone else owns.
        let is_emulator = self.bulk_anonymous && self.bulk_endpoint.is_some();
        let bucket = self.bulk_bucket.as_deref().or(is_emulator.then_some(EMULATOR_BUCKET));
        let bucket = bucket.ok_or_else(|| create_error("--bulk-bucket is required"))?;
        // The scheduler owns retries and timeouts, so the client's are set out of the way.
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ConnectTimeout), "1h")
            // With AWS_UNSIGNED_PAYLOAD, S3 would verify no hash of an upload.
            .with_unsigned_payload(false)
            .with_disable_bulk_delete(true);
        if let Some(endpoint) = &self.bulk_endpoint {
            // `S3Endpoint` takes precedence over every endpoint variable.
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        if has_plain_endpoint(&builder) {
            builder = builder.with_allow_http(true);
        }
        if let Some(region) = &self.bulk_region {
            builder = builder.with_region(region);
        }
        if self.bulk_anonymous {
            // Static credentials keep the builder from choosing a provider that asks a metadata service.
            builder = builder.with_access_key_id("anonymous").with_secret_access_key("").with_skip_signature(true);
        }
        if !needs_certificates(&builder) {
            builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates), "true");
        }
        Ok(builder)
    }
}

/// Loading the system's CA certificates fails on a machine that has none, so it is skipped if no request uses TLS.
fn needs_certificates(builder: &AmazonS3Builder) -> bool {
    use AmazonS3ConfigKey::{AccessKeyId, ContainerCredentialsFullUri, WebIdentityTokenFile};

    let get_value = |key| builder.get_config_value(&key);
    let is_plain = |url: String| url.starts_with("http://");
    let fetches_credentials_with_tls = get_value(AccessKeyId).is_none()
        && (get_value(WebIdentityTokenFile).is_some() || !get_value(ContainerCredentialsFullUri).is_none_or(is_plain));
    fetches_credentials_with_tls || !has_plain_endpoint(builder)
}

fn has_plain_endpoint(builder: &AmazonS3Builder) -> bool {
    let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let endpoint = endpoints.iter().find_map(|key| builder.get_config_value(key));
    endpoint.is_some_and(|url| url.to_lowercase().starts_with("http://"))
}

fn parse_endpoint(text: &str) -> Result<String, String> {
    let uri: http::Uri = text.parse().map_err(|error| format!("endpoint is not a URL: {error}"))?;
    if !matches!(uri.scheme_str(), Some("http" | "https")) {
        return Err("endpoint must start with http:// or https://".into());
    }
    Ok(text.into())
}
