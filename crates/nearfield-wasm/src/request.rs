//! Builds requests from JavaScript's arguments.

use std::time::Duration;

use nearfield_client::{Blob, Failure, Method};
use serde::Deserialize;
use wasm_bindgen::prelude::*;

use crate::convert_failure;

/// The content of a blob, which JavaScript hashes with the processor's SHA instructions.
#[wasm_bindgen]
pub struct Content(Vec<u8>);

#[wasm_bindgen]
impl Content {
    #[wasm_bindgen(constructor)]
    pub fn new(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }

    /// Refuses an oversized blob before it is read or copied.
    #[wasm_bindgen(js_name = checkSize)]
    pub fn check_size(byte_count: f64) -> Result<(), JsValue> {
        Blob::check_size(byte_count as usize).map_err(convert_failure)
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Options {
    method: String,
    priority: String,
    version: Option<String>,
    traceparent: Option<String>,
    detach: bool,
    content: bool,
    upload_on_demand: bool,
}

#[wasm_bindgen]
pub struct Request(pub(crate) nearfield_client::Request);

#[wasm_bindgen]
impl Request {
    /// `options` is JSON.
    #[wasm_bindgen(constructor)]
    pub fn new(function_name: &str, params: &[u8], options: &str) -> Result<Self, JsValue> {
        let options: Options = serde_json::from_str(options).map_err(JsError::from)?;
        let priority = (options.priority.parse()).map_err(|error: String| JsError::new(&error))?;
        let method = match options.method.as_str() {
            "submit" => Method::Submit,
            "lookup" => Method::Lookup,
            "cancel" => Method::Cancel,
            _ => Method::Call,
        };
        let request = build_request(function_name, params, &options).map_err(convert_failure)?;
        Ok(Self(request.with_method(method).with_priority(priority)))
    }

    /// Takes the bytes of `content`, which the caller still frees.
    #[wasm_bindgen(js_name = addBlob)]
    pub fn add_blob(&mut self, content: &mut Content, sha256: &[u8]) -> Result<(), JsValue> {
        let sha256 = sha256.try_into().map_err(JsError::from)?;
        let blob = Blob::from_hashed(std::mem::take(&mut content.0), sha256);
        self.0 = self.0.clone().with_blob(blob).map_err(convert_failure)?;
        Ok(())
    }

    #[wasm_bindgen(js_name = addReference)]
    pub fn add_reference(&mut self, text: &str) -> Result<(), JsValue> {
        self.0 = (text.parse())
            .and_then(|reference| self.0.clone().with_reference(reference))
            .map_err(convert_failure)?;
        Ok(())
    }

    /// A negative `deadline_ms` counts as zero.
    #[wasm_bindgen(js_name = setDeadline)]
    pub fn set_deadline(&mut self, deadline_ms: f64) {
        let deadline = Duration::from_micros((deadline_ms * 1e3) as u64);
        self.0 = self.0.clone().with_deadline(deadline);
    }

    #[wasm_bindgen(js_name = getParametersDigest)]
    pub fn get_parameters_digest(&self) -> Vec<u8> {
        self.0.get_parameters_digest().into()
    }
}

fn build_request(
    function: &str,
    params: &[u8],
    options: &Options,
) -> Result<nearfield_client::Request, Failure> {
    let traceparent = options.traceparent.as_deref().map(str::parse).transpose()?;
    let request = nearfield_client::Request::new(function, params)?
        .with_traceparent(traceparent)
        .with_detach(options.detach)
        .with_content(options.content)
        .with_upload_on_demand(options.upload_on_demand);
    match &options.version {
        Some(version) => request.with_version(version),
        None => Ok(request),
    }
}
