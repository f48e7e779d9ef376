//! Blob uploads from the client library through a running cluster.

mod slow_links;
mod uplink;

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use nearfield_client::{Blob, ErrorCode, Request};
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use nearfield_wire::Role;

use crate::uplink::{FAULT_OFFSET, Fault, ProxiedDevice};

const IMAGE_BYTES: usize = 8_000_000;
const EDGE_COUNT: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(10);

/// Starts `EDGE_COUNT` edge routers and three compute nodes.
fn start_cluster(zone_count: usize) -> Result<LocalCluster> {
    let functions = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/blobs/functions.toml");
    let options = [
        &format!("--zones={zone_count}"),
        &format!("--edge-routers={EDGE_COUNT}"),
        "--compute-nodes=3",
        "--functions",
        functions,
    ];
    LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &options)
}

/// Returns a request that names an image, without attaching it, and the image.
fn create_request(fill_byte: u8) -> Result<(Request, Blob)> {
    let image = Blob::new(vec![fill_byte; IMAGE_BYTES])?;
    let params = format!(r#"{{"image": "{}"}}"#, image.to_hex_digest());
    Ok((Request::new("/test/hash-image", params)?, image))
}

#[track_caller]
fn assert_one_copy(devices: &[ProxiedDevice]) {
    let uploaded_bytes: usize = devices.iter().map(ProxiedDevice::get_uploaded_bytes).sum();
    assert!(
        (IMAGE_BYTES..IMAGE_BYTES * 5 / 4).contains(&uploaded_bytes),
        "{uploaded_bytes} bytes were uploaded"
    );
}

fn count_executions(cluster: &LocalCluster) -> Result<f64> {
    cluster.sum_metric(&[Role::Compute], "nearfield_executions_started_total")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fifty_devices_upload_one_copy_and_a_missing_blob_uses_no_attempt() -> Result<()> {
    check_single_upload(1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fifty_devices_in_three_zones_upload_one_copy() -> Result<()> {
    check_single_upload(3).await
}

async fn check_single_upload(zone_count: usize) -> Result<()> {
    let cluster = start_cluster(zone_count)?;
    let devices = (0..50)
        .map(|index| ProxiedDevice::connect(&cluster, index % EDGE_COUNT, None))
        .collect::<Result<Vec<_>>>()?;
    let (bare_request, image) = create_request(1)?;
    for _ in 0..3 {
        let failure = devices[0]
            .client
            .call(bare_request.clone())
            .await
            .unwrap_err();
        assert_eq!(failure.code, ErrorCode::MissingBlob);
    }
    let request = bare_request.clone().with_blob(image.clone())?;
    let mut results = try_join_all(
        devices
            .iter()
            .map(|device| device.client.call(request.clone())),
    )
    .await?;
    results.push(devices[0].client.call(bare_request).await?);
    assert!(
        results
            .iter()
            .all(|result| result.content.starts_with(image.to_hex_digest().as_bytes()))
    );
    assert_one_copy(&devices);
    assert_eq!(count_executions(&cluster)?, 1.0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn another_device_takes_over_a_faulty_upload() -> Result<()> {
    let cluster = start_cluster(1)?;
    for (fault, is_resumed) in [
        (Fault::Close, true),
        (Fault::Stall, true),
        (Fault::FlipBit, false),
    ] {
        let (request, image) = create_request(fault as u8)?;
        let request = request.with_blob(image.clone())?;
        let (release, gate) = std::sync::mpsc::channel();
        let first = ProxiedDevice::connect(&cluster, 0, Some((fault, gate)))?;
        let second = ProxiedDevice::connect(&cluster, 1, None)?;
        let count_interests = || cluster.sum_metric(&[Role::Compute], "nearfield_interests_total");
        let interest_count = count_interests()?;

        let _first_call = first.client.start_call(request.clone());
        wait_until("the first upload", TIMEOUT, || {
            Ok(first.get_uploaded_bytes() > FAULT_OFFSET)
        })?;
        let second_call = second.spawn_call(&request);
        wait_until("the second request", TIMEOUT, || {
            Ok(count_interests()? > interest_count + 1.0)
        })?;
        release.send(())?;

        assert!(
            second_call
                .await??
                .content
                .starts_with(image.to_hex_digest().as_bytes())
        );
        assert_eq!(
            second.get_uploaded_bytes() < IMAGE_BYTES,
            is_resumed,
            "{fault:?}"
        );
    }
    assert_eq!(count_executions(&cluster)?, 3.0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn one_other_zone_takes_over_a_faulty_upload() -> Result<()> {
    let cluster = start_cluster(3)?;
    for fault in [Fault::Close, Fault::Stall, Fault::FlipBit] {
        let (request, image) = create_request(fault as u8)?;
        let request = request.with_blob(image.clone())?;
        let (release, gate) = std::sync::mpsc::channel();
        let first = ProxiedDevice::connect(&cluster, 0, Some((fault, gate)))?;
        let others = [
            ProxiedDevice::connect(&cluster, 1, None)?,
            ProxiedDevice::connect(&cluster, 2, None)?,
        ];
        let count_interests = || cluster.sum_metric(&[Role::Compute], "nearfield_interests_total");
        let interest_count = count_interests()?;

        let first_call = first.spawn_call(&request);
        wait_until("the first upload", TIMEOUT, || {
            Ok(first.get_uploaded_bytes() > FAULT_OFFSET)
        })?;
        let mut calls = Vec::from_iter(others.iter().map(|device| device.spawn_call(&request)));
        wait_until("every zone has the request", TIMEOUT, || {
            Ok(count_interests()? >= interest_count + 3.0)
        })?;
        release.send(())?;

        // After the other faults, the first device has no working connection.
        calls.extend(matches!(fault, Fault::FlipBit).then_some(first_call));
        for call in calls {
            assert!(
                call.await??
                    .content
                    .starts_with(image.to_hex_digest().as_bytes())
            );
        }
        assert_one_copy(&others);
    }
    assert_eq!(count_executions(&cluster)?, 3.0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn corrupt_upload_gives_missing_blob_and_is_not_saved() -> Result<()> {
    let cluster = start_cluster(1)?;
    let (request, image) = create_request(1)?;
    let request = request.with_blob(image)?;
    let (release, gate) = std::sync::mpsc::channel();
    release.send(())?;
    let device = ProxiedDevice::connect(&cluster, 0, Some((Fault::FlipBit, gate)))?;
    assert_eq!(
        device.client.call(request.clone()).await.unwrap_err().code,
        ErrorCode::MissingBlob
    );
    assert_eq!(count_executions(&cluster)?, 0.0);
    device.client.call(request).await?;
    Ok(())
}
