//! What tests do to a simulated cluster.

mod scheduler;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::{
    Agent, AgentConfig, ClusterId, ClusterMap, CodeSource, Command, ControlSettings, Controller,
    Copyset, DEFAULT_COPYSET_WIDTH, FunctionVersion, HostLockId, Launch, MapDelta, NodeDescriptor,
    Operation, OperationError, VersionState,
};
use nearfield_replication::{
    Engine, Event, FailureReason, MemoryStorage, Outcome, Settings, read_age_report,
    read_disk_label, read_left_generation, read_outcome_position, read_stored_map,
};
use nearfield_wire::Time;
use nearfield_wire::harness::{Network, VirtualClock};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::history::History;
use crate::node::*;

#[derive(Clone, Copy)]
pub enum Call {
    Lookup,
    Claim,
    Reset,
}

pub struct Cluster {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub network: Network,
    pub history: History,
    pub function: Function,
    pub settings: Settings,
    pub random: SmallRng,
    /// The probability that a face or a sync is delayed by one more tick.
    pub delay_probability: f64,
    pub is_controller_down: bool,
    /// The events of each node's latest operation on each request.
    pub events: BTreeMap<(usize, u32), Vec<Event>>,
    pub controller: Controller,
    /// The results that bulk copies have transferred.
    pub imported_count: u64,
    /// By node index. A node beyond them is a compute node in one of three zones.
    pub descriptors: Vec<NodeDescriptor>,
}

impl Cluster {
    pub fn start(node_count: usize) -> Self {
        Self::start_nodes((0..node_count).map(create_descriptor).collect())
    }

    pub fn start_nodes(descriptors: Vec<NodeDescriptor>) -> Self {
        let hedge_delay = Duration::from_millis(4);
        Self::bootstrap_nodes(descriptors, Settings { hedge_delay }, 0).start_members()
    }

    pub fn start_with_settings(node_count: usize, settings: Settings, seed: u64) -> Self {
        Self::bootstrap(node_count, settings, seed).start_members()
    }

    fn start_members(mut self) -> Self {
        (0..self.descriptors.len()).for_each(|index| self.start_node(index));
        self.wait_until_replicated();
        self
    }

    /// Creates a cluster in which no node has started.
    pub fn bootstrap(node_count: usize, settings: Settings, seed: u64) -> Self {
        Self::bootstrap_nodes(
            (0..node_count).map(create_descriptor).collect(),
            settings,
            seed,
        )
    }

    fn bootstrap_nodes(descriptors: Vec<NodeDescriptor>, settings: Settings, seed: u64) -> Self {
        let map =
            ClusterMap::new(ClusterId(7), descriptors.clone(), DEFAULT_COPYSET_WIDTH).unwrap();
        let mut controller = Controller::new(ControlSettings::default(), seed);
        controller.record_bootstrap(map.get_cluster_id());
        controller.handle_commit(Time::ZERO, &Command::Bootstrap(Arc::new(map)));
        controller.handle_leadership(Time::ZERO, true);
        Self {
            now: Time::ZERO,
            nodes: Vec::new(),
            network: Network::default(),
            history: History::default(),
            function: Function::default(),
            settings,
            random: SmallRng::seed_from_u64(seed),
            delay_probability: 0.0,
            is_controller_down: false,
            events: BTreeMap::new(),
            controller,
            imported_count: 0,
            descriptors,
        }
    }

    pub fn get_map(&self) -> &ClusterMap {
        self.controller.get_map().unwrap()
    }

    pub fn get_engine(&mut self, node: usize) -> &mut Engine<MemoryStorage> {
        self.nodes[node].get_engine().expect("the node is running")
    }

    pub fn get_copyset(&self, request: u32) -> &Copyset {
        self.get_map()
            .get_shard_copyset(compute_key(request).get_shard())
    }

    pub fn list_observers(&self, node: usize) -> Vec<usize> {
        let map = self.get_map();
        let observers = map.select_observers(map.get_nodes()[node].id).nodes;
        observers.iter().map(|id| id.to_index()).collect()
    }

    pub fn get_replicas(&self, request: u32) -> Vec<usize> {
        self.get_copyset(request)
            .current
            .members
            .iter()
            .map(|member| member.node.to_index())
            .collect()
    }

    pub fn find_non_replica(&self, request: u32) -> usize {
        (0..self.nodes.len())
            .find(|node| !self.get_replicas(request).contains(node))
            .unwrap()
    }

