//! Canonical encoding of request parameters.
//!
//! Parameters are one map. Their canonical form is deterministic CBOR (RFC 8949 §4.2.1) in which
//! every number with an integer value is an integer, and a decimal that no float reproduces is a
//! decimal fraction. Two requests merge only if these bytes are equal, so the conversion refuses
//! any input that it could not represent faithfully.
//!
//! ```
//! use nearfield_wire::canonical::{canonicalize_json, is_canonical, to_json};
//!
//! let params = canonicalize_json(br#"{"width": 2e1, "x": 1.0}"#)?;
//! assert_eq!(params, canonicalize_json(br#"{"x":1,"width":20}"#)?);
//! assert!(is_canonical(&params));
//! assert_eq!(to_json(&params)?, r#"{"x":1,"width":20}"#);
//! # Ok::<(), nearfield_wire::canonical::Error>(())
//! ```

mod cbor;
mod check;
mod error;
mod head;
mod insert;
mod json;
mod number;
mod reader;
mod render;
mod scan;
mod value;
mod writer;

use std::borrow::Cow;

pub use cbor::{canonicalize_cbor, validate_canonical};
pub use check::is_canonical;
pub use error::{Error, Reason};
pub use insert::{InsertError, insert_text};
pub use json::{canonicalize_json, canonicalize_json_number};
pub use number::write_canonical_float;
pub use render::to_json;
pub use value::Value;

/// Upper bound on the size of parameters, both as received and in canonical form.
pub const MAX_PARAMS_BYTES: usize = 16 << 20;

/// Upper bound on nested arrays and maps. The top-level map has depth 1.
pub const MAX_DEPTH: usize = 64;

/// Converts JSON or CBOR parameters to canonical CBOR, borrowing `input` if it is canonical.
///
/// The first byte selects the format: JSON starts with ASCII or a byte order mark, and a CBOR map
/// starts with neither.
pub fn canonicalize(input: &[u8]) -> Result<Cow<'_, [u8]>, Error> {
    if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [b'{', 0, ..] | [0, b'{', ..] = input {
        return Err(Error::at_offset(
            Reason::Expected("JSON in UTF-8, not UTF-16"),
            0,
        ));
    }
    if input.first().is_none_or(u8::is_ascii) || input.starts_with(json::BYTE_ORDER_MARK) {
        canonicalize_json(input).map(Cow::Owned)
    } else {
        canonicalize_cbor(input)
    }
}

fn check_size(size: usize) -> Result<(), Error> {
    if size > MAX_PARAMS_BYTES {
        return Err(Error::TooLarge { size });
    }
    Ok(())
}
