//! The token file. It holds only hashes, so reading it grants nothing.
//!
//! A token is 256 random bits, so a fast unsalted hash is enough, and the time of a lookup by hash reveals no token.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use arc_swap::ArcSwap;
use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use quirelog_process::{describe_toml_error, read_text_file};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const FORMAT_VERSION: u32 = 1;
/// Lets secret scanners recognize a token.
const TOKEN_PREFIX: &str = "qlt_";
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

/// What a token may do. Each scope includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Queries, snapshots, exports, listings and status
    Read,
    /// Also transactions, workflows, imports and clones
    Write,
    /// Also deletes, maintenance and changes to the cluster
    Admin,
}

impl Scope {
    pub(super) fn as_str(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

/// What a token allows a worker to do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WorkerScope {
    /// The names that it may run. One that ends in `*` matches every name that starts with the rest.
    pub workflows: Vec<String>,
    /// Of the sessions to which its workflows may send messages, besides those of the token's own prefix.
    pub target_prefixes: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FileContents {
    version: u32,
    #[serde(default)]
    tokens: Vec<Entry>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: String,
    sha256: String,
    scope: Scope,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    prefix: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    workflows: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    target_prefixes: Vec<String>,
}

type EntriesByHash = FxHashMap<[u8; 32], Entry>;

pub struct TokenFile {
    path: PathBuf,
    entries: ArcSwap<EntriesByHash>,
}

impl TokenFile {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Ok(Self { path: path.into(), entries: ArcSwap::from_pointee(read_entries(path)?) })
    }

    /// Returns the token's scope and session prefix.
    pub(super) fn find_grant(&self, token: &str) -> Option<super::Grant> {
        let hash: [u8; 32] = Sha256::digest(token).into();
        let token_id = u64::from_le_bytes(std::array::from_fn(|index| hash[index]));
        self.entries.load().get(&hash).map(|entry| super::Grant::Client {
            scope: entry.scope,
            prefix: entry.prefix.clone(),
            token_id,
            token_name: Some(entry.name.as_str().into()),
            worker_scope: (!entry.workflows.is_empty()).then(|| {
                Arc::new(WorkerScope {
                    workflows: entry.workflows.clone(),
                    target_prefixes: entry.target_prefixes.clone(),
                })
            }),
        })
    }

    /// While the file is invalid, the last valid contents stay in force.
    pub async fn watch_changes(&self) {
        let mut was_valid = true;
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let path = self.path.clone();
            let Ok(result) = tokio::task::spawn_blocking(move || read_entries(&path)).await else { continue };
            let is_valid = result.is_ok();
            match result {
                Ok(entries) if entries != **self.entries.load() => {
                    tracing::info!(token_count = entries.len(), "reloaded the token file");
                    self.entries.store(Arc::new(entries));
                }
                Err(error) if was_valid => tracing::error!("the previous tokens stay in force: {error:#}"),
                _ => {}
            }
            metrics::gauge!("quirelog_token_file_valid").set(u8::from(is_valid));
            was_valid = is_valid;
        }
    }
}

/// Appends the hash of a new token to the file at `path`, creating it if needed, and returns the token. An empty
/// `prefix` allows every session.
pub fn create_token(path: &Path, name: &str, scope: Scope, prefix: &str) -> anyhow::Result<String> {
    create_worker_token(path, name, scope, prefix, WorkerScope::default())
}

/// As `create_token`, for a token that a worker can use too.
pub fn create_worker_token(
    path: &Path,
    name: &str,
    scope: Scope,
    prefix: &str,
    worker_scope: WorkerScope,
) -> anyhow::Result<String> {
    quirelog_workflow::check_name("a token's name", name)?;
    let WorkerScope { workflows, target_prefixes } = worker_scope;
    let token = format!("{TOKEN_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()));
    let entry = Entry {
        name: name.into(),
        sha256: hex::encode(Sha256::digest(&token)),
        scope,
        prefix: prefix.into(),
        workflows,
        target_prefixes,
    };
    append_entry(path, &entry).with_context(|| describe_file(path))?;
    Ok(token)
}

fn append_entry(path: &Path, entry: &Entry) -> anyhow::Result<()> {
    let mut file = File::options().read(true).append(true).create(true).open(path)?;
    file.lock()?;
    let mut text = String::new();
    file.read_to_string(&mut text).context("a token can be appended only to a file in UTF-8")?;
    let header = if text.is_empty() { format!("version = {FORMAT_VERSION}\n") } else { String::new() };
    let addition = format!("{header}\n[[tokens]]\n{}", toml::to_string(entry)?);
    let entries = parse_entries(&(text + &addition))?;
    let is_name_unique = entries.values().filter(|other| other.name == entry.name).count() == 1;
    ensure!(is_name_unique, "a token named {:?} already exists", entry.name);
    file.write_all(addition.as_bytes())?;
    Ok(file.sync_all()?)
}

fn read_entries(path: &Path) -> anyhow::Result<EntriesByHash> {
    let read = || parse_entries(&read_text_file(path)?);
    read().with_context(|| describe_file(path))
}

fn parse_entries(text: &str) -> anyhow::Result<EntriesByHash> {
    let contents: FileContents = toml::from_str(text).map_err(|error| anyhow!(describe_toml_error(text, &error)))?;
    ensure!(contents.version == FORMAT_VERSION, "version is {}, expected {FORMAT_VERSION}", contents.version);
    let mut entries = EntriesByHash::default();
    for entry in contents.tokens {
        let (mut hash, name) = ([0; 32], entry.name.clone());
        hex::decode_to_slice(&entry.sha256, &mut hash)
            .map_err(|_| anyhow!("sha256 of token {name:?} must be 64 hexadecimal digits"))?;
        ensure!(
            entry.workflows.is_empty() || entry.scope >= Scope::Write,
            "token {name:?} has workflows, which need the scope write"
        );
        ensure!(
            entry.target_prefixes.is_empty() || !entry.workflows.is_empty(),
            "token {name:?} has target_prefixes, but no workflows"
        );
        ensure!(entries.insert(hash, entry).is_none(), "token {name:?} has the same sha256 as another token");
    }
    Ok(entries)
}

fn describe_file(path: &Path) -> String {
    format!("token file {}", path.display())
}
