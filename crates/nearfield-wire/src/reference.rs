//! References to saved results, which supply a request's blobs in place of uploads.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_BLOB_BYTES, MAX_BOUND_VERSION_BYTES, MAX_REFERENCE_COUNT};
use crate::{BlobReference, ErrorCode, Failure, FunctionName, Key, Sha256Digest};

/// Names the format of a reference's text.
const TEXT_PREFIX: &str = "nf1.";

/// The name of a saved result, with the SHA-256 and the length of its content.
///
/// It is neither secret nor signed. The edge router checks `function` against the caller's
/// credential, the storage key is derived from it, and the executor verifies the content.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Reference {
    pub function: FunctionName,
    pub version: String,
    /// [`compute_parameters_digest`](crate::compute_parameters_digest) of the identity's parameters.
    pub parameters_digest: Sha256Digest,
    pub content: BlobReference,
}

impl Reference {
    /// The HTTP request header that lists references, separated by commas. It may be repeated.
    pub const HEADER_NAME: &str = "nearfield-input";

    pub fn compute_key(&self) -> Key {
        let (function, version) = (self.function.as_bytes(), self.version.as_bytes());
        Key::from_name(function, version, &self.parameters_digest)
    }

    /// Returns the content's SHA-256 in hex, as parameters spell it.
    pub fn to_hex_digest(&self) -> String {
        hex::encode(self.content.sha256)
    }

    /// Concatenates the postcard encodings of `references`.
    pub fn encode_list<'a>(references: impl IntoIterator<Item = &'a Self>) -> Vec<u8> {
        references
            .into_iter()
            .fold(Vec::new(), |buffer, reference| {
                postcard::to_extend(reference, buffer).expect("writing to a Vec cannot fail")
            })
    }

    /// Returns the [encoded list](Self::encode_list) of the distinct references in header `values`.
    pub fn convert_headers(
        values: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<u8>, Failure> {
        let mut references = BTreeSet::new();
        for value in values {
            for text in String::from_utf8_lossy(value.as_ref()).split(',') {
                references.insert(text.trim().parse()?);
            }
        }
        Ok(Self::encode_list(&references))
    }

    /// Reverses [`encode_list`](Self::encode_list). Fails with `invalid-params` or `too-large`.
    #[inline]
    pub fn decode_list(mut encoded: &[u8]) -> Result<Vec<Self>, Failure> {
        let mut references = Vec::new();
        while !encoded.is_empty() && references.len() <= MAX_REFERENCE_COUNT {
            references.push(Self::decode(&mut encoded).ok_or_else(|| {
                let message = format!("the reference at index {} is malformed", references.len());
                Failure::new(ErrorCode::InvalidParams, message)
            })?);
        }
        Self::check_limits(&references).map(|()| references)
    }

    /// Fails with `too-large` unless one request may have all of `references`.
    #[inline]
    pub fn check_limits(references: &[Self]) -> Result<(), Failure> {
        let lengths = references.iter().map(|reference| reference.content.length);
        let message = if references.len() > MAX_REFERENCE_COUNT {
            format!("a request may have at most {MAX_REFERENCE_COUNT} references")
        } else if lengths.map(u64::from).sum::<u64>() > MAX_BLOB_BYTES as u64 {
            format!("the referenced results exceed {MAX_BLOB_BYTES} bytes in total")
        } else {
            return Ok(());
        };
        Err(Failure::new(ErrorCode::TooLarge, message))
    }

    fn decode(encoded: &mut &[u8]) -> Option<Self> {
        let reference: Self;
        (reference, *encoded) = postcard::take_from_bytes(encoded).ok()?;
        (reference.version.len() <= MAX_BOUND_VERSION_BYTES).then_some(reference)
    }
}

/// The text needs no escaping in a header, a URL, JSON or a shell.
impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let encoded = BASE64_URL_SAFE_NO_PAD.encode(Self::encode_list([self]));
        write!(formatter, "{TEXT_PREFIX}{encoded}")
    }
}

impl FromStr for Reference {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self, Failure> {
        let reference = text.strip_prefix(TEXT_PREFIX).and_then(|encoded| {
            let mut encoded = &BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?[..];
            Self::decode(&mut encoded).filter(|_| encoded.is_empty())
        });
        reference.ok_or_else(|| {
            let start = String::from_iter(text.chars().take(80));
            let message = format!(
                "{start:?} is not a reference; a call with content=false returns one, which starts with {TEXT_PREFIX:?}"
            );
            Failure::new(ErrorCode::InvalidParams, message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{IdentityRef, compute_parameters_digest};

    fn create_reference(length: u32) -> Reference {
        Reference {
            function: "/ocr/crop".parse().unwrap(),
            version: "3,/ocr/detect@1".into(),
            parameters_digest: compute_parameters_digest(b"\xa0"),
            content: BlobReference {
                sha256: [7; 32],
                length,
            },
        }
    }

    #[test]
    fn key_is_that_of_the_results_identity() {
        let reference = create_reference(1);
        let identity = IdentityRef {
            function: reference.function.as_bytes(),
            version: reference.version.as_bytes(),
            params: b"\xa0",
        };
        assert_eq!(reference.compute_key(), identity.compute_key());
    }

    #[test]
    fn text_round_trips_unless_truncated_or_extended() {
        let text = create_reference(300).to_string();
        assert_eq!(text.parse(), Ok(create_reference(300)));
        let extended = format!("{text}AAAA");
        for invalid in (0..text.len()).map(|end| &text[..end]).chain([&*extended]) {
            let failure = invalid.parse::<Reference>().unwrap_err();
            assert_eq!(failure.code, ErrorCode::InvalidParams);
        }
    }

    #[test]
    fn list_is_limited_in_count_and_in_bytes() {
        let half = MAX_BLOB_BYTES as u32 / 2;
        for (count, length) in [(MAX_REFERENCE_COUNT, 1), (2, half)] {
            let mut references = vec![create_reference(length); count];
            let encoded = Reference::encode_list(&references);
            assert_eq!(Reference::decode_list(&encoded).as_ref(), Ok(&references));
            references.push(create_reference(1));
            let failure = Reference::decode_list(&Reference::encode_list(&references)).unwrap_err();
            assert_eq!(failure.code, ErrorCode::TooLarge);
        }
    }
}
