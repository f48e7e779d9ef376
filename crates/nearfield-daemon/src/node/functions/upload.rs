//! Receives a package from `nearfield function deploy`. The server admits only an administrator.

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use nearfield_package::{MAX_MANIFEST_BYTES, PackageError};
use nearfield_transport::http::{Request, Response, create_json_response};
use nearfield_wire::{ErrorCode, Failure, Sha256Digest, compute_sha256};

use super::{FunctionHost, run_blocking};
use crate::monitor::functions::PACKAGES_PATH;

pub(crate) async fn handle_upload(
    host: &FunctionHost,
    request: Request,
) -> Result<Response, Failure> {
    let refuse = |message: String| Failure::new(ErrorCode::InvalidParams, message);
    let suffix = request.uri().path()[PACKAGES_PATH.len()..].to_owned();
    let body = Limited::new(request.into_body(), MAX_MANIFEST_BYTES as usize)
        .collect()
        .await;
    let body = body
        .map_err(|error| refuse(format!("invalid request body: {error}")))?
        .to_bytes();
    let missing_chunks = store_upload(host, &suffix, body)
        .await
        .map_err(|error| match error {
            PackageError::Invalid(message) => refuse(message),
            error => Failure::new(ErrorCode::Unavailable, error.to_string()),
        })?;
    Ok(create_json_response(
        StatusCode::OK,
        &Vec::from_iter(missing_chunks.iter().map(hex::encode)),
    ))
}

/// `body` is a manifest, whose missing chunks this returns, or a chunk of the package `/DIGEST`.
async fn store_upload(
    host: &FunctionHost,
    suffix: &str,
    body: Bytes,
) -> Result<Vec<Sha256Digest>, PackageError> {
    let Some(name) = suffix.strip_prefix('/') else {
        let package = host.open_package(body.into()).await?;
        package.set_uploading(true);
        return Ok(package.list_missing_chunks());
    };
    let mut digest = Sha256Digest::default();
    let package = (hex::decode_to_slice(name, &mut digest).ok())
        .and_then(|()| host.packages.store.find_package(&digest))
        .ok_or_else(|| {
            PackageError::Invalid(format!("the node has no manifest of package {name:?}"))
        })?;
    run_blocking(move || {
        let result = package.write_chunk(&compute_sha256(&body), &body);
        package.set_uploading(result.is_ok());
        result.map(|()| Vec::new())
    })
    .await
}
