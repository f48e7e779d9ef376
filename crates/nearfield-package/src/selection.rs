//! Lists the files that a declaration pins.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use glob::Pattern;
use nearfield_membership::function::FunctionConfig;
use walkdir::{DirEntry, WalkDir};

use crate::command_files::list_named_paths;
use crate::path_references::make_relative;
use crate::privacy::PrivatePaths;
use crate::requirements::is_interpreter;
use crate::{PackageError, Requirements};

/// Python writes these directories, and their content differs between machines.
pub(crate) const BYTECODE_DIRECTORY: &str = "__pycache__";
/// Editors, version control and other tools leave entries with these names beside a project's files.
const TOOL_FILE_PATTERNS: [&str; 9] = [
    BYTECODE_DIRECTORY,
    ".git",
    ".git[aikm]*",
    ".*.sw?",
    ".#*",
    ".*_cache",
    ".DS_Store",
    ".ipynb_checkpoints",
    ".nfs*",
];

/// Which hidden files a glob matches.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum HiddenFiles {
    /// Those whose name it has literally. Versions pin these.
    Named,
    /// Also those below a directory that it matches, except tools' files.
    BelowDirectories,
}

/// Returns paths relative to `config.directory`.
pub(crate) fn list_pinned_paths(config: &FunctionConfig) -> Result<BTreeSet<String>, PackageError> {
    let directory = &config.directory;
    let mut private_paths = PrivatePaths::default();
    let mut paths = BTreeSet::new();
    if config.files.as_ref().is_none_or(|globs| !globs.is_empty()) {
        let named_paths = list_named_paths(config).map(|(_, path)| path);
        paths.extend(named_paths.filter(|path| directory.join(path).is_file()));
    }
    let (exclusions, inclusions): (Vec<_>, Vec<_>) =
        (config.files.iter().flatten()).partition(|glob| glob.starts_with('!'));
    for glob in inclusions {
        let matches = expand_glob(directory, glob, HiddenFiles::Named, &mut private_paths)?;
        if matches.is_empty() {
            return Err(PackageError::Invalid(format!(
                "`files`: {glob:?} matches no file in {}; wildcards skip hidden files, credentials and node data",
                directory.display()
            )));
        }
        paths.extend(matches);
    }
    for glob in exclusions {
        paths = &paths
            - &expand_glob(
                directory,
                &glob[1..],
                HiddenFiles::Named,
                &mut private_paths,
            )?;
    }
    let installed_path = Requirements::load(config)?.map(|requirements| requirements.path);
    let requirements = config.requirements.iter().chain(&installed_path);
    paths.extend(requirements.filter_map(|path| make_relative(directory, Path::new(path))));
    let check_path = |path: PathBuf| {
        if private_paths.is_private(&directory.join(&path)) {
            return Err(PackageError::Private(directory.join(path)));
        }
        path.into_os_string().into_string().map_err(|path| {
            PackageError::Invalid(format!(
                "`files` matches {path:?}, whose name is not UTF-8; rename or exclude it"
            ))
        })
    };
    paths.into_iter().map(check_path).collect()
}

/// Returns what the inclusions and the exclusions of `files` match at present, without any check.
pub(crate) fn expand_globs(
    config: &FunctionConfig,
    hidden_files: HiddenFiles,
) -> (BTreeSet<PathBuf>, BTreeSet<PathBuf>) {
    let mut private_paths = PrivatePaths::default();
    let (mut paths, mut excluded_paths) = (BTreeSet::new(), BTreeSet::new());
    for glob in config.files.iter().flatten() {
        let (output, glob) = match glob.strip_prefix('!') {
            Some(glob) => (&mut excluded_paths, glob),
            None => (&mut paths, glob.as_str()),
        };
        let matches = expand_glob(&config.directory, glob, hidden_files, &mut private_paths);
        output.extend(matches.unwrap_or_default());
    }
    (paths, excluded_paths)
}

/// Returns whether `path` holds an interpreter, which runs in place.
pub(crate) fn is_runtime_directory(path: &Path) -> bool {
    ["pyvenv.cfg", "conda-meta"]
        .iter()
        .any(|name| path.join(name).exists())
}

