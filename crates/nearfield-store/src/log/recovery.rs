//! Reads the log after a restart, and distinguishes a torn tail from corruption.

use std::fs;

use lsm_tree::Slice;
use memchr::memmem;

use super::frame::{FrameHeader, HEADER_LENGTH, TAG_OFFSET, compute_tag, decode_record};
use super::{Checkpoint, FILE_COUNT, LogFiles, LogPosition};
use crate::error::{PathContext, Result, build_corruption_error};
use crate::write_buffer::WriteBuffer;

/// Returns the longest intact prefix of the writes after `checkpoint`.
///
/// A power loss may damage any unsynced frame and keep later ones, so a gap alone proves nothing.
/// It is corruption only if a later frame records that the gap had been synced.
pub(crate) fn replay_log(files: &LogFiles, checkpoint: Checkpoint) -> Result<WriteBuffer> {
    let Checkpoint { next_segment, salt } = checkpoint;
    let mut buffer = WriteBuffer::new();
    let mut log_end = None;
    for segment in next_segment..next_segment + FILE_COUNT {
        let (_, path) = files.get_file(segment);
        let contents = fs::read(path).with_path(path)?;
        let first_frame = FrameHeader::decode(&contents, 0, salt);
        if first_frame.is_some_and(|(header, _)| header.position.segment > segment) {
            return Err(build_corruption_error(
                path,
                "the tree is older than the log",
            ));
        }
        log_end = log_end.or_else(|| replay_segment(&contents, segment, salt, &mut buffer));
        if let Some(end) = log_end
            && find_synced_position(&contents, segment, salt) > end
        {
            let reason = format!(
                "synced data is damaged at offset {} of log segment {}",
                end.offset, end.segment
            );
            return Err(build_corruption_error(path, &reason));
        }
    }
    Ok(buffer)
}

/// Adds a segment's writes to `buffer`. Returns where it stops, or `None` if it is complete.
fn replay_segment(
    contents: &[u8],
    segment: u64,
    salt: u64,
    buffer: &mut WriteBuffer,
) -> Option<LogPosition> {
    let mut offset = 0;
    while let Some((header, mut payload)) = FrameHeader::decode(contents, offset, salt)
        && header.position.segment == segment
    {
        if payload.is_empty() {
            return None;
        }
        offset += HEADER_LENGTH + payload.len();
        while let Some((key, value)) = decode_record(&mut payload) {
            buffer.insert(Slice::from(key), value.map(Slice::from));
        }
    }
    Some(LogPosition {
        segment,
        offset: offset as u64,
    })
}

/// Returns the synced position recorded in the last intact frame of `segment`.
fn find_synced_position(contents: &[u8], segment: u64, salt: u64) -> LogPosition {
    memmem::rfind_iter(contents, &compute_tag(segment, salt))
        .find_map(|index| FrameHeader::decode(contents, index.checked_sub(TAG_OFFSET)?, salt))
        .map(|(header, _)| header.synced_position)
        .unwrap_or_default()
}
