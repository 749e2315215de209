//! The HTTP API over real sockets, with several engines that share one in-memory store.

mod backup_fixture;
mod bad_input;
mod cluster;
mod cold_reads;
mod connections;
mod databases;
mod deployments;
mod failover;
mod harness;
mod incarnations;
mod isolation;
mod key_filters;
mod openapi;
mod overload;
mod past_states;
mod request_forms;
mod restore;
mod security;
mod slow_clients;
mod snapshots;
mod sql_edge_cases;
mod stuck_code;
mod transactions;
mod workflow_search;
mod workflows;
mod write_routes;
