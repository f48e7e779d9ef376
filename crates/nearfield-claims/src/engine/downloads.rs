//! Windowed transfer of the segments of large outcomes, to this node's disk or into memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nearfield_control::NodeId;
use nearfield_wire::{Key, Time};

use super::Engine;
use super::links::Links;
use crate::database::StorageResult;
use crate::limits::{
    BACKGROUND_PAUSE, MAX_DELIVERY_BYTES, MAX_DOWNLOAD_RETRIES, MAX_REQUESTED_SEGMENTS,
    SEGMENT_WINDOW,
};
use crate::message::{Message, Request, SegmentMessage};
use crate::operation::{LocatedOutcome, Operation};
use crate::outcome::{OutcomeRecord, SegmentedBody};
use crate::{Event, Outcome, Storage};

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
    key: Key,
    body: SegmentedBody,
    is_to_disk: bool,
}

pub(super) struct Download {
    source: NodeId,
    /// The records differ at most in their ballots.
    consumers: BTreeMap<Consumer, Arc<OutcomeRecord>>,
    /// The content so far, unless it goes to the disk.
    content: Vec<u8>,
    /// The segments that are requested and have not arrived. All earlier ones have.
    window: Range<u32>,
    /// The store is behind, so the download takes one segment per pause. Otherwise the store would
    /// delay every sync, including those of small outcomes.
    is_throttled: bool,
    deadline: Time,
    retry_count: u32,
}

pub(super) type Downloads = BTreeMap<DownloadId, Download>;

impl Download {
    /// Requests the segments from `start` to the end of the window.
    fn request_segments(&mut self, id: DownloadId, start: u32, links: &mut Links) {
        let window_size = if self.is_throttled { 1 } else { SEGMENT_WINDOW };
        self.window.end = (self.window.start + window_size).min(id.body.count_segments());
        if start < self.window.end {
            links.send(
                self.source,
                Message::Segment(
                    id.key,
                    id.body,
                    SegmentMessage::Fetch(start..self.window.end),
                ),
            );
        }
    }
}

impl<S: Storage> Engine<S> {
    /// Downloads the segments of `outcome`, or joins the download that is in progress.
    pub(super) fn start_download(
        &mut self,
        key: Key,
        outcome: LocatedOutcome,
        consumer: Consumer,
    ) -> StorageResult {
        let body = outcome
            .record
            .get_segmented_body()
            .expect("only segmented outcomes are downloaded");
        let id = DownloadId {
            key,
            body,
            is_to_disk: consumer != Consumer::Operation,
        };
        if let Some(download) = self.downloads.get_mut(&id) {
            if download.retry_count > 0 {
                download.source = outcome.source;
            }
            download.consumers.insert(consumer, outcome.record);
            return Ok(());
        }
        if id.is_to_disk {
            self.replica.database.mark_body(key, body)?;
        } else {
            let used_bytes: usize = self
                .downloads
                .values()
                .map(|download| download.content.capacity())
                .sum();
            if used_bytes + body.length as usize > MAX_DELIVERY_BYTES {
                return self.drive_operation(key, Operation::back_off);
            }
        }
        let mut download = Download {
            source: outcome.source,
            consumers: BTreeMap::from([(consumer, outcome.record)]),
            content: Vec::with_capacity(if id.is_to_disk {
                0
            } else {
                body.length as usize
            }),
            window: 0..0,
            is_throttled: false,
            deadline: self.wakeup.schedule_retransmission(self.now),
            retry_count: 0,
        };
        download.request_segments(id, 0, &mut self.links);
        self.downloads.insert(id, download);
        Ok(())
    }

    /// Stops downloading content for the operation on `key`.
    pub(super) fn cancel_delivery(&mut self, key: Key) {
        self.downloads
            .retain(|id, _| id.is_to_disk || id.key != key);
    }

    pub(super) fn handle_segment_message(
        &mut self,
        sender: NodeId,
        key: Key,
        body: SegmentedBody,
        message: SegmentMessage,
    ) -> StorageResult {
        let mut ids = [false, true].into_iter().map(|is_to_disk| DownloadId {
            key,
            body,
            is_to_disk,
        });
        match message {
            SegmentMessage::Fetch(indexes) => self.send_segments(sender, key, body, indexes),
            SegmentMessage::Content(index, content) => {
                ids.try_for_each(|id| self.append_segment(id, index, &content))
            }
            SegmentMessage::Missing => ids.try_for_each(|id| match self.downloads.get(&id) {
                Some(download) if download.source == sender => self.finish_download(id),
                _ => Ok(()),
            }),
        }
    }

