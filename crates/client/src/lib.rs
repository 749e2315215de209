//! Rust client for Quirelog's API. Its requests share one stream to each serving process, and use HTTP where a proxy
//! does not carry a stream.
//!
//! Every write carries an idempotency key, so the client retries it safely through a failover. It learns the
//! slot map and sends each request to its session's owner. If that process stops replying, it sends the request again
//! through another.
//!
//! ```no_run
//! use quirelog_client::{Client, Statement};
//!
//! # async fn example() -> Result<(), quirelog_client::Error> {
//! let client = Client::new(["http://127.0.0.1:7400"])?;
//! let ledger = client.session("acme");
//! ledger.transact(&[Statement::new("CREATE TABLE invoice (amount INTEGER)")]).await?;
//! ledger.transact_with_key("invoice-1", &[Statement::new("INSERT INTO invoice VALUES (?)").bind(1200)]).await?;
//! let reply = ledger.query(&[Statement::new("SELECT sum(amount) FROM invoice")]).await?;
//! assert_eq!(reply.results[0].rows[0][0], 1200);
//! # Ok(())
//! # }
//! ```

mod attempt;
mod balancer;
mod binding;
mod client;
mod cluster_identity;
mod endpoint;
mod error;
mod export;
mod migrations;
mod parameter;
mod pools;
mod resolver;
mod router;
mod session;
mod shard_sequences;
mod stream;
mod throttle;
mod transaction;
mod types;
mod upload;
mod workers;
mod workflow_search;
mod workflow_tree;

pub use client::{Client, ClientOptions, Request};
pub use error::{Error, Outcome, Problem, TransportError};
pub use parameter::IntoParameter;
pub use quirelog_api as api;
pub use quirelog_api::cluster::SlotMap;
pub use quirelog_api::hold::{
    HeldTarget, HeldWork, ReleaseChoices, SignalAction, TargetState, UndoneAction, UndoneKind, UndoneWork,
    UndoneWorkflow,
};
pub use quirelog_api::migration::{MigrationList, MigrationRegistration, NewMigration, RegisteredMigration};
pub use quirelog_api::session::{EngineState, ImportOptions, SessionStatus, StepEntry, StepPage, Verification};
pub use quirelog_api::session::{RestoreOptions, RestoreReply};
pub use quirelog_api::snapshot::{Snapshot, SnapshotList, SnapshotStatus};
pub use quirelog_api::sql::{SessionVersion, StatementResult, StepReply};
pub use quirelog_api::workflow::WorkflowParent;
pub use quirelog_api::workflow_tree::{ChildListOptions, ChildPage, TreeOptions, WorkflowChild};
pub use reqwest::{Body, Method, Response};
pub use session::{Session, build_file_body, encode_path_segment};
pub use transaction::Transaction;
pub use types::{PastPoint, Statement, TransactionOptions, Wait, Workflow};
pub use workflow_search::{FoundWorkflow, WorkflowFilter, WorkflowPage};
pub use workflow_tree::{TreeNode, WorkflowTree};
