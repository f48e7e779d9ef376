//! Blob uploads from the client library through a running cluster.

mod uplink;

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use nearfield_client::{Blob, ErrorCode, Request};
use nearfield_local::harness::{LocalCluster, wait_until};
use nearfield_wire::Role;

use crate::uplink::{FAULT_OFFSET, Fault, ProxiedDevice};

const IMAGE_BYTES: usize = 8_000_000;

fn start_cluster() -> Result<LocalCluster> {
    let functions = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/blobs/functions.toml");
    let options = [
        "--zones=1",
        "--edge-routers=2",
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

fn count_executions(cluster: &LocalCluster) -> Result<f64> {
    cluster.sum_metric(&[Role::Compute], "nearfield_executions_started_total")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fifty_devices_upload_one_copy_and_a_missing_blob_uses_no_attempt() -> Result<()> {
    let cluster = start_cluster()?;
    let devices = (0..50)
        .map(|index| ProxiedDevice::connect(&cluster, index % 2, None))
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
    let uploaded_bytes: usize = devices.iter().map(ProxiedDevice::get_uploaded_bytes).sum();
    assert!(
        (IMAGE_BYTES..IMAGE_BYTES * 5 / 4).contains(&uploaded_bytes),
        "{uploaded_bytes} bytes were uploaded"
    );
    assert_eq!(count_executions(&cluster)?, 1.0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn another_device_takes_over_a_faulty_upload() -> Result<()> {
    let cluster = start_cluster()?;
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
        let timeout = Duration::from_secs(10);
        let count_merges = || cluster.sum_metric(&[Role::ZoneRouter], "nearfield_merged_total");
        let merge_count = count_merges()?;

        let _first_call = first.client.start_call(request.clone());
        wait_until("the first upload", timeout, || {
            Ok(first.get_uploaded_bytes() > FAULT_OFFSET)
        })?;
        let second_client = second.client.clone();
        let second_call = tokio::spawn(async move { second_client.call(request).await });
        wait_until("the second request", timeout, || {
            Ok(count_merges()? > merge_count)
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
async fn corrupt_upload_gives_missing_blob_and_is_not_saved() -> Result<()> {
    let cluster = start_cluster()?;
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
