//! Gives the node's packages a second path in a namespace, which has no directory of the project above it.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::namespace::{bind_path, mount_empty_directory};
use super::open_path;

/// A user namespace cannot add an entry to `/`. No user can write to the ancestors of this directory,
/// and it holds only the statistics of file systems.
const MOUNT_POINT: &str = "/proc/fs";
const ALIAS: &str = "/proc/fs/nearfield";

pub(crate) struct PackagesAlias {
    directory: PathBuf,
}

impl PackagesAlias {
    /// Mounts `directory` again, and moves the working directory there. The calling process must be in
    /// the function's namespaces. Returns `None` on a kernel that only emulates `/proc`.
    pub(super) fn mount(directory: &Path) -> Result<Option<Self>> {
        if !Path::new(MOUNT_POINT).is_dir() {
            return Ok(None);
        }
        let working_directory = std::env::current_dir()?;
        mount_empty_directory(MOUNT_POINT.as_ref())?;
        bind_path(&open_path(directory)?, ALIAS.as_ref())?;
        if let Ok(relative) = working_directory.strip_prefix(directory.canonicalize()?) {
            std::env::set_current_dir(Path::new(ALIAS).join(relative))?;
        }
        Ok(Some(Self {
            directory: directory.join(""),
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
            output.extend([&rest[..index], ALIAS.as_bytes(), b"/"].concat());
            rest = &rest[index + directory.len()..];
        }
        OsString::from_vec([&output, rest].concat())
    }
}
