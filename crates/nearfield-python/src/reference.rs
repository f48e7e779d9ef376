//! `nearfield.Reference`.

use nearfield_wire::{BlobReference, Sha256Digest};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// Names a saved result. `str(reference)` and `Reference(text)` convert it to and from text.
///
/// A Reference inside `params` stands for the result's hex SHA-256, and supplies that blob.
#[pyclass(frozen, eq, hash, module = "nearfield")]
#[derive(PartialEq, Hash)]
pub struct Reference(pub nearfield_client::Reference);

#[pymethods]
impl Reference {
    #[new]
    fn new(text: &str) -> PyResult<Self> {
        text.parse().map(Self).map_err(crate::convert_failure)
    }

    #[staticmethod]
    #[pyo3(name = "_from_content")]
    fn from_content(
        python: Python<'_>,
        function: &str,
        version: String,
        parameters_digest: Sha256Digest,
        content: &[u8],
    ) -> PyResult<Self> {
        Ok(Self(nearfield_client::Reference {
            function: function
                .parse()
                .map_err(|error| PyValueError::new_err(format!("{error}")))?,
            version,
            parameters_digest,
            content: python.detach(|| BlobReference::from_content(content)),
        }))
    }

    /// The SHA-256 of the result's content, in hex.
    #[getter]
    fn get_sha256(&self) -> String {
        self.0.to_hex_digest()
    }

    /// The length of the result's content, in bytes.
    #[getter]
    fn get_length(&self) -> u32 {
        self.0.content.length
    }

    #[getter]
    fn get_function(&self) -> String {
        self.0.function.to_string()
    }

    #[getter]
    fn get_version(&self) -> &str {
        &self.0.version
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }

    fn __repr__(&self) -> String {
        format!("Reference('{}')", self.0)
    }

    fn __getnewargs__(&self) -> (String,) {
        (self.0.to_string(),)
    }
}
