//! A model of what Raft guarantees to the controllers, and of nothing more.
//!
//! Only the leader of the latest term commits or confirms, and only while it reaches a majority. A
//! deposed leader believes that it leads until it hears from its successor, its last proposals may
//! or may not commit, and a new leader may learn of its term before it has applied the log.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::{ClusterId, ClusterMap, Command, Function, Recovery, VersionState};
use nearfield_wire::{Role, Time};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Simulation;
use super::lifecycle::to_descriptor;
use crate::controller::LogRequest;
use crate::fault_kind::Trigger;
use crate::host::{ConsensusInput, HostId, Input};
use crate::process::{Process, WITNESS_ZONE};
use crate::scenario::choose_value;
use crate::trace::{describe_delta, trace};

#[derive(Default)]
pub struct Consensus {
    pub leader: Option<HostId>,
    /// The start count of the process that won `term`.
    leader_start_count: u32,
    term: u64,
    log: Vec<Command>,
    /// The state that `log` produces.
    state: Option<Arc<ClusterMap>>,
    /// The result of the latest commit, which the controllers' disks may have lost since.
    map: Option<Arc<ClusterMap>>,
    /// From this time on, the operator runs `bootstrap --recover` whenever the controllers need it.
    recovery_time: Option<Time>,
    /// The leader's requests that await a majority.
    pending_requests: Vec<LogRequest>,
}

impl Consensus {
    /// Returns whether the controllers' disks hold the latest committed map.
    pub fn has_latest_map(&self) -> bool {
        let [state, map] =
            [&self.state, &self.map].map(|map| map.as_ref().map(|map| map.get_position()));
        state == map
    }

    /// Returns the latest committed map.
    pub fn get_map(&self) -> &ClusterMap {
        self.map.as_ref().expect("the cluster is bootstrapped")
    }
}

/// The home of the functions that are not site-scoped, and the only site of most scenarios.
pub const FIRST_SITE: usize = 0;

/// The log of each site, by index. Without an index, it stands for that of [`FIRST_SITE`].
pub struct SiteLogs(Vec<Consensus>);

impl SiteLogs {
    pub fn new(site_count: usize) -> Self {
        Self((0..site_count).map(|_| Consensus::default()).collect())
    }
}

impl Deref for SiteLogs {
    type Target = Consensus;

    fn deref(&self) -> &Consensus {
        &self[FIRST_SITE]
    }
}

impl Index<usize> for SiteLogs {
    type Output = Consensus;

    fn index(&self, site: usize) -> &Consensus {
        &self.0[site]
    }
}

impl IndexMut<usize> for SiteLogs {
    fn index_mut(&mut self, site: usize) -> &mut Consensus {
        &mut self.0[site]
    }
}

/// Only a staged version has no results or jobs, whose keys include the digest.
fn check_digests(previous_functions: &BTreeMap<String, Arc<Function>>, map: &ClusterMap) {
    for (name, function) in previous_functions {
        for previous in (function.versions.iter()).filter(|old| old.state != VersionState::Staged) {
            assert_eq!(
                (map.find_version(name, &previous.version)).map(|version| version.digest),
                Some(previous.digest),
                "P3: version {} of {name} has changed its digest",
                previous.version
            );
        }
    }
}

impl Simulation {
    pub fn bootstrap_map(&mut self, site: usize, members: &[HostId]) {
        let descriptors = members
            .iter()
            .map(|&host| to_descriptor(&self.peers[host]))
            .collect();
        let map = ClusterMap::new(
            ClusterId(self.timeline.rng.random()),
            descriptors,
            self.scenario.control.copyset_width,
        );
        self.commit_command(
            site,
            Command::Bootstrap(map.expect("the topology is valid").into()),
        );
        self.run_election_timer(site);
    }

    pub fn process_consensus_requests(&mut self, host: HostId) {
        let site = self.network.host_sites[host];
        let Some(Process::Controller(process)) = &mut self.hosts[host].process else {
            return;
        };
        let requests = std::mem::take(&mut process.log.requests);
        if !requests.is_empty() && process.log.term == Some(self.consensus[site].term) {
            self.consensus[site].pending_requests.extend(requests);
            let round_trip =
                2.0 * self.scenario.network.max_latency_seconds + self.scenario.max_sync_seconds;
            let delay = self.scenario.extra_commit_delay
                + self.timeline.draw_duration(0.000_1..=round_trip);
            self.schedule_callback(delay, move |simulation| simulation.replicate_log(site));
        }
    }

