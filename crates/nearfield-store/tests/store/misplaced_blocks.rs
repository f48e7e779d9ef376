//! Copies intact blocks over others, as misdirected or lost writes do. Their checksums remain valid.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use memchr::memmem;
use nearfield_replication::{ResultSnapshot, Storage, StorageError, StoredResult, Table};
use nearfield_store::{StoreSettings, quarantine_store, salvage_stores};
use nearfield_wire::Shard;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::damage::{read_files, restore_files};
use crate::fixture::{Entries, TestStore, build_settings, read_table};
use crate::result_fixture::*;

const FLUSH_COUNT: u8 = 5;
/// Each with its entries per flush and their value length. The values of `Changes` are in the tables.
const TREE_TABLES: [(Table, u8, usize); 3] = [
    (Table::Outcomes, 40, 200),
    (Table::Segments, 8, 3000),
    (Table::Changes, 250, 60),
];

type Files = Vec<(PathBuf, Vec<u8>)>;

fn open_store(directory: &Path) -> Result<TestStore, StorageError> {
    let settings = StoreSettings {
        log_segment_bytes: 256 << 10,
        cache_bytes: 0,
        ..build_settings()
    };
    TestStore::open_with_settings(directory, settings)
}

/// A closed store. All of its flushes have the same layout, so that a misplaced block often fits exactly.
struct Fixture {
    root: TempDir,
    directory: PathBuf,
    files: Files,
    results: Vec<StoredResult>,
    /// For each of [`TREE_TABLES`].
    entries: [BTreeMap<Vec<u8>, Vec<u8>>; 3],
    /// The entries of `Expiry`, which are only in the log.
    logged_entries: Entries,
}

impl Fixture {
    fn new() -> Self {
        let root = TempDir::new_in("/dev/shm").unwrap();
        let directory = root.path().join("store");
        let (mut store, mut random) = (open_store(&directory).unwrap(), StdRng::seed_from_u64(0));
        let (mut results, mut entries) = (Vec::new(), [const { BTreeMap::new() }; 3]);
        for flush_index in 0..FLUSH_COUNT {
            for ((table, count, length), entries) in TREE_TABLES.into_iter().zip(&mut entries) {
                for index in 0..count {
                    // The last flush replaces the values of the previous one.
                    let key = vec![flush_index.min(FLUSH_COUNT - 2) + 1, index];
                    let value = Vec::from_iter((0..length).map(|_| random.random::<u8>()));
                    store.storage.put(table, &key, &value).unwrap();
                    entries.insert(key, value);
                }
            }
            for index in 1000 * u64::from(flush_index + 1)..1000 * u64::from(flush_index + 1) + 300
            {
                let mut result = build_result(index, 0, (1 + index % 2) * WINDOW_SECONDS, 100);
                if index % 3 == 0 {
                    // One long slice, in which the index cannot tell some keys apart.
                    result.key.0[..2].fill(0);
                    result.key.0[2..8].fill(index as u8 / 64);
                }
                put_result(&mut store.storage, &result);
                results.push(result);
            }
            store.sync_writes();
            store.flush_results();
        }
        let logged_entries = Vec::from_iter((0..100).map(|index| (vec![index], vec![index; 200])));
        for (key, value) in &logged_entries {
            store.storage.put(Table::Expiry, key, value).unwrap();
            store.sync_writes();
        }
        store.wait_until("an index file exists", |_| {
            !list_files(&directory, "index").is_empty()
        });
        drop(store);
        Self {
            files: read_files(&directory),
            root,
            directory,
            results,
            entries,
            logged_entries,
        }
    }

    fn restore_store(&self) {
        restore_files(self.root.path(), &self.files);
    }

    /// Returns whether any read has reported corruption.
    fn check_tree_reads(&self, storage: &impl Storage) -> bool {
        let mut errors = Vec::new();
        for ((table, ..), entries) in TREE_TABLES.into_iter().zip(&self.entries) {
            for (key, expected) in entries {
                match storage.get(table, key) {
                    Ok(value) => assert!(value.as_deref() == Some(expected), "{table:?} {key:?}"),
                    Err(error) => errors.push(error),
                }
            }
            match read_table(storage, table) {
                Ok(actual) => assert!(actual == Vec::from_iter(entries.clone()), "{table:?}"),
                Err(error) => errors.push(error),
            }
        }
        let has_errors = !errors.is_empty();
        errors.into_iter().for_each(assert_corruption);
        has_errors
    }

