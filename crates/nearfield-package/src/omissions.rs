//! Finds the files in a function's directory that its version neither pins nor excludes.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use nearfield_membership::function::{FunctionConfig, FunctionKind};

use crate::disk::list_directory;
use crate::privacy::PrivatePaths;
use crate::selection::{HiddenFiles, expand_globs, is_runtime_directory, is_tool_file};
use crate::{Manifest, PackageError};

/// No function reads it.
const FUNCTIONS_FILE_NAME: &str = "functions.toml";

/// Fails if a directory in `files` has a hidden file that is neither pinned nor excluded. Pinning it unasked
/// would change the digests of existing versions, and would send files such as `.env` to every node.
pub(crate) fn check_hidden_files(
    config: &FunctionConfig,
    manifest: &Manifest,
) -> Result<(), PackageError> {
    let (included_paths, excluded_paths) = expand_globs(config, HiddenFiles::BelowDirectories);
    let mut paths = (included_paths.difference(&excluded_paths))
        .filter(|path| {
            path.iter()
                .any(|name| name.as_encoded_bytes().starts_with(b"."))
        })
        .map(|path| path.to_string_lossy());
    match paths.find(|path| !manifest.files.contains_key(&**path)) {
        None => Ok(()),
        Some(path) => Err(PackageError::Invalid(format!(
            "`files` has a directory with the hidden file {path:?}, which only its own name pins; add it to \
             `files`, as in \"DIRECTORY/**/.NAME\", or exclude it with a leading '!'"
        ))),
    }
}

/// Lists what the function finds in its own directory and not in its copy. A directory without a pinned
/// file is one entry, which ends with a slash and follows the files.
pub fn list_omitted_paths(config: &FunctionConfig, manifest: &Manifest) -> Vec<String> {
    if !matches!(config.kind, FunctionKind::Worker | FunctionKind::Program)
        || config.files.as_ref().is_some_and(Vec::is_empty)
    {
        return Vec::new();
    }
    let mut search = OmissionSearch {
        directory: &config.directory,
        pinned_paths: (manifest
            .files
            .keys()
            .flat_map(|path| Path::new(path).ancestors()))
        .collect(),
        excluded_paths: expand_globs(config, HiddenFiles::BelowDirectories).1,
        private_paths: PrivatePaths::default(),
    };
    let mut paths = search.list_paths(Path::new(""));
    paths.retain(|path| path != FUNCTIONS_FILE_NAME);
    paths.sort_by_cached_key(|path| (path.ends_with('/'), path.clone()));
    paths
}

/// Its sets have relative paths.
struct OmissionSearch<'a> {
    directory: &'a Path,
    pinned_paths: BTreeSet<&'a Path>,
    excluded_paths: BTreeSet<PathBuf>,
    private_paths: PrivatePaths,
}

impl OmissionSearch<'_> {
    fn list_paths(&mut self, relative: &Path) -> Vec<String> {
        let mut paths = Vec::new();
        for path in list_directory(&self.directory.join(relative)) {
            let name = path.file_name().unwrap_or_default();
            let entry = relative.join(name);
            let is_pinned = self.pinned_paths.contains(&*entry);
            if is_tool_file(name) || self.private_paths.is_skipped(&path) {
                continue;
            } else if !path.is_dir() {
                let is_omitted =
                    !is_pinned && path.is_file() && !self.excluded_paths.contains(&entry);
                paths.extend(is_omitted.then(|| entry.to_string_lossy().into()));
            } else if is_pinned || self.has_excluded_file(&entry) {
                paths.extend(self.list_paths(&entry));
            } else if !is_runtime_directory(&path) && list_directory(&path).next().is_some() {
                paths.push(format!("{}/", entry.display()));
            }
        }
        paths
    }

    fn has_excluded_file(&self, directory: &Path) -> bool {
        let mut later_paths = self.excluded_paths.range(directory.to_owned()..);
        later_paths
            .next()
            .is_some_and(|path| path.starts_with(directory))
    }
}
