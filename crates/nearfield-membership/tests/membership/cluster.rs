//! Runs agents and a controller on a virtual clock, an ideal log and replicas without data.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::*;
pub use nearfield_wire::harness::VirtualClock;
use nearfield_wire::harness::{Delivery, Input, Network};
use nearfield_wire::{Channel, Time, encode_message};

const CONTROLLER_NAME: &str = "controller";
const CONTROLLER_INDEX: usize = usize::MAX;
/// The one-way delay of every message.
const TIME_STEP: Duration = Duration::from_millis(10);

pub struct Host {
    pub agent: Agent,
    pub is_running: bool,
    /// Messages pass only between hosts on the same side. The controller is on side 0.
    pub side: u8,
    pub exit_reason: Option<ExitReason>,
    /// The replica never reports this step.
    pub stalled_step: Option<StepKind>,
    pub is_incomplete_survivor: bool,
    pub config: AgentConfig,
}

pub struct Cluster {
    pub now: Time,
    pub controller: Controller,
    pub is_controller_running: bool,
    /// While this is `Some`, the log has no quorum and collects the controller's requests.
    pub stalled_log: Option<Vec<ControllerAction>>,
    /// No receiver completes a copy of outcomes.
    pub is_copying_stalled: bool,
    /// Host `i` runs the node named `i`, which has `NodeId(i)`.
    pub hosts: Vec<Host>,
    /// The host that exchanges messages with every peer but the controller.
    pub host_without_controller: Option<usize>,
    pub sent_bytes: usize,
    /// Every reconfiguration that has reached its seal, in order.
    pub sealed: Vec<Reconfiguration>,
    network: Network<ControlMessage>,
}

