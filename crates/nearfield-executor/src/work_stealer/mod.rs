//! Matches waiting jobs with other nodes' idle workers. See `journal/work-stealing.md`.
//!
//! A node whose job would wait too long is a *donor*, and notifies a few others. Each of them makes
//! one *offer* as soon as it has spare capacity, and the donor then hands jobs off. So no input
//! travels before its receiver has agreed, and a saturated cluster exchanges almost no messages.

mod donor;
mod receiver;

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::{FaceId, Key, Peer, Time, compute_sha256};

use self::donor::Donor;
pub(crate) use self::donor::Offer;
use self::receiver::Receiver;
use crate::HashMap;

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

    /// Lists the functions for which this node owes an offer.
    pub fn iter_pending_receivers(&mut self) -> impl Iterator<Item = (usize, &mut Receiver)> {
        let receivers = self.receivers.iter_mut();
        receivers.filter_map(|(index, state)| state.has_donors().then_some((*index, state)))
    }

    /// Lists each function that has jobs in overflow, with the oldest of them.
    pub fn iter_overflows(&self) -> impl Iterator<Item = (usize, Key)> {
        let donors = self.donors.iter();
        donors.filter_map(|(index, donor)| Some((*index, *donor.overflow.front()?)))
    }

    /// Calls [`Donor::notify_peers`] with this node's peers.
    pub fn notify_peers(
        &mut self,
        now: Time,
        index: usize,
        round_trip: Duration,
        notify: impl FnMut(FaceId),
    ) -> Time {
        let peers = self.peers.iter().map(|(_, face)| *face);
        (self.donors.entry(index).or_default()).notify_peers(now, round_trip, peers, notify)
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
