//! A clock that moves only when the test moves it.

use futures::future::BoxFuture;
use quirelog_engine::clock::Clock;
use tokio::sync::watch;

pub struct ManualClock {
    now_ms: watch::Sender<u64>,
    is_ticking: bool,
}

impl ManualClock {
    pub fn new(now_ms: u64) -> Self {
        Self { now_ms: watch::Sender::new(now_ms), is_ticking: quirelog_faults::is_test_clock_ticking() }
    }

    pub fn set_time(&self, now_ms: u64) {
        self.now_ms.send_replace(now_ms);
    }
}

impl Clock for ManualClock {
    fn now_ms(&self) -> u64 {
        if self.is_ticking {
            self.now_ms.send_if_modified(|now_ms| {
                *now_ms += 1;
                false
            });
        }
        *self.now_ms.borrow()
    }

    fn now_ceiling_ms(&self) -> u64 {
        self.now_ms()
    }

    fn sleep_until(&self, time_ms: u64) -> BoxFuture<'static, ()> {
        let mut receiver = self.now_ms.subscribe();
        Box::pin(async move {
            if receiver.wait_for(|&now_ms| now_ms >= time_ms).await.is_err() {
                std::future::pending().await
            }
        })
    }
}
