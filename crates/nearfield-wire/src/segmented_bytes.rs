//! Content that stays in the buffers in which it arrived.

use std::sync::Arc;

use bytes::Bytes;

use crate::Payload;

/// The concatenation of shared segments. A clone copies no content.
#[derive(Clone, Debug)]
pub struct SegmentedBytes(Segments);

#[derive(Clone, Debug)]
enum Segments {
    One(Bytes),
    /// With their total length.
    Many(Arc<[Bytes]>, usize),
}

impl SegmentedBytes {
    pub fn len(&self) -> usize {
        match &self.0 {
            Segments::One(segment) => segment.len(),
            Segments::Many(_, length) => *length,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get_segments(&self) -> &[Bytes] {
        match &self.0 {
            Segments::One(segment) => std::slice::from_ref(segment),
            Segments::Many(segments, _) => segments,
        }
    }

    /// Returns the content in one buffer. It copies the content if there are several segments.
    pub fn to_contiguous(&self) -> Bytes {
        match self.get_segments() {
            [segment] => segment.clone(),
            segments => segments.concat().into(),
        }
    }
}

impl Default for SegmentedBytes {
    fn default() -> Self {
        Bytes::new().into()
    }
}

impl FromIterator<Bytes> for SegmentedBytes {
    fn from_iter<I: IntoIterator<Item = Bytes>>(segments: I) -> Self {
        let segments = Arc::<[Bytes]>::from_iter(segments);
        let length = segments.iter().map(Bytes::len).sum();
        Self(Segments::Many(segments, length))
    }
}

impl From<Bytes> for SegmentedBytes {
    fn from(content: Bytes) -> Self {
        Self(Segments::One(content))
    }
}

/// Compares the contents, wherever their segments end.
impl PartialEq for SegmentedBytes {
    fn eq(&self, other: &Self) -> bool {
        let (left, right) = (self.get_segments(), other.get_segments());
        self.len() == other.len() && left.iter().flatten().eq(right.iter().flatten())
    }
}

impl Eq for SegmentedBytes {}

/// Collects payloads into [`SegmentedBytes`]. It joins those that cannot be shared, so that many
/// tiny ones occupy little more than their length.
#[derive(Debug, Default)]
pub struct SegmentedBytesBuilder {
    segments: Vec<Bytes>,
    /// The copied bytes that follow `segments`.
    tail: Vec<u8>,
    length: usize,
    is_contiguous: bool,
}

impl SegmentedBytesBuilder {
    /// Creates a builder that copies all `total_length` bytes into one buffer.
    pub fn new_contiguous(total_length: usize) -> Self {
        Self {
            tail: Vec::with_capacity(total_length),
            is_contiguous: true,
            ..Self::default()
        }
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn append_payload(&mut self, payload: Payload<'_>) {
        self.length += payload.len();
        if self.is_contiguous {
            return self.tail.extend_from_slice(&payload);
        }
        if let Some(segment) = payload.try_share() {
            self.end_tail();
            self.segments.push(segment);
        } else {
            self.tail.extend_from_slice(&payload);
            if self.tail.len() >= crate::MIN_SHARED_BYTES {
                self.end_tail();
            }
        }
    }

    pub fn build(mut self) -> SegmentedBytes {
        self.end_tail();
        self.segments.into_iter().collect()
    }

    fn end_tail(&mut self) {
        if !self.tail.is_empty() {
            let tail = std::mem::take(&mut self.tail);
            self.segments.push(tail.into_boxed_slice().into());
        }
    }
}
