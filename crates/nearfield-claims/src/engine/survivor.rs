//! Whether the last replica of a shard was in contact with the other two until they fell silent.
//!
//! A node cannot tell its own isolation from its peers' deaths, so it asks their other peers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nearfield_control::{ClusterMap, Incarnation, Members};
use nearfield_wire::Time;

use crate::limits::{CONTACT_QUERY_TIMEOUT, MAX_SURVIVOR_LAG};

/// The number of latest incarnations of each peer whose contact times are kept.
const REMEMBERED_GENERATIONS: u32 = 16;

/// Start times of polls. The peer was running at some later time.
#[derive(Clone, Copy, Default)]
struct Contact {
    last_response: Option<Time>,
    last_complete_poll: Option<Time>,
}

#[derive(Default)]
pub(super) struct Contacts {
    contacts: BTreeMap<Incarnation, Contact>,
    /// The latest interval in which this process did not run.
    last_pause: Range<Time>,
}

impl Contacts {
    pub fn record_response(&mut self, peer: Incarnation, request_time: Time) {
        if !self.contacts.contains_key(&peer) {
            self.contacts.retain(|known, _| {
                known.node != peer.node
                    || known.generation.saturating_add(REMEMBERED_GENERATIONS) > peer.generation
            });
        }
        let contact = self.contacts.entry(peer).or_default();
        contact.last_response = contact.last_response.max(Some(request_time));
    }

    pub fn record_complete_poll(&mut self, peer: Incarnation, request_time: Time) {
        self.contacts.entry(peer).or_default().last_complete_poll = Some(request_time);
    }

    /// Maintenance runs more often than `MAX_SURVIVOR_LAG`, so a longer gap is a pause.
    pub fn detect_pause(&mut self, previous_input: Time, now: Time) {
        if now > previous_input + MAX_SURVIVOR_LAG {
            self.last_pause = previous_input..now;
        }
    }

    /// Returns how long ago each of `peers` was last known to be running.
    pub fn get_response_ages(&self, now: Time, peers: &Members) -> Vec<Option<Duration>> {
        peers
            .iter()
            .map(|peer| Some(now - self.contacts.get(peer)?.last_response?))
            .collect()
    }
}

/// A survivor's question to the other peers of the lost replicas.
pub(super) struct ContactQuery {
    pub lost_members: Members,
    pub deadline: Time,
    start_time: Time,
    /// For each lost member, the latest time at which it answered another node.
    last_responses: Vec<Option<Time>>,
}

impl ContactQuery {
    pub fn new(now: Time, lost_members: Members) -> Self {
        Self {
            deadline: now + CONTACT_QUERY_TIMEOUT,
            start_time: now,
            last_responses: vec![None; lost_members.len()],
            lost_members,
        }
    }

    /// Returns the live incarnations that share a copyset with a lost member.
    pub fn find_observers(&self, map: &ClusterMap) -> BTreeSet<Incarnation> {
        let is_lost = |member: &Incarnation| {
            self.lost_members
                .iter()
                .any(|lost| lost.node == member.node)
        };
        let copysets = map
            .get_copysets()
            .iter()
            .map(|copyset| &copyset.current.members);
        copysets
            .filter(|members| members.iter().any(is_lost))
            .flatten()
            .copied()
            .filter(|member| map.is_live(*member))
            .collect()
    }

    pub fn record_ages(&mut self, ages: &[Option<Duration>]) {
        for (last_response, age) in self.last_responses.iter_mut().zip(ages) {
            *last_response = (*last_response).max(age.map(|age| self.start_time - age));
        }
    }

    /// Returns whether the lost members may have formed a quorum while this node was out of contact.
    pub fn has_found_gap(&self, contacts: &Contacts) -> bool {
        // A poll of either member finds everything that was saved on both.
        let polls = self
            .lost_members
            .iter()
            .filter_map(|member| contacts.contacts.get(member)?.last_complete_poll);
        let last_poll = polls.max();
        let last_quorum = self.last_responses.iter().copied().min().flatten();
        let Some(last_poll) = last_poll else {
            return last_quorum.is_some();
        };
        let contact_end = last_poll + MAX_SURVIVOR_LAG;
        let pause = &contacts.last_pause;
        last_quorum > Some(contact_end) || (pause.start <= contact_end && pause.end > contact_end)
    }
}
