//! Decides how recently the router has known every activation that had completed.
//!
//! An activation completes once it has reached every compute node that has a lease, and half of each
//! zone's compute nodes and zone routers. Announcements precede replies on a link, so the versions are
//! current as of a probe that one node with a lease has answered, or more than half of the zone.
//! A zone router passes the age of its own confirmation on. See `journal/who-confirms-versions.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nearfield_wire::config::NodeConfig;
use nearfield_wire::link::{LinkMessage, VERSION_TTL};
use nearfield_wire::{FaceId, Outbox, Role, Time};

use super::LivenessMonitor;
use crate::table::fib::Fib;
use crate::table::next_hop::{HopIndex, Locality, NextHop, compute_name_hash};
use crate::timing::{MAX_VERSION_AGE_WITH_ONE_PROBE, VERSION_REFRESH_INTERVAL};

#[derive(Debug)]
pub struct FreshnessMonitor {
    role: Role,
    /// The number of compute nodes and zone routers that the cluster file gives the router's zone.
    zone_size: usize,
    /// The name hashes of the zone routers among them.
    configured_routers: BTreeSet<u64>,
    /// Those, and the zone routers that the router has heard of since. Its cluster file may predate them.
    routers: BTreeSet<u64>,
    /// The zone's compute nodes in the latest maps of nodes with a lease, and those heard of since.
    compute_nodes: BTreeSet<u64>,
    /// The send time of the latest probe that each of those has answered, by the hash of its name.
    answer_times: BTreeMap<u64, Time>,
    /// Whether the router listed functions of its site at the time of these answers.
    had_functions: bool,
    /// The next hop that has confirmed the versions last.
    source: Option<FaceId>,
    next_refresh: Time,
    first_announcement_at: Option<Time>,
    /// The latest probe of each router that has yet to get an age below [`VERSION_TTL`].
    waiting_probes: Vec<(FaceId, u64)>,
}

impl FreshnessMonitor {
    pub fn new(role: Role, zone_size: usize) -> Self {
        Self {
            role,
            zone_size,
            configured_routers: BTreeSet::new(),
            routers: BTreeSet::new(),
            compute_nodes: BTreeSet::new(),
            answer_times: BTreeMap::new(),
            had_functions: false,
            source: None,
            next_refresh: Time::MAX,
            first_announcement_at: None,
            waiting_probes: Vec::new(),
        }
    }

