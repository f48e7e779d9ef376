//! Sends an entry's Interests, and tries another next hop after a refusal.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{
    ErrorCode, Failure, InterestFlags, InterestOptions, Outbox, OutgoingInterest, Sha256Digest,
    Time,
};

use super::Forwarder;
use crate::Observer;
use crate::replier::Reply;
use crate::strategy::{Choice, get_replica_hints, select_next_hop};
use crate::table::entry::{Attempt, AttemptState, Scope};
use crate::table::next_hop::{Health, HopIndex, Locality};
use crate::table::pit::EntryId;

/// No Interest is added to a longer send queue. The driver closes a link at a higher limit, which
/// would affect all its entries.
const MAX_LINK_QUEUE_BYTES: usize = 64 << 20;

impl<O: Observer> Forwarder<O> {
    /// Sends an entry's first Interest. Without a next hop, the entry waits for one while routes are
    /// changing, and fails otherwise.
    #[inline]
    pub(super) fn forward_new_entry(&mut self, now: Time, id: EntryId, out: &mut impl Outbox) {
        if self.request_saved_outcome(now, id, out)
            || self.assign_next_hop(now, id, Health::Suspected, out)
        {
            return;
        }
        let expects_routes = self.expects_routes(now);
        let entry = self.pit.get_mut(id);
        if expects_routes && !entry.is_speculative() && entry.get_last_refusal().is_none() {
            entry.awaits_first_route = true;
            self.pit.set_hop(id, None);
            self.schedule_expiry(now, id);
        } else {
            self.fail_unroutable_entry(now, id, out);
        }
    }

    /// Handles a reply from `hop` that another next hop might improve on.
    pub(super) fn handle_refusal(
        &mut self,
        now: Time,
        id: EntryId,
        hop: HopIndex,
        failure: Failure,
        out: &mut impl Outbox,
    ) {
        if self.is_storage_refusal(id, hop) {
            self.pit.set_hop(id, None);
            return self.forward_new_entry(now, id, out);
        }
        // A draining compute node's busy reply says nothing about other nodes' queues, so it must
        // not end the search, here or downstream.
        let failure = if failure.code == ErrorCode::Busy
            && let next_hop = self.fib.get_hop(hop)
            && next_hop.locality == Locality::Direct
            && next_hop.announcement.draining
            && self.pit.get(id).is_final_attempt
        {
            Failure::new(ErrorCode::Unavailable, failure.message).with_node(self.get_hop_name(hop))
        } else {
            failure
        };
        let state = if failure.code == ErrorCode::Busy {
            AttemptState::Busy
        } else {
            AttemptState::Failed
        };
        if self.pit.get_hop(id) != Some(hop) {
            let face = self.fib.get_hop(hop).face;
            for attempt in &mut self.pit.get_mut(id).ensure_extension().attempts {
                if attempt.face == face && attempt.state == AttemptState::Outstanding {
                    attempt.state = state;
                }
            }
            return;
        }
        // Another path would reach the same stalled execution or the same devices.
        let is_path_independent = matches!(
            failure.code,
            ErrorCode::ProgressTimeout | ErrorCode::MissingBlob
        );
        self.end_attempt(id, state);
        // Without `MAY_QUEUE` a node answers busy before any lookup, although the result may be
        // saved. Only a router that continues the search may receive that reply.
        let entry = self.pit.get_mut(id);
        if state != AttemptState::Busy || entry.is_final_attempt || entry.is_speculative() {
            entry.ensure_extension().last_refusal = Some(failure);
        }
        let has_next_hop = if is_path_independent {
            self.resume_attempt(now, id, Health::Draining)
        } else {
            self.assign_next_hop(now, id, Health::Suspected, out)
        };
        if !has_next_hop {
            self.fail_unroutable_entry(now, id, out);
        }
    }

    /// Whether `hop` has an Interest of the entry that it has not answered.
    #[inline]
    pub(super) fn is_awaiting(&self, id: EntryId, hop: HopIndex) -> bool {
        self.pit.get_hop(id) == Some(hop) || {
            let face = self.fib.get_hop(hop).face;
            self.pit
                .get(id)
                .get_attempts()
                .iter()
                .any(|attempt| attempt.face == face && attempt.state == AttemptState::Outstanding)
        }
    }

    /// Sends the entry's Interest to `hop`, which becomes its next hop.
    #[inline]
    pub(super) fn send_interest(
        &mut self,
        now: Time,
        id: EntryId,
        digest: &Sha256Digest,
        choice: Choice,
        out: &mut impl Outbox,
    ) {
        self.begin_attempt(now, id, choice);
        let (entry, hop) = (self.pit.get(id), self.fib.get_hop(choice.hop));
        let is_crossing = matches!(hop.locality, Locality::Sibling | Locality::OtherZone);
        let demand = entry.get_demand();
        let mut flags = InterestFlags::NATIVE | InterestFlags::PROGRESS | demand.flags;
        flags.set(
            InterestFlags::MAY_QUEUE,
            choice.is_final && hop.locality != Locality::Parent,
        );
        if hop.locality == Locality::Parent {
            flags |= get_replica_hints(now, &self.fib, entry, digest);
        }
        flags.set(
            InterestFlags::CROSSED_ZONE,
            is_crossing || matches!(entry.scope, Scope::CrossedForSlot | Scope::CrossedForQueue),
        );
        flags.set(InterestFlags::NO_NEW_WORK, entry.scope == Scope::Shed);
        let interest = OutgoingInterest {
            token: &id.to_token().to_be_bytes(),
            flags,
            options: InterestOptions {
                method: entry.get_method(),
                priority: demand.priority,
                caller: demand.caller,
                depth: demand.depth,
                attachments: entry.get_attachments(),
                version: &[],
            },
            identity: entry.get_identity(),
            digest,
            lifetime_ms: Some(demand.get_lifetime_ms(now)),
        };
        out.send(hop.face, |buffer| interest.encode(buffer));
        let relayed_bytes = match hop.locality {
            Locality::Direct => 0,
            _ => interest.options.attachments.count_bytes(),
        };
        let hop = self.fib.get_hop_mut(choice.hop);
        if hop.congestion.record_interest(now, relayed_bytes) {
            LinkMessage::Probe(now.as_nanos()).send(hop.face, out);
        }
        self.renew_version_lease(now, out);
        self.replier.statistics.forwarded += 1;
        self.replier.statistics.forwarded_across_zones += u64::from(is_crossing);
    }

