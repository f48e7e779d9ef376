//! Simulates a full disk without root, by replacing four libc functions in this test executable.
//!
//! `statvfs` still reports free space, as it does under a quota or just before a disk fills.

use std::ffi::{c_int, c_void};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use nix::errno::Errno;
use nix::libc::{SYS_fallocate, SYS_fsync, SYS_pwrite64, SYS_write, syscall};
use tempfile::TempDir;

static FAULTS: Mutex<Vec<Fault>> = Mutex::new(Vec::new());

struct Fault {
    directory: PathBuf,
    errno: Errno,
    /// Negative once a call has failed.
    remaining_call_count: i64,
}

pub struct Disk(TempDir);

impl Disk {
    pub fn new() -> Self {
        Self(TempDir::new_in(fs::canonicalize("/dev/shm").unwrap()).unwrap())
    }

    pub fn get_path(&self) -> &Path {
        self.0.path()
    }

    /// Lets `call_count` calls that need space succeed, and fails the following ones with `errno`.
    pub fn fill_after(&self, call_count: i64, errno: Errno) {
        FAULTS.lock().unwrap().push(Fault {
            directory: self.get_path().to_owned(),
            errno,
            remaining_call_count: call_count,
        });
    }

    pub fn has_failed_call(&self) -> bool {
        let faults = FAULTS.lock().unwrap();
        (faults.iter())
            .any(|fault| fault.directory == self.get_path() && fault.remaining_call_count < 0)
    }

    pub fn free_space(&self) {
        let mut faults = FAULTS.lock().unwrap();
        faults.retain(|fault| fault.directory != self.get_path());
    }
}

/// Returns whether a call on `descriptor` must fail, and sets `errno` if so.
fn inject_fault(descriptor: c_int, is_sync: bool) -> bool {
    let path = fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let mut faults = FAULTS.lock().unwrap();
    let Some(fault) = faults
        .iter_mut()
        .find(|fault| path.starts_with(&fault.directory))
    else {
        return false;
    };
    fault.remaining_call_count -= 1;
    let (errno, call_count) = (fault.errno, fault.remaining_call_count);
    drop(faults);
    errno.set();
    // A sync can be the first call to fail. Later ones have nothing to allocate.
    call_count == -1 || (call_count < 0 && !is_sync)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, buffer: *const c_void, length: usize) -> isize {
    if inject_fault(descriptor, false) {
        return -1;
    }
    // SAFETY: the caller passes the arguments of `write`.
    unsafe { syscall(SYS_write, descriptor, buffer, length) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    buffer: *const c_void,
    length: usize,
    offset: i64,
) -> isize {
    let extends_file = fs::metadata(format!("/proc/self/fd/{descriptor}"))
        .is_ok_and(|file| offset as u64 + length as u64 > file.len());
    if extends_file && inject_fault(descriptor, false) {
        return -1;
    }
    // SAFETY: the caller passes the arguments of `pwrite64`.
    unsafe { syscall(SYS_pwrite64, descriptor, buffer, length, offset) as isize }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    if inject_fault(descriptor, true) {
        return -1;
    }
    // SAFETY: the call takes no pointer.
    unsafe { syscall(SYS_fsync, descriptor) as c_int }
}

#[unsafe(no_mangle)]
extern "C" fn posix_fallocate(descriptor: c_int, offset: i64, length: i64) -> c_int {
    if inject_fault(descriptor, false) {
        return Errno::last_raw();
    }
    // SAFETY: the call takes no pointer.
    let result = unsafe { syscall(SYS_fallocate, descriptor, 0, offset, length) };
    if result == 0 { 0 } else { Errno::last_raw() }
}
