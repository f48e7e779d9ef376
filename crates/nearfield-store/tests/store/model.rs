//! Compares the store with `MemoryStorage` across flushes, compactions and restarts.

use nearfield_replication::{MemoryStorage, Storage, Table};
use nearfield_store::StoreSettings;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::fixture::{TestStore, build_settings, read_first_entries, read_range, read_table};

fn run_random_operations(directory: TempDir, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut store = TestStore::open(directory.path()).unwrap();
    let mut model = MemoryStorage::new();
    for _ in 0..30_000 {
        let table = *Table::ALL[..Table::Results as usize]
            .choose(&mut random)
            .unwrap();
        let key = vec![random.random(); *[1, 2, 32, 64].choose(&mut random).unwrap()];
        match random.random_range(0..4000) {
            0 => {
                store.sync_writes();
                drop(store);
                // The filter of outcomes passes every absent key, some, and hardly any.
                let settings = StoreSettings {
                    index_bytes: *[0, 200, 1 << 30].choose(&mut random).unwrap(),
                    // A full store compacts its whole tree after each deletion.
                    free_space_floor_bytes: *[0, 0, u64::MAX].choose(&mut random).unwrap(),
                    ..build_settings()
                };
                store = TestStore::open_with_settings(directory.path(), settings).unwrap();
            }
            1..20 => {
                store.sync_writes();
            }
            20..400 => {
                store.request_sync();
            }
            400..500 => {
                let end = [random.random()];
                assert_eq!(
                    read_range(&store.storage, table, &key, &end),
                    read_range(&model, table, &key, &end)
                );
            }
            500..600 => {
                let (end, limit) = ([random.random()], random.random_range(1..100));
                store.wait_for_prefetch(|storage| storage.prefetch_range(table, &key, &end, limit));
                let read_count = store.storage.get_blocking_read_count();
                assert_eq!(
                    read_first_entries(&store.storage, table, &key, &end, limit),
                    read_first_entries(&model, table, &key, &end, limit)
                );
                assert_eq!(store.storage.get_blocking_read_count(), read_count);
            }
            // The reads that these start overlap with later writes and flushes.
            600..620 => _ = store.storage.prefetch_range(table, &key, &[u8::MAX], 50),
            620..700 => _ = store.storage.prefetch(table, &key),
            700..1200 => {
                store.storage.delete(table, &key).unwrap();
                model.delete(table, &key).unwrap();
            }
            1200..2600 => {
                let mut value = vec![0; *[0, 8, 63, 64, 600].choose(&mut random).unwrap()];
                // Some values compress well, and some start like a compressed one.
                let random_length = random.random_range(0..=value.len());
                random.fill(&mut value[..random_length]);
                if value.len() >= 2 && random.random_bool(0.2) {
                    value[..2].copy_from_slice(&[0x80, 0]);
                }
                store.storage.put(table, &key, &value).unwrap();
                model.put(table, &key, &value).unwrap();
            }
            _ => assert_eq!(store.storage.get(table, &key), model.get(table, &key)),
        }
    }
    for table in Table::ALL {
        assert_eq!(read_table(&store.storage, table), read_table(&model, table));
    }
}

#[test]
fn matches_the_model_on_disk() {
    run_random_operations(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), 1);
}

#[test]
fn matches_the_model_on_tmpfs() {
    for seed in 2..6 {
        run_random_operations(TempDir::new_in("/dev/shm").unwrap(), seed);
    }
}
