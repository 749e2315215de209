//! Reads from the backup the signals that `continue_as_new` has pruned. Each is in the inbox of the state at its LSN.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::{Lsn, SessionId, SessionUid};
use quirelog_pages::ImageHistory;
use quirelog_sqlite::{ConnectionPool, PoolOptions};

use crate::shard_restore::query_archived_state;
use crate::tables::undone::{Signal, list_signals_after};
use crate::tables::{has_tables, signals, traffic};

/// The restore holds the payloads in memory.
const MAX_PAYLOAD_BYTES: usize = 64 << 20;

/// What the comparison of a restore needs to know.
#[derive(Default)]
pub struct SignalSearch {
    /// Of the restored workflows that have continued as new since, and of such later ones that a transaction has signalled.
    pub keys: BTreeSet<i64>,
    /// Of the steps that have sent signals. A transaction names the previous one that signalled its workflow.
    pub lsns: BTreeSet<u64>,
    /// The undone steps up to this LSN may be transactions of release 0.4.0, which left no trace of their signals.
    pub last_unrecorded_lsn: u64,
}

/// What the searches of one restore have found.
#[derive(Default)]
pub struct PrunedSignals {
    /// By the key of the workflow, each with its LSN.
    signals_by_key: BTreeMap<i64, Vec<(u64, Signal)>>,
    payload_bytes: usize,
    keys: BTreeSet<i64>,
    searched_lsns: BTreeSet<u64>,
    /// That of the first search. The steps since then are this process's own.
    last_unrecorded_lsn: Option<u64>,
    /// Why a search has ended early.
    pub failure: Option<String>,
}

struct StateReader<'a> {
    engine: &'a Engine,
    session: &'a SessionId,
    uid: SessionUid,
    history: Option<Arc<ImageHistory>>,
}

impl StateReader<'_> {
    /// Loads few images if the calls have descending values of `lsn`.
    async fn open_history(&mut self, lsn: u64) -> Result<Arc<ImageHistory>> {
        self.history.take_if(|history| !history.get_lsns().contains(&lsn));
        match &self.history {
            Some(history) => Ok(history.clone()),
            None => {
                Ok(self.history.insert(self.engine.open_past_history(self.session, self.uid, Lsn(lsn)).await?).clone())
            }
        }
    }
}

impl PrunedSignals {
    /// In the order of their arrival.
    pub fn list_signals(&self, key: i64) -> &[(u64, Signal)] {
        self.signals_by_key.get(&key).map_or(&[], Vec::as_slice)
    }

    pub fn has_searched(&self, key: i64) -> bool {
        self.keys.contains(&key)
    }

    /// Whether `list_signals` has all signals of the workflow `key` from the transaction at `lsn`, and from the earlier ones.
    pub fn covers_transaction(&self, key: i64, lsn: u64) -> bool {
        self.failure.is_none() && self.has_searched(key) && self.searched_lsns.contains(&lsn)
    }

    /// Whether `list_signals` has the signals that transactions of release 0.4.0 have sent to the workflows of `search`.
    pub fn covers_unrecorded_steps(&self, search: &SignalSearch, restored_lsn: Lsn) -> bool {
        search.keys.is_empty()
            || self.last_unrecorded_lsn.unwrap_or(search.last_unrecorded_lsn) <= restored_lsn.0
            || (self.failure.is_none() && search.keys.is_subset(&self.keys))
    }

    /// Whether `read_backup` would add anything.
    pub fn needs_search(&self, search: &SignalSearch, restored_lsn: Lsn) -> bool {
        let is_covered =
            search.lsns.is_subset(&self.searched_lsns) && self.covers_unrecorded_steps(search, restored_lsn);
        self.failure.is_none() && !search.keys.is_empty() && !is_covered
    }

    /// Fails only if a repeat of the restore can succeed.
    pub async fn read_backup(
        &mut self,
        engine: &Engine,
        session: &SessionId,
        uid: SessionUid,
        restored_lsn: Lsn,
        search: SignalSearch,
    ) -> Result<()> {
        let SignalSearch { keys, mut lsns, last_unrecorded_lsn } = search;
        let last_unrecorded_lsn = *self.last_unrecorded_lsn.get_or_insert(last_unrecorded_lsn);
        if !keys.is_subset(&self.keys) {
            lsns.extend(restored_lsn.0 + 1..=last_unrecorded_lsn);
            lsns.append(&mut self.searched_lsns);
            self.keys.extend(keys);
            (self.signals_by_key, self.payload_bytes) = Default::default();
        }
        let result = self.read_steps(StateReader { engine, session, uid, history: None }, restored_lsn, lsns).await;
        self.signals_by_key.values_mut().for_each(|signals| signals.sort_by_key(|(lsn, _)| *lsn));
        match result {
            Err(error)
                if matches!(error.code, ErrorCode::NotFound | ErrorCode::CorruptData | ErrorCode::InvalidRequest) =>
            {
                self.failure = Some(error.detail);
                Ok(())
            }
            result => result,
        }
    }

    async fn read_steps(
        &mut self,
        mut reader: StateReader<'_>,
        restored_lsn: Lsn,
        mut lsns: BTreeSet<u64>,
    ) -> Result<()> {
        let (pool, keys) = (ConnectionPool::new(PoolOptions::default()), Arc::new(self.keys.clone()));
        while let Some(lsn) = lsns.pop_last() {
            if !self.searched_lsns.insert(lsn) {
                continue;
            }
            let histories = [reader.open_history(lsn).await?, reader.open_history(lsn - 1).await?];
            let (database, keys) = (pool.create_database(), keys.clone());
            let read_step = move || {
                let last_keys = query_archived_state(&database, &histories[1], lsn - 1, traffic::read_last_keys)?;
                let mut signals =
                    query_archived_state(&database, &histories[0], lsn, |db| list_signals_after(db, last_keys))?;
                signals.retain(|(key, _)| keys.contains(key));
                let previous_lsns = query_archived_state(&database, &histories[1], lsn - 1, |db| {
                    if !has_tables(db)? {
                        return Ok(Vec::new());
                    }
                    let find_lsn = |(key, _): &(i64, _)| signals::find_transaction_signal(db, *key, restored_lsn);
                    signals.iter().map(find_lsn).collect::<Result<Vec<_>>>()
                })?;
                Ok::<_, Error>((signals, previous_lsns))
            };
            let result = tokio::task::spawn_blocking(read_step).await;
            let (signals, previous_lsns) = result.map_err(|error| Error::internal(error.to_string()))??;
            lsns.extend(
                previous_lsns.into_iter().flatten().map(|previous| previous.0).filter(|previous| *previous < lsn),
            );
            for (key, signal) in signals {
                self.payload_bytes += signal.payload.len();
                self.signals_by_key.entry(key).or_default().push((lsn, signal));
            }
            if self.payload_bytes > MAX_PAYLOAD_BYTES {
                return Err(Error::invalid_request(format!("their payloads exceed {MAX_PAYLOAD_BYTES} bytes")));
            }
        }
        Ok(())
    }
}
