//! Carries a function's variables past its reaper, which runs outside the sandbox. Under their own
//! names, they would control the reaper's dynamic loader and libraries.

use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

const DEFERRED_PREFIX: &str = "NEARFIELD_DEFERRED_";

/// Renames every variable that has been set on `reaper_command`. Removed variables stay removed.
pub(super) fn defer_variables(reaper_command: &mut Command) {
    let changes = (reaper_command.get_envs())
        .map(|(name, value)| (name.to_owned(), value.map(OsStr::to_owned)));
    let changes = Vec::from_iter(changes);
    reaper_command.env_clear().envs(env::vars_os());
    for (name, value) in changes {
        match value {
            Some(value) => {
                let name = OsString::from_iter([DEFERRED_PREFIX.into(), name]);
                reaper_command.env(name, value)
            }
            None => reaper_command.env_remove(name),
        };
    }
}

/// Gives `function_command` this process's deferred variables under their own names.
pub(super) fn restore_variables(function_command: &mut Command) {
    for (deferred_name, value) in env::vars_os() {
        if let Some(name) = (deferred_name.as_bytes()).strip_prefix(DEFERRED_PREFIX.as_bytes()) {
            function_command
                .env_remove(&deferred_name)
                .env(OsStr::from_bytes(name), value);
        }
    }
}
