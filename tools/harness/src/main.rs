//! The `quirelog-harness` binary. It exits with 0 only if no rule was broken.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::{Args, Parser};
use quirelog_client::ClientOptions;
use quirelog_harness::cluster::ClusterOptions;
use quirelog_harness::paused_owner::{PausedOwnerOptions, run_paused_owner_cycles};
use quirelog_harness::random_faults::run_random_faults;
use quirelog_harness::report::Report;
use quirelog_harness::servers::Servers;
use quirelog_harness::workload::{WorkloadOptions, run_workload};
use quirelog_process::{parse_duration, report_exit, wait_for_shutdown_signal};

/// Records what clients send and receive while nodes fail, and checks that history
#[derive(Parser)]
enum Command {
    /// Load and check a running cluster whose faults come from outside. QUIRELOG_TOKEN holds an admin token
    Check(CheckOptions),
    /// Pause an owner at a fault point, take its ledger over, rewrite it, clean up and resume the old owner
    F1(PausedOwnerOptions),
    /// Load a local cluster while killing and pausing its nodes and disturbing bulk storage
    Faults {
        #[command(flatten)]
        workload: WorkloadOptions,
        #[command(flatten)]
        cluster: ClusterOptions,
    },
}

#[derive(Args)]
struct CheckOptions {
    /// Base URLs of the serving processes
    #[arg(long, required = true, value_delimiter = ',')]
    urls: Vec<String>,
    /// PEM certificates to trust
    #[arg(long, value_name = "PATH")]
    ca_file: Option<PathBuf>,
    /// URL of the bulk storage stand-in, to check that no object was overwritten
    #[arg(long, value_name = "URL")]
    s3_url: Option<String>,
    /// A request that still fails after this long is a violation, so it must exceed the longest outage
    #[arg(long, value_parser = parse_duration, default_value = "180s")]
    retry_timeout: Duration,
    #[command(flatten)]
    workload: WorkloadOptions,
}

async fn run_check(options: CheckOptions, report: &Report) -> anyhow::Result<()> {
    let read_file = |path: PathBuf| std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()));
    let client_options = ClientOptions {
        token: std::env::var("QUIRELOG_TOKEN").ok(),
        ca_certificates: options.ca_file.map(read_file).transpose()?,
        retry_timeout: options.retry_timeout,
        ..ClientOptions::default()
    };
    let servers = Servers::new(&options.urls, client_options, report)?;
    let wait = async {
        tokio::time::sleep(options.workload.duration).await;
        Ok(())
    };
    run_workload(&servers, &options.workload, wait).await?;
    if let Some(url) = options.s3_url {
        quirelog_harness::check::check_bulk_stats(quirelog_testkit::BulkProbe(url).get_stats().await?, report);
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> ExitCode {
    let report = Report::default();
    let run = async {
        match Command::parse() {
            Command::Check(options) => run_check(options, &report).await,
            Command::F1(options) => run_paused_owner_cycles(&options, &report).await,
            Command::Faults { workload, cluster } => run_random_faults(&workload, &cluster, &report).await,
        }
    };
    let result = tokio::select! {
        result = run => result,
        () = wait_for_shutdown_signal() => Err(anyhow!("interrupted before the check ended")),
    };
    for directory in report.keep_history_directories() {
        eprintln!("a failing history is in {}", directory.display());
    }
    if result.is_ok() || !report.has_passed() {
        println!("{report}");
    }
    report_exit(result.and_then(|()| {
        ensure!(report.has_passed(), "the history breaks a promise");
        Ok(())
    }))
}
