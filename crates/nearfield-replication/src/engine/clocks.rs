//! Reads the peers' wall clocks, adds the controllers', and gives the replica the
//! [cluster time](crate::cluster_time).

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{NodeId, NodeState};
use nearfield_wire::{Capabilities, Time};

use super::Engine;
use crate::limits::{EXPIRY_MARGIN, MIN_CLOCK_STEP};
use crate::message::{ClockMessage, Message};
use crate::{ClockReadings, Storage, TimeBounds};

#[derive(Default)]
pub(super) struct Clocks {
    /// The latest reading of each node's wall clock, this node's included, with its arrival time.
    /// The monotonic clock advances it, so a node that is cut off or stopped keeps its vote.
    readings: BTreeMap<NodeId, (Time, TimeBounds)>,
    /// Likewise for the controllers, by name.
    controller_readings: BTreeMap<String, (Time, TimeBounds)>,
    /// The controllers' addresses in the cluster file, by name.
    configured_controllers: BTreeMap<String, String>,
    last_queried: Option<NodeId>,
    has_warned: bool,
    /// Outcomes expire by this host's clock alone, because the peers run a release up to 0.5.0.
    expires_by_local_clock: bool,
}

impl Clocks {
    fn read_clock(&self, now: Time, node: NodeId) -> Option<TimeBounds> {
        let (time, bounds) = self.readings.get(&node)?;
        Some(bounds.advance_by(now - *time))
    }
}

impl<S: Storage> Engine<S> {
    /// Sets this node's wall clock, which only retention and the times of outcomes use. Nothing
    /// expires until it is set, and a peer's clock is known too.
    pub fn set_unix_time(&mut self, now: Time, unix_time: Duration) {
        let local = self.shared.topology.local.node;
        let previous = self.clocks.read_clock(now, local);
        if previous.is_none_or(|clock| clock.earliest.abs_diff(unix_time) >= MIN_CLOCK_STEP) {
            self.record_clock(
                now,
                local,
                TimeBounds::from_reading(unix_time, Duration::ZERO),
            );
        }
    }

    /// Sets the `addresses` of the controllers, by name, whose clocks vote until the map lists any.
    /// A new cluster can save outcomes before that.
    pub fn set_configured_controllers(&mut self, now: Time, addresses: BTreeMap<String, String>) {
        self.clocks.configured_controllers = addresses;
        self.update_cluster_time(now);
    }

    /// Records the wall clock of the controller `name` at `now`.
    pub fn set_controller_clock(&mut self, now: Time, name: &str, clock: TimeBounds) {
        (self.clocks.controller_readings).insert(name.into(), (now, clock));
        self.update_cluster_time(now);
    }

    /// Returns the second of the cluster time up to which this node has applied expiries, or 0.
    pub fn get_latest_expiry(&self) -> u64 {
        if self.clocks.expires_by_local_clock {
            return 0;
        }
        self.acceptor.replica.get_latest_expiry()
    }

    pub(super) fn handle_clock_message(&mut self, sender: NodeId, message: ClockMessage) {
        let now = self.shared.now;
        match message {
            ClockMessage::Query(query_time) => {
                let Some(clock) = self.clocks.read_clock(now, self.shared.topology.local.node)
                else {
                    return;
                };
                let reply = ClockMessage::Reading(query_time, clock.earliest);
                self.send_clock_message(sender, reply);
                // The sender ignored this node's query if its map did not have this node yet.
                if !self.clocks.readings.contains_key(&sender) {
                    self.query_clock(sender);
                }
            }
            ClockMessage::Reading(query_time, unix_time) => {
                if let Some(round_trip) = (now - Time::ZERO).checked_sub(query_time) {
                    self.record_clock(now, sender, TimeBounds::from_reading(unix_time, round_trip));
                }
            }
        }
    }

    pub(super) fn query_clock(&mut self, node: NodeId) {
        self.send_clock_message(node, ClockMessage::Query(self.shared.now - Time::ZERO));
    }

    /// Queries one connected peer, in rotation, so that the cost is the same in any cluster.
    pub(super) fn query_next_clock(&mut self) {
        let (topology, links) = (&self.shared.topology, &self.shared.links);
        let last_queried = self.clocks.last_queried.unwrap_or(topology.local.node);
        let nodes = topology.map.get_nodes();
        let next = (nodes.iter().cycle().skip(last_queried.to_index() + 1))
            .take(nodes.len())
            .find(|node| links.is_responsive(node.id));
        self.clocks.last_queried = next.map(|node| node.id);
        if let Some(node) = self.clocks.last_queried {
            self.query_clock(node);
        }
    }

    pub(super) fn update_cluster_time(&mut self, now: Time) {
        let topology = &self.shared.topology;
        let Some(local_clock) = self.clocks.read_clock(now, topology.local.node) else {
            return;
        };
        let mut readings = ClockReadings::new(local_clock.earliest);
        let mut has_old_peer = false;
        for node in topology.map.get_nodes() {
            if node.state == NodeState::Member || node.id == topology.local.node {
                readings.add_node(&node.address, self.clocks.read_clock(now, node.id));
                has_old_peer |= self.supports_clock_messages(node.id) == Some(false);
            }
        }
        let controllers = match &topology.map.get_controllers().addresses {
            published if published.is_empty() => &self.clocks.configured_controllers,
            published => published,
        };
        for (name, address) in controllers {
            if let Some((time, clock)) = self.clocks.controller_readings.get(name) {
                readings.add_node(address, Some(clock.advance_by(now - *time)));
            }
        }
        let bounds = readings.compute_bounds().unwrap_or(local_clock);
        // The first upgraded node expires outcomes as its peers still do, by its own clock.
        let is_confirmed = readings.has_second_clock() || has_old_peer;
        self.clocks.expires_by_local_clock = has_old_peer && !readings.has_second_clock();
        (self.acceptor.replica.lifetimes).set_cluster_time(now, bounds, is_confirmed);

        let offset = (local_clock.earliest.abs_diff(bounds.earliest))
            .max(local_clock.earliest.abs_diff(bounds.latest));
        let has_warned = std::mem::replace(&mut self.clocks.has_warned, offset > EXPIRY_MARGIN);
        if self.clocks.has_warned && !has_warned {
            tracing::warn!(
                offset_seconds = offset.as_secs(),
                "this node's wall clock differs from other hosts' clocks"
            );
        }
    }

    fn record_clock(&mut self, now: Time, node: NodeId, clock: TimeBounds) {
        self.clocks.readings.insert(node, (now, clock));
        self.update_cluster_time(now);
    }

    fn send_clock_message(&mut self, node: NodeId, message: ClockMessage) {
        if self.supports_clock_messages(node) == Some(true) {
            self.shared.links.send(node, Message::Clock(message));
        }
    }

    /// Returns `None` unless `node` is connected.
    fn supports_clock_messages(&self, node: NodeId) -> Option<bool> {
        let links = &self.shared.links;
        Some(!links.lacks_capability(links.find_face(node)?, Capabilities::CLUSTER_TIME))
    }
}
