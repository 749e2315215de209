//! The slot map, by which clients send each request straight to its session's owner.

use std::collections::BTreeMap;

use http::Uri;
use quirelog_engine::Engine;
use quirelog_engine::error::Result;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::request::parse_query;
use super::{Response, build_json_response};

#[derive(Deserialize, JsonSchema)]
pub struct SlotMapQuery {
    known_version: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub struct SlotMap<'a> {
    map_version: u64,
    /// Of every serving process in the cluster.
    urls: Vec<&'a str>,
    /// By slot: the owner's index in `urls`. Absent unless `map_version` is above `known_version`.
    #[serde(skip_serializing_if = "Option::is_none")]
    owners: Option<Vec<Option<usize>>>,
    /// By shard, which is the slot modulo their count: a recent value for `Quirelog-Bound-Sequence`.
    sequences: Vec<u64>,
}

pub fn get_slot_map(engine: &Engine, uri: &Uri) -> Result<Response> {
    let SlotMapQuery { known_version } = parse_query(uri)?;
    let map = &engine.membership.get_routes().map;
    let owners = (known_version < Some(map.version)).then(|| {
        let indexes: BTreeMap<_, _> = map.servers.keys().zip(0..).collect();
        map.slots.iter().map(|slot| indexes.get(&slot.server?).copied()).collect()
    });
    let urls = map.servers.values().map(|info| info.url.as_str()).collect();
    let sequences = engine.membership.list_known_sequences();
    Ok(build_json_response(&SlotMap { map_version: map.version, urls, owners, sequences }))
}
