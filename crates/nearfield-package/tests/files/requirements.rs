//! Which wheels a requirements file pins, and how versions share their installation.

use std::collections::BTreeSet;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use nearfield_package::{Installation, LocalDeclaration, PackageStore, find_interpreter};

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
        ("--no-index\n-r base.txt", false),
        ("--no-index\n-c constraints.txt", false),
        ("--no-index\n-e .", false),
        ("--no-index\nc>=2", false),
        ("--no-index\nc==2.*", false),
        ("--no-index\nc; os_name == 'posix'", false),
        ("a==1 --hash=sha256:00\rb==1\r", false),
    ] {
        fs::write(directory.path().join("r.txt"), text).unwrap();
        let local = LocalDeclaration::scan(config.clone(), &FileScanner::default());
        assert!(local.manifest.is_ok(), "{text}");
        assert_eq!(local.unpinned_requirement.is_none(), is_pinned, "{text}");
    }
}

#[test]
fn an_encoding_that_uv_cannot_read_is_named() {
    let directory = create_directory(&[]);
    let config = FunctionConfig {
        requirements: Some("r.txt".into()),
        ..declare_function(directory.path(), &[], None)
    };
    for content in [&b"a==1 # caf\xe9"[..], b"a\0=\0=\x001\0"] {
        fs::write(directory.path().join("r.txt"), content).unwrap();
        let error = scan_declaration(&config).manifest.unwrap_err();
        assert!(error.contains("save it as UTF-8"), "{error}");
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

fn link_installation(root: &TempDir) -> Installation {
    let store = PackageStore::new(root.path().into(), 0);
    let package = store.open_package(&Manifest::default().encode()).unwrap();
    Installation::link(&package, &[1; 32]).unwrap()
}

#[test]
fn a_repeated_installation_does_not_link_to_a_damaged_file() {
    let root = TempDir::new().unwrap();
    let installation = link_installation(&root);
    let path = installation.directory.join("weights");
    for _ in 0..2 {
        assert!(!installation.is_intact());
        let target = installation.reset_staging().unwrap().join("site");
        fs::create_dir(&target).unwrap();
        fs::write(target.join("weights"), "123").unwrap();
        installation.commit(&target).unwrap();
        assert!(installation.is_intact());
        assert_eq!(fs::read(&path).unwrap(), b"123");
        fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
        fs::write(&path, [0; 3]).unwrap();
    }
}

#[test]
fn an_installation_without_a_manifest_is_adopted_only_if_its_records_match() {
    let root = TempDir::new().unwrap();
    let installation = link_installation(&root);
    let hash = BASE64_URL_SAFE_NO_PAD.encode(nearfield_wire::compute_sha256(b"123"));
    let record = format!("a.py,sha256={hash},3\na-1.dist-info/RECORD,,\n");
    for (name, content) in [
        ("a-1.dist-info/RECORD", record.as_str()),
        ("__pycache__/a.pyc", "unverified"),
        ("a.py", "\0\0\0"),
    ] {
        let path = installation.directory.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }
    assert!(!installation.adopt_files().unwrap());
    fs::write(installation.directory.join("a.py"), "123").unwrap();
    assert!(!installation.is_intact());
    assert!(installation.adopt_files().unwrap() && installation.is_intact());
    assert!(!installation.directory.join("__pycache__/a.pyc").exists());
}

#[test]
fn a_command_that_hides_its_requirements_is_refused() {
    let directory = create_directory(&[]);
    for (name, content) in [
        ("r.txt", "a==1 --hash=sha256:00"),
        ("main.py", "#!/usr/bin/python3 -I\n"),
        ("set.sh", "export PYTHONPATH=lib\nexec python3 main.py"),
        (
            "extend.sh",
            "# No python3 -I.\nPYTHONPATH=\"$(dirname $0):$PYTHONPATH\" python3 main.py",
        ),
    ] {
        fs::write(directory.path().join(name), content).unwrap();
    }
    for (command, is_refused) in [
        (&["python3", "-I", "main.py"][..], true),
        (&["nice", "python3", "-W", "ignore", "-uE", "main.py"], true),
        (&["sh", "-c", "exec python3 -Im main"], true),
        (&["env", "-i", "python3", "main.py"], true),
        (&["./main.py"], true),
        (&["sh", "set.sh"], true),
        (&["sh", "extend.sh"], false),
        (
            &["python3", "-Wignore::ImportWarning", "main.py", "-I"],
            false,
        ),
        (&["python3", "-m", "main", "-E"], false),
    ] {
        let mut config = declare_function(directory.path(), command, None);
        assert_eq!(scan_declaration(&config).refusal, None);
        config.requirements = Some("r.txt".into());
        assert_eq!(
            scan_declaration(&config).refusal.is_some(),
            is_refused,
            "{command:?}"
        );
    }
}
