//! Keeps a process from using other bytes than its pinned ones at the paths of their originals.

use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use tokio::process::Command;

use crate::sandbox::{Sandbox, UneditedOriginals};

const TEMPORARY_DIRECTORY_VARIABLE: &str = "TMPDIR";
const BYTECODE_PREFIX_VARIABLE: &str = "PYTHONPYCACHEPREFIX";

/// Gives each version its own subdirectory of Python's bytecode prefix, if `command` has one. All versions'
/// sources appear at one path, and Python tells them apart only by size and the second of their modification.
pub(super) fn separate_bytecode_prefix(sandbox: &Sandbox, command: &mut Command) {
    if let Some(prefix) = find_variable(command, BYTECODE_PREFIX_VARIABLE)
        && let Some(name) = (sandbox.redirections_file.as_deref()).and_then(Path::file_stem)
    {
        command.env(BYTECODE_PREFIX_VARIABLE, Path::new(&prefix).join(name));
    }
}

/// Under Landlock, adapts the variables of `command` to the denied originals, and returns the others.
pub(super) async fn deny_originals(
    sandbox: &mut Sandbox,
    command: &mut Command,
    home_directory: &Path,
) -> Result<UneditedOriginals, String> {
    let temporary_directory = find_variable(command, TEMPORARY_DIRECTORY_VARIABLE)
        .map_or_else(env::temp_dir, PathBuf::from);
    let (mut updated, fallback_directory) = (sandbox.clone(), home_directory.join("tmp"));
    let task = tokio::task::spawn_blocking(move || {
        let originals = updated.allow_unedited_originals()?;
        // New files are unreadable in each directory above a denied path.
        let needs_fallback = updated.redirections.has_path_below(&temporary_directory);
        if needs_fallback {
            std::fs::create_dir_all(&fallback_directory)?;
        }
        anyhow::Ok((
            updated,
            originals,
            needs_fallback.then_some(fallback_directory),
        ))
    });
    let (updated, originals, fallback_directory) = (task.await)
        .expect("the comparison does not panic")
        .map_err(|error| format!("{error:#}"))?;
    *sandbox = updated;
    if let Some(directory) = fallback_directory {
        command.env(TEMPORARY_DIRECTORY_VARIABLE, directory);
    }
    Ok(originals)
}

/// Returns the value that the process of `command` would get, unless it is empty.
fn find_variable(command: &Command, name: &str) -> Option<OsString> {
    let change = command.as_std().get_envs().find(|entry| entry.0 == name);
    let value = change.map_or_else(|| env::var_os(name), |entry| entry.1.map(Into::into));
    value.filter(|value| !value.is_empty())
}
