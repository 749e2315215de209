//! The threads that block on the disks: one for the log, a few for flushes and snapshots, and a pool for reads.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{Builder, JoinHandle};

use parking_lot::RwLock;

use crate::disk::allow_waits_for_space;
use crate::driver::{DiskQueue, DiskScheduler, DiskTask};

const WRITE_THREAD_COUNT: usize = 4;
const MAX_READ_THREAD_COUNT: usize = 32;

pub struct DiskThreads(RwLock<Option<Threads>>);

struct Threads {
    /// The log thread, then the write threads.
    queues: Vec<(mpsc::Sender<DiskTask>, JoinHandle<()>)>,
    read_pool: tokio::runtime::Runtime,
    is_stopping: Arc<AtomicBool>,
}

impl DiskThreads {
    pub fn start() -> io::Result<Self> {
        let names = ["store-log"].into_iter().chain(["store-write"; WRITE_THREAD_COUNT]);
        let is_stopping = Arc::<AtomicBool>::default();
        let shared_flag = is_stopping.clone();
        let prepare_thread = move || allow_waits_for_space(shared_flag.clone());
        let queues = names.map(|name| {
            let (sender, receiver) = mpsc::channel::<DiskTask>();
            let prepare_thread = prepare_thread.clone();
            let run_tasks = move || {
                prepare_thread();
                receiver.into_iter().for_each(|task| task());
            };
            Ok((sender, Builder::new().name(name.to_owned()).spawn(run_tasks)?))
        });
        let queues = queues.collect::<io::Result<_>>()?;
        let mut pool_builder = tokio::runtime::Builder::new_current_thread();
        // Erasures and rewrites of the log run there too.
        pool_builder.on_thread_start(prepare_thread);
        let read_pool = pool_builder.max_blocking_threads(MAX_READ_THREAD_COUNT).thread_name("store-read").build()?;
        Ok(Self(RwLock::new(Some(Threads { queues, read_pool, is_stopping }))))
    }

    /// Blocks until the scheduled tasks have ended. Later ones are dropped.
    pub fn stop(&self) {
        let threads = self.0.write().take();
        threads.into_iter().for_each(Threads::join);
    }
}

impl Threads {
    fn join(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        for (sender, thread) in self.queues {
            drop(sender);
            thread.join().expect("disk tasks catch their panics");
        }
        drop(self.read_pool);
    }
}

impl Drop for DiskThreads {
    fn drop(&mut self) {
        if let Some(threads) = self.0.get_mut().take() {
            threads.is_stopping.store(true, Ordering::Relaxed);
            quirelog_process::join_in_background(move || threads.join());
        }
    }
}

impl DiskScheduler for DiskThreads {
    fn schedule(&self, queue: DiskQueue, task: DiskTask) {
        let Some(threads) = &*self.0.read() else { return };
        let thread_index = match queue {
            DiskQueue::Log => 0,
            DiskQueue::Write(group) => 1 + group.0 as usize % WRITE_THREAD_COUNT,
            DiskQueue::Read => return drop(threads.read_pool.spawn_blocking(task)),
        };
        threads.queues[thread_index].0.send(task).expect("a disk thread runs until its queue is dropped");
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ffi::c_int;

    use super::*;

    thread_local! {
        static DETACH_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    /// Replaces the C library's function in this test program, whose detached threads then keep their stacks.
    #[allow(unsafe_code)]
    #[unsafe(no_mangle)]
    extern "C" fn pthread_detach(_thread: usize) -> c_int {
        DETACH_COUNT.set(DETACH_COUNT.get() + 1);
        0
    }

    #[test]
    fn drop_detaches_no_thread_and_does_not_wait_for_a_task() {
        let (threads, barrier) = (DiskThreads::start().unwrap(), Arc::new(std::sync::Barrier::new(2)));
        let task_barrier = barrier.clone();
        threads.schedule(DiskQueue::Read, Box::new(move || (0..2).for_each(|_| _ = task_barrier.wait())));
        barrier.wait();
        drop(threads);
        barrier.wait();
        assert_eq!(DETACH_COUNT.get(), 0);
    }
}
