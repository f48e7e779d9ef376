//! Refuses changes to the mode of protected paths, and to their extended attributes, which include
//! ACLs. Landlock can restrict neither.
//!
//! The kernel would resolve a path again after a check. So the reaper opens the file, checks that
//! descriptor, and makes the change itself.

use std::ffi::{CStr, CString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nix::errno::Errno;
use nix::fcntl::{AtFlags, OFlag, open, openat, readlinkat};
use nix::libc::{self, c_int, c_long, seccomp_notif};
use nix::sys::stat::{Mode, fstat, fstatat};
use nix::sys::statfs::{PROC_SUPER_MAGIC, fstatfs};
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

use super::{Sandbox, resolve_paths};

/// These have one number on every architecture, and the `libc` crate lacks them on some.
const SYS_FCHMODAT2: c_long = 452;
const SYS_SETXATTRAT: c_long = 463;
const SYS_REMOVEXATTRAT: c_long = 466;
const MAX_ATTRIBUTE_BYTES: u64 = 65536;
/// The kernel's limit for one path.
const MAX_FOLLOWED_LINKS: u32 = 40;
const OPEN_FLAGS: OFlag = OFlag::O_PATH.union(OFlag::O_CLOEXEC);

pub(crate) struct ModeGuard {
    protected_paths: Vec<PathBuf>,
    writable_directories: Vec<PathBuf>,
}

enum Change {
    SetMode(u64),
    SetAttribute {
        name: CString,
        value: Vec<u8>,
        flags: u64,
    },
    RemoveAttribute(CString),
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
        libc::SYS_removexattr,
        libc::SYS_lremovexattr,
        libc::SYS_fremovexattr,
    ];
    /// These can also change an attribute. Their users must already expect a kernel without them.
    pub const REFUSED_CALLS: &[c_long] =
        &[libc::SYS_io_uring_setup, SYS_SETXATTRAT, SYS_REMOVEXATTRAT];
    /// The numbers of both lists for a 32-bit x86 or Arm program.
    pub const REFUSED_32_BIT_CALLS: &[c_long] = &[
        15,
        94,
        if cfg!(target_arch = "x86_64") {
            306
        } else {
            333
        },
        226,
        227,
        228,
        235,
        236,
        237,
        libc::SYS_io_uring_setup,
        SYS_FCHMODAT2,
        SYS_SETXATTRAT,
        SYS_REMOVEXATTRAT,
    ];

    pub fn new(sandbox: &Sandbox) -> Self {
        Self {
            protected_paths: sandbox.list_protected_paths(),
            writable_directories: resolve_paths(&sandbox.writable_directories),
        }
    }

    /// Makes a suspended call of [`Self::SYSTEM_CALLS`] for its caller. For a protected file, it fails as
    /// the other mechanism's read-only mounts do. `bypass_key` exempts a call from the seccomp filter.
    pub fn perform_call(&self, call: &seccomp_notif, bypass_key: u64) -> nix::Result<()> {
        let caller = Caller::open(call.pid)?;
        let (target, change) = caller.decode_call(call)?;
        run_without_capabilities(|| {
            let file = caller.open_target(&target)?;
            let link = format!("/proc/self/fd/{}", file.as_raw_fd());
            match fs::read_link(&link).map_err(convert_error) {
                Ok(path) if self.is_protected(&path) => return Err(Errno::EROFS),
                // A node creates no path beyond `PATH_MAX`, and a function cannot move a protected file.
                Ok(_) | Err(Errno::ENAMETOOLONG) => {}
                Err(error) => return Err(error),
            }
            // Kernels before 6.6 would change a link's own mode.
            if matches!(change, Change::SetMode(_))
                && fs::metadata(&link).is_ok_and(|metadata| metadata.is_symlink())
            {
                return Err(Errno::EOPNOTSUPP);
            }
            change.apply_to(&CString::new(link).expect("it has no NUL"), bypass_key)
        })
    }

    fn is_protected(&self, path: &Path) -> bool {
        let contains_path = |directory: &PathBuf| path.starts_with(directory);
        self.protected_paths.iter().any(contains_path)
            && !self.writable_directories.iter().any(contains_path)
    }
}

