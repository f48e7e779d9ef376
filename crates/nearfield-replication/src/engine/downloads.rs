//! Windowed transfer of the segments of large outcomes, to this node's disk or into memory.
//!
//! It shares its window and its assembly with other transfers. See `journal/blob-transfer.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nearfield_membership::NodeId;
use nearfield_wire::transfer::{Assembly, ReceiveWindow, WorkSpawner};
use nearfield_wire::{Key, Sha256Digest, Time};

use super::links::Links;
use super::shared::Shared;
use crate::Storage;
use crate::database::{Database, StorageResult};
use crate::limits::{
    BACKGROUND_PAUSE, MAX_DELIVERY_BYTES, MAX_DOWNLOAD_RETRIES, MAX_REQUESTED_SEGMENTS,
    SEGMENT_BYTES, SEGMENT_WINDOW,
};
use crate::message::{Message, SegmentMessage};
use crate::operation::LocatedOutcome;
use crate::outcome::{OutcomeRecord, SegmentedBody, slice_parts};

/// The segments that a source loads beyond those that are requested.
const READ_AHEAD_SEGMENTS: u32 = 4 * MAX_REQUESTED_SEGMENTS;
/// Copying and hashing this much takes about as long as handing it to other threads.
const MAX_INLINE_ASSEMBLY_BYTES: u32 = 256 << 10;

/// What waits for a download.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Consumer {
    /// This node's operation, which reports the content.
    Operation,
    /// The replica, which then answers a store.
    Store { coordinator: NodeId },
    /// The replica, which is copying from `source`.
    CatchUp { source: NodeId },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DownloadId {
    pub key: Key,
    pub body: SegmentedBody,
    pub is_to_disk: bool,
}

pub(super) struct Download {
    pub source: NodeId,
    /// The records differ at most in their ballots.
    pub consumers: BTreeMap<Consumer, Arc<OutcomeRecord>>,
    /// The content so far, unless it goes to the disk.
    assembly: Option<Assembly>,
    /// The output of `assembly`.
    pub content: Option<(Bytes, Sha256Digest)>,
    /// In segments.
    window: ReceiveWindow,
    /// The store is behind, so the download takes one segment per pause. Otherwise the store would
    /// delay every sync, including those of small outcomes.
    is_throttled: bool,
    deadline: Time,
    retry_count: u32,
}

#[derive(Default)]
pub(super) struct Downloads {
    active: BTreeMap<DownloadId, Download>,
    /// Those that have completed or failed, until the engine hands them to their consumers.
    pub finished: Vec<(DownloadId, Download)>,
    pub spawner: Option<WorkSpawner>,
}

impl Download {
    pub fn is_complete(&self, id: DownloadId) -> bool {
        self.window.get_received_end() == u64::from(id.body.count_segments())
    }

    /// Returns whether the download has ended. Otherwise it requests more segments, or waits for the
    /// store or for the threads of its assembly.
    fn advance_transfer(&mut self, id: DownloadId, shared: &mut Shared) -> bool {
        let is_complete = self.is_complete(id);
        let pause = match &mut self.assembly {
            None if is_complete => return true,
            None => self.is_throttled.then_some(BACKGROUND_PAUSE),
            Some(assembly) => {
                if let Some((content, sha256)) = assembly.poll_content() {
                    self.content = Some((content.to_contiguous(), sha256));
                    return true;
                }
                (is_complete || assembly.is_backlogged()).then_some(Assembly::POLL_INTERVAL)
            }
        };
        self.retry_count = 0;
        if pause.is_none() {
            self.request_segments(id, &mut shared.links);
        }
        self.deadline = match pause.filter(|_| self.window.get_outstanding_length() == 0) {
            Some(pause) => shared.wakeup.schedule(shared.now + pause),
            None => shared.wakeup.schedule_retransmission(shared.now),
        };
        false
    }