    fn check_lookups(&self, storage: &impl Storage) -> Result<(), StorageError> {
        for expected in &self.results {
            match &storage.read_results(expected.key)?[..] {
                [] => assert_damaged(storage, expected),
                results => assert!(
                    (results.iter()).all(|result| result.encode_value() == expected.encode_value())
                ),
            }
        }
        Ok(())
    }

    fn check_export(&self, store: &mut TestStore) -> Result<(), StorageError> {
        let snapshot = store.storage.pin_results();
        let chunks = (1..=2).flat_map(|window| snapshot.export_chunks(ALL_SHARDS, window));
        let chunks = chunks.collect::<Result<Vec<_>, _>>()?;
        let mut receiver = open_store(&self.root.path().join("receiver")).unwrap();
        receiver.import_chunks(&chunks);
        (self.results.iter())
            .filter(|result| !has_result(&receiver.storage, result))
            .for_each(|result| assert_damaged(&store.storage, result));
        Ok(())
    }

    /// Returns whether the store has reported corruption, after which it must be salvaged.
    fn check_reads(&self, store: &mut TestStore, starts_with_export: bool) -> bool {
        // The damage that one kind of read reports would excuse the other.
        let result = match starts_with_export {
            true => self.check_export(store),
            false => self.check_lookups(&store.storage),
        };
        result.map_err(assert_corruption).is_err() | self.check_tree_reads(&store.storage)
    }

    fn check_salvage(&self) {
        quarantine_store(&self.directory).unwrap();
        salvage_stores(&self.directory, &build_settings()).unwrap();
        let store = open_store(&self.directory).unwrap();
        for expected in &self.results {
            for result in store.storage.read_results(expected.key).unwrap() {
                assert!(result.encode_value() == expected.encode_value());
            }
        }
    }
}

fn assert_corruption(error: StorageError) {
    assert!(matches!(error, StorageError::Corrupt(_)), "{error}");
}

fn assert_damaged(storage: &impl Storage, result: &StoredResult) {
    let shard = result.key.get_shard();
    assert!(
        (storage.list_damaged_shards().iter()).any(|shards| shards.contains(&shard)),
        "a result of shard {shard} is absent, and the shard is not damaged"
    );
}

/// Returns the directory and the extension.
fn get_file_kind(path: &Path) -> (Option<&Path>, Option<&std::ffi::OsStr>) {
    (path.parent(), path.extension())
}

/// Returns the offsets of the records or blocks that resemble the first one.
fn list_record_offsets(path: &Path, contents: &[u8]) -> Vec<usize> {
    // The records of a result file have their length after a checksum. Others start with a magic number.
    let start = 8 * usize::from(path.extension() == Some("results".as_ref()));
    let pattern = contents.get(start..start + 4).unwrap_or(&[0]);
    let offsets = memmem::find_iter(contents, pattern).filter_map(|index| index.checked_sub(start));
    offsets.chain([0]).collect()
}

/// Returns a file, an offset in it, and the block of some file that replaces its bytes there.
fn choose_misplacement<'a>(files: &'a Files, random: &mut StdRng) -> (&'a Path, usize, &'a [u8]) {
    let files = Vec::from_iter(files.iter().filter(|(_, contents)| !contents.is_empty()));
    let (target_path, target) = *files.choose(random).unwrap();
    let similar_files = Vec::from_iter(
        (files.iter()).filter(|(path, _)| get_file_kind(path) == get_file_kind(target_path)),
    );
    let (source_path, source) = match random.random_range(0..4) {
        0 => *files.choose(random).unwrap(),
        1 => *files.iter().find(|(path, _)| path == target_path).unwrap(),
        _ => **similar_files.choose(random).unwrap(),
    };
    let mode = random.random_range(0..4);
    let mut choose_offset = |path: &Path, contents: &[u8]| match mode {
        0 | 1 => *list_record_offsets(path, contents).choose(random).unwrap(),
        _ => random.random_range(0..contents.len()) / 512 * 512,
    };
    let target_offset = choose_offset(target_path, target);
    let source_offset = match mode {
        0 | 2 if target_offset < source.len() && source_path != target_path => target_offset,
        _ => choose_offset(source_path, source),
    };
    let record_length = (list_record_offsets(source_path, source).into_iter())
        .find(|offset| *offset > source_offset)
        .map_or(512, |offset| offset - source_offset);
    let length = *[record_length, 512, 4096, 16 << 10, usize::MAX]
        .choose(random)
        .unwrap();
    let length = length
        .min(source.len() - source_offset)
        .min(target.len() - target_offset);
    (
        target_path,
        target_offset,
        &source[source_offset..][..length],
    )
}

