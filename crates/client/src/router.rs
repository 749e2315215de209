//! Chooses the serving process for an attempt, and tells when an attempt has stalled.
//!
//! The slot map only saves a hop: any process forwards a request to the owner. So no request waits for the map, or for
//! the probe of an owner's URL. Until both have succeeded it goes to a given URL.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use reqwest::{RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster_identity::ClusterIdentity;
use crate::endpoint::{Endpoint, LATE_REPLY_DELAY, Origin};
use crate::pools::Pools;
use crate::shard_sequences::{FETCH_ATTEMPT_COUNT, SEQUENCES_PATH, ShardSequences};
use crate::throttle::Targets;
use crate::{ClientOptions, Error, SlotMap};

const SLOT_COUNT: usize = 16_384;
const MAP_FETCH_INTERVAL: Duration = Duration::from_millis(200);
const MAP_FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// A late attempt is checked at intervals of its age divided by this, up to `MAX_STALL_CHECK_INTERVAL`.
const STALL_CHECK_DIVISOR: u32 = 8;
const MAX_STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Router {
    pub pools: Arc<Pools>,
    pub cluster: Arc<ClusterIdentity>,
    token: Option<String>,
    uses_only_given_urls: bool,
    given_endpoints: Vec<Arc<Endpoint>>,
    next_endpoint_index: AtomicUsize,
    table: RwLock<Table>,
    sequences: Arc<ShardSequences>,
    next_map_fetch_at: Mutex<Instant>,
}

struct Table {
    map_version: u64,
    /// By URL: the processes of the last map, and those that replies have named since.
    members: HashMap<String, Arc<Endpoint>>,
    /// By slot.
    owners: Vec<Option<Arc<Endpoint>>>,
}

impl Router {
    pub fn new(urls: Vec<String>, options: &ClientOptions) -> Result<Arc<Self>, Error> {
        if urls.is_empty() {
            return Err(Error::InvalidArgument("urls is empty".into()));
        }
        if let Some(url) = urls.iter().find(|url| !url.starts_with("http://") && !url.starts_with("https://")) {
            return Err(Error::InvalidArgument(format!("URL `{url}` must start with http:// or https://")));
        }
        if let Some(url) = urls.iter().find(|url| options.token.is_some() && !is_confidential(url)) {
            return Err(Error::InvalidArgument(format!("URL `{url}` would send the token unencrypted; use https://")));
        }
        let uses_tls = urls.iter().any(|url| url.starts_with("https://"));
        let pools = Arc::new(Pools::new(options.ca_certificates.as_deref(), uses_tls)?);
        let cluster = Arc::<ClusterIdentity>::default();
        let create_endpoint = |url| Endpoint::new(url, Origin::Given, pools.clone(), cluster.clone());
        Ok(Arc::new(Self {
            token: options.token.as_ref().map(|token| token.trim_start_matches('\u{feff}').trim().into()),
            uses_only_given_urls: options.uses_only_given_urls,
            given_endpoints: urls.into_iter().map(create_endpoint).collect(),
            pools,
            cluster,
            next_endpoint_index: 0.into(),
            table: Table { map_version: 0, members: HashMap::new(), owners: vec![None; SLOT_COUNT] }.into(),
            sequences: Arc::default(),
            next_map_fetch_at: Instant::now().into(),
        }))
    }

    /// Returns whether `response` from `source` is the cluster's. Otherwise `source` is suspected.
    pub fn verify_reply(&self, source: &Endpoint, response: &Response) -> bool {
        if self.cluster.adopt_first(source, response) {
            let table = self.table.read();
            table
                .members
                .values()
                .filter(|member| member.origin != Origin::Given)
                .for_each(|member| member.mark_suspected());
        }
        let is_foreign = self.cluster.is_foreign(source, response);
        if is_foreign {
            source.mark_suspected();
        }
        !is_foreign
    }

    /// Adds the token and the cluster's identity.
    pub fn add_headers(&self, builder: RequestBuilder) -> RequestBuilder {
        let builder = self.cluster.add_header(builder);
        match &self.token {
            Some(token) => builder.bearer_auth(token),
            None => builder,
        }
    }

    /// If every endpoint is suspected, the given ones take turns.
    pub fn choose_endpoint(&self, session: Option<&str>) -> Arc<Endpoint> {
        self.find_usable_endpoint(session, None).unwrap_or_else(|| {
            let index = self.next_endpoint_index.load(Ordering::Relaxed) % self.given_endpoints.len();
            self.given_endpoints[index].clone()
        })
    }

