//! Reads the metrics of all nodes, and reports for an interval how long each stage of a step took and what the store
//! nodes wrote for it.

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

/// Values by the name and labels of their series.
type Values = BTreeMap<String, f64>;

/// One element for each node, which is `None` if the node did not answer.
pub struct StageSample(Vec<Option<Values>>);

/// The increases, summed over the nodes that answered at both ends of an interval.
pub struct StageReport(Values);

impl StageProbe {
    pub fn new<'a>(urls: impl Iterator<Item = &'a String>, options: &ClientOptions) -> anyhow::Result<Self> {
        let options = ClientOptions { attempt_timeout: READ_TIMEOUT, retry_timeout: Duration::ZERO, ..options.clone() };
        Ok(Self(urls.map(|url| Client::with_options([url], options.clone())).collect::<Result<_, _>>()?))
    }

    pub async fn take_sample(&self) -> StageSample {
        let parse_line = |line: &str| {
            let (series, value) = line.rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        };
        let read_node = async |client: &Client| {
            let response = client.send(Request::new(Method::GET, "/metrics")).await.ok()?;
            Some(response.text().await.ok()?.lines().filter_map(parse_line).collect())
        };
        StageSample(join_all(self.0.iter().map(read_node)).await)
    }

    /// Reports the next `duration`.
    pub async fn measure_stages(&self, duration: Duration) -> StageReport {
        let (earlier, ()) = tokio::join!(self.take_sample(), tokio::time::sleep(duration));
        self.take_sample().await.subtract(&earlier)
    }
}

impl StageSample {
    pub fn subtract(self, earlier: &Self) -> StageReport {
        let mut increases = Values::new();
        for (values, earlier_values) in self.0.into_iter().zip(&earlier.0) {
            let (Some(values), Some(earlier_values)) = (values, earlier_values) else { continue };
            for (series, value) in values {
                let increase = value - earlier_values.get(&series).unwrap_or(&0.0);
                *increases.entry(series).or_default() += increase;
            }
        }
        StageReport(increases)
    }
}

impl StageReport {
    /// The upper bound in seconds and the cumulative count of each bucket, in ascending order.
    fn list_buckets(&self, stage: &str) -> Vec<(f64, f64)> {
        let prefix = format!("{STAGE_METRIC_NAME}_bucket{{stage=\"{stage}\",le=\"");
        let parse_bound = |series: &str| series.strip_prefix(&prefix)?.strip_suffix("\"}")?.parse::<f64>().ok();
        let mut buckets: Vec<_> =
            self.0.iter().filter_map(|(series, &count)| Some((parse_bound(series)?, count))).collect();
        buckets.sort_by(|left, right| left.0.total_cmp(&right.0));
        buckets
    }

    fn format_writes(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_increase = |series: &str| self.0.get(series).copied().unwrap_or(0.0);
        let per_commit = |series: &str| get_increase(series) / get_increase("quirelog_commits_total");
        let [log_files, buffers, entries, zeros, value_files, compacted] =
            ["log_file_written", "buffer_written", "log_written", "log_extension", "applied_written", "compacted"]
                .map(|name| per_commit(&format!("quirelog_store_{name}_bytes_total")));
        let (record, total) = (per_commit("quirelog_commit_bytes_total"), log_files + value_files);
        if !log_files.is_normal() {
            return Ok(());
        }
        write!(
            formatter,
            "\n  store nodes write {total:.0} bytes in {:.2} log writes for a record of {record:.0}, which is {:.1} \
             times it: commit buffers {buffers:.0}, Raft entries {entries:.0}, log headers and padding {:.0}, zeros \
             in new log files {zeros:.0}, flushes {:.0}, compaction {compacted:.0}",
            per_commit("quirelog_store_log_write_seconds_count"),
            total / record,
            log_files - buffers - entries - zeros,
            value_files - compacted,
        )
    }
}

/// Interpolates within the bucket, as Prometheus does.
fn estimate_quantile_s(buckets: &[(f64, f64)], rank: f64) -> f64 {
    let index = buckets.partition_point(|(_, count)| *count < rank);
    let (lower_s, lower_count) = buckets[..index].last().copied().unwrap_or_default();
    buckets.get(index).map_or(f64::INFINITY, |(bound_s, count)| {
        lower_s + (bound_s - lower_s) * (rank - lower_count) / (count - lower_count)
    })
}

/// Each line starts with a newline, so a report without samples adds nothing to a line of other figures.
impl fmt::Display for StageReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for stage in STAGE_NAMES {
            let buckets = self.list_buckets(stage);
            let Some(&(_, sample_count)) = buckets.last().filter(|(_, count)| *count > 0.0) else { continue };
            write!(formatter, "\n  stage {stage:<17} {sample_count:>7} samples, ms:")?;
            for quantile in QUANTILES {
                let value_ms = 1e3 * estimate_quantile_s(&buckets, quantile * sample_count);
                write!(formatter, " p{:<4} {value_ms:>6.2}", quantile * 100.0)?;
            }
        }
        self.format_writes(formatter)
    }
}
