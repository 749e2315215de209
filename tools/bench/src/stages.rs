//! Reads the cluster's histograms of the stages of a step, and reports their quantiles over an interval.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use quirelog_client::{Client, ClientOptions, Method, Request};
use quirelog_process::{STAGE_METRIC_NAME, STAGE_NAMES};

const READ_TIMEOUT: Duration = Duration::from_secs(2);
const QUANTILES: [f64; 4] = [0.5, 0.9, 0.99, 0.999];

#[derive(Clone, Default)]
pub struct StageProbe(Vec<Client>);

/// Cumulative counts by stage and by upper bound in microseconds.
type Buckets = BTreeMap<String, BTreeMap<u64, u64>>;

/// One element for each node, which is `None` if the node did not answer.
pub struct StageSample(Vec<Option<Buckets>>);

/// The sum over the nodes that answered at both ends of an interval.
#[derive(Default)]
pub struct StageReport(Buckets);

impl StageProbe {
    pub fn new<'a>(urls: impl Iterator<Item = &'a String>, options: &ClientOptions) -> anyhow::Result<Self> {
        let options = ClientOptions { attempt_timeout: READ_TIMEOUT, retry_timeout: Duration::ZERO, ..options.clone() };
        Ok(Self(urls.map(|url| Client::with_options([url], options.clone())).collect::<Result<_, _>>()?))
    }

    pub async fn take_sample(&self) -> StageSample {
        let read_node = async |client: &Client| {
            let response = client.send(Request::new(Method::GET, "/metrics")).await.ok()?;
            Some(parse_buckets(&response.text().await.ok()?))
        };
        StageSample(join_all(self.0.iter().map(read_node)).await)
    }

    /// Reports the next `duration`.
    pub async fn measure_stages(&self, duration: Duration) -> StageReport {
        let (earlier, ()) = tokio::join!(self.take_sample(), tokio::time::sleep(duration));
        self.take_sample().await.subtract(&earlier)
    }
}

fn parse_buckets(text: &str) -> Buckets {
    let prefix = format!("{STAGE_METRIC_NAME}_bucket{{stage=\"");
    let parse_line = |line: &str| {
        let (stage, rest) = line.strip_prefix(&prefix)?.split_once("\",le=\"")?;
        let (bound_s, count) = rest.split_once("\"} ")?;
        Some((stage.to_owned(), (bound_s.parse::<f64>().ok()? * 1e6).round() as u64, count.parse().ok()?))
    };
    let mut buckets = Buckets::new();
    for (stage, bound_us, count) in text.lines().filter_map(parse_line) {
        buckets.entry(stage).or_default().insert(bound_us, count);
    }
    buckets
}

impl StageSample {
    pub fn subtract(self, earlier: &Self) -> StageReport {
        let mut total = Buckets::new();
        for (later, earlier) in self.0.into_iter().zip(&earlier.0).filter_map(|(a, b)| a.zip(b.as_ref())) {
            for (stage, counts) in later {
                let get_earlier_count = |bound_us| earlier.get(&stage).and_then(|counts| counts.get(&bound_us));
                let total_counts = total.entry(stage.clone()).or_default();
                for (bound_us, count) in counts {
                    *total_counts.entry(bound_us).or_default() +=
                        count.saturating_sub(get_earlier_count(bound_us).copied().unwrap_or(0));
                }
            }
        }
        StageReport(total)
    }
}

/// Interpolates within the bucket, as Prometheus does.
fn estimate_quantile_ms(counts: &BTreeMap<u64, u64>, rank: f64) -> f64 {
    let (mut lower_us, mut lower_count) = (0.0, 0.0);
    for (&bound_us, &count) in counts.iter().filter(|(bound_us, _)| **bound_us < u64::MAX) {
        let (bound_us, count) = (bound_us as f64, count as f64);
        if count >= rank {
            return (lower_us + (bound_us - lower_us) * (rank - lower_count) / (count - lower_count)) / 1e3;
        }
        (lower_us, lower_count) = (bound_us, count);
    }
    f64::INFINITY
}

/// Each line starts with a newline, so a report without samples adds nothing to a line of other figures.
impl fmt::Display for StageReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (stage, counts) in STAGE_NAMES.iter().filter_map(|stage| Some((stage, self.0.get(*stage)?))) {
            let Some(&sample_count) = counts.values().last().filter(|count| **count > 0) else { continue };
            write!(formatter, "\n  stage {stage:<17} {sample_count:>7} samples, ms:")?;
            for quantile in QUANTILES {
                let value_ms = estimate_quantile_ms(counts, quantile * sample_count as f64);
                write!(formatter, " p{:<4} {value_ms:>6.2}", quantile * 100.0)?;
            }
        }
        Ok(())
    }
}
