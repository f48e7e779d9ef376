//! Lets the devices that wait for one large result start their downloads in turn.
//!
//! Otherwise they all request a window at once, and the queue on a link that they share stalls them
//! and every other request. Each finished download starts the next, so the link sets the rate. See
//! `journal/paced-downloads.md`.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::link::{LinkMessage, ProgressReport, RangeRequest};
use nearfield_wire::transfer::{Reader, WINDOW_BYTES};
use nearfield_wire::{FaceId, Failure, InterestFlags, Outbox, Sha256Digest, Time, Trace};

use super::paced::LargeResult;
use super::{Replier, Reply, Request};
use crate::table::content_store::ResultContent;
use crate::table::waiter::{MAX_WAITERS, Waiter};
use crate::{LocalTrace, Observer};

/// A download that takes longer no longer delays the next. Its device may have a slow link of its own.
const TURN_TIMEOUT: Duration = Duration::from_millis(100);
/// The most connections that download one result. It binds if every download exceeds its turn.
const MAX_DOWNLOAD_COUNT: usize = 64;
/// The period of the progress reports to a waiting device.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const SWEEP_INTERVAL: Duration = Duration::from_millis(25);

const _: () = assert!(2 * REPORT_INTERVAL.as_millis() < PROGRESS_TIMEOUT.as_millis());

#[derive(Debug)]
struct Download {
    face: FaceId,
    /// Known from the device's first range request.
    transfer: Option<u64>,
    started_at: Time,
    requested_at: Time,
}

#[derive(Debug)]
struct QueuedReply {
    waiter: Waiter,
    result: Rc<(LargeResult, LocalTrace)>,
    reported_at: Time,
}

/// The downloads of one content, and the replies that will start further ones.
#[derive(Debug)]
struct Group {
    content_length: usize,
    downloads: Vec<Download>,
    queue: VecDeque<QueuedReply>,
}

impl Group {
    /// Returns whether a download may start on `face`, and then counts it. A connection counts once,
    /// so that one device cannot take every turn.
    fn try_start_download(&mut self, now: Time, face: FaceId) -> bool {
        if self.downloads.iter().any(|download| download.face == face) {
            return true;
        }
        let has_turn = |download: &&Download| now - download.started_at < TURN_TIMEOUT;
        let max_turn_count = (WINDOW_BYTES as usize / self.content_length.max(1)).max(1);
        let may_start = self.downloads.iter().filter(has_turn).count() < max_turn_count
            && self.downloads.len() < MAX_DOWNLOAD_COUNT;
        self.downloads.extend(may_start.then_some(Download {
            face,
            transfer: None,
            started_at: now,
            requested_at: now,
        }));
        may_start
    }
}

#[derive(Debug, Default)]
pub struct DownloadTable {
    groups: BTreeMap<Sha256Digest, Group>,
    /// By face and transfer identifier.
    digests: BTreeMap<(FaceId, u64), Sha256Digest>,
    queued_count: usize,
    /// The content of the groups that have a queue.
    pub held_bytes: usize,
    pub next_sweep: Option<Time>,
}

impl DownloadTable {
    pub fn record_request(&mut self, now: Time, face: FaceId, request: &RangeRequest) {
        if let Some(group) = self.groups.get_mut(&request.digest)
            && let Some(download) = group.downloads.iter_mut().find(|other| other.face == face)
        {
            download.requested_at = now;
            let transfer = *download.transfer.get_or_insert(request.transfer);
            self.digests.insert((face, transfer), request.digest);
        }
    }

    fn schedule_sweep(&mut self, time: Time) {
        self.next_sweep = Some(self.next_sweep.map_or(time, |other| other.min(time)));
    }
}

