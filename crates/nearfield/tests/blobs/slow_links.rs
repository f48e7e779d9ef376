//! Transfers finish while a slow link carries their bytes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use nearfield_client::{Blob, Client, ClientConfig, Request};
use nearfield_testkit::local::harness::wait_until;
use serde_json::json;

use crate::start_cluster;

const TEN_MEGABITS: u32 = 10_000_000;
const BUFFER_BYTES: usize = 16 << 10;
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
const DOWNLOAD_FUNCTION: &str = "/test/random-mebibyte";

fn relay_bytes(
    mut source: &TcpStream,
    mut target: &TcpStream,
    bit_rate: u32,
    byte_count: &AtomicUsize,
) -> io::Result<()> {
    let mut buffer = [0; BUFFER_BYTES];
    while let length @ 1.. = source.read(&mut buffer)? {
        byte_count.fetch_add(length, Ordering::Relaxed);
        thread::sleep(Duration::from_secs(8 * length as u64) / bit_rate);
        target.write_all(&buffer[..length])?;
    }
    target.shutdown(Shutdown::Both)
}

/// Returns the address of a proxy to `edge_address` that relays `bit_rate` bits per second.
fn start_proxy(
    edge_address: String,
    bit_rate: u32,
    byte_count: Arc<AtomicUsize>,
) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (device, edge) = (listener.accept()?.0, TcpStream::connect(&edge_address)?);
            let byte_count = byte_count.clone();
            thread::spawn(move || {
                thread::scope(|scope| {
                    scope.spawn(|| relay_bytes(&edge, &device, bit_rate, &byte_count));
                    relay_bytes(&device, &edge, bit_rate, &byte_count)
                })
            });
        }
    });
    Ok(address)
}

/// Completes `requests` at once over one link of `bit_rate`, and returns the bytes that it has carried.
/// First saves the download function's result for each of `saved_params`.
async fn complete_calls(
    bit_rate: u32,
    saved_params: &[String],
    requests: Vec<Request>,
) -> Result<usize> {
    let cluster = start_cluster(1)?;
    for params in saved_params {
        wait_until("the result is saved", SETUP_TIMEOUT, || {
            Ok(cluster.call("edge-0", DOWNLOAD_FUNCTION, params)?.status == 200)
        })?;
    }
    let byte_count = Arc::<AtomicUsize>::default();
    let edge_address = cluster.get_node("edge-0")?.ndn_address;
    let address = start_proxy(edge_address, bit_rate, byte_count.clone())?;
    let client = Client::new(ClientConfig::from_addresses([address]))?;
    let calls = requests.into_iter().map(|request| client.call(request));
    try_join_all(calls).await?;
    Ok(byte_count.load(Ordering::Relaxed))
}

/// Returns a request with one blob of `blob_bytes` for each of `fill_bytes`.
fn create_upload(fill_bytes: impl IntoIterator<Item = u8>, blob_bytes: usize) -> Request {
    let create_blob = |fill_byte| Blob::new(vec![fill_byte; blob_bytes]).unwrap();
    let blobs = Vec::from_iter(fill_bytes.into_iter().map(create_blob));
    let params = json!({"image": Vec::from_iter(blobs.iter().map(Blob::to_hex_digest))});
    let request = Request::new("/test/hash-image", params.to_string()).unwrap();
    blobs
        .into_iter()
        .try_fold(request, Request::with_blob)
        .unwrap()
}

async fn assert_uploads_finish(bit_rate: u32, requests: Vec<Request>) {
    complete_calls(bit_rate, &[], requests).await.unwrap();
}

async fn assert_downloads_finish(bit_rate: u32, call_count: usize) {
    let params = Vec::from_iter((0..call_count).map(|key| json!({"key": key}).to_string()));
    let create_request = |params: &String| Request::new(DOWNLOAD_FUNCTION, params).unwrap();
    let requests = params.iter().map(create_request).collect();
    complete_calls(bit_rate, &params, requests).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn call_with_several_blobs_finishes_on_a_slow_uplink() {
    let requests = vec![create_upload(0..8, 1 << 20)];
    let byte_count = complete_calls(TEN_MEGABITS, &[], requests).await.unwrap();
    assert!(
        byte_count < 13 << 20,
        "8 MiB of blobs took {byte_count} bytes"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn concurrent_uploads_finish_on_a_slow_uplink() {
    let requests = (0..4).map(|fill_byte| create_upload([fill_byte], 1 << 20));
    assert_uploads_finish(TEN_MEGABITS / 4, requests.collect()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn concurrent_downloads_finish_on_a_slow_downlink() {
    assert_downloads_finish(TEN_MEGABITS / 4, 6).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn single_upload_finishes_at_300_kilobits_per_second() {
    assert_uploads_finish(300_000, vec![create_upload([0], 600_000)]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn single_download_finishes_at_100_kilobits_per_second() {
    assert_downloads_finish(100_000, 1).await;
}

/// The slow device alone would need 670 s, far beyond the calls' deadline.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fast_device_takes_over_the_upload_of_a_slow_one() -> Result<()> {
    for (zone_count, fast_edge) in [(1, "edge-0"), (1, "edge-1"), (3, "edge-1")] {
        let cluster = start_cluster(zone_count)?;
        let byte_count = Arc::<AtomicUsize>::default();
        let edge_address = cluster.get_node("edge-0")?.ndn_address;
        let slow_address = start_proxy(edge_address, 400_000, byte_count.clone())?;
        let slow_client = Client::new(ClientConfig::from_addresses([slow_address]))?;
        let fast_address = cluster.get_node(fast_edge)?.ndn_address;
        let fast_client = Client::new(ClientConfig::from_addresses([fast_address]))?;
        let request = create_upload([0], 32 << 20).with_deadline(SETUP_TIMEOUT);
        let slow_request = request.clone();
        let slow_call = tokio::spawn(async move { slow_client.call(slow_request).await });
        wait_until("the slow device uploads", SETUP_TIMEOUT, || {
            Ok(byte_count.load(Ordering::Relaxed) > BUFFER_BYTES)
        })?;
        let result = fast_client.call(request).await?;
        assert_eq!(slow_call.await??.content, result.content);
    }
    Ok(())
}
