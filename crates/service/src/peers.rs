//! What the other serving processes run. A start that this process's code rejects is accepted if theirs takes it, so
//! that a rollout or a rollback refuses none. See journal/deployments.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use quirelog_api::workflow::NewWorkflow;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::SessionId;
use quirelog_protocol::control::{ClusterMap, ServerId};
use quirelog_workflow::{Registry, Runtime};

use crate::link::{PeerLink, ProcessDescription};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Of those with the same code. One may be down, or have started too recently to know the names of earlier releases.
const ASKED_PROCESS_COUNT: usize = 3;
/// How long starts of a workflow are accepted after the last process that had it has left.
const NAME_RETENTION_MS: u64 = 86_400_000;

pub struct Peers {
    engine: Arc<Engine>,
    registry: Arc<Registry>,
    workflows: Arc<Runtime>,
    pub(crate) link: Arc<dyn PeerLink>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By `ServerProfile::code_hash`, for the code of the other members. One process describes it for all that run it.
    descriptions: BTreeMap<u64, ProcessDescription>,
    name_expiries_ms: BTreeMap<String, u64>,
}

impl State {
    fn extend_expiry(expiries_ms: &mut BTreeMap<String, u64>, name: &str, expiry_ms: u64) {
        let stored_ms = expiries_ms.entry(name.to_owned()).or_default();
        *stored_ms = expiry_ms.max(*stored_ms);
    }

    /// Counts the members' workflows as seen at `now_ms`, and then drops the code that no member of `map` runs.
    fn update_names(&mut self, map: &ClusterMap, now_ms: u64) {
        let names: BTreeSet<_> = self.descriptions.values().flat_map(|code| &code.workflow_names).collect();
        for name in names {
            Self::extend_expiry(&mut self.name_expiries_ms, name, now_ms + NAME_RETENTION_MS);
        }
        self.name_expiries_ms.retain(|_, expiry_ms| *expiry_ms > now_ms);
        self.descriptions.retain(|hash, _| map.server_profiles.values().any(|profile| profile.code_hash == *hash));
    }
}

impl Peers {
    pub fn new(
        engine: Arc<Engine>,
        registry: Arc<Registry>,
        workflows: Arc<Runtime>,
        link: Arc<dyn PeerLink>,
    ) -> Arc<Self> {
        Arc::new(Self { engine, registry, workflows, link, state: Mutex::default() })
    }