    pub(super) fn retransmit_downloads(&mut self, node: NodeId) {
        for (id, download) in self
            .downloads
            .iter_mut()
            .filter(|(_, download)| download.source == node)
        {
            download.request_segments(*id, download.window.start, &mut self.links);
        }
    }

    pub(super) fn expire_download_timers(&mut self) -> StorageResult {
        let mut failed_ids = Vec::new();
        for (id, download) in &mut self.downloads {
            if !self.wakeup.check_deadline(self.now, download.deadline) {
                continue;
            }
            if download.retry_count == MAX_DOWNLOAD_RETRIES {
                failed_ids.push(*id);
            } else {
                // A throttled download with an empty window has only paused.
                download.retry_count += u32::from(!download.window.is_empty());
                download.deadline = self.wakeup.schedule_retransmission(self.now);
                download.request_segments(*id, download.window.start, &mut self.links);
            }
        }
        failed_ids
            .into_iter()
            .try_for_each(|id| self.finish_download(id))
    }

    fn send_segments(
        &mut self,
        receiver: NodeId,
        key: Key,
        body: SegmentedBody,
        indexes: Range<u32>,
    ) -> StorageResult {
        let own_content = self
            .operations
            .get(&key)
            .and_then(|entry| entry.get_content(body));
        for index in (indexes.start..indexes.end.min(body.count_segments()))
            .take(MAX_REQUESTED_SEGMENTS as usize)
        {
            let segment = match own_content {
                Some(content) => Some(content.slice(body.get_segment_range(index))),
                None => self.replica.database.read_segment(key, body, index)?,
            };
            let Some(segment) = segment else {
                self.links.send(
                    receiver,
                    Message::Segment(key, body, SegmentMessage::Missing),
                );
                return Ok(());
            };
            self.links.send(
                receiver,
                Message::Segment(key, body, SegmentMessage::Content(index, segment)),
            );
        }
        if own_content.is_some() {
            self.report_transfer_progress(key);
        }
        Ok(())
    }

    fn append_segment(&mut self, id: DownloadId, index: u32, content: &[u8]) -> StorageResult {
        let Some(download) = self.downloads.get_mut(&id) else {
            return Ok(());
        };
        if index != download.window.start || content.len() != id.body.get_segment_range(index).len()
        {
            return Ok(());
        }
        if id.is_to_disk {
            self.replica
                .database
                .write_segment(id.key, id.body, index, content)?;
        } else {
            download.content.extend_from_slice(content);
        }
        download.window.start += 1;
        if download.window.start >= id.body.count_segments() {
            return self.finish_download(id);
        }
        download.retry_count = 0;
        download.deadline = self.wakeup.schedule_retransmission(self.now);
        download.is_throttled =
            id.is_to_disk && self.replica.database.storage.is_write_backlogged();
        if download.is_throttled {
            if download.window.is_empty() {
                download.deadline = self.wakeup.schedule(self.now + BACKGROUND_PAUSE);
            }
        } else if download.window.len() <= SEGMENT_WINDOW as usize / 2 {
            download.request_segments(id, download.window.end, &mut self.links);
        }
        self.report_transfer_progress(id.key);
        Ok(())
    }

    /// Hands a download to its consumers. It has failed if segments are missing.
    fn finish_download(&mut self, id: DownloadId) -> StorageResult {
        let Some(mut download) = self.downloads.remove(&id) else {
            return Ok(());
        };
        let (key, is_complete) = (id.key, download.window.start == id.body.count_segments());
        if id.is_to_disk {
            for record in download.consumers.values().filter(|_| is_complete) {
                self.replica.merge_outcome(key, record)?;
            }
            self.replica.database.collect_body(key, id.body)?;
        }
        for (consumer, record) in download.consumers {
            match consumer {
                Consumer::Operation if is_complete => {
                    let outcome = Outcome::from_parts(
                        record.header.kind,
                        std::mem::take(&mut download.content).into(),
                    );
                    self.operations.swap_remove(&key);
                    self.events.push_back(Event::Saved { key, outcome });
                }
                Consumer::Operation => self.drive_operation(key, Operation::back_off)?,
                Consumer::Store { coordinator } if is_complete => {
                    self.handle_request(
                        coordinator,
                        key,
                        Request::Store {
                            record,
                            source: download.source,
                        },
                    )?;
                }
                // The coordinator retransmits its store for as long as it needs this replica.
                Consumer::Store { .. } => {}
                Consumer::CatchUp { source } => {
                    self.handle_copied_body(source, key, is_complete)?
                }
            }
        }
        Ok(())
    }
}
