//! Sends an entry's Interests, and tries another next hop after a refusal.

use nearfield_wire::{
    Attachments, ErrorCode, Failure, InterestFlags, InterestOptions, Method, Outbox,
    OutgoingInterest, Role, Sha256Digest, Time,
};

use super::Forwarder;
use crate::Observer;
use crate::replier::Reply;
use crate::shedding::record_busy_reply;
use crate::strategy::{get_replica_hint, select_next_hop};
use crate::table::entry::{OutRecord, Scope};
use crate::table::entry_id::EntryId;
use crate::table::next_hop::{HopIndex, Locality, NextHop};
use crate::table::waiter::Waiter;
use crate::timing::MAX_ATTACHING_SILENCE;

/// No Interest is added to a longer send queue. The driver closes a link at a higher limit, which
/// would affect all its entries.
const MAX_LINK_QUEUE_BYTES: usize = 64 << 20;

/// Why an entry needs a next hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    /// It has none, so no earlier Interest of it is in flight.
    NoNextHop,
    /// Its zone router has withdrawn the route.
    Withdrawal,
    Refusal,
    Silence,
}

impl<O: Observer> Forwarder<O> {
    /// Sends an entry's first Interest. Without a next hop, the entry waits for one while routes are
    /// changing, and fails otherwise.
    #[inline]
    pub(super) fn forward_new_entry(&mut self, now: Time, id: EntryId, out: &mut impl Outbox) {
        if self.request_saved_outcome(now, id, out)
            || self.assign_next_hop(now, id, Cause::NoNextHop, out)
        {
            return;
        }
        let expects_routes = self.route_changes.expects_routes(now);
        let entry = self.pit.get_mut(id);
        // The sender has already waited for the silent site, whose withdrawal is the last change.
        let is_cut_off = entry.target.remote_site.is_some()
            && self.fib.iter_hops().any(|(_, hop)| hop.is_unreachable);
        if expects_routes && !is_cut_off && entry.get_last_refusal().is_none() {
            entry.awaits_first_route = true;
            self.pit.set_hop(id, None);
            self.schedule_expiry(now, id);
        } else {
            self.fail_unroutable_entry(now, id, out);
        }
    }

    /// Handles a failure from `hop` that does not end the entry's other Interests. With
    /// `is_specific_to_hop`, a further next hop might do better.
    pub(super) fn handle_refusal(
        &mut self,
        now: Time,
        id: EntryId,
        hop: HopIndex,
        (failure, is_specific_to_hop): (Failure, bool),
        out: &mut impl Outbox,
    ) {
        if self.is_storage_refusal(id, hop) {
            self.pit.set_hop(id, None);
            return self.forward_new_entry(now, id, out);
        }
        let (face, is_current_hop) = (
            self.fib.get_hop(hop).face,
            self.pit.get_hop(id) == Some(hop),
        );
        if is_current_hop {
            self.clear_next_hop(id);
        }
        let retries = self.pit.get_mut(id).ensure_retries();
        for record in &mut retries.out_records {
            record.is_refused |= record.face == face;
        }
        if !is_current_hop {
            return;
        }
        retries.last_refusal = Some(failure);
        let has_next_hop = is_specific_to_hop
            && !self.pit.get(id).is_stale(now)
            && self.assign_next_hop(now, id, Cause::Refusal, out);
        if !has_next_hop && !self.resume_interest(now, id, |_| true) {
            self.fail_unroutable_entry(now, id, out);
        }
    }

    /// Whether `hop` has an Interest of the entry that it has not answered.
    #[inline]
    pub(super) fn is_awaiting(&self, id: EntryId, hop: HopIndex) -> bool {
        self.pit.get_hop(id) == Some(hop) || {
            let face = self.fib.get_hop(hop).face;
            (self.pit.get(id).iter_unanswered_faces()).any(|other| other == face)
        }
    }

    /// Sends the entry's Interest to `index`, which becomes its next hop.
    #[inline]
    pub(super) fn send_interest(
        &mut self,
        now: Time,
        id: EntryId,
        digest: &Sha256Digest,
        index: HopIndex,
        out: &mut impl Outbox,
    ) {
        self.set_next_hop(now, id, index);
        self.request_confirmation(now, id, index, out);
        let (entry, hop) = (self.pit.get(id), self.fib.get_hop(index));
        let is_crossing = !matches!(hop.locality, Locality::Direct | Locality::Parent);
        let scheduling = entry.get_scheduling_options();
        let mut flags = InterestFlags::NATIVE | InterestFlags::PROGRESS | scheduling.flags;
        flags |= match hop.locality {
            Locality::Parent => get_replica_hint(&self.fib, entry, digest),
            _ => InterestFlags::MAY_QUEUE,
        };
        flags.set(
            InterestFlags::CROSSED_ZONE,
            is_crossing || entry.scope == Scope::Crossed,
        );
        flags.set(InterestFlags::NO_NEW_WORK, entry.scope == Scope::Shed);
        flags.set(InterestFlags::PRIVATE_INPUTS, entry.has_private_inputs());
        flags.set(InterestFlags::NO_CONTENT, entry.omits_content());
        if entry.get_method() == Method::Cancel {
            flags.extend(
                (entry.iter_waiters()).map(|waiter| waiter.flags & InterestFlags::CONFIRMS_CALL),
            );
        }

        flags.extend(
            entry
                .iter_waiters()
                .map(|waiter| waiter.flags & InterestFlags::ADMITTED),
        );
        let is_silent = (hop.silence.get_unanswered_probe())
            .is_some_and(|sent_at| now - sent_at >= MAX_ATTACHING_SILENCE);
        // After `unavailable` the shard may lack a quorum, and then no node needs the inputs.
        let is_unavailable = (entry.get_last_refusal())
            .is_some_and(|failure| failure.code == ErrorCode::Unavailable);
        let attachments = match (is_silent || is_unavailable) && self.config.role == Role::Edge {
            true => Attachments::default(),
            false => entry.get_attachments(),
        };
        let timestamp = (self.pauses).compute_earliest_arrival(now, entry.compute_timestamp());
        let interest = OutgoingInterest {
            token: &id.to_token().to_be_bytes(),
            flags,
            options: InterestOptions {
                method: entry.get_method(),
                priority: scheduling.priority,
                caller: scheduling.caller,
                depth: scheduling.depth,
                traceparent: entry.iter_waiters().find_map(Waiter::get_traceparent),
                attachments,
                references: entry.get_references(),
                version: &[],
                upload_window: 0,
                timestamp_ns: timestamp.as_nanos(),
            },
            identity: entry.get_identity(),
            digest,
            lifetime_ms: Some(scheduling.get_lifetime_ms(now)),
        };
        interest.send(hop.face, out);
        self.replier.statistics.forwarded += 1;
        self.replier.statistics.forwarded_across_zones += u64::from(is_crossing);
    }

