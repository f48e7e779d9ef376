//! Builds results, and inspects their files.

#![allow(dead_code, reason = "two test executables share this file")]

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use nearfield_membership::Deletion;
use nearfield_replication::{ResultImporter, ResultSnapshot, Storage, StoredResult, Table, Window};
use nearfield_store::DiskSnapshot;
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{FunctionName, Key, Selector, Shard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{TestStore, wait_until};

pub const ALL_SHARDS: std::ops::Range<Shard> = 0..SHARD_COUNT as Shard;
pub const WINDOW_SECONDS: u64 = 3600;

pub fn build_function(index: u64) -> FunctionName {
    format!("/test/function-{index}").parse().unwrap()
}

/// Deletes the results of function `index` that were saved under map version 0.
pub fn build_deletion(index: u64) -> Deletion {
    Deletion::new(1, Selector::new(build_function(index)))
}

pub fn build_key(index: u64) -> Key {
    let mut key = Key(SmallRng::seed_from_u64(index).random());
    let shard = key.get_shard();
    key.0[..2].copy_from_slice(&shard.to_be_bytes());
    key
}

/// Its content is incompressible.
pub fn build_result(index: u64, function: u64, saved_at: u64, length: usize) -> StoredResult {
    let mut content = vec![0; length];
    SmallRng::seed_from_u64(!index).fill(&mut content[..]);
    let params = format!(r#"{{"model_version":"7","container_id":{index}}}"#);
    let (key, function) = (build_key(index), build_function(function));
    StoredResult::create(key, &function, params.as_bytes(), saved_at, &content.into())
        .with_counter(index)
}

pub fn put_result(storage: &mut impl Storage, result: &StoredResult) {
    (storage.put(
        Table::Results,
        &result.encode_entry_key(),
        &result.encode_value(),
    ))
    .unwrap();
}

pub fn has_result(storage: &impl Storage, expected: &StoredResult) -> bool {
    let results = storage.read_results(expected.key).unwrap();
    (results.iter()).any(|result| result.encode_value() == expected.encode_value())
}

impl TestStore {
    pub fn put_results<'a>(&mut self, results: impl IntoIterator<Item = &'a StoredResult>) {
        for (index, result) in results.into_iter().enumerate() {
            put_result(&mut self.storage, result);
            if index % 20 == 0 {
                self.sync_writes();
            }
        }
        self.sync_writes();
    }

    /// Returns a snapshot, once the results of the write buffers are in files.
    pub fn flush_results(&mut self) -> DiskSnapshot {
        let snapshot = self.storage.pin_results();
        let reader = snapshot.clone();
        let thread = std::thread::spawn(move || reader.list_windows().unwrap());
        self.wait_until("the results are flushed", |_| thread.is_finished());
        thread.join().unwrap();
        snapshot
    }

    pub fn import_chunks(&mut self, chunks: &[Bytes]) -> u64 {
        let mut importer = self.storage.create_importer();
        chunks
            .iter()
            .for_each(|chunk| importer.add_chunk(chunk).unwrap());
        let import = importer.finish().unwrap();
        self.storage.commit_import(import.files).unwrap();
        import.summary.result_count
    }

    /// Runs event batches until `condition` holds.
    pub fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) {
        wait_until(description, || {
            self.storage.write_log().unwrap();
            condition(self)
        });
    }
}

pub fn export_window(snapshot: &DiskSnapshot, window: Window) -> Vec<Bytes> {
    (snapshot
        .export_chunks(ALL_SHARDS, window)
        .map(Result::unwrap))
    .collect()
}

/// Returns the files in the directory of results with `extension`, from the largest.
pub fn list_files(directory: &Path, extension: &str) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(directory.join("results"))
        .into_iter()
        .flatten()
        .flatten();
    let mut files: Vec<_> = entries
        .filter(|entry| {
            entry
                .path()
                .extension()
                .is_some_and(|actual| actual == extension)
        })
        .filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len())))
        .collect();
    files.sort_by_key(|(_, length)| std::cmp::Reverse(*length));
    files
}

pub fn measure_result_bytes(directory: &Path) -> u64 {
    list_files(directory, "results")
        .iter()
        .map(|(_, length)| length)
        .sum()
}
