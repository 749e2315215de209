//! The operations of a serving process, with the types of `quirelog-api`. It knows no transport.
//!
//! For each request, a transport:
//!
//! 1. finds the caller's [`Grant`], and registers the request's id, if it has one;
//! 2. passes [`RequestAdmission`] before it reads the request's payload;
//! 3. builds a [`RequestContext`], and calls one method of [`SessionService`], which checks the grant, brings the request
//!    to the session's owner, and retries it across failovers;
//! 4. encodes the [`Reply`], and holds the permit of the context's [`ReplyMemory`] until it has written it.
//!
//! Other serving processes are reached through a [`PeerLink`].

mod activity;
mod admission;
mod authorization;
mod change_sequence;
mod cluster;
mod cluster_status;
mod context;
mod database;
mod export_pin;
mod group_status;
mod incarnation;
mod interactive;
mod json;
mod link;
mod migration_registry;
mod migrations;
mod operation;
mod paging;
mod peers;
mod reply;
mod restore;
mod routing;
mod running_requests;
mod service;
mod sessions;
mod slot_map;
mod snapshots;
mod statements;
mod transactions;
mod transfer;
mod workers;
mod workflow_search;
mod workflow_tree;
mod workflows;

pub use admission::{AdmissionError, REQUEST_OVERHEAD_BYTES, RequestAdmission, reserve_parsed_memory};
pub use authorization::{Access, Grant, Scope, TokenFile, WorkerScope, create_token, create_worker_token};
pub use context::{Forwarding, RequestContext, RequestOptions, parse_session_id};
pub use database::Export;
pub use interactive::InteractiveBody;
pub use json::parse_json;
pub use link::{CopySource, Maintenance, OwnerRequest, PeerLink, ProcessDescription};
pub use operation::Operation;
pub use quirelog_workflow::WorkerConnection;
pub use reply::{MIN_CHARGED_REPLY_BYTES, Reply, ReplyMemory};
pub use running_requests::{Registration, RequestId};
pub use service::SessionService;
pub use statements::{StatementRequest, Statements};
pub use transfer::{TransferTimer, Upload, UploadSlot, check_body_size};
pub use workflow_search::SearchError;
