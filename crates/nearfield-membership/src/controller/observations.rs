//! What the leader has heard from each node. It decides when to act, never whether that is safe.

use std::time::Duration;

use nearfield_wire::Time;

use crate::{ClusterMap, Heartbeat, Incarnation, LifecycleState, NodeId};

/// A node, or the controller quorum, that has been silent for this long is unresponsive.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
struct NodeObservation {
    /// The generation that every field but `last_working_at` describes.
    generation: u32,
    last_heartbeat_at: Option<Time>,
    /// When the incarnation last reported a valid lease, or else when the leader first saw it.
    last_lease_at: Time,
    intent: LifecycleState,
    is_copy_stalled: bool,
    has_runs: bool,
    /// When the draining incarnation finished its work.
    idle_since: Option<Time>,
    /// When any incarnation of the node last reported a valid lease.
    last_working_at: Time,
}

#[derive(Clone, Debug)]
pub(super) struct Observations {
    /// Silence before this time may have been the leader's own, so it does not count.
    observing_since: Time,
    last_quorum_at: Time,
    last_heartbeat_at: Time,
    nodes: Vec<NodeObservation>,
}

impl Observations {
    pub fn new(now: Time) -> Self {
        Self {
            observing_since: now,
            last_quorum_at: now,
            last_heartbeat_at: now,
            nodes: Vec::new(),
        }
    }

    /// Returns whether the heartbeat has news that the planner should act on at once.
    pub fn record_heartbeat(&mut self, now: Time, heartbeat: &Heartbeat) -> bool {
        self.discount_own_silence(now);
        self.last_heartbeat_at = now;
        let was_responsive = self.is_responsive(now, heartbeat.request.holder);
        let node = self.observe_incarnation(now, heartbeat.request.holder);
        node.last_heartbeat_at = Some(now);
        node.is_copy_stalled = heartbeat.is_copy_stalled;
        node.has_runs = heartbeat.has_runs;
        if heartbeat.has_lease {
            node.last_lease_at = now;
            node.last_working_at = now;
        }
        let is_newly_idle = heartbeat.intent != LifecycleState::Serve
            && !heartbeat.has_work
            && node.idle_since.is_none();
        if is_newly_idle {
            node.idle_since = Some(now);
        }
        let has_new_intent = heartbeat.intent > node.intent;
        node.intent = node.intent.max(heartbeat.intent);
        has_new_intent || is_newly_idle || !was_responsive
    }

    pub fn record_quorum(&mut self, now: Time) {
        self.discount_own_silence(now);
        self.last_quorum_at = now;
    }

    /// Prepares for a planning pass over `map`.
    pub fn refresh(&mut self, now: Time, map: &ClusterMap) {
        self.discount_own_silence(now);
        for node in map.get_nodes() {
            self.observe_incarnation(now, node.get_latest_incarnation());
        }
    }

    pub fn is_responsive(&self, now: Time, incarnation: Incarnation) -> bool {
        let last_heartbeat_at = self
            .get_observation(incarnation)
            .and_then(|node| node.last_heartbeat_at);
        last_heartbeat_at.is_some_and(|received_at| now < received_at + RESPONSE_TIMEOUT)
    }

    /// Returns whether `incarnation` has had the time to send a heartbeat, and has sent none.
    pub fn is_overdue(&self, now: Time, incarnation: Incarnation) -> bool {
        self.get_observation(incarnation).is_some_and(|node| {
            now >= node.last_heartbeat_at.unwrap_or(node.last_lease_at) + RESPONSE_TIMEOUT
        })
    }

    pub fn get_intent(&self, incarnation: Incarnation) -> LifecycleState {
        self.get_observation(incarnation)
            .map_or(LifecycleState::Serve, |node| node.intent)
    }

    /// Returns whether the disk of `incarnation` is too full or too slow to complete a reconfiguration.
    pub fn is_copy_stalled(&self, incarnation: Incarnation) -> bool {
        self.get_observation(incarnation)
            .is_some_and(|node| node.is_copy_stalled)
    }

    pub fn has_runs(&self, incarnation: Incarnation) -> bool {
        self.get_observation(incarnation)
            .is_some_and(|node| node.has_runs)
    }

    /// Returns for how long `incarnation` has waited to exit, or `None` while it serves or has work.
    pub fn get_exit_delay(&self, now: Time, incarnation: Incarnation) -> Option<Duration> {
        Some(now - self.get_observation(incarnation)?.idle_since?)
    }

    /// Returns how long ago `incarnation` last reported a valid lease.
    pub fn get_silence(&self, now: Time, incarnation: Incarnation) -> Duration {
        now - self
            .get_observation(incarnation)
            .map_or(now, |node| node.last_lease_at)
            .max(self.observing_since)
    }

    /// Returns how long ago any incarnation of node `id` last reported a valid lease.
    pub fn get_downtime(&self, now: Time, id: NodeId) -> Duration {
        now - self
            .nodes
            .get(id.to_index())
            .map_or(now, |node| node.last_working_at)
            .max(self.observing_since)
    }

    /// Restarts the timers of a leader that was paused or cut off from its quorum or from every
    /// node. It would otherwise evict the whole cluster.
    fn discount_own_silence(&mut self, now: Time) {
        if now >= self.last_quorum_at.min(self.last_heartbeat_at) + RESPONSE_TIMEOUT {
            self.observing_since = now;
        }
    }

    fn get_observation(&self, incarnation: Incarnation) -> Option<&NodeObservation> {
        self.nodes
            .get(incarnation.node.to_index())
            .filter(|node| node.generation == incarnation.generation)
    }

    fn observe_incarnation(&mut self, now: Time, incarnation: Incarnation) -> &mut NodeObservation {
        let index = incarnation.node.to_index();
        if index >= self.nodes.len() {
            self.nodes.resize(
                index + 1,
                NodeObservation {
                    last_working_at: now,
                    ..NodeObservation::default()
                },
            );
        }
        let node = &mut self.nodes[index];
        if node.generation != incarnation.generation {
            *node = NodeObservation {
                generation: incarnation.generation,
                last_lease_at: now,
                last_working_at: node.last_working_at,
                ..NodeObservation::default()
            };
        }
        node
    }
}
