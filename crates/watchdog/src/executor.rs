//! The alternative to sections: requests and workflows run on executor threads, and tokio's workers only do I/O.
//!
//! `QUIRELOG_EXECUTION` selects `inline`, `watchdog`, `handover` or `threads`, to compare them in one build.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, OnceLock};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use parking_lot::{Condvar, Mutex};
use tokio::runtime::Handle;

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    /// On the worker, unwatched.
    Inline,
    Watchdog,
    /// `block_in_place` around every section.
    Handover,
    Threads,
}

pub static MODE: LazyLock<Mode> = LazyLock::new(|| match std::env::var("QUIRELOG_EXECUTION").as_deref() {
    Ok("inline") => Mode::Inline,
    Ok("handover") => Mode::Handover,
    Ok("threads") => Mode::Threads,
    _ => Mode::Watchdog,
});

struct Queue {
    tasks: VecDeque<Arc<Task>>,
    idle_count: usize,
    start_count: u64,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue { tasks: VecDeque::new(), idle_count: 0, start_count: 0 });
static TASK_ADDED: Condvar = Condvar::new();
static STARTED: OnceLock<()> = OnceLock::new();

struct Task(Mutex<Option<BoxFuture<'static, ()>>>);

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        QUEUE.lock().tasks.push_back(self);
        TASK_ADDED.notify_one();
    }
}

/// Dropping the handle cancels the task.
pub fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
    STARTED.get_or_init(|| {
        let runtime = Handle::current();
        std::thread::spawn(move || add_threads(&runtime));
    });
    let (future, handle) = future.remote_handle();
    Arc::new(Task(Mutex::new(Some(future.boxed())))).wake();
    handle
}

/// Adds a thread whenever tasks have waited for a millisecond in which none started.
fn add_threads(runtime: &Handle) {
    let mut previous = (false, 0);
    loop {
        std::thread::sleep(Duration::from_millis(1));
        let queue = QUEUE.lock();
        let current = (!queue.tasks.is_empty() && queue.idle_count == 0, queue.start_count);
        drop(queue);
        if std::mem::replace(&mut previous, current) == (true, current.1) && current.0 {
            let runtime = runtime.clone();
            std::thread::spawn(move || run_tasks(&runtime));
        }
    }
}

fn run_tasks(runtime: &Handle) {
    let (_context, max_idle_count) = (runtime.enter(), runtime.metrics().num_workers());
    loop {
        let mut queue = QUEUE.lock();
        let task = loop {
            match queue.tasks.pop_front() {
                Some(task) => break task,
                None if queue.idle_count >= max_idle_count => return,
                None => {}
            }
            queue.idle_count += 1;
            TASK_ADDED.wait(&mut queue);
            queue.idle_count -= 1;
        };
        queue.start_count += 1;
        drop(queue);
        let (waker, mut future) = (Waker::from(task.clone()), task.0.lock());
        future.take_if(|future| future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
    }
}
