//! A simulated machine, and the process that runs on it.

use std::collections::{BTreeMap, VecDeque};

use nearfield_client::Device;
use nearfield_forwarder::Forwarder;
use nearfield_membership::HostLockId;
use nearfield_wire::{FaceId, InputHasher, Peer, Role, Time};

use crate::clock::Clock;
use crate::compute::ComputeProcess;
use crate::controller::ControllerProcess;
use crate::disk::Disk;
use crate::host::Input;
use crate::scenario::Scenario;
use crate::timeline::Timeline;

pub const WITNESS_ZONE: &str = "witness";

pub enum Process {
    Device(Box<Device>),
    Router(Box<Forwarder<()>>),
    Compute(Box<ComputeProcess>),
    Controller(Box<ControllerProcess>),
}

pub struct Host {
    pub process: Option<Process>,
    /// Serves as the process ID.
    pub start_count: u32,
    pub clock: Clock,
    pub inputs: Vec<Input>,
    /// The rest of a batch that was preempted. `None` is the timer.
    pub batch: VecDeque<Option<Input>>,
    pub next_batch_time: Time,
    /// Consecutive batches after which the process's timer was already due.
    pub immediate_timeout_count: u32,
    /// The number of faults that keep the process and its supervisor stopped.
    pub pause_count: u32,
    /// The number of reasons for which no supervisor starts a process.
    pub outage_count: u32,
    /// When the last fault that stops or partitions the host ends.
    pub isolation_end: Time,
    pub disk: Disk,
    /// The host locks in the node's data directory. The last belongs to the current boot.
    pub host_locks: Vec<HostLockId>,
    /// Frames sent plus frames received.
    pub frame_count: u64,
    /// One for each face of a compute node that hashes its inputs on arrival.
    pub hashers: BTreeMap<FaceId, InputHasher>,
}

impl Host {
    pub fn new(role: Role, timeline: &mut Timeline) -> Self {
        let mut host = Self {
            process: None,
            start_count: 0,
            clock: Clock::EXACT,
            inputs: Vec::new(),
            batch: VecDeque::new(),
            next_batch_time: Time::MAX,
            immediate_timeout_count: 0,
            pause_count: 0,
            outage_count: 0,
            isolation_end: Time::ZERO,
            disk: Disk::default(),
            host_locks: Vec::new(),
            frame_count: 0,
            hashers: BTreeMap::new(),
        };
        if role != Role::Device {
            host.reboot(timeline);
        }
        host
    }

    pub fn reboot(&mut self, timeline: &mut Timeline) {
        self.clock = Clock::generate_random(timeline);
        self.host_locks
            .push(HostLockId(rand::Rng::random(&mut timeline.rng)));
    }

    pub fn is_responsive(&self) -> bool {
        self.process.is_some() && self.pause_count == 0
    }

    pub fn get_compute_process(&self) -> Option<&ComputeProcess> {
        match &self.process {
            Some(Process::Compute(process)) => Some(process),
            _ => None,
        }
    }
}

/// Lists the identity of each host, indexed by [`HostId`].
pub fn list_peers(scenario: &Scenario) -> Vec<Peer> {
    let topology = &scenario.topology;
    let nodes = [
        (Role::Compute, topology.compute_count + topology.spare_count),
        (Role::Witness, usize::from(scenario.has_witness)),
        (Role::Controller, topology.controller_count),
        (
            Role::ZoneRouter,
            topology.zone_count * topology.zone_routers_per_zone,
        ),
        (Role::Edge, topology.edge_count),
    ]
    .into_iter()
    .flat_map(|(role, count)| (0..count).map(move |index| (role, index)))
    .map(|(role, index)| {
        let is_last_controller = role == Role::Controller && index + 1 == topology.controller_count;
        let zone = match scenario.has_witness && (role == Role::Witness || is_last_controller) {
            true => WITNESS_ZONE.into(),
            false => format!("zone-{}", index % topology.zone_count),
        };
        Peer::new_node(format!("{role}-{index}"), role, zone)
    });
    nodes
        .chain((0..topology.device_count).map(|index| Peer {
            may_use_high_priority: true,
            may_cancel_running: index % 2 == 0,
            ..Peer::new_device(format!("device-{index}"))
        }))
        .collect()
}

/// Evaluates `$body` with `$endpoint` bound to the [`Endpoint`](nearfield_wire::Endpoint) of a
/// process. The trait has generic methods, so it cannot be a trait object.
macro_rules! with_endpoint {
    ($process:expr, |$endpoint:ident| $body:expr) => {
        match $process {
            Process::Device($endpoint) => $body,
            Process::Router($endpoint) => $body,
            Process::Controller($endpoint) => $body,
            Process::Compute(process) => {
                let $endpoint = &mut process.node;
                $body
            }
        }
    };
}
pub(crate) use with_endpoint;
