//! Why parameters are refused.

use crate::canonical::{MAX_DEPTH, MAX_PARAMS_BYTES};

/// Parameters that have no canonical form.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Reported to devices as `invalid-params`.
    #[error("{reason} at byte offset {offset}{}", format_field(.field))]
    Invalid {
        reason: Reason,
        /// Byte offset in the input.
        offset: usize,
        /// Path of the enclosing field, such as `crop.x` or `chunks[2]`; empty at the top level.
        field: String,
    },
    /// Reported to devices as `too-large`.
    #[error("parameters of {size} bytes exceed the limit of {MAX_PARAMS_BYTES} bytes")]
    TooLarge { size: usize },
}

impl Error {
    pub(crate) fn at_offset(reason: Reason, offset: usize) -> Self {
        Self::Invalid {
            reason,
            offset,
            field: String::new(),
        }
    }
}

fn format_field(field: &str) -> String {
    if field.is_empty() {
        String::new()
    } else {
        format!(" in field `{field}`")
    }
}

/// The rule that invalid parameters break.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Reason {
    #[error("parameters must be a JSON object or a CBOR map")]
    NotAMap,
    #[error("unexpected end of input")]
    UnexpectedEnd,
    #[error("trailing data after the parameters")]
    TrailingData,
    #[error("expected {0}")]
    Expected(&'static str),
    /// Holds the key, escaped and truncated for display.
    #[error("duplicate key `{0}`")]
    DuplicateKey(String),
    #[error("nesting deeper than {MAX_DEPTH} levels")]
    TooDeep,
    #[error("integer outside the range -2^63 to 2^64-1")]
    IntegerOutOfRange,
    #[error("number overflows a 64-bit float")]
    FloatOverflow,
    #[error("number underflows a 64-bit float")]
    FloatUnderflow,
    #[error("number has more than 19 significant digits, and no 64-bit float reproduces it")]
    PrecisionLoss,
    #[error("NaN or infinity")]
    NotFinite,
    #[error("invalid UTF-8")]
    InvalidUtf8,
    #[error("lone UTF-16 surrogate")]
    LoneSurrogate,
    #[error("unescaped control character in a string")]
    ControlCharacter,
    #[error("CBOR is not in canonical form")]
    NotCanonical,
    #[error("unsupported CBOR tag")]
    Tag,
    #[error("unsupported CBOR initial byte {0:#04x}")]
    UnsupportedItem(u8),
}
