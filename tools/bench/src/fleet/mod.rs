//! The fleet workload, a mix of small and multi-gigabyte ledgers, and its failure scenarios. docs/benchmarks.md
//! describes them.

mod aging;
mod backup;
mod bulk_slowdown;
pub(crate) mod cluster;
mod generator;
mod hot_budget;
mod large_ledger;
mod ledger;
pub(crate) mod ledger_file;
mod million;
mod monitor;
mod node_failure;
mod one_ledger;
mod population;
mod remote_generator;
mod run;
mod scattered_reads;
mod schema;
mod serving_cost;
mod steady;
mod step;
mod storage_cost;
mod store_rebuild;
mod timeline;
mod timers;

#[derive(clap::Subcommand)]
pub enum FleetCommand {
    /// Import, export, scan and index one large ledger
    LargeLedger(large_ledger::LargeLedgerOptions),
    /// Post invoices to one ledger alone, at one or more rates
    OneLedger(one_ledger::OneLedgerOptions),
    /// Apply the fleet workload without faults, at one or more rates
    Steady(steady::SteadyOptions),
    /// Kill a serving process under the fleet workload, and time the next commit on each of its ledgers
    F2(node_failure::ServerFailureOptions),
    /// Delay or lose the packets that one serving process sends to the store, under the fleet workload
    SlowServer(node_failure::SlowServerOptions),
    /// Restart every serving process with empty caches under the fleet workload
    RestartServers(node_failure::LoadOptions),
    /// Kill the store node that leads the most groups under the fleet workload
    StoreKill(node_failure::NodeFailureOptions),
    /// Slow down and then stop bulk storage under the fleet workload, with a tight hot budget
    F3(bulk_slowdown::BulkSlowdownOptions),
    /// Report the bytes that each tier holds under the fleet workload, and the I/O per million steps
    StorageCost(storage_cost::StorageCostOptions),
    /// Wipe each store node in turn under the fleet workload, and time its rebuild
    StoreRebuild(store_rebuild::StoreRebuildOptions),
    /// Report the cost and age of the backup under the fleet workload, and time a restore
    Backup(backup::BackupOptions),
    /// Make many timers due in the same second under the fleet workload
    Timers(timers::TimersOptions),
    /// Wake, search and close the month of a million ledgers, most of them offloaded
    Million(Box<million::MillionOptions>),
    /// Generate a part of the load of a fleet scenario that was started with --generators
    Generator(remote_generator::GeneratorOptions),
}

pub async fn run_fleet_command(command: FleetCommand) -> anyhow::Result<()> {
    match command {
        FleetCommand::LargeLedger(options) => large_ledger::run_scenario(options).await,
        FleetCommand::OneLedger(options) => one_ledger::run_scenario(options).await,
        FleetCommand::Steady(options) => steady::run_scenario(options).await,
        FleetCommand::Generator(options) => remote_generator::run_generator(options).await,
        FleetCommand::F2(options) => node_failure::run_server_failure(options).await,
        FleetCommand::SlowServer(options) => node_failure::run_slow_server(options).await,
        FleetCommand::RestartServers(options) => node_failure::run_server_restart(options).await,
        FleetCommand::StoreKill(options) => node_failure::run_store_failure(options).await,
        FleetCommand::F3(options) => bulk_slowdown::run_scenario(options).await,
        FleetCommand::StorageCost(options) => storage_cost::run_scenario(options).await,
        FleetCommand::StoreRebuild(options) => store_rebuild::run_scenario(options).await,
        FleetCommand::Backup(options) => backup::run_scenario(options).await,
        FleetCommand::Million(options) => million::run_scenario(*options).await,
        FleetCommand::Timers(options) => timers::run_scenario(options).await,
    }
}
