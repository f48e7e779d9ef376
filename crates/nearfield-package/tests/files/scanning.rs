//! Which files a declaration pins.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::time::Duration;

use super::*;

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
fn an_edit_that_keeps_the_length_and_the_modification_time_is_detected() {
    let directory = create_directory(&["a"]);
    let (scanner, manifest, path) = (
        FileScanner::default(),
        scan_directory(directory.path()),
        directory.path().join("a"),
    );
    // The scanner caches only a file that is older than its timestamp's granularity.
    std::thread::sleep(Duration::from_millis(50));
    let config = declare_function(directory.path(), &[], Some(&["a"]));
    assert_eq!(scanner.scan_function(&config).unwrap(), manifest);
    let modified_at = path.metadata().unwrap().modified().unwrap();
    fs::write(&path, "b").unwrap();
    fs::File::open(&path)
        .unwrap()
        .set_modified(modified_at)
        .unwrap();
    assert_ne!(scanner.scan_function(&config).unwrap(), manifest);
}

#[test]
fn a_name_that_is_not_utf8_matters_only_if_it_is_pinned() {
    let directory = create_directory(&["a.py", "lib/b.py"]);
    fs::write(
        directory.path().join(OsStr::from_bytes(b"gr\xf6\xdfe.txt")),
        "",
    )
    .unwrap();
    fs::create_dir(directory.path().join(OsStr::from_bytes(b"\xff"))).unwrap();
    for files in [&["**/*.py"][..], &["*.py", "*/*.py"], &["**", "!gr*"]] {
        assert_eq!(
            list_paths(directory.path(), files).unwrap(),
            "a.py lib/b.py"
        );
    }
    let error = list_paths(directory.path(), &["**"]).unwrap_err();
    assert!(error.contains("is not UTF-8"), "{error}");
}

#[test]
fn links_are_followed_unless_they_dangle_or_form_a_cycle() {
    let directory = create_directory(&["lib/a.py"]);
    for (target, name) in [("lib", "alias"), ("absent", ".#a.py"), (".", "lib/self")] {
        symlink(target, directory.path().join(name)).unwrap();
    }
    for glob in ["**", "**/*.py", "*"] {
        let paths = list_paths(directory.path(), &[glob]).unwrap();
        assert_eq!(paths, "alias/a.py lib/a.py", "{glob}");
    }
}
