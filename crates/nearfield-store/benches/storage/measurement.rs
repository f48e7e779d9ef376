//! Latency summaries and resource counters.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::resource::{Usage, UsageWho, getrusage};
use nix::time::ClockId;

pub fn format_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let quantiles = [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1.0)];
    let columns = quantiles.map(|(label, quantile)| {
        let index = (latencies.len().saturating_sub(1) as f64 * quantile) as usize;
        let milliseconds = latencies.get(index).map_or(f64::NAN, Duration::as_secs_f64) * 1e3;
        format!("{label} {milliseconds:.3}")
    });
    format!("{} ms", columns.join(", "))
}

/// Runs `work` for each input on a thread of its own.
pub fn run_threads<I: Send, O: Send>(
    inputs: Vec<I>,
    work: impl Fn(I) -> Result<O> + Sync,
) -> Result<Vec<O>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = inputs
            .into_iter()
            .map(|input| scope.spawn(|| work(input)))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a benchmark thread panicked"))
            .collect()
    })
}

/// The counters of this process, and the host's steal time.
pub struct ResourceSample {
    time: Instant,
    cpu_time: Duration,
    usage: Usage,
    steal_seconds: f64,
}

impl ResourceSample {
    pub fn read_counters() -> Result<Self> {
        const STEAL_COLUMN: usize = 8;
        const TICKS_PER_SECOND: f64 = 100.0;
        let statistics = std::fs::read_to_string("/proc/stat")?;
        let steal_ticks = statistics.split_whitespace().nth(STEAL_COLUMN);
        Ok(Self {
            time: Instant::now(),
            cpu_time: ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?.into(),
            usage: getrusage(UsageWho::RUSAGE_SELF)?,
            steal_seconds: steal_ticks.context("no steal time")?.parse::<f64>()? / TICKS_PER_SECOND,
        })
    }

    /// Describes what each of `operation_count` operations has cost since this sample.
    pub fn format_cost(&self, operation_count: usize) -> Result<String> {
        const BLOCK_BYTES: f64 = 512.0;
        let end = Self::read_counters()?;
        let count = operation_count as f64;
        let seconds = (end.time - self.time).as_secs_f64();
        let wakeup_count =
            end.usage.voluntary_context_switches() - self.usage.voluntary_context_switches();
        Ok(format!(
            "{:.0}/s; each {:.1} us CPU, {:.2} wake-ups, {:.0} bytes written; steal {:.1} cores",
            count / seconds,
            (end.cpu_time - self.cpu_time).as_secs_f64() * 1e6 / count,
            wakeup_count as f64 / count,
            (end.usage.block_writes() - self.usage.block_writes()) as f64 * BLOCK_BYTES / count,
            (end.steal_seconds - self.steal_seconds) / seconds,
        ))
    }
}