    /// Fetches the description of new code when its first process joins, since that may be gone by the time that it is needed.
    pub async fn watch_members(self: Arc<Self>) {
        let membership = &self.engine.membership;
        loop {
            let map = membership.get_routes().map.clone();
            match self.fetch_new_descriptions().await {
                Ok(()) => membership.wait_for_routes(|routes| routes.map.servers != map.servers).await,
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    pub fn describe_process(&self) -> ProcessDescription {
        let mut state = self.state.lock();
        state.update_names(&self.engine.membership.get_routes().map, self.engine.clock.now_ms());
        ProcessDescription {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            release: self.registry.release.clone(),
            code_hash: self.engine.config.code_hash,
            schema_version: self.registry.migrations.len(),
            migration_revision: self.engine.membership.get_routes().map.migrations.revision,
            workflow_names: self.registry.list_names().into_iter().map(str::to_owned).collect(),
            workers: self.workflows.workers.list_workers(),
            name_expiries_ms: state.name_expiries_ms.clone(),
        }
    }

    pub async fn fetch_description(&self, server: ServerId, url: &str) -> Result<ProcessDescription> {
        if server == self.engine.membership.server {
            return Ok(self.describe_process());
        }
        self.link.describe_process(url).await
    }

    pub async fn has_compiled_migrations(&self) -> Result<bool> {
        self.fetch_new_descriptions().await?;
        let has_peer_migrations = self.state.lock().descriptions.values().any(|code| code.schema_version > 0);
        Ok(has_peer_migrations || !self.registry.migrations.is_empty())
    }

    /// Succeeds if some process can run `workflow`, or recently had a workflow of that name that none has now.
    pub async fn validate_start(&self, session: &SessionId, workflow: &NewWorkflow<'_>) -> Result<()> {
        let is_compiled = self.registry.get_definition(&workflow.name).is_some();
        // A worker checks the input when it runs the workflow.
        if !is_compiled && self.workflows.is_worker_workflow(session, &workflow.name) {
            return Ok(());
        }
        let Err(mut reason) = self.validate_locally(Some(session), workflow).await else { return Ok(()) };
        let recorded = self.engine.membership.get_routes().map.worker_workflows.clone();
        let worker_names = BTreeSet::from_iter(recorded.list_names(session.as_str(), self.engine.clock.now_ms()));
        if !is_compiled && !worker_names.is_empty() {
            reason = format!("{reason}; workers run: {}", Vec::from_iter(worker_names).join(", "));
        }
        Box::pin(self.validate_on_peers(workflow, Error::invalid_request(reason))).await
    }

    /// Returns why this process cannot run `workflow`, if there is a reason. `session` is `None` if a peer asks.
    pub async fn validate_locally(
        &self,
        session: Option<&SessionId>,
        workflow: &NewWorkflow<'_>,
    ) -> Result<(), String> {
        let (name, input) = (&workflow.name, workflow.get_input_json());
        self.engine.run_input_decoder(session, name, input, || self.registry.validate_start(name, input)).await
    }

    async fn validate_on_peers(&self, workflow: &NewWorkflow<'_>, mut rejection: Error) -> Result<()> {
        let name = workflow.name.as_str();
        let mut completeness = self.fetch_new_descriptions().await;
        let (urls_by_release, is_known) = {
            let state = self.state.lock();
            let mut urls_by_code = self.group_urls_by_code();
            let descriptions = state.descriptions.iter().filter(|(_, code)| code.workflow_names.contains(name));
            let urls =
                descriptions.filter_map(|(hash, code)| Some((code.release.clone(), urls_by_code.remove(hash)?.pop()?)));
            let urls = BTreeMap::from_iter(urls);
            (urls, state.name_expiries_ms.contains_key(name))
        };
        let is_registered = self.registry.list_names().contains(&name);
        let mut is_rejected = is_registered;
        for (_, url) in
            urls_by_release.iter().filter(|(release, _)| !is_registered || **release != self.registry.release)
        {
            match self.link.validate_start(url, workflow).await {
                Ok(()) => return Ok(()),
                Err(error) if error.code == ErrorCode::InvalidRequest => (rejection, is_rejected) = (error, true),
                Err(error) => completeness = Err(error),
            }
        }
        if is_known && !is_rejected {
            return Ok(());
        }
        completeness
            .map_err(|error| Error::unavailable(format!("{rejection}; another process may accept it: {error}")))?;
        Err(rejection)
    }

    /// Returns the URLs of the other members. Each process has its own order, so that their requests spread evenly.
    fn group_urls_by_code(&self) -> BTreeMap<u64, Vec<String>> {
        let (map, server) = (&self.engine.membership.get_routes().map, self.engine.membership.server);
        let mut urls_by_code = BTreeMap::<u64, Vec<String>>::new();
        for (id, profile) in map.server_profiles.range(server..).chain(map.server_profiles.range(..server)) {
            // An earlier run of this process has its URL.
            let url = Some(&map.servers[id].url).filter(|url| **url != self.engine.config.url);
            url.inspect(|&url| urls_by_code.entry(profile.code_hash).or_default().push(url.clone()));
        }
        urls_by_code
    }

    /// Continues after the error for one code, and returns the last one.
    async fn fetch_new_descriptions(&self) -> Result<()> {
        let mut urls_by_code = self.group_urls_by_code();
        urls_by_code.retain(|hash, _| !self.state.lock().descriptions.contains_key(hash));
        let fetches = urls_by_code.into_iter().map(|(hash, urls)| self.fetch_code_description(hash, urls));
        let result = join_all(fetches).await.into_iter().collect();
        self.state.lock().update_names(&self.engine.membership.get_routes().map, self.engine.clock.now_ms());
        result
    }

    /// Succeeds if one of the processes answers.
    async fn fetch_code_description(&self, code_hash: u64, urls: Vec<String>) -> Result<()> {
        let requests = urls.iter().take(ASKED_PROCESS_COUNT).map(|url| self.link.describe_process(url));
        let mut last_error = None;
        for result in join_all(requests).await {
            match result {
                Ok(description) if description.code_hash == code_hash => {
                    let mut state = self.state.lock();
                    for (name, &expiry_ms) in &description.name_expiries_ms {
                        State::extend_expiry(&mut state.name_expiries_ms, name, expiry_ms);
                    }
                    state.descriptions.insert(code_hash, description);
                }
                Ok(_) => last_error = Some(Error::unavailable("a serving process has restarted with other code")),
                Err(error) => last_error = Some(error),
            }
        }
        last_error.filter(|_| !self.state.lock().descriptions.contains_key(&code_hash)).map_or(Ok(()), Err)
    }
}
