//! Fills one store, restarts it, and looks up uniformly random results.

use std::fs::File;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nearfield_membership::Deletion;
use nearfield_replication::{
    DiscardRules, ResultImporter, ResultQuery, ResultSnapshot, Storage, Table,
};
use nearfield_store::{DiskStorage, SearchOutput};
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Selector, Shard};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::resource::{UsageWho, getrusage};
use rand::seq::IndexedRandom;
use walkdir::WalkDir;

use crate::loading::{flush_results, import_results, write_results};
use crate::measurement::{ResourceSample, format_latencies};
use crate::workload::{Completions, DEFAULT_VERSION, FUNCTION, Request, compute_date, open_store};

const SCANNED_RESULT_COUNT: usize = 20_000;
const MAX_COPIED_BYTES: usize = 1 << 30;
/// An outcome with its key and header, as a result file holds it.
const RECORD_BYTES: usize = 300;

#[derive(clap::Args)]
pub struct Arguments {
    /// Each takes about 350 bytes of disk
    #[arg(long, default_value_t = 10_000_000)]
    results: u64,
    /// How many of them are imported instead of written, which is faster. It needs 200 MB in TMPDIR for each core
    #[arg(long, default_value_t = 0)]
    imported_results: u64,
    /// The lookups of each kind in each round
    #[arg(long, default_value_t = 20_000)]
    lookups: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// The directory of the store. The first run only loads it, and the second measures it, with its own peak memory
    #[arg(long)]
    store: Option<PathBuf>,
    /// How long to write 11,000 results a second after the lookups
    #[arg(long, default_value_t = 30)]
    write_seconds: u64,
}

impl Arguments {
    pub fn run(&self, directory: &Path) -> Result<()> {
        let directory = &self.store.clone().unwrap_or(directory.join("store"));
        if !directory.exists() {
            self.load_results(directory)?;
            if self.store.is_some() {
                return Ok(());
            }
        }
        evict_page_cache(directory)?;
        let start_time = Instant::now();
        let (mut storage, completions) = open_store(directory)?;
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
        evict_page_cache(directory)?;
        self.measure_searches(&storage)?;
        self.measure_writes(&mut storage, &completions)?;
        print_peak_memory()?;
        evict_page_cache(directory)?;
        measure_copy(&mut storage, &directory.with_extension("copy"))?;
        self.measure_deletion(storage)
    }

    /// Each batch has the lookups, grants and results of 10 ms, and one sync.
    fn measure_writes(&self, storage: &mut DiskStorage, completions: &Completions) -> Result<()> {
        const BATCH_SIZE: u64 = 110;
        let (start_sample, start_time) = (ResourceSample::read_counters()?, Instant::now());
        let mut latencies = Vec::new();
        for batch in 0..100 * self.write_seconds {
            std::thread::sleep(
                Duration::from_millis(10 * batch).saturating_sub(start_time.elapsed()),
            );
            let (batch_time, last_index) = (Instant::now(), self.results + batch * BATCH_SIZE);
            write_results(
                storage,
                completions,
                last_index + 1..=last_index + BATCH_SIZE,
            )?;
            latencies.push(batch_time.elapsed());
        }
        println!(
            "writes: {}",
            start_sample.format_cost(latencies.len() * BATCH_SIZE as usize)?
        );
        println!("  batch of {BATCH_SIZE}: {}", format_latencies(latencies));
        Ok(())
    }

    /// Counts all results, and finds one by the digest of its parameters.
    fn measure_searches(&self, storage: &DiskStorage) -> Result<()> {
        let selector = Selector {
            params_sha256: Some(
                Request::new(1)
                    .result
                    .get_identity()
                    .compute_params_sha256(),
            ),
            ..Selector::new(FUNCTION.clone())
        };
        let shards = 0..SHARD_COUNT as Shard;
        for (label, selector, expected) in [
            ("count", None, self.results),
            ("search by digest", Some(selector), 1),
        ] {
            let (start_time, mut output) = (Instant::now(), SearchOutput::default());
            let query = ResultQuery::create(
                &DiscardRules::default(),
                selector,
                std::slice::from_ref(&shards),
            );
            let (blocks, deadline) = (
                std::iter::once(shards.clone()),
                start_time + Duration::from_secs(600),
            );
            (storage.prepare_search(query)).run_blocks(blocks, deadline, &mut output, |_| true)?;
            ensure!(output.totals.values().map(|(count, _)| count).sum::<u64>() == expected);
            println!("{label}: {:.2?}", start_time.elapsed());
        }
        Ok(())
    }

