//! Runs a range of seeds on several threads, and prints each violation and the counts of what happened.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::Instant;

use clap::Parser;
use quirelog_sim::{Counts, Suite, Violation};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL_SEEDS: u64 = 10_000;

/// Simulates a Quirelog cluster under faults. The same seed on the same code repeats a run exactly.
#[derive(Parser)]
struct Options {
    #[arg(long, value_enum, default_value_t = Suite::Pages)]
    suite: Suite,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1_000)]
    seed_count: u64,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints the logs of the simulated processes. QUIRELOG_LOG sets the filter.
    #[arg(long)]
    log: bool,
}

fn main() -> ExitCode {
    let options = Options::parse();
    if options.log {
        quirelog_process::init_logging();
    }
    let thread_count = options.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (start, started_count) = (Instant::now(), AtomicU64::new(0));
    let (mut counts, mut finished_count, mut failed_count, mut trace_hash) = (Counts::new(), 0u64, 0u64, 0);
    std::thread::scope(|scope| {
        let (sender, reports) = mpsc::sync_channel(thread_count);
        for sender in std::iter::repeat_n(sender, thread_count) {
            let indexes = std::iter::repeat_with(|| started_count.fetch_add(1, Ordering::Relaxed));
            let seeds = indexes.take_while(|&index| index < options.seed_count);
            let mut seeds = seeds.map(|index| options.first_seed.wrapping_add(index));
            scope.spawn(move || seeds.try_for_each(|seed| sender.send((seed, options.suite.run_seed(seed))).ok()));
        }
        for (seed, report) in reports {
            if let Some(Violation { check, time_ms, detail }) = report.violation {
                println!("seed {seed} failed {check:?} at {time_ms} ms: {detail}");
                failed_count += 1;
            }
            report.counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count);
            trace_hash ^= report.trace_hash;
            finished_count += 1;
            if finished_count.is_multiple_of(PROGRESS_INTERVAL_SEEDS) {
                println!("{finished_count} seeds finished, {failed_count} failed");
            }
        }
    });
    counts.iter().for_each(|(name, count)| println!("{count:>14} {name}"));
    println!("{finished_count} seeds in {:.1?}, {failed_count} failed, trace hash {trace_hash:016x}", start.elapsed());
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
