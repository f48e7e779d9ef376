//! Merges a requirements file with the files that it includes, so that nodes need only the lock file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use nearfield_membership::function::FunctionConfig;
use nearfield_wire::{Sha256Digest, compute_sha256};

use super::{Requirements, parse_option, parse_wheel_location};
use crate::PackageError;

/// Every path in it is relative to the function's directory, or absolute.
#[derive(Default)]
pub(super) struct MergedRequirements {
    pub lines: Vec<String>,
    pub constraint_paths: Vec<String>,
    /// The files of `--requirement` and `--constraint` options.
    pub digests_by_path: BTreeMap<String, Sha256Digest>,
    /// Each file that has been read, and whether as constraints.
    visited_files: BTreeSet<(Option<PathBuf>, bool)>,
}

impl MergedRequirements {
    pub fn add_file(
        &mut self,
        config: &FunctionConfig,
        file: &Requirements,
    ) -> Result<(), PackageError> {
        let base = Path::new(&file.path).parent().unwrap_or(Path::new(""));
        let resolve_path = |path: &str| base.join(path).to_string_lossy().into_owned();
        for (number, line) in file.list_lines() {
            if let Some(path) = parse_option(&line, "--requirement") {
                if let Some(included) = self.read_once(config, resolve_path(path), false)? {
                    self.add_file(config, &included)?;
                }
            } else if let Some(path) = parse_option(&line, "--constraint") {
                self.constraint_paths.push(resolve_path(path));
                self.record_constraints(config, resolve_path(path))?;
            } else if line.starts_with("--editable") {
                return Err(PackageError::Invalid(format!(
                    "{}:{number}: {line:?} is no wheel; build one with `uv build --wheel`, or list that code in `files`",
                    file.path
                )));
            } else {
                // uv prefers a directory beside the file to one in the working directory.
                let location = parse_wheel_location(&line).map(resolve_path);
                let location = location.filter(|path| config.directory.join(path).exists());
                let location = location.filter(|_| base != Path::new(""));
                (self.lines).push(location.map_or(line, |path| format!("--find-links {path}")));
            }
        }
        Ok(())
    }

    /// Records the digests of a constraints file, and of the local files that it includes.
    fn record_constraints(
        &mut self,
        config: &FunctionConfig,
        path: String,
    ) -> Result<(), PackageError> {
        let Some(file) = self.read_once(config, path, true)? else {
            return Ok(());
        };
        for (_, line) in file.list_lines() {
            let path = parse_option(&line, "--constraint").or(parse_option(&line, "--requirement"));
            if let Some(path) = path.filter(|path| !path.contains("://")) {
                let path = Path::new(&file.path).with_file_name(path);
                self.record_constraints(config, path.to_string_lossy().into())?;
            }
        }
        Ok(())
    }

    /// Returns `None` for a file that has been included before, as in a cycle.
    fn read_once(
        &mut self,
        config: &FunctionConfig,
        path: String,
        is_constraints: bool,
    ) -> Result<Option<Requirements>, PackageError> {
        let file = Requirements::read_file(config, path)?;
        let resolved = config.directory.join(&file.path).canonicalize().ok();
        if !self.visited_files.insert((resolved, is_constraints)) {
            return Ok(None);
        }
        (self.digests_by_path).insert(file.path.clone(), compute_sha256(&file.content));
        Ok(Some(file))
    }
}