    /// Notes that a reply from `source` named `owner_url` as the owner of `session`.
    pub fn record_owner(self: &Arc<Self>, source: &Arc<Endpoint>, session: &str, owner_url: &str) {
        let slot = compute_slot(session);
        if self.table.read().owners[slot].as_ref().is_some_and(|owner| owner.url == owner_url) {
            return;
        }
        let mut table = self.table.write();
        let owner = self.find_or_create_endpoint(&table, source, owner_url);
        table.members.entry(owner_url.into()).or_insert_with(|| owner.clone());
        table.owners[slot] = Some(owner);
        drop(table);
        self.start_map_fetch_if_due(source);
    }

    /// Resolves with the endpoint for another copy of an attempt, once the attempt's process has stopped replying or has
    /// left the cluster. Behind a load balancer the process is unknown, so any departure counts. For an attempt that is
    /// itself a copy, only a departure counts: otherwise a starved cluster would get copy after copy.
    pub async fn wait_for_stall(
        self: &Arc<Self>,
        endpoint: &Arc<Endpoint>,
        session: Option<&str>,
        is_copy: bool,
    ) -> Arc<Endpoint> {
        let (started_at, departure_count) = (Instant::now(), endpoint.get_departure_count());
        sleep(LATE_REPLY_DELAY).await;
        loop {
            endpoint.start_probe_if_due();
            let has_departed = endpoint.get_departure_count() != departure_count;
            if has_departed || (endpoint.is_suspected() && !is_copy) {
                match self.find_usable_endpoint(session, Some(endpoint)) {
                    Some(other) => return other,
                    None if has_departed => return endpoint.clone(),
                    None => {}
                }
            }
            if session.is_some() && Instant::now() >= *self.next_map_fetch_at.lock() {
                self.start_map_fetch_if_due(&self.choose_endpoint(None));
            }
            sleep((started_at.elapsed() / STALL_CHECK_DIVISOR).min(MAX_STALL_CHECK_INTERVAL)).await;
        }
    }

    /// Prefers the owner of `session`, then the given URLs in turn, then the other processes.
    fn find_usable_endpoint(&self, session: Option<&str>, excluded: Option<&Arc<Endpoint>>) -> Option<Arc<Endpoint>> {
        let is_usable = |endpoint: &&Arc<Endpoint>| {
            excluded.is_none_or(|excluded| !Arc::ptr_eq(endpoint, excluded)) && endpoint.check_usable()
        };
        let table = self.table.read();
        let owner = session.and_then(|session| table.owners[compute_slot(session)].as_ref());
        let endpoint = owner.filter(is_usable).or_else(|| {
            let turn = self.next_endpoint_index.fetch_add(1, Ordering::Relaxed);
            rotate(self.given_endpoints.iter(), turn).chain(rotate(table.members.values(), turn)).find(is_usable)
        });
        endpoint.cloned()
    }

    /// `source` is the endpoint that named `url` as a serving process.
    fn find_or_create_endpoint(&self, table: &Table, source: &Endpoint, url: &str) -> Arc<Endpoint> {
        if let Some(endpoint) = table.members.get(url).or_else(|| self.given_endpoints.iter().find(|e| e.url == url)) {
            endpoint.mark_serving_process();
            return endpoint.clone();
        }
        let has_same_scheme = url.split(':').next() == source.url.split(':').next();
        let is_allowed =
            !self.uses_only_given_urls && has_same_scheme && (self.token.is_none() || is_confidential(url));
        let origin = if is_allowed { Origin::Named } else { Origin::Forbidden };
        Endpoint::new(url.into(), origin, self.pools.clone(), self.cluster.clone())
    }

    /// Fetches may overlap, because a load balancer may have sent the previous one to a process that does not reply.
    fn start_map_fetch_if_due(self: &Arc<Self>, source: &Arc<Endpoint>) {
        let (mut next_fetch_at, now) = (self.next_map_fetch_at.lock(), Instant::now());
        if now >= *next_fetch_at {
            *next_fetch_at = now + MAP_FETCH_INTERVAL;
            let (router, source) = (self.clone(), source.clone());
            // After an error, the next outdated owner or late request starts another fetch.
            tokio::spawn(async move { router.fetch_map(&source).await.map(|map| router.install_map(&source, map)) });
        }
    }

