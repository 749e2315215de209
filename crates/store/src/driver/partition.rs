//! The task of one partition: it feeds the core everything that has arrived, then carries out the outputs.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use super::Driver;
use super::input_queue::InputReceiver;
use crate::node::{Input, Node, Outputs, TICK_MS};
use crate::storage::DiskResult;

/// Bounds the time until the first of a batch of inputs has its outputs.
const MAX_BATCH_INPUT_COUNT: usize = 256;

/// `events` carries what originates in this process, which the core itself bounds, and fatal disk errors.
pub async fn run_partition(
    driver: Arc<Driver>,
    partition: usize,
    mut node: Node,
    mut inputs: InputReceiver,
    mut events: mpsc::UnboundedReceiver<DiskResult<Input>>,
) -> DiskResult<Infallible> {
    let mut ticks = tokio::time::interval(Duration::from_millis(TICK_MS));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut tick_count: u64 = 0;
    loop {
        dispatch_outputs(&driver, partition, node.take_outputs()?);
        if !inputs.is_empty() || !events.is_empty() {
            // Lets the connection writers that were just woken run on this thread first.
            tokio::task::yield_now().await;
        }
        let input = tokio::select! {
            biased;
            _ = ticks.tick() => {
                tick_count += 1;
                if tick_count.is_multiple_of(driver.config.heartbeat_ticks) {
                    driver.statuses.lock()[partition] = node.get_status();
                }
                Input::Tick
            }
            Some(event) = events.recv() => event?,
            Some(input) = inputs.receive_input() => input,
        };
        node.handle_input(input)?;
        for event in std::iter::from_fn(|| events.try_recv().ok()).take(MAX_BATCH_INPUT_COUNT) {
            node.handle_input(event?)?;
        }
        for input in inputs.take_inputs(MAX_BATCH_INPUT_COUNT) {
            node.handle_input(input)?;
        }
        // Neither the fsync of a vote nor its reply waits for the entries that `take_outputs` applies.
        let (log_writes, log_sequence) = node.take_log_writes();
        driver.disk_queues.write_log(partition, log_writes, log_sequence);
        if node.has_released_votes() {
            tokio::task::yield_now().await;
        }
    }
}

fn dispatch_outputs(driver: &Driver, partition: usize, outputs: Outputs) {
    let Outputs { messages, log_writes, log_sequence, jobs, map, addresses, .. } = outputs;
    driver.disk_queues.write_log(partition, log_writes, log_sequence);
    for (peer, messages) in messages {
        if peer == driver.config.node {
            // Only the control group, which is in partition 0, gets messages from its own node.
            driver.disk_queues.send_event(0, Ok(Input::Messages { from: peer, messages }));
        } else {
            driver.links.send_messages(peer, &messages);
        }
    }
    for job in jobs {
        driver.disk_queues.execute_job(partition, job);
    }
    if let Some(map) = map {
        driver.cluster_id.get_or_init(|| map.settings.cluster_id);
        driver.cluster_version.fetch_max(map.cluster_version, Ordering::Relaxed);
        for other_partition in (0..driver.inputs.len()).filter(|&index| index != partition) {
            driver.disk_queues.send_event(other_partition, Ok(Input::Map(map.clone())));
        }
    }
    if let Some(addresses) = addresses {
        driver.addresses.send_replace(addresses);
    }
}
