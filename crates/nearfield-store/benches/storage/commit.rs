//! Open-loop load on several stores, each driven by one thread as a node's event loop would.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use nearfield_replication::{Storage, SyncId};

use crate::measurement::{ResourceSample, format_latencies, run_threads};
use crate::workload::{Completions, Request, open_store, sample_interval};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 150)]
    stores: usize,
    /// Requests per second and store. Each is a lookup, a synced grant and a synced outcome
    #[arg(long, default_value_t = 600.0)]
    rate: f64,
    #[arg(long, default_value_t = 40)]
    seconds: u64,
}

#[derive(Default)]
struct Latencies {
    /// From a write's scheduled arrival until the event loop learns that it is synced.
    commits: Vec<Duration>,
    /// The time that the event loop spends in the store for one event.
    calls: Vec<Duration>,
}

impl Arguments {
    pub fn run(&self, directory: &Path) -> Result<()> {
        let paths = (0..self.stores).map(|index| directory.join(index.to_string()));
        let mut stores = run_threads(paths.collect(), |path| open_store(&path))?;
        let start_sample = ResourceSample::read_counters()?;
        let latencies = run_threads(stores.iter_mut().collect(), |(storage, completions)| {
            self.run_event_loop(storage, completions)
        })?;
        let cost = start_sample.format_cost(self.stores * self.get_request_count())?;
        run_threads(stores, |(storage, _)| {
            (0..self.get_request_count() as u64)
                .try_for_each(|index| Request::new(index).verify_outcome(&storage))
        })?;
        let (commits, calls): (Vec<_>, Vec<_>) = latencies
            .into_iter()
            .map(|store| (store.commits, store.calls))
            .unzip();
        println!("requests: {cost}");
        println!("event loop in store: {}", format_latencies(calls.concat()));
        println!("commit: {}", format_latencies(commits.concat()));
        Ok(())
    }

    fn get_request_count(&self) -> usize {
        (self.rate * self.seconds as f64) as usize
    }

    fn run_event_loop(
        &self,
        storage: &mut impl Storage,
        completions: &Completions,
    ) -> Result<Latencies> {
        let write_count = 2 * self.get_request_count();
        let mut latencies = Latencies::default();
        let mut write_times: Vec<Instant> = Vec::new();
        let mut event_time = Instant::now();
        while latencies.commits.len() < write_count {
            if let Ok(sync) = completions.recv_timeout(event_time - Instant::now()) {
                let synced_times = &write_times[latencies.commits.len()..sync?.0 as usize];
                latencies
                    .commits
                    .extend(synced_times.iter().map(Instant::elapsed));
                continue;
            }
            // Events alternate between a request's grant and its outcome.
            if write_times.len() < write_count {
                let request = Request::new(write_times.len() as u64 / 2);
                let call_start = Instant::now();
                if write_times.len().is_multiple_of(2) {
                    request.write_grant(storage)?;
                } else {
                    request.write_outcome(storage)?;
                }
                storage.write_log()?;
                write_times.push(event_time);
                storage.request_sync(SyncId(write_times.len() as u64));
                latencies.calls.push(call_start.elapsed());
            }
            event_time += sample_interval(2.0 * self.rate);
        }
        Ok(latencies)
    }
}
