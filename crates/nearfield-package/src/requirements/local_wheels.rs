//! Compares the wheels in local directories with the hashes that requirements pin.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use nearfield_membership::function::FunctionConfig;
use percent_encoding::percent_decode_str;

use super::{Requirements, is_option, remove_marker};
use crate::disk::list_directory;
use crate::scanner::compute_file_sha256;
use crate::{PackageError, describe_io};

/// A line with hashes, and the local wheels that it matches.
struct WheelComparison {
    /// The wheels whose hash the line does not have.
    unpinned_paths: Vec<PathBuf>,
    /// The number of the line's hashes that no local wheel has.
    absent_count: usize,
}

impl Requirements {
    /// Returns whether a local wheel that this lock file pins has been replaced.
    pub(super) fn has_replaced_wheel(&self, config: &FunctionConfig) -> Result<bool, PackageError> {
        // If a line has more hashes than local wheels, they came from an index.
        let uses_index = self
            .list_lines()
            .iter()
            .all(|(_, line)| line != "--no-index");
        Ok(self
            .compare_wheels(&config.directory)?
            .iter()
            .any(|comparison| {
                let unpinned_count = comparison.unpinned_paths.len();
                unpinned_count.min(comparison.absent_count) > 0
                    && !(uses_index && comparison.absent_count > unpinned_count)
            }))
    }

    /// Returns the path of the requirements for uv. It would prefer a later wheel with a build tag, and
    /// fail on its hash. So if a `--find-links` directory has such a wheel, this writes a copy of the
    /// requirements to `staging`, with directories that link only to the other wheels. If uv requires
    /// hashes, the copy also has those of the function's own wheels.
    pub fn prepare_installer_input(
        &self,
        directory: &Path,
        staging: &Path,
    ) -> Result<PathBuf, PackageError> {
        let comparisons = self.compare_wheels(directory)?.into_iter();
        let unpinned_paths =
            BTreeSet::from_iter(comparisons.flat_map(|comparison| comparison.unpinned_paths));
        let mut lines = self.list_lines();
        for (_, line) in &mut lines {
            if self.requires_hashes() && !is_option(line) && !line.contains("--hash") {
                let location = remove_marker(line).rsplit('@').next().unwrap_or_default();
                let path = directory.join(location.split('[').next().unwrap_or_default().trim());
                // The package may lack a wheel that a marker leaves to other platforms.
                if path.is_file() {
                    *line += &format!(" --hash=sha256:{}", hash_wheel(&path)?);
                }
            }
        }
        if unpinned_paths.is_empty() && lines == self.list_lines() {
            return Ok(self.path.clone().into());
        }
        let write = || {
            let mut text = String::new();
            for (number, mut line) in lines {
                let location = super::parse_wheel_location(&line);
                let location =
                    location.map(|location| self.resolve_wheel_location(directory, location));
                if let Some(location) = location.filter(|location| location.is_dir()) {
                    let links_directory = staging.join(format!("wheels-{number}"));
                    fs::create_dir(&links_directory)?;
                    for path in
                        list_directory(&location).filter(|path| !unpinned_paths.contains(path))
                    {
                        let link = links_directory.join(path.file_name().unwrap_or_default());
                        std::os::unix::fs::symlink(&path, link)?;
                    }
                    // uv resolves this against the file's own directory.
                    line = format!("--find-links wheels-{number}");
                }
                text += &format!("{line}\n");
            }
            let path = staging.join("requirements.txt");
            fs::write(&path, text).map(|()| path)
        };
        write().map_err(describe_io(staging))
    }

    /// Lists the wheels of `requirement`, which is `NAME==VERSION`, in the `--find-links` directories.
    pub(super) fn list_local_wheels(
        &self,
        directory: &Path,
        requirement: &str,
    ) -> BTreeSet<PathBuf> {
        (self.list_wheel_locations().iter())
            .flat_map(|location| list_directory(&self.resolve_wheel_location(directory, location)))
            .filter(|path| is_wheel_of(path, requirement))
            .collect()
    }

    /// uv prefers a `--find-links` directory beside this file to one in the working directory.
    fn resolve_wheel_location(&self, directory: &Path, location: &str) -> PathBuf {
        let base = directory.join(&self.path).with_file_name("");
        Some(resolve_location(&base, location))
            .filter(|path| path.exists())
            .unwrap_or_else(|| resolve_location(directory, location))
    }

    fn compare_wheels(&self, directory: &Path) -> Result<Vec<WheelComparison>, PackageError> {
        let mut comparisons = Vec::new();
        for (_, line) in self.list_lines() {
            let mut parts = line.split("--hash");
            let requirement = remove_marker(parts.next().unwrap_or_default());
            let hashes = parts.map(|part| part.trim_matches([' ', '=']).strip_prefix("sha256:"));
            let hashes = hashes.map(|hash| hash.map(str::to_lowercase));
            let Some(hashes) = hashes
                .collect::<Option<BTreeSet<_>>>()
                .filter(|hashes| !hashes.is_empty())
            else {
                continue;
            };
            let location = requirement.rsplit(" @ ").next().unwrap_or_default();
            let paths = match resolve_location(directory, location) {
                path if path.is_file() => BTreeSet::from([path]),
                _ => self.list_local_wheels(directory, requirement),
            };
            let (mut absent_hashes, mut unpinned_paths) = (hashes.clone(), Vec::new());
            for path in paths {
                let hash = hash_wheel(&path)?;
                absent_hashes.remove(&hash);
                if !hashes.contains(&hash) {
                    unpinned_paths.push(path);
                }
            }
            comparisons.push(WheelComparison {
                unpinned_paths,
                absent_count: absent_hashes.len(),
            });
        }
        Ok(comparisons)
    }
}

pub(super) fn hash_wheel(path: &Path) -> Result<String, PackageError> {
    compute_file_sha256(path)
        .map(hex::encode)
        .map_err(describe_io(path))
}

/// `location` is a path or a `file://` URL. Any other URL gives a path that does not exist.
fn resolve_location(directory: &Path, location: &str) -> PathBuf {
    match location.strip_prefix("file://") {
        Some(path) => directory.join(&*percent_decode_str(path).decode_utf8_lossy()),
        None => directory.join(location),
    }
}

fn is_wheel_of(path: &Path, requirement: &str) -> bool {
    let normalize = |text: &str| {
        text.trim_matches([' ', '='])
            .to_lowercase()
            .replace(['_', '.'], "-")
    };
    let file_name = path.file_name().unwrap_or_default().to_string_lossy();
    requirement.split_once("==").is_some_and(|(name, version)| {
        let name = name.split('[').next().unwrap_or_default();
        file_name.ends_with(".whl")
            && (file_name.split('-').take(2).map(normalize)).eq([name, version].map(normalize))
    })
}