pub(crate) fn is_tool_file(name: &OsStr) -> bool {
    static PATTERNS: LazyLock<[Pattern; TOOL_FILE_PATTERNS.len()]> = LazyLock::new(|| {
        TOOL_FILE_PATTERNS.map(|text| Pattern::new(text).expect("the pattern is valid"))
    });
    (PATTERNS.iter()).any(|pattern| pattern.matches(&name.to_string_lossy()))
}

/// Returns whether the executable of `config`, with its links resolved, is in the function's directory.
pub(crate) fn has_own_executable(config: &FunctionConfig) -> bool {
    config.command.first().is_some_and(|executable| {
        let path = config.directory.join(executable).canonicalize().ok();
        let paths = path.zip(config.directory.canonicalize().ok());
        executable.contains('/')
            && paths.is_some_and(|(path, directory)| path.starts_with(directory))
    })
}

/// Returns the executable if it is in the function's directory, even as a link. A name on the search
/// path is not, and neither is a link to the host's Python.
pub(crate) fn find_pinned_executable(config: &FunctionConfig) -> Option<PathBuf> {
    let executable = config.command.first().filter(|text| text.contains('/'))?;
    make_relative(&config.directory, Path::new(executable))
        .filter(|_| has_own_executable(config) || !is_interpreter(config, executable))
}

/// A directory stands for the files below it.
///
/// The `glob` crate's own traversal panics on a name that is not UTF-8, and cannot skip node data.
fn expand_glob(
    directory: &Path,
    glob: &str,
    hidden_files: HiddenFiles,
    private_paths: &mut PrivatePaths,
) -> Result<BTreeSet<PathBuf>, PackageError> {
    let refuse = |error: &dyn std::fmt::Display| {
        PackageError::Invalid(format!("`files`: {glob:?}: {error}"))
    };
    let mut walk = |roots: &BTreeSet<PathBuf>, max_depth, visits_hidden: bool| {
        let mut entries = Vec::new();
        for root in roots {
            let walker = WalkDir::new(root).follow_links(true).max_depth(max_depth);
            let is_visited = |entry: &DirEntry| {
                let is_skipped = is_hidden(entry.file_name())
                    && (!visits_hidden
                        || is_tool_file(entry.file_name())
                        || is_runtime_directory(entry.path()));
                entry.depth() == 0 || !(is_skipped || private_paths.is_skipped(entry.path()))
            };
            for entry in walker.into_iter().filter_entry(is_visited) {
                match entry {
                    Ok(entry) => entries.push(entry),
                    Err(error) if denotes_no_file(&error) => {}
                    Err(error) => return Err(refuse(&error)),
                }
            }
        }
        Ok(entries.into_iter())
    };
    let mut roots = BTreeSet::from([directory.to_owned()]);
    for part in glob.split('/').filter(|part| !matches!(*part, "" | ".")) {
        let pattern = Pattern::new(part).map_err(|error| refuse(&error.msg))?;
        roots = if part == "**" {
            let directories =
                walk(&roots, usize::MAX, false)?.filter(|entry| entry.file_type().is_dir());
            directories.map(DirEntry::into_path).collect()
        } else if part.contains(['*', '?', '[']) {
            walk(&roots, 1, false)?
                .filter(|entry| entry.depth() == 1)
                .filter(|entry| pattern.matches(&entry.file_name().to_string_lossy()))
                .map(DirEntry::into_path)
                .collect()
        } else {
            let paths = roots.iter().map(|root| root.join(part));
            paths.filter(|path| path.exists()).collect()
        };
    }
    let max_depth = if glob.ends_with("**") { 1 } else { usize::MAX };
    let visits_hidden = hidden_files == HiddenFiles::BelowDirectories && !glob.ends_with("**");
    let files = walk(&roots, max_depth, visits_hidden)?.filter(|entry| entry.file_type().is_file());
    Ok(files
        .filter_map(|entry| make_relative(directory, entry.path()))
        .filter(|path| path.iter().all(|part| part != BYTECODE_DIRECTORY))
        .collect())
}

fn is_hidden(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".")
}

/// A dangling link, such as an editor's lock, and a link to an ancestor add no file.
fn denotes_no_file(error: &walkdir::Error) -> bool {
    (error.io_error()).is_none_or(|error| error.kind() == ErrorKind::NotFound)
}
