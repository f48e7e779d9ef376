//! Content that stays in the buffers in which it arrived.

use std::sync::Arc;

use bytes::Bytes;

/// The concatenation of shared segments. A clone copies no content.
#[derive(Clone, Debug, Default)]
pub struct SegmentedBytes {
    segments: Arc<[Bytes]>,
    length: usize,
}

impl SegmentedBytes {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn get_segments(&self) -> &[Bytes] {
        &self.segments
    }

    /// Returns the content in one buffer. It copies the content if there are several segments.
    pub fn to_contiguous(&self) -> Bytes {
        match &*self.segments {
            [segment] => segment.clone(),
            segments => segments.concat().into(),
        }
    }
}

impl FromIterator<Bytes> for SegmentedBytes {
    fn from_iter<I: IntoIterator<Item = Bytes>>(segments: I) -> Self {
        let segments = Arc::<[Bytes]>::from_iter(segments);
        let length = segments.iter().map(Bytes::len).sum();
        Self { segments, length }
    }
}

impl From<Bytes> for SegmentedBytes {
    fn from(content: Bytes) -> Self {
        Self::from_iter([content])
    }
}

/// Compares the contents, wherever their segments end.
impl PartialEq for SegmentedBytes {
    fn eq(&self, other: &Self) -> bool {
        self.length == other.length
            && (self.segments.iter().flatten()).eq(other.segments.iter().flatten())
    }
}

impl Eq for SegmentedBytes {}
