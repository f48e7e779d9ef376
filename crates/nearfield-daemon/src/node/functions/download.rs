//! Sends packages to `nearfield backup`. The server admits only an administrator.

use hyper::StatusCode;
use nearfield_transport::http::{Response, create_response};
use nearfield_wire::{ErrorCode, Failure, Sha256Digest};

use super::{FunctionHost, run_blocking};

/// `name` is the hexadecimal digest of a chunk or a manifest.
pub(crate) async fn handle_download(host: &FunctionHost, name: &str) -> Result<Response, Failure> {
    let mut digest = Sha256Digest::default();
    hex::decode_to_slice(name, &mut digest)
        .map_err(|error| Failure::new(ErrorCode::InvalidParams, format!("digest: {error}")))?;
    let store = host.packages.store.clone();
    let content = (run_blocking(move || store.read_chunk(&digest)).await).ok_or_else(|| {
        Failure::new(
            ErrorCode::MissingBlob,
            "the node has no intact copy of the chunk",
        )
    })?;
    Ok(create_response(
        StatusCode::OK,
        "application/octet-stream",
        content,
    ))
}
