//! Function names, as text and as NDN name components.

use std::borrow::Borrow;
use std::fmt::{self, Write};
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_FUNCTION_NAME_BYTES;
use crate::tlv::{self, types};

/// A function name or name prefix, such as `/port/stack-plan`, held as encoded name components.
///
/// It borrows as `[u8]`, so a map keyed by it can be searched with a slice of a packet.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct FunctionName(Arc<[u8]>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("function name {0:?} must start with '/', as in \"/port/stack-plan\"")]
    NotAbsolute(String),
    #[error(
        "function name {0:?} must consist of non-empty components of ASCII letters, digits, '-', '_', '.' and '~'"
    )]
    InvalidComponent(String),
    #[error("function name has {0} bytes; the limit is {MAX_FUNCTION_NAME_BYTES}")]
    TooLong(usize),
}

impl FunctionName {
    /// Returns the encoded components, without a Name header.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

fn is_unreserved(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-_.~".contains(&byte)
}

/// `/` alone is the empty prefix, which every name has.
impl FromStr for FunctionName {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        if text.len() > MAX_FUNCTION_NAME_BYTES {
            return Err(NameError::TooLong(text.len()));
        }
        let path = text
            .strip_prefix('/')
            .ok_or_else(|| NameError::NotAbsolute(text.into()))?;
        let mut components = Vec::with_capacity(text.len() + 8);
        for component in path.split_terminator('/') {
            if !component.bytes().all(is_unreserved) || component.bytes().all(|byte| byte == b'.') {
                return Err(NameError::InvalidComponent(text.into()));
            }
            tlv::write_element(
                &mut components,
                types::GENERIC_COMPONENT,
                component.as_bytes(),
            );
        }
        if components.len() > MAX_FUNCTION_NAME_BYTES {
            return Err(NameError::TooLong(components.len()));
        }
        Ok(Self(components.into()))
    }
}

/// Formats encoded name `components` as a URI path. Bytes from a peer are percent-encoded and cut
/// at the name limit, so the text is safe in logs and headers.
pub fn format_name(mut components: &[u8]) -> String {
    let mut text = String::with_capacity(components.len().min(MAX_FUNCTION_NAME_BYTES));
    while text.len() < MAX_FUNCTION_NAME_BYTES
        && let Ok((_, value)) = tlv::read_element(&mut components)
    {
        text.push('/');
        for &byte in value.iter().take(MAX_FUNCTION_NAME_BYTES) {
            if is_unreserved(byte) {
                text.push(byte.into());
            } else {
                write!(text, "%{byte:02X}").expect("writing to a String cannot fail");
            }
        }
    }
    if text.is_empty() { "/".into() } else { text }
}

impl TryFrom<String> for FunctionName {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        text.parse()
    }
}

impl From<FunctionName> for String {
    fn from(name: FunctionName) -> Self {
        format_name(&name.0)
    }
}

impl Borrow<[u8]> for FunctionName {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for FunctionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format_name(&self.0))
    }
}

impl fmt::Debug for FunctionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
