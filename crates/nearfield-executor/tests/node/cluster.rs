//! Three nodes with instant links and disks, one router each, and a controller that renews leases.

use std::sync::Arc;
use std::time::Duration;

use nearfield_executor::ComputeSettings;
pub use nearfield_executor::ExecutionResult;
use nearfield_membership::{
    ClusterMap, ControlMessage, Function, LifecycleState, MapDelta, NodeDescriptor,
};
use nearfield_replication::{MemoryStorage, describe_message};
use nearfield_wire::harness::{Network, VirtualClock};
use nearfield_wire::link::{InterestUpdate, LinkMessage};
use nearfield_wire::*;

pub use crate::host::{Host, Reply};

pub const BUSY: Option<Reply> = Some(Reply::Failure(ErrorCode::Busy));

/// How long a request that a node cannot admit waits for an offer from another.
pub const OVERFLOW_MS: u64 = 20;

pub const PLAIN: &str = "/plain";
pub const WITH_BLOBS: &str = "/with-blobs";
/// Installed on node 0 only.
pub const RESTRICTED: &str = "/restricted";

/// Its `max_batch_size` is 4.
pub const BATCHED: &str = "/batched";
pub const LONG: &str = "/long";

pub const NODE_COUNT: usize = 3;
/// Peer indexes. Lower ones are the compute nodes.
pub const ROUTER: usize = 3;
pub const CONTROLLER: usize = 4;

/// The options of an Interest.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub method: Method,
    pub flags: InterestFlags,
    pub priority: Priority,
    pub caller: u64,
    pub lifetime_ms: u64,
    pub timestamp: Time,
    pub attachments: Attachments<'a>,
    pub references: &'a [Reference],
}

impl Call<'_> {
    /// A call of caller 1 that may queue.
    pub fn new() -> Self {
        Self {
            method: Method::Call,
            flags: InterestFlags::MAY_QUEUE,
            priority: Priority::Normal,
            caller: 1,
            lifetime_ms: 120_000,
            timestamp: Time::ZERO,
            attachments: Attachments::default(),
            references: &[],
        }
    }

    pub fn with_lifetime(self, lifetime_ms: u64) -> Self {
        Self {
            lifetime_ms,
            ..self
        }
    }

    pub fn with_flags(mut self, flags: InterestFlags) -> Self {
        self.flags |= flags;
        self
    }
}

pub struct Cluster {
    pub now: Time,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub renews_leases: bool,
    /// Without them, no node learns of another's backlog, so queued jobs stay where they are.
    pub delivers_executor_messages: bool,
    pub delivers_replica_messages: bool,
    /// Those of large outcomes and of jobs' inputs, between replicas.
    pub delivers_segments: bool,
    pub election_message_count: usize,
    pub claim_message_count: usize,
    pub executor_message_count: usize,
    /// If set, it collects the frames for the router, each with its source, in place of the hosts.
    pub router_frames: Option<Vec<(usize, Vec<u8>)>>,
    last_token: u64,
}

pub fn get_name(peer_index: usize) -> String {
    format!("node-{peer_index}")
}

pub fn create_identity(function: &str, params: &[u8]) -> Identity {
    let function: FunctionName = function.parse().unwrap();
    IdentityRef {
        function: function.as_bytes(),
        version: b"1",
        params,
    }
    .to_identity()
}

pub fn create_json_identity(function: &str, json: &str) -> Identity {
    create_identity(
        function,
        &nearfield_wire::canonical::canonicalize_json(json.as_bytes()).unwrap(),
    )
}

