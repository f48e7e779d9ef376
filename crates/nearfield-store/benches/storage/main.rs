//! Storage benchmarks: `cargo bench -p nearfield-store --bench storage -- --help`.

mod capacity;
mod commit;
mod disk_sync;
mod fill;
mod loading;
mod measurement;
mod workload;

use std::path::PathBuf;

use clap::{Parser, Subcommand};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// The allocator of the `nearfield` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// Where to create the benchmark's files, which are deleted afterwards
    #[arg(long, global = true, default_value = env!("CARGO_TARGET_TMPDIR"))]
    directory: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, global = true, hide = true)]
    bench: bool,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    /// Measures the sync latency of a bare disk under several writers
    DiskSync(disk_sync::Arguments),
    /// Measures commit latency and CPU time with a replica's access pattern
    Commit(commit::Arguments),
    /// Measures lookups, memory and restart time with many stored results
    Capacity(capacity::Arguments),
    /// Adds results of the OCR stand-in to the stores of stopped nodes, and prints a sample of them
    Fill(fill::Arguments),
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let (_, file_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, file_limit, file_limit)?;
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    match arguments.benchmark {
        Benchmark::DiskSync(benchmark) => benchmark.run(directory.path()),
        Benchmark::Commit(benchmark) => benchmark.run(directory.path()),
        Benchmark::Capacity(benchmark) => benchmark.run(directory.path()),
        Benchmark::Fill(arguments) => arguments.run(),
    }
}
