//! `nearfield_error`.

use std::ffi::{c_char, c_int};
use std::{io, ptr};

use nearfield_client::{ErrorCode, Failure};

use crate::owned::{Owned, Strings};

pub(crate) enum Error {
    Call(Failure),
    InvalidArgument(String),
    System(io::Error),
    Closed(&'static str),
    Abandoned,
}

#[repr(C)]
pub struct ErrorFields {
    code: c_int,
    code_name: *const c_char,
    message: *const c_char,
    node: *const c_char,
    retry_after_ms: u32,
    retryable: bool,
}

pub type ErrorObject = Owned<ErrorFields>;

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self::Call(failure)
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidInput => Self::InvalidArgument(error.to_string()),
            _ => Self::System(error),
        }
    }
}

/// The match is exhaustive, so that a new code cannot be missing from the header unnoticed.
fn get_code_number(code: ErrorCode) -> c_int {
    match code {
        ErrorCode::Busy => 1,
        ErrorCode::InvalidParams => 2,
        ErrorCode::UnknownFunction => 3,
        ErrorCode::TooLarge => 4,
        ErrorCode::FunctionError => 5,
        ErrorCode::MissingBlob => 6,
        ErrorCode::AttemptsExhausted => 7,
        ErrorCode::Unavailable => 8,
        ErrorCode::ProgressTimeout => 9,
        ErrorCode::DeadlineExceeded => 10,
        ErrorCode::Unauthenticated => 11,
        ErrorCode::Forbidden => 12,
        ErrorCode::NotFound => 13,
        ErrorCode::Cancelled => 14,
    }
}

impl Error {
    pub fn into_pointer(self) -> *mut ErrorObject {
        let (code, code_name, message) = match &self {
            Self::Call(Failure { code, message, .. }) => {
                (get_code_number(*code), code.as_str(), message.as_str())
            }
            Self::InvalidArgument(message) => (100, "invalid-argument", message.as_str()),
            Self::System(error) => (101, "system", &*error.to_string()),
            Self::Closed(message) => (102, "closed", *message),
            Self::Abandoned => (103, "abandoned", "nearfield_abandon ended the wait"),
        };
        let mut strings = Strings::default();
        let mut fields = ErrorFields {
            code,
            code_name: strings.add_text(code_name),
            message: strings.add_text(message),
            node: ptr::null(),
            retry_after_ms: 0,
            retryable: false,
        };
        if let Self::Call(failure) = self {
            fields.node = (failure.node).map_or(ptr::null(), |node| strings.add_text(&node));
            fields.retry_after_ms = failure.retry_after_ms.unwrap_or(0);
            fields.retryable = failure.retryable;
        }
        Owned {
            fields,
            payload: (),
            strings,
        }
        .into_pointer()
    }
}

/// Returns null for success.
pub(crate) fn convert_outcome(outcome: Result<(), Error>) -> *mut ErrorObject {
    outcome.err().map_or(ptr::null_mut(), Error::into_pointer)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_error_free(error: *mut ErrorObject) {
    // SAFETY: the header's contract.
    unsafe { Owned::free_pointer(error) }
}
