//! Reads the parameters and blobs of a call from its body.

use bytes::Bytes;
use hyper::body::Incoming;
use nearfield_forwarder::Params;
use nearfield_transport::http::{Blobs, BodyFormat, check_size};
use nearfield_transport::{MAX_EVENT_LOOP_BYTES, offload_if_large};
use nearfield_wire::limits::MAX_PARAMS_BYTES;
use nearfield_wire::{ErrorCode, Failure, Sha256Digest, compute_sha256};

use super::body::read_body;
use crate::router::upload_budget::Reservation;

/// Hashing is at least this many times faster than converting parameters.
const HASH_SPEEDUP: usize = 4;

pub(super) struct Input {
    pub params: InputParams,
    pub blobs: Blobs,
}

pub(super) enum InputParams {
    Encoded(Bytes),
    Hashed(Bytes, Sha256Digest),
}

impl InputParams {
    fn new(encoded: Bytes) -> Result<Self, Failure> {
        if encoded.len() <= MAX_EVENT_LOOP_BYTES {
            return Ok(Self::Encoded(encoded));
        }
        check_size("the parameter map", encoded.len(), MAX_PARAMS_BYTES)?;
        let canonical =
            nearfield_wire::canonical::canonicalize(&encoded).map_err(|error| match error {
                nearfield_wire::canonical::Error::TooLarge { .. } => {
                    Failure::new(ErrorCode::TooLarge, error.to_string())
                }
                nearfield_wire::canonical::Error::Invalid { .. } => {
                    Failure::new(ErrorCode::InvalidParams, error.to_string())
                }
            })?;
        let sha256 = compute_sha256(&canonical);
        // The forwarder's limits count length, so spare capacity is returned.
        Ok(Self::Hashed(Box::<[u8]>::from(canonical).into(), sha256))
    }

    pub fn as_params(&self) -> Params<'_> {
        match self {
            Self::Encoded(encoded) => Params::Encoded(encoded),
            Self::Hashed(canonical, sha256) => Params::Hashed(canonical.clone(), *sha256),
        }
    }
}

pub(super) async fn read_input(
    format: BodyFormat,
    body: &mut Incoming,
    reservation: &mut Reservation<'_>,
    is_thread_busy: bool,
) -> Result<Input, Failure> {
    let is_blob = matches!(format, BodyFormat::Blob { .. });
    let (content, digest) =
        read_body(body, reservation, format.get_max_body_bytes(), is_blob).await?;
    // Hashing small blobs here costs less than waking another thread and being woken by it.
    let work_bytes = match format {
        BodyFormat::Params => content.len(),
        _ if is_thread_busy => content.len(),
        _ => content.len() / HASH_SPEEDUP,
    };
    offload_if_large(work_bytes, move || {
        let (params, blobs) = format.parse_hashed_body(content, digest)?;
        Ok(Input {
            params: InputParams::new(params)?,
            blobs,
        })
    })
    .await
}
