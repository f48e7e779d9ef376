//! `nearfield_reply`.

use std::ffi::{c_char, c_int};
use std::ptr;

use nearfield_client::{Request, RequestStatus, Stage, VersionedStatus};
use nearfield_wire::Sha256Digest;

use crate::owned::{Owned, Strings};

pub(crate) const STATE_FINISHED: c_int = 0;
const STATE_QUEUED: c_int = 1;
const STATE_RUNNING: c_int = 2;
const STATE_CANCELLED: c_int = 3;
pub(crate) const UNKNOWN_FRACTION: f32 = -1.0;

#[repr(C)]
pub struct ReplyFields {
    pub(crate) state: c_int,
    fraction: f32,
    pub(crate) function: *const c_char,
    pub(crate) version: *const c_char,
    params_sha256: *const c_char,
    pub(crate) name_digest: Sha256Digest,
    pub(crate) content: *const c_char,
    pub(crate) content_size: usize,
    source: *const c_char,
    node: *const c_char,
    site: *const c_char,
    stage_times_us: [u32; 5],
    pub(crate) omit_content: bool,
}

pub type ReplyObject = Owned<ReplyFields>;

pub(crate) fn create_reply(
    request: &Request,
    omit_content: bool,
    reply: VersionedStatus,
) -> *mut ReplyObject {
    let mut strings = Strings::default();
    let (state, fraction) = match reply.status {
        RequestStatus::Finished(_) => (STATE_FINISHED, None),
        RequestStatus::Queued => (STATE_QUEUED, None),
        RequestStatus::Running { fraction } => (STATE_RUNNING, fraction),
        RequestStatus::Cancelled => (STATE_CANCELLED, None),
    };
    let mut fields = ReplyFields {
        state,
        fraction: fraction.unwrap_or(UNKNOWN_FRACTION),
        function: strings.add_text(&request.get_function().to_string()),
        version: strings.add_text(&reply.version),
        params_sha256: strings.add_text(&hex::encode(request.get_params_sha256())),
        name_digest: request.get_parameters_digest(),
        content: ptr::null(),
        content_size: 0,
        source: ptr::null(),
        node: ptr::null(),
        site: ptr::null(),
        stage_times_us: [0; 5],
        omit_content: false,
    };
    if let RequestStatus::Finished(result) = reply.status {
        fields.content = strings.add_bytes(&result.content);
        fields.content_size = result.content.len();
        fields.source = strings.add_text(result.source.as_str());
        fields.node = strings.add_text(&result.node);
        fields.site = (result.get_site()).map_or(ptr::null(), |site| strings.add_text(site));
        fields.stage_times_us =
            Stage::ALL.map(|stage| result.stage_times.get_duration(stage).as_micros() as u32);
        fields.omit_content = omit_content;
    }
    Owned {
        fields,
        payload: (),
        strings,
    }
    .into_pointer()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nearfield_reply_free(reply: *mut ReplyObject) {
    // SAFETY: the header's contract.
    unsafe { Owned::free_pointer(reply) }
}