impl Change {
    fn apply_to(&self, path: &CStr, bypass_key: u64) -> nix::Result<()> {
        let path = path.as_ptr() as u64;
        let (number, [first, second, third, fourth, fifth]) = match self {
            Self::SetMode(mode) => (
                libc::SYS_fchmodat,
                [libc::AT_FDCWD as u64, path, *mode, 0, 0],
            ),
            Self::SetAttribute { name, value, flags } => {
                let (address, length) = (value.as_ptr() as u64, value.len() as u64);
                (
                    libc::SYS_setxattr,
                    [path, name.as_ptr() as u64, address, length, *flags],
                )
            }
            Self::RemoveAttribute(name) => {
                (libc::SYS_removexattr, [path, name.as_ptr() as u64, 0, 0, 0])
            }
        };
        // SAFETY: each call only reads its strings and its value, which outlive it.
        let result =
            unsafe { libc::syscall(number, first, second, third, fourth, fifth, bypass_key) };
        Errno::result(result).map(drop)
    }
}

/// The file that a call names, in the terms of `fchmodat2`.
struct Target {
    descriptor: c_int,
    path: Vec<u8>,
    flags: c_int,
}

/// The thread that has made a suspended call.
struct Caller {
    process_directory: PathBuf,
    memory: File,
}

impl Caller {
    fn open(thread_id: u32) -> nix::Result<Self> {
        let process_directory = PathBuf::from(format!("/proc/{thread_id}"));
        Ok(Self {
            memory: File::open(process_directory.join("mem")).map_err(|_| Errno::EPERM)?,
            process_directory,
        })
    }

    fn decode_call(&self, call: &seccomp_notif) -> nix::Result<(Target, Change)> {
        let (number, arguments) = (c_long::from(call.data.nr), call.data.args);
        let [first, second, third, fourth, fifth, _] = arguments;
        let (descriptor, path_address, flags) = match number {
            libc::SYS_fchmod | libc::SYS_fsetxattr | libc::SYS_fremovexattr => match first as c_int
            {
                ..0 => return Err(Errno::EBADF),
                descriptor => (descriptor, None, libc::AT_EMPTY_PATH),
            },
            libc::SYS_fchmodat => (first as c_int, Some(second), 0),
            SYS_FCHMODAT2 => (first as c_int, Some(second), fourth as c_int),
            libc::SYS_lsetxattr | libc::SYS_lremovexattr => {
                (libc::AT_FDCWD, Some(first), libc::AT_SYMLINK_NOFOLLOW)
            }
            _ => (libc::AT_FDCWD, Some(first), 0),
        };
        let change = match number {
            libc::SYS_fchmodat | SYS_FCHMODAT2 => Change::SetMode(third),
            libc::SYS_setxattr | libc::SYS_lsetxattr | libc::SYS_fsetxattr => {
                Change::SetAttribute {
                    name: self.read_string(second)?,
                    value: self.read_value(third, fourth)?,
                    flags: fifth,
                }
            }
            libc::SYS_removexattr | libc::SYS_lremovexattr | libc::SYS_fremovexattr => {
                Change::RemoveAttribute(self.read_string(second)?)
            }
            _ => Change::SetMode(second),
        };
        let path = path_address.map(|address| self.read_string(address));
        let path = path.transpose()?.unwrap_or_default().into_bytes();
        Ok((
            Target {
                descriptor,
                path,
                flags,
            },
            change,
        ))
    }

    fn open_target(
        &self,
        Target {
            descriptor,
            path,
            flags,
        }: &Target,
    ) -> nix::Result<OwnedFd> {
        if path.is_empty() && flags & libc::AT_EMPTY_PATH == 0 {
            return Err(Errno::ENOENT);
        }
        let base = match *descriptor {
            _ if path.starts_with(b"/") => "/".into(),
            libc::AT_FDCWD => self.process_directory.join("cwd"),
            _ => self.process_directory.join(format!("fd/{descriptor}")),
        };
        let base = match open(&base, OPEN_FLAGS, Mode::empty()) {
            Err(Errno::ENOENT) => return Err(Errno::EBADF),
            outcome => outcome?,
        };
        match path.is_empty() {
            true => Ok(base),
            false => self.resolve_path(base, path, flags & libc::AT_SYMLINK_NOFOLLOW == 0, &mut 0),
        }
    }

