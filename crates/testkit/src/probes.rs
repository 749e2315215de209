//! Reads and fault settings of nodes, outside the public API.

use std::time::Duration;

use quirelog_s3::{FaultSettings, Stats};

const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn build_http_client() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PROBE_TIMEOUT).build()
}

/// The control routes of the S3 emulator at a URL.
#[derive(Clone)]
pub struct BulkProbe(pub String);

impl BulkProbe {
    pub async fn set_faults(&self, settings: FaultSettings) -> anyhow::Result<()> {
        build_http_client()?.put(format!("{}/_faults", self.0)).json(&settings).send().await?.error_for_status()?;
        Ok(())
    }

    pub async fn get_stats(&self) -> anyhow::Result<Stats> {
        Ok(build_http_client()?.get(format!("{}/_stats", self.0)).send().await?.json().await?)
    }

    /// The bytes that were read from the objects of the session whose status has `uid`.
    pub async fn get_session_read_bytes(&self, uid: &str) -> anyhow::Result<u64> {
        Ok(build_http_client()?.get(format!("{}/_stats/get_bytes/{uid}-", self.0)).send().await?.json().await?)
    }
}

/// Returns `sum_samples` of the metrics of the node at `url`.
pub async fn read_metric(url: &str, series: &str) -> anyhow::Result<f64> {
    let text = build_http_client()?.get(format!("{url}/metrics")).send().await?.error_for_status()?.text().await?;
    sum_samples(&text, series)
}

/// Sums the samples in Prometheus `text` whose name is `series`, or whose name and labels are exactly `series`.
pub fn sum_samples(text: &str, series: &str) -> anyhow::Result<f64> {
    let samples = text.lines().filter_map(|line| line.strip_prefix(series)).filter(|rest| rest.starts_with([' ', '{']));
    samples.map(|rest| Ok(rest.rsplit(' ').next().unwrap_or_default().parse::<f64>()?)).sum()
}
