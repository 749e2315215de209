//! A cluster in which three store nodes hold every replica of some shards.

use std::collections::BTreeMap;
use std::process::Output;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use quirelog_client::{ReleaseChoices, Session, Statement, TargetState};
use quirelog_testkit::{FaultSettings, Role, TestCluster, wait_until};
use serde_json::{Value, json};

use crate::cluster::*;
use crate::restore::configure_cluster;

pub struct Fixture {
    pub cluster: TestCluster,
    pub lost_shards: Vec<u16>,
    /// The nodes that hold `lost_shards`.
    pub lost_nodes: Vec<String>,
    /// Open ledgers in `lost_shards`, and in the others.
    pub lost: Vec<Session>,
    pub healthy: Vec<Session>,
    next_ledger_index: usize,
    is_backup_stopped: AtomicBool,
}

impl Fixture {
    /// The control group survives the loss unless `loses_control_group`.
    pub async fn start(shard_count: u16, ledger_count: usize, loses_control_group: bool) -> Result<Self> {
        Self::start_with_stores(6, shard_count, ledger_count, loses_control_group).await
    }

    pub async fn start_with_stores(
        store_count: u16,
        shard_count: u16,
        ledger_count: usize,
        loses_control_group: bool,
    ) -> Result<Self> {
        let cluster = TestCluster::start(|options| {
            configure_cluster(options);
            (options.stores, options.shard_count, options.servers) = (Some(store_count), Some(shard_count), 2);
        })
        .await?;
        let groups = wait_until("every group is placed", async || {
            let groups = cluster.client.get_cluster_status().await.ok()?.groups;
            groups.iter().all(|group| group.is_placed).then_some(groups)
        })
        .await;
        let (control, shards) = groups.split_first().unwrap();
        let has_control_majority = |nodes: &[String]| nodes.iter().all(|node| control.voters.contains(node));
        let lost_group = shards.iter().find(|group| has_control_majority(&group.voters) == loses_control_group);
        let lost_nodes = lost_group.unwrap().voters.clone();
        let lost_shards = shards.iter().filter(|group| group.voters == lost_nodes).filter_map(|group| group.shard);
        let lost_shards = lost_shards.collect();
        let mut fixture = Self {
            cluster,
            lost_shards,
            lost_nodes,
            lost: Vec::new(),
            healthy: Vec::new(),
            next_ledger_index: 0,
            is_backup_stopped: AtomicBool::new(false),
        };
        for _ in 0..ledger_count {
            let (lost, healthy) = (fixture.open_ledger(true).await?, fixture.open_ledger(false).await?);
            fixture.lost.push(lost);
            fixture.healthy.push(healthy);
        }
        Ok(fixture)
    }

    /// Creates a ledger in one of the lost shards, or in another.
    pub async fn open_ledger(&mut self, is_lost: bool) -> Result<Session> {
        let ledger = self.allocate_session(is_lost).await?;
        run_workflow(&ledger, "open", "open_ledger", json!({ "capital_cents": CAPITAL_CENTS })).await?;
        Ok(ledger)
    }

    /// Returns a session of such a shard that does not exist yet.
    pub async fn allocate_session(&mut self, is_lost: bool) -> Result<Session> {
        let shard_count = self.cluster.client.get_cluster_status().await?.description.shard_count;
        loop {
            let id = format!("ledger-{}", self.next_ledger_index);
            self.next_ledger_index += 1;
            if self.lost_shards.contains(&quirelog_format::SessionId::new(&id)?.slot().shard(shard_count).0) == is_lost
            {
                return Ok(self.cluster.client.session(id));
            }
        }
    }

    /// Keeps the steps from now on out of the backup, until the nodes are lost.
    pub async fn stop_backup(&self) -> Result<()> {
        self.cluster.wait_for_backup().await;
        self.cluster.get_bulk_probe()?.set_faults(FaultSettings { outage: true, ..FaultSettings::default() }).await?;
        self.is_backup_stopped.store(true, Ordering::Relaxed);
        let is_stalled =
            async || (self.cluster.get_backup_status().await.ok()?["age_ms"].as_u64()? > 2_000).then_some(());
        wait_until("the uploads have stalled", is_stalled).await;
        Ok(())
    }

    /// After `stop_backup`, it ends the outage only once no upload has the lost steps.
    pub async fn lose_nodes(&mut self) -> Result<()> {
        self.kill_lost_nodes()?;
        // An archiver reads the queue again after each failure, so only a failure after the kill ends its uploads.
        if self.is_backup_stopped.load(Ordering::Relaxed) {
            for &shard in &self.lost_shards {
                let count_at_kill = self.count_archiver_failures(shard)?;
                let has_failed = async || (self.count_archiver_failures(shard).ok()? > count_at_kill).then_some(());
                wait_until("the archiver has failed since the kill", has_failed).await;
            }
        }
        self.end_outage().await
    }

