//! The time that each kind of function adds to an execution: `cargo bench -p nearfield-worker`.
//!
//! Each sample runs from `Runner::start` to the result, after an idle period, so it includes waking
//! both processes. The function itself only measures the length of its input.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_transport::{read_clock, sleep_until};
use nearfield_worker::{
    Command, Event, Execution, ExecutionResult, Runner, RunnerOptions, Sandbox,
};
use serde_json::json;

const IDLE_PERIOD: Duration = Duration::from_millis(2);
const CASE_DURATION: Duration = Duration::from_secs(3);
const STAND_IN_RUNTIME: Duration = Duration::from_millis(20);
const WORKER_COMMAND: [&str; 3] = [
    "python3",
    "-c",
    "import worker; worker.function(lambda request: sum(map(len, request.blobs.values()))).serve()",
];
const PROGRAM_COMMAND: [&str; 3] = [
    "sh",
    "-c",
    r#"if [ "$NEARFIELD_BLOB_DIRECTORY" ]; then cat "$NEARFIELD_BLOB_DIRECTORY"/* | wc -c; else echo 0; fi"#,
];

#[derive(Parser)]
struct Arguments {
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
    #[command(subcommand)]
    reaper: Option<Command>,
}

fn main() -> Result<std::process::ExitCode> {
    if let Some(reaper) = Arguments::parse().reaper {
        return reaper.run();
    }
    nearfield_transport::request_short_time_slice();
    let run_case = |kind, command: &[&str], blob_bytes| {
        nearfield_transport::create_runtime()?.block_on(measure_overhead(kind, command, blob_bytes))
    };
    nearfield_transport::create_runtime()?.block_on(measure_timer_delay())?;
    run_case(FunctionKind::OcrStandIn { cpu_share: 0.0 }, &[], 0)?;
    for blob_bytes in [0, 65_536, 2_000_000, 16_000_000] {
        run_case(FunctionKind::Worker, &WORKER_COMMAND, blob_bytes)?;
        run_case(FunctionKind::Program, &PROGRAM_COMMAND, blob_bytes)?;
    }
    Ok(std::process::ExitCode::SUCCESS)
}

async fn measure_overhead(kind: FunctionKind, command: &[&str], blob_bytes: usize) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut function = FunctionConfig::new("/bench/overhead".parse()?, "1", kind);
    function.command = command.iter().map(ToString::to_string).collect();
    function.directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/nearfield").into();
    let options = RunnerOptions {
        gateway: None,
        node_name: "compute-0".into(),
        execution_log_path: directory.path().join("executions.jsonl"),
        scratch_directory: directory.path().join("scratch"),
        homes_directory: directory.path().join("homes"),
        gpus: Vec::new(),
        reaper_executable: "/proc/self/exe".into(),
        memory_reserve_percent: 0,
        slot_count: 1,
        environment: Vec::new(),
        sandbox: Some(Sandbox {
            hidden_paths: vec![directory.path().into()],
            ..Sandbox::default()
        }),
    };
    let (sender, mut results) = tokio::sync::mpsc::unbounded_channel();
    let mut runner = Runner::new(options, move |event| {
        if let Event::Ended {
            execution_result, ..
        } = event
        {
            let _ = sender.send((execution_result, Instant::now()));
        }
    });
    runner.add_function(0, function)?;
    let params = json!({"chunks": vec!["ab".repeat(32); 4], "model_version": "2027-01-08"});
    let params = Bytes::from(nearfield_wire::canonical::canonicalize_json(
        params.to_string().as_bytes(),
    )?);
    let content = Bytes::from(vec![1; blob_bytes]);
    let blobs = Vec::from_iter((blob_bytes > 0).then(|| ([0; 32], content.into())));

    let mut overheads = Vec::new();
    let case_start = Instant::now();
    while case_start.elapsed() < CASE_DURATION || overheads.len() < 2 {
        tokio::time::sleep(IDLE_PERIOD).await;
        let start_time = Instant::now();
        let execution = Execution {
            traceparent: None,
            id: 0,
            params: params.clone(),
            blobs: blobs.clone(),
        };
        runner.start(0, [execution]);
        let (execution_result, end_time) = results.recv().await.context("the runner stopped")?;
        let ExecutionResult::Result(result) = execution_result else {
            bail!("expected a result, got {execution_result:?}")
        };
        let mut overhead = end_time - start_time;
        if command.is_empty() {
            overhead -= STAND_IN_RUNTIME;
        } else {
            ensure!(
                result.trim_ascii() == blob_bytes.to_string().as_bytes(),
                "wrong result {result:?}"
            );
        }
        overheads.push(overhead);
    }
    // The first sample includes the worker's startup.
    let label = format!(
        "{kind:?}, {} B of parameters, {blob_bytes} B of blobs",
        params.len()
    );
    print_percentiles(&label, &mut overheads[1..]);
    Ok(())
}

/// The lower bound for a stand-in: how late the machine wakes from a sleep of the same length.
async fn measure_timer_delay() -> Result<()> {
    let mut delays = Vec::new();
    let case_start = Instant::now();
    while case_start.elapsed() < CASE_DURATION {
        let deadline = read_clock() + STAND_IN_RUNTIME;
        sleep_until(deadline).await;
        delays.push(read_clock() - deadline);
    }
    print_percentiles("Bare timer", &mut delays);
    Ok(())
}

fn print_percentiles(label: &str, samples: &mut [Duration]) {
    samples.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100]);
    println!("{label}: p50 {p50:.2?}, p99 {p99:.2?}");
}
