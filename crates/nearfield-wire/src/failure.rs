//! Busy refusals and failure notices.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a router without a route gives as its reason for not being ready.
pub const NO_ROUTE_REASON: &str = "no route to any function";
/// The reason of a router whose versions may be outdated, and which therefore delivers no outcome.
pub const UNCONFIRMED_REASON: &str =
    "no compute node with a lease, and no majority of the zone, confirms the active versions";

/// Why a request has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ErrorCode {
    Busy,
    InvalidParams,
    UnknownFunction,
    TooLarge,
    FunctionError,
    MissingBlob,
    AttemptsExhausted,
    Unavailable,
    ProgressTimeout,
    DeadlineExceeded,
    Unauthenticated,
    Forbidden,
    /// A lookup or a cancellation found neither an outcome nor pending work.
    NotFound,
    Cancelled,
}

impl ErrorCode {
    pub const ALL: [Self; 14] = [
        Self::Busy,
        Self::InvalidParams,
        Self::UnknownFunction,
        Self::TooLarge,
        Self::FunctionError,
        Self::MissingBlob,
        Self::AttemptsExhausted,
        Self::Unavailable,
        Self::ProgressTimeout,
        Self::DeadlineExceeded,
        Self::Unauthenticated,
        Self::Forbidden,
        Self::NotFound,
        Self::Cancelled,
    ];

    pub fn as_str(self) -> &'static str {
        self.get_name_and_status().0
    }

    pub fn get_http_status(self) -> u16 {
        self.get_name_and_status().1
    }

    /// Returns whether sending the same request again can succeed without an operator.
    pub fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::Busy
                | Self::MissingBlob
                | Self::Unavailable
                | Self::ProgressTimeout
                | Self::DeadlineExceeded
        )
    }

    fn get_name_and_status(self) -> (&'static str, u16) {
        match self {
            Self::Busy => ("busy", 429),
            Self::InvalidParams => ("invalid-params", 400),
            Self::UnknownFunction => ("unknown-function", 404),
            Self::TooLarge => ("too-large", 413),
            Self::FunctionError => ("function-error", 422),
            Self::MissingBlob => ("missing-blob", 424),
            Self::AttemptsExhausted => ("attempts-exhausted", 500),
            Self::Unavailable => ("unavailable", 503),
            Self::ProgressTimeout => ("progress-timeout", 504),
            Self::DeadlineExceeded => ("deadline-exceeded", 504),
            Self::Unauthenticated => ("unauthenticated", 401),
            Self::Forbidden => ("forbidden", 403),
            Self::NotFound => ("not-found", 404),
            Self::Cancelled => ("cancelled", 409),
        }
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// A reply other than a result. Its serde form is for JSON only.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct Failure {
    pub code: ErrorCode,
    pub message: String,
    pub retryable: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u32>,
    /// The node that failed or refused, when it is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<String>,
    /// Limits a `cancelled` to this caller. A router forwards its other callers' requests again.
    #[doc(hidden)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancelled_caller: Option<u64>,
    /// Limits a `cancelled` to these calls, in the same way. No device receives it.
    #[doc(hidden)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub call_cutoff: Option<Box<crate::link::CallCutoff>>,
}

#[derive(Serialize, Deserialize)]
struct ErrorBody<F> {
    error: F,
}

impl Failure {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            retryable: code.is_retryable(),
            retry_after_ms: None,
            node: None,
            cancelled_caller: None,
            call_cutoff: None,
        }
    }

    pub fn new_busy(message: impl Into<String>, retry_after_ms: u32) -> Self {
        Self {
            retry_after_ms: Some(retry_after_ms),
            ..Self::new(ErrorCode::Busy, message)
        }
    }

    pub fn with_node(self, node: impl Into<String>) -> Self {
        Self {
            node: Some(node.into()),
            ..self
        }
    }

    /// Returns the body `{"error": {…}}` of an HTTP error or a Nack.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(&ErrorBody { error: self }).expect("a Failure has only text keys")
    }

    /// Reads an error body. An unreadable one becomes `unavailable`, so its waiters get a reply.
    pub fn from_json(body: &[u8]) -> Self {
        match serde_json::from_slice(body) {
            Ok(ErrorBody { error }) => error,
            Err(error) => Self::new(
                ErrorCode::Unavailable,
                format!("unreadable error body: {error}"),
            ),
        }
    }
}