pub fn create_plain_identity(number: u32) -> Identity {
    create_json_identity(PLAIN, &format!(r#"{{"number": {number}}}"#))
}

thread_local! {
    static MAP_PROTOCOL_VERSION: std::cell::Cell<u32> = const { std::cell::Cell::new(limits::PROTOCOL_VERSION) };
}

/// Runs `tests` on clusters whose map has protocol version 1, as during an upgrade from release 0.7.0.
pub fn run_at_protocol_version_1(tests: &[fn()]) {
    let previous_version = MAP_PROTOCOL_VERSION.replace(1);
    tests.iter().for_each(|test| test());
    MAP_PROTOCOL_VERSION.set(previous_version);
}

/// Creates a map in which every node is active and every function is pinned under its bare label.
fn create_map(descriptors: Vec<NodeDescriptor>) -> ClusterMap {
    let mut map = ClusterMap::new_running(descriptors, 2).unwrap();
    let mut delta = MapDelta {
        version: 2,
        protocol_version: Some(MAP_PROTOCOL_VERSION.get()),
        ..MapDelta::default()
    };
    for proposal in nearfield_executor::propose_versions(&crate::host::list_functions()) {
        (delta.active_versions).insert(proposal.function.clone(), proposal.version.version.clone());
        let function = Function {
            bare_digests: [proposal.version.digest].into(),
            versions: vec![proposal.version],
            ..Function::default()
        };
        delta.functions.insert(proposal.function, function.into());
    }
    map.apply_delta(&delta).unwrap();
    map
}

impl VirtualClock for Cluster {
    fn get_time(&self) -> Time {
        self.now
    }

    fn run_step(&mut self, limit: Time) {
        self.now = limit.min(self.now + Duration::from_millis(1));
        for host in self.hosts.iter_mut().filter(|host| !host.is_paused) {
            if host
                .node
                .poll_timeout()
                .is_some_and(|time| time <= self.now)
            {
                host.node.handle_timeout(self.now, &mut host.out);
            }
        }
        self.deliver_frames();
    }
}

impl Cluster {
    /// Returns whether there were any.
    fn run_result_copies(&mut self) -> bool {
        let mut has_copied = false;
        for index in 0..NODE_COUNT {
            while let Some(executor) = self.hosts[index].node.get_executor_mut()
                && let Some(copy) = executor.get_engine_mut().poll_result_copy()
            {
                let source = self.hosts[copy.source.to_index()].node.get_executor_mut();
                let mut export = source.unwrap().get_engine_mut().export_results();
                let (id, result) = (copy.id, copy.run(&mut export));
                let executor = self.hosts[index].node.get_executor_mut().unwrap();
                (executor.get_engine_mut()).handle_copy_end(self.now, id, result);
                has_copied = true;
            }
        }
        has_copied
    }

    /// Each node has one short slot and one queue position.
    pub fn new() -> Self {
        Self::with_limits(1, 4)
    }

    /// Like [`Self::new`], but no node hands its queued jobs to another.
    pub fn without_handoffs() -> Self {
        Self {
            delivers_executor_messages: false,
            ..Self::new()
        }
    }

    pub fn with_limits(queue_per_slot: u32, max_pending_identities: usize) -> Self {
        Self::with_settings(ComputeSettings {
            slots: 1,
            queue_per_slot,
            max_pending_identities,
            ..ComputeSettings::default()
        })
    }

    pub fn with_slots(slots: u32) -> Self {
        Self::with_settings(ComputeSettings {
            slots,
            ..ComputeSettings::default()
        })
    }

    /// The map has a fourth node, which never starts. So no node is a replica of every shard.
    pub fn with_absent_node() -> Self {
        Self::start_nodes(ComputeSettings::default(), Some("absent".into()))
    }

    pub fn with_settings(settings: ComputeSettings) -> Self {
        Self::start_nodes(settings, None)
    }

    fn start_nodes(settings: ComputeSettings, absent_node: Option<String>) -> Self {
        let names = (0..NODE_COUNT).map(get_name).chain(absent_node);
        let descriptors = Vec::from_iter(names.map(|name| NodeDescriptor {
            zone: name.clone(),
            address: name.clone(),
            name,
            is_witness: false,
        }));
        let map = Arc::new(create_map(descriptors.clone()));
        let now = Time::from_millis(100_000);
        let mut network = Network::default();
        let hosts = descriptors
            .into_iter()
            .take(NODE_COUNT)
            .enumerate()
            .map(|(index, descriptor)| {
                Host::new(
                    now,
                    index,
                    descriptor,
                    &map,
                    settings.clone(),
                    MemoryStorage::new(),
                    &mut network,
                )
            })
            .collect();
        let mut cluster = Self {
            now,
            hosts,
            network,
            renews_leases: true,
            delivers_executor_messages: true,
            delivers_replica_messages: true,
            delivers_segments: true,
            election_message_count: 0,
            claim_message_count: 0,
            executor_message_count: 0,
            router_frames: None,
            last_token: 0,
        };
        cluster.advance_time(10);
        cluster
    }

    /// Sends an Interest without flags, and returns its token.
    pub fn send_interest(&mut self, node_index: usize, identity: &Identity) -> u64 {
        self.send_flagged_interest(node_index, identity, InterestFlags::empty())
    }

    pub fn send_flagged_interest(
        &mut self,
        node_index: usize,
        identity: &Identity,
        flags: InterestFlags,
    ) -> u64 {
        self.send_call(
            node_index,
            identity,
            Call {
                flags,
                ..Call::new()
            },
        )
    }

    pub fn send_call(&mut self, node_index: usize, identity: &Identity, call: Call<'_>) -> u64 {
        self.last_token += 1;
        let interest = OutgoingInterest {
            token: &self.last_token.to_be_bytes(),
            flags: call.flags,
            options: InterestOptions {
                upload_window: 0,
                timestamp_ns: call.timestamp.as_nanos(),
                traceparent: None,
                depth: 0,
                method: call.method,
                priority: call.priority,
                caller: call.caller,
                attachments: call.attachments,
                references: &Reference::encode_list(call.references),
                version: &[],
            },
            identity: identity.as_ref(),
            digest: &compute_parameters_digest(identity.as_ref().params),
            lifetime_ms: Some(call.lifetime_ms),
        };
        self.hosts[node_index].push_frame(ROUTER, |buffer| interest.encode(buffer));
        self.advance_time(0);
        self.last_token
    }

    pub fn send_update(&mut self, node_index: usize, token: u64, flags: InterestFlags) {
        let update = LinkMessage::Update(InterestUpdate {
            token,
            lifetime_ms: 0,
            priority: Priority::Normal,
            flags,
        });
        self.hosts[node_index].push_frame(ROUTER, |buffer| update.encode(buffer));
        self.advance_time(0);
    }

    /// Runs one request of `function` for `runtime_ms` on node 0.
    pub fn measure_runtime(&mut self, function: &str, runtime_ms: u64) {
        self.send_interest(0, &create_json_identity(function, "{}"));
        self.advance_time(runtime_ms);
        self.finish_execution(0, Ok(b""));
    }

    /// Ends the node's latest execution.
    pub fn finish_execution(&mut self, node_index: usize, result: Result<&[u8], &str>) {
        let identity = self.hosts[node_index]
            .executions
            .last()
            .unwrap()
            .identity
            .clone();
        let result = result
            .map(bytes::Bytes::copy_from_slice)
            .map_err(String::from);
        self.end_execution(node_index, &identity, result.into());
    }

    /// Ends the node's latest execution of `identity`, and lets 10 ms pass.
    pub fn end_execution(
        &mut self,
        node_index: usize,
        identity: &Identity,
        execution_result: ExecutionResult,
    ) {
        let host = &mut self.hosts[node_index];
        let execution = host
            .executions
            .iter()
            .rfind(|execution| execution.identity == *identity);
        let executor = host.node.get_executor_mut().unwrap();
        executor.handle_execution_ended(
            self.now,
            execution.unwrap().id,
            execution_result,
            &mut host.out,
        );
        self.advance_time(10);
    }

    pub fn report_progress(&mut self, node_index: usize, fraction: f32) {
        let host = &mut self.hosts[node_index];
        let id = host.executions.last().unwrap().id;
        host.node
            .get_executor_mut()
            .unwrap()
            .handle_execution_progress(self.now, id, Some(fraction));
        self.advance_time(0);
    }

    /// Reports to every other node that its connection to the node has closed.
    pub fn close_faces_to_node(&mut self, node_index: usize) {
        for host in (self.hosts.iter_mut()).filter(|host| host.index != node_index) {
            let face = self.network.ensure_face(host.index, node_index);
            host.node.handle_close(self.now, face, &mut host.out);
        }
    }

    pub fn get_reply(&self, token: u64) -> Option<Reply> {
        self.hosts
            .iter()
            .find_map(|host| host.replies.get(&token).cloned())
    }

    pub fn count_executions(&self) -> usize {
        self.hosts.iter().map(|host| host.executions.len()).sum()
    }

    #[track_caller]
    pub fn assert_idle(&self) {
        for host in &self.hosts {
            let statistics = host.get_statistics();
            let slots = statistics.short_slots;
            assert_eq!(
                (
                    statistics.job_count,
                    statistics.transfer_bytes,
                    slots.used,
                    slots.queued
                ),
                (0, 0, 0, 0)
            );
            assert_eq!(host.kill_timer, None);
        }
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        self.deliver_frames();
        self.run_for(Duration::from_millis(duration_ms));
    }

    fn deliver_frames(&mut self) {
        for host in &mut self.hosts {
            host.flush_scripted_frames(&mut self.network);
        }
        let mut has_input = true;
        while has_input {
            for index in 0..NODE_COUNT {
                for (face, frame) in self.hosts[index].run_batch(self.now, &mut self.network) {
                    self.route_frame(index, face, frame);
                }
                self.hosts[index].flush_scripted_frames(&mut self.network);
            }
            has_input = self.run_result_copies()
                || (self.hosts.iter())
                    .any(|host| !host.is_paused && self.network.has_input(host.index));
        }
    }

    fn route_frame(&mut self, source: usize, face: FaceId, frame: Vec<u8>) {
        let target = self.network.get_peer(face);
        match (target, Packet::parse(&frame).unwrap()) {
            (ROUTER, _) if let Some(frames) = &mut self.router_frames => {
                frames.push((source, frame))
            }
            (ROUTER, packet) => self.hosts[source].record_packet(packet),
            (CONTROLLER, Packet::Message(_, payload)) => {
                if let ControlMessage::Heartbeat(heartbeat) =
                    Channel::Control.decode_message(payload).unwrap()
                    && self.renews_leases
                {
                    self.hosts[source].has_left = heartbeat.intent == LifecycleState::Leave;
                    self.hosts[source].reported_steps = heartbeat.steps;
                    self.hosts[source].push_control_message(&ControlMessage::Renewal {
                        request: heartbeat.request,
                        map_version: heartbeat.map_position.version,
                        age_reading: None,
                    });
                }
            }
            (_, Packet::Message(Channel::Executor, _)) if !self.delivers_executor_messages => {}
            (_, Packet::Message(Channel::Replica, _)) if !self.delivers_replica_messages => {}
            (_, packet) => {
                let is_executor_message = matches!(packet, Packet::Message(Channel::Executor, _));
                self.executor_message_count += usize::from(is_executor_message);
                if let Packet::Message(Channel::Replica, payload) = packet {
                    let description = describe_message(payload);
                    if !self.delivers_segments && description.contains("Segment(") {
                        return;
                    }
                    self.election_message_count += usize::from(description.contains("Upload("));
                    self.claim_message_count += usize::from(description.contains("Claim("));
                }
                self.network.send_frame(face, frame);
            }
        }
    }
}
