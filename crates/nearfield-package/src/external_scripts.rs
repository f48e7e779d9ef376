//! Finds the scripts that `command` names outside the function's directory. No version may pin one, since
//! nothing can tell which files beside it the script needs.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};

use nearfield_membership::function::FunctionConfig;
use nearfield_wire::compute_sha256;

use crate::path_references::{find_paths, is_delimiter, make_relative};
use crate::requirements::is_interpreter;
use crate::{Manifest, PackageError, format_short_digest};

pub(crate) const DIRECTORY_CHANGE_WORDS: [&str; 5] =
    ["cd", "pushd", "-C", "--chdir", "--directory"];

/// In a package of release 0.6.0, holds a subdirectory of copies for each directory of external scripts.
const EXTERNAL_DIRECTORY: &str = ".nearfield-external";
const SCRIPT_EXTENSIONS: [&str; 11] = [
    "py", "sh", "bash", "js", "mjs", "rb", "pl", "php", "lua", "jl", "R",
];
/// `is_interpreter` recognizes the names of Python.
const INTERPRETER_NAMES: [&str; 7] = ["sh", "bash", "dash", "zsh", "node", "ruby", "perl"];
/// Their files belong to the operating system, like the host's libraries.
const SYSTEM_DIRECTORIES: [&str; 12] = [
    "/bin",
    "/etc",
    "/lib",
    "/nix/store",
    "/sbin",
    "/snap",
    "/usr/bin",
    "/usr/lib",
    "/usr/lib64",
    "/usr/libexec",
    "/usr/sbin",
    "/usr/share",
];
/// One of these is beside the directory in which a virtual environment, conda or a version manager
/// installs its launchers.
const RUNTIME_MARKERS: [&str; 3] = ["pyvenv.cfg", "conda-meta", "shims"];
const LAUNCHER_DIRECTORY_NAMES: [&str; 3] = ["bin", "condabin", "shims"];

/// Fails if `command` names an external script. Those below `unpinned_directory` are accepted.
pub(crate) fn check_external_scripts(
    config: &FunctionConfig,
    unpinned_directory: Option<&Path>,
) -> Result<(), PackageError> {
    if config.files.as_ref().is_some_and(Vec::is_empty) {
        return Ok(());
    }
    let mut scripts = (list_named_scripts(config).into_iter()).chain(list_indirect_scripts(config));
    let is_refused = |script: &PathBuf| {
        unpinned_directory.is_none_or(|directory| make_relative(directory, script).is_none())
    };
    match scripts.find(is_refused) {
        None => Ok(()),
        Some(script) => Err(PackageError::ExternalScript(script)),
    }
}

/// Returns whether `path` of a manifest is the copy of a file outside the function's directory.
pub(crate) fn is_external_copy(path: &str) -> bool {
    Path::new(path).starts_with(EXTERNAL_DIRECTORY)
}

/// Lists the external scripts that `argument` names and release 0.6.0 has copied, with their paths in `manifest`.
pub(crate) fn find_script_copies(
    argument: &str,
    manifest: &Manifest,
) -> Vec<(Range<usize>, PathBuf)> {
    find_argument_paths(argument, |_, script| {
        let copy = get_copy_directory(script)?.join(script.file_name()?);
        manifest.files.contains_key(copy.to_str()?).then_some(copy)
    })
}

/// Like `find_paths`, but the argument itself, or the value of `--key=value`, may be a relative path.
fn find_argument_paths<'a, T>(
    argument: &'a str,
    match_path: impl Fn(&str, &'a Path) -> Option<T>,
) -> Vec<(Range<usize>, T)> {
    let value_start = argument.find("=..").map(|position| position + 1);
    let whole = [0].into_iter().chain(value_start).find_map(|start| {
        let (prefix, path) = argument.split_at(start);
        Some((start..argument.len(), match_path(prefix, Path::new(path))?))
    });
    whole.map_or_else(|| find_paths(argument, match_path), |whole| vec![whole])
}

fn get_copy_directory(script: &Path) -> Option<PathBuf> {
    let digest = compute_sha256(script.parent()?.to_str()?.as_bytes());
    Some(Path::new(EXTERNAL_DIRECTORY).join(format_short_digest(&digest)))
}

