//! Reads the peers' wall clocks, adds the controllers', and gives the replica the
//! [cluster time](crate::cluster_time).

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::{NodeId, NodeState, TimeReport};
use nearfield_wire::Time;

use super::Engine;
use crate::limits::{EXPIRY_MARGIN, MIN_CLOCK_STEP};
use crate::message::{ClockMessage, Message};
use crate::outcome::ProvisionalDate;
use crate::{ClockReadings, Storage, TimeBounds};

#[derive(Default)]
pub(super) struct Clocks {
    /// The latest reading of each node's wall clock, this node's included, with its arrival time.
    /// The monotonic clock advances it, so a node that is cut off or stopped keeps its vote.
    readings: BTreeMap<NodeId, (Time, TimeBounds)>,
    /// Likewise for the controllers, by name.
    controller_readings: BTreeMap<String, (Time, TimeBounds)>,
    /// Each node's holdover time: the last time on which the wall clocks that it knew agreed,
    /// advanced by its monotonic clock. A step of a wall clock does not move it.
    holdover_times: BTreeMap<NodeId, (Time, TimeBounds)>,
    /// The process's start, and a time that its disk shows to have passed by then.
    stored_time: Option<(Time, Duration)>,
    /// While the time was open, this host's date that was furthest behind the monotonic clock, with its instant.
    slowest_date: Option<(Time, Duration)>,
    /// The map version at which `slowest_date` was first set.
    lag_start_version: Option<u64>,
    /// The controllers' addresses in the cluster file, by name.
    configured_controllers: BTreeMap<String, String>,
    last_queried: Option<NodeId>,
    has_warned: bool,
    has_second_clock: bool,
}

impl Clocks {
    fn read_slowest_date(&self, now: Time) -> Option<Duration> {
        let (time, date) = self.slowest_date?;
        Some(date.saturating_add(now - time))
    }

    /// Returns how far this host's dates were behind, given the cluster time `bounds` at `now`.
    fn compute_lag_seconds(&self, now: Time, bounds: TimeBounds) -> u64 {
        self.read_slowest_date(now).map_or(0, |date| {
            let lag = bounds.latest.saturating_sub(date);
            lag.as_secs() + u64::from(lag.subsec_nanos() > 0)
        })
    }

    fn read_clock(&self, now: Time, node: NodeId) -> Option<TimeBounds> {
        let (time, bounds) = self.readings.get(&node)?;
        Some(bounds.advance_by(now - *time))
    }

