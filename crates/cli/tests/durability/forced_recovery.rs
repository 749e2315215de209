//! Forced recovery after a majority of a group's store nodes is lost for good, or of restored backups.

use std::process::{Command, Output};
use std::time::Duration;

use futures::future::join_all;
use quirelog_client::{Method, Request};
use quirelog_testkit::{BucketGateway, DevOptions, Role, TestCluster, build_s3_error, wait_until};

use crate::bucket::{list_all_keys, list_object_keys};
use crate::compatibility::load_fixture;
use crate::files::replace_directory;
use crate::history::wait_for_refusal;
use crate::ledger::Ledger;
use crate::membership::{add_store, wait_until_replicated_on};
use crate::nodes::*;

/// Runs the command with `--replace-original` on the directory of `store-0`, which is node 1.
pub fn recover_store(cluster: &TestCluster, arguments: &[&str]) -> Output {
    recover_node(cluster, 0, arguments)
}

fn recover_node(cluster: &TestCluster, index: u64, arguments: &[&str]) -> Output {
    build_recover_command(cluster, index).arg("--replace-original").args(arguments).output().unwrap()
}

/// The command has the bulk storage options of `server-0`, and lacks the intent.
pub fn build_recover_command(cluster: &TestCluster, index: u64) -> Command {
    let mut command = build_bucket_command(cluster, &["recover-store", &format!("--node-id={}", index + 1)]);
    command.arg("--data-dir").arg(get_data_directory(cluster, &format!("store-{index}")));
    command
}

fn build_bucket_command(cluster: &TestCluster, arguments: &[&str]) -> Command {
    let server_arguments = cluster.find_node("server-0").unwrap().command.iter();
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    command.args(arguments).args(server_arguments.filter(|argument| argument.starts_with("--bulk-")));
    command
}

/// Kills the running store nodes, and runs the command on all but `lost_indexes`. Returns the survivors' names.
fn recover_survivors(cluster: &mut TestCluster, lost_indexes: &[u64]) -> Vec<String> {
    let mut arguments: Vec<_> = lost_indexes.iter().map(|index| format!("--lost-nodes={}", index + 1)).collect();
    arguments.push("--accept-data-loss".to_owned());
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let stores = cluster.list_nodes(Role::Store);
    kill_stores(cluster);
    let survivor_indexes = (0..stores.len() as u64).filter(|index| !lost_indexes.contains(index));
    let recover = |index| {
        let output = recover_node(cluster, index, &arguments);
        assert!(output.status.success(), "{output:?}");
        format!("store-{index}")
    };
    survivor_indexes.map(recover).collect()
}

/// Makes `--peers` of each survivor list exactly `survivors`. Returns their addresses.
fn set_peers(cluster: &mut TestCluster, survivors: &[String]) -> Vec<String> {
    let find_address = |name: &String| {
        let command = &cluster.find_node(name).unwrap().command;
        command.iter().find_map(|argument| argument.strip_prefix("--listen=")).unwrap().to_owned()
    };
    let addresses: Vec<_> = survivors.iter().map(find_address).collect();
    for name in survivors {
        set_option(cluster, name, "peers", Some(&addresses.join(",")));
    }
    addresses
}

pub fn kill_stores(cluster: &mut TestCluster) {
    for store in cluster.list_nodes(Role::Store) {
        if cluster.is_running(&store.name) {
            cluster.kill_node(&store.name).unwrap();
        }
    }
}

pub async fn wait_for_recovery_cause(cluster: &TestCluster, name: &str, expected_cause: &str) {
    let log_file = &cluster.find_node(name).unwrap().log_file;
    wait_until(&format!("{name} waits because {expected_cause}"), async || {
        std::fs::read_to_string(log_file).ok()?.contains(expected_cause).then_some(())
    })
    .await;
}

#[track_caller]
pub fn assert_refused(output: Output, expected_message: &str) {
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && message.contains(expected_message), "{message}");
}

