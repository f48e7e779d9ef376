//! One compute node, with a driver and a router that record what it sends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nearfield_executor::{
    Action, ComputeConfig, ComputeNode, ComputeSettings, Execution, Statistics, Task,
};
use nearfield_membership::function::{FunctionClass, FunctionConfig, FunctionKind};
use nearfield_membership::{ClusterMap, ControlMessage, Launch, NodeDescriptor, Step};
use nearfield_replication::{MemoryStorage, SyncId};
use nearfield_wire::harness::{Input, Network};
use nearfield_wire::link::{
    Announcement, LinkMessage, LoadReport, ProgressReport, RangeRequest, RequestState,
    TransferMessage, decode_token,
};
use nearfield_wire::transfer::serve_range;
use nearfield_wire::*;
use nearfield_wire::{Frame, InputHasher};

use crate::cluster::{
    BATCHED, CONTROLLER, LONG, NODE_COUNT, PLAIN, RESTRICTED, ROUTER, WITH_BLOBS, get_name,
};

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Result(Vec<u8>),
    Reference(BlobReference),
    Failure(ErrorCode),
    Status(RequestState, Option<f32>),
}

/// A node, and everything that it has sent to its router and its driver.
pub struct Host {
    pub index: usize,
    pub node: ComputeNode<MemoryStorage>,
    pub out: MemoryOutbox,
    pub is_paused: bool,
    /// The node has asked the controllers to declare it dead.
    pub has_left: bool,
    /// Those of the latest heartbeat.
    pub reported_steps: Vec<Step>,
    pub replies: BTreeMap<u64, Reply>,
    pub failures: BTreeMap<u64, Failure>,
    /// The node that each result's trace names.
    pub executors: BTreeMap<u64, String>,
    pub progress: Vec<ProgressReport>,
    pub announcement: Announcement,
    pub load_reports: Vec<LoadReport>,
    /// The load header of the latest result.
    pub reply_delay_ms: Option<u32>,
    pub segments: Vec<u8>,
    pub executions: Vec<Execution>,
    pub batch_sizes: Vec<usize>,
    pub cancelled_ids: Vec<u64>,
    /// The count in the latest `Action::StartWorkers`.
    pub requested_workers: Option<u32>,
    /// Whether a device still waits for each cancellation.
    pub confirms_cancellations: bool,
    /// How often the node has asked for a confirmation.
    pub check_count: usize,
    pub last_check_id: u64,
    /// That of the latest status.
    pub status_version: String,
    /// The tasks that were started while `are_tasks_paused`.
    pub tasks: Vec<Task>,
    pub are_tasks_paused: bool,
    pub are_syncs_paused: bool,
    pub sync_delay: Duration,
    /// The sync in progress, and when it completes.
    current_sync: Option<(SyncId, Time)>,
    /// With it, frames are hashed on arrival, as on an I/O thread.
    pub hasher: Option<InputHasher>,
    pub kill_timer: Option<Time>,
    pub killed_functions: Vec<usize>,
    /// What the devices behind the router can upload. They never answer a request for a `None`.
    pub blobs: BTreeMap<Sha256Digest, Option<Vec<u8>>>,
    pub upload_count: usize,
    /// The devices answer only in `serve_range_requests`.
    pub are_uploads_paused: bool,
    pub range_requests: Vec<RangeRequest>,
    /// What the router and the controller are about to send, each with its source.
    scripted_frames: Vec<(usize, Vec<u8>)>,
}

pub fn list_blobs(execution: &Execution) -> Vec<(Sha256Digest, bytes::Bytes)> {
    let blobs = execution.blobs.iter();
    Vec::from_iter(blobs.map(|(digest, content)| (*digest, content.to_contiguous())))
}

pub fn list_functions() -> Vec<FunctionConfig> {
    let declare =
        |name: &str| FunctionConfig::new(name.parse().unwrap(), "1", FunctionKind::Worker);
    vec![
        declare(PLAIN),
        FunctionConfig {
            blobs: vec!["images".into()],
            ..declare(WITH_BLOBS)
        },
        FunctionConfig {
            nodes: Some(vec![get_name(0)]),
            ..declare(RESTRICTED)
        },
        FunctionConfig {
            max_batch_size: 4,
            ..declare(BATCHED)
        },
        FunctionConfig {
            class: FunctionClass::Long,
            ..declare(LONG)
        },
    ]
}

