//! The shard's share of the hot tier budget.
//!
//! Committed bytes are the stored bytes plus all unspent credit. Whatever raises them is checked against the limit of
//! its purpose, so stored bytes never exceed the budget, and spending credit, which does not raise them, never fails.
//! A lower share applies to steps at once, and the enforced limit follows it down as fast as the shard drains.

use std::collections::BTreeMap;

use quirelog_format::DatabaseState;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::{CreditClass, CreditGrant, Rejection, ShardUsage};
use serde::{Deserialize, Serialize};

use super::ShardMachine;

/// Bounds the credit granted beyond servers' immediate needs, so that steps are refused only above 75% use.
const SPARE_CREDIT_PERCENT: u64 = 3;
/// Keeps the first servers that ask from taking all the spare credit.
const MIN_SHARE_COUNT: usize = 8;

/// Why bytes are added. Each purpose has room that the ones before it cannot take, so a full tier can always drain.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// A commit or a pin.
    Step(CreditClass),
    /// A staged blob, or an edit that grows its session.
    Growth(CreditClass),
    /// An edit that shrinks its session once the packs that it removes are released.
    Shrink,
    /// The same, adding only the indexes of bulk packs.
    Promotion,
}

impl Purpose {
    fn get_limit_percent(self) -> u64 {
        match self {
            Self::Step(CreditClass::Large) => 78,
            Self::Growth(CreditClass::Large) => 82,
            Self::Step(CreditClass::Small) => 90,
            Self::Growth(CreditClass::Small) => 92,
            Self::Shrink => 97,
            Self::Promotion => 100,
        }
    }
}

pub type AccountKey = (ServerId, CreditClass);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    balance_bytes: u64,
    /// The highest `returned_bytes` of any request.
    returned_bytes: u64,
    /// The sequence number of the last request.
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    pub settings: ClusterSettings,
    /// Above the share only after the budget was lowered, until use fits the new one. The room that it leaves is for
    /// the merges and promotions that drain the shard.
    draining_limit_bytes: u64,
    /// The version of the cluster map that last changed the budget. A leader with an older map cannot undo that.
    pub map_version: u64,
    pub accounts: BTreeMap<AccountKey, Account>,
    /// The sum of the balances.
    pub credit_bytes: u64,
}

pub fn take_percent(size_bytes: u64, percent: u64) -> u64 {
    (u128::from(size_bytes) * u128::from(percent) / 100) as u64
}

impl Budget {
    pub fn new(settings: ClusterSettings) -> Self {
        Self { settings, draining_limit_bytes: 0, map_version: 0, accounts: BTreeMap::new(), credit_bytes: 0 }
    }

    pub fn get_share_bytes(&self) -> u64 {
        self.settings.hot_budget_bytes / u64::from(self.settings.shard_count)
    }

    pub fn get_enforced_bytes(&self) -> u64 {
        self.get_share_bytes().max(self.draining_limit_bytes)
    }

    /// Credit beyond the spare share, granted under a larger budget or for one large record. Unless it is spent, it is
    /// returned or expires within seconds, so it is no reason to promote a small database.
    pub fn get_excess_credit_bytes(&self) -> u64 {
        self.credit_bytes.saturating_sub(take_percent(self.get_share_bytes(), SPARE_CREDIT_PERCENT))
    }

    pub fn resize(&mut self, hot_budget_bytes: u64, map_version: u64) {
        if map_version <= self.map_version {
            return;
        }
        self.map_version = map_version;
        self.draining_limit_bytes = self.get_enforced_bytes();
        self.settings.hot_budget_bytes = hot_budget_bytes;
    }

    /// Lowers the enforced limit as far as leaves the reserves for draining intact.
    pub fn observe_usage(&mut self, hot_bytes: u64) {
        let growth_limit_percent = Purpose::Growth(CreditClass::Small).get_limit_percent();
        let needed_bytes = (hot_bytes + self.credit_bytes).saturating_mul(100).div_ceil(growth_limit_percent);
        self.draining_limit_bytes = self.draining_limit_bytes.min(needed_bytes);
    }

