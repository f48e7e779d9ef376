//! Lists the paths at which a node may have the originals of a version's files. The sandbox puts the
//! version's copies there, or denies reading them.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use glob::Pattern;
use nearfield_membership::function::FunctionConfig;

use crate::disk::list_directory;
use crate::external_scripts::is_system_path;
use crate::selection::{
    BYTECODE_DIRECTORY, HiddenFiles, expand_globs, is_runtime_directory, is_tool_file,
};
use crate::{Manifest, PackageError};

/// The Python source that lists the redirections from the host's packages to a function's requirements.
pub const HOST_PACKAGES_QUERY: &str = include_str!("host_packages.py");

/// A loader that searches a directory of originals would find a later version's files with these extensions.
const MODULE_EXTENSIONS: [&str; 8] = ["py", "so", "js", "mjs", "cjs", "ts", "rb", "class"];
const PACKAGE_FILE: &str = "__init__.py";

/// A path of the host, and the pinned file or directory that replaces it. With `None`, it is hidden.
pub type Redirection = (PathBuf, Option<PathBuf>);

/// Lists the redirections from `config.directory` to `copy_directory`, which has the files of `manifest`. It blocks.
///
/// A subdirectory is replaced as a whole, unless it has entries that `files` does not match, or `files` has an
/// exclusion for it. The function may open those, and the other entries of `config.directory`, by their absolute paths.
pub fn list_redirections(
    config: &FunctionConfig,
    copy_directory: &Path,
    manifest: &Manifest,
) -> Vec<Redirection> {
    let (included_paths, excluded_paths) = expand_globs(config, HiddenFiles::Named);
    let mut planner = Planner {
        directory: &config.directory,
        copy_directory,
        pinned_paths: add_ancestors(manifest.files.keys().map(Path::new)),
        matching_paths: add_ancestors(
            included_paths
                .difference(&excluded_paths)
                .map(PathBuf::as_path),
        ),
        exclusions: iter_exclusions(config).collect(),
        link_targets: Vec::new(),
    };
    let mut redirections = planner.list_entries(Path::new("")).0;
    let covered_paths = BTreeSet::from_iter(redirections.iter().map(|entry| entry.0.clone()));
    let added_modules = (included_paths.difference(&excluded_paths))
        .filter(|path| !planner.pinned_paths.contains(path.as_path()) && is_module(path))
        .filter(|path| {
            let mut directories = path.ancestors().filter(|path| path.parent().is_some());
            !directories.any(|path| is_runtime_directory(&config.directory.join(path)))
        })
        .map(|path| config.directory.join(path))
        // Hiding a link would hide its target.
        .filter(|path| !path.is_symlink())
        .filter(|path| !(path.ancestors()).any(|ancestor| covered_paths.contains(ancestor)));
    redirections.extend(added_modules.map(|path| (path, None)));
    redirections.append(&mut planner.link_targets);
    redirections
}

/// Returns each Python package below `config.directory` that `redirections` cover file by file, with the
/// names of its entries other than a later version's modules. It blocks.
///
/// It omits a package for which `files` has an exclusion, since the function may create files there.
pub fn list_python_packages(
    config: &FunctionConfig,
    redirections: &[Redirection],
) -> Vec<(PathBuf, BTreeSet<OsString>)> {
    let hidden_paths = redirections.iter().filter(|entry| entry.1.is_none());
    let hidden_paths = BTreeSet::from_iter(hidden_paths.map(|entry| &entry.0));
    let is_eligible = |relative: &Path| {
        relative.parent().is_some()
            && !iter_exclusions(config).any(|glob| can_match_below(glob, relative))
    };
    let list_names = |directory: &Path| {
        list_directory(directory)
            .filter(|path| {
                !hidden_paths.contains(path) && !hidden_paths.contains(&path.join(PACKAGE_FILE))
            })
            .filter_map(|path| path.file_name().map(Into::into))
            .collect()
    };
    (redirections.iter())
        .filter(|(original, copy)| original.ends_with(PACKAGE_FILE) && copy.is_some())
        .filter_map(|entry| entry.0.parent())
        .filter(|directory| {
            directory
                .strip_prefix(&config.directory)
                .is_ok_and(is_eligible)
        })
        .map(|directory| (directory.into(), list_names(directory)))
        .collect()
}

