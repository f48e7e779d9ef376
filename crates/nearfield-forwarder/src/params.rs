//! The checks of a device's parameters. They need no router state, so any thread can run them.

use std::borrow::Cow;

use bytes::Bytes;
use nearfield_wire::limits::{MAX_INLINE_PARAMS_BYTES, MAX_PARAMS_BYTES};
use nearfield_wire::{
    BlobReference, ErrorCode, Frame, Interest, Packet, Sha256Digest, Time, compute_sha256,
};

/// Why a request has no canonical identity.
pub type Refusal = (ErrorCode, String);

/// Canonical parameters and their SHA-256.
pub type HashedParams = (Sha256Digest, Bytes);

/// A device's frame whose large parameters are already verified, converted and hashed.
///
/// That takes several milliseconds per megabyte, so a driver does it on another thread, and then
/// calls [`Forwarder::handle_prepared_frame`](crate::Forwarder::handle_prepared_frame).
#[derive(Debug)]
pub struct PreparedFrame {
    /// The deadline counts from here.
    pub(crate) received_at: Time,
    pub(crate) frame: Frame,
    /// `None` unless the frame is an Interest with large parameters.
    pub(crate) params: Option<Result<HashedParams, Refusal>>,
}

impl PreparedFrame {
    /// Accepts any frame.
    pub fn new(received_at: Time, frame: Frame) -> Self {
        let params = match Packet::parse(&frame) {
            Ok(Packet::Interest(interest)) if interest.params.len() > MAX_INLINE_PARAMS_BYTES => {
                let params = verify_digest(&interest).and_then(|_| canonicalize(interest.params));
                Some(params.map(|params| (compute_sha256(&params), params.into_owned().into())))
            }
            _ => None,
        };
        Self {
            received_at,
            frame,
            params,
        }
    }
}

#[inline]
pub fn verify_digest<'a>(interest: &Interest<'a>) -> Result<&'a Sha256Digest, Refusal> {
    interest
        .digest
        .filter(|_| interest.has_valid_digest())
        .ok_or_else(|| {
            let message =
                "the Interest needs ApplicationParameters, and a name that ends in their digest";
            (ErrorCode::InvalidParams, message.into())
        })
}

#[inline]
pub fn canonicalize(input: &[u8]) -> Result<Cow<'_, [u8]>, Refusal> {
    nearfield_wire::canonical::canonicalize(input).map_err(|error| match error {
        nearfield_wire::canonical::Error::Invalid { .. } => {
            (ErrorCode::InvalidParams, error.to_string())
        }
        nearfield_wire::canonical::Error::TooLarge { .. } => {
            (ErrorCode::TooLarge, error.to_string())
        }
    })
}

/// A reference to small parameters would give one request a second identity.
pub fn validate_reference(reference: BlobReference) -> Result<(), Refusal> {
    let length = reference.length as usize;
    if length <= MAX_INLINE_PARAMS_BYTES {
        Err((
            ErrorCode::InvalidParams,
            format!("parameters of {length} bytes must be inline, not a reference"),
        ))
    } else if length > MAX_PARAMS_BYTES {
        Err((
            ErrorCode::TooLarge,
            nearfield_wire::canonical::Error::TooLarge { size: length }.to_string(),
        ))
    } else {
        Ok(())
    }
}
