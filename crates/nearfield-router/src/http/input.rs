//! Reads the parameters and blobs of a call from a plain or multipart body.

use std::convert::Infallible;

use bytes::Bytes;
use futures_util::{FutureExt, stream};
use hyper::body::Incoming;
use hyper::{HeaderMap, header};
use multer::Multipart;
use nearfield_forwarder::Params;
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_PARAMS_BYTES};
use nearfield_wire::{ErrorCode, Failure, Sha256Digest, compute_sha256};

use super::body::{check_size, read_body};
use super::budget::Reservation;
use super::offload::offload_if_large;

const PARAMS_PART_NAME: &str = "params";
const MAX_BLOB_PARTS: usize = 4096;
/// The last MiB is for boundaries and part headers.
const MAX_MULTIPART_BYTES: usize = MAX_PARAMS_BYTES + MAX_BLOB_BYTES + (1 << 20);
/// A larger body is parsed and hashed on another thread, so that it delays no other request.
pub(crate) const MAX_EVENT_LOOP_BYTES: usize = 32 << 10;

pub(super) struct Input {
    pub params: InputParams,
    pub blobs: Vec<(Sha256Digest, Bytes)>,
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
        let canonical = nearfield_canonical::canonicalize(&encoded)
            .map_err(|error| Failure::new(ErrorCode::InvalidParams, error.to_string()))?;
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
    headers: &HeaderMap,
    body: &mut Incoming,
    reservation: &mut Reservation<'_>,
) -> Result<Input, Failure> {
    let boundary = find_boundary(headers)?;
    let max_bytes = if boundary.is_some() {
        MAX_MULTIPART_BYTES
    } else {
        MAX_PARAMS_BYTES
    };
    let content = read_body(body, reservation, max_bytes).await?;
    let byte_count = content.len();
    let parse_content = move || match boundary {
        Some(boundary) => parse_multipart(content, boundary)
            .now_or_never()
            .expect("the whole body is in memory"),
        None => Ok(Input {
            params: InputParams::new(content)?,
            blobs: Vec::new(),
        }),
    };
    offload_if_large(byte_count, parse_content).await
}

fn find_boundary(headers: &HeaderMap) -> Result<Option<String>, Failure> {
    let content_type = headers
        .get(header::CONTENT_TYPE)
        .and_then(|value| value.to_str().ok());
    content_type
        .filter(|text| {
            text.split_once('/')
                .is_some_and(|(main_type, _)| main_type.eq_ignore_ascii_case("multipart"))
        })
        .map(|text| multer::parse_boundary(text).map_err(convert_error))
        .transpose()
}

async fn parse_multipart(body: Bytes, boundary: String) -> Result<Input, Failure> {
    let body_bytes = body.len();
    let mut multipart = Multipart::new(stream::iter([Ok::<_, Infallible>(body)]), boundary);
    let (mut params, mut blobs) = (Vec::new(), Vec::new());
    while let Some(mut part) = multipart.next_field().await.map_err(convert_error)? {
        if part.index() > MAX_BLOB_PARTS {
            return Err(Failure::new(
                ErrorCode::TooLarge,
                format!("the request has more than {MAX_BLOB_PARTS} blobs"),
            ));
        }
        // The parser has the whole body, so a part is one slice of its buffer.
        let content = part
            .chunk()
            .await
            .map_err(convert_error)?
            .unwrap_or_default();
        match part.name() {
            Some(PARAMS_PART_NAME) => params.push(content),
            _ => blobs.push(content),
        }
    }
    let blob_bytes = blobs.iter().map(Bytes::len).sum();
    check_size("the total of the blobs", blob_bytes, MAX_BLOB_BYTES)?;
    let [params] = <[Bytes; 1]>::try_from(params).map_err(|_| {
        Failure::new(
            ErrorCode::InvalidParams,
            format!("a multipart body needs exactly one part named {PARAMS_PART_NAME:?}"),
        )
    })?;
    if body_bytes - blob_bytes > blob_bytes / 8 {
        // Slices would keep the whole body allocated, and the forwarder's limits count only them.
        blobs
            .iter_mut()
            .for_each(|blob| *blob = Bytes::copy_from_slice(blob));
    }
    Ok(Input {
        params: InputParams::new(params)?,
        blobs: blobs
            .into_iter()
            .map(|blob| (compute_sha256(&blob), blob))
            .collect(),
    })
}

fn convert_error(error: multer::Error) -> Failure {
    Failure::new(
        ErrorCode::InvalidParams,
        format!("invalid multipart body: {error}"),
    )
}
