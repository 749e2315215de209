//! The task of one partition: it feeds the core everything that has arrived, then carries out the outputs.
//!
//! A frame costs far more CPU than the messages in it. So while the log is being written, appends wait for the end of
//! that write, and then share one frame per peer with its acknowledgements. With an idle log they leave at once.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use quirelog_protocol::control::NodeId;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use super::Driver;
use crate::node::{Input, Node, Outputs, PeerMessage, TICK_MS};
use crate::storage::DiskResult;

/// Bounds the time until the first of a batch of inputs has its outputs.
const MAX_BATCH_INPUT_COUNT: usize = 256;

/// `events` carries what originates in this process, which the core itself bounds, and fatal disk errors.
pub async fn run_partition(
    driver: Arc<Driver>,
    partition: usize,
    mut node: Node,
    mut inputs: mpsc::Receiver<Input>,
    mut events: mpsc::UnboundedReceiver<DiskResult<Input>>,
) -> DiskResult<Infallible> {
    let mut ticks = tokio::time::interval(Duration::from_millis(TICK_MS));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut tick_count: u64 = 0;
    let mut outbox = Outbox::default();
    loop {
        dispatch_outputs(&driver, partition, node.take_outputs()?, &mut outbox);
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
            Some(input) = inputs.recv() => input,
        };
        let events = std::iter::from_fn(|| events.try_recv().ok()).take(MAX_BATCH_INPUT_COUNT);
        let inputs = std::iter::from_fn(|| inputs.try_recv().ok()).take(MAX_BATCH_INPUT_COUNT);
        for input in [Ok(input)].into_iter().chain(events).chain(inputs.map(Ok)) {
            let input = input?;
            outbox.observe_input(&input);
            node.handle_input(input)?;
        }
    }
}

#[derive(Default)]
struct Outbox {
    messages: BTreeMap<NodeId, Vec<PeerMessage>>,
    /// The last log sequence number that was queued, and the last that is durable.
    written_sequence: u64,
    persisted_sequence: u64,
    /// Whether a log write has ended since the last outputs. A tick counts too, which bounds the delay on a slow disk.
    is_due: bool,
}

impl Outbox {
    fn observe_input(&mut self, input: &Input) {
        if let Input::Persisted(sequence) = input {
            self.persisted_sequence = *sequence;
        }
        self.is_due |= matches!(input, Input::Persisted(_) | Input::Tick);
    }

    fn send_messages(&mut self, driver: &Driver, messages: BTreeMap<NodeId, Vec<PeerMessage>>) {
        let is_due = std::mem::take(&mut self.is_due)
            || self.persisted_sequence == self.written_sequence
            || !messages.values().flatten().all(PeerMessage::is_append);
        for (peer, messages) in messages {
            self.messages.entry(peer).or_default().extend(messages);
        }
        if is_due {
            for (peer, messages) in std::mem::take(&mut self.messages) {
                driver.links.send_messages(peer, &messages);
            }
        }
    }
}

fn dispatch_outputs(driver: &Driver, partition: usize, outputs: Outputs, outbox: &mut Outbox) {
    let Outputs { messages, log_writes, log_sequence, jobs, map, addresses } = outputs;
    let has_log_writes = !log_writes.is_empty();
    if has_log_writes {
        driver.disk_queues.write_log(partition, log_writes, log_sequence);
    }
    outbox.send_messages(driver, messages);
    if has_log_writes {
        outbox.written_sequence = log_sequence;
    }
    for job in jobs {
        driver.disk_queues.execute_job(partition, job);
    }
    if let Some(map) = map {
        driver.cluster_id.get_or_init(|| map.settings.cluster_id);
        for other_partition in (0..driver.config.partition_count).filter(|&index| index != partition) {
            driver.disk_queues.send_event(other_partition, Ok(Input::Map(map.clone())));
        }
    }
    if let Some(addresses) = addresses {
        driver.addresses.send_replace(addresses);
    }
}
