//! Calls a function for each value that outlives a delay, with one task and one timer for all of them.
//!
//! Nearly every transaction ends before its timeouts matter. A task of its own would cost it three wake-ups and a timer.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A call is late by at most the delay divided by this.
const RESOLUTION_DIVISOR: u32 = 10;

pub struct DelayQueue<T>(Arc<Shared<T>>);

type Entries<T> = VecDeque<(Instant, Weak<T>)>;

struct Shared<T> {
    delay: Duration,
    handle_value: Box<dyn Fn(Arc<T>) + Send + Sync>,
    /// By deadline. `Some` while the queue's task runs.
    entries: Mutex<Option<Entries<T>>>,
}

impl<T: Send + Sync + 'static> DelayQueue<T> {
    /// `handle_value` must not block.
    pub fn new(delay: Duration, handle_value: impl Fn(Arc<T>) + Send + Sync + 'static) -> Self {
        Self(Arc::new(Shared { delay, handle_value: Box::new(handle_value), entries: Mutex::default() }))
    }

    pub fn push_value(&self, value: &Arc<T>) {
        let mut guard = self.0.entries.lock();
        let is_idle = guard.is_none();
        let entries = guard.get_or_insert_default();
        while entries.pop_front_if(|(_, value)| value.strong_count() == 0).is_some() {}
        entries.push_back((Instant::now() + self.0.delay, Arc::downgrade(value)));
        drop(guard);
        if is_idle {
            tokio::spawn(self.0.clone().handle_due_values());
        }
    }
}

impl<T> Shared<T> {
    async fn handle_due_values(self: Arc<Self>) {
        loop {
            let (now, mut due_values) = (Instant::now(), Vec::new());
            let next_deadline = {
                let mut guard = self.entries.lock();
                let entries = guard.as_mut().expect("only this task takes the entries");
                while let Some((_, value)) = entries.pop_front_if(|(deadline, _)| *deadline <= now) {
                    due_values.extend(value.upgrade());
                }
                let next_deadline = entries.front().map(|&(deadline, _)| deadline);
                guard.take_if(|_| next_deadline.is_none());
                next_deadline
            };
            due_values.into_iter().for_each(&self.handle_value);
            let Some(deadline) = next_deadline else { return };
            sleep_until(deadline.max(now + self.delay / RESOLUTION_DIVISOR)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_values_that_outlive_the_delay_are_handled_also_after_the_queue_was_idle() {
        let (sender, mut handled_values) = tokio::sync::mpsc::unbounded_channel();
        let queue = DelayQueue::new(Duration::from_secs(10), move |value: Arc<u32>| sender.send(*value).unwrap());
        for _ in 0..2 {
            let (started_at, values) = (Instant::now(), [1, 2].map(Arc::new));
            queue.push_value(&values[0]);
            queue.push_value(&Arc::new(3));
            tokio::time::sleep(Duration::from_secs(4)).await;
            queue.push_value(&values[1]);
            for (value, elapsed_s) in [(1, 10), (2, 14)] {
                assert_eq!((handled_values.recv().await, started_at.elapsed().as_secs()), (Some(value), elapsed_s));
            }
        }
    }
}