#[tokio::test]
async fn lagging_survivor_resumes_alone_reuses_no_object_key_and_grows_again() {
    let mut cluster = start_cluster(3, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ledger.promote_packs().await;
    assert_refused(recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]), "locked");
    // The last step is on both remaining nodes, so `store-0` has everything up to it.
    cluster.kill_node("store-1").unwrap();
    ledger.append_rows(1).await;
    cluster.kill_node("store-0").unwrap();
    cluster.start_node("store-1").unwrap();
    let lost_ledger = Ledger::create(&cluster.client, "lost", 20).await;
    lost_ledger.promote_packs().await;
    ledger.clone().append_rows(20).await;
    ledger.promote_packs().await;
    let old_keys = list_object_keys(&cluster).await;
    cluster.kill_node("store-1").unwrap();
    cluster.kill_node("store-2").unwrap();

    assert_refused(recover_store(&cluster, &["--lost-nodes=2,3"]), "loses every acknowledged step");
    let output = recover_store(&cluster, &["--lost-nodes=2", "--accept-data-loss"]);
    assert!(String::from_utf8_lossy(&output.stdout).contains("once the nodes [3] have also run"), "{output:?}");
    let output = recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    cluster.start_node("store-0").unwrap();

    // The serving process keeps running, with caches and an epoch from the lost history.
    ledger.assert_intact().await;
    assert!(lost_ledger.check_rows().await.is_err());
    ledger.append_rows(5).await;
    ledger.promote_packs().await;
    let new_keys: Vec<_> = list_object_keys(&cluster).await.into_iter().filter(|key| !old_keys.contains(key)).collect();
    assert!(!new_keys.is_empty() && new_keys.iter().all(|key| key.contains("/r01_")), "{new_keys:?}");
    assert_eq!(cluster.get_bulk_probe().unwrap().get_stats().await.unwrap().overwrite_count, 0);

    add_store(&mut cluster, 3).await;
    add_store(&mut cluster, 4).await;
    wait_until_replicated_on(&cluster, &[0, 3, 4]).await;
    cluster.kill_node("store-0").unwrap();
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn restored_backup_of_a_single_store_resumes_without_reusing_an_id() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    let (data_directory, backup_directory) =
        (get_data_directory(&cluster, "store-0"), cluster.directory().join("backup"));
    cluster.kill_node("store-0").unwrap();
    replace_directory(&data_directory, &backup_directory);
    resume_cluster(&mut cluster).await;
    let lost_ledger = Ledger::create(&cluster.client, "lost", 20).await;
    lost_ledger.promote_packs().await;
    lost_ledger.assert_intact().await;
    cluster.kill_node("store-0").unwrap();
    replace_directory(&backup_directory, &data_directory);

    cluster.start_node("store-0").unwrap();
    let is_refusing = |replica: &serde_json::Value| {
        replica["loss"] == "behind_witness"
            && replica["no_leader_cause"].as_str().is_some_and(|cause| cause.contains("run recover-store"))
    };
    wait_until("the store node has refused its disk", async || {
        list_replicas(&cluster, "store-0")
            .await
            .filter(|replicas| !replicas.is_empty() && replicas.iter().all(is_refusing))
    })
    .await;
    cluster.kill_node("store-0").unwrap();
    let output = recover_store(&cluster, &["--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    resume_cluster(&mut cluster).await;

    // The serving process still caches the pages of the lost session by pack id.
    ledger.assert_intact().await;
    let new_ledger = Ledger::create(&cluster.client, "lost", 7).await;
    new_ledger.promote_packs().await;
    new_ledger.assert_intact().await;
    assert_eq!(cluster.get_bulk_probe().unwrap().get_stats().await.unwrap().overwrite_count, 0);
}

#[tokio::test]
async fn stale_survivor_waits_for_a_newer_one_that_it_has_never_heard_of() {
    let mut cluster = start_cluster(3, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    cluster.kill_node("store-0").unwrap();
    add_store(&mut cluster, 3).await;
    cluster.client.send(Request::new(Method::POST, "/v1/cluster/stores/store-0/drain")).await.unwrap();
    wait_until_replicated_on(&cluster, &[1, 2, 3]).await;
    // `store-3` is then in the quorum of the last step.
    cluster.kill_node("store-1").unwrap();
    ledger.append_rows(3).await;

    let survivors = recover_survivors(&mut cluster, &[1, 2]);
    let addresses = set_peers(&mut cluster, &survivors);
    cluster.start_node("store-0").unwrap();
    wait_for_recovery_cause(&cluster, "store-0", &format!("{} has not answered", addresses[1])).await;
    cluster.start_node("store-3").unwrap();
    ledger.assert_intact().await;
    ledger.append_rows(1).await;
}

#[tokio::test]
async fn survivor_that_the_recovered_map_lacks_becomes_a_member() {
    let mut cluster = start_cluster(3, |_| {}).await;
    // The only surviving replica of the control group then predates `store-3`.
    cluster.kill_node("store-0").unwrap();
    add_store(&mut cluster, 3).await;
    wait_until_node_ready(&cluster, "store-3").await;
    assert!(list_replicas(&cluster, "store-3").await.unwrap().iter().all(|replica| replica["group"] != 0));

    let survivors = recover_survivors(&mut cluster, &[1, 2]);
    set_peers(&mut cluster, &survivors);
    survivors.iter().for_each(|name| cluster.start_node(name).unwrap());
    Ledger::create(&cluster.client, "acme", 2).await.assert_intact().await;
    add_store(&mut cluster, 4).await;
    wait_until_replicated_on(&cluster, &[0, 3, 4]).await;
}

#[tokio::test]
async fn intact_survivor_recovers_beside_one_with_an_old_disk() {
    let mut cluster = start_cluster(3, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 2).await;
    let (data_directory, backup_directory) =
        (get_data_directory(&cluster, "store-1"), cluster.directory().join("backup"));
    cluster.kill_node("store-1").unwrap();
    replace_directory(&data_directory, &backup_directory);
    resume_cluster(&mut cluster).await;
    cluster.kill_node("store-2").unwrap();
    ledger.append_rows(1).await;
    kill_stores(&mut cluster);
    replace_directory(&backup_directory, &data_directory);

    let survivors = recover_survivors(&mut cluster, &[2]);
    survivors.iter().for_each(|name| cluster.start_node(name).unwrap());
    ledger.assert_intact().await;
    ledger.append_rows(1).await;
}

/// The survivors' disks are then a complete control group, whose map has the addresses of the original.
#[tokio::test]
async fn rehearsal_with_a_lost_node_does_not_contact_that_node_of_the_original() {
    let configure_cluster = |options: &mut DevOptions| (options.servers, options.stores) = (1, Some(4));
    let mut original = start_cluster(4, |_| {}).await;
    let mut ledger = Ledger::create(&original.client, "acme", 2).await;
    assert!(list_replicas(&original, "store-3").await.unwrap().iter().all(|replica| replica["group"] != 0));
    let mut rehearsal = original.start_neighbor(configure_cluster).await.unwrap();
    rehearsal.kill_all_nodes().unwrap();
    original.kill_all_nodes().unwrap();
    for name in ["store-0", "store-1", "store-2"] {
        replace_directory(&get_data_directory(&original, name), &get_data_directory(&rehearsal, name));
        remove_witness(&rehearsal, name);
    }
    resume_cluster(&mut original).await;

    let survivors = recover_survivors(&mut rehearsal, &[3]);
    set_peers(&mut rehearsal, &survivors);
    survivors.iter().for_each(|name| rehearsal.start_node(name).unwrap());
    // A group would otherwise take the original's `store-3` as a learner or a voter.
    wait_until_replicated_on(&rehearsal, &[0, 1, 2]).await;
    for node in original.list_nodes(Role::Store) {
        let log = std::fs::read_to_string(node.log_file).unwrap();
        assert!(!log.contains("--node-id"), "{log}");
    }
    ledger.append_rows(1).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn recovered_copies_stop_their_original_although_their_lost_node_has_no_replica() {
    assert_copies_with_a_lost_node_stop_their_original(false).await;
}

#[tokio::test]
async fn recovered_copies_stop_their_original_although_they_have_gained_a_witness() {
    assert_copies_with_a_lost_node_stop_their_original(true).await;
}

/// If the copies continued the original's generation, both would serve.
async fn assert_copies_with_a_lost_node_stop_their_original(should_start_copies_first: bool) {
    let mut original = start_cluster(3, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&original.client, "acme", 2).await;
    let configure_cluster = |options: &mut DevOptions| (options.servers, options.stores) = (1, Some(3));
    let mut copy = original.start_neighbor(configure_cluster).await.unwrap();
    copy.kill_all_nodes().unwrap();
    kill_stores(&mut original);
    for name in ["store-0", "store-1", "store-2"] {
        replace_directory(&get_data_directory(&original, name), &get_data_directory(&copy, name));
        remove_witness(&copy, name);
    }
    if should_start_copies_first {
        let names = ["store-0", "store-1", "store-2"];
        names.iter().for_each(|name| copy.start_node(name).unwrap());
        for name in names {
            let path = copy.directory().join("run").join(name).join("witness");
            let read_witness = async || std::fs::read(&path).ok().filter(|bytes| !bytes.is_empty());
            wait_until("the copy has a witness", read_witness).await;
        }
        kill_stores(&mut copy);
    }
    resume_cluster(&mut original).await;

    let survivors = recover_survivors(&mut copy, &[3]);
    survivors.iter().for_each(|name| copy.start_node(name).unwrap());
    wait_until_node_ready(&copy, "store-0").await;
    copy.client = quirelog_client::Client::new([&copy.find_node("server-0").unwrap().url]).unwrap();
    copy.start_node("server-0").unwrap();
    wait_until_unready(&original, "server-0", "rolled back").await;
    ledger.with_client(&copy.client).assert_intact().await;
}

#[tokio::test]
async fn lost_majority_of_only_the_control_group_acknowledges_no_change() {
    const MAX_SETUP_COUNT: usize = 20;
    for _ in 0..MAX_SETUP_COUNT {
        if check_lost_control_group().await {
            return;
        }
    }
    panic!("the serving process recorded a shard's recovery in each of {MAX_SETUP_COUNT} setups");
}

/// Panics if the lost nodes acknowledge a change. Returns false if the serving process has recorded a shard's new generation
/// before its kill: that record then causes the refusal, and the check of the control group does not run.
async fn check_lost_control_group() -> bool {
    let mut cluster = start_cluster(8, |options| options.shard_count = Some(2)).await;
    Ledger::create(&cluster.client, "acme", 2).await;
    cluster.client.send(Request::new(Method::POST, "/v1/cluster/stores/store-0/drain")).await.unwrap();
    let holder_indexes = wait_until("the replicas have left store-0", async || {
        let mut holder_indexes = [Vec::new(), Vec::new(), Vec::new()];
        let expected_counts = [5, 3, 3];
        for index in 1..8 {
            for replica in list_replicas(&cluster, &format!("store-{index}")).await? {
                let voters = replica["membership"]["voters"].as_array()?;
                let group = replica["group"].as_u64()? as usize;
                (voters.len() == expected_counts[group]
                    && !voters.contains(&1.into())
                    && replica["is_caught_up"] == true)
                    .then_some(())?;
                holder_indexes[group].push(index);
            }
        }
        holder_indexes.iter().map(Vec::len).eq(expected_counts).then_some(holder_indexes)
    })
    .await;
    let mut lost_indexes = Vec::new();
    for &index in &holder_indexes[0] {
        let shares_shard =
            |other| holder_indexes[1..].iter().any(|holders| holders.contains(&index) && holders.contains(other));
        if !lost_indexes.iter().any(shares_shard) {
            lost_indexes.push(index);
        }
    }
    assert_eq!(lost_indexes.len(), 3, "no majority of the control group spares each shard's: {holder_indexes:?}");
    cluster.kill_node("server-0").unwrap();
    let survivors = recover_survivors(&mut cluster, &lost_indexes);
    let addresses = set_peers(&mut cluster, &survivors);
    set_option(&mut cluster, "server-0", "stores", Some(&addresses.join(",")));
    survivors.iter().for_each(|name| cluster.start_node(name).unwrap());
    cluster.start_node("server-0").unwrap();
    let client = create_single_attempt_client(&cluster, "server-0", Duration::from_secs(60));
    let set_budget = async || {
        let body = serde_json::json!({"hot_budget_bytes": 1 << 30});
        client.send(Request::new(Method::PUT, "/v1/cluster/hot_budget").with_body(body)).await
    };
    wait_until("the survivors have acknowledged a change", async || set_budget().await.ok()).await;

    cluster.kill_node("server-0").unwrap();
    kill_stores(&mut cluster);
    let lost_nodes: Vec<_> = lost_indexes.iter().map(|index| format!("store-{index}")).collect();
    let addresses = set_peers(&mut cluster, &lost_nodes);
    set_option(&mut cluster, "server-0", "stores", Some(&addresses.join(",")));
    lost_nodes.iter().for_each(|name| cluster.start_node(name).unwrap());
    cluster.start_node("server-0").unwrap();
    let wait_for_refusal = async |details: &[&'static str]| {
        wait_until(&format!("a change is refused with one of {details:?}"), async || {
            let error = set_budget().await.expect_err("the lost nodes acknowledged a change").to_string();
            details.iter().position(|detail| error.contains(detail))
        })
        .await
    };
    if wait_for_refusal(&["no shard answers", "lacks the history of a forced recovery"]).await == 1 {
        return false;
    }
    survivors.iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_for_refusal(&["a forced recovery has replaced the control group"]).await;
    true
}

#[tokio::test]
async fn restored_backups_of_four_nodes_resume_with_every_shard() {
    let mut cluster = start_cluster(4, |_| {}).await;
    let sessions: Vec<_> = (0..12).map(|index| format!("ledger-{index}")).collect();
    let mut ledgers = join_all(sessions.iter().map(|id| Ledger::create(&cluster.client, id, 2))).await;
    let names: Vec<_> = cluster.list_nodes(Role::Store).into_iter().map(|node| node.name).collect();
    let get_backup_directory = |cluster: &TestCluster, name| cluster.directory().join(format!("backup-{name}"));
    kill_stores(&mut cluster);
    for name in &names {
        replace_directory(&get_data_directory(&cluster, name), &get_backup_directory(&cluster, name));
    }
    resume_cluster(&mut cluster).await;
    for ledger in &ledgers {
        ledger.clone().append_rows(1).await;
    }
    kill_stores(&mut cluster);
    for name in &names {
        replace_directory(&get_backup_directory(&cluster, name), &get_data_directory(&cluster, name));
    }

    recover_survivors(&mut cluster, &[]);
    resume_cluster(&mut cluster).await;
    for ledger in &mut ledgers {
        ledger.assert_intact().await;
        ledger.append_rows(1).await;
    }
    wait_until_replicated_on(&cluster, &[0, 1, 2, 3]).await;
}

#[tokio::test]
async fn two_rebooted_survivors_of_four_nodes_resume_with_every_shard() {
    let mut cluster = start_cluster(4, |_| {}).await;
    let sessions: Vec<_> = (0..12).map(|index| format!("ledger-{index}")).collect();
    let mut ledgers = join_all(sessions.iter().map(|id| Ledger::create(&cluster.client, id, 2))).await;
    // Each shard's last step is on both remaining voters or on a majority of three, which includes a survivor.
    cluster.kill_node("store-1").unwrap();
    for ledger in &mut ledgers {
        ledger.append_rows(1).await;
    }
    let survivors = recover_survivors(&mut cluster, &[1, 3]);
    set_peers(&mut cluster, &survivors);
    for name in survivors {
        remove_witness(&cluster, &name);
        cluster.start_node(&name).unwrap();
    }
    for ledger in &mut ledgers {
        ledger.assert_intact().await;
        ledger.append_rows(1).await;
    }
}

#[tokio::test]
async fn survivor_without_an_affected_group_takes_part_and_one_that_was_left_out_is_awaited() {
    let mut cluster = start_cluster(5, |options| options.shard_count = Some(1)).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 2).await;
    let mut holder_indexes = Vec::new();
    for index in 0..5 {
        let replicas = list_replicas(&cluster, &format!("store-{index}")).await.unwrap();
        holder_indexes.extend(replicas.iter().any(|replica| replica["group"] == 1).then_some(index));
    }
    cluster.kill_node(&format!("store-{}", holder_indexes[0])).unwrap();
    ledger.append_rows(1).await;

    let survivors = recover_survivors(&mut cluster, &holder_indexes[..2]);
    std::fs::remove_file(get_data_directory(&cluster, &survivors[0]).join("recovery.json")).unwrap();
    survivors.iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_for_recovery_cause(&cluster, &survivors[1], "runs without a forced recovery").await;
    recover_survivors(&mut cluster, &holder_indexes[..2]);
    survivors.iter().for_each(|name| cluster.start_node(name).unwrap());
    ledger.assert_intact().await;
    ledger.append_rows(1).await;
}

#[tokio::test]
async fn restored_backup_of_a_sole_survivor_is_recovered_with_the_same_lost_nodes() {
    let mut cluster = start_cluster(1, |_| {}).await;
    cluster.kill_node("store-0").unwrap();
    assert!(recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]).status.success());
    resume_cluster(&mut cluster).await;
    Ledger::create(&cluster.client, "acme", 20).await.promote_packs().await;
    let keys = list_object_keys(&cluster).await;
    assert!(!keys.is_empty() && keys.iter().all(|key| key.contains("/r01_")), "{keys:?}");
}

