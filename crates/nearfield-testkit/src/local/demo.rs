//! `nearfield demo`: four checked scenarios on a temporary cluster.

use std::sync::Barrier;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, ensure};
use nearfield_client::{Client, ClientConfig, Request};
use nearfield_transport::create_runtime;
use serde_json::Value;

use crate::local::harness::{
    LocalCluster, OCR_FUNCTION, PLAN_FUNCTION, build_ocr_params, build_plan_params,
    compute_params_sha256, wait_for_value, wait_until,
};

const CRANE_COUNT: usize = 50;
const EDGE_COUNT: usize = 3;
const STEP_TIMEOUT: Duration = Duration::from_secs(10);

pub fn run_demo() -> Result<()> {
    let start = Instant::now();
    println!("Starting a cluster of three zones, with one process per node.");
    let mut cluster = LocalCluster::start(
        std::env::current_exe()?,
        &["--edge-routers", &EDGE_COUNT.to_string()],
    )?;
    println!(
        "   {} nodes are ready after {:.1?}.",
        cluster.load_inventory()?.nodes.len(),
        start.elapsed()
    );

    let params = build_ocr_params(1, 4);
    let result = show_merging(&cluster, &params)?;
    show_storage(&mut cluster, &params.to_string(), &result)?;
    show_progress(&cluster)?;
    show_crash_recovery(&cluster)?;

    wait_until("every PIT is empty", STEP_TIMEOUT, || {
        Ok(cluster.count_pit_entries()? == 0)
    })?;
    cluster.stop()?;
    println!(
        "\nAll checks passed in {:.0?}. `nearfield up` starts a cluster that keeps running.",
        start.elapsed()
    );
    Ok(())
}

fn show_merging(cluster: &LocalCluster, params: &Value) -> Result<Value> {
    println!(
        "\n1. Merging: {CRANE_COUNT} cranes in three zones request {OCR_FUNCTION} for one photograph."
    );
    let (text, barrier) = (&params.to_string(), &Barrier::new(CRANE_COUNT));
    let results: Vec<Value> = thread::scope(|scope| {
        let threads = Vec::from_iter((0..CRANE_COUNT).map(|index| {
            scope.spawn(move || {
                barrier.wait();
                call_function(cluster, index % EDGE_COUNT, OCR_FUNCTION, text)
            })
        }));
        threads.into_iter().map(join_thread).collect::<Result<_>>()
    })?;
    let result = &results[0];
    println!("   {result}");
    report_check(
        results.iter().all(|other| other == result),
        "every crane received that result",
    )?;
    report_check(
        cluster.find_executions(text)?.len() == 1,
        "the function ran once",
    )?;

    let mut shifted = params.clone();
    shifted["crop"]["x"] = params["crop"]["x"].as_u64().map(|x| x + 1).into();
    let other = call_function(cluster, 0, OCR_FUNCTION, &shifted.to_string())?;
    report_check(
        other["execution_id"] != result["execution_id"],
        "a crop one pixel to the right ran separately",
    )?;
    Ok(result.clone())
}

fn show_storage(cluster: &mut LocalCluster, params: &str, expected: &Value) -> Result<()> {
    println!(
        "\n2. Storage: every process is killed and started again, and a crane repeats the request."
    );
    cluster.stop()?;
    cluster.resume(&[])?;
    let start = Instant::now();
    let result = call_function(cluster, 1, OCR_FUNCTION, params)?;
    report_check(
        result == *expected,
        &format!("the same result arrived in {:.1?}", start.elapsed()),
    )?;
    report_check(
        cluster.find_executions(params)?.len() == 1,
        "the function did not run again",
    )
}

fn show_progress(cluster: &LocalCluster) -> Result<()> {
    println!("\n3. Progress: {PLAN_FUNCTION} runs for 6 s, twice the lifetime of a silent entry.");
    let params = build_plan_params(1, 2_000).to_string();
    let reply =
        cluster.call_with_deadline("edge-2", PLAN_FUNCTION, &params, Duration::from_secs(1))?;
    let has_expired = reply.get_error_code().as_deref() == Some("deadline-exceeded");
    report_check(
        has_expired,
        "a tablet with a 1 s deadline received deadline-exceeded, and retries",
    )?;

    let client = Client::new(ClientConfig::from_cluster(&cluster.load_config()?, 0))?;
    let mut printed_quarter = None;
    let call = client.call_with_progress(Request::new(PLAN_FUNCTION, &params)?, |progress| {
        let percent = progress.fraction.map(|fraction| (fraction * 100.0) as u32);
        if let Some(percent) = percent
            && printed_quarter.replace(percent / 25) != Some(percent / 25)
        {
            println!("   progress: {percent}%");
        }
    });
    create_runtime()?.block_on(call)?;
    report_check(
        printed_quarter.is_some(),
        "the retry received progress, then the plan",
    )?;
    report_check(
        cluster.find_executions(&params)?.len() == 1,
        "the retry joined the first execution",
    )
}

fn show_crash_recovery(cluster: &LocalCluster) -> Result<()> {
    println!("\n4. Crash: the process that runs a 3 s plan receives SIGKILL.");
    let params = &build_plan_params(2, 1_000).to_string();
    let result = thread::scope(|scope| {
        let call = scope.spawn(|| call_function(cluster, 0, PLAN_FUNCTION, params));
        let execution = wait_for_value("the plan starts", STEP_TIMEOUT, || {
            Ok(cluster.find_executions(params)?.pop())
        })?;
        cluster.crash_executor(&execution)?;
        println!("   Killed {} (pid {}).", execution.node, execution.pid);
        join_thread(call)
    })?;
    let executions = cluster.find_executions(params)?;
    let rerun = executions.last().context("the execution log is empty")?;
    report_check(
        executions.len() == 2,
        &format!("the plan ran once more, on {}", rerun.node),
    )?;
    report_check(
        result["execution_id"] == rerun.execution_id,
        "the waiting device received that result without a retry",
    )
}

/// Returns the result after checking that the function received exactly `params`.
fn call_function(
    cluster: &LocalCluster,
    edge_index: usize,
    function: &str,
    params: &str,
) -> Result<Value> {
    let result = cluster
        .call(&format!("edge-{edge_index}"), function, params)?
        .into_result()?;
    let expected = compute_params_sha256(params)?;
    ensure!(
        result["params_sha256"] == expected,
        "expected params_sha256 {expected}, got {}",
        result["params_sha256"]
    );
    Ok(result)
}

fn report_check(has_passed: bool, description: &str) -> Result<()> {
    ensure!(has_passed, "check failed: {description}");
    println!("   ok: {description}");
    Ok(())
}

fn join_thread<T>(thread: ScopedJoinHandle<T>) -> T {
    thread
        .join()
        .unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
