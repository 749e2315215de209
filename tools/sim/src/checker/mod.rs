//! The checks of the promises. Their expectations come from what the workload sent and received. Only the comparison
//! of replicas looks at store nodes.

mod audit;
mod effects;
mod history;
mod observed_store;
mod reads;
mod replicas;

pub use audit::{run_audit, verify_sessions};
pub use effects::{EffectHistory, EffectId, OperationId, parse_effects};
pub use history::{History, Step};
pub use observed_store::ObservedStore;
pub use reads::{check_all_pages, check_pages};
pub use replicas::ReplicaChecker;

use crate::Check;

type Verdict = Result<(), (Check, String)>;

fn ensure_condition(condition: bool, check: Check, describe: impl FnOnce() -> String) -> Verdict {
    if condition { Ok(()) } else { Err((check, describe())) }
}
