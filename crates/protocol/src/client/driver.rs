//! Routes queues over links: a quorum queue to all replicas, and any other to its group's leader.
//!
//! All batches in flight for a group went to its presumed leader. A slow or silent leader is not abandoned on a
//! timeout, because resending would add to its load: the driver probes the other replicas, and switches only when one
//! of them says that it leads.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use metrics::{Counter, Histogram, counter, histogram};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use super::StoreClientConfig;
use super::busy_meter::BusyMeter;
use super::call::Call;
use super::call_queue::{CallQueue, QueueKey, QueueKind};
use super::congestion::Congestion;
use super::flush_pacer::{FlushPacer, FlushSize};
use super::history::Histories;
use super::link::{Destination, Link, LinkKey, Purpose, TrafficClass};
use super::quorum_queue::QuorumQueue;
use crate::codec::encode_message;
use crate::control::{ClusterMap, NodeId};
use crate::envelope::{GroupId, Request, RequestBody, Response, ResponseBody};
use crate::net::{FrameSender, Transport};
use crate::shard::{MIN_MEMBER_COUNT, Rejection, Votes};

const MAX_EVENTS_PER_TURN: usize = 4096;
/// In one flush interval, so that many busy sessions still share their batches.
const MAX_EXPEDITED_FLUSH_COUNT: u32 = 8;
/// Stale hints can form a cycle, so after this many redirects in a row the driver waits for a probe.
const MAX_REDIRECT_COUNT: u32 = 2;
/// A group is probed at every tick for this long. One that has no leader by then lacks a quorum, and every process probes it.
const ELECTION_DURATION: Duration = Duration::from_secs(2);
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The channel of events needs no bound of its own: the driver never waits, queues refuse excess calls, and windows
/// limit responses.
pub(super) enum Event {
    Call(QueueKey, Call),
    Connected(LinkKey, FrameSender),
    Response(LinkKey, Response),
    /// A part of the response to this request has arrived.
    Progress(u64),
    Closed(LinkKey),
    /// Takes the paced calls ahead of their time.
    Flush,
}

#[derive(Default)]
struct Route {
    leader: Option<NodeId>,
    /// The leader that another node named last. It may be missing from the map's intended replicas.
    hint: Option<NodeId>,
    redirect_count: u32,
    /// Since when the group has had calls and no responsive leader.
    probed_since: Option<Instant>,
    next_probe_at: Option<Instant>,
}

impl Route {
    fn is_probe_due(&mut self, needs_probe: bool, now: Instant) -> bool {
        self.probed_since = needs_probe.then(|| self.probed_since.unwrap_or(now));
        self.next_probe_at.take_if(|next_probe_at| now >= *next_probe_at || !needs_probe);
        let Some(probed_since) = self.probed_since.filter(|_| self.next_probe_at.is_none()) else { return false };
        self.next_probe_at = (now - probed_since >= ELECTION_DURATION).then_some(now + SLOW_PROBE_INTERVAL);
        true
    }
}

pub(super) struct Driver {
    config: StoreClientConfig,
    map: watch::Receiver<Arc<ClusterMap>>,
    routes: BTreeMap<GroupId, Route>,
    call_queues: BTreeMap<QueueKey, CallQueue>,
    /// In front of the queues with the same keys.
    quorum_queues: BTreeMap<QueueKey, QuorumQueue>,
    histories: Histories,
    links: Links,
    /// Lanes that may have become able to send during this turn.
    ready_queues: BTreeSet<QueueKey>,
    /// Groups that had calls and no responsive leader at the last tick.
    probed_groups: BTreeSet<GroupId>,
    flush_size: FlushSize,
    last_request_id: u64,
    sent_batches: Counter,
    sent_calls: Counter,
    resent_calls: Counter,
    quorum_calls: Counter,
    quorum_fallbacks: Counter,
    commit_durations: Histogram,
}