    /// Starts a process on the node's disk, unless one is running. The node may be a new one.
    pub fn start_node(&mut self, index: usize) {
        if index == self.nodes.len() {
            self.nodes.push(Node::default());
        }
        let node = &mut self.nodes[index];
        if node.process.is_some() {
            return;
        }
        node.launch_count += 1;
        let config = AgentConfig {
            descriptor: (self.descriptors.get(index).cloned())
                .unwrap_or_else(|| create_descriptor(index)),
            controllers: vec![CONTROLLER_NAME.into()],
            launch: Launch {
                host_lock: HostLockId([index as u8; 16]),
                sequence: node.launch_count,
            },
            dead_host_locks: Vec::new(),
            disk_label: read_disk_label(&node.disk).unwrap(),
            is_salvaged: false,
            left_generation: read_left_generation(&node.disk).unwrap(),
            stored_age: read_age_report(&node.disk).unwrap(),
            stored_map: read_stored_map(&node.disk).unwrap(),
        };
        let mut agent = Agent::new(config, self.now);
        agent.record_outcome_position(read_outcome_position(&node.disk).unwrap());
        agent.handle_peer_up(self.now, CONTROLLER_NAME);
        self.controller.handle_peer_up(self.now, &index.to_string());
        node.process = Some(Process {
            agent,
            engine: None,
            dialed_nodes: Default::default(),
            is_drained: false,
            control_messages: Vec::new(),
            requests: BTreeMap::new(),
            executions: BTreeMap::new(),
        });
    }

