//! Matches waiting jobs with other nodes' idle workers. See `journal/work-stealing.md`.
//!
//! A node whose job would wait too long is a *donor*, and notifies a few others. Each of them makes
//! one *offer* as soon as it has spare capacity, and the donor then hands jobs off. So no input
//! travels before its receiver has agreed, and a saturated cluster exchanges almost no messages.

mod donor;
mod receiver;

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::{FaceId, Key, Outbox, Peer, Time, compute_sha256};

use self::donor::Donor;
pub(crate) use self::donor::Offer;
use self::receiver::Receiver;
use crate::HashMap;
use crate::catalog::Catalog;
use crate::job_table::JobTable;
use crate::load::LoadMonitor;
use crate::peer_message::PeerMessage;
use crate::scheduler::Scheduler;

/// A job moves only if it would wait for this many round trips. A hand-off takes several, and its
/// messages would slow a congested cluster further. See `journal/zone-loss.md`.
const MIN_MOVED_WAIT_ROUND_TRIPS: u32 = 6;

/// A job that was handed to this node moves again only after this long, when the run that it was
/// meant to follow has overrun.
const MIN_QUEUE_TIME: Duration = Duration::from_millis(15);

#[derive(Debug)]
pub(crate) struct WorkStealer {
    node_name: String,
    zone: String,
    /// The other compute nodes: first this zone's, and in an order that differs on each node.
    peers: Vec<((bool, [u8; 32]), FaceId)>,
    /// This and the next are keyed by function index.
    donors: BTreeMap<usize, Donor>,
    receivers: BTreeMap<usize, Receiver>,
    /// The job and the function of each Interest that this node has sent to another.
    handoffs: HashMap<u64, (Key, usize)>,
    last_token: u64,
    /// When a job may move, or an offer or a notification is due.
    next_balancing: Time,
}

impl WorkStealer {
    pub fn new(node_name: String, zone: String) -> Self {
        Self {
            node_name,
            zone,
            peers: Vec::new(),
            donors: BTreeMap::new(),
            receivers: BTreeMap::new(),
            handoffs: HashMap::default(),
            last_token: 0,
            next_balancing: Time::MAX,
        }
    }

    pub fn add_peer(&mut self, face: FaceId, peer: &Peer) {
        let rank = compute_sha256(format!("{} {}", self.node_name, peer.name).as_bytes());
        self.peers.push(((peer.zone != self.zone, rank), face));
        self.peers.sort_unstable();
        self.donors.values_mut().for_each(Donor::reopen_rounds);
    }

    pub fn remove_peer(&mut self, face: FaceId) {
        self.peers.retain(|(_, peer_face)| *peer_face != face);
        (self.donors.values_mut()).for_each(|donor| donor.remove_peer(face));
        (self.receivers.values_mut()).for_each(|receiver| receiver.remove_donor(face));
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = FaceId> {
        self.peers.iter().map(|(_, face)| *face)
    }

    pub fn get_donor(&mut self, index: usize) -> &mut Donor {
        self.donors.entry(index).or_default()
    }

    pub fn get_receiver(&mut self, index: usize) -> &mut Receiver {
        self.receivers.entry(index).or_default()
    }

    pub fn get_balancing_time(&self) -> Time {
        self.next_balancing
    }

    pub fn clear_balancing_time(&mut self) {
        self.next_balancing = Time::MAX;
    }

    pub fn schedule_balancing(&mut self, time: Time) {
        self.next_balancing = self.next_balancing.min(time);
    }

    /// Offers spare capacity to the donors that wait for it.
    pub fn send_offers(
        &mut self,
        now: Time,
        catalog: &Catalog,
        scheduler: &Scheduler,
        load: &LoadMonitor,
        out: &mut impl Outbox,
    ) {
        for (&index, receiver) in &mut self.receivers {
            if !receiver.has_donors() || !catalog.is_runnable(index) {
                continue;
            }
            let name = catalog.get_version_name(index);
            let send_offer = |face, job_count| {
                let job_count = job_count as u32;
                let overhead = load.get_overhead(now);
                PeerMessage::Offer {
                    name,
                    job_count,
                    overhead,
                }
                .send(face, out);
            };
            let round_trip = scheduler.estimate_round_trip();
            let spare_count = scheduler.count_spare_capacity(now, index);
            let expiry = receiver.make_offers(now, round_trip, spare_count, send_offer);
            self.next_balancing = expiry.into_iter().fold(self.next_balancing, Time::min);
        }
    }

    /// Returns the function's next job to move, and the wait that the move would save.
    pub fn select_excess_job(
        &mut self,
        now: Time,
        index: usize,
        jobs: &JobTable,
        scheduler: &Scheduler,
    ) -> Option<(Key, Duration)> {
        let mut keys = scheduler.iter_queue(index);
        let movable_key = keys.find(|key| {
            let received_at = jobs.get_job(*key).waiters.get_handoff_time();
            let movable_at = received_at.map_or(now, |time| time + MIN_QUEUE_TIME);
            if movable_at > now {
                self.schedule_balancing(movable_at);
            }
            movable_at <= now
        });
        if let Some(key) = self.get_donor(index).overflow.front() {
            return Some((movable_key.unwrap_or(*key), Duration::MAX));
        }
        let key = movable_key?;
        let queued_at = jobs.get_job(key).phase_started_at;
        let wait = (now - queued_at) + scheduler.predict_backlog_wait(now, index);
        let min_wait = MIN_MOVED_WAIT_ROUND_TRIPS * scheduler.estimate_round_trip();
        if wait < min_wait {
            self.schedule_balancing(queued_at + min_wait);
        }
        (wait >= min_wait).then_some((key, wait))
    }

    /// Lists each function that has jobs in overflow, with the oldest of them.
    pub fn iter_overflows(&self) -> impl Iterator<Item = (usize, Key)> {
        let donors = self.donors.iter();
        donors.filter_map(|(index, donor)| Some((*index, *donor.overflow.front()?)))
    }

    /// Calls [`Donor::notify_peers`] with this node's peers, and schedules its next round.
    pub fn notify_peers(
        &mut self,
        now: Time,
        index: usize,
        round_trip: Duration,
        notify: impl FnMut(FaceId),
    ) {
        let peers = self.peers.iter().map(|(_, face)| *face);
        let donor = self.donors.entry(index).or_default();
        let next_round = donor.notify_peers(now, round_trip, peers, notify);
        self.schedule_balancing(next_round);
    }

    /// Returns the PIT token of the Interest that hands off the job `key`.
    pub fn begin_handoff(&mut self, key: Key, index: usize) -> u64 {
        self.last_token += 1;
        self.handoffs.insert(self.last_token, (key, index));
        self.get_donor(index).handoff_count += 1;
        self.last_token
    }

    pub fn find_handoff(&self, token: u64) -> Option<Key> {
        Some(self.handoffs.get(&token)?.0)
    }

    pub fn end_handoff(&mut self, token: u64) {
        let (_, index) = self
            .handoffs
            .remove(&token)
            .expect("the job was handed off");
        self.get_donor(index).handoff_count -= 1;
    }
}
