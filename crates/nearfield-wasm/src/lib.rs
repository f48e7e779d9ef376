//! [`nearfield_client::Device`] and its requests as a WebAssembly module, for the package in
//! `typescript/`, which provides the sockets, the clock and the timers. On other targets the crate
//! is empty.

#![cfg(target_family = "wasm")]

mod device;
mod host;
mod request;

use nearfield_client::{Failure, Reference};
use nearfield_wire::BlobReference;
use serde_json::json;
use wasm_bindgen::prelude::*;

#[wasm_bindgen(raw_module = "../dist/errors.js")]
extern "C" {
    #[wasm_bindgen(js_name = parseErrorBody)]
    fn parse_error_body(body: &str) -> JsValue;
}

/// Builds the `CallError` or `BusyError` for `failure`.
fn convert_failure(failure: Failure) -> JsValue {
    parse_error_body(&String::from_utf8_lossy(&failure.to_json()))
}

#[wasm_bindgen(js_name = canonicalizeParams)]
pub fn canonicalize_params(params: &[u8]) -> Result<Vec<u8>, JsValue> {
    nearfield_client::canonicalize_params(params).map_err(convert_failure)
}

#[wasm_bindgen(js_name = computeSha256)]
pub fn compute_sha256(content: &[u8]) -> Vec<u8> {
    nearfield_wire::compute_sha256(content).into()
}

/// Returns the fields of the reference `text` as JSON.
#[wasm_bindgen(js_name = parseReference)]
pub fn parse_reference(text: &str) -> Result<String, JsValue> {
    let reference: Reference = text.parse().map_err(convert_failure)?;
    let fields = json!({
        "function": reference.function.to_string(),
        "version": reference.version,
        "sha256": reference.to_hex_digest(),
        "length": reference.content.length,
    });
    Ok(fields.to_string())
}

/// Returns the text of the reference to a result with `content`.
#[wasm_bindgen(js_name = createReference)]
pub fn create_reference(
    function_name: &str,
    version: String,
    parameters_digest: &[u8],
    content: &[u8],
) -> Result<String, JsError> {
    let reference = Reference {
        function: function_name.parse()?,
        version,
        parameters_digest: parameters_digest.try_into()?,
        content: BlobReference::from_content(content),
    };
    Ok(reference.to_string())
}
