//! The segments of large outcomes.
//!
//! Segments are written before their record and deleted after it. A marker covers both intervals,
//! so that the next incarnation deletes what a crash has left without a record.

use std::ops::Range;

use bytes::Bytes;
use nearfield_wire::Key;

use super::{Database, MetadataTag, StorageResult};
use crate::outcome::SegmentedBody;
use crate::{Storage, Table};

const MARKER_TAG: u8 = MetadataTag::UnreferencedBody as u8;
const MARKER_KEY_BYTES: usize = 59;

pub(super) fn encode_segment_key(key: Key, body: SegmentedBody, index: u32) -> Vec<u8> {
    let origin = body.origin;
    [
        &key.0[..],
        &origin.configuration.to_be_bytes(),
        &origin.counter.to_be_bytes(),
        &origin.owner.node.0.to_be_bytes(),
        &origin.owner.generation.to_be_bytes(),
        &index.to_be_bytes(),
    ]
    .concat()
}

fn encode_marker_key(key: Key, body: SegmentedBody) -> Vec<u8> {
    [&[MARKER_TAG], &encode_segment_key(key, body, 0)[..]].concat()
}

impl<S: Storage> Database<S> {
    pub fn prefetch_segments(
        &mut self,
        key: Key,
        body: SegmentedBody,
        indexes: Range<u32>,
    ) -> bool {
        let keys = indexes.map(|index| encode_segment_key(key, body, index));
        keys.filter(|key| !self.storage.prefetch(Table::Segments, key))
            .count()
            == 0
    }

    pub fn read_segment(
        &self,
        key: Key,
        body: SegmentedBody,
        index: u32,
    ) -> StorageResult<Option<Bytes>> {
        self.storage
            .get(Table::Segments, &encode_segment_key(key, body, index))
    }

    pub fn write_segment(
        &mut self,
        key: Key,
        body: SegmentedBody,
        index: u32,
        content: &[u8],
    ) -> StorageResult {
        self.record_write();
        self.storage.put(
            Table::Segments,
            &encode_segment_key(key, body, index),
            content,
        )
    }

    /// Returns whether the stored outcome of `key` has `body`, and so all of its segments.
    pub fn has_body(&self, key: Key, body: SegmentedBody) -> StorageResult<bool> {
        Ok(self
            .read_mutable_outcome(key)?
            .is_some_and(|record| record.get_segmented_body() == Some(body)))
    }

    /// Marks `body` as possibly unreferenced until [`collect_body`](Self::collect_body).
    pub fn mark_body(&mut self, key: Key, body: SegmentedBody) -> StorageResult {
        self.write(Table::Metadata, &encode_marker_key(key, body), &(key, body))
    }

    /// Deletes the marker of `body`, and its segments unless the stored outcome refers to them.
    pub fn collect_body(&mut self, key: Key, body: SegmentedBody) -> StorageResult {
        if !self.has_body(key, body)? {
            for index in 0..body.count_segments() {
                self.delete(Table::Segments, &encode_segment_key(key, body, index))?;
            }
        }
        self.delete(Table::Metadata, &encode_marker_key(key, body))
    }

    pub(super) fn delete_unreferenced_bodies(&mut self) -> StorageResult {
        self.read_range::<MARKER_KEY_BYTES, _>(
            Table::Metadata,
            &[MARKER_TAG],
            &[MARKER_TAG + 1],
            usize::MAX,
        )?
        .into_iter()
        .try_for_each(|(_, (key, body))| self.collect_body(key, body))
    }
}
