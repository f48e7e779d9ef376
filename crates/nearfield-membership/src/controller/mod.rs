//! The controller: a state machine on top of an abstract replicated log.
//!
//! The replicated state is the [`ClusterMap`] and nothing else. The leader keeps soft state, which
//! heartbeats rebuild, computes the next map from it, and proposes the difference. One proposal is
//! in flight at a time, so changes batch by themselves under load.

mod age_clock;
mod balancer;
mod command;
mod cutoffs;
mod drain;
mod endpoint;
mod functions;
mod incarnations;
mod leader;
mod map_recovery;
mod members;
mod observations;
mod operation;
#[cfg(feature = "simulation")]
mod planner;
mod precondition;
mod proposals;
mod protocol_versions;
mod reconfiguration;
mod recovery;
mod registrations;
mod rollouts;
mod verification;
pub(crate) mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::Time;

use self::age_clock::AgeReports;
pub use self::command::Command;
pub use self::endpoint::{ControllerEndpoint, ReplicatedLog};
pub use self::functions::FunctionChange;
use self::leader::{Leader, PeerReports};
use self::map_recovery::MapRecovery;
pub use self::map_recovery::{RecoveryError, RecoveryOptions};
pub use self::operation::{Operation, OperationError};
#[cfg(feature = "simulation")]
pub use self::planner::Planner;
pub use self::precondition::{Precondition, Traffic};
use self::protocol_versions::ProtocolVersions;
pub use self::rollouts::describe_retention_refusal;
pub use self::verification::MapProblem;
use self::verification::{Verdict, Verification, describe_fork};
use crate::rules::Rule;
use crate::{
    BranchId, ClusterMap, ControlMessage, ControlSettings, ControllerSet, Incarnation, NodeId,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ControllerAction {
    /// Send `message` to the compute node named `to`, or drop it if there is no connection.
    Send { to: String, message: ControlMessage },
    /// Append the command to the log. A lost proposal is made again.
    Propose(Command),
    /// Perform a linearizable read: check with a quorum that this controller still leads, and apply
    /// every entry committed before that. Then call [`Controller::handle_quorum_confirmed`] with
    /// this identifier. A failure needs no call.
    ConfirmQuorum(u64),
}

#[derive(Clone, Debug, Default)]
struct Actions(VecDeque<ControllerAction>);

impl Actions {
    fn send(&mut self, to: &str, message: ControlMessage) {
        self.0.push_back(ControllerAction::Send {
            to: to.to_owned(),
            message,
        });
    }
}

#[derive(Clone, Debug)]
pub struct Controller {
    settings: ControlSettings,
    map: Option<Arc<ClusterMap>>,
    leader: Option<Leader>,
    /// The branch of the latest term that this process has led.
    branch: BranchId,
    verification: Verification,
    recovery: MapRecovery,
    age_reports: AgeReports,
    protocol_versions: ProtocolVersions,
    /// The names of the connected compute nodes.
    peers: BTreeSet<String>,
    actions: Actions,
}

impl Controller {
    /// Creates a follower with an empty log. `seed` must be random, and differ for each start.
    pub fn new(settings: ControlSettings, seed: u64) -> Self {
        Self {
            settings,
            map: None,
            leader: None,
            branch: BranchId(seed),
            verification: Verification::default(),
            recovery: MapRecovery::default(),
            age_reports: AgeReports::default(),
            protocol_versions: ProtocolVersions::default(),
            peers: BTreeSet::new(),
            actions: Actions::default(),
        }
    }

    /// Returns the committed map, or `None` before bootstrap.
    pub fn get_map(&self) -> Option<&Arc<ClusterMap>> {
        self.map.as_ref()
    }

    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Starts a new term as the leader, or ends the current one. Call it for every term that this
    /// controller wins, even if it also led the previous one.
    pub fn handle_leadership(&mut self, now: Time, is_leader: bool) {
        self.branch.0 = self.branch.0.wrapping_add(1);
        self.leader = is_leader.then(|| Leader::new(now, self.branch));
        self.announce_leadership();
    }

    /// Reports that this process has just generated `cluster_id`, of which no version can have been
    /// lost. A committed [`Command::Bootstrap`] does not show that: it may come from an old log.
    pub fn record_bootstrap(&mut self, cluster_id: crate::ClusterId) {
        self.verification.created_cluster_id = Some(cluster_id);
    }

    /// Applies the next committed entry of the log.
    pub fn handle_commit(&mut self, now: Time, command: &Command) {
        let previous_map = self.map.clone();
        if !command.apply_to(&mut self.map) {
            return;
        }
        self.announce_controllers(previous_map.as_deref());
        match (
            command,
            &mut self.leader,
            previous_map.as_deref().zip(self.map.as_ref()),
        ) {
            (Command::Update(delta), Some(leader), Some((previous_map, map))) => {
                leader.handle_commit(now, delta, previous_map, map, &mut self.actions);
            }
            (&Command::AdvanceAge { counter, .. }, leader, _) => {
                if let Some(leader) = leader {
                    leader.handle_age_commit(now, counter, &mut self.actions);
                }
            }
            (Command::Recover { .. }, ..) => {
                self.age_reports.discard_first_reports();
                self.handle_leadership(now, self.is_leader());
            }
            _ => self.announce_leadership(),
        }
    }

    /// Replaces the map with a snapshot of the log.
    pub fn handle_snapshot(&mut self, now: Time, map: Option<Arc<ClusterMap>>) {
        let previous_map = std::mem::replace(&mut self.map, map);
        self.announce_controllers(previous_map.as_deref());
        self.handle_leadership(now, self.is_leader());
    }

    /// Completes a [`ControllerAction::ConfirmQuorum`].
    pub fn handle_quorum_confirmed(&mut self, now: Time, id: u64) {
        let problem = self.find_map_problem();
        if let (Some(leader), Some(map)) = (&mut self.leader, &self.map) {
            leader.handle_quorum_confirmed(now, id, map, problem.is_none(), &mut self.actions);
        }
    }

    /// Records the protocol version in the handshake of the compute node or controller `name`.
    pub fn record_protocol_version(&mut self, name: &str, version: u32) {
        (self.protocol_versions.peer_versions).insert(name.to_owned(), version);
    }

    /// Makes this controller act as one of a release with protocol `version`.
    #[cfg(feature = "simulation")]
    pub fn set_own_protocol_version(&mut self, version: u32) {
        self.protocol_versions.own_version = version;
    }

    /// Returns why the peer `name` must not act on the map, if it runs too early a release.
    fn describe_outdated_peer(&self, name: &str) -> Option<String> {
        (self.protocol_versions).describe_outdated_peer(name, self.map.as_ref()?)
    }

    pub fn handle_peer_up(&mut self, _now: Time, name: &str) {
        self.peers.insert(name.to_owned());
        if let Some(controllers) = self.find_new_controllers(None) {
            self.actions
                .send(name, ControlMessage::Controllers(controllers));
        }
    }

    /// Reports a new link to another controller, which may have restarted and lost versions that
    /// this one has never received. What the compute nodes have reported so far then proves nothing.
    pub fn handle_controller_up(&mut self, now: Time) {
        if !(self.leader.as_ref()).is_some_and(|leader| leader.has_recent_quorum(now))
            && Rule::DiscardReportsOnReconnection.is_enforced()
        {
            self.verification = Verification::default();
            self.age_reports.discard_first_reports();
            for name in &self.peers {
                self.actions.send(name, ControlMessage::RequestPosition);
            }
        }
    }

    pub fn handle_peer_down(&mut self, _now: Time, name: &str) {
        self.peers.remove(name);
        self.recovery.handle_peer_down(name);
        if let Some(leader) = &mut self.leader {
            leader.handle_peer_down(name);
        }
    }

    /// Handles a message from the authenticated compute node named `from`.
    pub fn handle_message(&mut self, now: Time, from: &str, message: ControlMessage) {
        if let Some(problem) = self.describe_outdated_peer(from) {
            return self.actions.send(from, ControlMessage::MapProblem(problem));
        }
        let position = match message {
            ControlMessage::MapReport(report) => return self.recovery.handle_report(from, report),
            ControlMessage::Register(ref registration) => {
                self.age_reports
                    .record_report(from, registration.age_report);
                Some(registration.get_disk_position())
            }
            ControlMessage::Heartbeat(ref heartbeat) => {
                self.age_reports.record_report(from, heartbeat.age_report);
                Some(Some(heartbeat.get_disk_position()))
            }
            _ => None,
        };
        if let Some(position) = position {
            let is_from_disk = matches!(message, ControlMessage::Register(_));
            self.verification
                .record_position(from, position, is_from_disk);
        }
        let verdict = match (&self.map, position.flatten()) {
            (Some(map), Some(position)) => self
                .verification
                .judge_position(map, position.select_position(map)),
            _ => Verdict::Accepted,
        };
        let Some(map) = self.map.as_ref().filter(|_| verdict == Verdict::Accepted) else {
            // A follower's map, or that of a leader without a recent quorum, may merely lag.
            let is_current = |leader: &Leader| leader.has_recent_quorum(now) || self.map.is_none();
            if self.leader.as_ref().is_some_and(is_current) {
                let reply = match (verdict, message) {
                    // The node restarts, and then registers.
                    (Verdict::Refused, ControlMessage::Heartbeat(heartbeat)) => {
                        Some(ControlMessage::Evicted(heartbeat.request.holder))
                    }
                    (Verdict::Refused, ControlMessage::Register(registration)) => {
                        Some(ControlMessage::Refused {
                            launch: registration.launch,
                            reason: describe_fork(from),
                        })
                    }
                    _ => (self.find_map_problem())
                        .map(|problem| ControlMessage::MapProblem(problem.to_string())),
                };
                if let Some(reply) = reply {
                    self.actions.send(from, reply);
                }
            }
            return;
        };
        if let ControlMessage::Heartbeat(heartbeat) = &message {
            if heartbeat.map_position.cluster_id != map.get_cluster_id() {
                return;
            }
            // Eviction is irreversible, so even a follower with an old map may report it.
            let holder = heartbeat.request.holder;
            if map.is_named(holder.node, from)
                && holder.generation <= map[holder.node].generation
                && !map.is_live(holder)
            {
                return self.actions.send(from, ControlMessage::Evicted(holder));
            }
        }
        if let Some(leader) = &mut self.leader {
            leader.handle_message(now, from, message, map, &mut self.actions);
        }
    }

    /// Queues an operator's request. A change of leader may lose it, so the caller watches the map
    /// for its effect and submits it again.
    pub fn submit_operation(
        &mut self,
        now: Time,
        operation: Operation,
    ) -> Result<(), OperationError> {
        let (Some(leader), Some(map)) = (&mut self.leader, &self.map) else {
            return Err(OperationError::NotLeader);
        };
        match (self.verification.find_problem(Some(map)), &operation) {
            (None, _)
            | (Some(MapProblem::Unconfirmed { .. }), Operation::Remove { force: true, .. }) => {}
            (Some(problem), _) => return Err(OperationError::MapProblem(problem)),
        }
        operation.validate(map)?;
        leader.submit_operation(now, operation);
        Ok(())
    }

    /// Asks a leader to record the voters' `addresses` in the map. A change of leader may lose it.
    pub fn publish_controllers(&mut self, now: Time, addresses: BTreeMap<String, String>) {
        if let (Some(leader), Some(map)) = (&mut self.leader, &self.map)
            && map.get_controllers().addresses != addresses
        {
            leader.publish_controllers(now, addresses);
        }
    }

    /// Describes what each running rollout waits for, by its identifier. Only a leader knows that.
    pub fn describe_rollouts(&self, now: Time) -> Option<BTreeMap<u64, String>> {
        let (readiness, map) = (self.leader.as_ref()?.get_readiness(), self.map.as_ref()?);
        let descriptions = map.iter_running_rollouts().map(|rollout| {
            let waits = readiness.list_waits(now, map, rollout).unwrap_or_default();
            (rollout.get_id(), waits.join("\n"))
        });
        Some(descriptions.collect())
    }

    /// Lists the silent incarnations that a leader keeps live in the map because they are the majority.
    pub fn list_silent_majority(&self, now: Time) -> Vec<Incarnation> {
        let (Some(leader), Some(map)) = (&self.leader, &self.map) else {
            return Vec::new();
        };
        let live = (map.get_nodes().iter()).filter_map(|node| node.get_live_incarnation());
        let silent = Vec::from_iter(
            (live.clone())
                .filter(|incarnation| leader.get_observations().is_overdue(now, *incarnation)),
        );
        match 2 * silent.len() > live.count() {
            true => silent,
            false => Vec::new(),
        }
    }

    /// Returns how long ago the node `id` last reported a valid lease. It is `None` on a follower, and
    /// while the node is connected and sends heartbeats.
    pub fn get_downtime(&self, now: Time, id: NodeId) -> Option<Duration> {
        let observations = self.leader.as_ref()?.get_observations();
        let node = self.map.as_ref()?.get_node(id)?;
        let is_running = self.peers.contains(&node.name)
            && observations.is_responsive(now, node.get_latest_incarnation());
        (!is_running).then(|| observations.get_downtime(now, id))
    }

    /// Returns why this controller would not act on its map. A follower's map may merely lag.
    pub fn find_map_problem(&self) -> Option<MapProblem> {
        self.verification.find_problem(self.map.as_deref())
    }

    /// Explains, by node name, why a leader refuses each node that has last reported a fork.
    pub fn describe_refused_nodes(&self) -> BTreeMap<String, String> {
        let map = self.map.iter().filter(|_| self.is_leader());
        map.flat_map(|map| self.verification.iter_positions(map, Verdict::Refused))
            .map(|(name, _)| (name.clone(), describe_fork(name)))
            .collect()
    }

    /// Names the live nodes that have not reported their maps to this process. As the leader, it could not
    /// recover their shards after their loss.
    pub fn list_unverified_nodes(&self) -> BTreeSet<String> {
        let nodes = (self.map.iter()).flat_map(|map| {
            map.get_nodes().iter().filter(|node| {
                node.get_live_incarnation().is_some()
                    && self.verification.may_have_newer_map(map, node.id)
            })
        });
        nodes.map(|node| node.name.clone()).collect()
    }

    /// Takes the next step in replacing a lost or stale map with one rebuilt from the compute nodes.
    /// Call it until it succeeds.
    pub fn recover_map(
        &mut self,
        now: Time,
        options: &RecoveryOptions,
    ) -> Result<(), RecoveryError> {
        let leader = self.leader.as_ref().ok_or(RecoveryError::NotLeader)?;
        match (&self.map, self.find_map_problem()) {
            (Some(_), _) if !leader.is_map_current() => return Err(RecoveryError::NotLeader),
            // Any member that has not reported may have a newer map.
            (Some(map), None | Some(MapProblem::Unconfirmed { .. })) => {
                let mut names = self.verification.list_unheard_members(map);
                names.retain(|name| !options.offline_nodes.contains(name));
                return match names.is_empty() {
                    true => Ok(()),
                    false => Err(RecoveryError::AwaitingNodes(names)),
                };
            }
            _ => {}
        }
        self.branch.0 = self.branch.0.wrapping_add(1);
        let (map, forks) = self.recovery.collect_maps(
            now,
            &self.peers,
            options,
            self.branch,
            &mut self.actions,
        )?;
        self.verification.excluded_forks = forks;
        self.actions
            .0
            .push_back(ControllerAction::Propose(Command::Recover {
                replaced: self.map.as_ref().map(|map| map.get_position()),
                map: Arc::new(map),
            }));
        Err(RecoveryError::Uncommitted)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if let (Some(leader), Some(map)) = (&mut self.leader, &self.map) {
            leader.handle_timeout(
                now,
                map,
                &self.settings,
                PeerReports {
                    verification: &self.verification,
                    protocol_versions: &self.protocol_versions,
                    ages: &self.age_reports,
                },
                &mut self.actions,
            );
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.map
            .as_ref()
            .and(self.leader.as_ref())
            .map(Leader::poll_timeout)
    }

    pub fn poll_action(&mut self) -> Option<ControllerAction> {
        self.actions.0.pop_front()
    }

    fn find_new_controllers(&self, previous_map: Option<&ClusterMap>) -> Option<ControllerSet> {
        let controllers = self.map.as_ref()?.get_controllers();
        let previous_version = previous_map.map_or(0, |map| map.get_controllers().since_version);
        (controllers.since_version != previous_version).then(|| controllers.clone())
    }

    fn announce_controllers(&mut self, previous_map: Option<&ClusterMap>) {
        if let Some(controllers) = self.find_new_controllers(previous_map) {
            for name in &self.peers {
                self.actions
                    .send(name, ControlMessage::Controllers(controllers.clone()));
            }
        }
    }

    fn announce_leadership(&mut self) {
        if self.is_leader() && self.map.is_some() {
            for name in &self.peers {
                self.actions.send(name, ControlMessage::LeaderElected);
            }
        }
    }
}
