//! Restores the invariants of outcomes that were copied out of a corrupt store.

use std::ops::ControlFlow;

use nearfield_wire::Key;

use super::migration::jobs::is_submission_key;
use super::segments::encode_segment_key;
use super::{MetadataTag, StorageResult, read_value};
use crate::outcome::OutcomeRecord;
use crate::{Storage, Table};

const KEY_BYTES: usize = size_of::<Key>();
const BATCH_SIZE: usize = 4096;
const SALVAGED_KEY: [u8; 1] = [MetadataTag::Salvaged as u8];

/// Returns whether `storage`, which has no label, replaces a corrupt store.
pub fn is_salvaged(storage: &impl Storage) -> StorageResult<bool> {
    // A salvage by a release up to 0.5.0 wrote no marker.
    Ok(storage.get(Table::Metadata, &SALVAGED_KEY)?.is_some()
        || storage.has_entries(Table::Outcomes)?)
}

/// Deletes the outcomes that do not decode or lack a segment, and the segments without an outcome.
/// Marks the store as salvaged, and returns the number of outcomes that remain. The engine's first
/// sweep rebuilds their indexes.
///
/// `sync` must make all earlier writes durable. It is called after each batch of writes.
pub fn repair_salvaged_outcomes<S: Storage>(
    storage: &mut S,
    mut sync: impl FnMut(&mut S) -> StorageResult,
) -> StorageResult<u64> {
    storage.put(Table::Metadata, &SALVAGED_KEY, &[1])?;
    sync(storage)?;
    let mut outcome_count = 0;
    visit_keys(storage, Table::Outcomes, &mut sync, |storage, key| {
        if !is_outcome_complete(storage, key)? {
            return storage.delete(Table::Outcomes, key);
        }
        outcome_count += 1;
        Ok(())
    })?;
    visit_keys(storage, Table::Segments, &mut sync, |storage, key| {
        // The import deletes the chunks of an incomplete submission.
        if is_submission_key(key) || is_segment_referenced(storage, key)? {
            return Ok(());
        }
        storage.delete(Table::Segments, key)
    })?;
    Ok(outcome_count)
}

fn is_outcome_complete(storage: &impl Storage, key: &[u8]) -> StorageResult<bool> {
    let value = storage.get(Table::Outcomes, key)?.unwrap_or_default();
    let (Ok(key), Ok(record)) = (
        key.try_into().map(Key),
        postcard::from_bytes::<OutcomeRecord>(&value),
    ) else {
        return Ok(false);
    };
    if let Some(body) = record.get_segmented_body() {
        for index in 0..body.count_segments() {
            let segment_key = encode_segment_key(key, body, index);
            if storage.get(Table::Segments, &segment_key)?.is_none() {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

fn is_segment_referenced(storage: &impl Storage, segment_key: &[u8]) -> StorageResult<bool> {
    let (Some(key), Some(index)) = (
        segment_key.first_chunk::<KEY_BYTES>(),
        segment_key.last_chunk(),
    ) else {
        return Ok(false);
    };
    let record: Option<OutcomeRecord> = read_value(storage, Table::Outcomes, key)?;
    let body = record.and_then(|record| record.get_segmented_body());
    let index = u32::from_be_bytes(*index);
    Ok(body.is_some_and(|body| encode_segment_key(Key(*key), body, index) == segment_key))
}

fn visit_keys<S: Storage>(
    storage: &mut S,
    table: Table,
    sync: &mut impl FnMut(&mut S) -> StorageResult,
    mut visit: impl FnMut(&mut S, &[u8]) -> StorageResult,
) -> StorageResult {
    let mut start = Vec::new();
    loop {
        let mut keys = Vec::new();
        storage.scan(table, &start, &[u8::MAX; 65], &mut |key, _| {
            keys.push(key.to_vec());
            if keys.len() < BATCH_SIZE {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        keys.iter().try_for_each(|key| visit(storage, key))?;
        sync(storage)?;
        match keys.pop() {
            Some(last_key) => start = [&last_key[..], &[0]].concat(),
            None => return Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use nearfield_wire::IdentityRef;

    use super::*;
    use crate::limits::SEGMENT_BYTES;
    use crate::outcome::OutcomeHeader;
    use crate::{Ballot, MemoryStorage, OutcomeKind};

    /// Stores an outcome of three segments, of which only `segment_count` exist.
    fn put_outcome(storage: &mut MemoryStorage, key: Key, segment_count: u32) {
        let header = OutcomeHeader::new(Ballot::ZERO, OutcomeKind::Result, 1, Default::default());
        let identity = IdentityRef {
            function: b"f",
            version: b"1",
            params: &[0xa0],
        };
        let content = Bytes::from(vec![0; 3 * SEGMENT_BYTES]);
        let record = OutcomeRecord::new(header, identity.to_identity(), &content);
        let value = postcard::to_stdvec(&record).unwrap();
        storage.put(Table::Outcomes, &key.0, &value).unwrap();
        for index in 0..segment_count {
            let segment_key = encode_segment_key(key, record.get_segmented_body().unwrap(), index);
            storage.put(Table::Segments, &segment_key, b"x").unwrap();
        }
    }

    #[test]
    fn chunks_of_submissions_remain() {
        let mut storage = MemoryStorage::new();
        for index in [0, 1, u32::MAX] {
            let key = [&[0xf0][..], &[7; 8], &index.to_be_bytes()].concat();
            storage.put(Table::Segments, &key, b"x").unwrap();
        }
        assert_eq!(repair_salvaged_outcomes(&mut storage, |_| Ok(())), Ok(0));
        assert_eq!(storage.get_entry_count(Table::Segments), 3);
    }

    #[test]
    fn only_complete_outcomes_remain() {
        let mut storage = MemoryStorage::new();
        put_outcome(&mut storage, Key([1; 32]), 3);
        put_outcome(&mut storage, Key([2; 32]), 2);
        storage.put(Table::Outcomes, &[3; 32], &[0xff]).unwrap();
        assert_eq!(repair_salvaged_outcomes(&mut storage, |_| Ok(())), Ok(1));
        let entry_counts =
            [Table::Outcomes, Table::Segments].map(|table| storage.get_entry_count(table));
        assert_eq!(entry_counts, [1, 3]);
        assert!(storage.get(Table::Outcomes, &[1; 32]).unwrap().is_some());
    }
}
