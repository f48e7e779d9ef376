//! Measures the CPU cost of a new request, and the catch-up of a restarted replica.
//!
//! Three engines on real stores share one thread and exchange encoded messages through memory. So
//! each figure is the sum over all three nodes, without sockets.

mod cluster;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use cluster::Cluster;
use nix::time::{ClockId, clock_gettime};

/// The allocator of the `nearfield` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The directory in which to create the temporary stores.
    #[arg(long, default_value = "/dev/shm")]
    directory: PathBuf,
    /// The number of results that each node stores before the outage.
    #[arg(long, default_value_t = 300_000)]
    stored_count: u64,
    /// New requests per simulated second, over all three nodes.
    #[arg(long, default_value_t = 6000)]
    rate: u32,
    /// For each outage in turn, the number of results that the stopped node misses.
    #[arg(long, value_delimiter = ',', default_value = "18000,180000")]
    missed_counts: Vec<u64>,
}

fn read_thread_cpu_time() -> anyhow::Result<Duration> {
    Ok(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID)?.into())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let mut cluster = Cluster::start(directory.path())?;
    let interval = Duration::from_secs(1) / arguments.rate;

    let start_cpu_time = read_thread_cpu_time()?;
    cluster.save_results(arguments.stored_count, interval)?;
    let cpu_micros = (read_thread_cpu_time()? - start_cpu_time).as_secs_f64() * 1e6;
    let request_count = arguments.stored_count as f64;
    println!(
        "per request: {:.1} us of event-loop CPU, {:.2} messages, {:.0} bytes",
        cpu_micros / request_count,
        cluster.message_count as f64 / request_count,
        cluster.message_bytes as f64 / request_count,
    );

    for missed_count in arguments.missed_counts {
        cluster.stop_last_node()?;
        let missed_requests = cluster.save_results(missed_count, interval)?;
        let start = Instant::now();
        cluster.busy_times = Default::default();
        (cluster.message_count, cluster.message_bytes) = (0, 0);
        cluster.restart_last_node()?;
        println!(
            "catch-up of {} results: {:.2?} (by node: {:.2?}), {} messages, {} bytes",
            missed_requests.end - missed_requests.start,
            start.elapsed(),
            cluster.busy_times,
            cluster.message_count,
            cluster.message_bytes,
        );
        cluster.check_last_node(missed_requests)?;
    }
    Ok(())
}
