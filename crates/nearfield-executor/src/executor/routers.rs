//! Handles faces and routers' packets, and tells routers of changes of the map and the lease.

use std::sync::Arc;

use nearfield_membership::{ClusterMap, Incarnation};
use nearfield_replication::Storage;
use nearfield_wire::link::{FunctionRoute, LinkMessage, TransferMessage};
use nearfield_wire::transfer::send_to;
use nearfield_wire::{
    Channel, FaceId, Frame, FunctionName, InterestFlags, Outbox, Packet, Peer, Role, Time,
};

use super::Executor;
use crate::job::Phase;

impl<S: Storage> Executor<S> {
    pub fn get_routes(&self) -> &[FunctionRoute] {
        self.announcer.get_routes()
    }

    /// Returns the version of `function` that this node announces.
    pub fn get_active_version(&self, function: &FunctionName) -> Option<&str> {
        let route = self
            .get_routes()
            .iter()
            .find(|route| route.function == *function)?;
        Some(&route.version)
    }

    pub(crate) fn set_map(
        &mut self,
        now: Time,
        incarnation: Incarnation,
        map: &Arc<ClusterMap>,
        out: &mut impl Outbox,
    ) {
        let previous_version = self.engine.get_map_version();
        (self.queries.directory).handle_map_change(now, self.engine.get_map(), map);
        self.engine.set_map(now, map.clone());
        if (map.get_deletions().last()).is_some_and(|deletion| deletion.number > previous_version) {
            self.discard_pending_results(now, out);
            self.checkpoints.purge_checkpoints(now, map);
        }
        self.packages.update_handover(&self.engine, out);
        self.submissions.retirement_leases.handle_map_change(map);
        if self.catalog.set_map(map) {
            self.interest_ages.last_invalidation = now;
        }
        (self.announcer).announce_map(&self.catalog, map, incarnation, out);
    }

    /// Reads again the results that bypass the claims engine's check for deletions.
    fn discard_pending_results(&mut self, now: Time, out: &mut impl Outbox) {
        for key in self.jobs.list_keys(|_| true) {
            match &mut self.jobs.get_job_mut(key).phase {
                Phase::HandedOff { .. } => self.look_up_handoff(now, key, out),
                Phase::Hashing { may_be_deleted } => *may_be_deleted = true,
                _ => {}
            }
        }
    }

    pub(crate) fn set_offered(
        &mut self,
        function_index: usize,
        is_offered: bool,
        map: &ClusterMap,
        out: &mut impl Outbox,
    ) {
        self.catalog.set_offered(function_index, is_offered);
        self.load.request_check();
        (self.announcer).announce_routes(&self.catalog, map, out);
    }

    /// Allows new claims before `claim_deadline` only, and none once the node is draining.
    pub(crate) fn set_lease(
        &mut self,
        now: Time,
        claim_deadline: Time,
        is_draining: bool,
        out: &mut impl Outbox,
    ) {
        let previous_deadline = std::mem::replace(&mut self.claim_deadline, claim_deadline);
        if previous_deadline <= now && claim_deadline > now {
            self.load.request_check();
        }
        self.announcer.set_lease(claim_deadline > Time::ZERO, out);
        self.engine.set_claim_deadline(claim_deadline);
        if is_draining && !self.announcer.is_draining() {
            self.engine.start_drain();
            self.announcer.start_drain(out);
            self.revalidate_waiting_jobs(now, out);
        }
    }

    pub(crate) fn handle_open(
        &mut self,
        now: Time,
        face: FaceId,
        peer: &Peer,
        out: &mut impl Outbox,
    ) {
        self.interest_ages.add_face(now, face, peer.role);
        match peer.role {
            Role::ZoneRouter | Role::Edge => {
                self.announcer.add_router(face, out);
                if peer.role == Role::ZoneRouter {
                    self.load.add_subscriber(face, &self.catalog, out);
                }
            }
            Role::Compute => {
                // The peer then knows this node's clock ahead of any hand-off.
                LinkMessage::Probe(now.as_nanos()).send(face, out);
                self.work_stealer.add_peer(face, peer);
                self.packages.add_peer(face, out);
            }
            _ => {}
        }
        self.load.request_check();
        self.engine.handle_open(now, face, peer);
        self.packages.update_handover(&self.engine, out);
    }

    /// The work of a closed face continues: its Interests arrive again through another router.
    pub(crate) fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.announcer.remove_router(face);
        self.load.remove_subscriber(face);
        self.jobs.remove_face(face);
        self.interest_ages.remove_face(face);
        (self.inputs.fetcher).handle_close(now, face, &mut send_to(out));
        self.replier.offers.handle_close(face);
        self.work_stealer.remove_peer(face);
        self.queries.remove_face(now, face, &self.engine);
        self.packages.remove_peer(face);
        self.checkpoints.remove_face(face);
        self.engine.handle_close(face);
        self.packages.update_handover(&self.engine, out);
        for key in self.jobs.list_keys(|job| job.phase.is_handed_to(face)) {
            self.look_up_handoff(now, key, out);
        }
    }

    pub(crate) fn handle_router_packet(
        &mut self,
        now: Time,
        face: FaceId,
        frame: &Frame,
        packet: &Packet<'_>,
        out: &mut impl Outbox,
    ) {
        match packet {
            Packet::Interest(interest) => self.handle_interest(now, face, interest, false, out),
            Packet::Message(Channel::Link, payload) => {
                match LinkMessage::decode_in_frame(frame, payload) {
                    Ok(LinkMessage::Probe(value)) => {
                        self.interest_ages.record_probe(now, face, value);
                        LinkMessage::ProbeReply(value).send(face, out)
                    }
                    Ok(LinkMessage::Transfer(TransferMessage::Request(request))) => {
                        self.replier
                            .offers
                            .handle_request(now, face, &request, &mut send_to(out));
                    }
                    Ok(LinkMessage::Transfer(message)) => {
                        self.inputs
                            .fetcher
                            .handle_message(now, face, &message, &mut send_to(out));
                    }
                    Ok(LinkMessage::Update(update)) => {
                        if let Some(key) = self.jobs.apply_update(now, face, &update) {
                            self.inputs.fetcher.renew_source(&key, (face, update.token));
                            self.handle_options_change(now, key, out);
                            // A withdrawal may be the answer to a check.
                            if !update.flags.contains(InterestFlags::ABANDONED) {
                                self.check_callers(now, key, out);
                            }
                            self.revalidate_orphan(now, key, out);
                        }
                    }
                    Ok(LinkMessage::ConfirmWaiter(token)) => {
                        self.handle_confirmation(now, face, token, out)
                    }
                    Ok(LinkMessage::ConfirmCall(token, call)) => {
                        self.handle_call_confirmation(now, face, token, &call, out)
                    }
                    // A newer router may send messages that this release does not know.
                    _ => {}
                }
            }
            _ => {}
        }
    }
}