    pub fn list_site_controllers(&self, site: usize) -> impl Iterator<Item = HostId> {
        (self.list_hosts(Role::Controller))
            .filter(move |host| self.network.host_sites[*host] == site)
    }

    /// Lists the controllers that `host` exchanges messages with, itself included.
    fn list_reachable_controllers(&self, host: HostId) -> impl Iterator<Item = HostId> {
        self.list_site_controllers(self.network.host_sites[host])
            .filter(move |&other| {
                self.hosts[host].is_responsive()
                    && self.hosts[other].is_responsive()
                    && self.network.are_connected(host, other)
            })
    }

    fn has_majority(&self, host: HostId) -> bool {
        let controller_count = self.scenario.topology.controller_count / self.scenario.site_count;
        2 * self.list_reachable_controllers(host).count() > controller_count
    }

    /// A controller on a witness host leaves the leadership to the rooms while it reaches both.
    fn must_resign(&self, leader: HostId) -> bool {
        let zones = (self.list_reachable_controllers(leader)).map(|host| &self.peers[host].zone);
        self.peers[leader].zone == WITNESS_ZONE && BTreeSet::from_iter(zones).len() > 2
    }

    fn find_effective_leader(&self, site: usize) -> Option<HostId> {
        let leader = self.consensus[site].leader?;
        (self.hosts[leader].start_count == self.consensus[site].leader_start_count
            && self.has_majority(leader))
        .then_some(leader)
    }

    fn run_election_timer(&mut self, site: usize) {
        let leader = self.find_effective_leader(site);
        if leader.is_none_or(|leader| self.must_resign(leader)) {
            self.elect_leader(site);
        }
        self.replicate_log(site);
        if self.consensus[site]
            .recovery_time
            .is_some_and(|time| time <= self.timeline.now)
        {
            self.request_map_recovery();
        }
        let delay = self.timeline.draw_duration(0.3..=1.5);
        self.schedule_callback(delay, move |simulation| simulation.run_election_timer(site));
    }

    /// Restores every controller's disk to an earlier state, or empties it. They must all be down.
    pub fn roll_back_log(&mut self, recovery_delay: Duration) {
        let (consensus, rng) = (&mut self.consensus[FIRST_SITE], &mut self.timeline.rng);
        let length = consensus.log.len();
        let version_indexes = Vec::from_iter(
            (0..length)
                .filter(|&index| !matches!(consensus.log[index], Command::AdvanceAge { .. })),
        );
        let count = version_indexes.len();
        let max_lost_count = choose_value(rng, &[2, 10, count, count, 4 * count]);
        let version_count = count.saturating_sub(rng.random_range(0..=max_lost_count));
        // Any of the age counter's entries after the last remaining version are lost too.
        let min_length = (version_count.checked_sub(1)).map_or(0, |last| version_indexes[last] + 1);
        let max_length = version_indexes
            .get(version_count)
            .copied()
            .unwrap_or(length);
        (consensus.log).truncate(rng.random_range(min_length..=max_length));
        consensus.pending_requests.clear();
        consensus.state = None;
        for command in &consensus.log {
            command.apply_to(&mut consensus.state);
        }
        consensus.recovery_time = Some(self.timeline.now + recovery_delay);
        let kept_count = consensus.log.len();
        trace!(self, "fault keeps {kept_count} of {length} log entries");
    }

    fn request_map_recovery(&mut self) {
        // A removal that the map has forgotten is one that the operator has not finished.
        for host in self.faults.removed_hosts.clone() {
            if !self.is_removed(host) {
                self.faults.removed_hosts.remove(&host);
                self.end_outage(host);
            }
        }
        let removed_hosts = self.faults.removed_hosts.iter();
        let offline_nodes = removed_hosts
            .map(|&host| self.peers[host].name.clone())
            .collect();
        if let Some(leader) = self.consensus.leader {
            self.push_input(
                leader,
                Input::Consensus(ConsensusInput::RecoverMap { offline_nodes }),
            );
        }
    }

