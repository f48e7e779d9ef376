//! `nearfield._native`: the Rust client for Python. `python/nearfield` wraps it in the public API.
//!
//! The client's thread never takes the interpreter lock, so a busy interpreter delays no failover.

#![cfg(feature = "extension-module")]

mod call;
mod params;
mod reference;

use std::path::PathBuf;
use std::time::Duration;

use nearfield_client::{
    ClientConfig, ClientSettings, DeviceCredentials, Failure, Input, Method, Request,
};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::call::{Call, Notifier};
use crate::params::{Blob, Params, extract_input};
use crate::reference::Reference;

/// Builds the `CallError` or `BusyError` for `failure`.
fn convert_failure(failure: Failure) -> PyErr {
    let Failure {
        code,
        message,
        retryable,
        retry_after_ms,
        node,
        ..
    } = failure;
    Python::attach(|python| {
        let arguments = (code.as_str(), message, retryable, retry_after_ms, node);
        let module = python.import("nearfield._replies");
        module
            .and_then(|module| module.call_method1("build_error", arguments))
            .map_or_else(|error| error, PyErr::from_value)
    })
}

fn convert_io_error(error: std::io::Error) -> PyErr {
    match error.kind() {
        std::io::ErrorKind::InvalidInput => PyValueError::new_err(error.to_string()),
        _ => error.into(),
    }
}

fn convert_seconds(name: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds).map_err(|_| {
        PyValueError::new_err(format!(
            "{name} must be a finite, non-negative number of seconds, not {seconds}"
        ))
    })
}

/// Read from a `nearfield._client.Options`.
#[derive(FromPyObject)]
struct Options {
    deadline: f64,
    version: Option<String>,
    traceparent: Option<String>,
    priority: String,
    detach: bool,
    content: bool,
    upload_on_demand: bool,
}

#[pyclass(frozen, module = "nearfield._native")]
struct Client(nearfield_client::Client);

#[pymethods]
impl Client {
    /// `credentials` is the CA certificate in PEM and the device token.
    #[new]
    fn new(
        edges: Vec<String>,
        credentials: Option<(String, String)>,
        silence_timeout: f64,
    ) -> PyResult<Self> {
        let credentials =
            credentials.map(|(authority, token)| DeviceCredentials::new(&authority, &token));
        let config = ClientConfig {
            credentials: credentials
                .transpose()
                .map_err(|error| PyValueError::new_err(error.to_string()))?,
            silence_timeout: convert_seconds("silence_timeout", silence_timeout)?,
            ..ClientConfig::from_addresses(edges)
        };
        nearfield_client::Client::new(config)
            .map(Self)
            .map_err(convert_io_error)
    }

    /// `method` is `call`, `submit`, `lookup` or `cancel`.
    fn start_call(
        &self,
        method: &str,
        function: &str,
        params: &Bound<'_, PyAny>,
        blobs: Vec<Bound<'_, PyAny>>,
        options: Options,
    ) -> PyResult<Call> {
        let deadline = convert_seconds("deadline", options.deadline)?;
        let priority = options.priority.parse().map_err(PyValueError::new_err)?;
        let traceparent = options.traceparent.as_deref().map(str::parse);
        let traceparent = traceparent.transpose().map_err(convert_failure)?;
        let Params {
            encoded,
            mut inputs,
        } = Params::from_object(params)?;
        for blob in &blobs {
            inputs.push(match extract_input(blob)? {
                Some(input) => input,
                None => Input::Blob(Blob::new(blob.py(), blob.extract()?)?.0),
            });
        }
        let request = params.py().detach(|| Request::new(function, encoded));
        let request =
            request.and_then(|request| inputs.into_iter().try_fold(request, Request::with_input));
        let request = request.and_then(|request| match &options.version {
            Some(version) => request.with_version(version),
            None => Ok(request),
        });
        let request = request
            .map_err(convert_failure)?
            .with_deadline(deadline)
            .with_traceparent(traceparent)
            .with_priority(priority)
            .with_content(options.content)
            .with_upload_on_demand(options.upload_on_demand)
            .with_detach(options.detach);
        let method = match method {
            "lookup" => Method::Lookup,
            "cancel" => Method::Cancel,
            "submit" => Method::Submit,
            _ => Method::Call,
        };
        Ok(Call::new(
            request.get_parameters_digest(),
            self.0.start_operation(method, request),
        ))
    }
}

/// Returns the canonical CBOR of `params`. Two calls to a function merge if these bytes are equal.
#[pyfunction]
fn canonicalize(params: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
    let encoded = Params::from_object(params)?.encoded;
    params
        .py()
        .detach(|| nearfield_client::canonicalize_params(&encoded))
        .map_err(convert_failure)
}

/// Returns the `edges`, `ca_file` and `token` of the local cluster in `path`.
#[pyfunction]
fn read_data_directory(path: PathBuf) -> PyResult<(Vec<String>, Option<PathBuf>, Option<String>)> {
    let settings = ClientSettings::from_data_directory(&path).map_err(convert_io_error)?;
    Ok((settings.edges, settings.ca_file, settings.token))
}

#[pymodule(name = "_native")]
fn register_module(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Blob>()?;
    module.add_class::<Call>()?;
    module.add_class::<Client>()?;
    module.add_class::<Notifier>()?;
    module.add_class::<Reference>()?;
    module.add_function(wrap_pyfunction!(read_data_directory, module)?)?;
    module.add_function(wrap_pyfunction!(canonicalize, module)?)
}
