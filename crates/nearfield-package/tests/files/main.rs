//! Scanning a declaration's files, and storing them as a package.

mod external_scripts;
mod known_issues;
mod late_files;
mod omissions;
mod placement;
mod privacy;
mod redirections;
mod relocation;
mod requirements;
mod scanning;
mod storage;

use std::fs;
use std::path::Path;

use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_package::{FileScanner, LocalDeclaration, Manifest};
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
        relocates_embedded_paths: true,
        ..FunctionConfig::new("/f".parse().unwrap(), "1", FunctionKind::Worker)
    }
}

fn scan_declaration(config: &FunctionConfig) -> LocalDeclaration {
    LocalDeclaration::scan(config.clone(), &FileScanner::default())
}

fn scan_directory(directory: &Path) -> Manifest {
    let config = declare_function(directory, &[], Some(&["**"]));
    FileScanner::default().scan_function(&config).unwrap()
}

/// Returns the paths that `files` pins, separated by spaces, or the error message.
fn list_paths(directory: &Path, files: &[&str]) -> Result<String, String> {
    let config = declare_function(directory, &[], Some(files));
    match FileScanner::default().scan_function(&config) {
        Ok(manifest) => Ok(Vec::from_iter(manifest.files.into_keys()).join(" ")),
        Err(error) => Err(error.to_string()),
    }
}