    pub fn kill_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Some(process) = node.process.take() else {
            return;
        };
        node.is_paused = false;
        self.history
            .dead_incarnations
            .extend(process.agent.get_incarnation());
        if let Some(engine) = process.engine {
            node.disk = engine.into_storage();
            node.disk.crash_process();
        }
        self.network.close_connections(index);
        self.controller
            .handle_peer_down(self.now, &index.to_string());
    }

    pub fn restart_node(&mut self, index: usize) {
        self.kill_node(index);
        self.start_node(index);
    }

    pub fn replace_disk(&mut self, index: usize, mut disk: MemoryStorage) {
        self.kill_node(index);
        disk.crash_process();
        self.nodes[index].disk = disk;
        self.start_node(index);
    }

    pub fn cut_power(&mut self, index: usize, surviving_write_count: usize) {
        self.kill_node(index);
        self.nodes[index].disk.lose_power(surviving_write_count);
    }

    pub fn set_isolated(&mut self, index: usize, is_isolated: bool) {
        self.nodes[index].is_isolated = is_isolated;
        let nodes = &self.nodes;
        let links = (0..nodes.len())
            .flat_map(|sender| (0..nodes.len()).map(move |receiver| (sender, receiver)));
        self.network.blocked_links = links
            .filter(|(sender, receiver)| nodes[*sender].is_isolated || nodes[*receiver].is_isolated)
            .collect();
    }

    /// Replaces the controller with a new process whose disk holds `map`.
    pub fn restart_controller(&mut self, map: ClusterMap) {
        self.controller = Controller::new(ControlSettings::default(), self.random.random());
        self.controller
            .handle_snapshot(self.now, Some(Arc::new(map)));
        self.controller.handle_leadership(self.now, true);
    }

    pub fn submit_operation(&mut self, operation: Operation) -> Result<(), OperationError> {
        self.controller.submit_operation(self.now, operation)
    }

    /// Gives up the disk of `node`, as `node remove --force` does.
    pub fn force_removal(&mut self, node: usize) {
        let node = node.to_string();
        (self.submit_operation(Operation::Remove { node, force: true })).unwrap();
        self.run_for_millis(2000);
    }

    /// Commits a map in which version 1 of the function has `retention`.
    pub fn set_retention(&mut self, retention: Option<Duration>) {
        let version = FunctionVersion {
            version: "1".into(),
            digest: [0; 32],
            declaration: String::new(),
            files_digest: None,
            retention,
            error_retention: retention,
            attempt_retention: retention,
            source: CodeSource::Package,
            state: VersionState::Published,
        };
        let function = nearfield_membership::Function {
            versions: vec![version],
            ..Default::default()
        };
        let position = self.get_map().get_position();
        let delta = MapDelta {
            version: position.version + 1,
            parent_branch: position.branch,
            branch: position.branch,
            functions: [("/ocr".into(), function.into())].into(),
            ..MapDelta::default()
        };
        self.controller
            .handle_commit(self.now, &Command::Update(delta.into()));
    }

    /// No handshake reaches the harness's controller, so its map starts with protocol version 1.
    pub fn raise_protocol_version(&mut self) {
        let position = self.get_map().get_position();
        let delta = MapDelta {
            version: position.version + 1,
            parent_branch: position.branch,
            branch: position.branch,
            protocol_version: Some(nearfield_wire::limits::PROTOCOL_VERSION),
            ..MapDelta::default()
        };
        (self.controller).handle_commit(self.now, &Command::Update(delta.into()));
        self.run_for_millis(100);
    }

    /// Starts an operation, unless the node is not running or has one for `request`.
    pub fn start_call(&mut self, call: Call, node: usize, request: u32) {
        let Node {
            process:
                Some(Process {
                    engine: Some(engine),
                    requests,
                    ..
                }),
            is_paused: false,
            ..
        } = &mut self.nodes[node]
        else {
            return;
        };
        let (key, identity) = (compute_key(request), create_identity(request));
        let has_started = match call {
            Call::Lookup => engine.start_lookup(self.now, key, identity),
            Call::Claim => {
                engine.start_claim(self.now, key, identity, self.function.runtime.as_secs() > 0)
            }
            Call::Reset => engine.start_reset(self.now, key, identity),
        };
        if has_started {
            requests.insert(key, request);
            self.events.insert((node, request), Vec::new());
        }
    }

    /// Claims `request` and returns once it is running for `runtime_seconds`.
    #[track_caller]
    pub fn start_execution(&mut self, node: usize, request: u32, runtime_seconds: u64) {
        let runtime = std::mem::replace(
            &mut self.function.runtime,
            Duration::from_secs(runtime_seconds),
        );
        let execution_count = self.history.count_executions(request);
        self.start_call(Call::Claim, node, request);
        self.wait_until(1, |cluster| {
            cluster.history.count_executions(request) > execution_count
        });
        self.function.runtime = runtime;
    }

    /// Returns the last event of the node's operation on `request`.
    #[track_caller]
    pub fn finish_call(&mut self, node: usize, request: u32) -> Event {
        let key = compute_key(request);
        self.wait_until(120, |cluster| {
            !cluster.nodes[node]
                .process
                .as_ref()
                .unwrap()
                .requests
                .contains_key(&key)
        });
        self.events[&(node, request)].last().unwrap().clone()
    }

    /// Runs an operation to its end. Like a compute node, it claims again after `NotFound`.
    #[track_caller]
    pub fn run_call(&mut self, call: Call, node: usize, request: u32) -> Event {
        self.start_call(call, node, request);
        match (call, self.finish_call(node, request)) {
            (Call::Claim, Event::NotFound { .. }) => self.run_call(call, node, request),
            (_, event) => event,
        }
    }

    #[track_caller]
    pub fn expect_outcome(&mut self, call: Call, node: usize, request: u32) -> Outcome {
        match self.run_call(call, node, request) {
            Event::Saved { outcome, .. } => outcome,
            event => panic!("request {request} on node {node} ended with {event:?}"),
        }
    }

    #[track_caller]
    pub fn expect_failure(&mut self, node: usize, request: u32, reason: FailureReason) {
        assert_eq!(
            self.run_call(Call::Claim, node, request),
            Event::Failed {
                key: compute_key(request),
                reason
            }
        );
    }

    /// Runs `call` on `node` for all `requests` at once, and expects an outcome for each.
    #[track_caller]
    pub fn expect_outcomes(&mut self, call: Call, node: usize, requests: std::ops::Range<u32>) {
        requests
            .clone()
            .for_each(|request| self.start_call(call, node, request));
        for request in requests {
            if !matches!(self.finish_call(node, request), Event::Saved { .. }) {
                self.expect_outcome(call, node, request);
            }
        }
    }

    pub fn run_for_millis(&mut self, millis: u64) {
        self.run_for(Duration::from_millis(millis));
    }

    /// Returns the simulated time that passes until `condition` holds.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        timeout_seconds: u64,
        condition: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        self.run_until(Duration::from_secs(timeout_seconds), condition)
    }

    /// Waits until every shard has all its replicas on running nodes, and those know it.
    #[track_caller]
    pub fn wait_until_replicated(&mut self) -> Duration {
        self.wait_until(120, |cluster| {
            let map = cluster.get_map();
            let is_complete = |copyset: &Arc<Copyset>| {
                copyset.next.is_none()
                    && copyset.current.members.iter().all(|member| {
                        map.is_live(*member) && !cluster.history.dead_incarnations.contains(member)
                    })
            };
            let mut processes = cluster.nodes.iter().flat_map(|node| &node.process);
            map.get_copysets().iter().all(is_complete)
                && processes.all(|process| {
                    process
                        .agent
                        .get_map()
                        .is_some_and(|known| known.get_version() == map.get_version())
                })
        })
    }

    /// Waits until no engine has an operation, a download or a live grant.
    #[track_caller]
    pub fn wait_until_idle(&mut self) {
        self.wait_until(30, |cluster| {
            cluster
                .nodes
                .iter_mut()
                .filter_map(Node::get_engine)
                .map(|engine| engine.get_statistics())
                .all(|statistics| {
                    statistics.operations + statistics.downloads + statistics.live_grants == 0
                })
        });
    }
}