/// Does nothing if the store has deleted the file.
fn write_block(path: &Path, offset: usize, block: &[u8]) {
    if let Ok(file) = File::options().write(true).open(path) {
        file.write_all_at(block, offset as u64).unwrap();
    }
}

#[test]
fn after_any_block_replaces_any_other_each_read_is_right_or_reports_damage() {
    check_misplacements(0..120);
}

#[test]
#[ignore = "takes about a minute"]
fn more_misplaced_blocks_give_no_wrong_read() {
    check_misplacements(120..360);
}

fn check_misplacements(seeds: std::ops::Range<u64>) {
    let fixture = Fixture::new();
    let mut damage_count = 0;
    for seed in seeds.clone() {
        let mut random = StdRng::seed_from_u64(seed);
        fixture.restore_store();
        let mut running_store = (random.random_bool(0.5)).then(|| {
            let mut store = open_store(&fixture.directory).unwrap();
            assert!(!fixture.check_tree_reads(&store.storage));
            store.wait_until("the filters are built", |store| {
                store.storage.is_fully_indexed()
            });
            store
        });
        let (path, offset, block) = choose_misplacement(&fixture.files, &mut random);
        let (length, is_running) = (block.len(), running_store.is_some());
        println!("seed {seed}: {length} bytes at {offset} of {path:?}; running: {is_running}");
        write_block(path, offset, block);
        let is_corrupt =
            match (running_store.take()).map_or_else(|| open_store(&fixture.directory), Ok) {
                Ok(mut store) => {
                    // Damage to the end of the log looks like an old disk, which has a prefix of the writes.
                    let logged_entries = read_table(&store.storage, Table::Expiry);
                    let is_log = path
                        .file_name()
                        .unwrap()
                        .to_str()
                        .unwrap()
                        .starts_with("log-");
                    if let Ok(entries) = logged_entries.map_err(assert_corruption) {
                        assert!(fixture.logged_entries.starts_with(&entries));
                        assert!(entries == fixture.logged_entries || is_log && !is_running);
                    }
                    let is_corrupt = fixture.check_reads(&mut store, random.random());
                    damage_count += usize::from(!store.storage.list_damaged_shards().is_empty());
                    is_corrupt
                }
                Err(error) => {
                    assert_corruption(error);
                    true
                }
            };
        if is_corrupt {
            damage_count += 1;
            fixture.check_salvage();
        }
    }
    assert!(damage_count > seeds.count() / 4, "{damage_count}");
}

/// Returns the files in `directory` of the fixture's store, from the largest.
fn list_fixture_files<'a>(fixture: &'a Fixture, directory: &str) -> Vec<&'a (PathBuf, Vec<u8>)> {
    let directory = fixture.directory.join(directory);
    let mut files = Vec::from_iter(fixture.files.iter().filter(|(path, _)| {
        path.parent() == Some(&directory) && path.extension() != Some("index".as_ref())
    }));
    files.sort_by_key(|(path, contents)| (std::cmp::Reverse(contents.len()), path));
    files
}

#[test]
fn a_record_that_replaces_its_neighbor_in_a_running_store_hides_nothing() {
    let fixture = Fixture::new();
    for directory in ["results", "tree/tables", "tree/blobs"] {
        let (path, contents) = list_fixture_files(&fixture, directory)[0];
        let mut offsets = list_record_offsets(path, contents);
        offsets.pop();
        let pairs = offsets
            .windows(3)
            .filter(|ends| ends[1] - ends[0] == ends[2] - ends[1]);
        assert!(pairs.clone().count() > 0, "{directory}");
        for ends in pairs.take(12) {
            fixture.restore_store();
            let mut store = open_store(&fixture.directory).unwrap();
            assert!(!fixture.check_tree_reads(&store.storage));
            write_block(path, ends[0], &contents[ends[1]..ends[2]]);
            fixture.check_reads(&mut store, false);
        }
    }
}

