//! Delays one process's disk tasks. A task is durable once it has run, so a crash loses exactly the unsynced writes.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_store::driver::{DiskQueue, DiskScheduler, DiskTask};

use super::{Host, World};

pub struct SimulatedDisk {
    world: Arc<World>,
    host: Host,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    is_stopped: bool,
    stalled_until_ms: u64,
    /// When the last task of each ordered queue runs.
    queue_end_times_ms: BTreeMap<DiskQueue, u64>,
}

impl SimulatedDisk {
    pub fn new(world: Arc<World>, host: Host) -> Self {
        Self { world, host, state: Arc::default() }
    }

    /// Delays the tasks that are scheduled from now on.
    pub fn stall_until(&self, time_ms: u64) {
        self.state.lock().stalled_until_ms = time_ms;
    }

    /// Discards the tasks that have not run.
    pub fn stop_tasks(&self) {
        self.state.lock().is_stopped = true;
    }
}

impl DiskScheduler for SimulatedDisk {
    fn schedule(&self, queue: DiskQueue, task: DiskTask) {
        let mut state = self.state.lock();
        if state.is_stopped {
            return;
        }
        let max_latency_ms = if self.world.draw_chance(3) { 60 } else { 4 };
        let mut time_ms = self.world.get_time_ms().max(state.stalled_until_ms);
        time_ms += self.world.draw_number(1..max_latency_ms);
        if queue != DiskQueue::Read {
            let end_time_ms = state.queue_end_times_ms.entry(queue).or_default();
            time_ms = time_ms.max(*end_time_ms);
            *end_time_ms = time_ms;
        }
        let (world, host, state) = (self.world.clone(), self.host, self.state.clone());
        self.world.schedule_event(time_ms, move || {
            if !state.lock().is_stopped {
                task();
                world.notify_host(host);
            } else if queue == DiskQueue::Log {
                world.count_event("fault.unsynced_log_writes_lost");
            }
        });
    }
}
