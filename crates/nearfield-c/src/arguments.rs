//! Checks the pointers that C passes. Each must be null, or valid for its type and the lifetime.

use std::ffi::{CStr, OsStr, c_char, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::error::{Error, ErrorObject, convert_outcome};

fn create_null_error(name: &str) -> Error {
    Error::InvalidArgument(format!("{name} is NULL"))
}

pub fn require_argument<T>(name: &str, value: Option<T>) -> Result<T, Error> {
    value.ok_or_else(|| create_null_error(name))
}

pub unsafe fn read_slice<'a, T>(
    name: &str,
    pointer: *const T,
    length: usize,
) -> Result<&'a [T], Error> {
    if length == 0 {
        Ok(&[])
    } else if pointer.is_null() {
        Err(create_null_error(name))
    } else if length > isize::MAX as usize / size_of::<T>() {
        let message = format!("the length of {name}, {length}, exceeds the address space");
        Err(Error::InvalidArgument(message))
    } else {
        // SAFETY: the caller provides `length` elements.
        Ok(unsafe { std::slice::from_raw_parts(pointer, length) })
    }
}

unsafe fn read_c_string<'a>(pointer: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: the caller provides a string that ends with NUL.
    (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_bytes())
}

pub unsafe fn read_optional_path<'a>(pointer: *const c_char) -> Option<&'a Path> {
    // SAFETY: the contracts are equal.
    unsafe { read_c_string(pointer) }.map(|bytes| Path::new(OsStr::from_bytes(bytes)))
}

pub unsafe fn read_optional_text<'a>(
    name: &str,
    pointer: *const c_char,
) -> Result<Option<&'a str>, Error> {
    // SAFETY: the contracts are equal.
    let text = unsafe { read_c_string(pointer) }.map(str::from_utf8);
    (text.transpose())
        .map_err(|error| Error::InvalidArgument(format!("{name} is not UTF-8: {error}")))
}

pub unsafe fn read_text<'a>(name: &str, pointer: *const c_char) -> Result<&'a str, Error> {
    // SAFETY: the contracts are equal.
    require_argument(name, unsafe { read_optional_text(name, pointer) }?)
}

/// A `size` of 0 means that `pointer` is a string.
pub unsafe fn read_params<'a>(pointer: *const c_void, size: usize) -> Result<&'a [u8], Error> {
    // SAFETY: the caller provides a string or `size` bytes.
    unsafe {
        match size {
            0 => require_argument("params", read_c_string(pointer.cast())),
            _ => read_slice("params", pointer.cast(), size),
        }
    }
}

/// Stores the object that `create` returns in `output`, or else null, and returns the error.
pub unsafe fn write_output<T>(
    name: &str,
    output: *mut *mut T,
    create: impl FnOnce() -> Result<*mut T, Error>,
) -> *mut ErrorObject {
    if output.is_null() {
        return create_null_error(name).into_pointer();
    }
    let outcome = create();
    // SAFETY: the caller provides a writable pointer.
    unsafe { output.write(*outcome.as_ref().unwrap_or(&std::ptr::null_mut())) };
    convert_outcome(outcome.map(drop))
}
