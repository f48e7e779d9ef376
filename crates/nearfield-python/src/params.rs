//! Converts Python values to plain CBOR, which `nearfield-wire` then canonicalizes.
//!
//! Going through `json.dumps` would lose `bytes` values, and would merge the keys `1` and `"1"`.
//! Only the order of keys differs from the canonical form, so the size limit applies to both alike.

use bytes::Bytes;
use nearfield_client::{ErrorCode, Failure, Input};
use nearfield_wire::canonical::{MAX_DEPTH, MAX_PARAMS_BYTES, write_canonical_float};
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use pyo3::sync::PyOnceLock;
use pyo3::types::{
    PyBool, PyDict, PyFloat, PyInt, PyList, PyMapping, PyMemoryView, PyString, PyTuple, PyType,
};

use crate::convert_failure;
use crate::reference::Reference;

const UNSIGNED: u8 = 0x00;
const NEGATIVE: u8 = 0x20;
const BYTES: u8 = 0x40;
const TEXT: u8 = 0x60;
const ARRAY: u8 = 0x80;
const MAP: u8 = 0xa0;
const FALSE: u8 = 0xf4;
const NULL: u8 = 0xf6;

/// The values of `dtype.kind` for booleans, integers, floats, text, bytes and Python objects.
const LOSSLESS_DTYPE_KINDS: &str = "biufUTSVO";

static ARRAY_TYPE: PyOnceLock<Py<PyType>> = PyOnceLock::new();
static DECIMAL_TYPE: PyOnceLock<Py<PyType>> = PyOnceLock::new();

/// Bytes that travel apart from the parameters, and only if the executor needs them.
///
/// A Blob inside `params` stands for its hex SHA-256 and is attached to the call.
#[pyclass(frozen, module = "nearfield")]
pub struct Blob(pub nearfield_client::Blob);

#[pymethods]
impl Blob {
    #[new]
    pub fn new(python: Python<'_>, content: PyBackedBytes) -> PyResult<Self> {
        let content = Bytes::from_owner(content);
        python
            .detach(|| nearfield_client::Blob::new(content))
            .map(Self)
            .map_err(convert_failure)
    }

    /// The SHA-256 of the content, in hex.
    #[getter]
    fn get_sha256(&self) -> String {
        self.0.to_hex_digest()
    }
}

/// Returns `None` unless `value` is a `Blob`, a `Reference` or a `Result`.
pub fn extract_input(value: &Bound<'_, PyAny>) -> PyResult<Option<Input>> {
    static RESULT_TYPE: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    if let Ok(blob) = value.cast::<Blob>() {
        Ok(Some(Input::Blob(blob.get().0.clone())))
    } else if let Ok(reference) = value.cast::<Reference>() {
        Ok(Some(Input::Reference(reference.get().0.clone())))
    } else if value.is_instance(RESULT_TYPE.import(
        value.py(),
        "nearfield._replies",
        "Result",
    )?)? {
        extract_input(&value.getattr("reference")?)
    } else {
        Ok(None)
    }
}

/// Parameters in JSON or CBOR, with the inputs that they embedded.
pub struct Params {
    pub encoded: Bytes,
    pub inputs: Vec<Input>,
}

impl Params {
    /// Accepts a mapping, JSON as `str`, or JSON or CBOR as `bytes`.
    pub fn from_object(params: &Bound<'_, PyAny>) -> PyResult<Self> {
        let mut encoder = Encoder::default();
        let encoded = if let Ok(text) = params.extract::<PyBackedStr>() {
            Bytes::from_owner(text)
        } else if let Ok(bytes) = params.extract::<PyBackedBytes>() {
            Bytes::from_owner(bytes)
        } else if params.is_instance_of::<PyMapping>() {
            encoder.write_value(params, 1).map_err(|error| {
                convert_failure(Failure::new(
                    error.code,
                    format!("params{}: {}", error.path, error.reason),
                ))
            })?;
            encoder.buffer.into()
        } else {
            let message = format!(
                "params must be a mapping, or valid JSON or CBOR, not {}",
                params.get_type()
            );
            return Err(convert_failure(Failure::new(
                ErrorCode::InvalidParams,
                message,
            )));
        };
        Ok(Self {
            encoded,
            inputs: encoder.inputs,
        })
    }
}

#[derive(Default)]
struct Encoder {
    buffer: Vec<u8>,
    inputs: Vec<Input>,
}