    async fn fetch_map(&self, source: &Endpoint) -> Option<SlotMap> {
        let path = format!("/v1/slots?known_version={}", self.table.read().map_version);
        self.fetch_json(source, &path, MAP_FETCH_TIMEOUT, false).await
    }

    /// Returns a recent sequence of the shard of `session`, which it fetches from `source` if that is due.
    pub async fn find_sequence(self: &Arc<Self>, source: &Arc<Endpoint>, session: &str) -> u64 {
        self.sequences.refresh_if_due(|timeout| self.clone().fetch_sequences(source.clone(), timeout)).await;
        self.sequences.get_sequence(compute_slot(session))
    }

    /// Until the number of shards is known, each slot counts as one.
    pub fn compute_targets(&self, endpoint: &Endpoint, session: &str) -> Targets {
        let slot = compute_slot(session);
        let shard = slot.checked_rem(self.sequences.count_shards()).unwrap_or(slot);
        [xxh3_64(endpoint.url.as_bytes()), shard as u64, xxh3_64(session.as_bytes())]
    }

    async fn fetch_sequences(self: Arc<Self>, mut source: Arc<Endpoint>, timeout: Duration) -> Option<SlotMap> {
        for attempt_index in 0..FETCH_ATTEMPT_COUNT {
            let fetch = self.fetch_json(&source, SEQUENCES_PATH, timeout, attempt_index > 0);
            if let Ok(Some(map)) = tokio::time::timeout(timeout, fetch).await {
                return Some(map);
            }
            source = self.find_usable_endpoint(None, Some(&source)).unwrap_or(source);
        }
        None
    }

    /// A retry avoids the shared connection, which a load balancer may have tied to a silent process.
    async fn fetch_json<T: DeserializeOwned>(
        &self,
        source: &Endpoint,
        path: &str,
        timeout: Duration,
        is_retry: bool,
    ) -> Option<T> {
        let pool = if is_retry || source.is_suspected() {
            self.pools.exclusive.clone()
        } else {
            source.get_shared_pool().await
        };
        let response = self.add_headers(pool.get([&source.url, path].concat())).timeout(timeout).send().await.ok()?;
        self.verify_reply(source, &response).then_some(response)?.error_for_status().ok()?.json().await.ok()
    }

    fn install_map(&self, source: &Endpoint, map: SlotMap) {
        let mut table = self.table.write();
        let Some(owners) =
            map.owners.filter(|owners| owners.len() == SLOT_COUNT && map.map_version > table.map_version)
        else {
            return;
        };
        let endpoints: Vec<_> = map.urls.iter().map(|url| self.find_or_create_endpoint(&table, source, url)).collect();
        let new_table = Table {
            map_version: map.map_version,
            owners: owners.into_iter().map(|index| endpoints.get(index?).cloned()).collect(),
            members: map.urls.into_iter().zip(endpoints).collect(),
        };
        let mut departed = std::mem::replace(&mut *table, new_table).members;
        departed.retain(|url, _| !table.members.contains_key(url));
        drop(table);
        if !departed.is_empty() {
            for endpoint in departed.values() {
                endpoint.mark_suspected();
                endpoint.record_departure();
            }
            self.record_departure_at_load_balancers();
        }
    }

    fn record_departure_at_load_balancers(&self) {
        for endpoint in self.given_endpoints.iter().filter(|endpoint| endpoint.may_be_load_balancer()) {
            // A balancer of TCP connections may have tied the HTTP/2 connection to the process that left.
            if endpoint.is_suspected() {
                self.pools.replace_shared();
                endpoint.mark_suspected();
            }
            endpoint.record_departure();
        }
    }
}

/// The same function as the server's, which is part of the API.
fn compute_slot(session: &str) -> usize {
    (xxh3_64(session.as_bytes()) % SLOT_COUNT as u64) as usize
}

/// Yields every item once, starting at index `turn` modulo their count.
fn rotate<T>(items: impl Iterator<Item = T> + Clone, turn: usize) -> impl Iterator<Item = T> {
    let count = items.clone().count();
    items.cycle().skip(turn % count.max(1)).take(count)
}

/// Whether requests to `url` are encrypted or stay on this machine.
fn is_confidential(url: &str) -> bool {
    let Ok(url) = Url::parse(url) else { return false };
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    url.scheme() == "https" || host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}
