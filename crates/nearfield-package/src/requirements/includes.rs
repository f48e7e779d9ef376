//! Merges a requirements file with the files that it includes, so that nodes need only the lock file.

use std::collections::BTreeMap;
use std::path::Path;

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
                if let Some(included) = self.read_once(config, resolve_path(path))? {
                    self.add_file(config, &included)?;
                }
            } else if let Some(path) = parse_option(&line, "--constraint") {
                let constraints = self.read_once(config, resolve_path(path))?;
                self.constraint_paths
                    .extend(constraints.map(|file| file.path));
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

    /// Returns `None` for a file that has been included before, as in a cycle.
    fn read_once(
        &mut self,
        config: &FunctionConfig,
        path: String,
    ) -> Result<Option<Requirements>, PackageError> {
        let file = Requirements::read_file(config, path)?;
        let resolve_path = |path: &String| config.directory.join(path).canonicalize().ok();
        let resolved = resolve_path(&file.path);
        if (self.digests_by_path.keys()).any(|known| resolve_path(known) == resolved) {
            return Ok(None);
        }
        (self.digests_by_path).insert(file.path.clone(), compute_sha256(&file.content));
        Ok(Some(file))
    }
}
