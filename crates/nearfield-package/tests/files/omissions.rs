//! No file is missing from a version unnoticed.

use nearfield_package::list_omitted_paths;

use super::*;

#[test]
fn a_hidden_file_of_a_listed_directory_must_be_pinned_or_excluded() {
    let directory = create_directory(&[
        ".env",
        "grid.zarr/0",
        "grid.zarr/level/.zattrs",
        "grid.zarr/level/0",
        "src/main.py",
        "src/.main.py.swp",
        "src/.gitignore",
        "src/.venv/pyvenv.cfg",
    ]);
    for (files, is_refused) in [
        (&["grid.zarr"][..], true),
        (&["*.zarr"], true),
        (&["grid.zarr", "grid.zarr/**/.zattrs"], false),
        (&["grid.zarr", "!**/.zattrs"], false),
        (&["grid.zarr", "!grid.zarr/level"], false),
        (&["grid.zarr/**"], false),
        (&["src"], false),
    ] {
        let local = scan_declaration(&declare_function(directory.path(), &[], Some(files)));
        assert_eq!(local.refusal.is_some(), is_refused, "{files:?}");
        assert!(
            local
                .refusal
                .is_none_or(|text| text.contains("level/.zattrs"))
        );
    }
}

#[test]
fn a_version_that_lacks_a_hidden_file_keeps_its_digest() {
    let directory = create_directory(&["data/0"]);
    let config = declare_function(directory.path(), &[], Some(&["data"]));
    let version = scan_declaration(&config).to_version().unwrap();
    fs::write(directory.path().join("data/.zattrs"), "{}").unwrap();
    let local = scan_declaration(&config);
    assert!(local.refusal.is_some() && local.is_installed_as(&version));
    assert_eq!(local.to_version().unwrap().digest, version.digest);
}

#[test]
fn the_files_that_are_neither_pinned_nor_excluded_are_listed() {
    let directory = create_directory(&[
        ".env",
        ".git/HEAD",
        "data/grid.json",
        "data/grid.csv",
        "functions.toml",
        "main.py",
        "models/a/weights",
        "tests/test_main.py",
        "threshold.json",
        "venv/pyvenv.cfg",
    ]);
    for (files, expected) in [
        (None, ".env threshold.json data/ models/ tests/"),
        (
            Some(&["**/*.json", "!tests"][..]),
            ".env data/grid.csv models/",
        ),
        (Some(&[]), ""),
    ] {
        let config = declare_function(directory.path(), &["python3", "main.py"], files);
        let manifest = scan_declaration(&config).manifest.unwrap();
        assert_eq!(list_omitted_paths(&config, &manifest).join(" "), expected);
    }
}