struct EncodeError {
    code: ErrorCode,
    /// Subscripts that lead to the value, such as `['chunks'][2]`.
    path: String,
    reason: String,
}

impl EncodeError {
    fn new(reason: impl ToString) -> Self {
        Self {
            code: ErrorCode::InvalidParams,
            path: String::new(),
            reason: reason.to_string(),
        }
    }

    fn prepend_subscript(mut self, subscript: impl std::fmt::Debug) -> Self {
        self.path.insert_str(0, &format!("[{subscript:?}]"));
        self
    }
}

impl From<PyErr> for EncodeError {
    fn from(error: PyErr) -> Self {
        Self::new(error)
    }
}

/// The `items()` of some mappings with repeated keys, such as a URL's query, has one value for each key.
fn list_entries<'py>(
    mapping: &Bound<'py, PyMapping>,
) -> PyResult<Vec<(Bound<'py, PyAny>, Bound<'py, PyAny>)>> {
    for name in ["multi_items", "allitems"] {
        // An attribute of the instance may be one of its entries.
        if mapping.get_type().hasattr(name)? {
            let entries = mapping.call_method0(name)?.try_iter()?;
            return entries.map(|entry| entry?.extract()).collect();
        }
    }
    mapping.items()?.extract()
}

impl Encoder {
    fn write_value(&mut self, value: &Bound<'_, PyAny>, depth: usize) -> Result<(), EncodeError> {
        self.check_size(0)?;
        if let Ok(text) = value.cast::<PyString>() {
            self.write_string(TEXT, text.to_str()?.as_bytes())?;
        } else if let Ok(boolean) = value.cast::<PyBool>() {
            self.buffer.push(FALSE + u8::from(boolean.is_true()));
        } else if value.is_instance_of::<PyInt>() {
            self.write_integer(value)?;
        } else if let Ok(float) = value.cast::<PyFloat>() {
            self.write_float(float.value())?;
        } else if value.is_none() {
            self.buffer.push(NULL);
        } else if let Ok(dictionary) = value.cast::<PyDict>() {
            // A subclass's `items()` may be lossy, as that of a dictionary with repeated keys is.
            if value.len()? != dictionary.len() {
                return Err(EncodeError::new(format!(
                    "{} keeps its entries outside its dict; convert it to a dict",
                    value.get_type()
                )));
            }
            self.write_map(dictionary.iter().collect(), depth)?;
        } else if value.is_instance_of::<PyList>() || value.is_instance_of::<PyTuple>() {
            let elements = value.try_iter()?.collect::<PyResult<Vec<_>>>()?;
            self.begin_container(ARRAY, elements.len(), depth)?;
            for (index, element) in elements.iter().enumerate() {
                self.write_value(element, depth + 1)
                    .map_err(|error| error.prepend_subscript(index))?;
            }
        } else if let Some(input) = extract_input(value)? {
            self.write_string(TEXT, input.to_hex_digest().as_bytes())?;
            self.inputs.push(input);
        } else if let Ok(bytes) = value.extract::<PyBackedBytes>() {
            self.write_string(BYTES, &bytes)?;
        } else if let Ok(mapping) = value.cast::<PyMapping>() {
            self.write_map(list_entries(mapping)?, depth)?;
        } else if value.is_instance(DECIMAL_TYPE.import(value.py(), "decimal", "Decimal")?)? {
            self.write_json_number(value.str()?.to_str()?)?;
        } else if value.is_exact_instance(ARRAY_TYPE.import(value.py(), "array", "array")?)
            || value.is_instance_of::<PyMemoryView>()
        {
            self.write_value(&value.call_method0("tolist")?, depth)?;
        } else if value.hasattr("tolist")? {
            self.write_value(&convert_numpy_value(value)?, depth)?;
        } else if let Ok(integer) = value.call_method0("__index__") {
            self.write_integer(&integer)?;
        } else {
            return Err(EncodeError::new(format!(
                "{} is not a parameter type",
                value.get_type()
            )));
        }
        Ok(())
    }

