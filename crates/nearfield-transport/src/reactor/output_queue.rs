//! One face's unwritten frames, in two priorities.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use nearfield_wire::{ChunkedData, Time};
use tokio::io::AsyncWrite;

use crate::{BoxedStream, read_clock};

/// Written buffers up to this capacity are reused.
const MAX_SPARE_BUFFER_BYTES: usize = 512 << 10;
const MAX_SPARE_BUFFERS: usize = 64;
/// The most chunks in one write.
const MAX_SLICE_COUNT: usize = 32;

thread_local! {
    /// Shared by a thread's faces, so that an idle face holds no buffer and a busy one gets a cached one.
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

fn take_buffer() -> Vec<u8> {
    let spare_buffer = SPARE_BUFFERS.try_with(|buffers| buffers.borrow_mut().pop());
    spare_buffer.ok().flatten().unwrap_or_default()
}

fn recycle_buffer(mut buffer: Vec<u8>) {
    // A thread that is exiting has no spare buffers.
    let _ = SPARE_BUFFERS.try_with(|buffers| {
        let mut buffers = buffers.borrow_mut();
        if (1..=MAX_SPARE_BUFFER_BYTES).contains(&buffer.capacity())
            && buffers.len() < MAX_SPARE_BUFFERS
        {
            buffer.clear();
            buffers.push(buffer);
        }
    });
}

enum Chunk {
    Buffer(Vec<u8>),
    Shared(Bytes),
    /// A large packet, which is encoded piece by piece as the socket accepts it.
    Unencoded(Box<ChunkedData>),
}

impl Chunk {
    fn get_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Buffer(buffer) => Some(buffer),
            Self::Shared(bytes) => Some(bytes),
            Self::Unencoded(_) => None,
        }
    }
}

/// Whole frames of low priority.
enum Bulk {
    Chunk(Chunk),
    Parts(Vec<Bytes>),
}

#[derive(Default)]
pub(super) struct OutputQueue {
    /// The output whose order is final. The first `written_count` bytes are in the stream.
    chunks: VecDeque<Chunk>,
    written_count: usize,
    /// Follows `chunks`, and takes the next frames.
    tail: Vec<u8>,
    /// Its first element moves to `chunks` when there is no other output. Each has its arrival.
    bulk: VecDeque<(Bulk, Time)>,
    /// The unwritten bytes of `chunks` and `bulk`.
    byte_count: usize,
}

impl OutputQueue {
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.byte_count + self.tail.len()
    }

    pub fn has_bulk(&self) -> bool {
        !self.bulk.is_empty() || matches!(self.chunks.front(), Some(Chunk::Unencoded(_)))
    }

    /// Returns when the oldest bulk that has not had its turn was queued, or [`Time::MAX`].
    pub fn get_oldest_bulk_time(&self) -> Time {
        self.bulk.front().map_or(Time::MAX, |(_, time)| *time)
    }

    pub fn is_tail_empty(&self) -> bool {
        self.tail.is_empty()
    }

    #[inline]
    pub fn push_frames(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        // A single buffer would copy a whole backlog each time it grew.
        if self.tail.len() >= MAX_SPARE_BUFFER_BYTES / 2 {
            self.seal_tail();
        }
        if self.tail.capacity() == 0 {
            self.tail = take_buffer();
        }
        write(&mut self.tail);
    }

    pub fn push_parts(&mut self, parts: Vec<Bytes>) {
        self.seal_tail();
        self.byte_count += parts.iter().map(Bytes::len).sum::<usize>();
        self.chunks.extend(parts.into_iter().map(Chunk::Shared));
    }

    pub fn push_bulk_frames(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        let mut frames = take_buffer();
        write(&mut frames);
        self.push_bulk(frames.len(), Bulk::Chunk(Chunk::Buffer(frames)));
    }

    pub fn push_bulk_parts(&mut self, parts: Vec<Bytes>) {
        self.push_bulk(parts.iter().map(Bytes::len).sum(), Bulk::Parts(parts));
    }

    pub fn push_chunked(&mut self, data: ChunkedData) {
        let byte_count = data.get_remaining_bytes();
        self.push_bulk(byte_count, Bulk::Chunk(Chunk::Unencoded(data.into())));
    }

    fn push_bulk(&mut self, byte_count: usize, bulk: Bulk) {
        self.byte_count += byte_count;
        self.bulk.push_back((bulk, read_clock()));
    }

    /// Takes over the frames of `later`, of which nothing has been written.
    pub fn append(&mut self, later: &mut Self) {
        self.seal_tail();
        later.seal_tail();
        self.chunks.append(&mut later.chunks);
        self.bulk.append(&mut later.bulk);
        self.byte_count += std::mem::take(&mut later.byte_count);
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.byte_count += self.tail.len();
            (self.chunks).push_back(Chunk::Buffer(std::mem::take(&mut self.tail)));
        }
    }

    /// Writes and flushes the queue, but leaves the bulk that follows `max_bulk_bytes` of it.
    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut BoxedStream,
        max_bulk_bytes: usize,
    ) -> Poll<io::Result<()>> {
        self.seal_tail();
        ready!(self.poll_write_encoded(context, stream))?;
        let initial_count = self.byte_count;
        while initial_count - self.byte_count < max_bulk_bytes && self.encode_next_bulk() {
            ready!(self.poll_write_encoded(context, stream))?;
        }
        Pin::new(stream).poll_flush(context)
    }

    /// Puts the next piece of bulk at the front of `chunks`, and returns whether there was any.
    fn encode_next_bulk(&mut self) -> bool {
        match self.chunks.front_mut() {
            Some(Chunk::Unencoded(data)) => {
                let mut buffer = take_buffer();
                data.write_chunk(&mut buffer);
                if data.get_remaining_bytes() == 0 {
                    self.chunks.pop_front();
                }
                self.chunks.push_front(Chunk::Buffer(buffer));
            }
            _ => match self.bulk.pop_front() {
                Some((Bulk::Chunk(chunk), _)) => self.chunks.push_back(chunk),
                Some((Bulk::Parts(parts), _)) => {
                    self.chunks.extend(parts.into_iter().map(Chunk::Shared))
                }
                None => return false,
            },
        }
        true
    }

    /// Writes `chunks` up to the first unencoded one.
    fn poll_write_encoded(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut BoxedStream,
    ) -> Poll<io::Result<()>> {
        loop {
            while let Some(bytes) = self.chunks.front().and_then(Chunk::get_bytes)
                && bytes.len() <= self.written_count
            {
                self.written_count -= bytes.len();
                if let Some(Chunk::Buffer(buffer)) = self.chunks.pop_front() {
                    recycle_buffer(buffer);
                }
            }
            let (mut slices, mut slice_count) = ([IoSlice::new(&[]); MAX_SLICE_COUNT], 0);
            let encoded_chunks = self.chunks.iter().map_while(Chunk::get_bytes);
            for (slice, bytes) in slices.iter_mut().zip(encoded_chunks) {
                (*slice, slice_count) = (IoSlice::new(bytes), slice_count + 1);
            }
            if slice_count == 0 {
                return Poll::Ready(Ok(()));
            }
            slices[0].advance(self.written_count);
            let write = Pin::new(&mut *stream).poll_write_vectored(context, &slices[..slice_count]);
            match ready!(write)? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => {
                    self.written_count += count;
                    self.byte_count -= count;
                }
            }
        }
    }
}
