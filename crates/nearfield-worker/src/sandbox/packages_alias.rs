//! Gives the node's packages a second path in a namespace, which has no directory of the project above it.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::namespace::{bind_path, mount_empty_directory};
use super::open_path;

/// A user namespace cannot add an entry to `/`. Only root can write to the ancestors of these directories,
/// and most hosts have one that is empty.
const MOUNT_POINTS: [&str; 3] = ["/var/empty", "/var/opt", "/usr/games"];
/// It holds only the statistics of file systems. Deno needs `--allow-all` to read below `/proc`.
const FALLBACK_MOUNT_POINT: &str = "/proc/fs";
const ALIAS_NAME: &str = "nearfield";

pub(crate) struct PackagesAlias {
    directory: PathBuf,
    alias: PathBuf,
}

impl PackagesAlias {
    /// Mounts `directory` again, and moves the working directory there. The calling process must be in
    /// the function's namespaces. Returns `None` if the host has no mount point for it.
    pub(super) fn mount(directory: &Path) -> Result<Option<Self>> {
        let is_empty =
            |path: &&str| fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none());
        let mount_point = MOUNT_POINTS.into_iter().find(is_empty);
        let mount_point = Path::new(mount_point.unwrap_or(FALLBACK_MOUNT_POINT));
        if !mount_point.is_dir() {
            return Ok(None);
        }
        let alias = mount_point.join(ALIAS_NAME);
        let working_directory = std::env::current_dir()?;
        mount_empty_directory(mount_point)?;
        bind_path(&open_path(directory)?, &alias)?;
        if let Ok(relative) = working_directory.strip_prefix(directory.canonicalize()?) {
            std::env::set_current_dir(alias.join(relative))?;
        }
        Ok(Some(Self {
            directory: directory.join(""),
            alias,
        }))
    }

    /// Returns `command` with the alias in its arguments and in the variables that have been set on it.
    pub fn apply_to(&self, command: &Command) -> Command {
        let mut aliased = Command::new(self.replace_directory(command.get_program()));
        aliased.args(command.get_args().map(|text| self.replace_directory(text)));
        for (name, value) in command.get_envs() {
            match value {
                Some(value) => aliased.env(name, self.replace_directory(value)),
                None => aliased.env_remove(name),
            };
        }
        aliased
    }

    fn replace_directory(&self, text: &OsStr) -> OsString {
        let directory = self.directory.as_os_str().as_bytes();
        let (mut output, mut rest) = (Vec::new(), text.as_bytes());
        while let Some(index) = memchr::memmem::find(rest, directory) {
            output.extend([&rest[..index], self.alias.as_os_str().as_bytes(), b"/"].concat());
            rest = &rest[index + directory.len()..];
        }
        OsString::from_vec([&output, rest].concat())
    }
}
