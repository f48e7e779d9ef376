//! Ends waiters at their deadlines, and entries whose progress has stopped.

use hashbrown::HashSet;
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::{ErrorCode, FaceId, Failure, Outbox, Sha256Digest, Time};

use super::Forwarder;
use crate::Observer;
use crate::replier::{Reply, Request};
use crate::table::entry::WAITER_USAGE;
use crate::table::entry_id::EntryId;
use crate::table::next_hop::Locality;
use crate::table::waiter::Waiter;
use crate::timing::{EDGE_PROGRESS_MARGIN, ROUTE_TIMEOUT, SITE_SILENCE_TIMEOUT};

/// The most timers that one event handles, so that a mass expiry interleaves with other traffic.
const MAX_TIMERS_PER_EVENT: usize = 4096;
/// Only prefetches that directly follow each other walk the page tables in parallel.
const PREFETCH_COUNT: usize = 64;

impl<O: Observer> Forwarder<O> {
    #[inline]
    pub(super) fn schedule_expiry(&mut self, now: Time, id: EntryId) {
        let entry = self.pit.get(id);
        let time = self
            .get_progress_deadline(id)
            .min(entry.get_earliest_deadline());
        self.pit.set_timer(now, id, time);
    }

    pub(super) fn expire_entries(&mut self, now: Time, out: &mut impl Outbox) {
        let mut stalled_ids = Vec::new();
        for _ in 0..MAX_TIMERS_PER_EVENT {
            let Some(id) = self.pit.pop_expired(now) else {
                break;
            };
            let entry = self.pit.get(id);
            if self.get_progress_deadline(id) <= now {
                stalled_ids.push(id);
                continue;
            }
            if entry.get_earliest_deadline() <= now {
                self.expire_waiters(now, id, out);
            }
            self.schedule_expiry(now, id);
        }
        if stalled_ids.is_empty() {
            return;
        }
        let message = format!("no progress for {} s", PROGRESS_TIMEOUT.as_secs());
        let mut failure = Failure::new(ErrorCode::ProgressTimeout, message);
        self.pit.defers_key_removal = true;
        for ids in stalled_ids.chunks(PREFETCH_COUNT) {
            ids.iter().for_each(|&id| self.pit.prefetch_removal(id));
            for &id in ids {
                self.fail_stalled_entry(now, id, &mut failure, out);
            }
        }
        self.pit.defers_key_removal = false;
    }

    #[inline]
    fn get_progress_deadline(&self, id: EntryId) -> Time {
        let entry = self.pit.get(id);
        let timeout = match self
            .pit
            .get_hop(id)
            .map(|hop| self.fib.get_hop(hop).locality)
        {
            _ if entry.awaits_first_route => ROUTE_TIMEOUT,
            None if entry.target.remote_site.is_some() => SITE_SILENCE_TIMEOUT,
            Some(Locality::Parent) => PROGRESS_TIMEOUT + EDGE_PROGRESS_MARGIN,
            _ => PROGRESS_TIMEOUT,
        };
        (entry.last_progress + timeout).max(self.grace_until)
    }

    fn fail_stalled_entry(
        &mut self,
        now: Time,
        id: EntryId,
        failure: &mut Failure,
        out: &mut impl Outbox,
    ) {
        // If the work never began, an earlier `unavailable` explains the wait better than a timeout
        // does.
        let last_refusal = self.pit.get(id).get_last_refusal();
        let is_unavailable =
            last_refusal.is_some_and(|failure| failure.code == ErrorCode::Unavailable);
        let Some(hop) = self
            .pit
            .get_hop(id)
            .filter(|_| !is_unavailable || self.pit.get(id).has_progress)
        else {
            return self.fail_unroutable_entry(now, id, out);
        };
        // After a failover the current next hop is usually waiting for the one that fell silent.
        let silent_face =
            (self.pit.get(id).iter_unanswered_faces()).find_map(|face| self.faces.get(face));
        let node = silent_face.map_or_else(|| self.get_hop_name(hop), |face| &face.peer.name);
        node.clone_into(failure.node.get_or_insert_default());
        self.finish_entry(now, id, Reply::Failure(failure), out);
    }

    /// The entry outlives its waiters, so that their retries merge into it.
    fn expire_waiters(&mut self, now: Time, id: EntryId, out: &mut impl Outbox) {
        let entry = self.pit.get_mut(id);
        let mut expired = Vec::from_iter(entry.expire_first_waiter(now));
        if let Some(extension) = &mut entry.extension {
            for waiter in extension
                .merged
                .waiters
                .extract_if(.., |waiter| waiter.get_expiry() <= now)
            {
                self.faces.release_usage(&waiter.face, WAITER_USAGE);
                expired.push(waiter);
            }
            extension.merged.earliest_deadline = extension
                .merged
                .waiters
                .iter()
                .map(Waiter::get_expiry)
                .min();
        }
        self.waiter_count -= expired.len() as u64;

        // One Data satisfies every Interest with its name and token on a connection. A failure for
        // an Interest that the client has retransmitted would therefore fail the retransmission
        // too.
        let faces: HashSet<_> = expired
            .iter()
            .filter(|waiter| waiter.is_stock_client())
            .map(|waiter| waiter.face.id)
            .collect();
        let retransmissions: HashSet<_> = entry
            .iter_waiters()
            .filter(|waiter| faces.contains(&waiter.face.id))
            .map(get_reply_key)
            .collect();
        let request = Request {
            target: &entry.target,
            params: &entry.params,
        };
        for waiter in expired {
            if !retransmissions.contains(&get_reply_key(&waiter)) {
                waiter.face.remove_request(waiter.get_key(id));
                self.replier
                    .send_deadline_failure(now, waiter, request, entry.has_progress, out);
            }
        }
        drop(retransmissions);
        self.check_abandonment(now, id, out);
    }
}

fn get_reply_key(waiter: &Waiter) -> (Option<FaceId>, &[u8], Option<&Sha256Digest>) {
    (waiter.face.id, waiter.get_token(), waiter.get_name_digest())
}
