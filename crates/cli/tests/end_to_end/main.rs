//! End-to-end tests: every node is a real process, and the tests use only the public interfaces.

mod backup;
mod bad_input;
mod bucket_gateway;
mod bulk_outage;
mod cold_pages;
mod dev_command;
mod failover;
mod fixture;
mod hot_budget;
mod large_ledger;
mod load;
mod past_states;
mod random_sql;
mod reference;
mod registered_migrations;
mod resource_limits;
mod session_routes;
mod unhealthy_server;
mod upgrade;
mod withdrawals;
