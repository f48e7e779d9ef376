//! An open-loop load of first-seen OCR requests, each 20 ms of work.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nearfield_client::{Client, Request};
use nearfield_local::harness::{OCR_FUNCTION, build_ocr_params};
use tokio::runtime::Builder;
use tokio::task::JoinSet;

const REQUEST_INTERVAL: Duration = Duration::from_millis(1);
const CHUNK_COUNT: usize = 4;

/// Latencies in ascending order.
#[derive(Default)]
pub struct Latencies(Vec<Duration>);

impl Latencies {
    pub fn append(&mut self, latencies: Vec<Duration>) {
        self.0.extend(latencies);
        self.0.sort();
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let latency = self.0.get((self.0.len() as f64 * quantile) as usize);
        latency.map_or(f64::NAN, |latency| latency.as_secs_f64() * 1e3)
    }
}

/// Runs `work` on another thread. Returns the latencies of the requests sent meanwhile, and the
/// output of `work`.
pub fn measure_ocr_during<T: Send>(
    client: &Client,
    work: impl FnOnce() -> T + Send,
) -> Result<(Vec<Duration>, T)> {
    std::thread::scope(|scope| {
        let thread = scope.spawn(work);
        let results = Builder::new_current_thread()
            .enable_time()
            .build()?
            .block_on(async {
                let mut calls = JoinSet::new();
                let mut interval = tokio::time::interval(REQUEST_INTERVAL);
                while !thread.is_finished() {
                    interval.tick().await;
                    calls.spawn(time_ocr_call(client.clone()));
                }
                calls.join_all().await
            });
        let latencies = results.into_iter().collect::<Result<_>>()?;
        Ok((latencies, thread.join().expect("`work` does not panic")))
    })
}

/// Returns the latency of a new request, after checking that its result was computed from it.
async fn time_ocr_call(client: Client) -> Result<Duration> {
    static NEXT_SEED: AtomicU64 = AtomicU64::new(0);
    let params = build_ocr_params(NEXT_SEED.fetch_add(1, Ordering::Relaxed), CHUNK_COUNT);
    let request = Request::new(OCR_FUNCTION, params.to_string())?;
    let expected_digest = hex::encode(request.get_params_sha256());
    let start = Instant::now();
    let result = client.call(request).await?;
    let latency = start.elapsed();
    let content: serde_json::Value = serde_json::from_slice(&result.content)?;
    ensure!(
        content["params_sha256"] == expected_digest,
        "wrong OCR result {content}"
    );
    Ok(latency)
}
