//! Scanning a declaration's files, and storing them as a package.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use nearfield_config::{FunctionConfig, FunctionKind};
use nearfield_package::{CHUNK_BYTES, FileScanner, Manifest, PackageStore};
use tempfile::TempDir;

fn create_directory(paths: &[&str]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for name in paths {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, name).unwrap();
    }
    directory
}

fn declare_function(directory: &Path, command: &[&str], files: Option<&[&str]>) -> FunctionConfig {
    let to_strings = |texts: &[&str]| Vec::from_iter(texts.iter().map(ToString::to_string));
    FunctionConfig {
        directory: directory.into(),
        command: to_strings(command),
        files: files.map(to_strings),
        ..FunctionConfig::new("/f".parse().unwrap(), "1", FunctionKind::Worker)
    }
}

fn scan_directory(directory: &Path) -> Manifest {
    let config = declare_function(directory, &[], Some(&["**"]));
    FileScanner::default().scan_function(&config).unwrap()
}

#[test]
fn a_version_pins_the_files_of_its_command_and_its_globs() {
    let directory = create_directory(&[
        "main.py",
        "python3",
        "out.log",
        ".env",
        "lib/a.py",
        "lib/.b.swp",
        "lib/__pycache__/a.pyc",
        "lib/deep/b.py",
        "m[1].bin",
    ]);
    let absolute_model = format!("--model={}/m[1].bin", directory.path().display());
    let command = [
        "python3",
        "./main.py",
        &absolute_model,
        "lib",
        "/etc/passwd",
        "../x",
    ];
    for (files, expected) in [
        (None, "m[1].bin main.py"),
        (Some(&[][..]), ""),
        (Some(&["lib", "!*.bin"]), "lib/a.py lib/deep/b.py main.py"),
        (
            Some(&["./lib/**", ".env"]),
            ".env lib/a.py lib/deep/b.py m[1].bin main.py",
        ),
        (Some(&["**/b.py"]), "lib/deep/b.py m[1].bin main.py"),
        (Some(&["**", "!lib/"]), "m[1].bin main.py out.log python3"),
    ] {
        let manifest = FileScanner::default().scan_function(&declare_function(
            directory.path(),
            &command,
            files,
        ));
        assert_eq!(
            Vec::from_iter(manifest.unwrap().files.into_keys()).join(" "),
            expected,
            "{files:?}"
        );
    }
    let config = declare_function(directory.path(), &command, Some(&["*.onnx"]));
    let error = FileScanner::default().scan_function(&config).unwrap_err();
    assert!(
        error.to_string().contains("\"*.onnx\" matches no file"),
        "{error}"
    );
}

#[test]
fn a_requirement_must_name_its_version() {
    let directory = create_directory(&["r.txt"]);
    let config = FunctionConfig {
        requirements: Some("r.txt".into()),
        ..declare_function(directory.path(), &[], None)
    };
    let pinned = "--find-links wheels\n# A comment.\na==1 \\\n  --hash=sha256:00\nwheels/b-1-py3-none-any.whl\n";
    for (line, is_valid) in [
        ("", true),
        ("c>=2", false),
        ("c==2.*", false),
        ("c; os_name == 'posix'", false),
        ("-r other.txt", false),
    ] {
        fs::write(directory.path().join("r.txt"), format!("{pinned}{line}")).unwrap();
        match FileScanner::default().scan_function(&config) {
            Ok(manifest) => assert!(is_valid && manifest.files.contains_key("r.txt"), "{line}"),
            Err(error) => assert!(
                !is_valid && error.to_string().contains("r.txt:6:"),
                "{error}"
            ),
        }
    }
}

#[test]
fn an_edit_that_keeps_the_length_and_the_modification_time_is_detected() {
    let directory = create_directory(&["a"]);
    let (scanner, manifest, path) = (
        FileScanner::default(),
        scan_directory(directory.path()),
        directory.path().join("a"),
    );
    // The scanner caches only a file that is older than its timestamp's granularity.
    std::thread::sleep(Duration::from_millis(50));
    scanner.verify_files(directory.path(), &manifest).unwrap();
    let modified_at = path.metadata().unwrap().modified().unwrap();
    fs::write(&path, "b").unwrap();
    fs::File::open(&path)
        .unwrap()
        .set_modified(modified_at)
        .unwrap();
    assert!(scanner.verify_files(directory.path(), &manifest).is_err());
}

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
