//! Fills one store, restarts it, and looks up uniformly random results.

use std::fs::File;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use nearfield_claims::{Storage, SyncId, Table};
use nearfield_store::DiskStorage;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::resource::{UsageWho, getrusage};
use walkdir::WalkDir;

use crate::measurement::{ResourceSample, format_latencies};
use crate::workload::{Request, open_store};

const RESULTS_PER_SYNC: u64 = 1000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Each takes about 700 bytes of disk
    #[arg(long, default_value_t = 20_000_000)]
    results: u64,
    /// The lookups of each kind in each round
    #[arg(long, default_value_t = 20_000)]
    lookups: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
}

impl Arguments {
    pub fn run(&self, directory: &Path) -> Result<()> {
        self.load_results(directory)?;
        for is_page_cache_empty in [false, true] {
            if is_page_cache_empty {
                evict_page_cache(directory)?;
            }
            let start_time = Instant::now();
            let (storage, _) = open_store(directory)?;
            let page_cache = if is_page_cache_empty {
                "emptied"
            } else {
                "kept"
            };
            println!(
                "restart with the page cache {page_cache}: {:.2?}",
                start_time.elapsed()
            );
            for _ in 0..self.rounds {
                self.measure_lookups(&storage)?;
            }
        }
        let peak_kibibytes = getrusage(UsageWho::RUSAGE_SELF)?.max_rss();
        println!(
            "peak resident memory: {} MB",
            peak_kibibytes * 1024 / 1_000_000
        );
        Ok(())
    }

    fn load_results(&self, directory: &Path) -> Result<()> {
        let (mut storage, completions) = open_store(directory)?;
        let start_sample = ResourceSample::read_counters()?;
        for index in 1..=self.results {
            let request = Request::new(index);
            request.write_grant(&mut storage)?;
            request.write_outcome(&mut storage)?;
            if index % RESULTS_PER_SYNC == 0 || index == self.results {
                ensure!(
                    storage.get_free_bytes() > 0,
                    "the disk is full after {index} results"
                );
                storage.write_log()?;
                storage.request_sync(SyncId(index));
                completions.recv()??;
            }
        }
        println!("load: {}", start_sample.format_cost(self.results as usize)?);
        println!(
            "disk space per result: {} bytes",
            storage.get_usage().used_bytes / self.results
        );
        Ok(())
    }

    fn measure_lookups(&self, storage: &DiskStorage) -> Result<()> {
        let (mut stored_latencies, mut absent_latencies) = (Vec::new(), Vec::new());
        for _ in 0..self.lookups {
            let index = rand::random_range(1..=self.results);
            let (stored_request, absent_request) =
                (Request::new(index), Request::new(self.results + index));
            let start_time = Instant::now();
            stored_request.verify_outcome(storage)?;
            stored_latencies.push(start_time.elapsed());
            let start_time = Instant::now();
            ensure!(storage.get(Table::Outcomes, &absent_request.key)?.is_none());
            absent_latencies.push(start_time.elapsed());
        }
        println!("  stored key: {}", format_latencies(stored_latencies));
        println!("  absent key: {}", format_latencies(absent_latencies));
        Ok(())
    }
}

/// Drops the store's files from the page cache, as a reboot would.
fn evict_page_cache(directory: &Path) -> Result<()> {
    for entry in WalkDir::new(directory) {
        posix_fadvise(
            File::open(entry?.path())?,
            0,
            0,
            PosixFadviseAdvice::POSIX_FADV_DONTNEED,
        )?;
    }
    Ok(())
}
