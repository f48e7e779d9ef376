//! A compute node's side of membership: it registers an incarnation, follows the map, renews the
//! lease, acts as a witness and reports reconfiguration steps.

mod age;
mod draining_witnesses;
mod follower;
mod heartbeat;

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use nearfield_wire::Time;

pub use self::age::AgeBounds;
use self::age::AgeTracker;
use crate::lease::{Holder, Witness};
use crate::map::*;
use crate::message::*;

#[derive(Clone, Debug)]
pub struct AgentConfig {
    pub descriptor: NodeDescriptor,
    /// The names of the controllers. The driver keeps a connection to each, and to each of
    /// [`Agent::get_published_controllers`].
    pub controllers: Vec<String>,
    pub launch: Launch,
    /// The node's locks from earlier boots of this host.
    pub dead_host_locks: Vec<HostLockId>,
    /// The label from the last [`AgentAction::Registered`], or `None` for an empty disk.
    pub disk_label: Option<DiskLabel>,
    /// The disk has no label, but the outcomes of a corrupt store.
    pub is_salvaged: bool,
    /// The disk's last incarnation, if it has stored that it exits after a drain.
    pub left_generation: Option<u32>,
    /// What the disk has stored of the age counter.
    pub stored_age: Option<AgeReport>,
    /// The last map that the node stored. The driver stores each one before it acts on it.
    pub stored_map: Option<Arc<ClusterMap>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExitReason {
    /// The controllers have evicted this incarnation. The node restarts.
    Evicted,
    /// The drain is complete.
    Left,
    /// The controllers refused the registration, and would refuse it again.
    Refused(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AgentAction {
    /// Send `message` to the node named `to`, or drop it if there is no connection.
    Send {
        to: String,
        message: ControlMessage,
    },
    /// Keep a connection to a witness.
    Connect {
        name: String,
        address: String,
    },
    /// The map is available from now on. Store `disk_label` before the replica writes anything.
    Registered {
        incarnation: Incarnation,
        disk_label: DiskLabel,
    },
    MapChanged,
    /// No more shards will move away. Call [`Agent::leave`] once the node holds no claim.
    Drained,
    /// Takes back a `Drained` that only the controllers' silence has caused. The leader still counts on this replica.
    DrainResumed,
    Exit(ExitReason),
}

#[derive(Clone, Debug)]
pub struct Agent {
    config: AgentConfig,
    /// Set by the registration.
    membership: Option<(Incarnation, Arc<ClusterMap>)>,
    first_map_version: u64,
    outcome_position: Option<MapPosition>,
    needs_snapshot: bool,
    map_problem: Option<String>,
    published_controllers: ControllerSet,
    connected_controllers: BTreeSet<String>,
    lease: Holder,
    age: AgeTracker,
    witness: Witness,
    intent: LifecycleState,
    has_work: bool,
    has_runs: bool,
    draining_witnesses: BTreeSet<Incarnation>,
    /// Until this time, a holder may need this draining node as a witness.
    needed_until: Time,
    is_copy_stalled: bool,
    is_drained: bool,
    has_exited: bool,
    /// The index of the controller that last acted as the leader, unless it has missed a heartbeat.
    leader_index: Option<usize>,
    /// A controller has connected since the last heartbeat, so the next one goes to all of them.
    has_new_controller: bool,
    /// The send time of the first heartbeat that no controller has answered.
    unanswered_since: Option<Time>,
    last_heartbeat_at: Time,
    next_heartbeat_at: Time,
    steps: BTreeSet<Step>,
    unsent_steps: Vec<Step>,
    proposals: Vec<VersionProposal>,
    rollout_reports: Vec<RolloutReport>,
    actions: VecDeque<AgentAction>,
}

impl Agent {
    pub fn new(config: AgentConfig, now: Time) -> Self {
        let stored_controllers = config
            .stored_map
            .as_ref()
            .map(|map| map.get_controllers().clone());
        let mut agent = Self {
            config,
            membership: None,
            first_map_version: 0,
            outcome_position: None,
            needs_snapshot: false,
            map_problem: None,
            published_controllers: ControllerSet::default(),
            connected_controllers: BTreeSet::new(),
            lease: Holder::default(),
            age: AgeTracker::new(now),
            witness: Witness::default(),
            intent: LifecycleState::Serve,
            has_work: false,
            has_runs: false,
            draining_witnesses: BTreeSet::new(),
            needed_until: now,
            is_copy_stalled: false,
            is_drained: false,
            has_exited: false,
            leader_index: None,
            has_new_controller: false,
            unanswered_since: None,
            last_heartbeat_at: now,
            next_heartbeat_at: now,
            steps: BTreeSet::new(),
            unsent_steps: Vec::new(),
            proposals: Vec::new(),
            rollout_reports: Vec::new(),
            actions: VecDeque::new(),
        };
        agent.adopt_controllers(stored_controllers.unwrap_or_default());
        agent
    }

    /// Returns the newest controllers that the node has heard of.
    pub fn get_published_controllers(&self) -> &ControllerSet {
        &self.published_controllers
    }

    pub fn is_connected_to_controller(&self, name: &str) -> bool {
        self.connected_controllers.contains(name)
    }

    fn adopt_controllers(&mut self, controllers: ControllerSet) {
        if controllers.since_version > self.published_controllers.since_version {
            for name in controllers.addresses.keys() {
                if self.find_controller(name).is_none() {
                    self.config.controllers.push(name.clone());
                }
            }
            self.published_controllers = controllers;
        }
    }

    pub fn get_incarnation(&self) -> Option<Incarnation> {
        self.membership
            .as_ref()
            .map(|(incarnation, _)| *incarnation)
    }

    pub fn get_map(&self) -> Option<&Arc<ClusterMap>> {
        self.membership.as_ref().map(|(_, map)| map)
    }

    /// Returns `None` before the registration. The committed value is of the epoch of the node's map.
    pub fn get_age_bounds(&self) -> Option<AgeBounds> {
        self.age.estimate_bounds(self.last_heartbeat_at)
    }

    /// Returns why the leading controller does not answer, if it has said so.
    pub fn get_map_problem(&self) -> Option<&str> {
        self.map_problem.as_deref()
    }

    /// Returns the node's map, or before its registration the stored one.
    fn get_latest_map(&self) -> Option<&Arc<ClusterMap>> {
        self.get_map().or(self.config.stored_map.as_ref())
    }

    /// Records a `position` that bounds the map versions of the disk's outcomes. The driver passes the
    /// stored one before the first timeout.
    pub fn record_outcome_position(&mut self, position: Option<MapPosition>) {
        self.outcome_position = position.or(self.outcome_position);
    }

    /// Returns that position until the node's map has reached its version.
    fn get_outcome_position(&self) -> Option<MapPosition> {
        let map_version = self.get_latest_map()?.get_version();
        (self.outcome_position).filter(|position| position.version > map_version)
    }

    /// Returns the time by which the node's runs must have ended. It never decreases.
    pub fn get_lease_expiry(&self) -> Option<Time> {
        self.lease.get_expiry()
    }

    /// Returns when the node must kill its claims' workers, and send nothing more for those claims.
    pub fn get_stop_time(&self) -> Time {
        self.lease.get_stop_time()
    }

    /// Returns when a kernel timer must kill the process, which has that state at `now`.
    pub fn get_kill_time(&self, now: Time, holds_claims: bool, has_runs: bool) -> Option<Time> {
        self.lease.get_kill_time(now, holds_claims, has_runs)
    }

    /// Returns whether the node may send a new claim: it is not draining, at least half of its
    /// lease is left, and that lease does not depend on draining witnesses.
    pub fn may_claim(&self, now: Time) -> bool {
        now < self.get_claim_deadline()
    }

    /// Returns the time at which [`may_claim`](Self::may_claim) turns false without a renewal.
    pub fn get_claim_deadline(&self) -> Time {
        if self.intent == LifecycleState::Serve
            && !self.has_exited
            && !self.needs_draining_witnesses()
        {
            self.lease.get_claim_deadline()
        } else {
            Time::ZERO
        }
    }

    pub fn is_draining(&self) -> bool {
        self.intent != LifecycleState::Serve
    }

    /// Stops claiming, and asks the controllers when the node may exit for a restart.
    pub fn start_drain(&mut self, now: Time) {
        self.intent = self.intent.max(LifecycleState::Drain);
        self.wait_for_holders(now);
        match self.membership {
            Some(_) => self.next_heartbeat_at = now,
            None => self.exit(ExitReason::Left),
        }
    }

    /// Records whether the node has executions or transfers, which a drain must finish.
    pub fn set_has_work(&mut self, has_work: bool) {
        if mem::replace(&mut self.has_work, has_work) && !has_work && self.is_draining() {
            self.next_heartbeat_at = self.last_heartbeat_at;
        }
    }

    /// Records whether the node has executions, which the end of its lease would kill.
    pub fn set_has_runs(&mut self, has_runs: bool) {
        self.has_runs = has_runs;
    }

    /// Records whether the node's disk is too full or too slow to receive shards.
    pub fn set_copy_stalled(&mut self, is_copy_stalled: bool) {
        self.is_copy_stalled = is_copy_stalled;
    }

    /// Asks the controllers to declare this incarnation dead. The node must hold no claim.
    pub fn leave(&mut self) {
        if mem::replace(&mut self.intent, LifecycleState::Leave) != LifecycleState::Leave {
            self.next_heartbeat_at = self.last_heartbeat_at;
        }
    }

    /// Reports `step` until its reconfiguration is no longer pending.
    pub fn report_step(&mut self, step: Step) {
        if self.steps.insert(step) {
            self.unsent_steps.push(step);
        }
    }

    /// Tells the leader that the disk has synced `counter`, unless it has done so.
    pub fn report_synced_age(&mut self, counter: Option<AgeCounter>) {
        if mem::replace(&mut self.age.synced, counter) != counter
            && let Some((reporter, counter)) = self.get_incarnation().zip(counter)
        {
            self.send_to_leader(ControlMessage::AgeSynced { reporter, counter });
        }
    }

    /// Sets the function versions that this node asks the controllers to pin.
    pub fn set_proposals(&mut self, proposals: Vec<VersionProposal>) {
        if self.proposals != proposals {
            self.proposals = proposals.clone();
            self.send_to_leader(ControlMessage::Proposals(proposals));
        }
    }

    /// Sets this node's progress with the running rollouts.
    pub fn set_rollout_reports(&mut self, reports: Vec<RolloutReport>) {
        if self.rollout_reports != reports {
            self.rollout_reports = reports;
            self.send_rollout_reports();
        }
    }

    fn send_rollout_reports(&mut self) {
        if let Some((reporter, _)) = self.membership
            && !self.rollout_reports.is_empty()
        {
            self.send_to_leader(ControlMessage::RolloutReports {
                reporter,
                reports: self.rollout_reports.clone(),
                first_map_version: self.first_map_version,
            });
        }
    }

    pub fn handle_peer_up(&mut self, now: Time, name: &str) {
        // Every controller checks its map against this node's, so that it is ready to lead.
        if self.find_controller(name).is_some() {
            self.connected_controllers.insert(name.to_owned());
            self.has_new_controller = true;
            self.next_heartbeat_at = now;
        }
    }

    pub fn handle_peer_down(&mut self, _now: Time, name: &str) {
        self.connected_controllers.remove(name);
        if self.find_controller(name) == self.leader_index {
            self.leader_index = None;
        }
    }

    pub fn handle_message(&mut self, now: Time, from: &str, message: ControlMessage) {
        match message {
            _ if self.has_exited => {}
            ControlMessage::WitnessRequest(request) => {
                self.handle_witness_request(now, from, request)
            }
            ControlMessage::WitnessRenewal { request, witness } => {
                self.handle_witness_renewal(now, from, request, witness);
            }
            ControlMessage::WitnessDraining(witness) => {
                self.handle_draining_witness(now, from, witness)
            }
            ControlMessage::WitnessNeeded => self.wait_for_holders(now),
            message => {
                if let Some(controller_index) = self.find_controller(from) {
                    self.handle_controller_message(now, controller_index, message);
                }
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if !self.has_exited && now >= self.next_heartbeat_at {
            self.send_heartbeat(now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        (!self.has_exited).then_some(self.next_heartbeat_at)
    }

    pub fn poll_action(&mut self) -> Option<AgentAction> {
        // Steps wait for the other actions, so that those of one map change share a message.
        if self.actions.is_empty() && !self.unsent_steps.is_empty() {
            let reporter = self.get_incarnation()?;
            let steps = mem::take(&mut self.unsent_steps);
            self.send_to_leader(ControlMessage::Steps { reporter, steps });
        }
        self.actions.pop_front()
    }

    fn handle_controller_message(
        &mut self,
        now: Time,
        controller_index: usize,
        message: ControlMessage,
    ) {
        match message {
            ControlMessage::LeaderElected => {
                self.unanswered_since = None;
                self.next_heartbeat_at = now;
            }
            ControlMessage::Snapshot(map) => self.handle_snapshot(now, map),
            ControlMessage::Delta(delta) => self.handle_delta(now, &delta),
            ControlMessage::Renewal {
                request,
                map_version,
                age_reading,
            } => self.handle_renewal(now, request, map_version, age_reading),
            ControlMessage::Age(counter) => {
                let age = self.get_map().and_then(|map| map.get_age());
                if age.is_some_and(|age| age.epoch == counter.epoch) {
                    self.age.record_commit(now, counter);
                }
                return;
            }
            ControlMessage::Evicted(incarnation) if Some(incarnation) == self.get_incarnation() => {
                self.handle_eviction();
            }
            ControlMessage::Refused { launch, reason }
                if launch == self.config.launch && self.membership.is_none() =>
            {
                self.exit(ExitReason::Refused(reason));
            }
            ControlMessage::MapProblem(problem) => return self.map_problem = Some(problem),
            ControlMessage::Controllers(controllers) => return self.adopt_controllers(controllers),
            ControlMessage::RequestPosition => {
                self.has_new_controller = true;
                return self.next_heartbeat_at = now;
            }
            ControlMessage::RequestMap => {
                return self.actions.push_back(AgentAction::Send {
                    to: self.config.controllers[controller_index].clone(),
                    message: ControlMessage::MapReport(MapReport {
                        incarnation: self.get_incarnation(),
                        map: self.get_latest_map().cloned(),
                        outcome_position: self.get_outcome_position(),
                    }),
                });
            }
            _ => return,
        }
        self.map_problem = None;
        self.leader_index = Some(controller_index);
    }

    fn find_controller(&self, name: &str) -> Option<usize> {
        self.config
            .controllers
            .iter()
            .position(|controller| controller == name)
    }

    /// Sends `message` to the leader, or to every controller if the leader is unknown.
    fn send_to_leader(&mut self, message: ControlMessage) {
        for (index, name) in self.config.controllers.iter().enumerate() {
            if self
                .leader_index
                .is_none_or(|leader_index| leader_index == index)
            {
                self.actions.push_back(AgentAction::Send {
                    to: name.clone(),
                    message: message.clone(),
                });
            }
        }
    }

    /// Returns whether this node is being removed and is not yet dead in the map.
    fn is_being_removed(&self) -> bool {
        self.membership.as_ref().is_some_and(|(incarnation, map)| {
            map.get_record(*incarnation).is_some()
                && map[incarnation.node].state == NodeState::Removed
        })
    }

    /// A node that is being removed restarts, to hand over its shards and prove this incarnation dead.
    fn handle_eviction(&mut self) {
        self.exit(if self.is_draining() && !self.is_being_removed() {
            ExitReason::Left
        } else {
            ExitReason::Evicted
        });
    }

    fn finish_drain(&mut self) {
        if !mem::replace(&mut self.is_drained, true) {
            self.actions.push_back(AgentAction::Drained);
        }
    }

    /// Must be called when a controller has answered.
    fn resume_drain(&mut self) {
        if self.is_drained
            && self.intent == LifecycleState::Drain
            && let Some((incarnation, map)) = &self.membership
            && (map.get_record(*incarnation))
                .is_some_and(|record| record.liveness != Liveness::Drained)
        {
            self.is_drained = false;
            self.actions.push_back(AgentAction::DrainResumed);
        }
    }

    fn exit(&mut self, reason: ExitReason) {
        if !mem::replace(&mut self.has_exited, true) {
            self.actions.push_back(AgentAction::Exit(reason));
        }
    }
}

/// Returns the newest witness set of `holder`.
fn get_witnesses(map: &ClusterMap, holder: Incarnation) -> &[Incarnation] {
    map.get_record(holder)
        .and_then(|record| record.witness_sets.last())
        .map_or(&[], |set| &set.members)
}
