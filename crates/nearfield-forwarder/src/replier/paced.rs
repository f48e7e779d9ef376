//! Large results for unmodified NDN clients.
//!
//! Such a client cannot pull segments, so each waiter gets its own signed copy in one Data. The
//! copies are queued one per timer event, and only while the send queues have room: a plan for a
//! thousand waiters would otherwise occupy the router for seconds.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::transfer::{Charge, MemoryShares};
use nearfield_wire::{FaceId, Failure, Outbox, Sha256Digest, Time, Trace};

use super::{Replier, Reply, Request};
use crate::Observer;
use crate::table::content_store::ResultContent;
use crate::table::target::Target;
use crate::table::waiter::{MAX_WAITERS, Waiter};

const PACING_INTERVAL: Duration = Duration::from_micros(500);
/// One timer event stops copying once it has copied this much. A face with this much queued gets no
/// further copy.
const BURST_BYTES: usize = 512 << 10;
/// A reader that has held its copy this long is disconnected if others are waiting for the memory.
const SLOW_READER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct LargeResult {
    target: Rc<Target>,
    params: Box<[u8]>,
    sha256: Sha256Digest,
    pub content: Bytes,
}

impl LargeResult {
    pub fn new(request: Request<'_>, sha256: &Sha256Digest, content: &Bytes) -> Self {
        Self {
            target: request.target.clone(),
            params: request.params.into(),
            sha256: *sha256,
            content: content.clone(),
        }
    }

    pub fn is_for(&self, request: Request<'_>) -> bool {
        self.get_request().get_identity() == request.get_identity()
    }

    pub fn get_request(&self) -> Request<'_> {
        Request {
            target: &self.target,
            params: &self.params,
        }
    }
}

#[derive(Debug)]
pub struct PacedReplies {
    queue: VecDeque<(LargeResult, Vec<Waiter>, Charge)>,
    shares: MemoryShares<()>,
    /// The faces whose send queue holds a copy, each with the time of its last copy, oldest first.
    readers: Vec<(FaceId, Time)>,
    pub held_bytes: usize,
    capacity_bytes: usize,
    next_time: Time,
}

impl PacedReplies {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            queue: VecDeque::new(),
            shares: MemoryShares::default(),
            readers: Vec::new(),
            held_bytes: 0,
            capacity_bytes,
            next_time: Time::MAX,
        }
    }

    /// Returns whether the send queues can take another copy, and disconnects a slow reader if not.
    fn reclaim_queue_memory(&mut self, now: Time, out: &mut impl Outbox) -> bool {
        self.readers
            .retain(|&(face, _)| out.get_queued_bytes(face) > 0);
        let queued_bytes: usize = self
            .readers
            .iter()
            .map(|&(face, _)| out.get_queued_bytes(face))
            .sum();
        let is_full = queued_bytes >= self.capacity_bytes;
        if is_full
            && self
                .readers
                .first()
                .is_some_and(|&(_, since)| since + SLOW_READER_TIMEOUT <= now)
        {
            out.close(self.readers.remove(0).0);
        }
        !is_full
    }
}

impl<O: Observer> Replier<O> {
    pub(super) fn enqueue_paced_reply(
        &mut self,
        now: Time,
        waiter: Waiter,
        request: Request<'_>,
        (sha256, content): (&Sha256Digest, &Bytes),
        out: &mut impl Outbox,
    ) {
        let paced = &mut self.paced;
        let is_same = |result: &LargeResult| result.sha256 == *sha256 && result.is_for(request);
        if let Some((_, waiters, _)) = paced.queue.iter_mut().rfind(|(result, ..)| is_same(result))
        {
            if waiters.len() >= MAX_WAITERS {
                return self.refuse_large_result(now, waiter, request, out);
            }
            return waiters.push(waiter);
        }
        let (length, free_bytes) = (
            content.len() as u64,
            paced.capacity_bytes - paced.held_bytes,
        );
        let Some(evictions) =
            (paced.shares).select_evictions(waiter.caller, length, free_bytes as u64)
        else {
            return self.refuse_large_result(now, waiter, request, out);
        };
        for (charge, ()) in evictions {
            self.evict_paced_reply(now, charge, out);
        }
        let paced = &mut self.paced;
        let charge = paced.shares.insert(waiter.caller, (), length);
        let result = LargeResult::new(request, sha256, content);
        paced.held_bytes += content.len();
        paced.queue.push_back((result, vec![waiter], charge));
        paced.next_time = paced.next_time.min(now);
    }

    fn evict_paced_reply(&mut self, now: Time, charge: Charge, out: &mut impl Outbox) {
        let paced = &mut self.paced;
        let index = paced.queue.iter().rposition(|entry| entry.2 == charge);
        let entry = index.and_then(|index| paced.queue.remove(index));
        let (result, waiters, _) = entry.expect("a charged result is queued");
        paced.held_bytes -= result.content.len();
        paced.shares.remove(charge);
        for waiter in waiters {
            self.refuse_large_result(now, waiter, result.get_request(), out);
        }
    }

    /// When [`Self::send_paced_replies`] is due.
    pub fn get_pacing_time(&self) -> Time {
        self.paced.next_time
    }

    pub fn send_paced_replies(&mut self, now: Time, out: &mut impl Outbox) {
        if now < self.paced.next_time {
            return;
        }
        let mut budget_bytes = if self.paced.reclaim_queue_memory(now, out) {
            BURST_BYTES
        } else {
            0
        };
        for (result, waiters, charge) in std::mem::take(&mut self.paced.queue) {
            let mut remaining = Vec::with_capacity(waiters.len());
            for waiter in waiters {
                let Some(face) = waiter.face.id.filter(|_| waiter.face.is_open.get()) else {
                    continue;
                };
                if budget_bytes > 0 && out.get_queued_bytes(face) < BURST_BYTES {
                    budget_bytes = budget_bytes.saturating_sub(result.content.len());
                    self.paced.readers.retain(|&(reader, _)| reader != face);
                    self.paced.readers.push((face, now));
                    waiter.face.large_reply_bytes.set(result.content.len());
                    let content = ResultContent::Large(&result.sha256, &result.content);
                    self.write_reply(
                        now,
                        waiter,
                        result.get_request(),
                        Reply::Result(content, Trace::default()),
                        out,
                    );
                } else if waiter.deadline <= now {
                    self.send_deadline_failure(now, waiter, result.get_request(), true, out);
                } else {
                    remaining.push(waiter);
                }
            }
            if remaining.is_empty() {
                self.paced.held_bytes -= result.content.len();
                self.paced.shares.remove(charge);
            } else {
                self.paced.queue.push_back((result, remaining, charge));
            }
        }
        self.paced.next_time = Time::MAX;
        if !self.paced.queue.is_empty() {
            // Results take turns, so that one with many waiters does not delay the others.
            self.paced.queue.rotate_left(1);
            self.paced.next_time = now + PACING_INTERVAL;
        }
    }

    pub fn fail_paced_replies(&mut self, now: Time, failure: &Failure, out: &mut impl Outbox) {
        let empty = PacedReplies::new(self.paced.capacity_bytes);
        for (result, waiters, _) in std::mem::replace(&mut self.paced, empty).queue {
            for waiter in waiters {
                self.write_reply(
                    now,
                    waiter,
                    result.get_request(),
                    Reply::Failure(failure),
                    out,
                );
            }
        }
    }
}
