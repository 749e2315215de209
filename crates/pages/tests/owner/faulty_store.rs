//! One process's connection to the store, which a test can pause or make lose requests.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use quirelog_format::ShardId;
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::shard::{Command, Query, Rejection, Reply};
use quirelog_protocol::{Store, StoreError, StoreFuture};
use quirelog_state::MemoryStore;
use tokio::sync::oneshot;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delivery {
    Normal,
    Twice,
    /// Applied on `resume`.
    DelayRequest,
    /// Applied at once, and answered on `resume`.
    DelayReply,
    /// Not applied, and answered with `Unavailable`.
    LoseRequest,
    /// Applied, and answered with `Unavailable`.
    LoseReply,
}

type Rule = Box<dyn FnMut(&Command) -> Delivery + Send>;

pub struct FaultyStore {
    inner: Arc<MemoryStore>,
    pub receipt_delay: Mutex<Duration>,
    /// Queries that match are answered on `resume`.
    pub is_query_delayed: Mutex<fn(&Query) -> bool>,
    pub reject_query: Mutex<fn(&Query) -> Option<Rejection>>,
    pub read_blob_bytes: Mutex<u64>,
    rule: Mutex<Option<Rule>>,
    delayed: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
}

impl FaultyStore {
    pub fn new(inner: Arc<MemoryStore>) -> Self {
        let (receipt_delay, rule, delayed) = Default::default();
        Self {
            inner,
            receipt_delay,
            is_query_delayed: Mutex::new(|_| false),
            reject_query: Mutex::new(|_| None),
            read_blob_bytes: Mutex::new(0),
            rule,
            delayed,
        }
    }

    pub fn set_rule(&self, rule: impl FnMut(&Command) -> Delivery + Send + 'static) {
        *self.rule.lock() = Some(Box::new(rule));
    }

    /// Applies `delivery` to the commands that match `predicate`.
    pub fn intercept(&self, delivery: Delivery, predicate: fn(&Command) -> bool) {
        self.set_rule(move |command| if predicate(command) { delivery } else { Delivery::Normal });
    }

    pub fn count_delayed(&self) -> usize {
        self.delayed.lock().len()
    }

    /// Removes the rule and delivers what it delayed, in order.
    pub fn resume(&self) {
        *self.rule.lock() = None;
        *self.is_query_delayed.lock() = |_| false;
        self.deliver_delayed(usize::MAX);
    }

    pub fn deliver_delayed(&self, max_count: usize) {
        let count = self.count_delayed().min(max_count);
        let deliveries = Vec::from_iter(self.delayed.lock().drain(..count));
        deliveries.into_iter().for_each(|deliver| deliver());
    }

    fn delay(&self, get_reply: impl FnOnce() -> StoreFuture<Reply> + Send + 'static) -> StoreFuture<Reply> {
        let (sender, receiver) = oneshot::channel();
        self.delayed.lock().push(Box::new(move || drop(sender.send(get_reply()))));
        async { receiver.await.map_err(|error| StoreError::Unavailable(error.to_string()))?.await }.boxed()
    }
}

impl Store for FaultyStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        let delivery = self.rule.lock().as_mut().map_or(Delivery::Normal, |rule| rule(&command));
        let report_timeout = || async { Err(StoreError::Unavailable("timeout".into())) }.boxed();
        if delivery == Delivery::LoseRequest {
            return report_timeout();
        }
        if delivery == Delivery::DelayRequest {
            let inner = self.inner.clone();
            return self.delay(move || inner.submit(shard, command));
        }
        let reply = self.inner.submit(shard, command.clone());
        match delivery {
            Delivery::Twice => self.inner.submit(shard, command),
            Delivery::DelayReply => self.delay(|| reply),
            Delivery::LoseReply => report_timeout(),
            _ => reply,
        }
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        if let Some(rejection) = self.reject_query.lock()(&query) {
            return Box::pin(std::future::ready(Err(rejection.into())));
        }
        if let Query::ReadBlob { size_bytes, .. } = query {
            *self.read_blob_bytes.lock() += u64::from(size_bytes);
        }
        let is_delayed = self.is_query_delayed.lock()(&query);
        let reply = self.inner.query(shard, query);
        if is_delayed { self.delay(|| reply) } else { reply }
    }

    fn get_receipt_delay(&self) -> Duration {
        *self.receipt_delay.lock()
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.inner.call_control(request)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.inner.fetch_map_version(node, address)
    }
}

pub fn is_commit(command: &Command) -> bool {
    matches!(command, Command::Commit(_))
}

pub fn is_edit(command: &Command) -> bool {
    matches!(command, Command::Edit(_))
}
