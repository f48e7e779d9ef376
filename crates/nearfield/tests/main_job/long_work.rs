//! Pending entries live exactly as long as their execution reports progress.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use nearfield_client::{Client, ClientConfig, Request};
use nearfield_testkit::local::harness::{
    OCR_FUNCTION, PLAN_FUNCTION, build_ocr_params, build_plan_params,
};
use nearfield_wire::{ErrorCode, Sha256Digest, compute_sha256};

use crate::{TIMEOUT, start_cluster, wait_for_empty_pits};

const RUNTIME_PER_CONTAINER: Duration = Duration::from_millis(3);

/// Repeats `request` at each of its deadlines. Returns the result's digest and the retry count.
async fn retry_until_result(
    client: &Client,
    request: &Request,
    timeout: Duration,
) -> Result<(Sha256Digest, u32)> {
    let (start, mut retry_count) = (Instant::now(), 0);
    loop {
        match client.call(request.clone()).await {
            Ok(result) => return Ok((compute_sha256(&result.content), retry_count)),
            Err(failure)
                if failure.code == ErrorCode::DeadlineExceeded && start.elapsed() < timeout =>
            {
                retry_count += 1
            }
            Err(failure) => return Err(failure.into()),
        }
    }
}

async fn check_retried_plan(
    container_count: u32,
    device_count: usize,
    retry_interval: Duration,
) -> Result<()> {
    nearfield_daemon::process::raise_file_limit()?;
    let cluster = start_cluster(&["--edge-routers", "6"])?;
    let config = cluster.load_config()?;
    let params = build_plan_params(1, container_count as usize).to_string();
    let request = Request::new(PLAN_FUNCTION, &params)?.with_deadline(retry_interval);
    let runtime = RUNTIME_PER_CONTAINER * container_count;

    let clients =
        (0..device_count).map(|index| Client::new(ClientConfig::from_cluster(&config, index % 6)));
    let clients: Vec<_> = clients.collect::<Result<_, _>>()?;
    let calls = clients
        .iter()
        .map(|client| retry_until_result(client, &request, runtime + 3 * TIMEOUT));
    let (digests, retry_counts): (BTreeSet<_>, BTreeSet<_>) =
        try_join_all(calls).await?.into_iter().unzip();

    assert_eq!(cluster.read_executions()?.len(), 1);
    assert!(
        retry_counts
            .iter()
            .all(|&count| retry_interval * (count + 2) >= runtime),
        "{retry_counts:?}"
    );
    let reply = cluster.call("edge-0", PLAN_FUNCTION, &params)?;
    assert_eq!(digests, [compute_sha256(&reply.body)].into());
    assert_eq!(
        reply.get_text().matches("NRHU").count(),
        container_count as usize
    );
    wait_for_empty_pits(&cluster)
}

#[tokio::test]
async fn a_7_s_plan_that_60_devices_retry_runs_once() -> Result<()> {
    check_retried_plan(2_400, 60, Duration::from_secs(1)).await
}

#[tokio::test]
#[ignore = "takes 95 s"]
async fn a_90_s_plan_that_1000_devices_retry_runs_once() -> Result<()> {
    check_retried_plan(30_000, 1_000, Duration::from_secs(4)).await
}

#[tokio::test]
async fn a_stalled_function_fails_its_waiters_3_s_after_its_last_progress() -> Result<()> {
    let functions = tempfile::NamedTempFile::new()?;
    std::fs::write(
        &functions,
        r#"function = [{ name = "/test/fault", version = "1", kind = "fault" }]"#,
    )?;
    let cluster = start_cluster(&["--functions", functions.path().to_str().unwrap()])?;
    let config = &cluster.load_config()?;
    let request = &Request::new("/test/fault", r#"{"run_ms": 1000, "stall_ms": 60000}"#)?;

    let waiters = (0..3).map(async |edge_index| {
        let client = Client::new(ClientConfig::from_cluster(config, edge_index)).unwrap();
        let mut last_progress = None;
        let reply = client
            .call_with_progress(request.clone(), |progress| {
                last_progress = Some(Instant::now() - progress.age)
            })
            .await;
        (
            reply.unwrap_err().code,
            last_progress
                .expect("the function reports progress first")
                .elapsed(),
        )
    });
    for (code, silence) in join_all(waiters).await {
        assert_eq!(code, ErrorCode::ProgressTimeout);
        // A report's age leaves out its time in transit, which shortens the measured silence.
        assert!(
            (2_800..=3_200).contains(&silence.as_millis()),
            "the notice came after {silence:?}"
        );
    }

    wait_for_empty_pits(&cluster)?;
    assert_eq!(cluster.read_executions()?.len(), 1);
    cluster
        .call("edge-0", OCR_FUNCTION, &build_ocr_params(1, 4).to_string())?
        .into_result()?;
    Ok(())
}
