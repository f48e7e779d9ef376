//! The forwarder and the dispatch of its events. Each submodule is one stage of the pipeline.
//!
//! The stages create, move and end PIT entries. Other state belongs to the parts that they call.

mod admission;
mod authorization;
mod completion;
mod confirmation;
mod edge_addresses;
mod expiry;
mod failover;
mod forwarding;
mod freshness;
mod home_search;
mod invalidation;
mod lifecycle;
mod local_faces;
mod lookup;
mod refusal;
mod result_fetch;
mod saved_outcomes;
mod slow_links;
mod updates;
mod version_selection;

use std::rc::Rc;

use foldhash::fast::FixedState;
use nearfield_wire::link::{LinkMessage, PeerClock, TransferMessage, UNTIMED_PROBE_VALUE};
use nearfield_wire::transfer::{Fetcher, LinkActivity, send_to};
use nearfield_wire::{
    Channel, Endpoint, FaceId, Frame, Outbox, Packet, Peer, RetryBudget, Role, Time,
};

use crate::blobs::BlobRelay;
use crate::params::PreparedFrame;
use crate::pause::PauseMonitor;
use crate::progress::ProgressRelay;
use crate::replier::Replier;
use crate::routing::{
    Announcer, DirectLinks, FreshnessMonitor, LivenessMonitor, LoadReporter, RerouteSchedule,
    RouteChanges, SiteMonitor, WithdrawalMonitor,
};
use crate::shedding::Shedder;
use crate::table::content_store::ContentStore;
use crate::table::entry_id::EntryId;
use crate::table::face::{Face, FaceTable};
use crate::table::fib::Fib;
use crate::table::next_hop::{Locality, NextHop};
use crate::table::orphans::OrphanQueue;
use crate::table::pit::Pit;
use crate::timing::{LATE_TIMER_GRACE, LATE_TIMER_THRESHOLD};
use crate::{ForwarderConfig, Observer, Statistics};

/// The input bytes that a router may resend at once: the pending images of a busy edge router.
const RETRY_BURST_BYTES: usize = 4 << 20;

/// An edge router or a zone router. Its driver dials the next hops.
#[derive(Debug)]
pub struct Forwarder<O = ()> {
    config: ForwarderConfig,
    hasher: FixedState,
    faces: FaceTable,
    fib: Fib,
    pit: Pit,
    content_store: ContentStore,
    replier: Replier<O>,
    result_fetcher: Fetcher<FaceId, EntryId>,
    blob_relay: BlobRelay,
    retry_budget: RetryBudget,
    route_changes: RouteChanges,
    reroutes: RerouteSchedule,
    liveness: LivenessMonitor,
    freshness: FreshnessMonitor,
    withdrawals: WithdrawalMonitor,
    site_monitor: SiteMonitor,
    /// This router's NDN and HTTP addresses in the cluster file.
    own_addresses: Vec<String>,
    direct_links: DirectLinks,
    load: LoadReporter,
    announcer: Announcer,
    progress: ProgressRelay,
    orphans: OrphanQueue,
    shedder: Shedder,
    pauses: PauseMonitor,
    waiter_count: u64,
    /// After the router itself was paused, no entry times out until then.
    grace_until: Time,
    /// An edge router refuses the new requests that arrive after this time.
    admission_deadline: Time,
}