    pub fn get_class(&self, state: &DatabaseState) -> CreditClass {
        CreditClass::from_state(state, self.settings.promotion_threshold_bytes)
    }

    fn get_free_bytes(&self, hot_bytes: u64, purpose: Purpose) -> u64 {
        let committed_bytes = hot_bytes + self.credit_bytes;
        let share_bytes = match purpose {
            Purpose::Shrink | Purpose::Promotion => self.get_enforced_bytes(),
            Purpose::Step(_) | Purpose::Growth(_) => self.get_share_bytes(),
        };
        take_percent(share_bytes, purpose.get_limit_percent()).saturating_sub(committed_bytes)
    }

    pub fn check_capacity(&self, hot_bytes: u64, purpose: Purpose, size_bytes: u64) -> Result<(), Rejection> {
        if size_bytes <= self.get_free_bytes(hot_bytes, purpose) { Ok(()) } else { Err(Rejection::HotTierFull) }
    }

    pub fn get_balance_bytes(&self, key: AccountKey) -> u64 {
        self.accounts.get(&key).map_or(0, |account| account.balance_bytes)
    }

    /// A record is paid with the account's credit, and with free room for what the credit does not cover.
    pub fn check_credit(&self, hot_bytes: u64, key: AccountKey, charge_bytes: u64) -> Result<(), Rejection> {
        self.check_capacity(hot_bytes, Purpose::Step(key.1), charge_bytes.saturating_sub(self.get_balance_bytes(key)))
    }

    pub fn spend_credit(&mut self, key: AccountKey, charge_bytes: u64) {
        if let Some(account) = self.accounts.get_mut(&key) {
            let spent_bytes = charge_bytes.min(account.balance_bytes);
            account.balance_bytes -= spent_bytes;
            self.credit_bytes -= spent_bytes;
        }
    }

    pub fn return_credit(&mut self, key: AccountKey, returned_bytes: u64) {
        let account = self.accounts.entry(key).or_default();
        let size_bytes = returned_bytes.saturating_sub(account.returned_bytes).min(account.balance_bytes);
        account.returned_bytes = account.returned_bytes.max(returned_bytes);
        account.balance_bytes -= size_bytes;
        self.credit_bytes -= size_bytes;
    }

    pub fn expire_credit(&mut self, key: AccountKey, sequence: u64) {
        if let Some(account) = self.accounts.get(&key).filter(|account| account.sequence == sequence) {
            self.credit_bytes -= account.balance_bytes;
            self.accounts.remove(&key);
        }
    }
}

impl ShardMachine {
    pub(super) fn grant_credit(&mut self, key: AccountKey, minimum_bytes: u64, target_bytes: u64) -> CreditGrant {
        let sequence = self.header.allocate_sequence();
        let charged_bytes = self.get_charged_bytes();
        let budget = &mut self.header.budget;
        let free_bytes = budget.get_free_bytes(charged_bytes, Purpose::Step(key.1));
        let Account { balance_bytes, returned_bytes, .. } = *budget.accounts.entry(key).or_default();

        let spare_bytes = take_percent(budget.get_share_bytes(), SPARE_CREDIT_PERCENT);
        let fair_share_bytes = spare_bytes / budget.accounts.len().max(MIN_SHARE_COUNT) as u64;
        let unclaimed_bytes = spare_bytes.saturating_sub(budget.credit_bytes).min(free_bytes);
        let mut granted_bytes =
            target_bytes.min(fair_share_bytes).clamp(balance_bytes, balance_bytes + unclaimed_bytes);
        if minimum_bytes <= balance_bytes + free_bytes {
            granted_bytes = granted_bytes.max(minimum_bytes);
        }
        budget.credit_bytes += granted_bytes - balance_bytes;
        budget.accounts.insert(key, Account { balance_bytes: granted_bytes, returned_bytes, sequence });
        CreditGrant {
            granted_bytes,
            free_bytes: free_bytes - (granted_bytes - balance_bytes),
            spare_limit_bytes: fair_share_bytes,
            is_backup_behind: self.is_backup_behind(),
            // The server throttles steps by this use.
            usage: ShardUsage { hot_bytes: charged_bytes, ..self.get_usage() },
        }
    }
}
