//! Fills one store, restarts it, and looks up uniformly random results.

use std::fs::File;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nearfield_replication::{Storage, SyncId, Table};
use nearfield_store::DiskStorage;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::resource::{UsageWho, getrusage};
use rand::seq::IndexedRandom;
use walkdir::WalkDir;

use crate::measurement::{ResourceSample, format_latencies};
use crate::workload::{Completions, Request, open_store};

const RESULTS_PER_SYNC: u64 = 1000;
const SCANNED_RESULT_COUNT: usize = 500_000;
/// An outcome with its key and header, as a value file holds it.
const RECORD_BYTES: usize = 330;

#[derive(clap::Args)]
pub struct Arguments {
    /// Each takes about 430 bytes of disk
    #[arg(long, default_value_t = 10_000_000)]
    results: u64,
    /// The lookups of each kind in each round
    #[arg(long, default_value_t = 20_000)]
    lookups: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Keeps the store in this directory, and loads it only if it does not exist
    #[arg(long)]
    store: Option<PathBuf>,
}

impl Arguments {
    pub fn run(&self, directory: &Path) -> Result<()> {
        let directory = &self.store.clone().unwrap_or(directory.join("store"));
        if !directory.exists() {
            self.load_results(directory)?;
        }
        evict_page_cache(directory)?;
        let start_time = Instant::now();
        let (storage, completions) = open_store(directory)?;
        println!("open after {:.2?}", start_time.elapsed());
        let is_indexing = || !storage.is_fully_indexed();
        let random_indexes = std::iter::repeat_with(|| rand::random_range(1..=self.results));
        self.measure_lookups(&storage, random_indexes.take_while(|_| is_indexing()))?;
        println!("indexed after {:.2?}", start_time.elapsed());
        for _ in 0..self.rounds {
            let indexes: Vec<u64> = random_indexes.take(self.lookups).collect();
            evict_page_cache(directory)?;
            for label in ["page cache emptied", "the same keys again"] {
                println!("{label}:");
                self.measure_lookups(&storage, indexes.iter().copied())?;
            }
            evict_page_cache(directory)?;
            self.measure_bare_reads(directory)?;
        }
        evict_page_cache(directory)?;
        measure_scan(&storage)?;
        print_peak_memory()?;
        if self.store.is_none() {
            self.measure_reclamation(storage, &completions)?;
        }
        Ok(())
    }

    /// Deletes the oldest tenth of the results, and waits until half of their space has returned.
    fn measure_reclamation(
        &self,
        mut storage: DiskStorage,
        completions: &Completions,
    ) -> Result<()> {
        let target_bytes = storage.get_usage().used_bytes / 20 * 19;
        for index in 1..=self.results / 10 {
            storage.delete(Table::Outcomes, &Request::new(index).key)?;
            if index % RESULTS_PER_SYNC == 0 {
                storage.write_log()?;
                storage.request_sync(SyncId(index));
                completions.recv()??;
            }
        }
        let start_time = Instant::now();
        while storage.get_usage().used_bytes > target_bytes {
            storage.write_log()?;
            std::thread::sleep(Duration::from_millis(100));
        }
        println!("space returned after {:.1?}", start_time.elapsed());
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
        print_peak_memory()
    }

    fn measure_lookups(
        &self,
        storage: &DiskStorage,
        indexes: impl Iterator<Item = u64>,
    ) -> Result<()> {
        let (mut stored_latencies, mut absent_latencies) = (Vec::new(), Vec::new());
        for index in indexes {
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

    /// The limit under any lookup: one read at a random offset of an open value file.
    fn measure_bare_reads(&self, directory: &Path) -> Result<()> {
        let mut files = Vec::new();
        for entry in std::fs::read_dir(directory.join("tree/blobs"))? {
            let file = File::open(entry?.path())?;
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
            files.push((file.metadata()?.len(), file));
        }
        let mut latencies = Vec::new();
        while latencies.len() < self.lookups
            && let Some((length, file)) = files.choose(&mut rand::rng())
        {
            let start_time = Instant::now();
            file.read_at(&mut [0; RECORD_BYTES], rand::random_range(0..*length))?;
            latencies.push(start_time.elapsed());
        }
        println!("bare read: {}", format_latencies(latencies));
        Ok(())
    }
}

/// Repair, `nearfield delete` and a change of retention read the outcomes in this order.
fn measure_scan(storage: &DiskStorage) -> Result<()> {
    let start_sample = ResourceSample::read_counters()?;
    let mut count = 0;
    storage.scan(Table::Outcomes, &[], &[u8::MAX], &mut |_, _| {
        count += 1;
        if count < SCANNED_RESULT_COUNT {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    })?;
    println!("scan: {}", start_sample.format_cost(count)?);
    Ok(())
}

fn print_peak_memory() -> Result<()> {
    let peak_bytes = getrusage(UsageWho::RUSAGE_SELF)?.max_rss() * 1024;
    println!("peak resident memory: {} MB", peak_bytes / 1_000_000);
    println!(
        "descriptors: {}",
        std::fs::read_dir("/proc/self/fd")?.count()
    );
    Ok(())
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