fn list_named_scripts(config: &FunctionConfig) -> Vec<PathBuf> {
    let mut scripts = Vec::new();
    for (index, argument) in config.command.iter().enumerate() {
        let matches = find_argument_paths(argument, |prefix, script| {
            let is_argument = prefix.is_empty() && !argument.contains(is_delimiter);
            let is_output = is_redirection(prefix);
            let path = config.directory.join(script);
            let prefix = format!("{} {prefix}", config.command[..index].join(" "));
            // The script may exist only on the nodes. In shell text, a missing file may be an output.
            let is_script = match path.is_file() {
                true => !is_output && is_script_file(config, &prefix, &path),
                false => is_argument && !path.exists() && has_script_extension(&path),
            };
            (is_script && is_external(config, &path)).then(|| script.to_owned())
        });
        scripts.extend(matches.into_iter().map(|(_, script)| script));
    }
    scripts
}

/// Lists the external scripts that `command` reaches through a variable, a directory or a relative path in shell text.
fn list_indirect_scripts(config: &FunctionConfig) -> Vec<PathBuf> {
    let mut scripts = Vec::new();
    let mut text = config.command.join(" ");
    // In this order, `$APP_MAIN` precedes `$APP`.
    for (name, value) in config.environment.iter().rev() {
        for reference in [format!("${{{name}}}"), format!("${name}")] {
            text = (text.replace(&format!("\"{reference}\""), value)).replace(&reference, value);
        }
    }
    let mut working_directory = config.directory.clone();
    let (mut previous_word, mut prefix) = ("", String::new());
    for part in text.split_inclusive(is_delimiter) {
        let word = part.trim_end_matches(is_delimiter);
        let mut path = working_directory.join(word);
        let has_moved = working_directory != config.directory;
        if word.is_empty() {
            prefix += part;
            continue;
        } else if DIRECTORY_CHANGE_WORDS.contains(&previous_word) && path.is_dir() {
            working_directory.clone_from(&path);
        } else if previous_word == "-m" && has_moved {
            path = working_directory.join(word.replace('.', "/"));
            path = match path.is_dir() {
                true => path.join("__main__.py"),
                false => path.with_extension("py"),
            };
        } else if path.is_dir() && follows_interpreter(config, &prefix) {
            path.push("__main__.py");
        }
        if path.is_file()
            && !is_redirection(&prefix)
            && is_script_file(config, &prefix, &path)
            && is_external(config, &path)
        {
            scripts.push(path);
        }
        previous_word = word;
        prefix += part;
    }
    scripts
}

/// Returns whether the path after the shell text `prefix` is an output.
fn is_redirection(prefix: &str) -> bool {
    prefix.trim_end_matches([' ', '"', '\'']).ends_with('>')
}

pub(crate) fn has_script_extension(path: &Path) -> bool {
    (SCRIPT_EXTENSIONS.iter()).any(|name| path.extension() == Some(name.as_ref()))
}

/// `prefix` is the text of the command before `path`.
pub(crate) fn is_script_file(config: &FunctionConfig, prefix: &str, path: &Path) -> bool {
    let mut header = Vec::new();
    let _ = File::open(path).and_then(|file| file.take(4).read_to_end(&mut header));
    has_script_extension(path)
        || header.starts_with(b"#!")
        || (follows_interpreter(config, prefix) && header != b"\x7fELF")
}

pub(crate) fn follows_interpreter(config: &FunctionConfig, prefix: &str) -> bool {
    let mut words =
        prefix.split(|character: char| character.is_whitespace() || "\"';&|(".contains(character));
    words
        .rfind(|word| !word.is_empty() && !word.starts_with('-'))
        .is_some_and(|word| {
            is_interpreter(config, word)
                || (INTERPRETER_NAMES.iter()).any(|name| Path::new(word).ends_with(name))
        })
}

/// Returns whether `path` belongs to neither the function's directory nor the host's software.
fn is_external(config: &FunctionConfig, path: &Path) -> bool {
    let resolved = path.canonicalize().unwrap_or_else(|_| path.into());
    make_relative(&config.directory, path).is_none()
        && !is_launcher(config, path)
        && !is_system_path(&resolved)
}

pub(crate) fn is_system_path(canonical_path: &Path) -> bool {
    (SYSTEM_DIRECTORIES.iter()).any(|directory| canonical_path.starts_with(directory))
}

/// Returns whether `path` is an interpreter's wrapper, or a command that a runtime's installer has written.
fn is_launcher(config: &FunctionConfig, path: &Path) -> bool {
    let is_installed = path.parent().is_some_and(|parent| {
        (LAUNCHER_DIRECTORY_NAMES.iter()).any(|name| parent.ends_with(name))
            && (RUNTIME_MARKERS.iter()).any(|name| parent.with_file_name(name).exists())
    });
    (is_installed && !has_script_extension(path))
        || is_interpreter(config, &path.to_string_lossy())
        || INTERPRETER_NAMES.iter().any(|name| path.ends_with(name))
}
