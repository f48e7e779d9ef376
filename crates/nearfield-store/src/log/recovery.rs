//! Reads the log after a restart, and distinguishes a torn tail from corruption.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use super::frame::{FrameHeader, HEADER_LENGTH, compute_tag, erase_tag, find_tag_offsets};
use super::{LogFiles, LogPosition, get_buffer_capacity};
use crate::checkpoint::Checkpoint;
use crate::directory::read_with_diagnosis;
use crate::error::{PathContext, Result, build_corruption_error};
use crate::record::decode_record;
use crate::write_buffer::WriteBuffer;

const OUTDATED_TREE: &str = "the tree is older than the log";

pub(crate) struct RecoveredLog {
    pub salt: u64,
    pub end: LogPosition,
    pub buffer: WriteBuffer,
    pub previous_buffer: Arc<WriteBuffer>,
    /// Whether `previous_buffer` is missing from the tree.
    pub needs_flush: bool,
}

/// Recovers the longest intact prefix of the writes after `checkpoint`, and makes it durable. It
/// needs no disk space.
///
/// A power loss may damage any unsynced frame and keep later ones, so a gap alone proves nothing.
/// It is corruption only if a later frame records that the gap had been synced.
pub(crate) fn recover_log(files: &LogFiles, checkpoint: Checkpoint) -> Result<RecoveredLog> {
    let Checkpoint { next_segment, salt } = checkpoint;
    let mut first_buffer = read_segment(files, next_segment, salt)?;
    let mut second_buffer = read_segment(files, next_segment + 1, salt)?;
    let log_end = replay_segment(&mut first_buffer, next_segment, salt)
        .or_else(|| replay_segment(&mut second_buffer, next_segment + 1, salt))
        // A segment ends only after the previous one is in the tree.
        .ok_or_else(|| {
            build_corruption_error(&files.get_file(next_segment + 1).1, OUTDATED_TREE)
        })?;
    for (segment, buffer) in (next_segment..).zip([&mut first_buffer, &mut second_buffer]) {
        erase_frames(files, &mut buffer.segment, segment, salt, log_end)?;
        rewrite_file(files, segment, &buffer.segment)?;
    }

    let is_first_sealed = log_end.segment > next_segment;
    let (mut buffer, previous_buffer) = if is_first_sealed {
        (second_buffer, Arc::new(first_buffer))
    } else {
        (first_buffer, Arc::new(second_buffer))
    };
    buffer.segment.truncate(log_end.offset as usize);
    Ok(RecoveredLog {
        salt,
        end: log_end,
        buffer,
        previous_buffer,
        needs_flush: is_first_sealed,
    })
}

/// Reads the file of `segment` into a write buffer, which also faults in the buffer's pages.
fn read_segment(files: &LogFiles, segment: u64, salt: u64) -> Result<WriteBuffer> {
    let (_, path) = files.get_file(segment);
    let contents = read_with_diagnosis(path, || {
        let mut contents = Vec::with_capacity(get_buffer_capacity(files.segment_bytes));
        File::open(path)?.read_to_end(&mut contents)?;
        Ok(contents)
    })?;
    let first_frame = FrameHeader::decode(&contents, 0, salt);
    if first_frame.is_some_and(|(header, _)| header.position.segment > segment) {
        return Err(build_corruption_error(path, OUTDATED_TREE));
    }
    Ok(WriteBuffer::new(contents))
}

/// Indexes the intact records in `buffer`. Returns their end, or `None` if the segment is complete.
fn replay_segment(buffer: &mut WriteBuffer, segment: u64, salt: u64) -> Option<LogPosition> {
    let mut offset = 0;
    while let Some((header, payload)) = FrameHeader::decode(&buffer.segment, offset, salt)
        && header.position.segment == segment
    {
        offset += HEADER_LENGTH;
        if payload.is_empty() {
            return None;
        }
        let frame_end = offset + payload.len();
        while let mut remaining_bytes = &buffer.segment[offset..frame_end]
            && decode_record(&mut remaining_bytes).is_some()
        {
            let record_end = frame_end - remaining_bytes.len();
            buffer.index_record(offset);
            offset = record_end;
        }
        offset = frame_end;
    }
    Some(LogPosition {
        segment,
        offset: offset as u64,
    })
}

/// Erases the frames of `segment` after `log_end`, which new frames could reconnect to the log.
fn erase_frames(
    files: &LogFiles,
    contents: &mut [u8],
    segment: u64,
    salt: u64,
    log_end: LogPosition,
) -> Result<()> {
    for offset in find_tag_offsets(contents, compute_tag(segment, salt)) {
        let position = LogPosition {
            segment,
            offset: offset as u64,
        };
        if position < log_end {
            continue;
        }
        let frame = FrameHeader::decode(contents, offset, salt);
        if frame.is_some_and(|(header, _)| header.synced_position > log_end) {
            let LogPosition { segment, offset } = log_end;
            let reason = format!("synced data is damaged at offset {offset} of segment {segment}");
            return Err(build_corruption_error(&files.get_file(segment).1, &reason));
        }
        erase_tag(&mut contents[offset..]);
    }
    Ok(())
}

/// Makes `contents` the durable content of the file of `segment`.
///
/// After a failed sync, Linux keeps the unwritten pages in its cache and marks them clean. Reading
/// them proves nothing and another sync skips them, so they have to be written again.
fn rewrite_file(files: &LogFiles, segment: u64, contents: &[u8]) -> Result<()> {
    let (file, path) = files.get_file(segment);
    file.write_all_at(contents, 0).with_path(path)?;
    // The write leaves large folios in the page cache, in which each small sync costs more CPU.
    posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).with_path(path)
}
