//! What all attempts of a write carry, so that a late one takes effect neither on a later incarnation of its session nor
//! after a later change of the cluster.

use quirelog_api::session::CloneOptions;
use reqwest::Method;
use serde::Deserialize;

use crate::{Request, encode_path_segment};

pub(crate) const BOUND_SEQUENCE: &str = "quirelog-bound-sequence";
const CHANGE_SEQUENCE: &str = "quirelog-change-sequence";

#[derive(Clone)]
pub(crate) enum Binding {
    /// A read, or a write whose late copy changes nothing.
    None,
    /// Starts with a recent sequence of the session's shard, or the last that a refusal has named.
    CachedIncarnation(String),
    /// Reads the session's sequence first. A refusal would come too late for an upload, or for a write with copies and no key.
    Incarnation(String),
    /// Allocates a sequence first.
    Change,
}

impl Binding {
    /// A session route that is not named here is bound, so a new one cannot be left out.
    pub fn choose(request: &Request) -> Self {
        let bind = |variant: fn(String) -> Self| request.session.clone().map_or(Self::None, variant);
        match split_path(request).as_slice() {
            _ if request.method.is_safe() => Self::None,
            ["v1", "cluster", "hot_budget" | "replica_count" | "version" | "backup" | "stores" | "servers", ..]
            | ["v1", "sessions", _, "move"] => Self::Change,
            ["v1", "sessions", _, "query", ..] | ["v1", "sessions", _, "snapshots", _, ..] => Self::None,
            ["v1", "sessions", _, "clone"] => parse_clone_target(request).map_or(Self::None, Self::Incarnation),
            ["v1", "sessions", _, "database" | "purge" | "release_workflows" | "restore" | "snapshots" | "vacuum"] => {
                bind(Self::Incarnation)
            }
            _ => bind(Self::CachedIncarnation),
        }
    }

    pub fn get_session(&self) -> Option<&String> {
        match self {
            Self::CachedIncarnation(session) | Self::Incarnation(session) => Some(session),
            Self::None | Self::Change => None,
        }
    }

    /// The request whose reply is a `SequenceReply`.
    pub fn build_lookup(&self) -> Option<Request> {
        match self {
            Self::Incarnation(session) => {
                Some(Request::new(Method::GET, format!("/v1/sessions/{}/sequence", encode_path_segment(session))))
            }
            Self::Change => Some(Request::new(Method::POST, "/v1/cluster/sequence")),
            Self::None | Self::CachedIncarnation(_) => None,
        }
    }

    pub fn build_header(&self, sequence: Option<u64>) -> Option<(&'static str, u64)> {
        Some((if matches!(self, Self::Change) { CHANGE_SEQUENCE } else { BOUND_SEQUENCE }, sequence?))
    }
}

/// Whether a second attempt of `request` is harmless while the first may still run.
pub(crate) fn allows_copies(request: &Request) -> bool {
    !matches!(split_path(request).as_slice(), ["v1", "sessions", _, "vacuum"])
}

fn split_path(request: &Request) -> Vec<&str> {
    request.path.split('?').next().unwrap_or_default().split('/').skip(1).collect()
}

fn parse_clone_target(request: &Request) -> Option<String> {
    let body = match &request.raw_body {
        Some(raw_body) => serde_json::from_str(raw_body.get()),
        None => CloneOptions::deserialize(request.body.as_ref()?),
    };
    // URL normalization would remove these from the lookup's path.
    body.ok().map(|body| body.target).filter(|target| !matches!(target.as_str(), "." | ".."))
}