    /// Takes the zone's compute nodes and zone routers in the cluster file.
    pub fn set_members<'a>(
        &mut self,
        nodes: impl Iterator<Item = &'a NodeConfig> + Clone,
        fib: &Fib,
    ) {
        let zone_size = nodes.clone().count();
        if zone_size > 0 {
            self.zone_size = zone_size;
        }
        let routers = nodes.filter(|node| node.role == Role::ZoneRouter);
        let routers = BTreeSet::from_iter(routers.map(|node| compute_name_hash(&node.name)));
        if routers != self.configured_routers {
            self.routers.clone_from(&routers);
            self.configured_routers = routers;
            fib.iter_hops().for_each(|(_, hop)| self.add_members(hop));
        }
    }

    /// Counts `hop`, and the compute nodes that it lists, if they are in this router's zone.
    fn add_members(&mut self, hop: &NextHop) {
        // Until its announcement, a zone router of another site can look like a sibling.
        if hop.has_announced
            && matches!(
                hop.locality,
                Locality::Direct | Locality::Parent | Locality::Sibling
            )
        {
            let nodes = hop.announcement.next_hops.iter();
            (self.compute_nodes).extend(nodes.map(|node| compute_name_hash(&node.name)));
            self.add_member(hop);
        }
    }

    fn add_member(&mut self, hop: &NextHop) {
        match hop.locality {
            Locality::Direct => self.compute_nodes.insert(hop.name_hash),
            _ => self.routers.insert(hop.name_hash),
        };
    }

    /// Forgets the compute nodes that have left the cluster map. Only a responsive node with a lease proves that.
    fn remove_former_members(&mut self, fib: &Fib) {
        let hops =
            (fib.iter_hops().map(|(_, hop)| hop)).filter(|hop| hop.locality == Locality::Direct);
        let names: BTreeSet<&str> = hops
            .filter(|hop| hop.announcement.has_lease() && !hop.silence.is_suspected())
            .flat_map(|hop| &hop.announcement.next_hops)
            .map(|node| &*node.name)
            .collect();
        if names.is_empty() {
            return;
        }
        self.compute_nodes = names.into_iter().map(compute_name_hash).collect();
        (self.answer_times)
            .retain(|hash, _| self.compute_nodes.contains(hash) || self.routers.contains(hash));
    }

    #[inline]
    pub fn get_refresh_time(&self) -> Time {
        self.next_refresh
    }

    /// Starts the periodic probes, and probes `hop` at once unless the versions are fresh.
    pub fn handle_announcement(
        &mut self,
        now: Time,
        fib: &mut Fib,
        hop: HopIndex,
        liveness: &mut LivenessMonitor,
        out: &mut impl Outbox,
    ) {
        self.first_announcement_at.get_or_insert(now);
        self.add_members(fib.get_hop(hop));
        self.next_refresh = self.next_refresh.min(now + VERSION_REFRESH_INTERVAL);
        // A new next hop also learns this router's clock from the probe, ahead of any Interest.
        let is_new = fib.get_hop(hop).silence.get_min_round_trip() == Duration::MAX;
        if is_new || !fib.has_fresh_versions(now) {
            liveness.send_probe(now, fib.get_hop_mut(hop), out);
        }
    }

    pub fn handle_timeout(
        &mut self,
        now: Time,
        fib: &mut Fib,
        liveness: &mut LivenessMonitor,
        out: &mut impl Outbox,
    ) {
        if now < self.next_refresh {
            return;
        }
        self.next_refresh = now + VERSION_REFRESH_INTERVAL;
        (self.answer_times).retain(|_, answered_at| now < *answered_at + VERSION_TTL);
        self.remove_former_members(fib);
        let is_recent = |time| now < time + MAX_VERSION_AGE_WITH_ONE_PROBE;
        let source = (self.source).filter(|_| fib.get_confirmation_time().is_some_and(is_recent));
        let is_selected = |hop: &NextHop| source.is_none_or(|face| face == hop.face);
        liveness.probe_hops(now, fib, is_selected, out);
    }

    /// Handles the reply of `index` to a probe from `sent_at`. Only a compute node's reply counts.
    pub fn handle_probe_reply(&mut self, fib: &mut Fib, index: HopIndex, sent_at: Time) {
        let hop = fib.get_hop(index);
        if hop.locality == Locality::Direct {
            let has_lease = hop.announcement.has_lease();
            self.record_answer(
                fib,
                index,
                sent_at,
                has_lease.then_some(Duration::ZERO),
                true,
            );
        }
    }

    /// Records that `index` has answered a probe from `sent_at`, when its versions had that `age`. With
    /// `has_vote`, it counts towards the majority of its zone.
    pub fn record_answer(
        &mut self,
        fib: &mut Fib,
        index: HopIndex,
        sent_at: Time,
        age: Option<Duration>,
        has_vote: bool,
    ) {
        if !fib.may_confirm_versions(index) {
            return;
        }
        let hop = fib.get_hop(index);
        let (face, name_hash) = (hop.face, hop.name_hash);
        let has_vote = has_vote && hop.locality != Locality::OtherZone;
        if age.is_some_and(|age| fib.confirm_versions(sent_at - age)) {
            self.source = Some(face);
        }
        if std::mem::replace(&mut self.had_functions, fib.has_own_functions()) != self.had_functions
        {
            self.answer_times.clear();
        }
        if has_vote {
            self.add_member(fib.get_hop(index));
            let zone_size = (self.zone_size).max(self.routers.len() + self.compute_nodes.len());
            let answered_at = self.answer_times.entry(name_hash).or_default();
            *answered_at = sent_at.max(*answered_at);
            let vote_count = (zone_size / 2 + 1 - usize::from(self.has_vote(fib))).max(1);
            let mut times = Vec::from_iter(self.answer_times.values().copied());
            times.sort_unstable();
            if let Some(&time) = times.iter().nth_back(vote_count - 1) {
                fib.confirm_versions(time);
            }
        }
    }

    /// A restart loses the activations that a zone router has reported, so it votes only once it has
    /// been confirmed as of a later time.
    fn has_vote(&self, fib: &Fib) -> bool {
        self.role == Role::ZoneRouter
            && (self.first_announcement_at)
                .is_some_and(|time| fib.get_confirmation_time() >= Some(time))
    }

    /// Queues the answer to a router's probe, for [`Self::send_ages`].
    pub fn add_probe(&mut self, face: FaceId, probe: u64) {
        self.remove_probe(face);
        self.waiting_probes.push((face, probe));
    }

    pub fn remove_probe(&mut self, face: FaceId) {
        self.waiting_probes.retain(|(other, _)| *other != face);
    }

    pub fn has_waiting_probes(&self) -> bool {
        !self.waiting_probes.is_empty()
    }

    /// Answers the waiting probes if the versions are fresh. Otherwise it answers only that of
    /// `new_face`, and they all keep waiting.
    pub fn send_ages(
        &mut self,
        now: Time,
        fib: &Fib,
        new_face: Option<FaceId>,
        out: &mut impl Outbox,
    ) {
        let Some(confirmed_at) = fib.get_confirmation_time() else {
            return;
        };
        let (age, has_vote) = (now - confirmed_at, self.has_vote(fib));
        let is_fresh = fib.has_fresh_versions(now);
        self.waiting_probes.retain(|&(face, probe)| {
            if is_fresh || new_face == Some(face) {
                LinkMessage::VersionAge {
                    probe,
                    age,
                    has_vote,
                }
                .send(face, out);
            }
            !is_fresh
        });
    }
}
