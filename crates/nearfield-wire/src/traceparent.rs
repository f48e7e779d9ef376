//! The `traceparent` of W3C Trace Context.

use std::fmt;
use std::str::FromStr;

use crate::{ErrorCode, Failure};

const TRACE_ID_BYTES: usize = 16;
const FLAGS_OFFSET: usize = 24;

/// A trace ID, the ID of the caller's span, and the trace flags. Neither ID is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Traceparent([u8; FLAGS_OFFSET + 1]);

impl Traceparent {
    pub const HEADER_NAME: &str = "traceparent";

    /// Returns `None` for an invalid `value`, which the standard tells a receiver to ignore.
    pub fn parse_header(value: impl AsRef<[u8]>) -> Option<Self> {
        let mut fields = value.as_ref().split(|byte| *byte == b'-');
        let (mut version, mut bytes) = ([0], [0; FLAGS_OFFSET + 1]);
        let (ids, flags) = bytes.split_at_mut(FLAGS_OFFSET);
        let (trace_id, span_id) = ids.split_at_mut(TRACE_ID_BYTES);
        for output in [&mut version[..], trace_id, span_id, flags] {
            hex::decode_to_slice(fields.next()?, output).ok()?;
        }
        // Only a later version may have further fields.
        let is_valid = version != [0xff] && (version != [0] || fields.next().is_none());
        Self::from_bytes(&bytes).filter(|_| is_valid)
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let traceparent = Self(bytes.try_into().ok()?);
        let mut ids = bytes[..FLAGS_OFFSET].chunks(TRACE_ID_BYTES);
        (ids.all(|id| id.iter().any(|byte| *byte != 0))).then_some(traceparent)
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn get_trace_id(self) -> [u8; TRACE_ID_BYTES] {
        std::array::from_fn(|index| self.0[index])
    }
}

impl FromStr for Traceparent {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self, Failure> {
        Self::parse_header(text).ok_or_else(|| {
            let message = format!(
                "traceparent is {:?}; it must be 00-TRACE_ID-SPAN_ID-FLAGS, with 32, 16 and 2 hex digits and no ID of zero",
                format!("{text:.100}")
            );
            Failure::new(ErrorCode::InvalidParams, message)
        })
    }
}

impl fmt::Display for Traceparent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (trace_id, flags) = (hex::encode(self.get_trace_id()), self.0[FLAGS_OFFSET]);
        let span_id = hex::encode(&self.0[TRACE_ID_BYTES..FLAGS_OFFSET]);
        write!(formatter, "00-{trace_id}-{span_id}-{flags:02x}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_valid_headers_parse() {
        let (trace_id, span_id) = ("1a".repeat(16), "2b".repeat(8));
        let header = format!("00-{trace_id}-{span_id}-01");
        for text in [&header, &format!("07-{trace_id}-{span_id}-01-later")] {
            assert_eq!(text.parse::<Traceparent>().unwrap().to_string(), header);
        }
        for text in [
            String::new(),
            format!("{header}-later"),
            format!("{header}0"),
            header.replace("00-", "ff-"),
            header.replace("1a", "00"),
            header.replace("2b", "00"),
            header.replace("2b", "é"),
        ] {
            assert_eq!(Traceparent::parse_header(&text), None, "{text}");
        }
    }
}
