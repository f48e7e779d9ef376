//! The paths of the host that a version's sandbox covers.

use std::process::Command;

use nearfield_package::{HOST_PACKAGES_QUERY, PackageStore, add_host_packages, list_redirections};

use super::*;

#[test]
fn the_modules_of_a_later_version_are_hidden_beside_unpinned_files() {
    let project = create_directory(&["src/limits.py", "src/py.typed"]);
    let root = project.path();
    let config = declare_function(root, &[], Some(&["src/**/*.py"]));
    let manifest = FileScanner::default().scan_function(&config).unwrap();
    let added_paths = ["src/wind.py", "src/limits/__init__.py"].map(|name| root.join(name));
    fs::create_dir(root.join("src/limits")).unwrap();
    for path in &added_paths {
        fs::write(path, "").unwrap();
    }
    let redirections = list_redirections(&config, Path::new("/copy"), &manifest);
    for path in added_paths {
        assert!(redirections.contains(&(path, None)), "{redirections:?}");
    }
    assert!(
        !redirections
            .iter()
            .any(|entry| entry.0.ends_with("py.typed"))
    );
}

#[test]
fn a_requirement_covers_no_data_directory_of_a_project_on_the_search_path() {
    let installation = create_directory(&[
        "datasets/__init__.py",
        "wandb/__init__.py",
        "tariff/__init__.py",
    ]);
    let project = create_directory(&["datasets/blocked.csv", "tariff/__init__.py"]);
    let output = Command::new("python3")
        .args(["-c", HOST_PACKAGES_QUERY])
        .arg(installation.path())
        .env("PYTHONPATH", project.path())
        .output()
        .unwrap();
    let mut redirections = Vec::new();
    add_host_packages(&mut redirections, &output.stdout).unwrap();
    redirections.retain(|entry| entry.0.starts_with(project.path()));
    let expected = (
        project.path().join("tariff"),
        Some(installation.path().join("tariff")),
    );
    assert_eq!(redirections, [expected]);
}

#[test]
fn a_module_that_is_added_to_a_virtual_environment_stays_visible() {
    let project = create_directory(&["main.py", "venv/pyvenv.cfg", "venv/lib/old.py"]);
    let root = project.path();
    let config = declare_function(root, &[], Some(&["**/*.py"]));
    let manifest = FileScanner::default().scan_function(&config).unwrap();
    fs::write(root.join("venv/lib/new.py"), "").unwrap();
    let redirections = list_redirections(&config, Path::new("/copy"), &manifest);
    assert!(
        !(redirections.iter()).any(|entry| entry.0.starts_with(root.join("venv"))),
        "{redirections:?}"
    );
}

/// Tools such as `make` rebuild a product only if its source is newer.
#[test]
fn a_changed_copy_is_not_older_than_an_earlier_build_product() {
    let root = TempDir::new().unwrap();
    let store = PackageStore::new(root.path().join("packages"), 0);
    let project = create_directory(&["limits.c"]);
    let product = root.path().join("limits.o");
    fs::write(&product, "").unwrap();
    let package = store
        .open_package(&scan_directory(project.path()).encode())
        .unwrap();
    package.copy_files(project.path()).unwrap();
    package.seal_files().unwrap();
    let source = package.get_files_directory().join("limits.c");
    let [built_at, modified_at] =
        [product, source].map(|path| path.metadata().unwrap().modified().unwrap());
    assert!(modified_at >= built_at, "{modified_at:?} < {built_at:?}");
}