struct Links {
    transport: Arc<dyn Transport>,
    congestion: Congestion,
    events: mpsc::UnboundedSender<Event>,
    map: watch::Receiver<Arc<ClusterMap>>,
    open: BTreeMap<LinkKey, Link>,
    /// Links that closed since the last tick. Each is reopened at once only if it closed once, after connecting.
    may_reopen: BTreeMap<LinkKey, bool>,
}

impl Links {
    /// Returns the link if it is connected, and otherwise starts to connect it.
    fn get_or_open(&mut self, key: LinkKey) -> Option<&mut Link> {
        if !self.open.contains_key(&key) && self.may_reopen.get(&key) != Some(&false) {
            let destination = Destination::find(&self.map.borrow(), key.node, &self.transport, &self.congestion)?;
            self.open.insert(key, Link::open(key, destination, self.events.clone()));
        }
        self.open.get_mut(&key).filter(|link| link.is_connected())
    }

    /// The `replicas` that can be asked for votes now, if they can be a quorum.
    fn list_voters(&mut self, mut replicas: Vec<NodeId>, config: &StoreClientConfig) -> Vec<NodeId> {
        replicas.retain(|&node| {
            self.get_or_open(LinkKey { node, class: TrafficClass::Commit }).is_some_and(|link| link.can_vote(config))
        });
        if replicas.len() < MIN_MEMBER_COUNT { Vec::new() } else { replicas }
    }

    fn remove_link(&mut self, key: LinkKey) {
        let was_connected = self.open.remove(&key).is_some_and(|link| link.is_connected());
        self.may_reopen.entry(key).and_modify(|may_reopen| *may_reopen = false).or_insert(was_connected);
    }
}

impl Driver {
    pub fn new(
        transport: Arc<dyn Transport>,
        congestion: Congestion,
        histories: Histories,
        config: StoreClientConfig,
        map: watch::Receiver<Arc<ClusterMap>>,
        events: mpsc::UnboundedSender<Event>,
    ) -> Self {
        let routes = {
            let map = map.borrow();
            let shards = (0..map.settings.shard_count).map(|shard| GroupId::Shard(quirelog_format::ShardId(shard)));
            let create_route = |group| Route { leader: get_replicas(&map, group).first().copied(), ..Route::default() };
            shards.chain([GroupId::Control]).map(|group| (group, create_route(group))).collect()
        };
        Self {
            config,
            routes,
            call_queues: BTreeMap::new(),
            quorum_queues: BTreeMap::new(),
            histories,
            links: Links {
                transport,
                congestion,
                events,
                map: map.clone(),
                open: BTreeMap::new(),
                may_reopen: BTreeMap::new(),
            },
            map,
            ready_queues: BTreeSet::new(),
            probed_groups: BTreeSet::new(),
            flush_size: FlushSize::default(),
            last_request_id: 0,
            sent_batches: counter!("quirelog_store_client_batches_total"),
            sent_calls: counter!("quirelog_store_client_calls_total"),
            resent_calls: counter!("quirelog_store_client_resent_calls_total"),
            quorum_calls: counter!("quirelog_store_client_quorum_calls_total"),
            quorum_fallbacks: counter!("quirelog_store_client_quorum_fallbacks_total"),
            commit_durations: histogram!("quirelog_commit_batch_seconds"),
        }
    }

