//! A node's copies of packages.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::Arc;
use std::time::Duration;

use nearfield_package::{CHUNK_BYTES, Package, PackageError, PackageStore};

use super::*;

#[test]
fn a_manifest_cannot_name_a_path_outside_its_package() {
    let root = TempDir::new().unwrap();
    let store = PackageStore::new(root.path().join("packages"), 0);
    let encode = |path: &str, length: u64| {
        format!(
            r#"{{"files":{{{path:?}:{{"length":{length},"is_executable":false,"chunks":[]}}}}}}"#
        )
    };
    let absolute = root.path().join("escaped").display().to_string();
    for path in [
        "../../../escaped",
        "a/../../../../escaped",
        &absolute,
        "",
        ".",
        "a//b",
        "a/",
    ] {
        let error = store
            .open_package(encode(path, 0).as_bytes())
            .err()
            .unwrap();
        assert!(
            error.to_string().contains("not a path inside the package"),
            "{error}"
        );
    }
    assert!(
        store
            .open_package(encode("a", u64::MAX).as_bytes())
            .is_err()
    );
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
    assert!(store.open_package(encode("a/b", 0).as_bytes()).is_ok());
}

#[test]
fn a_package_resumes_after_a_crash_and_shares_chunks_with_the_next() {
    let (source, root) = (create_directory(&["bin/run"]), TempDir::new().unwrap());
    let model = Vec::from_iter((0..5 * CHUNK_BYTES / 2).map(|index| (index % 251) as u8));
    for (path, content) in [("model", &model[..]), ("copy", &model), ("empty", &[])] {
        fs::write(source.path().join(path), content).unwrap();
    }
    fs::set_permissions(
        source.path().join("bin/run"),
        PermissionsExt::from_mode(0o755),
    )
    .unwrap();
    let manifest = scan_directory(source.path());
    let package = PackageStore::new(root.path().into(), 0)
        .open_package(&manifest.encode())
        .unwrap();
    let last = manifest.locate_chunks(source.path()).pop().unwrap();
    package
        .write_chunk(&last.digest, &last.read_chunk().unwrap())
        .unwrap();
    assert!(package.seal_files().is_err());

    let store = PackageStore::new(root.path().into(), 0);
    let encoded = store
        .read_manifest(&manifest.compute_digest().unwrap())
        .unwrap();
    let package = store.open_package(&encoded).unwrap();
    assert_eq!(package.list_missing_chunks().len(), 3);
    package.copy_files(source.path()).unwrap();
    package.seal_files().unwrap();
    assert_eq!(scan_directory(&package.get_files_directory()), manifest);

    fs::write(source.path().join("bin/run"), "edited").unwrap();
    let next = scan_directory(source.path());
    assert_eq!(
        store
            .open_package(&next.encode())
            .unwrap()
            .list_missing_chunks()
            .len(),
        1
    );

    let mut model = model;
    model[0] += 1;
    fs::write(source.path().join("model"), model).unwrap();
    let edited = store
        .open_package(&scan_directory(source.path()).encode())
        .unwrap();
    store.copy_known_chunks(&edited).unwrap();
    assert_eq!(edited.list_missing_chunks().len(), 2);
}

fn store_directory(store: &PackageStore, directory: &Path) -> Arc<Package> {
    let package = store
        .open_package(&scan_directory(directory).encode())
        .unwrap();
    package.copy_files(directory).unwrap();
    package.seal_files().unwrap();
    package
}

fn count_objects(root: &TempDir) -> usize {
    fs::read_dir(root.path().join("objects")).unwrap().count()
}

#[test]
fn versions_share_a_file_until_the_last_one_is_deleted() {
    let (source, root) = (
        create_directory(&["code", "model"]),
        TempDir::new().unwrap(),
    );
    let store = PackageStore::new(root.path().into(), 0);
    let first = store_directory(&store, source.path());
    // Release 0.4.0 stored packages without objects.
    fs::remove_dir_all(root.path().join("objects")).unwrap();
    store.open_package(&first.manifest.encode()).unwrap();
    fs::write(source.path().join("code"), "edited").unwrap();
    let second = store_directory(&store, source.path());
    let [first_path, second_path] =
        [&first, &second].map(|package| package.get_files_directory().join("model"));
    assert_eq!(
        first_path.metadata().unwrap().ino(),
        second_path.metadata().unwrap().ino()
    );

    let used = BTreeSet::from_iter(second.manifest.compute_digest());
    store.delete_unused(&used, Duration::ZERO).unwrap();
    assert!(first_path.exists(), "the package is held");
    first.set_uploading(true);
    let digest = first.manifest.compute_digest().unwrap();
    drop((first, second));
    store.delete_unused(&used, Duration::ZERO).unwrap();
    store.find_package(&digest).unwrap().set_uploading(false);
    store.delete_unused(&used, Duration::from_secs(60)).unwrap();
    assert_eq!(count_objects(&root), 3);

    store.delete_unused(&used, Duration::ZERO).unwrap();
    assert_eq!((first_path.exists(), count_objects(&root)), (false, 2));
    assert_eq!(fs::read_to_string(second_path).unwrap(), "model");
    store
        .delete_unused(&BTreeSet::new(), Duration::ZERO)
        .unwrap();
    assert_eq!(count_objects(&root), 0);
}

#[test]
fn a_package_does_not_take_the_reserved_space_but_an_edit_of_its_code_fits() {
    let (source, root) = (create_directory(&["code"]), TempDir::new().unwrap());
    fs::write(
        source.path().join("model"),
        vec![1; 2 * CHUNK_BYTES as usize],
    )
    .unwrap();
    let full_store = PackageStore::new(root.path().into(), u64::MAX);
    let package = full_store
        .open_package(&scan_directory(source.path()).encode())
        .unwrap();
    for result in [package.check_space(), package.copy_files(source.path())] {
        assert!(
            matches!(result, Err(PackageError::NoSpace { .. })),
            "{result:?}"
        );
    }

    store_directory(&PackageStore::new(root.path().into(), 0), source.path());
    fs::write(source.path().join("code"), "edited").unwrap();
    let package = full_store
        .open_package(&scan_directory(source.path()).encode())
        .unwrap();
    package.check_space().unwrap();
    package.copy_files(source.path()).unwrap();
}

#[test]
fn a_package_whose_write_was_lost_is_not_sealed_until_it_is_written_again() {
    let (source, root) = (create_directory(&["model"]), TempDir::new().unwrap());
    let manifest = scan_directory(source.path());
    let store = PackageStore::new(root.path().into(), 0);
    let package = store.open_package(&manifest.encode()).unwrap();
    package.copy_files(source.path()).unwrap();
    // A block whose writeback has failed reads as zeros.
    fs::write(package.get_files_directory().join("model"), [0; 5]).unwrap();
    assert!(package.seal_files().is_err());
    assert_eq!(package.list_missing_chunks().len(), 1);

    package.copy_files(source.path()).unwrap();
    package.seal_files().unwrap();
    assert_eq!(scan_directory(&package.get_files_directory()), manifest);
}