    fn count_archiver_failures(&self, shard: u16) -> Result<usize> {
        let message = format!(r#""cannot archive the shard","shard":"{shard}""#);
        let servers = self.cluster.list_nodes(Role::Server).into_iter();
        servers.map(|server| Ok(std::fs::read_to_string(server.log_file)?.matches(&message).count())).sum()
    }

    /// Also moves the data directory of each to the same path with the extension `old`.
    pub fn kill_lost_nodes(&mut self) -> Result<()> {
        self.lost_nodes.iter().try_for_each(|name| self.cluster.kill_node(name))?;
        for name in &self.lost_nodes {
            let directory = self.cluster.find_node(name)?.data_dir.clone().unwrap();
            if directory.with_extension("old").exists() {
                std::fs::remove_dir_all(directory.with_extension("old"))?;
            }
            std::fs::rename(&directory, directory.with_extension("old"))?;
        }
        Ok(())
    }

    pub async fn end_outage(&self) -> Result<()> {
        self.is_backup_stopped.store(false, Ordering::Relaxed);
        self.cluster.get_bulk_probe()?.set_faults(FaultSettings::default()).await
    }

    /// Returns once the lost nodes run on empty directories, and have the cluster map.
    pub async fn replace_nodes(&mut self) -> Result<()> {
        self.cluster.start_stopped_nodes()?;
        wait_until("the new nodes answer", async || {
            let output = self.run_command(&[]).await.ok()?;
            String::from_utf8_lossy(&output.stderr).contains("--accept-data-loss").then_some(())
        })
        .await;
        Ok(())
    }

    /// Runs `restore-shard` for the lost shards.
    pub async fn run_command(&self, arguments: &[&str]) -> Result<Output> {
        self.run_command_for_shards(&self.lost_shards, arguments).await
    }

    pub async fn run_command_for_shards(&self, shards: &[u16], arguments: &[&str]) -> Result<Output> {
        Ok(self.build_command(shards, arguments)?.output().await?)
    }

    pub fn build_command(&self, shards: &[u16], arguments: &[&str]) -> Result<tokio::process::Command> {
        let (shards, stores) = (Vec::from_iter(shards.iter().map(u16::to_string)), self.cluster.get_stores_option()?);
        let shards = Vec::from_iter(shards.iter().map(String::as_str));
        self.cluster.build_backup_command(&[&["restore-shard", &stores], &shards[..], arguments].concat())
    }

    /// Returns the report. The command must fail exactly if that has something to decide.
    pub async fn restore_shards(&self) -> Result<Value> {
        let output = self.run_command(&["--accept-data-loss", "--json"]).await?;
        ensure!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
        let report: Value = serde_json::from_slice(&output.stdout)?;
        let is_settled =
            ["problems", "lost_sends", "lost_targets", "unchecked"].iter().all(|key| report[key] == json!([]));
        assert_eq!(output.status.success(), is_settled, "{report}");
        Ok(report)
    }

    /// The amounts that the cash accounts have under each transfer's description, with refunds.
    pub async fn read_transfers(&self) -> Result<BTreeMap<String, Vec<i64>>> {
        let mut amounts = BTreeMap::<String, Vec<i64>>::new();
        for ledger in self.lost.iter().chain(&self.healthy) {
            let sql = "SELECT replace(description, 'refund of ', ''), amount_cents FROM entries JOIN postings ON entry_id = id \
                       WHERE account = 'cash' AND description GLOB '*transfer *'";
            for row in &ledger.query(&[Statement::new(sql)]).await?.results[0].rows {
                amounts.entry(row[0].as_str().unwrap().into()).or_default().push(row[1].as_i64().unwrap());
            }
        }
        amounts.values_mut().for_each(|amounts| amounts.sort_unstable());
        Ok(amounts)
    }

    /// Releases each of the report's `held_sessions`, with all its messages.
    pub async fn release_held_sessions(&self, report: &Value) -> Result<()> {
        for id in report["held_sessions"].as_array().unwrap() {
            let session = self.cluster.client.session(id.as_str().unwrap());
            let work = session.get_held_work().await?;
            assert!(work.is_held, "{id}");
            // A reply can remove a target that the session only calls, and the release would then refuse its name.
            let targets = work.targets.into_iter().filter(|target| target.state == TargetState::Unconfirmed);
            let deliver_to = targets.map(|target| target.session).collect();
            session.release_workflows(&ReleaseChoices { deliver_to, ..ReleaseChoices::default() }).await?;
        }
        Ok(())
    }

    pub async fn wait_until_transfers_end(&self) {
        let sql = "SELECT (SELECT count(*) FROM _quirelog_workflows WHERE name GLOB '*transfer' \
                   AND status IN ('running', 'waiting')) + (SELECT count(*) FROM _quirelog_workflow_outbox)";
        for ledger in self.lost.iter().chain(&self.healthy).chain(&self.lost) {
            let has_ended = async || (query_row(ledger, sql).await.ok()? == json!([0])).then_some(());
            wait_until(&format!("the transfers of {} have ended", ledger.id()), has_ended).await;
        }
    }
}

#[track_caller]
pub fn assert_refused(output: Output, expected_text: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected_text), "{message}");
}

pub fn describe_transfer(sender: &Session, workflow_id: &str) -> String {
    format!("transfer {}/{workflow_id}", sender.id())
}

pub async fn run_transfer(sender: &Session, workflow_id: &str, target: &Session, amount_cents: i64) -> Result<()> {
    run_workflow(sender, workflow_id, "transfer", json!({ "target_ledger": target.id(), "amount_cents": amount_cents }))
        .await
}
