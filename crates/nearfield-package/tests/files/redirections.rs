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
fn copies_of_equal_length_differ_in_the_second_of_their_modification() {
    let root = TempDir::new().unwrap();
    let store = PackageStore::new(root.path().into(), 0);
    let times = ["MAX_KG = 30000", "MAX_KG = 24000"].map(|source| {
        let project = TempDir::new().unwrap();
        fs::write(project.path().join("limits.py"), source).unwrap();
        let package = store
            .open_package(&scan_directory(project.path()).encode())
            .unwrap();
        package.copy_files(project.path()).unwrap();
        package.seal_files().unwrap();
        let path = package.get_files_directory().join("limits.py");
        std::os::unix::fs::MetadataExt::mtime(&path.metadata().unwrap())
    });
    assert!(times[0].abs_diff(times[1]) > 3600, "{times:?}");
}