impl<O: Observer> Forwarder<O> {
    pub fn new(config: ForwarderConfig, observer: O) -> Self {
        assert!(
            matches!(config.role, Role::Edge | Role::ZoneRouter),
            "role {} is not a router",
            config.role
        );
        let fib = Fib::new(&config.site);
        Self {
            hasher: FixedState::with_seed(config.seed),
            faces: FaceTable::default(),
            pit: Pit::default(),
            content_store: ContentStore::new(config.limits.content_store_bytes),
            replier: Replier::new(&config, observer),
            result_fetcher: Fetcher::new(
                config.limits.max_transfer_bytes as u64,
                config.work_spawner.clone(),
            )
            .for_offers(),
            blob_relay: BlobRelay::new(&config),
            retry_budget: RetryBudget::new(RETRY_BURST_BYTES),
            route_changes: RouteChanges::default(),
            reroutes: RerouteSchedule::new(),
            liveness: LivenessMonitor::new(),
            freshness: FreshnessMonitor::new(config.role, config.zone_size),
            withdrawals: WithdrawalMonitor::default(),
            site_monitor: SiteMonitor::default(),
            own_addresses: Vec::new(),
            direct_links: DirectLinks::new(config.max_direct_links),
            load: LoadReporter::new(&config),
            announcer: Announcer::new(config.role, &fib),
            fib,
            progress: ProgressRelay::default(),
            orphans: OrphanQueue::new(),
            shedder: Shedder::default(),
            pauses: PauseMonitor::default(),
            waiter_count: 0,
            grace_until: Time::ZERO,
            admission_deadline: Time::MAX,
            config,
        }
    }

    pub fn get_observer(&self) -> &O {
        &self.replier.observer
    }

    pub fn get_observer_mut(&mut self) -> &mut O {
        &mut self.replier.observer
    }

