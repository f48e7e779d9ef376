//! Adds a parent's blobs to its HTTP calls, since an edge router cannot pull from an HTTP client.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use http_body_util::{BodyExt, Full, Limited};
use hyper::header;
use nearfield_transport::http::{
    Blobs, MAX_MULTIPART_BYTES, Request, find_boundary, parse_multipart,
};
use nearfield_transport::offload_if_large;
use nearfield_wire::canonical::{Value, canonicalize};
use nearfield_wire::limits::MAX_BLOB_BYTES;
use nearfield_wire::{ErrorCode, Failure, Sha256Digest};

pub(crate) type BufferedRequest = hyper::Request<Full<Bytes>>;

/// Returns `request` with the `parent_blobs` that it names and lacks, and its encoded parameters.
pub(crate) async fn attach_parent_blobs(
    request: Request,
    parent_blobs: Blobs,
) -> Result<(BufferedRequest, Bytes), Failure> {
    let (mut head, body) = request.into_parts();
    let body = Limited::new(body, MAX_MULTIPART_BYTES).collect().await;
    let body = body.map_err(|error| match error.is::<hyper::Error>() {
        true => Failure::new(
            ErrorCode::Unavailable,
            format!("cannot read the request body: {error}"),
        ),
        false => Failure::new(
            ErrorCode::TooLarge,
            format!("the request body exceeds {MAX_MULTIPART_BYTES} bytes"),
        ),
    })?;
    let mut body = body.aggregate();
    offload_if_large(body.remaining(), move || {
        let mut content = body.copy_to_bytes(body.remaining());
        let (params, mut blobs) = match find_boundary(&head.headers)? {
            Some(boundary) => parse_multipart(content.clone(), boundary)?,
            None => (content.clone(), Blobs::new()),
        };
        if add_named_blobs(&params, &mut blobs, parent_blobs) {
            let boundary = hex::encode(rand::random::<[u8; 16]>());
            let content_type = format!("multipart/form-data; boundary={boundary}").parse();
            (head.headers).insert(
                header::CONTENT_TYPE,
                content_type.expect("the header is ASCII"),
            );
            content = encode_multipart(&boundary, &params, &blobs);
        }
        head.headers.remove(header::EXPECT);
        head.headers.remove(header::TRANSFER_ENCODING);
        (head.headers).insert(header::CONTENT_LENGTH, content.len().into());
        Ok((BufferedRequest::from_parts(head, content.into()), params))
    })
    .await
}

/// Returns whether it has added a blob. The edge router reports invalid `params`.
fn add_named_blobs(params: &[u8], blobs: &mut Blobs, parent_blobs: Blobs) -> bool {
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
            blobs.push((digest, content));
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

fn encode_multipart(boundary: &str, params: &Bytes, blobs: &Blobs) -> Bytes {
    let mut body = Vec::new();
    let blobs = blobs.iter().map(|(_, content)| ("blob", content));
    for (name, content) in [("params", params)].into_iter().chain(blobs) {
        let head = format!("--{boundary}\r\nContent-Disposition: form-data; name={name}\r\n\r\n");
        for bytes in [head.as_bytes(), content, b"\r\n"] {
            body.extend_from_slice(bytes);
        }
    }
    body.extend_from_slice(format!("--{boundary}--\r\n").as_bytes());
    body.into()
}