    pub(super) fn fail_unroutable_entry(&mut self, now: Time, id: EntryId, out: &mut impl Outbox) {
        let entry = self.pit.get_mut(id);
        let last_refusal = entry
            .extension
            .as_mut()
            .and_then(|extension| extension.last_refusal.take());
        let failure = last_refusal.unwrap_or_else(|| {
            let function = &entry.target.function_text;
            if entry.is_speculative() {
                self.replier.create_failure(
                    ErrorCode::Busy,
                    format!("zone {} has no free slot for {function}", self.config.zone),
                )
            } else {
                self.replier.create_failure(
                    ErrorCode::Unavailable,
                    format!("no reachable compute node runs {function}"),
                )
            }
        });
        self.finish_entry(now, id, Reply::Failure(&failure), out);
    }

    /// Prefers a responsive next hop that already has the Interest, then a new one, then a
    /// suspected one.
    #[inline]
    pub(super) fn assign_next_hop(
        &mut self,
        now: Time,
        id: EntryId,
        worst_health: Health,
        out: &mut impl Outbox,
    ) -> bool {
        // The origin zone has other nodes to try, so a speculative entry never waits for a
        // suspected one.
        let worst_health = if self.pit.get(id).is_speculative() {
            Health::Draining
        } else {
            worst_health
        };
        if self.resume_attempt(now, id, Health::Draining) {
            return true;
        }
        let entry = self.pit.get(id);
        let digest = &entry.compute_digest();
        match select_next_hop(now, &self.config, &self.fib, entry, digest, worst_health) {
            Some(choice) if self.is_overloaded(id, choice.hop, out) => {
                let message = format!("{} is overloaded", self.get_hop_name(choice.hop));
                self.pit.get_mut(id).ensure_extension().last_refusal =
                    Some(self.replier.create_failure(ErrorCode::Busy, message));
                self.resume_attempt(now, id, worst_health)
            }
            Some(choice) => {
                self.end_attempt(id, AttemptState::Outstanding);
                self.send_interest(now, id, digest, choice, out);
                true
            }
            None => self.resume_attempt(now, id, worst_health),
        }
    }

    /// Work that has begun may still move to a congested next hop, because refusing it saves little.
    #[inline]
    fn is_overloaded(&self, id: EntryId, hop: HopIndex, out: &impl Outbox) -> bool {
        let hop = self.fib.get_hop(hop);
        (hop.get_health() == Health::Congested && !self.pit.get(id).has_progress)
            || out.get_queued_bytes(hop.face) > MAX_LINK_QUEUE_BYTES
    }

    /// Makes an outstanding attempt the current one again.
    #[inline]
    fn resume_attempt(&mut self, now: Time, id: EntryId, worst_health: Health) -> bool {
        let resumable =
            self.pit
                .get(id)
                .get_attempts()
                .iter()
                .enumerate()
                .find_map(|(index, attempt)| {
                    let hop = self.faces.get(attempt.face)?.hop?;
                    (attempt.state == AttemptState::Outstanding
                        && self.fib.get_hop(hop).get_health() <= worst_health)
                        .then_some((
                            index,
                            Choice {
                                hop,
                                is_final: attempt.is_final,
                            },
                        ))
                });
        if let Some((index, choice)) = resumable {
            self.pit
                .get_mut(id)
                .ensure_extension()
                .attempts
                .remove(index);
            self.end_attempt(id, AttemptState::Outstanding);
            self.begin_attempt(now, id, choice);
        }
        resumable.is_some()
    }

    #[inline]
    fn begin_attempt(&mut self, now: Time, id: EntryId, choice: Choice) {
        let was_idle = !self.pit.has_entries(choice.hop);
        self.pit.set_hop(id, Some(choice.hop));
        let entry = self.pit.get_mut(id);
        entry.is_final_attempt = choice.is_final;
        entry.awaits_first_route = false;
        let hop = self.fib.get_hop_mut(choice.hop);
        hop.record_interest(
            now,
            entry.may_start_work().then_some(entry.target.class),
            was_idle,
        );
        self.next_liveness_check = self
            .next_liveness_check
            .min(hop.get_check_time(true).max(now));
    }

    /// Moves the current attempt, if there is one, to the entry's history.
    #[inline]
    fn end_attempt(&mut self, id: EntryId, state: AttemptState) {
        let Some(hop) = self.pit.get_hop(id) else {
            return;
        };
        self.pit.set_hop(id, None);
        let (entry, hop) = (self.pit.get_mut(id), self.fib.get_hop(hop));
        let attempt = Attempt {
            face: hop.face,
            locality: hop.locality,
            is_final: entry.is_final_attempt,
            state,
        };
        entry.ensure_extension().attempts.push(attempt);
    }
}
