//! What supplies one of a request's blobs.

use nearfield_wire::{Failure, Reference};

use crate::{Blob, Request};

/// A blob or a reference, for bindings in which one parameter accepts both.
#[derive(Clone, Debug)]
pub enum Input {
    /// Bytes on the device.
    Blob(Blob),
    /// A saved result.
    Reference(Reference),
}

impl Input {
    /// Returns the SHA-256 in hex, as parameters spell it.
    pub fn to_hex_digest(&self) -> String {
        match self {
            Self::Blob(blob) => blob.to_hex_digest(),
            Self::Reference(reference) => reference.to_hex_digest(),
        }
    }
}

impl Request {
    /// Applies [`with_blob`](Self::with_blob) or [`with_reference`](Self::with_reference).
    pub fn with_input(self, input: Input) -> Result<Self, Failure> {
        match input {
            Input::Blob(blob) => self.with_blob(blob),
            Input::Reference(reference) => self.with_reference(reference),
        }
    }
}