    /// Takes time in proportion to the number of faces.
    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            pit_entries: self.pit.get_entry_count() as u64,
            waiters: self.waiter_count,
            pending_bytes: self.faces.get_total_usage().bytes as u64,
            content_store_bytes: self.content_store.get_used_bytes(),
            blob_store_bytes: self.blob_relay.cache.get_used_bytes(),
            transfer_bytes: self.result_fetcher.get_reserved_bytes()
                + self.replier.get_held_bytes(),
            blob_relays: self.blob_relay.get_count() as u64,
            device_faces: self.faces.iter().filter(|face| face.is_device()).count() as u64,
            next_hops: (self.fib.iter_hops())
                .filter(|(_, hop)| {
                    self.config.role != Role::Edge || hop.locality == Locality::Parent
                })
                .count() as u64,
            suspected_next_hops: self
                .fib
                .iter_hops()
                .filter(|(_, hop)| hop.silence.is_suspected())
                .count() as u64,
            ..self.replier.statistics
        }
    }

    /// Like [`Endpoint::handle_frame`]. The face may have closed in the meantime.
    pub fn handle_prepared_frame(
        &mut self,
        now: Time,
        id: FaceId,
        frame: &PreparedFrame,
        out: &mut impl Outbox,
    ) {
        self.dispatch_frame(now, id, &frame.frame, Some(frame), out);
    }

    fn dispatch_frame(
        &mut self,
        now: Time,
        id: FaceId,
        frame: &Frame,
        prepared: Option<&PreparedFrame>,
        out: &mut impl Outbox,
    ) {
        let Some(face) = self.faces.get(id).map(Rc::clone) else {
            return;
        };
        face.record_input(now);
        self.shedder.record_read(now, out.get_read_delay());
        // A busy reply would only lengthen the queue of a device that does not read.
        if face.is_device()
            && out.get_queued_bytes(id)
                > self.config.limits.max_device_queue_bytes + face.large_reply_bytes.get()
        {
            return out.close(id);
        }
        match (&Packet::parse_frame(frame), face.hop) {
            (Ok(Packet::Interest(interest)), _) => {
                self.handle_interest(now, &face, interest, prepared, out)
            }
            (Ok(Packet::Data(data)), Some(hop)) => self.handle_data(now, hop, data, out),
            (Ok(Packet::Nack(nack)), Some(hop)) => self.handle_nack(now, hop, nack, out),
            (Ok(Packet::Message(Channel::Link, payload)), _) => {
                match LinkMessage::decode_in_frame(frame, payload) {
                    Ok(message) => self.handle_link_message(now, id, &face, message, out),
                    Err(_) => self.replier.statistics.invalid_frames += 1,
                }
            }
            (Ok(Packet::Idle), _) => {}
            (Ok(_), _) => self.replier.statistics.invalid_frames += 1,
            (Err(error), _) => self.handle_malformed_frame(now, &face, frame, *error, out),
        }
    }

    /// Only these peers may announce functions and supply results.
    fn get_locality(&self, peer: &Peer) -> Option<Locality> {
        match (self.config.role, peer.role) {
            (Role::Edge, Role::ZoneRouter) => Some(Locality::Parent),
            (_, Role::Compute) => Some(Locality::Direct),
            (Role::ZoneRouter, Role::ZoneRouter) if peer.zone == self.config.zone => {
                Some(Locality::Sibling)
            }
            (Role::ZoneRouter, Role::ZoneRouter) => Some(Locality::OtherZone),
            _ => None,
        }
    }

    fn handle_link_message(
        &mut self,
        now: Time,
        id: FaceId,
        face: &Face,
        message: LinkMessage<'_>,
        out: &mut impl Outbox,
    ) {
        face.is_native.set(true);
        match (message, face.hop) {
            (LinkMessage::Probe(value), _) => {
                if value != UNTIMED_PROBE_VALUE {
                    face.clock.borrow_mut().record_probe(now, value);
                }
                if face.is_device() {
                    face.probed_at.set(now);
                } else if self.config.role == Role::ZoneRouter {
                    self.freshness.add_probe(id, value);
                    self.send_version_ages(now, Some(id), out);
                }
                self.answer_probe(now, face, value, out)
            }
            (LinkMessage::ProbeReply(value), Some(hop)) => {
                let sent_at = Time::from_nanos(value).min(now);
                (self.liveness).handle_probe_reply(
                    now,
                    &mut self.fib,
                    hop,
                    sent_at,
                    &mut self.reroutes,
                );
                if self.fib.confirm_lease(hop, sent_at) {
                    self.route_changes.record_change(now);
                }
                (self.freshness).handle_probe_reply(&mut self.fib, hop, sent_at);
                self.send_version_ages(now, None, out);
            }
            (
                LinkMessage::VersionAge {
                    probe,
                    age,
                    has_vote,
                },
                Some(hop),
            ) => {
                let sent_at = Time::from_nanos(probe).min(now);
                (self.freshness).record_answer(&mut self.fib, hop, sent_at, Some(age), has_vote);
                self.send_version_ages(now, None, out);
            }
            (LinkMessage::Load(report), Some(hop)) => {
                (self.load).handle_load_report(self.fib.get_hop_mut(hop), report)
            }
            (LinkMessage::ZoneLoad(load), Some(hop)) => {
                self.load.handle_zone_load(&mut self.fib, hop, load)
            }
            (LinkMessage::Announcement(announcement), Some(hop)) => {
                self.clear_outdated_results(&announcement);
                self.check_for_fork(now, hop, &announcement, out);
                if announcement.draining && !self.fib.get_hop(hop).announcement.draining {
                    self.mark_admitted_entries(hop);
                }
                if self.fib.set_announcement(hop, announcement) {
                    self.withdrawals.record_withdrawal(now);
                }
                (self.freshness).handle_announcement(
                    now,
                    &mut self.fib,
                    hop,
                    &mut self.liveness,
                    out,
                );
                self.route_changes.record_change(now);
            }
            (LinkMessage::Progress(reports), Some(hop)) => self.handle_progress(now, hop, &reports),
            (LinkMessage::Transfer(message), _) => {
                self.handle_transfer(now, id, face, message, out)
            }
            (LinkMessage::Receiving, _) => {
                self.record_link_activity(now, face, LinkActivity::PeerReport, out)
            }
            (LinkMessage::Status(status), Some(hop)) => self.handle_status(now, hop, status, out),
            (LinkMessage::CheckWaiter(token), Some(hop)) => {
                self.check_waiter(now, hop, token, 0, out)
            }
            (LinkMessage::CheckCall(token, check_id), Some(hop)) => {
                self.check_waiter(now, hop, token, check_id, out)
            }
            (LinkMessage::ConfirmWaiter(token), _) => {
                self.confirm_waiter(now, face, token, None, out)
            }
            (LinkMessage::ConfirmCall(token, call), _) => {
                self.confirm_waiter(now, face, token, Some(call), out)
            }
            (LinkMessage::DeviceOrigin(origin), None) if face.is_device() => {
                let site = self.fib.sites.find_remote_site(origin);
                face.device_site.replace(site.map(Box::from));
            }
            (LinkMessage::DeviceOrigin(origin), _) if edge_addresses::is_router(face) => {
                self.handle_edge_address(origin, out)
            }
            (LinkMessage::Update(update), _) => self.handle_update(now, face, update, out),
            _ => self.replier.statistics.invalid_frames += 1,
        }
    }

    /// Blobs travel upstream through relays; results travel downstream from offers to fetchers.
    /// Both kinds share a link between zone routers.
    fn handle_transfer(
        &mut self,
        now: Time,
        id: FaceId,
        face: &Face,
        message: TransferMessage<'_>,
        out: &mut impl Outbox,
    ) {
        match (message, face.hop) {
            (TransferMessage::Request(request), Some(hop))
                if !self.replier.offers.contains(id, &request) =>
            {
                let entry = self.find_awaiting_entry(hop, request.token);
                (self.blob_relay).handle_request(now, &mut self.pit, id, entry, &request, out);
                if let Some(entry) = entry.filter(|_| request.is_sample())
                    && self.pit.get(entry).find_unmeasured_source().is_some()
                {
                    self.announce_source(now, entry, out);
                }
            }
            (TransferMessage::Request(request), _) => {
                self.replier.downloads.record_request(now, id, &request);
                self.replier
                    .offers
                    .handle_request(now, id, &request, &mut send_to(out));
                self.replier.backlog.record_send(face, out);
            }
            (TransferMessage::Close { transfer, reason }, _) => {
                self.replier.end_download(now, id, transfer, out);
                (self.blob_relay).close_transfer(
                    &mut self.pit,
                    &self.faces,
                    id,
                    transfer,
                    reason,
                    out,
                )
            }
            _ => {
                if let TransferMessage::Segment(segment) = &message
                    && let Some(entry) = self.blob_relay.find_started_entry(id, segment)
                {
                    let (entry, length) = (self.pit.get_mut(entry), segment.total_length as usize);
                    (self.shedder).add_pulled_input(&mut self.fib, entry, length);
                }
                if !(self.blob_relay).relay_response(
                    now,
                    &mut self.pit,
                    &self.faces,
                    id,
                    message,
                    out,
                ) {
                    self.result_fetcher
                        .handle_message(now, id, &message, &mut send_to(out));
                    self.handle_fetch_events(now, out);
                }
                if matches!(message, TransferMessage::Segment(_)) {
                    self.record_link_activity(now, face, LinkActivity::Segment, out);
                }
            }
        }
    }
}

