//! Notices when a process under Landlock has lost the files in which it looks up hosts and users.
//!
//! If `/etc` has a hidden path below it, each of its files has a rule, which a replacement lacks. A
//! lookup then fails as if the name did not exist.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::{Sandbox, resolve_paths};
use crate::ExecutionResult;

const DIRECTORY: &str = "/etc";
/// The C library reads these again during a process's life.
const PATHS: [&str; 5] = [
    "/etc/hosts",
    "/etc/resolv.conf",
    "/etc/nsswitch.conf",
    "/etc/passwd",
    "/etc/group",
];

/// The inode numbers of [`PATHS`] at a process's start, unless it could read their replacements.
#[derive(Clone, Copy, Default)]
pub(crate) struct LookupFiles(Option<[Option<u64>; PATHS.len()]>);

impl LookupFiles {
    pub const REPLACEMENT_REASON: &str =
        "a file of hosts, name servers or users in /etc was replaced";

    /// Must precede the process's entry into `sandbox`, which uses Landlock.
    pub fn record(sandbox: &Sandbox) -> Self {
        let hidden_paths = resolve_paths(&sandbox.hidden_paths);
        let has_rules = hidden_paths.iter().any(|path| path.starts_with(DIRECTORY));
        Self(has_rules.then(read_inode_numbers))
    }

    /// The rules keep these files in the kernel's cache, so this does not wait for the disk.
    pub fn is_outdated(self) -> bool {
        self.0
            .is_some_and(|numbers| numbers != read_inode_numbers())
    }

    /// Keeps an error that a failed lookup may have caused from being saved.
    pub fn classify_result(self, execution_result: ExecutionResult) -> ExecutionResult {
        match execution_result {
            ExecutionResult::Error(message) if self.is_outdated() => {
                ExecutionResult::Transient(message)
            }
            execution_result => execution_result,
        }
    }
}

fn read_inode_numbers() -> [Option<u64>; PATHS.len()] {
    PATHS.map(|path| Some(Path::new(path).symlink_metadata().ok()?.ino()))
}