/// Returns a cluster that was recovered from the directory `backup`, and has acknowledged a step since. Its store node is
/// stopped, and has that backup as its data directory again.
async fn restore_backup_after_its_recovery() -> (TestCluster, Ledger) {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 2).await;
    let (data_directory, backup_directory) =
        (get_data_directory(&cluster, "store-0"), cluster.directory().join("backup"));
    cluster.kill_node("store-0").unwrap();
    replace_directory(&data_directory, &backup_directory);
    recover_survivors(&mut cluster, &[]);
    replace_directory(&data_directory, &cluster.directory().join("requested"));
    resume_cluster(&mut cluster).await;
    ledger.clone().append_rows(1).await;
    cluster.kill_node("store-0").unwrap();
    replace_directory(&data_directory, &cluster.directory().join("recovered"));
    replace_directory(&backup_directory, &data_directory);
    (cluster, ledger)
}

#[tokio::test]
async fn second_recovery_of_one_backup_resumes_at_once() {
    let (mut cluster, mut ledger) = restore_backup_after_its_recovery().await;
    recover_survivors(&mut cluster, &[]);
    cluster.start_node("store-0").unwrap();
    ledger.assert_intact().await;
    ledger.append_rows(20).await;
    ledger.promote_packs().await;
    let keys = list_object_keys(&cluster).await;
    assert!(!keys.is_empty() && keys.iter().all(|key| key.contains("/r02_")), "{keys:?}");
}

