//! The soft limit on open files. A node raises its own, and its functions get the one that it started with.
//!
//! Some programs close every descriptor up to the limit, or rely on it to keep them in range of `select`.

use std::io;
use std::sync::OnceLock;

use nix::sys::resource::{Resource, getrlimit, setrlimit};

static ORIGINAL_LIMIT: OnceLock<u64> = OnceLock::new();

/// Raises the limit to its hard limit, and returns it.
pub fn raise_file_limit() -> io::Result<u64> {
    let (soft_limit, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    ORIGINAL_LIMIT.get_or_init(|| soft_limit);
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    Ok(hard_limit)
}

/// Undoes [`raise_file_limit`]. It is async-signal-safe.
pub fn restore_file_limit() -> io::Result<()> {
    get_original_limit().map_or(Ok(()), set_soft_limit)
}

/// Returns `None` if this process has not raised its limit.
pub(crate) fn get_original_limit() -> Option<u64> {
    ORIGINAL_LIMIT.get().copied()
}

pub(crate) fn set_soft_limit(soft_limit: u64) -> io::Result<()> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(
        Resource::RLIMIT_NOFILE,
        soft_limit.min(hard_limit),
        hard_limit,
    )?)
}