    /// Deletes the older half of the results, and waits until nine tenths of their space have returned.
    fn measure_deletion(&self, mut storage: DiskStorage) -> Result<()> {
        let usage = storage.get_usage();
        let target_bytes = usage.used_bytes - self.results * RECORD_BYTES as u64 / 20 * 9;
        let selector = Selector {
            saved_before: Some(compute_date(self.results / 2)),
            ..Selector::new(FUNCTION.clone())
        };
        let mut rules = DiscardRules::default();
        rules.set_map(&[], &[Deletion::new(1, selector)]);
        storage.set_discard_rules(&rules);
        let start_time = Instant::now();
        while storage.get_usage().used_bytes > target_bytes {
            storage.write_log()?;
            std::thread::sleep(Duration::from_millis(100));
        }
        println!("space returned after {:.1?}", start_time.elapsed());
        Ok(())
    }

    fn load_results(&self, directory: &Path) -> Result<()> {
        let mut stores = [open_store(directory)?];
        import_results(&mut stores, self.imported_results, DEFAULT_VERSION)?;
        let [(mut storage, completions)] = stores;
        let start_sample = ResourceSample::read_counters()?;
        write_results(
            &mut storage,
            &completions,
            self.imported_results + 1..=self.results,
        )?;
        println!(
            "load: {}",
            start_sample.format_cost((self.results - self.imported_results) as usize)?
        );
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
            absent_request.expect_absence(storage)?;
            absent_latencies.push(start_time.elapsed());
        }
        println!("  stored key: {}", format_latencies(stored_latencies));
        println!("  absent key: {}", format_latencies(absent_latencies));
        Ok(())
    }

    /// The limit under any lookup: one read at a random offset of an open file.
    fn measure_bare_reads(&self, directory: &Path) -> Result<()> {
        let mut files = Vec::new();
        for file in open_files(&directory.join("results")) {
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
            files.push((file.metadata()?.len(), file));
        }
        let mut latencies = Vec::new();
        while latencies.len() < self.lookups
            && let Some((length, file)) = files.choose(&mut rand::rng())
        {
            let start_time = Instant::now();
            file.read_at(&mut [0; RECORD_BYTES], rand::random_range(0..=*length))?;
            latencies.push(start_time.elapsed());
        }
        println!("bare read: {}", format_latencies(latencies));
        Ok(())
    }
}

/// Exports and imports the first windows on one thread.
fn measure_copy(source: &mut DiskStorage, directory: &Path) -> Result<()> {
    let (target, _completions) = open_store(directory)?;
    let (snapshot, mut importer) = (flush_results(source), target.create_importer());
    let (start_sample, mut byte_count) = (ResourceSample::read_counters()?, 0);
    let windows = snapshot.list_windows()?.into_iter();
    for chunk in windows.flat_map(|window| snapshot.export_chunks(0..SHARD_COUNT as Shard, window))
    {
        let chunk = chunk?;
        importer.add_chunk(&chunk)?;
        byte_count += chunk.len();
        if byte_count >= MAX_COPIED_BYTES {
            break;
        }
    }
    let result_count = importer.finish()?.summary.result_count;
    println!(
        "copy of {} MB: {}",
        byte_count / 1_000_000,
        start_sample.format_cost(result_count as usize)?
    );
    Ok(std::fs::remove_dir_all(directory)?)
}

/// A search reads the results in the order of their keys.
fn measure_scan(storage: &DiskStorage) -> Result<()> {
    let start_sample = ResourceSample::read_counters()?;
    let mut count = 0;
    storage.scan(Table::Results, &[], &[u8::MAX], &mut |_, _| {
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
    for file in open_files(directory) {
        posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    }
    Ok(())
}

/// Skips the files that a merge deletes meanwhile.
fn open_files(directory: &Path) -> impl Iterator<Item = File> {
    let entries = WalkDir::new(directory).into_iter().flatten();
    (entries.filter(|entry| entry.file_type().is_file())).flat_map(|entry| File::open(entry.path()))
}
