//! A DNS resolver whose lookups outlive the connection attempt that started them.
//!
//! reqwest counts DNS in the connect timeout, and the system resolver waits longer than that for a dead nameserver before
//! it asks the next. If each attempt started its own lookup, none would ever connect.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

type Lookup = BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>;

#[derive(Clone)]
pub(crate) struct SharedResolver {
    start_lookup: fn(String) -> Lookup,
    /// By host. A lookup stays until an attempt has received its result.
    lookups: Arc<Mutex<HashMap<String, Shared<Lookup>>>>,
}

impl SharedResolver {
    pub fn new() -> Self {
        // The system resolver runs on a blocking thread, so it progresses while no attempt polls it.
        let start_lookup = |host| tokio::net::lookup_host((host, 0)).map_ok(Vec::from_iter).map_err(Arc::new).boxed();
        Self { start_lookup, lookups: Arc::default() }
    }
}

impl Resolve for SharedResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let (host, lookups) = (name.as_str().to_owned(), self.lookups.clone());
        let start_lookup = || (self.start_lookup)(host.clone()).shared();
        let lookup = lookups.lock().entry(host.clone()).or_insert_with(start_lookup).clone();
        Box::pin(async move {
            let result = lookup.await;
            lookups.lock().remove(&host);
            Ok(Box::new(result?.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lookup_that_outlasts_an_attempt_serves_a_later_one_and_is_not_cached() {
        let start_lookup = |_| sleep(Duration::from_secs(5)).map(|()| Ok(vec![([127, 0, 0, 1], 0).into()])).boxed();
        let resolver = SharedResolver { start_lookup, ..SharedResolver::new() };
        let mut outcomes = Vec::new();
        for _ in 0..4 {
            let lookup = resolver.resolve("ledgers.invalid".parse().unwrap());
            outcomes.push(timeout(Duration::from_secs(2), lookup).await.is_ok());
        }
        assert_eq!(outcomes, [false, false, true, false]);
    }
}
