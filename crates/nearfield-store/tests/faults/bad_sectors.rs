//! A sector that cannot be read is corruption, since a restart would only meet it again.

use std::fs;

use nearfield_replication::{Storage, StorageError, Table};

use crate::disk::Disk;
use crate::fixture::{TestStore, read_table};

#[test]
fn an_unreadable_value_is_corruption() {
    let disk = Disk::new(0);
    let mut store = TestStore::open(disk.get_path()).unwrap();
    for index in 0..1000_u32 {
        store
            .storage
            .put(Table::Segments, &index.to_be_bytes(), &[7; 600])
            .unwrap();
        store.sync_writes();
    }
    let paths = fs::read_dir(disk.get_path().join("tree/blobs")).unwrap();
    disk.add_bad_sector(paths.map(|entry| entry.unwrap().path()).min().unwrap(), 100);
    let error = read_table(&store.storage, Table::Segments).unwrap_err();
    assert!(matches!(error, StorageError::Corrupt(_)), "{error}");
}