    fn read_holdover_time(&self, now: Time, node: NodeId) -> Option<TimeBounds> {
        let (time, bounds) = self.holdover_times.get(&node)?;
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

    /// Returns the cluster time at `now`, unless the clocks that this node knows leave it open.
    pub fn get_cluster_time(&self, now: Time) -> Option<TimeBounds> {
        let lifetimes = &self.acceptor.replica.lifetimes;
        let bounds = lifetimes.get_time_bounds()?.advance_by(now - lifetimes.now);
        (self.clocks.has_second_clock && bounds.is_precise()).then_some(bounds)
    }

    /// Returns the second of the cluster time up to which this node has applied expiries, or 0.
    pub fn get_latest_expiry(&self) -> u64 {
        self.acceptor.replica.get_latest_expiry()
    }

    /// Returns what the leader needs to date the outcomes with provisional dates.
    pub fn create_time_report(&self, now: Time) -> TimeReport {
        match self.get_cluster_time(now) {
            Some(bounds) => TimeReport::Known {
                unix_seconds: bounds.latest.as_secs(),
                lag_seconds: self.clocks.compute_lag_seconds(now, bounds),
                provisional_outcomes: self.acceptor.replica.get_provisional_outcomes().cloned(),
                lag_start_version: self.clocks.lag_start_version.unwrap_or(0),
            },

            None => TimeReport::Unknown,
        }
    }

    pub(super) fn handle_clock_message(&mut self, sender: NodeId, message: ClockMessage) {
        let (now, local) = (self.shared.now, self.shared.topology.local.node);
        match message {
            ClockMessage::Query(query_time) => {
                let Some(clock) = self.clocks.read_clock(now, local) else {
                    return;
                };
                let holdover_time = self.clocks.read_holdover_time(now, local);
                let reply = ClockMessage::Reading(query_time, clock.earliest, holdover_time);
                self.send_clock_message(sender, reply);
                // The sender ignored this node's query if its map did not have this node yet.
                if !self.clocks.readings.contains_key(&sender) {
                    self.query_clock(sender);
                }
            }
            ClockMessage::Reading(query_time, unix_time, holdover_time) => {
                if let Some(round_trip) = (now - Time::ZERO).checked_sub(query_time) {
                    if let Some(mut bounds) = holdover_time {
                        bounds.latest = bounds.latest.saturating_add(round_trip);
                        self.clocks.holdover_times.insert(sender, (now, bounds));
                        // A node that has started while the wall clocks disagree has none.
                        self.clocks
                            .holdover_times
                            .entry(local)
                            .or_insert((now, bounds));
                    }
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
        let mut holdover_times = ClockReadings::new(local_clock.earliest);

        for node in topology.map.get_nodes() {
            if node.state == NodeState::Member || node.id == topology.local.node {
                readings.add_node(&node.address, self.clocks.read_clock(now, node.id));
                holdover_times
                    .add_node(&node.address, self.clocks.read_holdover_time(now, node.id));
            }
        }
        let controllers = match &topology.map.get_controllers().addresses {
            published if published.is_empty() => &self.clocks.configured_controllers,
            published => published,
        };
        for (name, address) in controllers {
            holdover_times.add_node(address, None);
            if let Some((time, clock)) = self.clocks.controller_readings.get(name) {
                readings.add_node(address, Some(clock.advance_by(now - *time)));
            }
        }
        let agreed_bounds = readings.compute_agreed_bounds();
        if let Some(bounds) = agreed_bounds {
            self.clocks
                .holdover_times
                .insert(topology.local.node, (now, bounds));
        }
        // A drifting clock takes its host's holdover time along, so those must agree too.
        let mut bounds = agreed_bounds
            .or_else(|| holdover_times.compute_agreed_bounds())
            .or_else(|| readings.compute_bounds())
            .unwrap_or(local_clock);
        self.clocks.has_second_clock = readings.has_second_clock();
        let stored_time = self.acceptor.replica.get_stored_time();
        let (start, stored_time) = *self.clocks.stored_time.get_or_insert((now, stored_time));
        let min_date = stored_time.saturating_add(now - start);
        let (provisional_date, own_date) = if !readings.has_second_clock() {
            bounds.latest = bounds.latest.max(min_date);
            (
                Some(ProvisionalDate::Unconfirmed(topology.local)),
                Some(bounds.latest),
            )
        } else if bounds.is_precise() {
            (None, None)
        } else {
            let earlier_time = readings.compute_earlier_time().unwrap_or(bounds.latest);
            let difference = bounds.latest.saturating_sub(earlier_time.max(min_date));
            let difference_seconds = difference.as_secs().try_into().unwrap_or(u32::MAX);
            (
                Some(ProvisionalDate::Disputed { difference_seconds }),
                Some(local_clock.latest.max(min_date)),
            )
        };
        if let Some(date) = own_date {
            let slowest_date = self.clocks.read_slowest_date(now).unwrap_or(Duration::MAX);
            self.clocks.slowest_date = Some((now, slowest_date.min(date)));
            (self.clocks.lag_start_version).get_or_insert(topology.map.get_version());
        }
        (self.acceptor.replica.lifetimes).set_cluster_time(now, bounds, provisional_date);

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
        if self.shared.links.find_face(node).is_some() {
            self.shared.links.send(node, Message::Clock(message));
        }
    }
}