    fn write_map<'py>(
        &mut self,
        entries: Vec<(Bound<'py, PyAny>, Bound<'py, PyAny>)>,
        depth: usize,
    ) -> Result<(), EncodeError> {
        self.begin_container(MAP, entries.len(), depth)?;
        for (key, value) in entries {
            if !key.is_instance_of::<PyString>() {
                return Err(EncodeError::new(format!("key {key:?} is not a str")));
            }
            self.write_value(&key, depth)?;
            self.write_value(&value, depth + 1)
                .map_err(|error| error.prepend_subscript(key))?;
        }
        Ok(())
    }

    /// The depth limit also ends the recursion into a container that holds itself.
    fn begin_container(
        &mut self,
        major: u8,
        length: usize,
        depth: usize,
    ) -> Result<(), EncodeError> {
        if depth > MAX_DEPTH {
            return Err(EncodeError::new(nearfield_wire::canonical::Reason::TooDeep));
        }
        self.write_head(major, length as u64);
        Ok(())
    }

    fn write_integer(&mut self, integer: &Bound<'_, PyAny>) -> Result<(), EncodeError> {
        let (major, argument) = match integer.extract::<i64>() {
            Ok(value @ ..0) => (NEGATIVE, !value as u64),
            Ok(value) => (UNSIGNED, value as u64),
            Err(_) => {
                let out_of_range =
                    |_| EncodeError::new(nearfield_wire::canonical::Reason::IntegerOutOfRange);
                (UNSIGNED, integer.extract::<u64>().map_err(out_of_range)?)
            }
        };
        self.write_head(major, argument);
        Ok(())
    }

    /// JSON encoders spell a float by its shortest digits. From 2^53 on, those name another integer
    /// than the float's exact value, so the same spelling is used here.
    fn write_float(&mut self, value: f64) -> Result<(), EncodeError> {
        if value.is_finite() && value.abs() >= (1u64 << f64::MANTISSA_DIGITS) as f64 {
            return self.write_json_number(&format!("{value:e}"));
        }
        write_canonical_float(value, &mut self.buffer).map_err(EncodeError::new)
    }

    fn write_json_number(&mut self, text: &str) -> Result<(), EncodeError> {
        let encoded = nearfield_wire::canonical::canonicalize_json_number(text)
            .map_err(|error| EncodeError::new(format!("{text:.40}: {error}")))?;
        self.buffer.extend(encoded);
        Ok(())
    }

    fn write_string(&mut self, major: u8, content: &[u8]) -> Result<(), EncodeError> {
        self.check_size(content.len())?;
        self.write_head(major, content.len() as u64);
        self.buffer.extend_from_slice(content);
        Ok(())
    }

    fn write_head(&mut self, major: u8, argument: u64) {
        let (additional, width) = match argument {
            0..24 => (argument as u8, 0),
            24..0x100 => (24, 1),
            0x100..0x1_0000 => (25, 2),
            0x1_0000..0x1_0000_0000 => (26, 4),
            _ => (27, 8),
        };
        self.buffer.push(major | additional);
        self.buffer
            .extend_from_slice(&argument.to_be_bytes()[8 - width..]);
    }

    fn check_size(&self, added_bytes: usize) -> Result<(), EncodeError> {
        if self.buffer.len() + added_bytes > MAX_PARAMS_BYTES {
            let reason = format!("the parameters exceed the limit of {MAX_PARAMS_BYTES} bytes");
            return Err(EncodeError {
                code: ErrorCode::TooLarge,
                ..EncodeError::new(reason)
            });
        }
        Ok(())
    }
}

/// Converts a NumPy array or scalar, such as a crop box from OpenCV, to Python values.
///
/// `tolist` drops time units, field names and whatever another library's type adds, such as an
/// index. Unequal values would then have one identity, so only known types are converted.
fn convert_numpy_value<'py>(value: &Bound<'py, PyAny>) -> Result<Bound<'py, PyAny>, EncodeError> {
    let value_type = value.get_type();
    let description = if value_type.module()?.to_str()?.split('.').next() == Some("numpy") {
        let dtype = value.getattr("dtype")?;
        if LOSSLESS_DTYPE_KINDS.contains(dtype.getattr("kind")?.extract::<char>()?)
            && dtype.getattr("names")?.is_none()
            && let converted = value.call_method0("tolist")?
            && !converted.hasattr("tolist")?
        {
            return Ok(converted);
        }
        format!("dtype {dtype}")
    } else {
        value_type.to_string()
    };
    Err(EncodeError::new(format!(
        "{description} is not a parameter type: convert it to text, numbers, lists or mappings \
         that keep its units and labels"
    )))
}
