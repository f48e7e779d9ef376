//! Three nodes with instant links and disks, one router each, and a controller that renews leases.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nearfield_claims::MemoryStorage;
use nearfield_compute::{Action, ComputeConfig, ComputeNode, Execution, Statistics, Task};
use nearfield_config::{ComputeSettings, FunctionConfig, FunctionKind};
use nearfield_control::{ClusterMap, ControlMessage, Launch, NodeDescriptor};
use nearfield_transfer::serve_range;
use nearfield_wire::link::{
    Announcement, LinkMessage, ProgressReport, TransferMessage, decode_token,
};
use nearfield_wire::*;

pub const PLAIN: &str = "/plain";
pub const WITH_BLOBS: &str = "/with-blobs";
/// Installed on node 0 only.
pub const RESTRICTED: &str = "/restricted";

const NODE_COUNT: usize = 3;
/// Peer indexes. Lower ones are the compute nodes.
const ROUTER: usize = 3;
const CONTROLLER: usize = 4;

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Result(Vec<u8>),
    Reference(BlobReference),
    Failure(ErrorCode),
}

/// A node, and everything that it has sent to its router and its driver.
pub struct Host {
    pub node: ComputeNode<MemoryStorage>,
    pub out: MemoryOutbox,
    pub is_paused: bool,
    pub replies: BTreeMap<u64, Reply>,
    pub progress: Vec<ProgressReport>,
    pub announcement: Announcement,
    pub segments: Vec<u8>,
    pub executions: Vec<Execution>,
    /// The tasks that were started while `are_tasks_paused`.
    pub tasks: Vec<Task>,
    pub are_tasks_paused: bool,
    pub kill_timer: Option<Time>,
    /// What the devices behind the router can upload. They never answer a request for a `None`.
    pub blobs: BTreeMap<Sha256Digest, Option<Vec<u8>>>,
    pub upload_count: usize,
    inbox: VecDeque<(usize, Vec<u8>)>,
}

pub struct Cluster {
    pub now: Time,
    pub hosts: Vec<Host>,
    pub renews_leases: bool,
    last_token: u64,
}

fn get_face(peer_index: usize) -> FaceId {
    slotmap::KeyData::from_ffi(peer_index as u64).into()
}

fn get_name(peer_index: usize) -> String {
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
        &nearfield_canonical::canonicalize_json(json.as_bytes()).unwrap(),
    )
}

