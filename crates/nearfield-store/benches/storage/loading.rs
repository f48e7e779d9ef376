//! Fills a store by writes, as requests do, or by imports, as a repair does.

use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use nearfield_replication::{ResultImporter, ResultSnapshot, Storage, SyncId, Table};
use nearfield_store::{DiskSnapshot, DiskStorage};
use nearfield_wire::Shard;
use nearfield_wire::limits::SHARD_COUNT;

use crate::measurement::run_threads;
use crate::workload::{Completions, RESULTS_PER_WINDOW, Request, open_store};

const RESULTS_PER_SYNC: u64 = 1000;
const IDLE_DURATION: Duration = Duration::from_secs(2);

pub fn write_results(
    storage: &mut DiskStorage,
    completions: &Completions,
    indexes: RangeInclusive<u64>,
) -> Result<()> {
    for index in indexes.clone() {
        let request = Request::new(index);
        request.write_grant(storage)?;
        request.write_outcome(storage)?;
        if index % RESULTS_PER_SYNC == 0 || index == *indexes.end() {
            sync_writes(storage, completions)?;
        }
    }
    Ok(())
}

/// Adds the first `result_count` results to each of `stores`, and waits for their merges. Each thread
/// writes some results to a temporary store, and copies that.
pub fn import_results(
    stores: &mut [(DiskStorage, Completions)],
    result_count: u64,
    version: &str,
) -> Result<()> {
    let (targets, next_index) = (
        Vec::from_iter(stores.iter_mut().map(Mutex::new)),
        AtomicU64::new(1),
    );
    let copy_batches = |()| {
        while let start = next_index.fetch_add(RESULTS_PER_WINDOW, Ordering::Relaxed)
            && start <= result_count
        {
            let chunks = export_results(
                start..=result_count.min(start + RESULTS_PER_WINDOW - 1),
                version,
            )?;
            for target in &targets {
                let lock_target = || target.lock().expect("no thread panics");
                let mut importer = lock_target().0.create_importer();
                (chunks.iter()).try_for_each(|chunk| importer.add_chunk(chunk))?;
                let files = importer.finish()?.files;
                let (storage, completions) = &mut **lock_target();
                storage.commit_import(files)?;
                storage.flush_deletions();
                sync_writes(storage, completions)?;
            }
        }
        Ok(())
    };
    let thread_count = std::thread::available_parallelism()?.get().div_ceil(2);
    run_threads(vec![(); thread_count], copy_batches)?;
    wait_for_merges(stores)
}

fn export_results(indexes: RangeInclusive<u64>, version: &str) -> Result<Vec<Bytes>> {
    let directory = tempfile::tempdir()?;
    let (mut source, completions) = open_store(&directory.path().join("store"))?;
    for index in indexes {
        let result = Request::with_version(index, version).result;
        source.put(
            Table::Results,
            &result.encode_entry_key(),
            &result.encode_value(),
        )?;
        if index % RESULTS_PER_SYNC == 0 {
            sync_writes(&mut source, &completions)?;
        }
    }
    let snapshot = flush_results(&mut source);
    let windows = snapshot.list_windows()?.into_iter();
    let chunks = windows.flat_map(|window| snapshot.export_chunks(0..SHARD_COUNT as Shard, window));
    Ok(chunks.collect::<Result<_, _>>()?)
}

/// Returns once the stores' sizes have been constant for `IDLE_DURATION`.
fn wait_for_merges(stores: &mut [(DiskStorage, Completions)]) -> Result<()> {
    let mut previous_sizes = Vec::new();
    loop {
        let mut sizes = Vec::new();
        for (storage, completions) in &mut *stores {
            sync_writes(storage, completions)?;
            sizes.push((storage.is_fully_indexed()).then(|| storage.get_usage().used_bytes));
        }
        if sizes == previous_sizes && !sizes.contains(&None) {
            return Ok(());
        }
        previous_sizes = sizes;
        std::thread::sleep(IDLE_DURATION);
    }
}

/// Returns a snapshot that no longer waits for a flush, which only an event batch starts.
pub fn flush_results(storage: &mut DiskStorage) -> DiskSnapshot {
    let snapshot = storage.pin_results();
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| snapshot.list_windows());
        while !thread.is_finished() && storage.write_log().is_ok() {
            std::thread::yield_now();
        }
    });
    snapshot
}

fn sync_writes(storage: &mut DiskStorage, completions: &Completions) -> Result<()> {
    ensure!(storage.get_free_bytes() > 0, "the disk is full");
    storage.write_log()?;
    storage.request_sync(SyncId::default());
    Ok(completions.recv()?.map(drop)?)
}
