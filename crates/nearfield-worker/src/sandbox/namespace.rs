//! The sandbox as a user namespace and a mount namespace.

use std::fs::{self, File, OpenOptions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::sys::statvfs::{FsFlags, statvfs};
use nix::unistd::{getegid, geteuid};

use super::Sandbox;

const NO_PATH: Option<&str> = None;

pub(super) fn enter_namespace(sandbox: &Sandbox) -> Result<()> {
    let (user, group, directory) = (geteuid(), getegid(), std::env::current_dir()?);
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNS)
        .context("cannot create a user namespace")?;
    for (file, content) in [
        ("/proc/self/setgroups", "deny".into()),
        ("/proc/self/uid_map", format!("{user} {user} 1")),
        ("/proc/self/gid_map", format!("{group} {group} 1")),
    ] {
        fs::write(file, content).with_context(|| format!("cannot write {file}"))?;
    }

    // These are opened before a mount can cover them.
    let mut exposed_paths = Vec::new();
    for path in (sandbox.read_only_paths.iter()).chain(&sandbox.writable_directories) {
        let mut options = OpenOptions::new();
        let source = options
            .read(true)
            .custom_flags(nix::libc::O_PATH)
            .open(path);
        exposed_paths.push((path, source?));
    }
    for path in &sandbox.hidden_directories {
        let tmpfs = Some("tmpfs");
        mount(tmpfs, path, tmpfs, MsFlags::empty(), Some("mode=755"))
            .with_context(|| format!("cannot hide {}", path.display()))?;
    }
    for (path, source) in exposed_paths {
        bind_path(&source, path).with_context(|| format!("cannot mount {}", path.display()))?;
    }
    for path in (sandbox.hidden_directories.iter()).chain(&sandbox.read_only_paths) {
        remount_read_only(path)
            .with_context(|| format!("cannot make {} read-only", path.display()))?;
    }
    // The working directory still refers to what is under the mounts.
    std::env::set_current_dir(&directory)
        .with_context(|| format!("the sandbox hides the directory {}", directory.display()))
}

fn bind_path(source: &File, target: &Path) -> Result<()> {
    if source.metadata()?.is_dir() {
        fs::create_dir_all(target)?;
    } else if !target.exists() {
        fs::create_dir_all(target.parent().context("a file has a parent")?)?;
        File::create(target)?;
    }
    let source = format!("/proc/self/fd/{}", source.as_raw_fd());
    let flags = MsFlags::MS_BIND | MsFlags::MS_REC;
    Ok(mount(Some(&*source), target, NO_PATH, flags, NO_PATH)?)
}

fn remount_read_only(path: &Path) -> nix::Result<()> {
    // A user namespace may not clear these flags, which have the same values in both types.
    let locked_flags = FsFlags::ST_NOSUID | FsFlags::ST_NODEV | FsFlags::ST_NOEXEC;
    let flags = MsFlags::from_bits_truncate((statvfs(path)?.flags() & locked_flags).bits())
        | MsFlags::MS_REMOUNT
        | MsFlags::MS_BIND
        | MsFlags::MS_RDONLY;
    mount(NO_PATH, path, NO_PATH, flags, NO_PATH)
}