pub fn create_plain_identity(number: u32) -> Identity {
    create_json_identity(PLAIN, &format!(r#"{{"number": {number}}}"#))
}

impl Cluster {
    /// Each node has one short slot and one queue position.
    pub fn new() -> Self {
        Self::with_limits(1, 4)
    }

    pub fn with_limits(queue_per_slot: u32, max_pending_identities: usize) -> Self {
        let settings = ComputeSettings {
            slots: 1,
            queue_per_slot,
            max_pending_identities,
            ..ComputeSettings::default()
        };
        let descriptors =
            Vec::from_iter((0..NODE_COUNT).map(get_name).map(|name| NodeDescriptor {
                zone: name.clone(),
                address: name.clone(),
                name,
            }));
        let map = Arc::new(ClusterMap::new_running(descriptors.clone(), 2).unwrap());
        let now = Time::from_millis(100_000);
        let hosts = descriptors
            .into_iter()
            .map(|descriptor| Host::new(now, descriptor, &map, settings.clone()))
            .collect();
        let mut cluster = Self {
            now,
            hosts,
            renews_leases: true,
            last_token: 0,
        };
        cluster.advance_time(10);
        cluster
    }

    /// Sends an Interest that must not queue, and returns its token.
    pub fn send_interest(&mut self, node_index: usize, identity: &Identity) -> u64 {
        self.send_flagged_interest(node_index, identity, InterestFlags::empty())
    }

    pub fn send_flagged_interest(
        &mut self,
        node_index: usize,
        identity: &Identity,
        flags: InterestFlags,
    ) -> u64 {
        self.last_token += 1;
        let interest = OutgoingInterest {
            token: &self.last_token.to_be_bytes(),
            flags,
            identity: identity.as_ref(),
            digest: &compute_parameters_digest(identity.as_ref().params),
            lifetime_ms: None,
        };
        self.hosts[node_index].push_frame(ROUTER, |buffer| interest.encode(buffer));
        self.advance_time(0);
        self.last_token
    }

    /// Ends the node's latest execution.
    pub fn finish_execution(&mut self, node_index: usize, result: Result<&[u8], &str>) {
        let host = &mut self.hosts[node_index];
        let id = host.executions.last().unwrap().id;
        let result = result
            .map(bytes::Bytes::copy_from_slice)
            .map_err(String::from);
        host.node
            .get_executor_mut()
            .unwrap()
            .handle_execution_finished(self.now, id, result, &mut host.out);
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
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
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

    fn deliver_frames(&mut self) {
        loop {
            for index in 0..NODE_COUNT {
                for (face, frame) in self.hosts[index].run_batch(self.now) {
                    self.route_frame(index, face, frame);
                }
            }
            if self
                .hosts
                .iter()
                .all(|host| host.is_paused || host.inbox.is_empty())
            {
                return;
            }
        }
    }

    fn route_frame(&mut self, source: usize, face: FaceId, frame: Vec<u8>) {
        let target = (0..).find(|index| get_face(*index) == face).unwrap();
        match (target, Packet::parse(&frame).unwrap()) {
            (ROUTER, packet) => self.hosts[source].record_packet(packet),
            (CONTROLLER, Packet::Message(_, payload)) => {
                if let ControlMessage::Heartbeat(heartbeat) = decode_message(payload).unwrap()
                    && self.renews_leases
                {
                    self.hosts[source].push_control_message(&ControlMessage::Renewal {
                        request: heartbeat.request,
                        map_version: heartbeat.map_version,
                    });
                }
            }
            _ => self.hosts[target].inbox.push_back((source, frame)),
        }
    }
}

impl Host {
    fn new(
        now: Time,
        descriptor: NodeDescriptor,
        map: &Arc<ClusterMap>,
        settings: ComputeSettings,
    ) -> Self {
        let declare =
            |name: &str| FunctionConfig::new(name.parse().unwrap(), "1", FunctionKind::Worker);
        let own_name = descriptor.name.clone();
        let config = ComputeConfig {
            work_spawner: None,
            descriptor,
            controllers: vec![get_name(CONTROLLER)],
            launch: Launch::default(),
            dead_host_locks: Vec::new(),
            settings,
            functions: vec![
                declare(PLAIN),
                FunctionConfig {
                    blobs: vec!["images".into()],
                    ..declare(WITH_BLOBS)
                },
                FunctionConfig {
                    nodes: Some(vec![get_name(0)]),
                    ..declare(RESTRICTED)
                },
            ],
            seed: 1,
        };
        let mut host = Self {
            node: ComputeNode::new(now, config, MemoryStorage::new()).unwrap(),
            out: MemoryOutbox::default(),
            is_paused: false,
            replies: BTreeMap::new(),
            progress: Vec::new(),
            announcement: Announcement::default(),
            segments: Vec::new(),
            executions: Vec::new(),
            tasks: Vec::new(),
            are_tasks_paused: false,
            kill_timer: None,
            blobs: BTreeMap::new(),
            upload_count: 0,
            inbox: VecDeque::new(),
        };
        let roles = [Role::Compute; NODE_COUNT]
            .into_iter()
            .chain([Role::ZoneRouter, Role::Controller]);
        for (index, role) in roles
            .enumerate()
            .filter(|(index, _)| get_name(*index) != own_name)
        {
            host.node.handle_open(
                now,
                get_face(index),
                &Peer::new_node(get_name(index), role, ""),
                &mut host.out,
            );
        }
        host.push_control_message(&ControlMessage::Snapshot(map.clone()));
        host
    }

    pub fn get_statistics(&self) -> Statistics {
        self.node.get_executor().unwrap().get_statistics()
    }

    pub fn push_transfer_message(&mut self, message: TransferMessage<'_>) {
        self.push_frame(ROUTER, |buffer| {
            LinkMessage::Transfer(message).encode(buffer)
        });
    }

    fn push_control_message(&mut self, message: &ControlMessage) {
        self.push_frame(CONTROLLER, |buffer| {
            encode_message(buffer, Channel::Control, message)
        });
    }

    fn push_frame(&mut self, source: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let mut frame = Vec::new();
        write(&mut frame);
        self.inbox.push_back((source, frame));
    }

    fn run_batch(&mut self, now: Time) -> Vec<(FaceId, Vec<u8>)> {
        if self.is_paused {
            return Vec::new();
        }
        for (source, frame) in self.inbox.drain(..) {
            self.node
                .handle_frame(now, get_face(source), &frame, &mut self.out);
        }
        self.node.handle_batch_end(now, &mut self.out);
        while let Some(id) = self.node.get_storage().unwrap().get_pending_sync() {
            self.node.get_storage_mut().unwrap().complete_sync(id);
            self.node
                .get_executor_mut()
                .unwrap()
                .handle_sync_completed(now, id);
            self.node.handle_batch_end(now, &mut self.out);
        }
        while let Some(action) = self.node.poll_action() {
            match action {
                Action::SetKillTimer(time) => self.kill_timer = time,
                Action::RunTask(task) if self.are_tasks_paused => self.tasks.push(task),
                Action::RunTask(task) => self.run_task(now, task),
                Action::StartExecution(execution) => {
                    assert!(
                        self.kill_timer.is_some(),
                        "an execution started without a kill timer"
                    );
                    self.executions.push(execution);
                }
                action => panic!("unexpected action {action:?}"),
            }
        }
        std::mem::take(&mut self.out.frames)
    }

    pub fn run_task(&mut self, now: Time, task: Task) {
        let executor = self.node.get_executor_mut().unwrap();
        executor.handle_task_output(now, task.run(), &mut self.out);
        self.node.handle_batch_end(now, &mut self.out);
    }

    fn record_packet(&mut self, packet: Packet<'_>) {
        let (token, reply) = match packet {
            Packet::Data(Data {
                token,
                content: Content::Inline(bytes),
                ..
            }) => (token, Reply::Result(bytes.into())),
            Packet::Data(Data {
                token,
                content: Content::Reference(reference),
                ..
            }) => (token, Reply::Reference(reference)),
            Packet::Nack(nack) => (nack.token, Reply::Failure(nack.parse_failure().code)),
            Packet::Message(_, payload) => {
                return self.record_link_message(LinkMessage::decode(payload).unwrap());
            }
            packet => panic!("unexpected packet {packet:?}"),
        };
        assert_eq!(
            self.replies.insert(decode_token(token).unwrap(), reply),
            None,
            "a second reply"
        );
    }

    fn record_link_message(&mut self, message: LinkMessage<'_>) {
        match message {
            LinkMessage::Announcement(announcement) => self.announcement = announcement,
            LinkMessage::Progress(reports) => self.progress.extend(reports),
            LinkMessage::Transfer(TransferMessage::Segment(segment)) => {
                self.segments.extend(segment.bytes)
            }
            LinkMessage::Transfer(TransferMessage::Request(request)) => {
                self.upload_count += usize::from(request.offset == 0);
                let blob = self.blobs.get(&request.digest).cloned();
                if blob != Some(None) {
                    serve_range(
                        (),
                        &request,
                        blob.flatten().as_deref(),
                        &mut |(), message| self.push_transfer_message(message),
                    );
                }
            }
            _ => {}
        }
    }
}
