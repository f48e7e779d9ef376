//! A node's copies of packages.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use nearfield_package::{CHUNK_BYTES, PackageStore};

use super::*;

#[test]
fn a_manifest_cannot_name_a_path_outside_its_package() {
    let root = TempDir::new().unwrap();
    let store = PackageStore::new(root.path().join("packages"));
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
    let package = PackageStore::new(root.path().into())
        .open_package(&manifest.encode())
        .unwrap();
    let last = manifest.locate_chunks(source.path()).pop().unwrap();
    package
        .write_chunk(&last.digest, &last.read_chunk().unwrap())
        .unwrap();
    assert!(package.seal_files().is_err());

    let store = PackageStore::new(root.path().into());
    let encoded = store
        .read_manifest(&manifest.compute_digest().unwrap())
        .unwrap();
    let package = store.open_package(&encoded).unwrap();
    assert_eq!(package.list_missing_chunks().len(), 3);
    package.copy_files(source.path()).unwrap();
    package.seal_files().unwrap();
    package.sync_files().unwrap();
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
    let used = BTreeSet::from_iter(next.compute_digest());
    store.delete_unused(&used, Duration::from_secs(60)).unwrap();
    assert!(package.get_files_directory().exists());
    store.delete_unused(&used, Duration::ZERO).unwrap();
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    assert!(!package.get_files_directory().exists());
}
