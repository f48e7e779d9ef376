//! Adds a parent's blobs to its HTTP calls, since an edge router cannot pull from an HTTP client.

use std::collections::BTreeSet;
use std::convert::Infallible;

use bytes::Bytes;
use futures_util::stream;
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::header;
use hyper::http::request::Parts;
use nearfield_transport::http::{Blobs, BodyFormat};
use nearfield_transport::offload_if_large;
use nearfield_wire::canonical::{Value, canonicalize};
use nearfield_wire::limits::MAX_BLOB_BYTES;
use nearfield_wire::{Failure, SegmentedBytes, Sha256Digest};

use crate::gateway::body_budget::Reservation;
use crate::gateway::child_request::convert_params;

pub(crate) type BufferedBody =
    StreamBody<stream::Iter<std::vec::IntoIter<Result<Frame<Bytes>, Infallible>>>>;
pub(crate) type BufferedRequest = hyper::Request<Vec<Bytes>>;

/// Returns the request with the `parent_blobs` that it names and lacks, and its parameters as its
/// identity has them, unless they are invalid. A body that is one blob becomes multipart.
pub(crate) async fn attach_parent_blobs(
    mut head: Parts,
    format: BodyFormat,
    (content, reservation): (Bytes, Reservation),
    parent_blobs: Vec<(Sha256Digest, SegmentedBytes)>,
) -> Result<(BufferedRequest, Option<Vec<u8>>), Failure> {
    // A named blob is copied into one buffer.
    let parent_bytes: usize = parent_blobs.iter().map(|(_, content)| content.len()).sum();
    offload_if_large(content.len() + parent_bytes, move || {
        let is_blob = matches!(format, BodyFormat::Blob { .. });
        let (params, mut blobs) = format.parse_body(content.clone())?;
        let mut chunks = vec![content];
        if add_named_blobs(&params, &mut blobs, parent_blobs) || is_blob {
            let boundary = hex::encode(rand::random::<[u8; 16]>());
            let content_type = format!("multipart/form-data; boundary={boundary}").parse();
            (head.headers).insert(
                header::CONTENT_TYPE,
                content_type.expect("the header is ASCII"),
            );
            chunks = encode_multipart(&boundary, &params, &blobs);
        }
        let chunks = chunks.into_iter().map(|chunk| reservation.attach_to(chunk));
        Ok((
            build_request(head, chunks.collect()),
            convert_params(&params),
        ))
    })
    .await
}

pub(crate) fn build_request(mut head: Parts, chunks: Vec<Bytes>) -> BufferedRequest {
    let length: usize = chunks.iter().map(Bytes::len).sum();
    // Only a draining edge router then closes the connection.
    head.version = hyper::Version::HTTP_11;
    head.headers.remove(header::CONNECTION);
    head.headers.remove(header::EXPECT);
    head.headers.remove(header::TRANSFER_ENCODING);
    head.headers.insert(header::CONTENT_LENGTH, length.into());
    BufferedRequest::from_parts(head, chunks)
}

pub(crate) fn create_body(chunks: Vec<Bytes>) -> BufferedBody {
    let frames = Vec::from_iter(chunks.into_iter().map(|chunk| Ok(Frame::data(chunk))));
    StreamBody::new(stream::iter(frames))
}

/// Returns whether it has added a blob. The edge router reports invalid `params`.
fn add_named_blobs(
    params: &[u8],
    blobs: &mut Blobs,
    parent_blobs: Vec<(Sha256Digest, SegmentedBytes)>,
) -> bool {
    let mut digests = BTreeSet::new();
    if !parent_blobs.is_empty()
        && let Ok(params) = canonicalize(params)
        && let Ok(root) = Value::parse(&params)
    {
        collect_digests(root, &mut digests);
    }
    let (own_count, mut free_bytes) = (blobs.len(), MAX_BLOB_BYTES);
    for (digest, content) in &*blobs {
        digests.remove(digest);
        free_bytes -= content.len();
    }
    // A digest need not be in one of the callee's `blobs`, so it must not make the call too large.
    for (digest, content) in parent_blobs {
        if digests.contains(&digest) && content.len() <= free_bytes {
            free_bytes -= content.len();
            blobs.push((digest, content.to_contiguous()));
        }
    }
    blobs.len() > own_count
}

fn collect_digests(value: Value<'_>, digests: &mut BTreeSet<Sha256Digest>) {
    digests.extend(value.to_digest());
    let elements = value.as_array().into_iter().flatten();
    for child in elements.chain(value.as_map_values().into_iter().flatten()) {
        collect_digests(child, digests);
    }
}

/// Returns the chunks of the body, which share the memory of `params` and `blobs`.
fn encode_multipart(boundary: &str, params: &Bytes, blobs: &Blobs) -> Vec<Bytes> {
    let blobs = blobs.iter().map(|(_, content)| ("blob", content));
    let parts = [("params", params)].into_iter().chain(blobs);
    let chunks = parts.flat_map(|(name, content)| {
        let head = format!("--{boundary}\r\nContent-Disposition: form-data; name={name}\r\n\r\n");
        [head.into(), content.clone(), "\r\n".into()]
    });
    chunks
        .chain([format!("--{boundary}--\r\n").into()])
        .collect()
}
