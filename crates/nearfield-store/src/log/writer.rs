//! The event loop's side of the log: collects records into frames for the sync thread.

use std::sync::Arc;

use nearfield_replication::SyncId;

use super::allocation::get_restart_reserve_bytes;
use super::frame::{FrameHeader, HEADER_LENGTH};
use super::{LogPosition, RecoveredLog, SealedSegment, Syncer, get_buffer_capacity};
use crate::checkpoint::Checkpoint;
use crate::record::{encode_record, get_record_length};
use crate::write_buffer::WriteBuffer;

pub(crate) struct LogWriter {
    syncer: Arc<Syncer>,
    salt: u64,
    /// The end of the frames that the sync thread has received.
    position: LogPosition,
    segment_bytes: u64,
    segment_limit: u64,
    /// The end of the restart reserve's share for outcomes, or 0 after the recovered segment.
    restart_limit: u64,
    /// The current segment. Its bytes after `position` are a frame that is still open.
    pub buffer: WriteBuffer,
    /// The previous segment, or an empty buffer. The next segment reuses its memory.
    pub previous_buffer: Arc<WriteBuffer>,
}

impl LogWriter {
    pub fn new(log: RecoveredLog, segment_bytes: u64, syncer: Arc<Syncer>) -> Self {
        Self {
            syncer,
            salt: log.salt,
            position: log.end,
            segment_bytes,
            // Replicas fill at equal rates. A random first limit keeps them from flushing together.
            segment_limit: rand::random_range(segment_bytes / 8..=get_max_limit(segment_bytes)),
            restart_limit: log.end.offset + segment_bytes.saturating_sub(log.end.offset) / 4,
            buffer: log.buffer,
            previous_buffer: log.previous_buffer,
        }
    }

    /// Returns the end of the frames that the sync thread has received.
    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    pub fn get_segment_length(&self) -> u64 {
        self.buffer.segment.len() as u64
    }

    /// Returns the bytes of the records that the sync thread has not received.
    pub fn get_open_frame_length(&self) -> u64 {
        self.get_segment_length() - self.position.offset
    }

    /// Returns the bytes of outcomes that fit in the log's files, with room left for metadata.
    pub fn get_unused_bytes(&self, is_next_file_free: bool) -> u64 {
        let max_limit = get_max_limit(self.segment_bytes);
        let limit = max_limit.saturating_sub(get_restart_reserve_bytes(self.segment_bytes));
        let length = self.get_segment_length();
        if is_next_file_free {
            self.segment_limit.saturating_sub(length) + limit
        } else {
            limit.max(self.restart_limit).saturating_sub(length)
        }
    }

    pub fn is_segment_full(&self) -> bool {
        self.get_segment_length() >= self.segment_limit
    }

    /// Returns whether the record should start the next segment.
    pub fn would_overflow(&self, key: &[u8], value: Option<&[u8]>) -> bool {
        let length = self.get_segment_length();
        length > 0 && length + get_record_length(key, value) as u64 > self.segment_limit
    }

    pub fn append_record(&mut self, key: &[u8], value: Option<&[u8]>) {
        if self.get_open_frame_length() == 0 {
            self.open_frame();
        }
        let offset = self.buffer.segment.len();
        encode_record(key, value, &mut self.buffer.segment);
        self.buffer.index_record(offset);
    }

    /// Hands the appended records to the sync thread, which then completes `sync`.
    pub fn submit_records(&mut self, sync: Option<SyncId>) {
        let start = self.position;
        self.close_frame();
        self.submit_frames(start, sync);
    }

    /// Ends the segment. The segment before it must be in the tree, since its file and its buffer
    /// are overwritten next.
    pub fn finish_segment(&mut self) -> SealedSegment {
        let start = self.position;
        self.close_frame();
        // An empty frame proves to recovery that no write is missing before the next segment.
        self.open_frame();
        self.close_frame();
        self.submit_frames(start, None);
        self.position = LogPosition {
            segment: self.position.segment + 1,
            offset: 0,
        };
        self.segment_limit = get_max_limit(self.segment_bytes);
        self.restart_limit = 0;
        self.swap_buffers();
        self.get_previous_segment()
    }

    pub fn get_previous_segment(&self) -> SealedSegment {
        SealedSegment {
            buffer: self.previous_buffer.clone(),
            checkpoint: Checkpoint {
                next_segment: self.position.segment,
                salt: self.salt,
            },
        }
    }

    /// The previous segment must be in the tree.
    pub fn clear_previous_buffer(&mut self) {
        (Arc::get_mut(&mut self.previous_buffer)
            .expect("a finished flush has released its buffer"))
        .clear();
    }

    fn submit_frames(&self, start: LogPosition, sync: Option<SyncId>) {
        let frames = &self.buffer.segment[start.offset as usize..];
        self.syncer.submit_frames(start, frames, sync);
    }

    fn swap_buffers(&mut self) {
        let sealed_buffer = Arc::get_mut(&mut self.previous_buffer)
            .expect("a finished flush has released its buffer");
        std::mem::swap(&mut self.buffer, sealed_buffer);
        let capacity = get_buffer_capacity(self.segment_bytes);
        let has_burst_ended =
            sealed_buffer.segment.len().max(self.buffer.segment.len()) <= capacity;
        self.buffer.clear();
        if has_burst_ended && self.buffer.segment.capacity() > capacity {
            self.buffer.segment = Vec::with_capacity(capacity);
        }
    }

    fn open_frame(&mut self) {
        self.buffer.segment.extend_from_slice(&[0; HEADER_LENGTH]);
    }

    fn close_frame(&mut self) {
        let frame = &mut self.buffer.segment[self.position.offset as usize..];
        if !frame.is_empty() {
            let header = FrameHeader {
                position: self.position,
                synced_position: self.syncer.get_synced_position(),
            };
            header.encode(self.salt, frame);
            self.position.offset += frame.len() as u64;
        }
    }
}

/// Returns the longest segment that needs no extension of its file.
fn get_max_limit(segment_bytes: u64) -> u64 {
    segment_bytes - get_restart_reserve_bytes(segment_bytes) - 2 * HEADER_LENGTH as u64
}