/// Nobody has accepted the loss of the steps that followed the command.
#[tokio::test]
async fn copy_of_a_requested_recovery_is_refused_once_the_original_has_served() {
    let (mut cluster, ledger) = restore_backup_after_its_recovery().await;
    replace_directory(&cluster.directory().join("requested"), &get_data_directory(&cluster, "store-0"));
    cluster.start_node("store-0").unwrap();
    wait_for_refusal(&cluster, "server-0", &ledger, "rolled back").await;
}

#[tokio::test]
async fn disks_of_a_discarded_history_are_refused_and_later_ones_are_not() {
    let (mut cluster, mut ledger) = restore_backup_after_its_recovery().await;
    let keys = list_all_keys(&cluster).await;
    let cluster_id = keys[0].split('/').nth(1).unwrap();
    let discard = |id| build_bucket_command(&cluster, &["backup", "discard-lost-history", "--cluster-id", id]).output();
    assert_refused(discard("1").unwrap(), "check the cluster id and the prefix");
    let output = discard(cluster_id).unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("history of 1 shards"), "{output:?}");
    assert_refused(recover_store(&cluster, &["--accept-data-loss"]), "discard-lost-history");

    replace_directory(&cluster.directory().join("recovered"), &get_data_directory(&cluster, "store-0"));
    recover_survivors(&mut cluster, &[]);
    cluster.start_node("store-0").unwrap();
    ledger.row_count += 1;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn lost_history_is_not_discarded_between_the_request_and_the_start_of_its_recovery() {
    let (mut cluster, mut ledger) = restore_backup_after_its_recovery().await;
    let keys = list_all_keys(&cluster).await;
    let arguments = ["backup", "discard-lost-history", "--cluster-id", keys[0].split('/').nth(1).unwrap()];
    recover_survivors(&mut cluster, &[]);
    assert_refused(build_bucket_command(&cluster, &arguments).output().unwrap(), "meta/reserved-0000-01");
    assert!(!list_all_keys(&cluster).await.iter().any(|key| key.contains("discarded")));

    cluster.start_node("store-0").unwrap();
    ledger.append_rows(1).await;
    let output = build_bucket_command(&cluster, &arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn command_changes_nothing_without_an_intent_or_the_bucket_of_the_cluster() {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    cluster.kill_node("store-0").unwrap();
    let output = build_recover_command(&cluster, 0).arg("--accept-data-loss").output().unwrap();
    assert_refused(output, "<--replace-original|--rehearsal-prefix <PREFIX>>");
    assert_refused(recover_store(&cluster, &["--accept-data-loss", "--rehearsal-prefix=copy"]), "cannot be used with");
    assert_refused(
        recover_store(&cluster, &["--accept-data-loss", "--bulk-prefix=other"]),
        "do not belong to the cluster",
    );
    set_outage(&cluster, true).await;
    assert_refused(recover_store(&cluster, &["--accept-data-loss"]), "once the bucket answers");
    assert!(!get_data_directory(&cluster, "store-0").join("recovery.json").exists());
}

#[tokio::test]
async fn command_outlasts_failed_reads_of_the_marker() {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    kill_stores(&mut cluster);
    let gateway = BucketGateway::start(&cluster.find_node("s3").unwrap().url).await.unwrap();
    let mut failures = 0..4;
    gateway.set_interceptor(move |_| failures.next().map(|_| build_s3_error(500, "InternalError")));
    set_option(&mut cluster, "server-0", "bulk-endpoint", Some(&gateway.url));
    let mut command = build_recover_command(&cluster, 0);
    command.args(["--replace-original", "--accept-data-loss"]);
    let output = tokio::process::Command::from(command).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn directory_of_an_earlier_release_is_recovered_only_with_upgrade() {
    let mut cluster = load_fixture("v5", &["s3"]).await;
    assert_refused(recover_store(&cluster, &["--accept-data-loss"]), "belongs to an earlier release");
    let output = recover_store(&cluster, &["--accept-data-loss", "--upgrade"]);
    assert!(output.status.success(), "{output:?}");
    resume_cluster(&mut cluster).await;
    assert!(cluster.client.session("acme").verify().await.unwrap().ok);
    Ledger::create(&cluster.client, "new", 20).await.promote_packs().await;
}