/// Appends the output of [`HOST_PACKAGES_QUERY`] to `redirections`. An editable install may have put the
/// function's own modules among the host's, and those precede the requirements.
pub fn add_host_packages(
    redirections: &mut Vec<Redirection>,
    output: &[u8],
) -> Result<(), PackageError> {
    let last_line = output.trim_ascii_end().rsplit(|byte| *byte == b'\n').next();
    let mut additions: Vec<Redirection> = serde_json::from_slice(last_line.unwrap_or_default())
        .map_err(|error| {
            PackageError::Invalid(format!("invalid list of the host's packages: {error}"))
        })?;
    let originals = BTreeSet::from_iter(
        redirections
            .iter()
            .filter_map(|entry| entry.0.canonicalize().ok()),
    );
    additions.retain(|(path, _)| {
        let path = path.canonicalize().unwrap_or_else(|_| path.clone());
        !path
            .ancestors()
            .any(|ancestor| originals.contains(ancestor))
    });
    redirections.append(&mut additions);
    Ok(())
}

fn iter_exclusions(config: &FunctionConfig) -> impl Iterator<Item = &str> {
    (config.files.iter().flatten()).filter_map(|glob| glob.strip_prefix('!'))
}

fn is_module(path: &Path) -> bool {
    (path.extension())
        .is_some_and(|extension| MODULE_EXTENSIONS.iter().any(|text| extension == *text))
}

/// Returns whether `glob` can match a file below `directory`, other than a tool's.
fn can_match_below(glob: &str, directory: &Path) -> bool {
    let parts = Vec::from_iter(glob.split('/').filter(|part| !matches!(*part, "" | ".")));
    if glob.ends_with(".pyc") || parts.iter().any(|part| is_tool_file(part.as_ref())) {
        return false;
    }
    for (part, name) in parts.iter().zip(directory) {
        if *part == "**" {
            return true;
        } else if !Pattern::new(part).is_ok_and(|pattern| pattern.matches_path(name.as_ref())) {
            return false;
        }
    }
    true
}

fn add_ancestors<'a>(paths: impl Iterator<Item = &'a Path>) -> BTreeSet<&'a Path> {
    paths.flat_map(Path::ancestors).collect()
}

/// Its sets have relative paths.
struct Planner<'a> {
    directory: &'a Path,
    copy_directory: &'a Path,
    pinned_paths: BTreeSet<&'a Path>,
    /// What a new version would pin.
    matching_paths: BTreeSet<&'a Path>,
    /// The globs that start with `!`, without it.
    exclusions: Vec<&'a str>,
    link_targets: Vec<Redirection>,
}

impl Planner<'_> {
    /// Returns the redirections of the entries of `relative`, and whether one for the directory can replace them.
    fn list_entries(&mut self, relative: &Path) -> (Vec<Redirection>, bool) {
        let original = self.directory.join(relative);
        let mut is_replaceable = list_directory(&original).all(|path| {
            let name = path.file_name().unwrap_or_default();
            let entry = relative.join(name);
            is_tool_file(name)
                || self.pinned_paths.contains(&*entry)
                || self.matching_paths.contains(&*entry)
        });
        is_replaceable &= !(self.exclusions.iter()).any(|glob| can_match_below(glob, relative));
        let entries = (self.pinned_paths.range::<&Path, _>(relative..).skip(1))
            .take_while(|path| path.starts_with(relative))
            .filter(|path| path.parent() == Some(relative));
        let entries = Vec::from_iter(entries.copied());
        let mut redirections = Vec::new();
        // Python takes the bytecode instead of a source that has the same size and modification time.
        if (entries.iter()).any(|entry| entry.extension() == Some("py".as_ref())) {
            redirections.push((original.join(BYTECODE_DIRECTORY), None));
        }
        for entry in entries {
            is_replaceable &= self.add_entry(entry, &mut redirections);
        }
        (redirections, is_replaceable)
    }

    /// Returns whether the copy of `relative` can replace the whole original.
    fn add_entry(&mut self, relative: &Path, redirections: &mut Vec<Redirection>) -> bool {
        let (original, copy) = (
            self.directory.join(relative),
            self.copy_directory.join(relative),
        );
        let link_target = (original.is_symlink().then(|| original.canonicalize().ok())).flatten();
        if link_target.as_deref().is_some_and(is_system_path) {
            return true;
        }
        if original.is_dir() {
            if is_runtime_directory(&original) {
                return false;
            }
            if let (mut entries, false) = self.list_entries(relative) {
                redirections.append(&mut entries);
                return false;
            }
        }
        if let Some(target) = link_target.filter(|target| !self.is_pinned(target)) {
            self.link_targets.push((target, Some(copy.clone())));
        }
        redirections.push((original, Some(copy)));
        true
    }

    fn is_pinned(&self, canonical_path: &Path) -> bool {
        self.directory.canonicalize().is_ok_and(|directory| {
            (canonical_path.strip_prefix(directory))
                .is_ok_and(|relative| self.pinned_paths.contains(relative))
        })
    }
}
