//! Opens a store that release 0.1.0 wrote.

use std::fs;
use std::path::Path;

use nearfield_claims::{MemoryStorage, Storage, Table};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::fixture::{TestStore, read_table, wait_until};

/// `release-0.1.0/` holds the result of this many calls of [`apply_step`], each one synced.
const RELEASE_STEP_COUNT: u32 = 1300;

fn build_key(step: u32) -> Vec<u8> {
    step.reverse_bits().to_be_bytes().repeat(8)
}

fn apply_step(storage: &mut impl Storage, step: u32) {
    let table = Table::ALL[[0, 0, 0, 1, 2, 3, 4, 5][step as usize % 8]];
    let value = format!("<{step:06}>").repeat(step as usize % 50);
    storage
        .put(table, &build_key(step), value.as_bytes())
        .unwrap();
    if step >= 400 && step.is_multiple_of(3) {
        storage.delete(table, &build_key(step - 400)).unwrap();
    }
}

fn copy_release_store() -> TempDir {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/release-0.1.0");
    let directory = TempDir::new().unwrap();
    for entry in WalkDir::new(&source).min_depth(1) {
        let path = entry.unwrap().into_path();
        let target = directory.path().join(path.strip_prefix(&source).unwrap());
        if path.is_dir() {
            fs::create_dir(target).unwrap();
        } else {
            fs::copy(path, target).unwrap();
        }
    }
    directory
}

fn assert_matches_model(store: &TestStore, model: &MemoryStorage) {
    for table in Table::ALL {
        assert_eq!(read_table(&store.storage, table), read_table(model, table));
        for key in (0..2 * RELEASE_STEP_COUNT).map(build_key) {
            assert_eq!(store.storage.get(table, &key), model.get(table, &key));
        }
    }
}

#[test]
fn a_released_store_opens_whole_and_accepts_writes() {
    let directory = copy_release_store();
    let mut model = MemoryStorage::new();
    (0..RELEASE_STEP_COUNT).for_each(|step| apply_step(&mut model, step));
    let mut store = TestStore::open(directory.path()).unwrap();
    assert_matches_model(&store, &model);
    wait_until("the index is built", || store.storage.is_fully_indexed());
    assert_matches_model(&store, &model);

    for step in RELEASE_STEP_COUNT..8 * RELEASE_STEP_COUNT {
        apply_step(&mut model, step);
        apply_step(&mut store.storage, step);
        if step.is_multiple_of(100) {
            store.sync_writes();
        }
    }
    store.sync_writes();
    drop(store);
    assert_matches_model(&TestStore::open(directory.path()).unwrap(), &model);
}