impl<O: Observer> Endpoint for Forwarder<O> {
    fn handle_open(&mut self, now: Time, id: FaceId, peer: &Peer, out: &mut impl Outbox) {
        let hop = self
            .get_locality(peer)
            .map(|locality| self.fib.add_hop(NextHop::new(id, peer, locality)));
        let face = self.faces.open(id, peer, hop);
        face.clock.replace(PeerClock::new(Some(now)));
        self.load.send_zone_load(&face, out);
        self.announcer.send_announcement(&face, out);
        self.send_edge_addresses(&face, out);
    }

    fn handle_frame(&mut self, now: Time, id: FaceId, frame: &Frame, out: &mut impl Outbox) {
        self.dispatch_frame(now, id, frame, None, out);
    }

    fn handle_slow_frame(&mut self, now: Time, id: FaceId, out: &mut impl Outbox) {
        if let Some(face) = self.faces.get(id).map(Rc::clone) {
            face.record_input(now);
            self.record_link_activity(now, &face, LinkActivity::SlowFrame, out);
        }
    }

    fn handle_close(&mut self, now: Time, id: FaceId, out: &mut impl Outbox) {
        let Some(face) = self.faces.close(id) else {
            return;
        };
        self.orphans.add_entries(face.take_requests());
        self.freshness.remove_probe(id);
        self.replier.offers.handle_close(id);
        self.replier.backlog.handle_close(id);
        self.blob_relay.handle_close(&mut self.pit, id, out);
        if let Some(hop) = face.hop {
            self.result_fetcher.handle_close(now, id, &mut send_to(out));
            self.remove_next_hop(now, hop, out);
        }
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        // A timer that was due within the last grace period earns no new one, so expiry is not
        // postponed for ever.
        if self.poll_timeout().is_some_and(|due| {
            now - due > LATE_TIMER_THRESHOLD && due > self.grace_until + LATE_TIMER_THRESHOLD
        }) {
            self.grace_until = now + LATE_TIMER_GRACE;
        }
        let (reroutes, statistics) = (&mut self.reroutes, &mut self.replier.statistics);
        (self.liveness).handle_timeout(now, &mut self.fib, &self.pit, reroutes, statistics, out);
        (self.freshness).handle_timeout(now, &mut self.fib, &mut self.liveness, out);
        if (self.withdrawals).handle_timeout(now, &mut self.fib, &mut self.liveness, out) {
            self.route_changes.record_change(now);
        }
        if now >= self.site_monitor.get_check_time() {
            if (self.site_monitor).check_sites(now, &mut self.fib, &mut self.liveness, out) {
                self.route_changes.record_change(now);
            }
            // Load reports change `is_unserved`, without a change of routes.
            (self.announcer).update_announcements(&self.fib, &self.faces, out);
        }
        self.expire_entries(now, out);
        self.check_orphaned_entries(now, out);
        self.result_fetcher.handle_timeout(now, &mut send_to(out));
        self.handle_fetch_events(now, out);
        self.replier.offers.handle_timeout(now);
        self.replier.send_paced_replies(now, out);
        self.replier.sweep_downloads(now, out);
    }

