//! The names of the workflows that workers have run recently, so that a start is accepted while no worker is connected.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// How long starts of a workflow are accepted after its last worker has left, at most. The least is one day less.
const RETENTION_MS: u64 = 8 * 86_400_000;
const RENEWAL_INTERVAL_MS: u64 = 86_400_000;
/// Every serving process gets the table with the cluster map. Beyond it, the entries that expire first are dropped.
const MAX_ENTRY_COUNT: usize = 10_000;

/// Once the table is half full, the most entries under the prefix of one token.
const MAX_TOKEN_ENTRY_COUNT: usize = 1_000;
/// Serving processes select their additions at the same time, so each leaves room for those of the others.
const MAX_ADDITION_COUNT: usize = 200;

/// A workflow's name, and the prefix of the sessions for which a worker runs it.
pub type WorkerWorkflow = (String, String);

/// A part of the cluster map, and a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerWorkflows {
    expiries_ms: BTreeMap<WorkerWorkflow, u64>,
}

impl WorkerWorkflows {
    pub fn is_empty(&self) -> bool {
        self.expiries_ms.is_empty()
    }

    pub fn contains(&self, name: &str, session_id: &str, now_ms: u64) -> bool {
        let entries = self.expiries_ms.range((name.to_owned(), String::new())..);
        let mut entries = entries.take_while(|((other_name, _), _)| other_name == name);
        entries.any(|((_, prefix), &expiry_ms)| session_id.starts_with(prefix) && now_ms < expiry_ms)
    }

    pub fn list_names<'a>(&'a self, session_id: &'a str, now_ms: u64) -> impl Iterator<Item = &'a str> {
        let entries = self.expiries_ms.iter();
        let entries =
            entries.filter(move |&((_, prefix), &expiry_ms)| session_id.starts_with(prefix) && now_ms < expiry_ms);
        entries.map(|((name, _), _)| name.as_str())
    }

    pub fn list_workflows(&self, now_ms: u64) -> Vec<WorkerWorkflow> {
        let entries = self.expiries_ms.iter().filter(|(_, expiry_ms)| now_ms < **expiry_ms);
        entries.map(|(workflow, _)| workflow.clone()).collect()
    }

    pub fn needs_renewal(&self, workflow: &WorkerWorkflow, now_ms: u64) -> bool {
        self.expiries_ms.get(workflow).is_none_or(|&expiry_ms| expiry_ms < now_ms + RETENTION_MS - RENEWAL_INTERVAL_MS)
    }

    /// Returns what a serving process sends to `renew_workflows` next, given the workflows of its workers by the prefix of their
    /// tokens. It leaves out the new names that would displace an entry, or take the room of other tokens.
    pub fn select_renewals(
        &self,
        workflows_by_token: BTreeMap<String, BTreeSet<WorkerWorkflow>>,
        now_ms: u64,
    ) -> Vec<WorkerWorkflow> {
        let current_entries = self.expiries_ms.iter().filter(|(_, expiry_ms)| now_ms < **expiry_ms);
        let mut entries = BTreeSet::from_iter(current_entries.map(|(workflow, _)| workflow));
        let (max_entry_count, mut renewals) = (MAX_ENTRY_COUNT.min(entries.len() + MAX_ADDITION_COUNT), Vec::new());
        for (token_prefix, workflows) in &workflows_by_token {
            let mut own_count = entries.iter().filter(|(_, prefix)| prefix.starts_with(token_prefix)).count();
            for workflow in workflows.iter().filter(|workflow| self.needs_renewal(workflow, now_ms)) {
                let has_share =
                    token_prefix.is_empty() || own_count < MAX_TOKEN_ENTRY_COUNT || entries.len() < MAX_ENTRY_COUNT / 2;
                if has_share && entries.len() < max_entry_count {
                    own_count += usize::from(entries.insert(workflow));
                }
                renewals.extend(entries.contains(workflow).then(|| workflow.clone()));
            }
        }
        renewals
    }

    pub fn renew_workflows(&mut self, workflows: Vec<WorkerWorkflow>, now_ms: u64) {
        for workflow in workflows {
            if self.needs_renewal(&workflow, now_ms) {
                self.expiries_ms.insert(workflow, now_ms + RETENTION_MS);
            }
        }
        let mut entries = Vec::from_iter(std::mem::take(&mut self.expiries_ms));
        entries.sort_by_key(|&(_, expiry_ms)| std::cmp::Reverse(expiry_ms));
        self.expiries_ms = entries.into_iter().take(MAX_ENTRY_COUNT).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_is_known_under_its_prefix_until_it_expires() {
        let mut table = WorkerWorkflows::default();
        table.renew_workflows(vec![("post".into(), "eu/".into()), ("posting".into(), String::new())], 0);
        assert!(table.contains("post", "eu/acme", RETENTION_MS - 1));
        assert!(!table.contains("post", "eu/acme", RETENTION_MS));
        assert!(!table.contains("post", "us/acme", 0));
        assert_eq!(Vec::from_iter(table.list_names("us/acme", 0)), ["posting"]);
    }

    #[test]
    fn names_of_one_token_neither_displace_nor_exclude_those_of_another() {
        let mut table = WorkerWorkflows::default();
        let mut connect_worker = |token_prefix: &str, name_count: usize, now_ms| {
            let workflows = (0..name_count).map(|index| (format!("job-{now_ms}"), format!("{token_prefix}{index}/")));
            let workflows_by_token = BTreeMap::from([(token_prefix.to_owned(), workflows.collect())]);
            while let renewals @ [_, ..] = &table.select_renewals(workflows_by_token.clone(), now_ms)[..] {
                table.renew_workflows(renewals.to_vec(), now_ms);
            }
        };
        connect_worker("b/", 1, 0);
        connect_worker("a/", 2 * MAX_ENTRY_COUNT, 1);
        connect_worker("c/", MAX_TOKEN_ENTRY_COUNT, 2);
        connect_worker("", 2 * MAX_ENTRY_COUNT, 3);
        assert!(table.contains("job-0", "b/0/acme", 3) && table.contains("job-2", "c/999/acme", 3));
        assert_eq!(table.expiries_ms.len(), MAX_ENTRY_COUNT);
    }

    #[test]
    fn full_table_drops_the_entry_that_expires_first() {
        let mut table = WorkerWorkflows::default();
        table.renew_workflows(vec![("oldest".into(), String::new())], 0);
        table.renew_workflows((0..MAX_ENTRY_COUNT).map(|index| (index.to_string(), String::new())).collect(), 1);
        assert!(!table.contains("oldest", "acme", 1));
        assert_eq!(table.list_names("acme", 1).count(), MAX_ENTRY_COUNT);
    }
}
