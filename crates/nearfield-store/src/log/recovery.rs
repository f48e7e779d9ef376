//! Reads the log after a restart, and distinguishes a torn tail from corruption.

use std::fs;
use std::os::unix::fs::FileExt;

use lsm_tree::Slice;
use memchr::memmem;

use super::frame::{FrameHeader, HEADER_LENGTH, TAG_OFFSET, compute_tag, decode_record};
use super::{Checkpoint, FILE_COUNT, LogFiles, LogPosition};
use crate::error::{PathContext, Result, build_corruption_error};
use crate::write_buffer::{SealedBuffer, WriteBuffer};

/// The state in which the previous process left the log.
pub(crate) struct RecoveredLog {
    pub sealed_buffer: Option<SealedBuffer>,
    pub buffer: WriteBuffer,
    /// Where writing continues. Everything before it is durable.
    pub position: LogPosition,
}

/// Recovers the longest intact prefix of the writes after `checkpoint`. It needs no disk space.
///
/// A power loss may damage any unsynced frame and keep later ones, so a gap alone proves nothing.
/// It is corruption only if a later frame records that the gap had been synced.
pub(crate) fn recover_log(files: &LogFiles, checkpoint: Checkpoint) -> Result<RecoveredLog> {
    let Checkpoint { next_segment, salt } = checkpoint;
    let (mut sealed_buffer, mut buffer, mut log_end) = (None, WriteBuffer::new(), None);
    for segment in next_segment..next_segment + FILE_COUNT {
        let (_, path) = files.get_file(segment);
        let contents = fs::read(path).with_path(path)?;
        let first_frame = FrameHeader::decode(&contents, 0, salt);
        let mut is_tree_outdated =
            first_frame.is_some_and(|(header, _)| header.position.segment > segment);
        if log_end.is_none() {
            let (offset, is_complete) = replay_segment(&contents, segment, salt, &mut buffer);
            if is_complete {
                // A segment ends only after the previous one is in the tree.
                is_tree_outdated |= sealed_buffer.is_some();
                sealed_buffer = Some(SealedBuffer {
                    entries: std::mem::take(&mut buffer),
                    checkpoint: Checkpoint {
                        next_segment: segment + 1,
                        salt,
                    },
                    segment_length: offset,
                });
            } else {
                log_end = Some(LogPosition { segment, offset });
            }
        }
        if is_tree_outdated {
            return Err(build_corruption_error(
                path,
                "the tree is older than the log",
            ));
        }
        if let Some(log_end) = log_end {
            erase_frames(files, &contents, segment, salt, log_end)?;
        }
        files.sync_segment(segment)?;
    }
    let position = log_end.expect("the last segment is incomplete");
    Ok(RecoveredLog {
        sealed_buffer,
        buffer,
        position,
    })
}

/// Adds a segment's writes to `buffer`. Returns its intact length and whether it is complete.
fn replay_segment(
    contents: &[u8],
    segment: u64,
    salt: u64,
    buffer: &mut WriteBuffer,
) -> (u64, bool) {
    let mut offset = 0;
    while let Some((header, mut payload)) = FrameHeader::decode(contents, offset, salt)
        && header.position.segment == segment
    {
        if payload.is_empty() {
            return (offset as u64, true);
        }
        offset += HEADER_LENGTH + payload.len();
        while let Some((key, value)) = decode_record(&mut payload) {
            buffer.insert(Slice::from(key), value.map(Slice::from));
        }
    }
    (offset as u64, false)
}

/// Erases the frames of `segment` after `log_end`, which new frames could reconnect to the log.
fn erase_frames(
    files: &LogFiles,
    contents: &[u8],
    segment: u64,
    salt: u64,
    log_end: LogPosition,
) -> Result<()> {
    let (file, path) = files.get_file(segment);
    let tag = compute_tag(segment, salt);
    let offsets =
        memmem::rfind_iter(contents, &tag).filter_map(|index| index.checked_sub(TAG_OFFSET));
    for offset in offsets {
        let position = LogPosition {
            segment,
            offset: offset as u64,
        };
        if position < log_end {
            break;
        }
        let frame = FrameHeader::decode(contents, offset, salt);
        if frame.is_some_and(|(header, _)| header.synced_position > log_end) {
            let LogPosition { segment, offset } = log_end;
            let reason = format!("synced data is damaged at offset {offset} of segment {segment}");
            return Err(build_corruption_error(path, &reason));
        }
        file.write_all_at(&tag.map(|byte| !byte), (offset + TAG_OFFSET) as u64)
            .with_path(path)?;
    }
    Ok(())
}