    fn handle_batch_end(&mut self, now: Time, out: &mut impl Outbox) {
        self.progress.send_batches(out);
        self.check_orphaned_entries(now, out);
        let has_suspicion_change = self.liveness.take_suspicion_change();
        if has_suspicion_change {
            self.fib.handle_suspicion_change();
        }
        let has_route_change = self.route_changes.take_change() || has_suspicion_change;
        if has_route_change {
            self.load.refresh_shares(&mut self.fib);
        }
        (self.load).update_zone_load(now, &mut self.fib, &self.faces, out);
        if has_route_change {
            (self.announcer).update_announcements(&self.fib, &self.faces, out);
            self.direct_links.update_links(&self.fib, &self.faces, out);
        }
        if self.reroutes.start_reroute(now, has_route_change) {
            self.reroute_blocked_entries(now, out);
        }
        self.reroutes.reset_budget();
        self.pauses.record_batch_end(now, self.poll_timeout());
    }

    fn poll_timeout(&self) -> Option<Time> {
        let transfer_times = [
            self.result_fetcher.poll_timeout(),
            self.replier.offers.poll_timeout(),
            self.replier.downloads.next_sweep,
        ];
        let time = self
            .pit
            .get_next_timer()
            .min(self.liveness.get_check_time())
            .min(self.freshness.get_refresh_time())
            .min(self.withdrawals.get_check_time())
            .min(self.site_monitor.get_check_time())
            .min(self.reroutes.get_reroute_time())
            .min(self.orphans.get_check_time())
            .min(self.load.get_update_time())
            .min(self.replier.get_pacing_time());
        Some(transfer_times.into_iter().flatten().fold(time, Time::min))
            .filter(|&time| time != Time::MAX)
    }
}
