//! Encodes a request of the worker protocol.

use std::fmt::{self, Write};
use std::sync::Arc;

use nearfield_wire::{SegmentedBytes, Traceparent};

use super::arena::{Arena, Extent};
use crate::run::Run;

/// The event loop copies this much in less time than it needs to wake another thread and be woken.
pub(super) const MAX_EVENT_LOOP_COPY_BYTES: usize = 128 << 10;
/// Smaller blobs cost a worker less when they come with the request's line.
const MIN_SHARED_BYTES: usize = 32 << 10;
/// Each blob in an arena starts on a cache line, which also suits every array type.
const BLOB_ALIGNMENT: usize = 64;

/// What a worker is told about one execution.
pub(super) struct RequestContent {
    params_json: String,
    blobs: Vec<([u8; 32], SegmentedBytes)>,
    traceparent: Option<Traceparent>,
}

impl RequestContent {
    pub fn new(run: &Run, params_json: String) -> Self {
        Self {
            params_json,
            blobs: run.blobs.clone(),
            traceparent: run.traceparent,
        }
    }
}

/// One request, ready to be written without a copy of its parameters or blobs.
pub(super) struct EncodedRequest {
    header: String,
    params_json: String,
    /// The blobs that follow the line, or with an `extent` those that have yet to be copied to it.
    blobs: Vec<([u8; 32], SegmentedBytes)>,
    extent: Option<Arc<Extent>>,
}

impl EncodedRequest {
    /// The blobs go to `arena` if they fit, and otherwise follow the line. It may be cancelled.
    pub async fn new(
        id: u64,
        batch_size: usize,
        content: RequestContent,
        arena: Option<&Arc<Arena>>,
    ) -> Self {
        let length = (content.blobs.iter())
            .map(|(_, blob)| get_aligned_length(blob))
            .sum();
        let extent = match arena.filter(|_| length >= MIN_SHARED_BYTES) {
            Some(arena) => arena.allocate_extent(length).await,
            None => None,
        };
        let mut header = String::with_capacity(64 + 120 * content.blobs.len());
        let offset = extent.as_ref().map(Extent::get_offset);
        write_header(&mut header, id, batch_size, &content, offset)
            .expect("a string accepts any text");
        Self {
            header,
            params_json: content.params_json,
            blobs: content.blobs,
            extent: extent.map(Arc::new),
        }
    }

    pub fn get_extent(&self) -> Option<Arc<Extent>> {
        self.extent.clone()
    }

    /// Counts the bytes that [`Self::fill_extent`] would copy.
    pub fn count_unshared_bytes(&self) -> usize {
        let blobs = self.blobs.iter().filter(|_| self.extent.is_some());
        blobs.map(|(_, blob)| blob.len()).sum()
    }

    /// Copies the blobs to shared memory, if they have an extent and are not there yet.
    pub fn fill_extent(&mut self) {
        let Some(extent) = &self.extent else { return };
        let mut offset = extent.get_offset();
        for (_, blob) in self.blobs.drain(..) {
            // SAFETY: this is the extent's only writer, and it holds `&mut self`.
            unsafe { extent.write_segments(offset, blob.get_segments()) };
            offset += get_aligned_length(&blob);
        }
    }

    /// Lists the bytes for the socket, which the worker may get only after [`Self::fill_extent`].
    pub fn list_parts(&self) -> impl Iterator<Item = &[u8]> {
        let line = [&self.header, &self.params_json, "}\n"].map(str::as_bytes);
        let blobs = self.blobs.iter().filter(|_| self.extent.is_none());
        let segments = blobs.flat_map(|(_, blob)| blob.get_segments());
        line.into_iter().chain(segments.map(|segment| &segment[..]))
    }
}

fn get_aligned_length(blob: &SegmentedBytes) -> usize {
    blob.len().next_multiple_of(BLOB_ALIGNMENT)
}

/// Writes a request's line up to the value of `params`. `offset` is that of its extent.
fn write_header(
    header: &mut String,
    id: u64,
    batch_size: usize,
    content: &RequestContent,
    mut offset: Option<usize>,
) -> fmt::Result {
    write!(header, r#"{{"id":{id},"#)?;
    if batch_size > 1 {
        write!(header, r#""batch_size":{batch_size},"#)?;
    }
    if let Some(traceparent) = &content.traceparent {
        write!(header, r#""traceparent":"{traceparent}","#)?;
    }
    header.push_str(r#""blobs":["#);
    for (index, (digest, blob)) in content.blobs.iter().enumerate() {
        let separator = if index == 0 { "" } else { "," };
        let mut digits = [0; 64];
        hex::encode_to_slice(digest, &mut digits).expect("each byte has two digits");
        let digits = str::from_utf8(&digits).expect("digits are ASCII");
        let length = blob.len();
        write!(
            header,
            r#"{separator}{{"length":{length},"sha256":"{digits}""#
        )?;
        if let Some(offset) = &mut offset {
            write!(header, r#","offset":{offset}"#)?;
            *offset += get_aligned_length(blob);
        }
        header.push('}');
    }
    header.write_str(r#"],"params":"#)
}