    /// Refills the window once half of it is free.
    fn request_segments(&mut self, id: DownloadId, links: &mut Links) {
        let size = u64::from(match (id.is_to_disk, self.is_throttled) {
            (false, _) => MAX_REQUESTED_SEGMENTS,
            (true, false) => SEGMENT_WINDOW,
            (true, true) => 1,
        });
        let segment_count = id.body.count_segments().into();
        if let Some(range) = (self.window).poll_range(size, size.div_ceil(2), segment_count) {
            let request = SegmentMessage::Fetch(range.start as u32..range.end as u32);
            links.send(self.source, Message::Segment(id.key, id.body, request));
        }
    }

    fn repeat_requests(&mut self, id: DownloadId, links: &mut Links) {
        self.window.reset_requests();
        self.request_segments(id, links);
    }
}

impl Downloads {
    /// Returns whether the disk can sync `record` in addition to the downloads of other outcomes.
    /// A write that does not fit would block every later sync, including those of a recovery.
    pub fn has_disk_space(
        &self,
        database: &Database<impl Storage>,
        key: Key,
        record: &OutcomeRecord,
    ) -> bool {
        if !database.is_full() {
            return true;
        }
        let mut required_bytes = record.estimate_size() as u64;
        for (id, download) in self.active.iter().filter(|(id, _)| id.is_to_disk) {
            if id.key == key && Some(id.body) == record.get_segmented_body() {
                return true;
            }
            let received_bytes = download.window.get_received_end() * SEGMENT_BYTES as u64;
            required_bytes += u64::from(id.body.length).saturating_sub(received_bytes);
        }
        required_bytes <= database.storage.get_reserve_bytes()
    }

    /// Downloads the segments of `outcome`, or joins the download that is in progress. Returns false
    /// if there is no memory for it now.
    pub fn start_download(
        &mut self,
        shared: &mut Shared,
        database: &mut Database<impl Storage>,
        key: Key,
        outcome: LocatedOutcome,
        consumer: Consumer,
    ) -> StorageResult<bool> {
        let body = outcome
            .record
            .get_segmented_body()
            .expect("only segmented outcomes are downloaded");
        let id = DownloadId {
            key,
            body,
            is_to_disk: consumer != Consumer::Operation,
        };
        if let Some(download) = self.active.get_mut(&id) {
            if download.retry_count > 0 {
                download.source = outcome.source;
            }
            download.consumers.insert(consumer, outcome.record);
            return Ok(true);
        }
        if id.is_to_disk {
            database.mark_body(key, body)?;
        } else {
            let used_bytes: usize = (self.active.keys())
                .filter(|id| !id.is_to_disk)
                .map(|id| id.body.length as usize)
                .sum();
            if used_bytes + body.length as usize > MAX_DELIVERY_BYTES {
                return Ok(false);
            }
        }
        let spawner = (self.spawner.as_ref()).filter(|_| body.length > MAX_INLINE_ASSEMBLY_BYTES);
        let mut download = Download {
            source: outcome.source,
            consumers: BTreeMap::from([(consumer, outcome.record)]),
            assembly: (!id.is_to_disk).then(|| Assembly::new(body.length as usize, spawner)),
            content: None,
            window: ReceiveWindow::default(),
            is_throttled: false,
            deadline: shared.wakeup.schedule_retransmission(shared.now),
            retry_count: 0,
        };
        download.request_segments(id, &mut shared.links);
        self.active.insert(id, download);
        Ok(true)
    }

    /// Stops downloading content for the operation on `key`.
    pub fn cancel_delivery(&mut self, key: Key) {
        self.active.retain(|id, _| id.is_to_disk || id.key != key);
    }

    pub fn count_downloads(&self) -> usize {
        self.active.len()
    }

    /// Returns whether the segment has advanced a download.
    pub fn handle_segment(
        &mut self,
        shared: &mut Shared,
        database: &mut Database<impl Storage>,
        key: Key,
        body: SegmentedBody,
        index: u32,
        content: &Bytes,
    ) -> StorageResult<bool> {
        list_ids(key, body)
            .into_iter()
            .try_fold(false, |has_advanced, id| {
                Ok(self.append_segment(shared, database, id, index, content)? || has_advanced)
            })
    }

