//! `nearfield_request` and `nearfield_canonicalize`.

use std::ffi::{c_char, c_int, c_void};
use std::future::poll_fn;
use std::time::Duration;

use nearfield_client::{Client, Method, Priority, Request, Update, canonicalize_params};

use crate::arguments::{
    read_optional_text, read_params, read_slice, read_text, require_argument, write_output,
};
use crate::blob::BlobObject;
use crate::error::{Error, ErrorObject};
use crate::owned::{Owned, Strings};
use crate::reply::{ReplyObject, UNKNOWN_FRACTION, create_reply};

type ProgressCallback = extern "C" fn(CallbackContext, f32);

#[repr(C)]
pub struct RequestFields {
    function: *const c_char,
    params: *const c_void,
    params_size: usize,
    blobs: *const *const BlobObject,
    blob_count: usize,
    deadline_ms: u32,
    priority: c_int,
    version: *const c_char,
    traceparent: *const c_char,
    detach: bool,
    omit_content: bool,
    upload_on_demand: bool,
    on_progress: Option<ProgressCallback>,
    context: CallbackContext,
}

/// The caller's pointer, which the library only passes back.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct CallbackContext(*mut c_void);

// SAFETY: the library never dereferences it, and the header says in which thread callbacks run.
unsafe impl Send for CallbackContext {}

/// A checked request that borrows nothing from C.
pub(crate) struct OwnedRequest {
    request: Request,
    omit_content: bool,
    on_progress: Option<ProgressCallback>,
    pub context: CallbackContext,
}

impl RequestFields {
    pub(crate) unsafe fn build_request(&self) -> Result<OwnedRequest, Error> {
        // SAFETY: the fields are as the header describes them.
        let (function, params, blobs, version, traceparent) = unsafe {
            (
                read_text("function", self.function)?,
                read_params(self.params, self.params_size)?,
                read_slice("blobs", self.blobs, self.blob_count)?,
                read_optional_text("version", self.version)?,
                read_optional_text("traceparent", self.traceparent)?,
            )
        };
        let priority = match self.priority {
            -1 => Priority::Low,
            0 => Priority::Normal,
            1 => Priority::High,
            other => {
                let message = format!("priority is {other}, which is no nearfield_priority");
                return Err(Error::InvalidArgument(message));
            }
        };
        let mut request = Request::new(function, params)?
            .with_priority(priority)
            .with_traceparent(traceparent.map(str::parse).transpose()?)
            .with_detach(self.detach)
            .with_content(!self.omit_content)
            .with_upload_on_demand(self.upload_on_demand);
        if self.deadline_ms > 0 {
            request = request.with_deadline(Duration::from_millis(self.deadline_ms.into()));
        }
        if let Some(version) = version {
            request = request.with_version(version)?;
        }
        for blob in blobs {
            // SAFETY: each element is null or a live blob.
            let blob = require_argument("an element of blobs", unsafe { blob.as_ref() })?;
            request = request.with_input(blob.payload.clone())?;
        }
        Ok(OwnedRequest {
            request,
            omit_content: self.omit_content,
            on_progress: self.on_progress,
            context: self.context,
        })
    }
}

impl OwnedRequest {
    /// Sends the request now. The future runs the progress callback.
    pub fn send(
        self,
        client: &Client,
        method: Method,
    ) -> impl Future<Output = Result<*mut ReplyObject, Error>> + Send + use<> {
        let Self {
            request,
            omit_content,
            on_progress,
            context,
        } = self;
        let mut operation = client.start_operation(method, request.clone());
        async move {
            loop {
                match poll_fn(|context| operation.poll_update(context)).await {
                    Update::Reply(reply) => {
                        return Ok(create_reply(&request, omit_content, reply?));
                    }
                    Update::Progress(progress) => {
                        if let Some(on_progress) = on_progress {
                            on_progress(context, progress.fraction.unwrap_or(UNKNOWN_FRACTION));
                        }
                    }
                }
            }
        }
    }
}

#[repr(C)]
pub struct BufferFields {
    content: *const u8,
    size: usize,
}

pub type BufferObject = Owned<BufferFields, Vec<u8>>;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_canonicalize(
    params: *const c_void,
    params_size: usize,
    canonical: *mut *mut BufferObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe {
        write_output("canonical", canonical, || {
            let payload = canonicalize_params(read_params(params, params_size)?)?;
            let fields = BufferFields {
                content: payload.as_ptr(),
                size: payload.len(),
            };
            Ok(Owned {
                fields,
                payload,
                strings: Strings::default(),
            }
            .into_pointer())
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_buffer_free(buffer: *mut BufferObject) {
    // SAFETY: the header's contract.
    unsafe { Owned::free_pointer(buffer) }
}
