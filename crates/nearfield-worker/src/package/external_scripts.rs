//! Finds scripts that `command` names outside the function's directory, where no version can pin them.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use nearfield_membership::function::FunctionConfig;

use crate::package::PackageError;
use crate::package::path_references::{find_paths, is_delimiter, make_relative};
use crate::package::requirements::is_interpreter;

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
/// Package managers install a runtime's launcher scripts, without an extension, in such directories.
const LAUNCHER_DIRECTORY_NAMES: [&str; 4] = ["bin", "condabin", "sbin", "shims"];

/// Fails if an edit to a script outside `config.directory` could change the version's results.
pub(crate) fn check_external_scripts(config: &FunctionConfig) -> Result<(), PackageError> {
    for (index, argument) in config.command.iter().enumerate() {
        let find_script = |prefix: &str, path: &Path| {
            let is_argument = path == Path::new(argument) && !argument.contains(is_delimiter);
            let path = config.directory.join(path);
            let prefix = format!("{} {prefix}", config.command[..index].join(" "));
            // The script may exist only on the nodes. In shell text, a missing file may be an output.
            let is_script = match path.is_file() {
                true => is_script_file(config, &prefix, &path),
                false => is_argument && !path.exists() && has_script_extension(&path),
            };
            (is_script && is_external(config, &path)).then_some(path)
        };
        let embedded = find_paths(argument, find_script).into_iter();
        if let Some(path) =
            (embedded.map(|(_, path)| path).next()).or_else(|| find_script("", Path::new(argument)))
        {
            return Err(PackageError::Invalid(format!(
                "`command` names the script {}, which is outside the function's directory {} and cannot be \
                 pinned; move it there, or set `directory` to one that contains it",
                path.display(),
                config.directory.display()
            )));
        }
    }
    Ok(())
}

pub(crate) fn has_script_extension(path: &Path) -> bool {
    (SCRIPT_EXTENSIONS.iter()).any(|name| path.extension() == Some(name.as_ref()))
}

/// `prefix` is the text of the command before `path`.
fn is_script_file(config: &FunctionConfig, prefix: &str, path: &Path) -> bool {
    let mut header = Vec::new();
    let _ = File::open(path).and_then(|file| file.take(4).read_to_end(&mut header));
    let mut words =
        prefix.split(|character: char| character.is_whitespace() || "\"';&|(".contains(character));
    let follows_interpreter = words
        .rfind(|word| !word.is_empty() && !word.starts_with('-'))
        .is_some_and(|word| {
            is_interpreter(config, word)
                || (INTERPRETER_NAMES.iter()).any(|name| Path::new(word).ends_with(name))
        });
    has_script_extension(path)
        || header.starts_with(b"#!")
        || (follows_interpreter && header != b"\x7fELF")
}

/// Returns whether `path` belongs to neither the function's directory nor the host's software.
fn is_external(config: &FunctionConfig, path: &Path) -> bool {
    let resolved = path.canonicalize().unwrap_or_else(|_| path.into());
    let is_launcher = !has_script_extension(path)
        && (path.parent()).is_some_and(|parent| {
            (LAUNCHER_DIRECTORY_NAMES.iter()).any(|name| parent.ends_with(name))
        });
    make_relative(&config.directory, path).is_none()
        && !is_launcher
        && !(SYSTEM_DIRECTORIES.iter()).any(|directory| resolved.starts_with(directory))
}
