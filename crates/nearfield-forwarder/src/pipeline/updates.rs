//! Tells next hops when an entry's waiters raise its deadline or priority, or have all left.

use std::time::Duration;

use nearfield_wire::link::{InterestUpdate, LinkMessage};
use nearfield_wire::{InterestFlags, Outbox, Time};

use super::Forwarder;
use crate::Observer;
use crate::table::entry::Scope;
use crate::table::entry_id::EntryId;
use crate::table::face::Face;
use crate::table::scheduling::SCHEDULING_FLAGS;
use crate::table::waiter::Waiter;

impl<O: Observer> Forwarder<O> {
    /// Applies an update from downstream. A device may only withdraw from its request.
    pub(super) fn handle_update(
        &mut self,
        now: Time,
        face: &Face,
        update: InterestUpdate,
        out: &mut impl Outbox,
    ) {
        if let Some(id) = face.id.filter(|_| face.is_device())
            && update.flags.contains(InterestFlags::ABANDONED)
        {
            self.replier.offers.remove_offers(id, update.token);
        }
        let Some(id) = face.find_request(update.token) else {
            return;
        };
        let entry = self.pit.get_mut(id);
        entry.ensure_scheduling_state();
        let link = face.id.map(|id| (id, update.token));
        let Some(waiter) = entry
            .iter_waiters_mut()
            .find(|waiter| waiter.get_link() == link)
        else {
            return;
        };
        if face.is_device() {
            waiter.flags |= update.flags & InterestFlags::ABANDONED;
        } else {
            waiter.flags =
                (waiter.flags - InterestFlags::ABANDONED) | (update.flags & SCHEDULING_FLAGS);
            waiter.priority = update.priority;
            waiter.deadline = now + Duration::from_millis(update.lifetime_ms);
        }
        let scheduling = waiter.get_scheduling_options();
        entry.raise_scheduling_options(scheduling);
        self.check_abandonment(now, id, out);
        if let Some(link) = link.filter(|_| !face.is_device())
            && let Some(sampler) = &mut self.pit.get_mut(id).ensure_extension().inputs.sampler
        {
            sampler.renew_source(link);
            self.announce_source(now, id, out);
        }
    }

    /// Marks the entry as abandoned if no waiter is interested in its reply.
    pub(super) fn check_abandonment(&mut self, now: Time, id: EntryId, out: &mut impl Outbox) {
        let entry = self.pit.get_mut(id);
        let is_abandoned = !entry.iter_waiters().any(Waiter::is_interested);
        let flags = &mut entry.ensure_scheduling_state().current.flags;
        let is_detached = flags.contains(InterestFlags::DETACH);
        flags.set(InterestFlags::ABANDONED, is_abandoned && !is_detached);
        // A node knows the deadline, and in an overload these updates would prolong its backlog.
        let has_expired = entry.get_scheduling_options().deadline <= now;
        if !(entry.scope == Scope::Shed && has_expired) {
            self.send_update(now, id, out);
        }
    }

    /// Checks some entries of the faces that have closed, and schedules the rest.
    pub(super) fn check_orphaned_entries(&mut self, now: Time, out: &mut impl Outbox) {
        for id in self.orphans.take_batch(now) {
            if self.pit.find_token(id.to_token()).is_some() {
                self.check_abandonment(now, id, out);
            }
        }
    }

    /// Sends changed scheduling options to each next hop that owes the entry a reply.
    pub(super) fn send_update(&mut self, now: Time, id: EntryId, out: &mut impl Outbox) {
        let scheduling_state = self.pit.get_mut(id).ensure_scheduling_state();
        let scheduling = scheduling_state.current;
        let is_urgent = scheduling.changes_schedule(&scheduling_state.sent);
        if !is_urgent && scheduling.flags == scheduling_state.sent.flags {
            return;
        }
        self.send_scheduling_options(now, id, is_urgent, out);
    }

    /// Reports a waiter that may upload faster than those that the next hop has measured. Any update
    /// lets the next hop sample this router again.
    pub(super) fn announce_source(&mut self, now: Time, id: EntryId, out: &mut impl Outbox) {
        let extension = self.pit.get(id).extension.as_ref();
        if extension.is_some_and(|extension| extension.inputs.is_measured) {
            self.send_scheduling_options(now, id, false, out);
        }
    }

    fn send_scheduling_options(
        &mut self,
        now: Time,
        id: EntryId,
        is_urgent: bool,
        out: &mut impl Outbox,
    ) {
        let entry = self.pit.get_mut(id);
        entry.ensure_extension().inputs.is_measured = false;
        let scheduling_state = entry.ensure_scheduling_state();
        let scheduling = scheduling_state.current;
        scheduling_state.sent = scheduling;
        let message = LinkMessage::Update(scheduling.to_update(now, id.to_token()));
        let current_face = self.pit.get_hop(id).map(|hop| self.fib.get_hop(hop).face);
        for face in self.pit.get(id).iter_unanswered_faces().chain(current_face) {
            match is_urgent {
                true => message.send(face, out),
                false => out.send_lazy(face, |buffer| message.encode(buffer)),
            }
        }
    }
}