    pub async fn run(
        mut self,
        mut receiver: mpsc::UnboundedReceiver<Event>,
        mut paced_receiver: mpsc::UnboundedReceiver<Event>,
    ) {
        let mut ticks = tokio::time::interval(self.config.tick_interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut events, mut paced_events, mut now) = (Vec::new(), Vec::new(), Instant::now());
        let (mut pacer, mut flush_timer) = (FlushPacer::new(self.config.flush_interval, now), pin!(sleep_until(now)));
        let mut next_expedited_flush_at = now;
        let mut busy_meter = BusyMeter::new((self.config.read_busy_time)(), now);
        loop {
            let next_flush_at = pacer.get_next_flush_time(!self.quorum_queues.values().all(QuorumQueue::is_idle));
            let can_flush = now >= next_flush_at;
            if !can_flush && flush_timer.deadline() != next_flush_at {
                flush_timer.as_mut().reset(next_flush_at);
            }
            tokio::select! {
                biased;
                _ = ticks.tick() => self.handle_tick(Instant::now()),
                _ = receiver.recv_many(&mut events, MAX_EVENTS_PER_TURN) => {}
                () = &mut flush_timer, if !can_flush => {}
                1.. = paced_receiver.recv_many(&mut paced_events, MAX_EVENTS_PER_TURN), if can_flush => {}
            }
            now = Instant::now();
            let busy_share = busy_meter.measure_busy_share(self.config.read_busy_time, now);
            let is_expedited =
                now >= next_expedited_flush_at && events.iter().any(|event| matches!(event, Event::Flush));
            if is_expedited {
                next_expedited_flush_at = now + self.config.flush_interval / MAX_EXPEDITED_FLUSH_COUNT;
            }
            // Other events must not starve a flush that is due.
            if (is_expedited || now >= pacer.get_next_flush_time(true)) && paced_events.is_empty() {
                paced_receiver.recv_many(&mut paced_events, MAX_EVENTS_PER_TURN).now_or_never();
            }
            let is_flush = !paced_events.is_empty();
            events.drain(..).chain(paced_events.drain(..)).for_each(|event| self.handle_event(event, now));
            while let Some(key) = self.ready_queues.pop_first() {
                self.advance_quorum_queue(key, now);
                self.send_batches(key, now);
            }
            if is_flush {
                pacer.record_flush(now, &std::mem::take(&mut self.flush_size), busy_share);
            }
        }
    }