    pub fn elect_leader(&mut self, site: usize) {
        let candidates = Vec::from_iter(
            self.list_site_controllers(site)
                .filter(|&host| self.has_majority(host)),
        );
        let Some(leader) = candidates.into_iter().choose(&mut self.timeline.rng) else {
            return;
        };
        for request in std::mem::take(&mut self.consensus[site].pending_requests) {
            match request {
                LogRequest::Propose(command) if self.timeline.rng.random() => {
                    self.commit_command(site, command)
                }
                LogRequest::Propose(_) => break,
                _ => {}
            }
        }
        self.consensus[site].term += 1;
        self.consensus[site].leader = Some(leader);
        self.consensus[site].leader_start_count = self.hosts[leader].start_count;
        trace!(
            self,
            "process {} leads term {}", self.peers[leader].name, self.consensus[site].term
        );
        self.push_input(
            leader,
            Input::Consensus(ConsensusInput::Leadership(Some(self.consensus[site].term))),
        );
    }

    fn replicate_log(&mut self, site: usize) {
        let Some(leader) = self.find_effective_leader(site) else {
            return;
        };
        let mut confirmations = Vec::new();
        for request in std::mem::take(&mut self.consensus[site].pending_requests) {
            match request {
                LogRequest::Propose(command) => self.commit_command(site, command),
                LogRequest::ConfirmQuorum(id) => {
                    confirmations.push(ConsensusInput::QuorumConfirmed(id))
                }
            }
        }
        for host in Vec::from_iter(self.list_reachable_controllers(leader)) {
            let Some(Process::Controller(process)) = &mut self.hosts[host].process else {
                continue;
            };
            let start = std::mem::replace(
                &mut process.log.replicated_count,
                self.consensus[site].log.len(),
            );
            let is_deposed = host != leader && process.log.term.is_some();
            let mut inputs = Vec::from_iter(is_deposed.then_some(ConsensusInput::Leadership(None)));
            inputs.extend(
                self.consensus[site].log[start..]
                    .iter()
                    .cloned()
                    .map(ConsensusInput::Commit),
            );
            if host == leader {
                inputs.append(&mut confirmations);
            }
            inputs
                .into_iter()
                .for_each(|input| self.push_input(host, Input::Consensus(input)));
        }
    }

    fn commit_command(&mut self, site: usize, command: Command) {
        let previous_functions = match (&command, &self.consensus[site].state) {
            (Command::Update(_), Some(map)) => map.get_functions().clone(),
            _ => BTreeMap::new(),
        };
        let has_changed = command.apply_to(&mut self.consensus[site].state);
        if has_changed {
            self.consensus[site].map = self.consensus[site].state.clone();
        }
        if has_changed && let Command::Recover { map, .. } = &command {
            trace!(self, "map recovered: {map:?}");
            self.recorder
                .coverage
                .increment("operator", "bootstrap --recover");
        }
        if has_changed && let Command::Update(delta) = &command {
            trace!(
                self,
                "{}",
                describe_delta(self.consensus[site].get_map(), delta)
            );
            check_digests(&previous_functions, self.consensus[site].get_map());
            for node in &delta.nodes {
                self.check_fencing(self.network.resolve_address(&node.address));
            }
            if !delta.copysets.is_empty() {
                self.check_all_copies();
            }
            for copyset in delta.copysets.iter().filter(|copyset| copyset.is_sealed()) {
                self.fire_trigger(Trigger::Seal, Some(copyset.shards.start), None);
                self.schedule_calls_during_seal();
                self.recorder.coverage.increment(
                    "reconfiguration",
                    match copyset.next.as_ref().map(|next| next.recovery) {
                        _ if copyset
                            .current
                            .members
                            .iter()
                            .all(|member| member.is_placeholder()) =>
                        {
                            "initial"
                        }
                        Some(Recovery::Survivor) => "from a survivor",
                        Some(Recovery::Disks) => "from disks",
                        _ => "from a quorum",
                    },
                );
            }
        }
        self.consensus[site].log.push(command);
    }
}
