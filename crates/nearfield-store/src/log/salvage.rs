//! Finds the intact frames of a damaged log, also those after a gap.

use std::path::Path;

use itertools::Itertools;

use super::frame::{FrameHeader, compute_tag, find_tag_offsets};
use super::{FILE_COUNT, get_file_path};
use crate::checkpoint::Checkpoint;
use crate::damaged_file::read_damaged_file;

/// Returns the payloads of the intact frames in the log of the store in `directory`, oldest first.
///
/// A frame needs its segment's tag, which comes from `checkpoint` or from a file's first frame.
pub(crate) fn read_intact_payloads(
    directory: &Path,
    checkpoint: Option<Checkpoint>,
) -> Vec<Vec<u8>> {
    let mut segments = Vec::new();
    for file_index in 0..FILE_COUNT {
        let (contents, _) = read_damaged_file(&get_file_path(directory, file_index));
        // With a salt of 0, the decoded segment number is the tag.
        let first_tag = FrameHeader::decode(&contents, 0, 0)
            .map(|(header, _)| compute_tag(header.position.segment, 0));
        let expected_tag = checkpoint.map(|Checkpoint { next_segment, salt }| {
            let segment = next_segment + (next_segment + file_index) % FILE_COUNT;
            compute_tag(segment, salt)
        });
        for tag in first_tag.into_iter().chain(expected_tag).dedup() {
            let frames: Vec<_> = (find_tag_offsets(&contents, tag).into_iter())
                .filter_map(|offset| FrameHeader::decode(&contents, offset, 0))
                .map(|(header, payload)| (header.synced_position, payload.to_vec()))
                .collect();
            segments.push(frames);
        }
    }
    segments.sort_by_key(|frames| frames.last().map(|(synced_position, _)| *synced_position));
    let frames = segments.into_iter().flatten();
    frames.map(|(_, payload)| payload).collect()
}
