//! The checks of the promises. Their expectations come from what the workload sent and received, never from the state
//! of a store node.

mod audit;
mod history;
mod observed_store;
mod reads;

pub use audit::run_audit;
pub use history::{History, Step};
pub use observed_store::ObservedStore;
pub use reads::{check_all_pages, check_pages};