pub fn describe_node(index: usize, zone: usize) -> NodeDescriptor {
    NodeDescriptor {
        name: index.to_string(),
        zone: format!("zone-{zone}"),
        address: format!("host-{index}:6363"),
        is_witness: false,
    }
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn parse_peer_index(name: &str) -> usize {
    name.parse().unwrap_or(CONTROLLER_INDEX)
}

impl VirtualClock for Cluster {
    fn get_time(&self) -> Time {
        self.now
    }

    fn run_step(&mut self, limit: Time) {
        self.now = limit.min(self.now + TIME_STEP);
        self.deliver_messages();
        self.run_controller();
        (0..self.hosts.len()).for_each(|index| self.run_host(index));
    }
}

impl Cluster {
    /// Returns a cluster that is serving, with node `i` in zone `i % zone_count`.
    pub fn start(node_count: usize, zone_count: usize) -> Self {
        let mut cluster = Self::bootstrap(node_count, zone_count);
        cluster.run_until_healthy(seconds(1));
        cluster.run_for(seconds(2));
        cluster
    }

    pub fn bootstrap(node_count: usize, zone_count: usize) -> Self {
        let now = Time::from_millis(1_000_000);
        let descriptors = (0..node_count).map(|index| describe_node(index, index % zone_count));
        let map =
            ClusterMap::new(ClusterId(7), descriptors.collect(), DEFAULT_COPYSET_WIDTH).unwrap();
        let mut controller = Controller::new(ControlSettings::default(), 0);
        controller.record_bootstrap(map.get_cluster_id());
        controller.handle_commit(now, &Command::Bootstrap(Arc::new(map)));
        controller.handle_leadership(now, true);
        let mut cluster = Self {
            now,
            controller,
            is_controller_running: true,
            stalled_log: None,
            is_copying_stalled: false,
            hosts: Vec::new(),
            host_without_controller: None,
            sent_bytes: 0,
            sealed: Vec::new(),
            network: Network::default(),
        };
        (0..node_count).for_each(|index| cluster.add_host(index % zone_count));
        cluster
    }

    pub fn add_host(&mut self, zone: usize) {
        let config = AgentConfig {
            descriptor: describe_node(self.hosts.len(), zone),
            controllers: vec![CONTROLLER_NAME.into()],
            launch: Launch::default(),
            dead_host_locks: Vec::new(),
            disk_label: None,
            is_salvaged: false,
            left_generation: None,
            stored_age: None,
            stored_map: None,
        };
        let agent = Agent::new(config.clone(), self.now);
        self.hosts.push(Host {
            agent,
            is_running: true,
            side: 0,
            exit_reason: None,
            stalled_step: None,
            is_incomplete_survivor: false,
            config,
        });
    }

    pub fn stop_hosts(&mut self, indexes: &[usize]) {
        indexes
            .iter()
            .for_each(|index| self.hosts[*index].is_running = false);
    }

    pub fn restart_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.config.launch.sequence += 1;
        host.agent = Agent::new(host.config.clone(), self.now);
        host.is_running = true;
        host.exit_reason = None;
    }

    /// Restarts a host with an empty or a salvaged disk, and returns the previous disk's label.
    pub fn restart_without_label(&mut self, index: usize, is_salvaged: bool) -> Option<DiskLabel> {
        let config = &mut self.hosts[index].config;
        (config.stored_map, config.is_salvaged) = (None, is_salvaged);
        let label = config.disk_label.take();
        self.restart_host(index);
        label
    }

    /// Replaces the controller with a new process whose disk holds `map`.
    pub fn restart_controller(&mut self, map: Option<Arc<ClusterMap>>) {
        self.controller = Controller::new(ControlSettings::default(), self.now.as_nanos());
        self.controller.handle_snapshot(self.now, map);
        for (index, host) in self.hosts.iter_mut().enumerate() {
            if host.is_running {
                self.controller.handle_peer_up(self.now, &index.to_string());
                host.agent.handle_peer_up(self.now, CONTROLLER_NAME);
            }
        }
        self.controller.handle_leadership(self.now, true);
    }

    pub fn submit_operation(&mut self, operation: Operation) -> Result<(), OperationError> {
        self.controller.submit_operation(self.now, operation)
    }

    pub fn get_map(&self) -> &ClusterMap {
        self.controller.get_map().unwrap()
    }

    pub fn is_dead(&self, index: usize) -> bool {
        self.get_map().get_nodes()[index].records.is_empty()
    }

    pub fn count_claiming_hosts(&self) -> usize {
        self.hosts
            .iter()
            .filter(|host| host.is_running && host.agent.may_claim(self.now))
            .count()
    }

    #[track_caller]
    pub fn run_until_healthy(&mut self, timeout: Duration) {
        self.run_until(timeout, |cluster| {
            let map = cluster.get_map();
            map.count_under_replicated_shards() == 0
                && map.count_shards(|copyset| copyset.next.is_some()) == 0
                && cluster
                    .hosts
                    .iter()
                    .all(|host| !host.is_running || host.agent.may_claim(cluster.now))
        });
    }

    fn deliver_messages(&mut self) {
        let mut buffer = Vec::new();
        while let Some(Delivery {
            sender,
            receiver,
            input: Input::Frame(message),
            ..
        }) = self.network.pop_input(|_| true)
        {
            let [sender, receiver] =
                [sender, receiver].map(|index| (index != CONTROLLER_INDEX).then_some(index));
            buffer.clear();
            // Encoding every copy of the map would dominate the tests' run time.
            if !matches!(message, ControlMessage::Snapshot(_)) {
                encode_message(&mut buffer, Channel::Control, &message);
            }
            self.sent_bytes += buffer.len();
            let get_side = |index: Option<usize>| index.map_or(0, |index| self.hosts[index].side);
            let from = sender.map_or(CONTROLLER_NAME.into(), |index| index.to_string());
            match receiver {
                _ if sender
                    .xor(receiver)
                    .is_some_and(|index| self.host_without_controller == Some(index)) => {}
                _ if get_side(sender) != get_side(receiver) => {}
                Some(index) if self.hosts[index].is_running => self.hosts[index]
                    .agent
                    .handle_message(self.now, &from, message),
                None if self.is_controller_running => {
                    self.controller.handle_message(self.now, &from, message)
                }
                _ => {}
            }
        }
    }

    fn run_controller(&mut self) {
        if self.is_controller_running {
            self.controller.handle_timeout(self.now);
        }
        while let Some(action) = self.controller.poll_action() {
            self.perform_action(action);
        }
    }

    pub fn resume_copying(&mut self) {
        self.is_copying_stalled = false;
        self.hosts
            .iter_mut()
            .for_each(|host| host.report_steps(false));
    }

    /// Completes the requests that the log has collected, in order.
    pub fn resume_log(&mut self) {
        for action in self.stalled_log.take().into_iter().flatten() {
            self.perform_action(action);
        }
    }

    fn perform_action(&mut self, action: ControllerAction) {
        match (action, &mut self.stalled_log) {
            (ControllerAction::Send { to, message }, _) => {
                self.network
                    .send_to_node(CONTROLLER_INDEX, parse_peer_index(&to), message)
            }
            (request, Some(requests)) => requests.push(request),
            (ControllerAction::ConfirmQuorum(id), None) => {
                self.controller.handle_quorum_confirmed(self.now, id)
            }
            (ControllerAction::Propose(command), None) => {
                if let Command::Update(delta) = &command {
                    let sealed_copysets =
                        delta.copysets.iter().filter(|copyset| copyset.is_sealed());
                    self.sealed
                        .extend(sealed_copysets.filter_map(|copyset| copyset.next.clone()));
                }
                self.controller.handle_commit(self.now, &command);
            }
        }
    }

    fn run_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        if !host.is_running {
            return;
        }
        let is_dead = (host.agent.get_incarnation().zip(self.controller.get_map()))
            .is_some_and(|(incarnation, map)| map.is_dead(incarnation));
        assert!(
            !is_dead || host.agent.is_draining() || host.agent.get_lease_expiry() <= Some(self.now),
            "node {index} is dead in the map, but has a lease"
        );
        host.agent.handle_timeout(self.now);
        while let Some(action) = host.agent.poll_action() {
            match action {
                AgentAction::Send { to, message } => {
                    self.network
                        .send_to_node(index, parse_peer_index(&to), message)
                }
                AgentAction::Connect { .. } => {}
                AgentAction::Registered { disk_label, .. } => {
                    (host.config.disk_label, host.config.is_salvaged) = (Some(disk_label), false)
                }
                AgentAction::MapChanged => {
                    host.config.stored_map = host.agent.get_map().cloned();
                    host.report_steps(self.is_copying_stalled)
                }
                AgentAction::Drained => host.agent.leave(),
                AgentAction::DrainResumed => unreachable!("the host leaves once it is drained"),
                AgentAction::Exit(reason) => {
                    (host.exit_reason, host.is_running) = (Some(reason), false)
                }
            }
        }
    }
}

