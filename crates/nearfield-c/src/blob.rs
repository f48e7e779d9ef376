//! `nearfield_blob`.

use std::ffi::{c_char, c_void};
use std::ptr;

use bytes::Bytes;
use nearfield_client::{Blob, Input, Reference};
use nearfield_wire::BlobReference;

use crate::arguments::{read_slice, read_text, require_argument, write_output};
use crate::error::{Error, ErrorObject};
use crate::owned::{Owned, Strings};
use crate::reply::{ReplyFields, STATE_FINISHED};
use crate::request::CallbackContext;

#[repr(C)]
pub struct BlobFields {
    sha256: *const c_char,
    size: usize,
    reference: *const c_char,
    function: *const c_char,
    version: *const c_char,
}

pub type BlobObject = Owned<BlobFields, Input>;

type ReleaseCallback = extern "C" fn(CallbackContext);

/// The caller's memory, which is valid until this is dropped.
struct WrappedContent {
    bytes: &'static [u8],
    release: ReleaseCallback,
    context: CallbackContext,
}

impl AsRef<[u8]> for WrappedContent {
    fn as_ref(&self) -> &[u8] {
        self.bytes
    }
}

impl Drop for WrappedContent {
    fn drop(&mut self) {
        (self.release)(self.context);
    }
}

fn create_blob(input: Input, size: usize) -> *mut BlobObject {
    let mut strings = Strings::default();
    let mut fields = BlobFields {
        sha256: strings.add_text(&input.to_hex_digest()),
        size,
        reference: ptr::null(),
        function: ptr::null(),
        version: ptr::null(),
    };
    if let Input::Reference(reference) = &input {
        fields.reference = strings.add_text(&reference.to_string());
        fields.function = strings.add_text(&reference.function.to_string());
        fields.version = strings.add_text(&reference.version);
    }
    Owned {
        fields,
        payload: input,
        strings,
    }
    .into_pointer()
}

fn create_reference_blob(reference: Reference) -> *mut BlobObject {
    let size = reference.content.length as usize;
    create_blob(Input::Reference(reference), size)
}

unsafe fn compute_reference(reply: &ReplyFields) -> Result<Reference, Error> {
    if reply.state != STATE_FINISHED {
        let message = "reply->state is not NEARFIELD_STATE_FINISHED, so the reply has no result";
        return Err(Error::InvalidArgument(message.into()));
    }
    // SAFETY: the fields are as the header describes them.
    let (function, version, content) = unsafe {
        (
            read_text("reply->function", reply.function)?,
            read_text("reply->version", reply.version)?,
            read_slice("reply->content", reply.content.cast(), reply.content_size)?,
        )
    };
    if reply.omit_content {
        return Ok(String::from_utf8_lossy(content).parse()?);
    }
    Ok(Reference {
        function: (function.parse())
            .map_err(|error| Error::InvalidArgument(format!("reply->function: {error}")))?,
        version: version.into(),
        parameters_digest: reply.name_digest,
        content: BlobReference::from_content(content),
    })
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_blob_new(
    content: *const c_void,
    size: usize,
    blob: *mut *mut BlobObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe {
        write_output("blob", blob, || {
            let blob = Blob::copy_from_slice(read_slice("content", content.cast(), size)?)?;
            Ok(create_blob(Input::Blob(blob), size))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_blob_wrap(
    content: *const c_void,
    size: usize,
    release: Option<ReleaseCallback>,
    context: CallbackContext,
    blob: *mut *mut BlobObject,
) -> *mut ErrorObject {
    // It exists before any check, so that every failure releases the content.
    let owner = release.map(|release| WrappedContent {
        bytes: &[],
        release,
        context,
    });
    // SAFETY: the header's contract.
    unsafe {
        write_output("blob", blob, || {
            let mut owner = require_argument("release", owner)?;
            owner.bytes = read_slice("content", content.cast(), size)?;
            Ok(create_blob(
                Input::Blob(Blob::new(Bytes::from_owner(owner))?),
                size,
            ))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_blob_from_reply(
    reply: Option<&ReplyFields>,
    blob: *mut *mut BlobObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe {
        write_output("blob", blob, || {
            compute_reference(require_argument("reply", reply)?).map(create_reference_blob)
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_blob_from_reference(
    reference: *const c_char,
    blob: *mut *mut BlobObject,
) -> *mut ErrorObject {
    // SAFETY: the header's contract.
    unsafe {
        write_output("blob", blob, || {
            Ok(create_reference_blob(
                read_text("reference", reference)?.parse()?,
            ))
        })
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_blob_free(blob: *mut BlobObject) {
    // SAFETY: the header's contract.
    unsafe { Owned::free_pointer(blob) }
}
