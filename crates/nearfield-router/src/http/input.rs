//! Reads the parameters and blobs of a call from a plain or multipart body.

use bytes::Bytes;
use futures_util::future::try_join;
use hyper::body::Incoming;
use hyper::{HeaderMap, header};
use nearfield_forwarder::Params;
use nearfield_server::{MAX_EVENT_LOOP_BYTES, offload_if_large, offload_work};
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_PARAMS_BYTES};
use nearfield_wire::{ErrorCode, Failure, Sha256Digest, compute_sha256};

use super::append_buffer::AppendBuffer;
use super::body::{BodyReader, check_size};
use super::budget::Reservation;
use super::multipart::{Blobs, MultipartParser, convert_error};
use super::partial_upload::PartialUpload;

/// The last MiB is for boundaries and part headers.
const MAX_MULTIPART_BYTES: usize = MAX_PARAMS_BYTES + MAX_BLOB_BYTES + (1 << 20);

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
    upload: &mut PartialUpload<'_>,
) -> Result<Input, Failure> {
    if let Some(boundary) = find_boundary(headers)? {
        let reader = BodyReader::new(body, reservation, MAX_MULTIPART_BYTES)?;
        // The box keeps the future of a plain call small.
        return Box::pin(read_multipart(reader, boundary, upload)).await;
    }
    let mut reader = BodyReader::new(body, reservation, MAX_PARAMS_BYTES)?;
    let content = reader.read_to_end().await?;
    Ok(Input {
        params: offload_if_large(content.len(), || InputParams::new(content)).await?,
        blobs: Vec::new(),
    })
}

/// Parses each batch while the next arrives. No thread or permit waits for the client.
async fn read_multipart(
    mut reader: BodyReader<'_, '_>,
    boundary: String,
    upload: &mut PartialUpload<'_>,
) -> Result<Input, Failure> {
    let (mut parser, mut buffer) = (MultipartParser::new(boundary), AppendBuffer::default());
    let mut prefix = reader.read_batch(&mut buffer).await?;
    while !reader.is_complete {
        let parsing = offload_work(reader.received_bytes, move || {
            parser.parse_prefix(prefix).map(|()| parser)
        });
        (parser, prefix) = try_join(parsing, reader.read_batch(&mut buffer)).await?;
        if let Some(body_length) = reader.declared_bytes
            && !reader.is_complete
            && let Some(blob) = parser.find_partial_blob(body_length)
        {
            upload.offer_blob(blob);
        }
    }
    offload_if_large(reader.received_bytes, move || {
        parser.parse_prefix(prefix)?;
        let (params, blobs) = parser.into_parts(buffer.get_capacity())?;
        let params = InputParams::new(params)?;
        Ok(Input { params, blobs })
    })
    .await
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