    pub(super) fn fail_unroutable_entry(&mut self, now: Time, id: EntryId, out: &mut impl Outbox) {
        let entry = self.pit.get(id);
        let failure = entry.get_last_refusal().cloned().unwrap_or_else(|| {
            let function = &entry.target.function_text;
            let message = match &entry.target.remote_site {
                Some(site) => format!("no reachable compute node of site {site} runs {function}"),
                None => format!("no reachable compute node runs {function}"),
            };
            self.replier.create_failure(ErrorCode::Unavailable, message)
        });
        self.finish_entry(now, id, Reply::Failure(&failure), out);
    }

    /// Prefers a responsive next hop that already has the Interest to a new one. Returns false if
    /// the entry's next hop is unchanged.
    #[inline]
    pub(super) fn assign_next_hop(
        &mut self,
        now: Time,
        id: EntryId,
        cause: Cause,
        out: &mut impl Outbox,
    ) -> bool {
        let is_responsive = |hop: &NextHop| !hop.silence.is_suspected();
        if self.resume_interest(now, id, is_responsive) {
            return true;
        }
        let is_eligible = |hop: &NextHop| match cause {
            Cause::NoNextHop | Cause::Refusal => true,
            Cause::Withdrawal => is_responsive(hop),
            // When all links are slow, the copy would only lengthen their backlogs.
            Cause::Silence => hop.silence.has_just_answered(now),
        };
        let entry = self.pit.get_mut(id);
        let digest = &entry.compute_digest();
        let hop = select_next_hop(self.config.role, &self.fib, entry, digest, is_eligible);
        let Some(hop) = hop else {
            if cause == Cause::Silence {
                self.reroutes.await_alternative();
            }
            return cause == Cause::NoNextHop && self.resume_interest(now, id, |_| true);
        };
        if out.get_queued_bytes(self.fib.get_hop(hop).face) > MAX_LINK_QUEUE_BYTES {
            record_busy_reply(now, &mut self.fib, self.pit.get(id), None);
            let message = format!("{} is overloaded", self.get_hop_name(hop));
            self.pit.get_mut(id).ensure_retries().last_refusal =
                Some(self.replier.create_failure(ErrorCode::Busy, message));
            return cause == Cause::NoNextHop && self.resume_interest(now, id, |_| true);
        }
        let input_bytes = entry.get_attachments().count_bytes();
        if matches!(cause, Cause::Refusal | Cause::Silence)
            && !(self.retry_budget).try_move(input_bytes, &mut entry.ensure_retries().has_moved)
        {
            self.replier.statistics.denied_retries += 1;
            return false;
        }
        self.clear_next_hop(id);
        self.send_interest(now, id, digest, hop, out);
        true
    }

    /// Makes a next hop that owes the entry a reply, and that `is_eligible`, its current one again.
    #[inline]
    fn resume_interest(
        &mut self,
        now: Time,
        id: EntryId,
        is_eligible: impl Fn(&NextHop) -> bool,
    ) -> bool {
        let resumable = (self.pit.get(id).iter_unanswered_faces())
            .filter_map(|face| self.faces.get(face)?.hop)
            .find(|&hop| is_eligible(self.fib.get_hop(hop)));
        let Some(hop) = resumable else {
            return false;
        };
        let face = self.fib.get_hop(hop).face;
        let retries = self.pit.get_mut(id).ensure_retries();
        retries.out_records.retain(|record| record.face != face);
        self.clear_next_hop(id);
        self.set_next_hop(now, id, hop);
        true
    }

    #[inline]
    fn set_next_hop(&mut self, now: Time, id: EntryId, hop: HopIndex) {
        let has_entries = self.pit.has_entries(hop);
        (self.liveness).expect_reply(now, self.fib.get_hop_mut(hop), has_entries);
        self.pit.set_hop(id, Some(hop));
        self.pit.get_mut(id).awaits_first_route = false;
    }

    /// Moves the current next hop, if there is one, to the entry's out-records.
    #[inline]
    fn clear_next_hop(&mut self, id: EntryId) {
        if let Some(hop) = self.pit.get_hop(id) {
            self.pit.set_hop(id, None);
            let record = OutRecord {
                face: self.fib.get_hop(hop).face,
                is_refused: false,
            };
            self.pit
                .get_mut(id)
                .ensure_retries()
                .out_records
                .push(record);
        }
    }
}
