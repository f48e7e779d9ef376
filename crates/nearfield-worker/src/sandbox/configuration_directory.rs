//! Hides the directory around the credentials, so that their replacements are hidden from the start.
//!
//! Only a directory that holds nothing else qualifies: a function would not see its other entries change.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{env, fs};

use super::Sandbox;

/// A Kubernetes volume keeps each revision of its files, and the link to the current one, under this prefix.
const REVISION_PREFIX: &[u8] = b"..";

impl Sandbox {
    /// The function's working directory must be the current one.
    pub(super) fn hide_configuration_directories(&mut self) {
        let mut directories = std::mem::take(&mut self.configuration_directories);
        directories.retain(|directory| self.is_dedicated(directory).unwrap_or(false));
        self.hidden_paths.extend(directories);
    }

    /// Returns whether each entry of `directory` is a protected path, or a copy such as `credentials.new`.
    fn is_dedicated(&self, directory: &Path) -> std::io::Result<bool> {
        let directory = directory.canonicalize()?;
        if env::current_dir()?.starts_with(&directory) || env::temp_dir().starts_with(&directory) {
            return Ok(false);
        }
        let is_entry = |path: &Path| {
            (path.parent().and_then(|parent| parent.canonicalize().ok()))
                .is_some_and(|parent| parent == directory)
        };
        let protected_names = (self.hidden_paths.iter().chain(&self.read_only_paths))
            .filter(|path| is_entry(path))
            .filter_map(|path| Some(path.file_name()?.as_bytes()));
        let protected_names = Vec::from_iter(protected_names);
        for entry in fs::read_dir(&directory)? {
            let name = entry?.file_name();
            let is_copy_of = |original: &&[u8]| {
                matches!(
                    name.as_bytes().strip_prefix(*original),
                    Some([] | [b'.' | b'~', ..])
                )
            };
            if !name.as_bytes().starts_with(REVISION_PREFIX)
                && !protected_names.iter().any(is_copy_of)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
