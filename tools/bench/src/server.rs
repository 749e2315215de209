//! The `quirelog-bench-server` command: a serving process with the benchmarks' workflows.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    quirelog_bench::app::create_app().serve()
}
