//! Which wheels a requirements file pins, and how versions share their installation.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use nearfield_worker::package::{Installation, LocalDeclaration, PackageStore, find_interpreter};

use super::*;

#[test]
fn a_requirement_is_pinned_by_a_hash_or_by_being_in_the_package() {
    let directory = create_directory(&[]);
    let config = FunctionConfig {
        requirements: Some("r.txt".into()),
        ..declare_function(directory.path(), &[], None)
    };
    for (text, is_pinned) in [
        (
            "a==1 \\\n  --hash=sha256:00\n./wheels/b-1-py3-none-any.whl",
            true,
        ),
        ("--no-index\n--find-links wheels\na==1", true),
        ("--no-index\n-f wheels\na==1", true),
        ("-i https://example.com/simple\na==1", false),
        ("a==1", false),
        ("a==1 # --hash=sha256:00", false),
        ("--find-links wheels\na==1", false),
        ("--no-index\n--find-links /srv/wheels\na==1", false),
        ("--no-index\n--find-links=../wheels\na==1", false),
        ("--no-index\n/srv/b-1-py3-none-any.whl", false),
        (
            "--no-index\nb @ https://example.com/b-1-py3-none-any.whl",
            false,
        ),
        ("--no-index\n--requirement base.txt", false),
    ] {
        fs::write(directory.path().join("r.txt"), text).unwrap();
        let local = LocalDeclaration::scan(config.clone(), &FileScanner::default());
        assert!(local.manifest.is_ok(), "{text}");
        assert_eq!(local.unpinned_requirement.is_none(), is_pinned, "{text}");
    }
}

#[test]
fn the_interpreter_is_the_one_that_runs_the_function() {
    let directory = create_directory(&["venv/bin/python", "python/a.py"]);
    fs::write(
        directory.path().join("run"),
        "#!/usr/bin/env -S python3.13 -u\n",
    )
    .unwrap();
    for (command, expected) in [
        (&["venv/bin/python", "run"][..], "venv/bin/python"),
        (&["nice", "-n5", "pypy3", "a.py"], "pypy3"),
        (
            &["sh", "-c", "cd ./python; exec venv/bin/python a.py"],
            "venv/bin/python",
        ),
        (&["./run", "--language", "python"], "python3.13"),
        (&["./solver", "python_model.py"], "python3"),
    ] {
        let config = declare_function(directory.path(), command, None);
        assert_eq!(find_interpreter(&config), expected);
    }
}

#[test]
fn installations_share_files_and_end_with_their_last_package() {
    let root = TempDir::new().unwrap();
    let store = PackageStore::new(root.path().into(), 0);
    let install = |name: &str, key: u8| {
        let manifest = scan_directory(create_directory(&[name]).path());
        let package = store.open_package(&manifest.encode()).unwrap();
        let installation = Installation::link(&package, &[key; 32]).unwrap();
        if !installation.directory.exists() {
            let target = installation.reset_staging().unwrap().join("site");
            fs::create_dir(&target).unwrap();
            fs::write(target.join("common.py"), "common").unwrap();
            installation.commit(&target).unwrap();
        }
        (
            manifest.compute_digest().unwrap(),
            installation.directory.join("common.py"),
        )
    };
    let (first, second, third) = (install("a", 1), install("b", 1), install("c", 2));
    assert_eq!(
        first.1.metadata().unwrap().ino(),
        third.1.metadata().unwrap().ino()
    );

    store
        .delete_unused(&BTreeSet::from([second.0]), Duration::ZERO)
        .unwrap();
    assert_eq!((second.1.exists(), third.1.exists()), (true, false));
    store
        .delete_unused(&BTreeSet::new(), Duration::ZERO)
        .unwrap();
    assert_eq!(
        fs::read_dir(root.path().join("objects")).unwrap().count(),
        0
    );
}
