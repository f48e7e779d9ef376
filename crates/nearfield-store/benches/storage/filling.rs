//! Fills a store by writes, as requests do, or by imports, as a repair does.

use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;

use anyhow::{Result, ensure};
use nearfield_replication::{ResultImporter, ResultSnapshot, Storage, SyncId};
use nearfield_store::{DiskSnapshot, DiskStorage};
use nearfield_wire::Shard;
use nearfield_wire::limits::SHARD_COUNT;

use crate::measurement::run_threads;
use crate::workload::{Completions, RESULTS_PER_WINDOW, Request, open_store};

const RESULTS_PER_SYNC: u64 = 1000;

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

/// Adds the first `result_count` results. Each thread writes some to a temporary store, and copies that.
pub fn import_results(
    storage: &mut DiskStorage,
    completions: &Completions,
    result_count: u64,
    thread_count: usize,
) -> Result<()> {
    let (target, next_index) = (Mutex::new(storage), AtomicU64::new(1));
    let (sender, imports) = sync_channel(0);
    let copy_batches = |sender: std::sync::mpsc::SyncSender<_>| {
        while let start = next_index.fetch_add(RESULTS_PER_WINDOW, Ordering::Relaxed)
            && start <= result_count
        {
            let directory = tempfile::tempdir()?;
            let (mut source, completions) = open_store(&directory.path().join("store"))?;
            write_results(
                &mut source,
                &completions,
                start..=result_count.min(start + RESULTS_PER_WINDOW - 1),
            )?;
            let (snapshot, mut importer) = (
                flush_results(&mut source),
                target.lock().expect("no thread panics").create_importer(),
            );
            for window in snapshot.list_windows()? {
                for chunk in snapshot.export_chunks(0..SHARD_COUNT as Shard, window) {
                    importer.add_chunk(&chunk?)?;
                }
            }
            ensure!(
                sender.send(importer.finish()?.files).is_ok(),
                "a commit has failed"
            );
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let senders = vec![sender; thread_count];
        let threads = scope.spawn(|| run_threads(senders, copy_batches));
        for files in imports {
            let mut target = target.lock().expect("no thread panics");
            target.commit_import(files)?;
            sync_writes(&mut target, completions)?;
        }
        threads.join().expect("no thread panics").map(drop)
    })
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
