//! The registered statements of all streams of a process. Streams share equal statements, and each distinct one is charged
//! to a budget.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quirelog_admission::{Permit, Pool, SessionKey};
use quirelog_api::sql::Statement;
use quirelog_engine::error::Result;

/// Of a statement's structures and its entry in the registry.
const OVERHEAD_BYTES: usize = 256;

type Entries = Mutex<HashMap<Arc<str>, Weak<RegisteredStatement>>>;

pub struct StatementRegistry {
    memory: Pool,
    /// By prefix.
    entries: Arc<Entries>,
}

pub struct RegisteredStatement {
    /// The text of the statement's object, up to the value of its `params`.
    pub prefix: Arc<str>,
    /// Without parameters.
    pub statement: Statement<'static>,
    entries: Arc<Entries>,
    _memory: Option<Permit>,
}

impl StatementRegistry {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { memory: Pool::new("memory for registered statements", capacity_bytes), entries: Arc::default() }
    }

    pub fn get_refusal_count(&self) -> u64 {
        self.memory.get_refusal_count()
    }

    /// Charges a new statement to `payer`, or to nobody if that is `None`.
    pub fn share_statement(
        &self,
        prefix: &str,
        statement: Statement<'static>,
        payer: Option<SessionKey>,
    ) -> Result<Arc<RegisteredStatement>> {
        let mut entries = self.entries.lock();
        if let Some(shared) = entries.get(prefix).and_then(Weak::upgrade) {
            return Ok(shared);
        }
        let memory = payer.map(|key| self.memory.try_acquire(key, 2 * prefix.len() + OVERHEAD_BYTES)).transpose()?;
        let shared = Arc::new(RegisteredStatement {
            prefix: prefix.into(),
            statement,
            entries: self.entries.clone(),
            _memory: memory,
        });
        entries.insert(shared.prefix.clone(), Arc::downgrade(&shared));
        Ok(shared)
    }
}

impl Drop for RegisteredStatement {
    fn drop(&mut self) {
        let mut entries = self.entries.lock();
        // Another stream may have registered the statement again since its last reference was dropped.
        if entries.get(&self.prefix).is_some_and(|entry| entry.strong_count() == 0) {
            entries.remove(&self.prefix);
        }
    }
}
