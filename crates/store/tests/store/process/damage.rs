//! Flipped bits and lost sectors in the files of a store node.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Load;
use super::cluster::{ProcessCluster, SHARD_COUNT, TIMEOUT};

fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.flat_map(|path| if path.is_dir() { list_files(&path, extension) } else { vec![path] });
    let mut files: Vec<_> = paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect();
    files.sort();
    files
}

fn flip_bit(path: &Path, bit_index: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, bit_index / 8).unwrap();
    file.write_all_at(&[byte[0] ^ (1 << (bit_index % 8))], bit_index / 8).unwrap();
}

#[tokio::test]
async fn only_current_copy_restarts_with_flipped_bits_and_loses_nothing() {
    let mut cluster = ProcessCluster::start(3).await;
    let mut load = Load::start(&cluster).await;
    load.wait_for_commits().await;
    cluster.kill_node(3).await;
    load.wait_for_commits().await;
    cluster.kill_node(1).await;
    cluster.kill_node(2).await;
    fs::remove_dir_all(cluster.get_data_directory(1)).unwrap();

    let (directory, mut random) = (cluster.get_data_directory(2), ChaCha8Rng::seed_from_u64(1));
    let value_files = list_files(&directory, "values");
    for _ in 0..100 {
        let path = value_files.choose(&mut random).unwrap();
        flip_bit(path, random.random_range(0..8 * path.metadata().unwrap().len()));
    }
    // The newest entries are unapplied, and no other node has them.
    let log_file = list_files(&directory, "raftlog").pop().unwrap();
    let written_bytes = fs::read(&log_file).unwrap().iter().rposition(|&byte| byte != 0).unwrap() as u64;
    (1..=20).for_each(|index| flip_bit(&log_file, 8 * (written_bytes - 600 * index) + index % 8));

    (1..=3).for_each(|node| cluster.start_node(node));
    cluster.wait_until_ready().await;
    cluster.wait_for_page(2, "/metrics", "quirelog_store_corrected_sectors_total").await;
    cluster.kill_node(2).await;
    load.assert_nothing_lost().await;
}

#[tokio::test]
async fn idle_node_finds_and_rewrites_a_damaged_file() {
    let cluster = ProcessCluster::start(1).await;
    // A parity sector, which no other read needs.
    let path = list_files(&cluster.get_data_directory(1), "values").remove(0);
    flip_bit(&path, 8 * path.metadata().unwrap().len() - 1);
    let wait_until_removed = async {
        while path.exists() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, wait_until_removed).await.unwrap();
    Load::start(&cluster).await.assert_nothing_lost().await;
}

#[tokio::test]
async fn single_store_with_a_zeroed_log_sector_refuses_to_serve_after_every_reboot() {
    let mut cluster = ProcessCluster::start(1).await;
    Load::start(&cluster).await.assert_nothing_lost().await;
    cluster.kill_node(1).await;
    let log_file = list_files(&cluster.get_data_directory(1), "raftlog").pop().unwrap();
    let written_bytes = fs::read(&log_file).unwrap().iter().rposition(|&byte| byte != 0).unwrap() as u64;
    let offset = (written_bytes / 2).next_multiple_of(4096);
    File::options().write(true).open(log_file).unwrap().write_all_at(&[0; 4096], offset).unwrap();
    for _ in 0..2 {
        cluster.start_without_witness(1);
        cluster.wait_for_page(1, "/metrics", &format!("quirelog_store_lost_quorums {}\n", SHARD_COUNT + 1)).await;
        cluster.wait_for_page(1, "/status", "its log was damaged").await;
        assert!(cluster.fetch_page(1, "/readyz").await.contains("503"));
        cluster.kill_node(1).await;
    }
}
