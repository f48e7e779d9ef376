//! The faces to routers, and what this node announces on them.

use std::sync::Arc;

use nearfield_membership::{ClusterMap, Incarnation};
use nearfield_replication::Storage;
use nearfield_wire::link::{FunctionRoute, LinkMessage, TransferMessage};
use nearfield_wire::transfer::send_to;
use nearfield_wire::{
    Capabilities, Channel, FaceId, FunctionName, Outbox, Packet, Peer, Role, Time,
};

use super::Executor;
use super::submitted_jobs::COPY_HANDOVER_TIMEOUT;
use crate::job::Phase;

impl<S: Storage> Executor<S> {
    pub fn get_routes(&self) -> &[FunctionRoute] {
        &self.announcement.functions
    }

    /// Returns the version of `function` that this node announces.
    pub fn get_active_version(&self, function: &FunctionName) -> Option<&str> {
        let route = self
            .announcement
            .functions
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
        self.engine.set_map(now, map.clone());
        if (map.get_deletions().last()).is_some_and(|deletion| deletion.number > previous_version) {
            self.discard_pending_results(now, out);
        }
        let copysets = map
            .get_copysets()
            .iter()
            .filter(|copyset| copyset.has_member(incarnation));
        let shards: Vec<_> = copysets
            .flat_map(|copyset| copyset.shards.clone())
            .collect();
        self.catalog.set_map(map);
        if self.update_routes(map.get_version()) || shards != self.announcement.shards {
            self.announcement.shards = shards;
            self.send_announcement(&self.routers, out);
        }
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
        map_version: u64,
        out: &mut impl Outbox,
    ) {
        self.catalog.set_offered(function_index, is_offered);
        self.load.request_check();
        if self.update_routes(map_version) {
            self.send_announcement(&self.routers, out);
        }
    }

    /// Returns whether the routes have changed. Only then does their epoch change, so that other
    /// changes of the map never reach the edges.
    fn update_routes(&mut self, map_version: u64) -> bool {
        let routes = &mut self.announcement.functions;
        let epoch = routes.first().map_or(0, |route| route.epoch);
        let have_changed = self.catalog.list_routes(epoch) != *routes;
        if have_changed {
            *routes = self.catalog.list_routes(map_version);
        }
        have_changed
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
        if previous_deadline == Time::ZERO && claim_deadline > Time::ZERO {
            self.send_announcement(&self.routers, out);
        }
        self.engine.set_claim_deadline(claim_deadline);
        if is_draining && !self.announcement.draining {
            self.announcement.draining = true;
            self.copy_handover_deadline = now + COPY_HANDOVER_TIMEOUT;
            self.send_announcement(&self.routers, out);
            self.review_waiting_jobs(now, out);
        }
    }

    pub(crate) fn handle_open(
        &mut self,
        now: Time,
        face: FaceId,
        peer: &Peer,
        out: &mut impl Outbox,
    ) {
        match peer.role {
            Role::ZoneRouter | Role::Edge => {
                self.routers.push(face);
                self.send_announcement(&[face], out);
                if peer.role == Role::ZoneRouter
                    && peer.capabilities.contains(Capabilities::LOAD_REPORTS)
                {
                    self.load_subscribers.push(face);
                    self.send_load_report(&[face], out);
                }
            }
            Role::Compute => self.work_stealer.add_peer(face, peer),
            _ => {}
        }
        self.load.request_check();
        self.engine.handle_open(now, face, peer);
    }

    /// The work of a closed face continues: its Interests arrive again through another router.
    pub(crate) fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.routers.retain(|router| *router != face);
        self.load_subscribers.retain(|router| *router != face);
        self.jobs.remove_face(face);
        (self.inputs.fetcher).handle_close(now, face, &mut send_to(out));
        self.replier.offers.handle_close(face);
        self.work_stealer.remove_peer(face);
        self.queries.remove_face(face);
        self.submissions.handle_close(now, face, out);
        self.engine.handle_close(face);
        for key in self.jobs.list_keys(|job| job.phase.is_handed_to(face)) {
            self.look_up_handoff(now, key, out);
        }
    }

    pub(crate) fn handle_router_packet(
        &mut self,
        now: Time,
        face: FaceId,
        packet: &Packet<'_>,
        out: &mut impl Outbox,
    ) {
        match packet {
            Packet::Interest(interest) => self.handle_interest(now, face, interest, false, out),
            Packet::Message(Channel::Link, payload) => match LinkMessage::decode(payload) {
                Ok(LinkMessage::Probe(value)) => LinkMessage::ProbeReply(value).send(face, out),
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
                        self.handle_options_change(now, key, out);
                        self.check_callers(now, key, out);
                        self.review_orphan(now, key, out);
                    }
                }
                Ok(LinkMessage::ConfirmWaiter(token)) => {
                    self.handle_confirmation(now, face, token, out)
                }
                // A newer router may send messages that this release does not know.
                _ => {}
            },
            _ => {}
        }
    }

    pub(crate) fn has_router(&self) -> bool {
        !self.routers.is_empty()
    }

    fn send_announcement(&self, faces: &[FaceId], out: &mut impl Outbox) {
        // Before its first lease the node would refuse every new request.
        if self.claim_deadline == Time::ZERO && !self.announcement.draining {
            return;
        }
        let message = LinkMessage::Announcement(self.announcement.clone());
        faces.iter().for_each(|face| message.send(*face, out));
    }
}
