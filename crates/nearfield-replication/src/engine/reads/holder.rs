//! The replica's side of a read. It keeps no state, and checks the result's lifetime for each range.

use std::ops::Range;

use nearfield_wire::Key;
use nearfield_wire::link::RangeRequest;
use nearfield_wire::transfer::WINDOW_BYTES;

use crate::database::StorageResult;
use crate::limits::SEGMENT_BYTES;
use crate::message::ReadMessage;
use crate::replica::Replica;
use crate::{OutcomeKind, Storage};

/// Returns the bytes that answer `request`, and the indexes of the stored segments that have them.
fn select_range(request: &RangeRequest, total_length: usize) -> (Range<usize>, Range<u32>) {
    let start = request.offset.min(total_length as u64) as usize;
    let end = total_length.min(start + request.length.min(WINDOW_BYTES) as usize);
    // Empty content also gets a segment, which tells the fetcher its length.
    let end_index = end.div_ceil(SEGMENT_BYTES).max(1);
    (start..end, (start / SEGMENT_BYTES) as u32..end_index as u32)
}

/// Returns whether [`read_range`] would read only memory, and starts loading its data otherwise.
pub fn prefetch_range(
    replica: &mut Replica<impl Storage>,
    key: Key,
    request: &RangeRequest,
) -> bool {
    let database = &mut replica.database;
    if !database.prefetch_outcome(key) {
        return false;
    }
    let record = database.read_outcome(key).ok().flatten();
    (record.and_then(|record| record.get_segmented_body())).is_none_or(|body| {
        let (_, indexes) = select_range(request, body.length as usize);
        database.prefetch_segments(key, body, indexes)
    })
}

/// Returns the messages that answer `request` for the result under `key`.
pub fn read_range(
    replica: &Replica<impl Storage>,
    key: Key,
    request: &RangeRequest,
) -> StorageResult<Vec<ReadMessage>> {
    let transfer = request.transfer;
    let record = replica.read_live_outcome(key)?;
    let Some(record) = record.filter(|record| record.header.kind == OutcomeKind::Result) else {
        let is_absent = !replica.database.is_damaged(key.get_shard());
        return Ok(Vec::from_iter(
            is_absent.then_some(ReadMessage::Missing { transfer }),
        ));
    };
    let total_length = record.get_content_length();
    let (range, indexes) = select_range(request, total_length);
    let mut messages = Vec::new();
    for index in indexes {
        let stored = match record.get_segmented_body() {
            Some(body) => replica.database.read_segment(key, body, index)?,
            None => record.body.get_inline_content().cloned(),
        };
        let Some(stored) = stored else {
            return Ok(vec![ReadMessage::Missing { transfer }]);
        };
        let base = index as usize * SEGMENT_BYTES;
        let [start, end] =
            [range.start, range.end].map(|offset| offset.saturating_sub(base).min(stored.len()));
        messages.push(ReadMessage::Segment {
            transfer,
            offset: (base + start) as u64,
            total_length: total_length as u64,
            bytes: stored.slice(start..end),
        });
    }
    Ok(messages)
}
