//! Replaces the libc functions with which the store writes, in this test executable only.

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use nix::errno::Errno;
use nix::libc::{self, syscall};

use crate::disk::{Call, intercept_call};

/// Makes `call` on `descriptor` through the simulated disk, and sets `errno` if it fails.
fn intercept_descriptor(descriptor: c_int, call: Call, perform: impl FnOnce() -> i64) -> i64 {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&link).unwrap_or_default();
    intercept_call(&path, &link, call, perform)
}

/// # Safety
///
/// `buffer` must point to `length` readable bytes.
unsafe fn describe_write<'a>(
    descriptor: c_int,
    buffer: *const c_void,
    length: usize,
    offset: i64,
) -> Call<'a> {
    Call::Write {
        offset: offset as usize,
        // SAFETY: the caller guarantees the buffer.
        bytes: unsafe { std::slice::from_raw_parts(buffer.cast(), length) },
        // SAFETY: the call takes no pointer.
        is_synced: unsafe { libc::fcntl(descriptor, libc::F_GETFL) } & libc::O_DSYNC != 0,
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, buffer: *const c_void, length: usize) -> isize {
    // SAFETY: the caller passes the arguments of `write`.
    unsafe {
        let offset = libc::lseek(descriptor, 0, libc::SEEK_CUR);
        let call = describe_write(descriptor, buffer, length, offset);
        intercept_descriptor(descriptor, call, || {
            syscall(libc::SYS_write, descriptor, buffer, length)
        }) as isize
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    buffer: *const c_void,
    length: usize,
    offset: i64,
) -> isize {
    // SAFETY: the caller passes the arguments of `pwrite64`.
    unsafe {
        let call = describe_write(descriptor, buffer, length, offset);
        intercept_descriptor(descriptor, call, || {
            syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset)
        }) as isize
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(
    descriptor: c_int,
    buffer: *mut c_void,
    length: usize,
    offset: i64,
) -> isize {
    let call = Call::Read {
        range: offset as usize..offset as usize + length,
        // SAFETY: the call takes no pointer.
        is_direct: unsafe { libc::fcntl(descriptor, libc::F_GETFL) } & libc::O_DIRECT != 0,
    };
    // SAFETY: the caller passes the arguments of `pread64`.
    let perform = || unsafe { syscall(libc::SYS_pread64, descriptor, buffer, length, offset) };
    intercept_descriptor(descriptor, call, perform) as isize
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    // SAFETY: the call takes no pointer.
    let perform = || unsafe { syscall(libc::SYS_fsync, descriptor) };
    intercept_descriptor(descriptor, Call::Sync, perform) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn posix_fallocate(descriptor: c_int, offset: i64, length: i64) -> c_int {
    let call = Call::Allocate((offset + length) as usize);
    // SAFETY: the call takes no pointer.
    let perform = || unsafe { syscall(libc::SYS_fallocate, descriptor, 0, offset, length) };
    match intercept_descriptor(descriptor, call, perform) {
        0 => 0,
        _ => Errno::last_raw(),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ioctl(
    descriptor: c_int,
    request: libc::Ioctl,
    argument: *mut c_void,
) -> c_int {
    const FS_NOCOW_FL: c_int = 0x0080_0000;
    // SAFETY: the caller passes the arguments of `ioctl`. Both requests for flags take an `int`.
    unsafe {
        match request {
            // tmpfs has no attributes before Linux 6.0.
            libc::FS_IOC_GETFLAGS => {
                *argument.cast::<c_int>() = 0;
                0
            }
            libc::FS_IOC_SETFLAGS if *argument.cast::<c_int>() & FS_NOCOW_FL != 0 => {
                intercept_descriptor(descriptor, Call::DisableCopyOnWrite, || 0) as c_int
            }
            _ => syscall(libc::SYS_ioctl, descriptor, request, argument) as c_int,
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(name: *const c_char) -> c_int {
    // SAFETY: the caller passes the argument of `unlink`.
    unsafe {
        let path = Path::new(OsStr::from_bytes(CStr::from_ptr(name).to_bytes()));
        let directory = path.parent().unwrap_or(path);
        intercept_call(path, directory, Call::Unlink, || {
            syscall(libc::SYS_unlinkat, libc::AT_FDCWD, name, 0)
        }) as c_int
    }
}
