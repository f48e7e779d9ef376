//! Encodes a request of the worker protocol.

use std::fmt::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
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
    checkpoint: Option<Bytes>,
    blobs: Vec<([u8; 32], SegmentedBytes)>,
    traceparent: Option<Traceparent>,
}

impl RequestContent {
    pub fn new(run: &Run, params_json: String) -> Self {
        Self {
            params_json,
            checkpoint: run.checkpoint.clone(),
            blobs: run.blobs.clone(),
            traceparent: run.traceparent,
        }
    }
}

/// One request, which [`Self::prepare`] makes ready to be written without a copy of its parameters or
/// blobs. Any thread can do that.
pub(super) struct EncodedRequest {
    id: u64,
    batch_size: usize,
    content: RequestContent,
    /// The line up to the value of `params`. It is empty until the request has been prepared.
    header: String,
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
        Self {
            id,
            batch_size,
            content,
            header: String::new(),
            extent: extent.map(Arc::new),
        }
    }

    pub fn get_extent(&self) -> Option<Arc<Extent>> {
        self.extent.clone()
    }

    /// Counts the bytes that [`Self::prepare`] has yet to copy to shared memory.
    pub fn count_unshared_bytes(&self) -> usize {
        match self.extent.is_some() && self.header.is_empty() {
            true => self.content.blobs.iter().map(|(_, blob)| blob.len()).sum(),
            false => 0,
        }
    }

    /// Writes the header, and copies the blobs to their extent if they have one. It does so only once.
    pub fn prepare(&mut self) {
        if !self.header.is_empty() {
            return;
        }
        let offset = self.extent.as_deref().map(Extent::get_offset);
        self.header.reserve(64 + 120 * self.content.blobs.len());
        write_header(
            &mut self.header,
            self.id,
            self.batch_size,
            &self.content,
            offset,
        )
        .expect("a string accepts any text");
        if let Some((extent, mut offset)) = self.extent.as_ref().zip(offset) {
            for (_, blob) in &self.content.blobs {
                // SAFETY: this is the extent's only writer, and it holds `&mut self`.
                unsafe { extent.write_segments(offset, blob.get_segments()) };
                offset += get_aligned_length(blob);
            }
        }
    }

    /// Lists the bytes for the socket, which are complete only after [`Self::prepare`].
    pub fn list_parts(&self) -> impl Iterator<Item = &[u8]> {
        // A worker may take the first `],"params":` for the header's end, so the checkpoint is last.
        let checkpoint = (self.content.checkpoint.iter())
            .flat_map(|checkpoint| [br#","checkpoint":"#, &checkpoint[..]]);
        let line = [&self.header, &self.content.params_json].map(String::as_bytes);
        let line = line.into_iter().chain(checkpoint).chain([&b"}\n"[..]]);
        let blobs = self.content.blobs.iter().filter(|_| self.extent.is_none());
        let segments = blobs.flat_map(|(_, blob)| blob.get_segments());
        line.chain(segments.map(|segment| &segment[..]))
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
