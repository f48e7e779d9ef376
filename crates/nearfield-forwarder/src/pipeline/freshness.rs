//! Delivers an outcome only under a version that was confirmed around the request's arrival.

use nearfield_wire::{ErrorCode, FaceId, Failure, Outbox, Role, Time, UNCONFIRMED_REASON};

use super::Forwarder;
use crate::Observer;
use crate::replier::Reply;
use crate::table::entry_id::EntryId;
use crate::table::next_hop::{HopIndex, Locality};
use crate::table::target::Target;
use crate::table::waiter::Waiter;

impl<O: Observer> Forwarder<O> {
    /// Probes `hop` ahead of an Interest unless the versions are fresh, so that its confirmation
    /// precedes its reply.
    #[inline]
    pub(super) fn request_confirmation(
        &mut self,
        now: Time,
        id: EntryId,
        hop: HopIndex,
        out: &mut impl Outbox,
    ) {
        if !self.fib.has_fresh_versions(now) && self.pit.get(id).target.remote_site.is_none() {
            (self.liveness).send_probe(now, self.fib.get_hop_mut(hop), out);
        }
    }

    /// Fails if `reply` is an outcome that leaves the site's routers, and an activation may have
    /// completed before the arrival of `waiter` without this router.
    #[inline]
    pub(super) fn check_freshness(
        &self,
        waiter: &Waiter,
        target: &Target,
        reply: Reply<'_>,
    ) -> Result<(), Failure> {
        if self.fib.has_fresh_versions(waiter.arrived_at) || target.remote_site.is_some() {
            return Ok(());
        }
        let is_outcome = match reply {
            Reply::Failure(failure) => matches!(
                failure.code,
                ErrorCode::FunctionError | ErrorCode::AttemptsExhausted
            ),
            reply => matches!(reply, Reply::Result(..)),
        };
        let is_from_other_site = (waiter.face.hop.filter(|_| waiter.face.is_open.get()))
            .is_some_and(|hop| self.fib.get_hop(hop).locality == Locality::OtherSite);
        match is_outcome && (self.config.role == Role::Edge || is_from_other_site) {
            true => Err((self.replier).create_failure(ErrorCode::Unavailable, UNCONFIRMED_REASON)),
            false => Ok(()),
        }
    }

    /// Answers the probes of other routers. That of `new_face` has just arrived.
    pub(super) fn send_version_ages(
        &mut self,
        now: Time,
        new_face: Option<FaceId>,
        out: &mut impl Outbox,
    ) {
        if !self.freshness.has_waiting_probes() {
            return;
        }
        // The age describes the announcement that precedes it.
        if self.route_changes.has_change() {
            (self.announcer).update_announcements(&self.fib, &self.faces, out);
        }
        self.freshness.send_ages(now, &self.fib, new_face, out);
    }
}
