//! Objects that C reads as plain structures and that own what their fields point to.

use std::ffi::c_char;

/// A pointer to this is also a pointer to its first field, which is all that C sees.
#[repr(C)]
pub struct Owned<Fields, Payload = ()> {
    pub fields: Fields,
    pub payload: Payload,
    pub strings: Strings,
}

impl<Fields, Payload> Owned<Fields, Payload> {
    pub fn into_pointer(self) -> *mut Self {
        Box::into_raw(Box::new(self))
    }

    /// `pointer` must be null, or come from [`Self::into_pointer`] and not be used again.
    pub unsafe fn free_pointer(pointer: *mut Self) {
        if !pointer.is_null() {
            // SAFETY: the caller transfers the box.
            drop(unsafe { Box::from_raw(pointer) });
        }
    }
}

#[derive(Default)]
pub struct Strings(Vec<Vec<u8>>);

impl Strings {
    /// Returns a C string that lives as long as `self`. A NUL in `text` becomes U+FFFD.
    pub fn add_text(&mut self, text: &str) -> *const c_char {
        self.add_bytes(text.replace('\0', "\u{fffd}").as_bytes())
    }

    /// Returns a copy of `bytes`, followed by a NUL, that lives as long as `self`.
    pub fn add_bytes(&mut self, bytes: &[u8]) -> *const c_char {
        let buffer = [bytes, b"\0"].concat();
        let pointer = buffer.as_ptr().cast();
        self.0.push(buffer);
        pointer
    }
}
