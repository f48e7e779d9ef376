//! Measures the speed of blob uploads, and their effect on OCR requests that share every link with
//! them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use nearfield_client::{Blob, Client, ClientConfig, Request};
use nearfield_local::harness::{LocalCluster, OCR_FUNCTION, build_ocr_params};

/// Without fault parameters, this built-in function returns at once.
const FUNCTIONS: &str = r#"
[[function]]
name = "/bench/upload"
version = "1"
kind = "fault"
blobs = ["image"]
"#;
const BLOB_BYTES: usize = 64 << 20;
const BLOB_COUNT: u8 = 24;
const ROUND_COUNT: u8 = 5;
const OCR_CONCURRENCY: u64 = 12;

/// Returns the latency of `request` after checking that its result was computed from it.
async fn time_call(client: &Client, request: Request) -> Result<Duration> {
    let expected_digest = hex::encode(request.get_params_sha256());
    let start = Instant::now();
    let result = client.call(request).await?;
    let latency = start.elapsed();
    let content: serde_json::Value = serde_json::from_slice(&result.content)?;
    ensure!(
        content["params_sha256"] == expected_digest,
        "wrong result {content}"
    );
    Ok(latency)
}

/// Sends distinct OCR requests while `should_continue` holds, and returns their p99.
async fn measure_ocr_p99(
    client: &Client,
    series: u8,
    should_continue: impl Fn() -> bool,
) -> Result<Duration> {
    let run_lane = async |lane: u64| {
        let mut latencies = Vec::new();
        while should_continue() {
            let seed = u64::from(series) << 48 | lane << 32 | latencies.len() as u64;
            latencies.push(
                time_call(
                    client,
                    Request::new(OCR_FUNCTION, build_ocr_params(seed, 4).to_string())?,
                )
                .await?,
            );
        }
        anyhow::Ok(latencies)
    };
    let mut latencies = try_join_all((0..OCR_CONCURRENCY).map(&run_lane))
        .await?
        .concat();
    latencies.sort();
    Ok(latencies[latencies.len() * 99 / 100])
}

fn create_upload(fill_byte: u8) -> Result<Request> {
    let blob = Blob::new(vec![fill_byte; BLOB_BYTES])?;
    let params = serde_json::json!({"image": blob.to_hex_digest()});
    Ok(Request::new("/bench/upload", params.to_string())?.with_blob(blob)?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let functions = tempfile::NamedTempFile::new()?;
    std::fs::write(&functions, FUNCTIONS)?;
    let functions_option = format!("--functions={}", functions.path().display());
    let binary = std::env::current_exe()?.with_file_name("nearfield");
    let cluster = LocalCluster::start(
        binary,
        &[
            "--zones=1",
            "--edge-routers=1",
            "--compute-nodes=3",
            &functions_option,
        ],
    )?;
    let client = Client::new(ClientConfig::from_cluster(&cluster.load_config()?, 0))?;
    println!(
        "| Upload, MB/s per whole call | OCR p99 alone | OCR p99 during uploads |\n|---|---|---|"
    );
    for round in 0..ROUND_COUNT {
        let uploads = (1..=BLOB_COUNT)
            .map(|index| create_upload(round * BLOB_COUNT + index))
            .collect::<Result<Vec<_>>>()?;
        let start = Instant::now();
        let idle_p99 = measure_ocr_p99(&client, 2 * round, || {
            start.elapsed() < Duration::from_secs(2)
        })
        .await?;
        // `uploads` outlives the measurement, because freeing a blob would pause the client's
        // thread.
        let (uploader, requests) = (client.clone(), uploads.clone());
        let upload_task = tokio::spawn(async move {
            let mut duration = Duration::ZERO;
            for request in requests {
                duration += time_call(&uploader, request).await?;
            }
            anyhow::Ok(duration)
        });
        let loaded_p99 =
            measure_ocr_p99(&client, 2 * round + 1, || !upload_task.is_finished()).await?;
        let megabytes = f64::from(BLOB_COUNT) * BLOB_BYTES as f64 / 1e6;
        let rate = megabytes / upload_task.await??.as_secs_f64();
        println!("| {rate:.0} | {idle_p99:.1?} | {loaded_p99:.1?} |");
    }
    Ok(())
}
