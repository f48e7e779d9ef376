//! Collects records into a frame, and writes each frame with one system call.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use super::allocation::Allocation;
use super::frame::{FrameHeader, HEADER_LENGTH, encode_record, get_record_length};
use super::{Checkpoint, LogFiles, LogPosition, SealedSegment};
use crate::error::{PathContext, Result};
use crate::write_buffer::WriteBuffer;

pub(crate) struct LogWriter {
    files: Arc<LogFiles>,
    salt: u64,
    position: LogPosition,
    segment_limit: u64,
    allocation: Allocation,
    /// The current segment. Its bytes after `position` are a frame that has not been written.
    pub buffer: WriteBuffer,
    /// The previous segment, or an empty buffer. The next segment reuses its memory.
    pub previous_buffer: Arc<WriteBuffer>,
}

impl LogWriter {
    pub(super) fn new(
        files: Arc<LogFiles>,
        salt: u64,
        position: LogPosition,
        buffer: WriteBuffer,
        previous_buffer: Arc<WriteBuffer>,
    ) -> Result<Self> {
        Ok(Self {
            allocation: Allocation::new(&files, position.segment, position.offset)?,
            salt,
            position,
            // Replicas fill at equal rates. A random first limit keeps them from flushing together.
            segment_limit: rand::random_range(files.segment_bytes / 8..=files.segment_bytes),
            buffer,
            previous_buffer,
            files,
        })
    }

    /// Returns the end of the last frame written.
    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    pub fn is_segment_full(&self) -> bool {
        self.position.offset >= self.segment_limit
    }

    /// Returns whether the file has blocks for the appended records, `extra_bytes` of further
    /// records and the segment's end. It allocates them if the disk has space.
    pub fn reserve_bytes(&mut self, extra_bytes: u64) -> Result<bool> {
        let needs_new_frame = extra_bytes > 0 && !self.has_open_frame();
        let header_bytes = (1 + usize::from(needs_new_frame)) * HEADER_LENGTH;
        let length = (self.buffer.segment.len() + header_bytes) as u64 + extra_bytes;
        self.allocation.ensure_length(&self.files, length)
    }

    pub fn reserve_record(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<bool> {
        self.reserve_bytes(get_record_length(key, value) as u64)
    }

    pub fn append_record(&mut self, key: &[u8], value: Option<&[u8]>) {
        if !self.has_open_frame() {
            self.open_frame();
        }
        let offset = self.buffer.segment.len();
        encode_record(key, value, &mut self.buffer.segment);
        self.buffer.index_record(offset);
    }

    /// Writes the appended records. `synced_position` is the end of the log's durable prefix.
    pub fn write_records(&mut self, synced_position: LogPosition) -> Result<()> {
        if !self.has_open_frame() {
            return Ok(());
        }
        let frame = &mut self.buffer.segment[self.position.offset as usize..];
        let header = FrameHeader {
            position: self.position,
            synced_position,
        };
        header.encode(self.salt, frame);
        let (file, path) = self.files.get_file(self.position.segment);
        file.write_all_at(frame, self.position.offset)
            .with_path(path)?;
        self.position.offset += frame.len() as u64;
        Ok(())
    }

    /// Ends the segment. The segment before it must be in the tree, since its file and its buffer
    /// are overwritten next.
    pub fn finish_segment(&mut self, synced_position: LogPosition) -> Result<SealedSegment> {
        self.write_records(synced_position)?;
        // An empty frame proves to recovery that no write is missing before the next segment.
        self.open_frame();
        self.write_records(synced_position)?;
        self.position = LogPosition {
            segment: self.position.segment + 1,
            offset: 0,
        };
        self.segment_limit = self.files.segment_bytes;
        self.allocation = Allocation::new(&self.files, self.position.segment, 0)?;
        self.swap_buffers();
        Ok(SealedSegment {
            buffer: self.previous_buffer.clone(),
            checkpoint: Checkpoint {
                next_segment: self.position.segment,
                salt: self.salt,
            },
        })
    }

    fn swap_buffers(&mut self) {
        let sealed_buffer = Arc::get_mut(&mut self.previous_buffer)
            .expect("a finished flush has released its buffer");
        std::mem::swap(&mut self.buffer, sealed_buffer);
        let capacity = self.files.get_buffer_capacity();
        let has_burst_ended =
            sealed_buffer.segment.len().max(self.buffer.segment.len()) <= capacity;
        self.buffer.clear();
        if has_burst_ended && self.buffer.segment.capacity() > capacity {
            self.buffer.segment = Vec::with_capacity(capacity);
        }
    }

    fn has_open_frame(&self) -> bool {
        self.buffer.segment.len() as u64 > self.position.offset
    }

    fn open_frame(&mut self) {
        self.buffer.segment.extend_from_slice(&[0; HEADER_LENGTH]);
    }
}