    /// Opens `path` from `file`, one component at a time. The kernel would take `/proc/self` for the reaper,
    /// and `/dev/stdout`, the C library's `lchmod` and a function's own links lead there.
    fn resolve_path(
        &self,
        mut file: OwnedFd,
        path: &[u8],
        follows_last_link: bool,
        link_count: &mut u32,
    ) -> nix::Result<OwnedFd> {
        if path.starts_with(b"/") {
            file = open("/", OPEN_FLAGS, Mode::empty())?;
        }
        let has_type = |file: &OwnedFd, kind| Ok(fstat(file)?.st_mode & libc::S_IFMT == kind);
        let mut names = path.split(|&byte| byte == b'/').peekable();
        while let Some(name) = names.next() {
            if name.is_empty() {
                match has_type(&file, libc::S_IFDIR)? {
                    true => continue,
                    false => return Err(Errno::ENOTDIR),
                }
            }
            let entry = openat(&file, name, OPEN_FLAGS | OFlag::O_NOFOLLOW, Mode::empty())?;
            let follows_link = follows_last_link || names.peek().is_some();
            file = match follows_link && has_type(&entry, libc::S_IFLNK)? {
                true => self.follow_link(file, name, link_count)?,
                false => entry,
            };
        }
        Ok(file)
    }

    fn follow_link(
        &self,
        directory: OwnedFd,
        name: &[u8],
        link_count: &mut u32,
    ) -> nix::Result<OwnedFd> {
        *link_count += 1;
        if *link_count > MAX_FOLLOWED_LINKS {
            return Err(Errno::ELOOP);
        }
        if fstatfs(&directory)?.filesystem_type() == PROC_SUPER_MAGIC {
            return match name {
                b"self" | b"thread-self" => {
                    open(&self.process_directory, OPEN_FLAGS, Mode::empty())
                }
                // A link such as `fd/1` refers to a file, whatever its text is.
                _ => openat(&directory, name, OPEN_FLAGS, Mode::empty()),
            };
        }
        // This applies `fs.protected_symlinks` and the mount option `nosymfollow`.
        if let Err(error @ (Errno::EACCES | Errno::ELOOP)) =
            fstatat(&directory, name, AtFlags::empty())
        {
            return Err(error);
        }
        let target = readlinkat(&directory, name)?;
        self.resolve_path(directory, target.as_bytes(), true, link_count)
    }

    fn read_string(&self, address: u64) -> nix::Result<CString> {
        let mut buffer = [0; libc::PATH_MAX as usize];
        let length = (self.memory.read_at(&mut buffer, address)).map_err(|_| Errno::EFAULT)?;
        let text = CStr::from_bytes_until_nul(&buffer[..length]);
        Ok(text.map_err(|_| Errno::ENAMETOOLONG)?.into())
    }

    fn read_value(&self, address: u64, length: u64) -> nix::Result<Vec<u8>> {
        if length > MAX_ATTRIBUTE_BYTES {
            return Err(Errno::E2BIG);
        }
        let mut value = vec![0; length as usize];
        (self.memory.read_exact_at(&mut value, address)).map_err(|_| Errno::EFAULT)?;
        Ok(value)
    }
}

/// The reaper of a root node has the capabilities that its function has dropped.
fn run_without_capabilities(run: impl FnOnce() -> nix::Result<()>) -> nix::Result<()> {
    let convert = |error: rustix::io::Errno| convert_error(error.into());
    let original = capabilities(None).map_err(convert)?;
    let effective = CapabilitySet::empty();
    set_capabilities(
        None,
        CapabilitySets {
            effective,
            ..original
        },
    )
    .map_err(convert)?;
    let outcome = run();
    set_capabilities(None, original).map_err(convert)?;
    outcome
}

fn convert_error(error: io::Error) -> Errno {
    error.raw_os_error().map_or(Errno::EIO, Errno::from_raw)
}