    fn handle_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Call(key, call) if self.routes.contains_key(&key.group) => match (key.group, key.kind) {
                (GroupId::Shard(shard), QueueKind::Commit | QueueKind::EpochCheck) => {
                    let create_queue = || QuorumQueue::new(shard, self.histories.clone(), now);
                    self.quorum_queues.entry(key).or_insert_with(create_queue).push_call(call);
                    self.ready_queues.insert(key);
                }
                _ => self.push_leader_call(key, call, now),
            },
            Event::Call(key, call) => call.fail(Rejection::Invalid(format!("{} does not exist", key.group)).into()),
            Event::Connected(key, sender) => {
                if self.links.open.get_mut(&key).is_some_and(|link| link.set_connected(sender)) {
                    self.requeue_link(key);
                }
                self.ready_queues.extend(self.call_queues.keys());
            }
            Event::Response(key, response) => self.handle_response(key, response, now),
            Event::Progress(request_id) => {
                let deadline = now + self.config.request_timeout;
                self.call_queues.values_mut().for_each(|call_queue| call_queue.extend_deadline(request_id, deadline));
            }
            Event::Flush => {}
            Event::Closed(key) => {
                self.links.remove_link(key);
                self.requeue_link(key);
            }
        }
    }

    fn handle_response(&mut self, link: LinkKey, Response { id, body }: Response, now: Instant) {
        match self.links.open.get_mut(&link).and_then(|link| link.record_response(id)) {
            Some(Purpose::Batch(key)) => {
                let Some(call_queue) = self.call_queues.get_mut(&key) else { return };
                let Some(sent_at) = call_queue.find_send_time(id) else { return };
                let route = self.routes.entry(key.group).or_default();
                if let ResponseBody::NotLeader { leader } = body {
                    route.hint = leader;
                    route.redirect_count = route.redirect_count.saturating_add(1);
                    let may_redirect = route.redirect_count <= MAX_REDIRECT_COUNT;
                    self.change_leader(key.group, leader.filter(|_| may_redirect));
                } else {
                    route.redirect_count = 0;
                    if key.kind == QueueKind::Commit && body != ResponseBody::Busy {
                        self.commit_durations.record(now - sent_at);
                    }
                    call_queue.complete_batch(id, body);
                    self.ready_queues.insert(key);
                }
            }
            Some(Purpose::Vote(key)) => {
                let votes = if let ResponseBody::Votes(votes) = body { votes } else { Votes::Abstained };
                if let Some(call_queue) = self.quorum_queues.get_mut(&key) {
                    call_queue.record_votes(id, link.node, votes, now);
                    self.ready_queues.insert(key);
                }
            }
            Some(Purpose::Probe(group)) if self.probed_groups.contains(&group) => match body {
                ResponseBody::Done if self.routes[&group].leader != Some(link.node) => {
                    self.change_leader(group, Some(link.node));
                }
                ResponseBody::NotLeader { leader: hint @ Some(_) } => self.routes.entry(group).or_default().hint = hint,
                _ => {}
            },
            Some(Purpose::Probe(_) | Purpose::Ping) | None => {}
        }
    }

    fn change_leader(&mut self, group: GroupId, leader: Option<NodeId>) {
        tracing::debug!(%group, ?leader, "presumed leader changed");
        self.routes.entry(group).or_default().leader = leader;
        self.probed_groups.remove(&group);
        self.requeue_queues(self.call_queues.keys().filter(|call_queue| call_queue.group == group).copied().collect());
    }

    fn requeue_link(&mut self, key: LinkKey) {
        for (queue_key, call_queue) in self.quorum_queues.iter_mut().filter(|_| key.class == TrafficClass::Commit) {
            call_queue.stop_awaiting(key.node);
            self.ready_queues.insert(*queue_key);
        }
        let call_queues = self.call_queues.keys().filter(|call_queue| self.get_link_key(**call_queue) == Some(key));
        self.requeue_queues(call_queues.copied().collect());
    }

    fn requeue_queues(&mut self, keys: Vec<QueueKey>) {
        for key in keys {
            self.resent_calls.increment(self.call_queues.get_mut(&key).map_or(0, CallQueue::requeue_batches) as u64);
            self.ready_queues.insert(key);
        }
    }

    fn get_link_key(&self, call_queue: QueueKey) -> Option<LinkKey> {
        Some(LinkKey { node: self.routes[&call_queue.group].leader?, class: call_queue.kind.get_traffic_class() })
    }

    fn push_leader_call(&mut self, key: QueueKey, call: Call, now: Instant) {
        let call_queue = self.call_queues.entry(key).or_insert_with(|| CallQueue::new(key, self.histories.clone()));
        call_queue.push_call(call, now, &self.config);
        self.ready_queues.insert(key);
    }

    fn advance_quorum_queue(&mut self, key: QueueKey, now: Instant) {
        let Some(call_queue) = self.quorum_queues.get_mut(&key).filter(|call_queue| !call_queue.is_idle()) else {
            return;
        };
        let mut leader_calls = Vec::new();
        let is_responsive = |node| {
            let link = self.links.open.get(&LinkKey { node, class: TrafficClass::Commit });
            link.is_some_and(|link| link.is_responsive(&self.config))
        };
        while let Some(decision) = call_queue.take_decision(now, &self.config, is_responsive) {
            if key.kind == QueueKind::Commit && decision.acknowledged_count > 0 {
                self.commit_durations.record(decision.duration);
            }
            self.quorum_calls.increment(decision.acknowledged_count as u64);
            self.quorum_fallbacks
                .increment(decision.leader_calls.iter().filter(|call| call.is_votable()).count() as u64);
            leader_calls.extend(decision.leader_calls);
        }
        if call_queue.has_queued_calls() {
            let replicas = get_replicas(&self.map.borrow(), key.group).to_vec();
            let voters = self.links.list_voters(replicas, &self.config);
            leader_calls.extend(std::iter::from_fn(|| call_queue.take_leader_call(now, !voters.is_empty())));
            while !voters.is_empty() && call_queue.can_send(now, &self.config) {
                self.last_request_id += 1;
                let id = self.last_request_id;
                let (body, call_count) = call_queue.start_batch(id, voters.clone(), now, &self.config);
                let request = Bytes::from(encode_message(&Request { id, body }));
                for &node in &voters {
                    if let Some(link) = self.links.open.get_mut(&LinkKey { node, class: TrafficClass::Commit }) {
                        link.send_encoded_request(id, request.clone(), Purpose::Vote(key));
                    }
                }
                self.flush_size.record_batch(&voters, call_count);
                self.sent_batches.increment(1);
                self.sent_calls.increment(call_count as u64);
            }
        }
        leader_calls.into_iter().for_each(|call| self.push_leader_call(key, call, now));
    }

    fn send_batches(&mut self, key: QueueKey, now: Instant) {
        let Some(link_key) = self.get_link_key(key) else { return };
        let Some(call_queue) = self.call_queues.get_mut(&key) else { return };
        while call_queue.can_send(&self.config) {
            let Some(link) = self.links.get_or_open(link_key) else { return };
            self.last_request_id += 1;
            let (body, call_count) = call_queue.start_batch(self.last_request_id, now, &self.config);
            link.send_request(self.last_request_id, body, Purpose::Batch(key));
            self.sent_batches.increment(1);
            self.sent_calls.increment(call_count as u64);
        }
    }

    fn handle_tick(&mut self, now: Instant) {
        self.links.may_reopen.clear();
        for link in self.links.open.values_mut() {
            self.last_request_id += 1;
            link.check_liveness(self.last_request_id, &self.config);
        }
        for call_queue in self.call_queues.values_mut() {
            call_queue.expire_calls(now, &self.config);
            call_queue.is_paused = false;
        }
        self.ready_queues
            .extend(self.quorum_queues.iter().filter(|(_, call_queue)| !call_queue.is_idle()).map(|(key, _)| *key));
        self.probed_groups.clear();
        for (&key, call_queue) in self.call_queues.iter().filter(|(_, call_queue)| !call_queue.is_idle()) {
            let link = self.get_link_key(key).and_then(|link| self.links.open.get(&link));
            if call_queue.is_stalled(now, &self.config) || !link.is_some_and(|link| link.is_responsive(&self.config)) {
                self.probed_groups.insert(key.group);
            }
            self.ready_queues.insert(key);
        }
        let is_probe_due = |(&group, route): (&GroupId, &mut Route)| {
            route.is_probe_due(self.probed_groups.contains(&group), now).then_some(group)
        };
        for group in self.routes.iter_mut().filter_map(is_probe_due).collect::<Vec<_>>() {
            self.probe_replicas(group);
        }
    }

    fn probe_replicas(&mut self, group: GroupId) {
        let Route { leader, hint, .. } = self.routes[&group];
        let nodes: BTreeSet<NodeId> = get_replicas(&self.map.borrow(), group).iter().copied().chain(hint).collect();
        let class = if group == GroupId::Control { TrafficClass::Control } else { TrafficClass::Commit };
        for node in nodes.into_iter().filter(|node| Some(*node) != leader) {
            if let Some(link) = self.links.get_or_open(LinkKey { node, class })
                && !link.is_awaiting(Purpose::Probe(group))
            {
                self.last_request_id += 1;
                link.send_request(self.last_request_id, RequestBody::ProbeLeader(group), Purpose::Probe(group));
            }
        }
    }
}

fn get_replicas(map: &ClusterMap, group: GroupId) -> &[NodeId] {
    match group {
        GroupId::Control => &map.control_replicas,
        GroupId::Shard(shard) => map.shard_replicas.get(usize::from(shard.0)).map_or(&[], Vec::as_slice),
    }
}
