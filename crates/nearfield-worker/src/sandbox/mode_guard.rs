//! Refuses changes to the mode of protected paths, and to their extended attributes, which include
//! ACLs. Landlock can restrict neither.
//!
//! The kernel resolves the path again after this check, so a function that changes it from another
//! thread gets through. Landlock still denies reads and writes whatever a file's mode is.

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nix::errno::Errno;
use nix::libc::{self, c_int, c_long, seccomp_notif};

use super::{Sandbox, resolve_paths};

/// These have one number on every architecture, and the `libc` crate lacks them on some.
const SYS_FCHMODAT2: c_long = 452;
const SYS_SETXATTRAT: c_long = 463;
const SYS_REMOVEXATTRAT: c_long = 466;
/// Links whose target depends on the process, and that target within `/proc/PID`.
const PROCESS_LINKS: [(&str, &str); 3] = [
    ("/proc/self", ""),
    ("/proc/thread-self", ""),
    ("/dev/fd", "fd"),
];

pub(crate) struct ModeGuard {
    protected_paths: Vec<PathBuf>,
    writable_directories: Vec<PathBuf>,
}

impl ModeGuard {
    pub const SYSTEM_CALLS: &[c_long] = &[
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod,
        libc::SYS_fchmod,
        libc::SYS_fchmodat,
        SYS_FCHMODAT2,
        libc::SYS_setxattr,
        libc::SYS_lsetxattr,
        libc::SYS_fsetxattr,
        SYS_SETXATTRAT,
        libc::SYS_removexattr,
        libc::SYS_lremovexattr,
        libc::SYS_fremovexattr,
        SYS_REMOVEXATTRAT,
    ];

    pub fn new(sandbox: &Sandbox) -> Self {
        Self {
            protected_paths: sandbox.list_protected_paths(),
            writable_directories: resolve_paths(&sandbox.writable_directories),
        }
    }

    /// Fails as the other mechanism's read-only mounts do. A call whose path cannot be resolved is
    /// left to the kernel, which has the right error for it.
    pub fn check_call(&self, call: &seccomp_notif) -> nix::Result<()> {
        let is_protected = resolve_target(call).is_some_and(|path| {
            let contains_path = |directory: &PathBuf| path.starts_with(directory);
            self.protected_paths.iter().any(contains_path)
                && !self.writable_directories.iter().any(contains_path)
        });
        match is_protected {
            true => Err(Errno::EROFS),
            false => Ok(()),
        }
    }
}

fn resolve_target(call: &seccomp_notif) -> Option<PathBuf> {
    let process_directory = PathBuf::from(format!("/proc/{}", call.pid));
    let read_path = |address| read_path_argument(&process_directory, address);
    let [first, second, ..] = call.data.args;
    let (descriptor, path) = match c_long::from(call.data.nr) {
        libc::SYS_fchmod | libc::SYS_fsetxattr | libc::SYS_fremovexattr => {
            (first as c_int, PathBuf::new())
        }
        libc::SYS_fchmodat | SYS_FCHMODAT2 | SYS_SETXATTRAT | SYS_REMOVEXATTRAT => {
            (first as c_int, read_path(second)?)
        }
        _ => (libc::AT_FDCWD, read_path(first)?),
    };
    let base = match descriptor {
        libc::AT_FDCWD => process_directory.join("cwd"),
        _ => process_directory.join(format!("fd/{descriptor}")),
    };
    // The C library implements `lchmod` with `/proc/self/fd`.
    let own_path = PROCESS_LINKS.iter().find_map(|(link, target)| {
        let suffix = path.strip_prefix(link).ok()?;
        Some(process_directory.join(target).join(suffix))
    });
    let path = own_path.unwrap_or(path);
    // `components` drops the slash that joining an empty path adds.
    base.join(path).components().as_path().canonicalize().ok()
}

fn read_path_argument(process_directory: &Path, address: u64) -> Option<PathBuf> {
    let mut buffer = [0; libc::PATH_MAX as usize];
    let memory = File::open(process_directory.join("mem")).ok()?;
    let length = memory.read_at(&mut buffer, address).ok()?;
    let text = CStr::from_bytes_until_nul(&buffer[..length]).ok()?;
    Some(OsStr::from_bytes(text.to_bytes()).into())
}