    /// Fails the downloads from `sender`, which does not have `body`.
    pub fn handle_missing_body(&mut self, sender: NodeId, key: Key, body: SegmentedBody) {
        for id in list_ids(key, body) {
            if self
                .active
                .get(&id)
                .is_some_and(|download| download.source == sender && !download.is_complete(id))
            {
                self.finish_download(id);
            }
        }
    }

    pub fn retransmit_downloads(&mut self, shared: &mut Shared, node: NodeId) {
        for (id, download) in self
            .active
            .iter_mut()
            .filter(|(_, download)| download.source == node)
        {
            download.repeat_requests(*id, &mut shared.links);
        }
    }

    pub fn expire_download_timers(&mut self, shared: &mut Shared) {
        let mut ended_ids = Vec::new();
        for (id, download) in &mut self.active {
            if !shared.wakeup.check_deadline(shared.now, download.deadline) {
                continue;
            }
            if download.assembly.is_some() && download.window.get_outstanding_length() == 0 {
                ended_ids.extend(download.advance_transfer(*id, shared).then_some(*id));
            } else if download.retry_count == MAX_DOWNLOAD_RETRIES {
                ended_ids.push(*id);
            } else {
                // A throttled download with an empty window has only paused.
                download.retry_count += u32::from(download.window.get_outstanding_length() > 0);
                download.deadline = shared.wakeup.schedule_retransmission(shared.now);
                download.repeat_requests(*id, &mut shared.links);
            }
        }
        ended_ids
            .into_iter()
            .for_each(|id| self.finish_download(id));
    }

    fn append_segment(
        &mut self,
        shared: &mut Shared,
        database: &mut Database<impl Storage>,
        id: DownloadId,
        index: u32,
        content: &Bytes,
    ) -> StorageResult<bool> {
        let Some(download) = self.active.get_mut(&id) else {
            return Ok(false);
        };
        if download.is_complete(id)
            || u64::from(index) != download.window.get_received_end()
            || content.len() != id.body.get_segment_range(index).len()
        {
            return Ok(false);
        }
        match &mut download.assembly {
            Some(assembly) => assembly.append_segment(content.into(), None),
            None => database.write_segment(id.key, id.body, index, content)?,
        }
        download.window.record_arrival(1);
        download.is_throttled = id.is_to_disk && database.storage.is_write_backlogged();
        if download.advance_transfer(id, shared) {
            self.finish_download(id);
        }
        Ok(true)
    }

    fn finish_download(&mut self, id: DownloadId) {
        self.finished.extend(self.active.remove_entry(&id));
    }
}

fn list_ids(key: Key, body: SegmentedBody) -> [DownloadId; 2] {
    [false, true].map(|is_to_disk| DownloadId {
        key,
        body,
        is_to_disk,
    })
}

/// Returns the segments with which a request for `indexes` is answered.
pub(super) fn select_segments(body: SegmentedBody, indexes: &Range<u32>) -> Range<u32> {
    let max_end = indexes.start.saturating_add(MAX_REQUESTED_SEGMENTS);
    indexes.start..indexes.end.min(body.count_segments()).min(max_end)
}

/// Returns the segments to load along with `indexes`, so that disk reads overlap the transfer.
pub(super) fn select_read_ahead(body: SegmentedBody, indexes: &Range<u32>) -> Range<u32> {
    indexes.end..(indexes.end + READ_AHEAD_SEGMENTS).min(body.count_segments())
}

/// Returns the messages that answer a request for the segments at `indexes`. They come from
/// `content` if this node has it in memory, and from its disk otherwise.
pub(super) fn read_segments(
    database: &Database<impl Storage>,
    content: Option<&[Bytes]>,
    key: Key,
    body: SegmentedBody,
    indexes: Range<u32>,
) -> StorageResult<Vec<SegmentMessage>> {
    let mut messages = Vec::new();
    for index in select_segments(body, &indexes) {
        let segment = match content {
            Some(parts) => Some(slice_parts(parts, body.get_segment_range(index))),
            None => database.read_segment(key, body, index)?,
        };
        let Some(segment) = segment else {
            return Ok(vec![SegmentMessage::Missing]);
        };
        messages.push(SegmentMessage::Content(index, segment));
    }
    Ok(messages)
}
