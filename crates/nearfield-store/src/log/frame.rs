//! The encoding of log frames and of the records in them.
//!
//! A frame is five little-endian `u64` words (checksum, segment XOR salt, payload length, synced
//! segment, synced offset) and a payload of records. A record is a `u8` key length, a `u32` value
//! length (`u32::MAX` for a deletion), the key and the value.

use memchr::memmem;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::LogPosition;

const WORD_LENGTH: usize = 8;
pub(super) const HEADER_LENGTH: usize = 5 * WORD_LENGTH;
/// The offset of the tag in a frame. The checksum covers the frame from here on.
const TAG_OFFSET: usize = WORD_LENGTH;

pub(super) struct FrameHeader {
    pub position: LogPosition,
    /// Everything before this position was durable when the frame was written.
    pub synced_position: LogPosition,
}

/// The bytes that every frame of one segment has at [`TAG_OFFSET`].
pub(super) type Tag = [u8; WORD_LENGTH];

pub(super) fn compute_tag(segment: u64, salt: u64) -> Tag {
    (segment ^ salt).to_le_bytes()
}

/// Returns the offsets in a log file at which a frame with `tag` may start.
pub(super) fn find_tag_offsets(file: &[u8], tag: Tag) -> Vec<usize> {
    let indexes = memmem::find_iter(file, &tag);
    (indexes.filter_map(|index| index.checked_sub(TAG_OFFSET))).collect()
}

pub(super) fn erase_tag(frame: &mut [u8]) {
    for byte in &mut frame[TAG_OFFSET..][..WORD_LENGTH] {
        *byte = !*byte;
    }
}

impl FrameHeader {
    /// Fills in the first [`HEADER_LENGTH`] bytes of `frame`.
    pub fn encode(&self, salt: u64, frame: &mut [u8]) {
        let words = [
            compute_tag(self.position.segment, salt),
            ((frame.len() - HEADER_LENGTH) as u64).to_le_bytes(),
            self.synced_position.segment.to_le_bytes(),
            self.synced_position.offset.to_le_bytes(),
        ];
        frame[TAG_OFFSET..HEADER_LENGTH].copy_from_slice(words.as_flattened());
        let checksum = xxh3_64_with_seed(&frame[TAG_OFFSET..], self.position.offset);
        frame[..TAG_OFFSET].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Returns the header and payload at `offset` of a log file, if an intact frame starts there.
    pub fn decode(file: &[u8], offset: usize, salt: u64) -> Option<(Self, &[u8])> {
        let frame = file.get(offset..)?;
        let (words, _) = frame.get(..HEADER_LENGTH)?.as_chunks::<WORD_LENGTH>();
        let [checksum, tag, length, synced_segment, synced_offset] =
            std::array::from_fn(|index| u64::from_le_bytes(words[index]));
        let payload = frame[HEADER_LENGTH..].get(..usize::try_from(length).ok()?)?;
        let covered_bytes = &frame[TAG_OFFSET..HEADER_LENGTH + payload.len()];
        let header = Self {
            position: LogPosition {
                segment: tag ^ salt,
                offset: offset as u64,
            },
            synced_position: LogPosition {
                segment: synced_segment,
                offset: synced_offset,
            },
        };
        (xxh3_64_with_seed(covered_bytes, offset as u64) == checksum).then_some((header, payload))
    }
}