impl Host {
    fn report_steps(&mut self, is_copying_stalled: bool) {
        let incarnation = self.agent.get_incarnation().unwrap();
        let map = Arc::clone(self.agent.get_map().unwrap());
        for former in map.get_former_members() {
            self.agent.report_step(former.create_step());
        }
        for copyset in map.get_copysets() {
            let Some(next) = &copyset.next else { continue };
            let is_incomplete = self.is_incomplete_survivor && next.recovery == Recovery::Survivor;
            let is_receiver = next.receivers.contains(&incarnation) && !is_incomplete;
            let is_stalled = is_copying_stalled
                && !next
                    .receivers
                    .iter()
                    .any(|receiver| copyset.may_defer_copy(*receiver));
            for (kind, is_complete) in [
                (StepKind::SurvivorIncomplete, is_incomplete),
                (StepKind::Copied, is_receiver && !is_stalled),
                (StepKind::Merged, is_receiver && copyset.is_sealed()),
                (StepKind::SealStored, copyset.needs_stored_seal()),
                (
                    StepKind::Reasserted,
                    next.recovery != Recovery::Quorum && copyset.is_sealed(),
                ),
            ] {
                if is_complete && self.stalled_step != Some(kind) {
                    self.agent.report_step(Step {
                        copyset: copyset.id,
                        number: next.configuration.number,
                        kind,
                    });
                }
            }
        }
    }
}

/// Returns the smallest and the largest number of shards on a node that has any.
pub fn get_load_range(map: &ClusterMap) -> (usize, usize) {
    let mut loads = BTreeMap::<NodeId, usize>::new();
    for copyset in map.get_copysets() {
        copyset
            .current
            .members
            .iter()
            .for_each(|member| *loads.entry(member.node).or_default() += copyset.shards.len());
    }
    (
        *loads.values().min().unwrap(),
        *loads.values().max().unwrap(),
    )
}

/// Returns the smallest number of zones that a copyset spans.
pub fn get_minimum_zone_count(map: &ClusterMap) -> usize {
    let count_zones = |members: &Members| {
        BTreeSet::from_iter(members.iter().map(|member| &map[member.node].zone)).len()
    };
    map.get_copysets()
        .iter()
        .map(|copyset| count_zones(&copyset.current.members))
        .min()
        .unwrap()
}

pub fn count_node_shards(map: &ClusterMap, index: usize) -> usize {
    map.count_shards(|copyset| copyset.depends_on(NodeId(index as u16)))
}