#[test]
fn a_rewrite_drops_no_result_of_a_shard_that_the_scrub_has_not_reported() {
    let fixture = Fixture::new();
    let (path, contents) = list_fixture_files(&fixture, "results")[0];
    write_block(path, 20 << 10, &contents[40 << 10..][..8 << 10]);
    let mut store = open_store(&fixture.directory).unwrap();
    let mut damaged_shards = BTreeSet::<Shard>::new();
    store.wait_until("the file is replaced", |store| {
        for shards in store.storage.list_damaged_shards() {
            damaged_shards.extend(shards.clone());
            store.storage.discard_damage(shards);
        }
        !path.exists()
    });
    let lost_results =
        (fixture.results.iter()).filter(|result| !has_result(&store.storage, result));
    let lost_shards = BTreeSet::from_iter(lost_results.map(|result| result.key.get_shard()));
    assert!(lost_shards.len() > 10);
    assert_eq!(lost_shards, damaged_shards);
}

#[test]
fn the_scrub_reports_a_table_or_value_file_that_has_the_contents_of_another() {
    let fixture = Fixture::new();
    for directory in ["tree/tables", "tree/blobs"] {
        fixture.restore_store();
        let mut store = open_store(&fixture.directory).unwrap();
        assert!(!fixture.check_tree_reads(&store.storage));
        let files = list_fixture_files(&fixture, directory);
        // No read needs the end of a file.
        let offset = files[1].1.len() - 1024;
        write_block(&files[1].0, offset, &files[0].1[offset..][..1024]);
        assert_corruption(store.wait_for_failure());
    }
}

#[test]
fn a_compaction_reports_a_damaged_input_and_hides_no_entry() {
    let fixture = Fixture::new();
    for is_running in [false, true] {
        fixture.restore_store();
        let running_store = is_running.then(|| {
            let store = open_store(&fixture.directory).unwrap();
            assert!(!fixture.check_tree_reads(&store.storage));
            store
        });
        for (path, contents) in &list_fixture_files(&fixture, "tree/tables")[..FLUSH_COUNT.into()] {
            if is_running {
                // The first two blocks of `Changes` have the same length.
                let offsets = list_record_offsets(path, contents);
                assert_eq!(offsets[2] - offsets[1], offsets[3] - offsets[2]);
                write_block(path, offsets[1], &contents[offsets[2]..offsets[3]]);
            } else {
                // No checksum covers the list of the table's value files. Its offset precedes its name.
                let name_offset = memmem::rfind(contents, b"linked_blob_files").unwrap();
                let offset =
                    u64::from_le_bytes(*contents[name_offset - 18..].first_chunk().unwrap());
                write_block(path, offset as usize + 5, &[0xff]);
            }
        }
        let mut store = match running_store.map_or_else(|| open_store(&fixture.directory), Ok) {
            Ok(store) => store,
            Err(error) => {
                assert_corruption(error);
                continue;
            }
        };
        let mut writes = (0..1000).map(|_| {
            store
                .storage
                .put(Table::Metadata, b"key", &[0; 256 << 10])?;
            store.try_sync_writes()
        });
        assert_corruption(writes.find_map(Result::err).unwrap());
        assert!(fixture.check_tree_reads(&store.storage));
    }
}

#[test]
fn a_value_file_with_the_contents_of_another_is_reported_before_its_rewrite() {
    // The scrub would also report it, but a node aborts at the engine's panic.
    static HAS_PANICKED: AtomicBool = AtomicBool::new(false);
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let is_compaction = std::thread::current().name() == Some("store-compact");
        HAS_PANICKED.fetch_or(is_compaction, Ordering::Relaxed);
        previous_hook(panic);
    }));
    let fixture = Fixture::new();
    let files = list_fixture_files(&fixture, "tree/blobs");
    fs::write(&files[0].0, &files[1].1).unwrap();
    let mut store = open_store(&fixture.directory).unwrap();
    for key in fixture.entries[1].keys().filter(|key| key[1] > 0) {
        store.storage.delete(Table::Segments, key).unwrap();
    }
    store.storage.flush_deletions();
    store.request_sync();
    assert_corruption(store.wait_for_failure());
    assert!(!HAS_PANICKED.load(Ordering::Relaxed));
}
