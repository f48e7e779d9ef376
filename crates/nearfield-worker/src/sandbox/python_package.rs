//! A Python package among the originals that has unpinned files too, so that its copy cannot replace it.
//!
//! A mount on each file can neither remove a later version's module nor restore a deleted one. A
//! [`PrivateDirectory`](super::private_directory::PrivateDirectory) can, but the function cannot create files in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::path::{Path, PathBuf};

use super::Redirections;

pub(super) struct PythonPackage {
    /// It is canonical.
    pub path: PathBuf,
    pub copies_by_name: BTreeMap<OsString, PathBuf>,
    allowed_names: BTreeSet<OsString>,
}

impl PythonPackage {
    /// Returns the packages to which a module has been added, or from which a pinned entry has been deleted.
    /// Each precedes its subpackages.
    pub fn list_changed(redirections: &Redirections) -> Vec<Self> {
        let mut packages = Vec::new();
        for (directory, allowed_names) in &redirections.python_packages {
            let Ok(path) = directory.canonicalize() else {
                continue;
            };
            let copies_by_name = (redirections.iter_directories())
                .filter(|(parent, _)| parent == directory)
                .flat_map(|(_, entries)| entries)
                .filter_map(|(original, copy)| Some((original.file_name()?.into(), copy.clone()?)))
                .collect();
            packages.push(Self {
                path,
                copies_by_name,
                allowed_names: allowed_names.clone(),
            });
        }
        packages.retain(Self::has_changed);
        packages.sort_by(|first, second| first.path.cmp(&second.path));
        packages
    }

    fn has_changed(&self) -> bool {
        let mut entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        entries.any(|entry| self.is_added_module(&self.path, &entry.file_name()))
            || (self.copies_by_name.keys()).any(|name| !self.path.join(name).exists())
    }

    /// `directory` is a path at which the host's entries are visible.
    pub fn is_added_module(&self, directory: &Path, name: &OsStr) -> bool {
        let path = directory.join(name);
        !self.allowed_names.contains(name)
            && !self.copies_by_name.contains_key(name)
            && (path
                .extension()
                .is_some_and(|extension| extension == "py" || extension == "so")
                || path.join("__init__.py").exists())
    }
}
