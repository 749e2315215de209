//! Collects the counters of all serving processes. They come from the existing metrics, so only a request costs anything.

use std::time::Duration;

use futures::future::join_all;
use quirelog_api::activity::{ClusterActivity, DurationBucket, ServerActivity};
use quirelog_engine::error::{Error, Result};
use quirelog_protocol::control::ServerId;
use tokio::time::timeout;

use crate::authorization::Grant;
use crate::operation::Operation;
use crate::service::SessionService;

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

impl SessionService {
    pub async fn get_cluster_activity(&self, grant: &Grant) -> Result<ClusterActivity> {
        grant.check_access(Operation::GetClusterActivity.get_access())?;
        let map = self.engine.membership.get_routes().map.clone();
        let fetches = map.servers.iter().map(|(&id, info)| async move {
            (id, &info.name, timeout(FETCH_TIMEOUT, self.fetch_activity(id, &info.url)).await)
        });
        let (mut servers, mut unavailable_servers) = (Vec::new(), Vec::new());
        for (id, name, activity) in join_all(fetches).await {
            match activity {
                // A later run of a process answers at the URL of a run that the map still has.
                Ok(Ok(activity)) if activity.run_id == format_run_id(id) => servers.push(activity),
                _ => unavailable_servers.push(name.clone()),
            }
        }
        servers.sort_by(|left, right| left.name.cmp(&right.name));
        unavailable_servers.sort();
        Ok(ClusterActivity { servers, unavailable_servers })
    }

    async fn fetch_activity(&self, server: ServerId, url: &str) -> Result<ServerActivity> {
        if server == self.engine.membership.server {
            return self.get_server_activity(&Grant::Peer);
        }
        self.peers.link.fetch_activity(url).await
    }

    pub fn get_server_activity(&self, grant: &Grant) -> Result<ServerActivity> {
        grant.check_access(Operation::GetServerActivity.get_access())?;
        let metrics = quirelog_process::install_metrics().render();
        let transaction_durations =
            parse_buckets(&metrics, r#"quirelog_request_duration_seconds_bucket{route="transactions","#);
        // That histogram is registered at the start, but a counter only at its first use.
        if transaction_durations.is_empty() {
            return Err(Error::unavailable("the application of this process has its own metrics recorder"));
        }
        Ok(ServerActivity {
            name: self.engine.config.name.clone(),
            run_id: format_run_id(self.engine.membership.server),
            sampled_at_ms: self.engine.clock.now_ms(),
            commit_count: parse_counter(&metrics, "quirelog_commits_total"),
            workflow_step_count: parse_counter(&metrics, "quirelog_workflow_steps_total"),
            transaction_durations,
            commit_durations: parse_buckets(&metrics, "quirelog_commit_batch_seconds_bucket{"),
        })
    }
}

fn format_run_id(server: ServerId) -> String {
    format!("{:016x}", server.0)
}

fn parse_counter(metrics: &str, name: &str) -> u64 {
    metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).unwrap_or(0)
}

/// `line_prefix` is all that precedes the label `le`.
fn parse_buckets(metrics: &str, line_prefix: &str) -> Vec<DurationBucket> {
    let parse_line = |line: &str| {
        let (bound, count) = line.strip_prefix(line_prefix)?.strip_prefix("le=\"")?.split_once("\"} ")?;
        let max_s = Some(bound.parse::<f64>().ok()?).filter(|max_s| max_s.is_finite());
        Some(DurationBucket { max_s, count: count.parse().ok()? })
    };
    metrics.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const METRICS: &str = "# TYPE steps_total counter\nsteps_total_bytes 9\nsteps_total 7\n\
        wait_bucket{route=\"a\",le=\"0.5\"} 2\nwait_bucket{route=\"a\",le=\"+Inf\"} 3\nwait_bucket{route=\"b\",le=\"0.5\"} 8\n";

    #[test]
    fn only_the_named_series_is_parsed() {
        assert_eq!((parse_counter(METRICS, "steps_total"), parse_counter(METRICS, "steps")), (7, 0));
        let expected = [DurationBucket { max_s: Some(0.5), count: 2 }, DurationBucket { max_s: None, count: 3 }];
        assert_eq!(parse_buckets(METRICS, "wait_bucket{route=\"a\","), expected);
    }
}