impl Host {
    pub fn new(
        now: Time,
        index: usize,
        descriptor: NodeDescriptor,
        map: &Arc<ClusterMap>,
        settings: ComputeSettings,
        storage: MemoryStorage,
        network: &mut Network,
    ) -> Self {
        let config = ComputeConfig {
            site: nearfield_wire::config::DEFAULT_SITE.into(),
            work_spawner: None,
            descriptor,
            controllers: vec![get_name(CONTROLLER)],
            launch: Launch::default(),
            dead_host_locks: Vec::new(),
            settings,
            functions: list_functions(),
            seed: 1,
        };
        let mut host = Self {
            index,
            node: ComputeNode::new(now, config, storage).unwrap(),
            out: MemoryOutbox::default(),
            is_paused: false,
            has_left: false,
            reported_steps: Vec::new(),
            replies: BTreeMap::new(),
            failures: BTreeMap::new(),
            executors: BTreeMap::new(),
            progress: Vec::new(),
            announcement: Announcement::default(),
            load_reports: Vec::new(),
            reply_delay_ms: None,
            segments: Vec::new(),
            executions: Vec::new(),
            batch_sizes: Vec::new(),
            cancelled_ids: Vec::new(),
            requested_workers: None,
            confirms_cancellations: true,
            status_version: String::new(),
            check_count: 0,
            last_check_id: 0,
            tasks: Vec::new(),
            are_tasks_paused: false,
            are_syncs_paused: false,
            sync_delay: Duration::ZERO,
            current_sync: None,
            hasher: None,
            kill_timer: None,
            killed_functions: Vec::new(),
            blobs: BTreeMap::new(),
            upload_count: 0,
            are_uploads_paused: false,
            range_requests: Vec::new(),
            scripted_frames: Vec::new(),
        };
        let roles = [Role::Compute; NODE_COUNT]
            .into_iter()
            .chain([Role::ZoneRouter, Role::Controller]);
        for (peer, role) in roles.enumerate().filter(|(peer, _)| *peer != index) {
            host.node.handle_open(
                now,
                network.ensure_face(index, peer),
                &Peer::new_node(get_name(peer), role, ""),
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

    pub fn push_control_message(&mut self, message: &ControlMessage) {
        self.push_frame(CONTROLLER, |buffer| {
            encode_message(buffer, Channel::Control, message)
        });
    }

    pub fn push_frame(&mut self, source: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let mut frame = Vec::new();
        write(&mut frame);
        self.scripted_frames.push((source, frame));
    }

    pub fn flush_scripted_frames(&mut self, network: &mut Network) {
        for (source, frame) in self.scripted_frames.drain(..) {
            network.send_to_node(source, self.index, frame);
        }
    }

    pub fn run_batch(&mut self, now: Time, network: &mut Network) -> Vec<(FaceId, Vec<u8>)> {
        if self.is_paused {
            return Vec::new();
        }
        while let Some(delivery) = network.pop_input(|node| node == self.index)
            && let Input::Frame(frame) = delivery.input
        {
            let frame = match &mut self.hasher {
                Some(hasher) => hasher.hash_frame(frame.into()),
                None => Frame::from(frame),
            };
            self.node
                .handle_frame(now, delivery.face, &frame, &mut self.out);
        }
        self.node.handle_batch_end(now, &mut self.out);
        while !self.are_syncs_paused
            && let Some(id) = self.node.get_storage().unwrap().get_pending_sync()
            && let (id, end) = *self.current_sync.get_or_insert((id, now + self.sync_delay))
            && end <= now
        {
            self.current_sync = None;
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
                Action::StartExecution(execution) => self.start_batch(vec![execution]),
                Action::StartBatch(executions) => self.start_batch(executions),
                Action::KillWorkers { function_index } => {
                    self.killed_functions.push(function_index)
                }
                Action::CancelExecution(id) => self.cancelled_ids.push(id),
                Action::StartWorkers { worker_count, .. } => {
                    self.requested_workers = Some(worker_count)
                }
                Action::FinishReset { .. } => {}
                action => panic!("unexpected action {action:?}"),
            }
        }
        std::mem::take(&mut self.out.frames)
    }

    fn start_batch(&mut self, executions: Vec<Execution>) {
        assert!(
            self.kill_timer.is_some(),
            "an execution started without a kill timer"
        );
        self.batch_sizes.push(executions.len());
        self.executions.extend(executions);
    }

    pub fn run_task(&mut self, now: Time, task: Task) {
        let executor = self.node.get_executor_mut().unwrap();
        executor.handle_task_output(now, task.run(), &mut self.out);
        self.node.handle_batch_end(now, &mut self.out);
    }

    pub fn serve_range_requests(&mut self) {
        for request in std::mem::take(&mut self.range_requests) {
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
    }

    pub fn record_packet(&mut self, packet: Packet<'_>) {
        if let Packet::Data(Data {
            token,
            load,
            trace: Some(trace),
            ..
        }) = packet
        {
            self.reply_delay_ms = load;
            self.executors
                .insert(decode_token(token).unwrap(), trace.node.into());
        } else if let Packet::Nack(nack) = &packet {
            self.failures
                .insert(decode_token(nack.token).unwrap(), nack.parse_failure());
        }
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
        self.record_reply(decode_token(token).unwrap(), reply);
    }

    fn record_reply(&mut self, token: u64, reply: Reply) {
        assert_eq!(self.replies.insert(token, reply), None, "a second reply");
    }

    fn record_link_message(&mut self, message: LinkMessage<'_>) {
        let message = match message {
            LinkMessage::CheckCall(token, check_id) => {
                self.last_check_id = check_id;
                LinkMessage::CheckWaiter(token)
            }
            message => message,
        };
        self.check_count += usize::from(matches!(message, LinkMessage::CheckWaiter(_)));
        match message {
            LinkMessage::Announcement(announcement) => self.announcement = announcement,
            LinkMessage::CheckWaiter(token) if self.confirms_cancellations => self
                .push_frame(ROUTER, |buffer| {
                    LinkMessage::ConfirmWaiter(token).encode(buffer)
                }),
            LinkMessage::Load(report) => self.load_reports.push(report),
            LinkMessage::Status(status) => {
                self.status_version = status.version.into();
                self.record_reply(status.token, Reply::Status(status.state, status.fraction))
            }
            LinkMessage::Progress(reports) => self.progress.extend(reports),
            LinkMessage::Transfer(TransferMessage::Segment(segment)) => {
                self.segments.extend(&segment.bytes[..])
            }
            LinkMessage::Transfer(TransferMessage::Request(request)) => {
                self.upload_count += usize::from(request.offset == 0);
                self.range_requests.push(request);
                if !self.are_uploads_paused {
                    self.serve_range_requests();
                }
            }
            _ => {}
        }
    }
}
