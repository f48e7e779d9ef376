//! The Rust client for C. It depends on no router or compute code.
//!
//! `c/include/nearfield.h` declares each `#[repr(C)]` type and exported function, and is the safety
//! contract of them all. `c/tests` tests them.

#![expect(clippy::missing_safety_doc, reason = "the header states each contract")]

mod arguments;
mod blob;
mod callback_thread;
mod client;
mod error;
mod executor;
mod owned;
mod reply;
mod request;

pub use blob::*;
pub use client::*;
pub use error::*;
pub use reply::*;
pub use request::*;
