//! The three forms in which the body of a call carries its parameters and blobs.

use bytes::Bytes;
use hyper::{HeaderMap, Uri};
use nearfield_wire::canonical::{canonicalize_json, insert_text};
use nearfield_wire::limits::{MAX_BLOB_BYTES, MAX_PARAMS_BYTES};
use nearfield_wire::{ErrorCode, Failure, Sha256Digest, compute_sha256};
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;

use super::multipart::{Blobs, MAX_MULTIPART_BYTES, find_boundary, parse_multipart};

pub enum BodyFormat {
    /// The body is the parameter map.
    Params,
    Multipart {
        boundary: String,
    },
    /// The body is one blob, whose digest belongs at `key` in the canonical `params`.
    Blob {
        key: String,
        params: Vec<u8>,
    },
}

impl BodyFormat {
    /// `blob_key` and `params_json` are the query parameters `blob` and `params`.
    pub fn new(
        headers: &HeaderMap,
        blob_key: Option<&str>,
        params_json: Option<&str>,
    ) -> Result<Self, Failure> {
        match (find_boundary(headers)?, blob_key, params_json) {
            (None, None, None) => Ok(Self::Params),
            (Some(boundary), None, None) => Ok(Self::Multipart { boundary }),
            (_, None, Some(_)) => Err(refuse_query(
                "`params` needs `blob`; without a blob, send the parameters as the body",
            )),
            (Some(_), Some(_), _) => Err(refuse_query(
                "with `blob`, the body must be the blob's bytes, not a multipart form",
            )),
            (None, Some(key), _) => {
                let params = canonicalize_json(params_json.unwrap_or("{}").as_bytes())
                    .map_err(|error| refuse_query(format_args!("`params`: {error}")))?;
                // A wrong key is refused before the upload.
                insert_digest(&params, key, "")?;
                let key = key.into();
                Ok(Self::Blob { key, params })
            }
        }
    }

    pub fn get_max_body_bytes(&self) -> usize {
        match self {
            Self::Params => MAX_PARAMS_BYTES,
            Self::Multipart { .. } => MAX_MULTIPART_BYTES,
            Self::Blob { .. } => MAX_BLOB_BYTES,
        }
    }

    /// Returns the encoded parameters, and the blobs with their digests.
    pub fn parse_body(self, body: Bytes) -> Result<(Bytes, Blobs), Failure> {
        self.parse_hashed_body(body, None)
    }

    /// Like [`parse_body`](Self::parse_body), with the `digest` of the whole body if that is known.
    pub fn parse_hashed_body(
        self,
        body: Bytes,
        digest: Option<Sha256Digest>,
    ) -> Result<(Bytes, Blobs), Failure> {
        match self {
            Self::Params => Ok((body, Blobs::new())),
            Self::Multipart { boundary } => parse_multipart(body, boundary),
            Self::Blob { key, params } => {
                super::check_size("the request body", body.len(), MAX_BLOB_BYTES)?;
                let digest = digest.unwrap_or_else(|| compute_sha256(&body));
                let params = insert_digest(&params, &key, &hex::encode(digest))?;
                // The router's limits count length, so the rest of the body's buffer is returned.
                let blob = Vec::from(body).into_boxed_slice().into();
                Ok((params.into(), vec![(digest, blob)]))
            }
        }
    }
}

fn insert_digest(params: &[u8], key: &str, hex_digest: &str) -> Result<Vec<u8>, Failure> {
    insert_text(params, key, hex_digest)
        .map_err(|error| refuse_query(format_args!("`blob` is {key:?}, but {error}")))
}

/// Decodes the query as a form. Refuses what would give different `params` one identity: invalid UTF-8,
/// and a `+` that may stand for itself. A form encoder, for which it is a space, also escapes `:`.
pub fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, Failure> {
    let query = uri.query().unwrap_or_default();
    (percent_decode_str(query).decode_utf8()).map_err(refuse_query)?;
    if let Some(pair) = (query.split('&')).find(|pair| pair.contains('+') && pair.contains(':')) {
        let name = pair.split('=').next().unwrap_or_default();
        return Err(refuse_query(format_args!(
            "the `+` in {name:?} may be a plus sign or a space; write %2B or %20, as encodeURIComponent does"
        )));
    }
    serde_urlencoded::from_str(query).map_err(refuse_query)
}

pub fn refuse_query(error: impl std::fmt::Display) -> Failure {
    Failure::new(
        ErrorCode::InvalidParams,
        format!("invalid query string: {error}"),
    )
}
