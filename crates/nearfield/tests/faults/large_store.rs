//! The time of a restart follows what the node missed, not what it stores.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use nearfield_client::{CallResult, Client, ClientConfig, ErrorCode, Failure, Request};
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{LocalCluster, compute_params_sha256};
use nearfield_wire::Role;

use crate::cluster::{get_compute_status, start_cluster, wait_until_idle};
use crate::disks::restart_node;
use crate::load::Load;
use crate::measurement::{read_unix_us, record_time, select_scale};

const PENDING_REQUEST_COUNT: usize = 512;
const MAX_RETRY_COUNT: usize = 5;
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// Filling saturates the host, so the edge routers refuse some requests. Repeats those after their
/// `retry_after_ms`, as a device does.
async fn call_until_admitted(client: &Client, request: &Request) -> Result<CallResult, Failure> {
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        match client.call(request.clone()).await {
            Err(Failure {
                code: ErrorCode::Busy,
                retry_after_ms: Some(delay_ms),
                ..
            }) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(delay_ms.into())).await;
            }
            reply => return reply,
        }
    }
}

/// Requests one instant execution for each of `numbers`, spread over the zones, and checks it.
fn request_results(cluster: &LocalCluster, numbers: impl Iterator<Item = usize>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let edges = cluster.list_nodes(Role::Edge)?.into_iter();
        let clients = &edges
            .map(|edge| Client::new(ClientConfig::from_addresses([edge.ndn_address])))
            .collect::<Result<Vec<_>, _>>()?;
        let requests = stream::iter(numbers).map(anyhow::Ok);
        requests
            .try_for_each_concurrent(PENDING_REQUEST_COUNT, |number| async move {
                let params = format!(r#"{{"number": {number}}}"#);
                let request = Request::new("/test/fault", &params)?;
                let client = &clients[number % clients.len()];
                let mut reply = call_until_admitted(client, &request).await;
                // Filling saturates the host, which can stall a node past the progress timeout.
                for _ in 0..MAX_RETRY_COUNT {
                    let Err(
                        failure @ Failure {
                            retryable: true, ..
                        },
                    ) = &reply
                    else {
                        break;
                    };
                    println!("retrying {params}: {failure}");
                    reply = call_until_admitted(client, &request).await;
                }
                let answer: serde_json::Value = serde_json::from_slice(&reply?.content)?;
                assert_eq!(answer["params_sha256"], compute_params_sha256(&params)?);
                Ok(())
            })
            .await
    })
}

#[test]
#[ignore = "stores ten million results at full scale"]
fn node_with_a_large_intact_store_rejoins_after_an_outage() -> Result<()> {
    let (result_count, outage_s) = select_scale((20_000, 2), (10_000_000, 30));
    let cluster = start_cluster(&[
        "--compute-nodes",
        "3",
        "--slots",
        &PENDING_REQUEST_COUNT.to_string(),
    ])?;
    let started_at = Instant::now();
    request_results(&cluster, 0..result_count)?;
    let fill_time = started_at.elapsed();
    let store_mib = get_compute_status(&cluster, "compute-0")?.store_bytes >> 20;

    let load = Load::start_port(&cluster, outage_s + select_scale(2, 10))?;
    cluster.apply_fault(FaultAction::Kill, "compute-0")?;
    let fault_us = read_unix_us();
    std::thread::sleep(Duration::from_secs(outage_s));
    let restart_time = restart_node(&cluster, FaultAction::Restart, "compute-0")?;
    let description =
        format!("restart with {result_count} results ({store_mib} MiB, stored in {fill_time:.0?})");
    record_time(&description, restart_time, 5000);
    load.check_promises()?
        .select_unclaimed(fault_us)
        .expect_only_results();

    wait_until_idle(&cluster)?;
    let count_executions =
        || cluster.sum_metric(&[Role::Compute], "nearfield_executions_started_total");
    let execution_count = count_executions()?;
    request_results(&cluster, (0..result_count).step_by(97))?;
    assert_eq!(count_executions()?, execution_count);
    Ok(())
}