impl<O: Observer> Replier<O> {
    /// Offers a large result to the device on `face`, at once or in its turn.
    pub(super) fn enqueue_download(
        &mut self,
        now: Time,
        (face, waiter): (FaceId, Waiter),
        request: Request<'_>,
        (sha256, content, trace): (&Sha256Digest, &Bytes, Trace<'_>),
        out: &mut impl Outbox,
    ) {
        if !waiter.is_interested() {
            let reply = Reply::Result(ResultContent::Large(sha256, content), trace);
            return self.write_reply(now, waiter, request, reply, out);
        }
        let table = &mut self.downloads;
        table.schedule_sweep(now + SWEEP_INTERVAL);
        let group = table.groups.entry(*sha256).or_insert_with(|| Group {
            content_length: content.len(),
            downloads: Vec::new(),
            queue: VecDeque::new(),
        });
        if group.queue.is_empty() && group.try_start_download(now, face) {
            return self.offer_result(now, waiter, request, (sha256, content, trace), out);
        }
        let held_bytes = table.held_bytes + usize::from(group.queue.is_empty()) * content.len();
        if held_bytes > self.max_transfer_bytes || table.queued_count >= MAX_WAITERS {
            return self.refuse_large_result(now, waiter, request, out);
        }
        let last_result = group.queue.back().map(|reply| &reply.result);
        let content = last_result.map_or(content, |result| &result.0.content);
        let result = last_result
            .filter(|result| result.0.is_for(request) && result.1.as_trace() == trace)
            .cloned()
            .unwrap_or_else(|| {
                let result = LargeResult::new(request, sha256, content);
                Rc::new((result, LocalTrace::new(trace)))
            });
        let deadline = waiter.deadline;
        group.queue.push_back(QueuedReply {
            waiter,
            result,
            reported_at: now,
        });
        (table.held_bytes, table.queued_count) = (held_bytes, table.queued_count + 1);
        table.schedule_sweep(deadline);
    }

    /// The device on `face` has closed `transfer`.
    pub fn end_download(&mut self, now: Time, face: FaceId, transfer: u64, out: &mut impl Outbox) {
        if let Some(digest) = self.downloads.digests.remove(&(face, transfer)) {
            self.update_group(now, digest, out, |_, group, _| {
                group.downloads.retain(|download| download.face != face)
            });
        }
    }

    /// Ends turns and idle downloads, and sends the waiting devices progress or their deadline's failure.
    pub fn sweep_downloads(&mut self, now: Time, out: &mut impl Outbox) {
        if (self.downloads.next_sweep.take_if(|time| *time <= now)).is_none() {
            return;
        }
        for digest in Vec::from_iter(self.downloads.groups.keys().copied()) {
            self.update_group(now, digest, out, |replier, group, out| {
                let is_idle =
                    |download: &mut Download| now - download.requested_at >= PROGRESS_TIMEOUT;
                for Download { face, transfer, .. } in group.downloads.extract_if(.., is_idle) {
                    if let Some(transfer) = transfer {
                        replier.downloads.digests.remove(&(face, transfer));
                    }
                }
                let replies = std::mem::take(&mut group.queue).into_iter();
                group.queue = replies
                    .filter_map(|reply| replier.review_queued_reply(now, reply, out))
                    .collect();
            });
        }
        if !self.downloads.groups.is_empty() {
            self.downloads.schedule_sweep(now + SWEEP_INTERVAL);
        }
    }

    pub fn fail_queued_downloads(&mut self, now: Time, failure: &Failure, out: &mut impl Outbox) {
        let groups = std::mem::take(&mut self.downloads).groups.into_values();
        for QueuedReply { waiter, result, .. } in groups.flat_map(|group| group.queue) {
            let request = result.0.get_request();
            self.write_reply(now, waiter, request, Reply::Failure(failure), out);
        }
    }

    /// Returns `reply` if it still waits.
    fn review_queued_reply(
        &mut self,
        now: Time,
        mut reply: QueuedReply,
        out: &mut impl Outbox,
    ) -> Option<QueuedReply> {
        let (face, token) = reply.waiter.get_link()?;
        if reply.waiter.deadline <= now {
            self.send_deadline_failure(now, reply.waiter, reply.result.0.get_request(), true, out);
            return None;
        }
        if now - reply.reported_at >= REPORT_INTERVAL
            && reply.waiter.flags.contains(InterestFlags::PROGRESS)
        {
            reply.reported_at = now;
            let report = ProgressReport {
                token,
                age_ms: 0,
                fraction: Some(1.0),
            };
            LinkMessage::Progress(vec![report]).send(face, out);
        }
        self.downloads.schedule_sweep(reply.waiter.deadline);
        Some(reply)
    }

    /// Applies `update` to the group of `digest`, and then starts the downloads whose turn has come.
    fn update_group<T: Outbox>(
        &mut self,
        now: Time,
        digest: Sha256Digest,
        out: &mut T,
        update: impl FnOnce(&mut Self, &mut Group, &mut T),
    ) {
        let Some(mut group) = self.downloads.groups.remove(&digest) else {
            return;
        };
        let initial_count = group.queue.len();
        update(self, &mut group, out);
        while let Some(link) = group.queue.front().map(|reply| reply.waiter.get_link())
            && link.is_none_or(|(face, _)| group.try_start_download(now, face))
            && let Some(QueuedReply { waiter, result, .. }) = group.queue.pop_front()
        {
            let (result, trace) = &*result;
            let content = (&digest, &result.content, trace.as_trace());
            self.offer_result(now, waiter, result.get_request(), content, out);
        }
        let table = &mut self.downloads;
        table.queued_count -= initial_count - group.queue.len();
        if initial_count > 0 && group.queue.is_empty() {
            table.held_bytes -= group.content_length;
        }
        if !group.downloads.is_empty() {
            table.groups.insert(digest, group);
        }
    }

    /// Sends the Data of a large result, whose content the requester then pulls.
    pub(super) fn offer_result(
        &mut self,
        now: Time,
        waiter: Waiter,
        request: Request<'_>,
        (sha256, content, trace): (&Sha256Digest, &Bytes, Trace<'_>),
        out: &mut impl Outbox,
    ) {
        let reader = match waiter.face.is_device() {
            true => Reader {
                caller: waiter.caller,
                deadline: waiter.deadline,
            },
            false => Reader::default(),
        };
        if let Some((face, token)) = waiter.get_link()
            && !(self.offers).insert_for_reader(now, (face, token, *sha256), content, reader)
        {
            return self.refuse_large_result(now, waiter, request, out);
        }
        let reply = Reply::Result(ResultContent::Large(sha256, content), trace);
        self.write_reply(now, waiter, request, reply, out);
    }
}
