//! Borrowed, allocation-free access to the fields of canonical parameters.

use crate::Sha256Digest;
use crate::canonical::check::skip_value;
use crate::canonical::head::{self, Head};
use crate::canonical::{Error, validate_canonical};

/// One value inside canonical parameters.
///
/// ```
/// # use nearfield_wire::canonical::{Value, canonicalize_json};
/// let params = canonicalize_json(br#"{"chunks": ["ab", "cd"], "crop": {"x": 7}}"#)?;
/// let params = Value::parse(&params)?;
/// let x = params.get("crop").and_then(|crop| crop.get("x")).and_then(Value::as_u64);
/// assert_eq!(x, Some(7));
/// let chunks = params.get("chunks").and_then(Value::as_array).unwrap();
/// assert!(chunks.filter_map(Value::as_str).eq(["ab", "cd"]));
/// # Ok::<(), nearfield_wire::canonical::Error>(())
/// ```
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Value<'a> {
    pub(super) encoded: &'a [u8],
}

impl<'a> Value<'a> {
    /// Returns the top-level map. Fails unless `canonical` is in canonical form.
    pub fn parse(canonical: &'a [u8]) -> Result<Self, Error> {
        validate_canonical(canonical).map(|()| Self { encoded: canonical })
    }

    /// Returns the field `key`, or `None` if it is absent or this value is not a map.
    pub fn get(self, key: &str) -> Option<Self> {
        let mut items = self.iter_items(head::MAP)?;
        loop {
            let (entry_key, value) = (items.next()?, items.next()?);
            if entry_key.split_head(head::TEXT)?.1 == key.as_bytes() {
                return Some(value);
            }
        }
    }

    pub fn as_array(self) -> Option<impl ExactSizeIterator<Item = Self>> {
        self.iter_items(head::ARRAY)
    }

    /// Iterates over the values of a map.
    pub fn as_map_values(self) -> Option<impl Iterator<Item = Self>> {
        Some(self.iter_items(head::MAP)?.skip(1).step_by(2))
    }

    /// Returns the SHA-256 that this value spells, as 32 bytes or as 64 hex digits.
    pub fn to_digest(self) -> Option<Sha256Digest> {
        match self.as_bytes() {
            Some(bytes) => bytes.try_into().ok(),
            None => {
                // The length excludes the prefix `0x`, which the decoder would accept.
                let digits: &[u8; 64] = self.split_head(head::TEXT)?.1.try_into().ok()?;
                const_hex::decode_to_array(digits).ok()
            }
        }
    }

    pub fn as_str(self) -> Option<&'a str> {
        str::from_utf8(self.split_head(head::TEXT)?.1).ok()
    }

    pub fn as_bytes(self) -> Option<&'a [u8]> {
        Some(self.split_head(head::BYTES)?.1)
    }

    pub fn as_u64(self) -> Option<u64> {
        Some(self.split_head(head::UNSIGNED)?.0)
    }

    /// Returns the argument and the content if this value has the type `major`.
    fn split_head(self, major: u8) -> Option<(u64, &'a [u8])> {
        let (head, content) = Head::split(self.encoded)?;
        (head.get_major_type() == major).then_some((head.argument, content))
    }

    /// Iterates over an array's elements, or over a map's keys and values in turn.
    pub(super) fn iter_items(self, major: u8) -> Option<impl ExactSizeIterator<Item = Self>> {
        let (length, mut content) = self.split_head(major)?;
        let item_count = if major == head::MAP {
            2 * length
        } else {
            length
        };
        Some((0..item_count as usize).map(move |_| {
            let rest = skip_value(content, 0).expect("`parse` validated the encoding");
            let encoded = &content[..content.len() - rest.len()];
            content = rest;
            Self { encoded }
        }))
    }
}
