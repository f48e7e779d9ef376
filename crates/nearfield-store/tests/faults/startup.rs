//! Cuts the power at each call of a store's upgrade, and of its salvage.

use std::fs;
use std::path::Path;

use nearfield_replication::Table;
use nearfield_store::{quarantine_store, salvage_stores};
use tempfile::TempDir;

use crate::disk::Disk;
use crate::fixture::{Entries, build_settings, copy_release_store, read_tables};

fn read_release_tables() -> Vec<Entries> {
    let disk = Disk::new(0);
    copy_release_store(disk.get_path());
    read_tables(disk.get_path()).unwrap()
}

/// Calls `check` with the store's directory after a power loss at each call that `run` makes.
fn check_each_power_loss(disk: &Disk, run: impl FnOnce(&Path), check: impl Fn(&Path)) {
    disk.take_images();
    run(disk.get_path());
    let images = disk.take_images();
    assert!(images.len() >= 10, "{}", images.len());
    for image in images.iter().chain([&disk.build_image()]) {
        let root = TempDir::new_in("/dev/shm").unwrap();
        image.restore_files(root.path());
        check(&root.path().join("store"));
    }
}

#[test]
fn a_released_store_stays_whole_if_its_upgrade_loses_power() {
    let expected = read_release_tables();
    for seed in 0..5 {
        let disk = Disk::new(seed);
        copy_release_store(disk.get_path());
        let check_tables = |directory: &Path| assert!(read_tables(directory).unwrap() == expected);
        check_each_power_loss(&disk, check_tables, check_tables);
        let format = fs::read_to_string(disk.get_path().join("format")).unwrap();
        assert_eq!(format, "nearfield-store 4\n");
    }
}

#[test]
fn a_salvage_continues_after_a_power_loss() {
    let expected = read_release_tables();
    let disk = Disk::new(0);
    copy_release_store(disk.get_path());
    quarantine_store(disk.get_path()).unwrap();
    let root = fs::File::open(disk.get_path().parent().unwrap()).unwrap();
    root.sync_all().unwrap();
    let check_salvage = |directory: &Path| {
        salvage_stores(directory, &build_settings()).unwrap();
        let actual = read_tables(directory).unwrap();
        for table in [Table::Outcomes, Table::Segments] {
            assert!(
                actual[table as usize] == expected[table as usize],
                "{table:?}"
            );
        }
    };
    check_each_power_loss(&disk, check_salvage, check_salvage);
}
