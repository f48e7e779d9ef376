//! Measures the speed of large transfers, and their effect on OCR requests that share every router
//! and compute node with them.

mod content;
mod http;
mod ocr_load;
mod pinning;
mod transfers;
mod worker;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use nearfield_client::{Client, ClientConfig};
use nearfield_local::harness::LocalCluster;

use crate::ocr_load::{Latencies, measure_ocr_during};
use crate::pinning::CorePartition;
use crate::transfers::{Throughput, TransferKind, TransferLoad};

/// Uncounted OCR requests open the connections for this long.
const WARM_UP_DURATION: Duration = Duration::from_millis(200);

#[derive(Parser)]
struct Arguments {
    /// The `nearfield` binary [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// What to transfer [default: every kind]
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<TransferKind>,
    /// The bytes per transfer
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "200000,16000000,67108864"
    )]
    sizes: Vec<usize>,
    /// How often a phase without transfers alternates with a phase with them
    #[arg(long, default_value_t = 5)]
    rounds: u32,
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    phase_duration: Duration,
    /// Sends the OCR requests on the connection of the NDN transfers
    #[arg(long)]
    share_connection: bool,
    /// Gives each node its own cores. Otherwise the kernel may run several on one core
    #[arg(long)]
    pin_nodes: bool,
    /// Runs as the cluster's worker
    #[arg(long, hide = true)]
    worker: bool,
}

#[derive(Default)]
struct Measurement {
    throughput: Throughput,
    idle_latencies: Latencies,
    loaded_latencies: Latencies,
}

fn start_cluster(arguments: &Arguments, functions_path: &Path) -> Result<LocalCluster> {
    let executable = std::env::current_exe()?;
    std::fs::write(functions_path, worker::declare_functions(&executable))?;
    LocalCluster::start(
        (arguments.binary.clone()).unwrap_or_else(|| executable.with_file_name("nearfield")),
        &[
            "--zones=1",
            "--edge-routers=1",
            "--compute-nodes=3",
            // No OCR request waits for a slot, so any added latency is the transfers' own.
            "--slots=64",
            &format!("--functions={}", functions_path.display()),
        ],
    )
}

fn measure_case(arguments: &Arguments, kind: TransferKind, size: usize) -> Result<Measurement> {
    let functions_file = tempfile::NamedTempFile::new()?;
    let cluster = start_cluster(arguments, functions_file.path())?;
    let _partition = (arguments.pin_nodes.then(|| CorePartition::apply(&cluster))).transpose()?;
    let config = ClientConfig::from_cluster(&cluster.load_config()?, 0);
    let ocr_client = Client::new(config.clone())?;
    let transfer_client = match arguments.share_connection {
        true => ocr_client.clone(),
        false => Client::new(config)?,
    };
    let http_address = cluster.get_node("edge-0")?.http_address;
    let mut load = TransferLoad::new(kind, size, transfer_client, &http_address)?;
    let duration = arguments.phase_duration;
    let run_idle_phase = || measure_ocr_during(&ocr_client, || std::thread::sleep(duration));

    measure_ocr_during(&ocr_client, || std::thread::sleep(WARM_UP_DURATION))?;
    let mut measurement = Measurement::default();
    for _ in 0..arguments.rounds {
        load.prepare_calls(duration)?;
        measurement.idle_latencies.append(run_idle_phase()?.0);
        let (latencies, throughput) = measure_ocr_during(&ocr_client, || load.run_calls(duration))?;
        measurement.loaded_latencies.append(latencies);
        measurement.throughput += throughput?;
    }
    Ok(measurement)
}

fn main() -> Result<()> {
    let mut arguments = Arguments::parse();
    if arguments.worker {
        return worker::serve_requests();
    }
    // This thread reads the clock when each OCR result arrives.
    nearfield_server::request_short_time_slice();
    if arguments.kinds.is_empty() {
        arguments.kinds = TransferKind::value_variants().into();
    }
    println!("| Transfer | Bytes | MB/s | OCR p99 alone, ms | Added p50 | p99 | p99.9 |");
    println!("|---|---|---|---|---|---|---|");
    for &kind in &arguments.kinds {
        for &size in (arguments.sizes.iter()).filter(|&&size| size <= kind.get_max_size()) {
            let measurement = measure_case(&arguments, kind, size)?;
            let get_idle_ms = |quantile| measurement.idle_latencies.get_quantile_ms(quantile);
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| {
                measurement.loaded_latencies.get_quantile_ms(quantile) - get_idle_ms(quantile)
            });
            println!(
                "| {kind} | {size} | {:.0} | {:.2} | {p50:.2} | {p99:.2} | {p999:.2} |",
                measurement.throughput.get_megabytes_per_second(),
                get_idle_ms(0.99),
            );
        }
    }
    Ok(())
}
