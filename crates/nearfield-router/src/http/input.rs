//! Reads the parameters and blobs of a call from a plain or multipart body.

use std::borrow::Cow;

use bytes::Bytes;
use futures_util::stream;
use hyper::body::Incoming;
use hyper::{HeaderMap, header};
use multer::{Field, Multipart};
use nearfield_forwarder::Params;
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_PARAMS_BYTES};
use nearfield_wire::{ErrorCode, Failure, Sha256Digest};
use sha2::{Digest, Sha256};

use super::body::{BodyReader, check_size};
use super::budget::Reservation;
use super::run_blocking;

const PARAMS_PART_NAME: &str = "params";
const MAX_BLOB_PARTS: usize = 4096;
/// The last MiB is for boundaries and part headers.
const MAX_MULTIPART_BYTES: usize = MAX_PARAMS_BYTES + MAX_BLOB_BYTES + (1 << 20);
/// Larger parameters are canonicalized on another thread, so that they delay no other request.
const MAX_EVENT_LOOP_PARAMS_BYTES: usize = 32 << 10;

pub(super) struct Input {
    pub params: InputParams,
    pub blobs: Vec<(Sha256Digest, Bytes)>,
}

pub(super) enum InputParams {
    Encoded(Bytes),
    Canonical(Bytes),
}

impl InputParams {
    async fn new(encoded: Bytes) -> Result<Self, Failure> {
        if encoded.len() <= MAX_EVENT_LOOP_PARAMS_BYTES {
            return Ok(Self::Encoded(encoded));
        }
        let canonicalize = move || match nearfield_canonical::canonicalize(&encoded) {
            Ok(Cow::Borrowed(canonical)) => Ok(Self::Canonical(encoded.slice_ref(canonical))),
            Ok(Cow::Owned(canonical)) => Ok(Self::Canonical(canonical.into_boxed_slice().into())),
            Err(error @ nearfield_canonical::Error::TooLarge { .. }) => {
                Err(Failure::new(ErrorCode::TooLarge, error.to_string()))
            }
            Err(error) => Err(Failure::new(ErrorCode::InvalidParams, error.to_string())),
        };
        Box::pin(run_blocking(canonicalize)).await
    }

    pub fn as_params(&self) -> Params<'_> {
        match self {
            Self::Encoded(encoded) => Params::Encoded(encoded),
            Self::Canonical(canonical) => Params::Canonical(canonical.clone()),
        }
    }
}

pub(super) async fn read_input(
    headers: &HeaderMap,
    body: &mut Incoming,
    reservation: &mut Reservation<'_>,
) -> Result<Input, Failure> {
    let content_type = headers
        .get(header::CONTENT_TYPE)
        .and_then(|value| value.to_str().ok())
        .unwrap_or_default();
    if content_type
        .split_once('/')
        .is_some_and(|(main_type, _)| main_type.eq_ignore_ascii_case("multipart"))
    {
        let reader = BodyReader::new(body, reservation, MAX_MULTIPART_BYTES)?;
        return Box::pin(read_multipart(content_type, reader)).await;
    }
    let encoded = BodyReader::new(body, reservation, MAX_PARAMS_BYTES)?
        .read_to_end()
        .await?;
    Ok(Input {
        params: InputParams::new(encoded).await?,
        blobs: Vec::new(),
    })
}

async fn read_multipart(content_type: &str, reader: BodyReader<'_, '_>) -> Result<Input, Failure> {
    let chunks = stream::try_unfold(reader, |mut reader| async move {
        Ok::<_, Failure>(reader.read_chunk().await?.map(|chunk| (chunk, reader)))
    });
    let mut multipart = Multipart::new(
        chunks,
        multer::parse_boundary(content_type).map_err(convert_error)?,
    );
    let create_params_failure = || {
        Failure::new(
            ErrorCode::InvalidParams,
            format!("a multipart body needs exactly one part named {PARAMS_PART_NAME:?}"),
        )
    };
    let (mut params, mut blobs, mut blob_bytes) = (None, Vec::new(), 0);
    while let Some(part) = multipart.next_field().await.map_err(convert_error)? {
        if part.name() == Some(PARAMS_PART_NAME) {
            let mut params_bytes = 0;
            let content = read_part(part, |chunk| {
                params_bytes += chunk.len();
                check_size("the params part", params_bytes, MAX_PARAMS_BYTES)
            });
            if params.replace(content.await?).is_some() {
                return Err(create_params_failure());
            }
        } else if blobs.len() < MAX_BLOB_PARTS {
            let mut hasher = Sha256::new();
            let content = read_part(part, |chunk| {
                hasher.update(chunk);
                blob_bytes += chunk.len();
                check_size("the total of the blobs", blob_bytes, MAX_BLOB_BYTES)
            })
            .await?;
            blobs.push((hasher.finalize().into(), content));
        } else {
            return Err(Failure::new(
                ErrorCode::TooLarge,
                format!("the request has more than {MAX_BLOB_PARTS} blobs"),
            ));
        }
    }
    let params = InputParams::new(params.ok_or_else(create_params_failure)?).await?;
    Ok(Input { params, blobs })
}

async fn read_part(
    mut part: Field<'_>,
    mut accept_chunk: impl FnMut(&[u8]) -> Result<(), Failure>,
) -> Result<Bytes, Failure> {
    let mut content = Vec::new();
    while let Some(chunk) = part.chunk().await.map_err(convert_error)? {
        accept_chunk(&chunk)?;
        content.extend_from_slice(&chunk);
    }
    // The limits count length, so spare capacity is returned.
    Ok(content.into_boxed_slice().into())
}

fn convert_error(error: multer::Error) -> Failure {
    if let multer::Error::StreamReadFailed(source) = &error
        && let Some(failure) = source.downcast_ref::<Failure>()
    {
        return failure.clone();
    }
    Failure::new(
        ErrorCode::InvalidParams,
        format!("invalid multipart body: {error}"),
    )
}
