//! Splits a multipart body into its parameters and blobs.

use std::convert::Infallible;

use bytes::Bytes;
use futures_util::{FutureExt, stream};
use hyper::header::CONTENT_DISPOSITION;
use hyper::{HeaderMap, header};
use memchr::memmem;
use multer::{Field, Multipart};
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_PARAMS_BYTES};
use nearfield_wire::{ErrorCode, Failure, Sha256Digest, compute_sha256};

use super::body::check_size;

const PARAMS_PART_NAME: &str = "params";
const MAX_BLOB_PARTS: usize = 4096;

/// The last MiB is for boundaries and part headers.
pub const MAX_MULTIPART_BYTES: usize = MAX_PARAMS_BYTES + MAX_BLOB_BYTES + (1 << 20);

pub type Blobs = Vec<(Sha256Digest, Bytes)>;

/// Returns the boundary if `headers` announce a multipart body.
pub fn find_boundary(headers: &HeaderMap) -> Result<Option<String>, Failure> {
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

/// Returns the encoded parameters, and the blobs with their digests.
pub fn parse_multipart(body: Bytes, boundary: String) -> Result<(Bytes, Blobs), Failure> {
    let result = split_body(body.clone(), &boundary);
    // After a part without its blank line, multer fails or takes the next delimiter for content.
    let delimiter = format!("--{boundary}");
    let is_plausible = result.as_ref().is_ok_and(|(params, blobs)| {
        let mut contents = blobs.iter().map(|(_, content)| content).chain([params]);
        !contents.any(|content| content.starts_with(delimiter.as_bytes()))
    });
    if !is_plausible && let Some(body) = terminate_part_headers(&body, &boundary) {
        drop(result);
        return split_body(body, &boundary);
    }
    result
}

fn split_body(body: Bytes, boundary: &str) -> Result<(Bytes, Blobs), Failure> {
    let body_bytes = body.len();
    let multipart = Multipart::new(stream::iter([Ok::<_, Infallible>(body)]), boundary);
    read_parts(multipart, body_bytes)
        .now_or_never()
        .expect("the whole body is in memory")
}

/// Inserts the blank line that RFC 2046 lets a part without content omit. Returns `None` if no part
/// lacks it.
fn terminate_part_headers(body: &[u8], boundary: &str) -> Option<Bytes> {
    let (mut segments, mut segment_start, mut part_start) = (Vec::new(), 0, 0);
    let delimiter = format!("\r\n--{boundary}");
    let part_ends = memmem::find_iter(body, &delimiter).filter(|offset| {
        let suffix = body[offset + delimiter.len()..].iter();
        let mut suffix = suffix.skip_while(|byte| b" \t".contains(byte));
        matches!(
            (suffix.next(), suffix.next()),
            (Some(b'-'), Some(b'-')) | (Some(b'\r'), Some(b'\n'))
        )
    });
    for part_end in part_ends.take(MAX_BLOB_PARTS + 2) {
        let part = &body[part_start..part_end];
        if part.ends_with(b"\r\n") && memmem::find(part, b"\r\n\r\n").is_none() {
            segments.push(&body[segment_start..part_end]);
            segment_start = part_end;
        }
        part_start = part_end;
    }
    if segments.is_empty() {
        return None;
    }
    segments.push(&body[segment_start..]);
    Some(segments.join(&b"\r\n"[..]).into())
}

fn is_params_part(part: &Field<'_>) -> bool {
    if let Some(name) = part.name() {
        return name == PARAMS_PART_NAME;
    }
    // multer finds `name` only in lower case. A disposition's parameters are those of a media type.
    (part.headers().get(CONTENT_DISPOSITION))
        .and_then(|value| format!("multipart/{}", value.to_str().ok()?).parse().ok())
        .is_some_and(|value: mime::Mime| {
            value.get_param("name").map(|name| name.as_str()) == Some(PARAMS_PART_NAME)
        })
}

/// A chunk keeps multer's whole buffer alive, and the router's limits count only its length. So the
/// content is copied, unless it is nearly all of the body.
async fn read_content(mut part: Field<'_>, body_bytes: usize) -> multer::Result<Bytes> {
    let mut chunks = Vec::new();
    while let Some(chunk) = part.chunk().await? {
        chunks.push(chunk);
    }
    Ok(match &chunks[..] {
        [chunk] if chunk.len() >= body_bytes - body_bytes / 16 => chunk.clone(),
        _ => chunks.concat().into(),
    })
}

async fn read_parts(
    mut multipart: Multipart<'_>,
    body_bytes: usize,
) -> Result<(Bytes, Blobs), Failure> {
    let (mut params, mut blobs, mut blob_bytes) = (Vec::new(), Vec::new(), 0);
    while let Some(part) = multipart.next_field().await.map_err(convert_error)? {
        if params.len() + blobs.len() > MAX_BLOB_PARTS {
            let message = format!("the request has more than {MAX_BLOB_PARTS} blobs");
            return Err(Failure::new(ErrorCode::TooLarge, message));
        }
        // multer would drop the start of such a part's content.
        if part.headers().is_empty() {
            return Err(convert_error(multer::Error::IncompleteHeaders));
        }
        let is_params = is_params_part(&part);
        let content = read_content(part, body_bytes)
            .await
            .map_err(convert_error)?;
        if is_params {
            params.push(content);
        } else {
            blob_bytes += content.len();
            check_size("the total of the blobs", blob_bytes, MAX_BLOB_BYTES)?;
            blobs.push((compute_sha256(&content), content));
        }
    }
    let [params] = params.try_into().map_err(|_| {
        let message = format!("a multipart body needs exactly one part named {PARAMS_PART_NAME:?}");
        Failure::new(ErrorCode::InvalidParams, message)
    })?;
    Ok((params, blobs))
}

fn convert_error(error: multer::Error) -> Failure {
    Failure::new(
        ErrorCode::InvalidParams,
        format!("invalid multipart body: {error}"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blobs_keep_every_byte() {
        // It has a preamble, transport padding, an empty blob, delimiter prefixes and an epilogue.
        let body = "preamble\r\n--edge \t\r\n\
            Content-Disposition: form-data; filename=\"params\"; name=\"a\"\r\n\r\n\
            --edge+\r\n\r\n--edg\r\n--edg\r\r\n--edge\r\n\
            content-disposition: form-data; name=params\r\n\r\n{}\r\n--edge\r\n\
            Content-Type: image/png\r\n\r\n\r\n--edge--\r\nepilogue\r\n--edge\r\n";
        let blobs = [&b"--edge+\r\n\r\n--edg\r\n--edg\r"[..], b""];
        let blobs = blobs.map(|blob| (compute_sha256(blob), Bytes::from(blob)));
        assert_eq!(
            parse_multipart(body.into(), "edge".into()),
            Ok(("{}".into(), blobs.into()))
        );
    }

    #[test]
    fn part_without_content_and_upper_case_parameter_are_accepted() {
        let body = "--edge\r\nContent-Type: image/png\r\n\r\n--edge\r\n\
            Content-Disposition: form-data; NAME=\"params\"\r\n\r\n{}\r\n\r\n--edge\r\n\
            Content-Disposition: form-data; NAME=\"PARAMS\"\r\n\r\n--edge--";
        let blobs = vec![(compute_sha256(b""), Bytes::new()); 2];
        assert_eq!(
            parse_multipart(body.into(), "edge".into()),
            Ok(("{}\r\n".into(), blobs))
        );
    }

    #[test]
    fn part_without_content_does_not_absorb_the_next_blob() {
        let body = "--edge\r\nContent-Disposition: form-data; name=params\r\n\r\n{}\r\n\
            --edge\r\nContent-Type: image/png\r\n\r\n\
            --edge\r\nContent-Type: image/png\r\n\r\npixels\r\n--edge--";
        let blobs = [&b""[..], b"pixels"].map(|blob| (compute_sha256(blob), Bytes::from(blob)));
        assert_eq!(
            parse_multipart(body.into(), "edge".into()),
            Ok(("{}".into(), blobs.into()))
        );
    }

    #[test]
    fn part_without_headers_is_refused() {
        let body = "--edge\r\n\r\nfirst\r\n\r\nsecond\r\n--edge--";
        let failure = parse_multipart(body.into(), "edge".into()).unwrap_err();
        assert!(failure.message.contains("headers"), "{failure}");
    }
}
