//! Hides the directory around the credentials, so that their replacements are hidden from the start.
//!
//! Only a directory that holds nothing else qualifies. In another, the copies of the credentials are hidden.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use super::private_directory::list_spellings;
use super::{Sandbox, resolve_paths};

/// A Kubernetes volume keeps each revision of its files, and the link to the current one, under this prefix.
const REVISION_PREFIX: &[u8] = b"..";

impl Sandbox {
    /// Hides the dedicated directories, and the copies of hidden paths in the others. Afterwards
    /// `configuration_directories` has the canonical paths that a namespace must cover, outermost first.
    pub(crate) fn hide_configuration(&mut self, working_directory: &Path) {
        let directories = std::mem::take(&mut self.configuration_directories);
        let (dedicated, shared): (Vec<_>, Vec<_>) =
            (directories.into_iter()).partition(|directory| {
                self.is_dedicated(directory, working_directory)
                    .unwrap_or(false)
            });
        let mut shared = BTreeSet::from_iter(shared.iter().flat_map(|path| path.canonicalize()));
        let copies = Vec::from_iter(
            shared
                .iter()
                .flat_map(|directory| self.list_copies(directory)),
        );
        self.hidden_paths
            .extend(dedicated.into_iter().chain(copies));
        // A function cannot create files in a covered directory.
        let (hidden_paths, temporary_directory) = (
            resolve_paths(&self.hidden_paths),
            env::temp_dir().canonicalize().ok(),
        );
        shared.retain(|directory| {
            directory.parent().is_some()
                && Some(directory) != temporary_directory.as_ref()
                && !hidden_paths.iter().any(|path| directory.starts_with(path))
        });
        self.configuration_directories = Vec::from_iter(shared);
    }

    fn list_copies(&self, directory: &Path) -> Vec<PathBuf> {
        let list_entries = |paths: &[PathBuf]| {
            let paths = paths.iter().flat_map(|path| list_spellings(path));
            Vec::from_iter(paths.filter(|path| path.parent() == Some(directory)))
        };
        let (hidden_paths, read_only_paths) = (
            list_entries(&self.hidden_paths),
            list_entries(&self.read_only_paths),
        );
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        (entries.map(|entry| entry.path()))
            .filter(|path| !hidden_paths.contains(path) && !read_only_paths.contains(path))
            .filter(|path| hidden_paths.iter().any(|hidden| is_copy_of(path, hidden)))
            .collect()
    }

    /// Returns whether each entry of `directory` is a protected path, or a copy such as `credentials.new`.
    fn is_dedicated(&self, directory: &Path, working_directory: &Path) -> std::io::Result<bool> {
        let directory = directory.canonicalize()?;
        if working_directory.canonicalize()?.starts_with(&directory)
            || env::temp_dir().starts_with(&directory)
        {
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
            let is_copy = |original: &&[u8]| extends_name(name.as_bytes(), original);
            if !name.as_bytes().starts_with(REVISION_PREFIX) && !protected_names.iter().any(is_copy)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn extends_name(name: &[u8], original: &[u8]) -> bool {
    matches!(name.strip_prefix(original), Some([] | [b'.' | b'~', ..]))
}

/// Recognizes names such as `key.pem.old`, `key.old.pem` and `key-2.pem`, for a path of the original's type.
pub(super) fn is_copy_of(path: &Path, original: &Path) -> bool {
    let get_bytes = |name: Option<&OsStr>| name.unwrap_or_default().as_bytes().to_vec();
    let [name, original_name] = [path, original].map(|path| get_bytes(path.file_name()));
    let [stem, original_stem] = [path, original].map(|path| get_bytes(path.file_stem()));
    let is_letter = |byte: &&u8| !byte.is_ascii_digit() && !b"-_".contains(byte);
    let has_copy_name = extends_name(&name, &original_name)
        || (path.extension() == original.extension() && extends_name(&stem, &original_stem))
        || (name.iter().filter(is_letter)).eq(original_name.iter().filter(is_letter));
    has_copy_name && path.is_dir() == original.is_dir()
}
