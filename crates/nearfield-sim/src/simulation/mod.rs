//! The state of one run, and its event loop.

pub mod activation;
pub mod compute_actions;
pub mod consensus;
pub mod deletions;
pub mod executions;
pub mod faults;
pub mod frames;
pub mod lifecycle;
pub mod pipelines;
pub mod recorder;
pub mod replies;
mod result_copies;
pub mod retention;
pub mod site_calls;
pub mod uploads;
pub mod workload;

use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::time::Duration;

use foldhash::fast::FixedState;
use nearfield_wire::{Endpoint, Peer, Role, Time};
use rand::Rng;
use rand::rngs::SmallRng;
use slotmap::{DefaultKey, SlotMap};

use self::activation::Activations;
use self::consensus::SiteLogs;
use self::faults::FaultState;
use self::frames::Link;
use self::recorder::Recorder;
use self::retention::Expiries;
use self::site_calls::SiteCalls;
use self::workload::Workload;
use crate::controller::handle_consensus_input;
use crate::cpu::{Work, take_turn};
use crate::host::{HostId, Input};
use crate::load_counters::Counters;
use crate::network::{HostOutbox, Network};
use crate::process::{Host, Process, list_peers, with_endpoint};
use crate::scenario::Scenario;
use crate::timeline::{Event, Timeline};
use crate::trace::trace;

/// The least time from an event to the batch that handles it. Events within it share the batch.
const MIN_WAKE_UP_SECONDS: f64 = 0.000_005;
/// More batches than this in a row with a timer that is already due are a busy loop.
const MAX_IMMEDIATE_TIMEOUTS: u32 = 2_000;

type Callback = Box<dyn FnOnce(&mut Simulation)>;

pub struct Simulation {
    pub scenario: Scenario,
    pub timeline: Timeline,
    pub network: Network,
    /// Indexed by [`HostId`], like `hosts`. Hosts of one role are adjacent.
    pub peers: Vec<Peer>,
    pub hosts: Vec<Host>,
    pub consensus: SiteLogs,
    pub workload: Workload,
    pub faults: FaultState,
    pub activations: Activations,
    pub expiries: Expiries,
    pub site_calls: SiteCalls,
    pub recorder: Recorder,
    pub load_counters: Counters,
    pub is_tracing: bool,
    callbacks: SlotMap<DefaultKey, Callback>,
}

impl Simulation {
    pub fn new(scenario: Scenario, rng: SmallRng, is_tracing: bool) -> Self {
        let mut timeline = Timeline::new(rng);
        let peers = list_peers(&scenario);
        let mut simulation = Self {
            network: Network::new(scenario.network.clone(), peers.iter()),
            hosts: peers
                .iter()
                .map(|peer| Host::new(peer.role, &mut timeline))
                .collect(),
            consensus: SiteLogs::new(scenario.site_count),
            workload: Workload::default(),
            faults: FaultState::default(),
            activations: Activations::default(),
            expiries: Expiries::default(),
            site_calls: SiteCalls::default(),
            recorder: Recorder::default(),
            load_counters: Counters::default(),
            scenario,
            timeline,
            peers,
            is_tracing,
            callbacks: SlotMap::new(),
        };
        if simulation.scenario.site_count > 1 {
            let sites = (0..simulation.peers.len()).map(|host| simulation.find_site(host));
            simulation.network.host_sites = sites.collect();
        }
        simulation
    }

    /// Each role's nodes are dealt to the zones, and those to the sites. A device is in the site of its
    /// first edge router.
    fn find_site(&self, host: HostId) -> usize {
        match self.peers[host].role {
            Role::Device => self.find_site(self.list_device_edges(host)[0]),
            role => (host - self.list_hosts(role).start) % self.scenario.site_count,
        }
    }

    pub fn list_hosts(&self, role: Role) -> Range<HostId> {
        let count_hosts = |rank| {
            self.peers
                .partition_point(|peer| get_role_rank(peer.role) < rank)
        };
        count_hosts(get_role_rank(role))..count_hosts(get_role_rank(role) + 1)
    }

    /// Lists the compute nodes and the witness.
    pub fn list_member_hosts(&self) -> Range<HostId> {
        0..self.list_hosts(Role::Witness).end
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.timeline.now + duration;
        loop {
            while let Some((host, input)) = self.network.arrivals.pop_front() {
                self.push_input(host, input);
            }
            match self.timeline.pop_event(deadline) {
                Some(Event::Network(event)) => self.network.handle_event(&mut self.timeline, event),
                Some(Event::RunBatch(host)) => self.run_batch(host),
                Some(Event::Callback(key)) => {
                    self.callbacks.remove(key).expect("it runs once")(self)
                }
                None => return,
            }
        }
    }

    /// Queues `input` for the process on `host`, if there is one.
    pub fn push_input(&mut self, host: HostId, input: Input) {
        if self.hosts[host].process.is_some() {
            self.hosts[host].inputs.push(input);
            self.schedule_batch(host, self.timeline.now);
        }
    }

    pub fn schedule_callback(
        &mut self,
        delay: Duration,
        callback: impl FnOnce(&mut Self) + 'static,
    ) {
        let event = Event::Callback(self.callbacks.insert(Box::new(callback)));
        self.timeline
            .schedule_event(self.timeline.now + delay, event);
    }

    /// Runs `callback` `delay` after the current batch, unless the process on `host` has ended by then.
    pub fn schedule_for_process(
        &mut self,
        host: HostId,
        delay: Duration,
        callback: impl FnOnce(&mut Self) + 'static,
    ) {
        let start_count = self.hosts[host].start_count;
        let delay = delay + (self.network.get_batch_end_time(host) - self.timeline.now);
        self.schedule_callback(delay, move |simulation| {
            if simulation.hosts[host].start_count == start_count
                && simulation.hosts[host].process.is_some()
            {
                callback(simulation);
            }
        });
    }

    pub fn schedule_batch(&mut self, host: HostId, earliest: Time) {
        let seconds =
            MIN_WAKE_UP_SECONDS..=self.scenario.max_wake_up_seconds.max(MIN_WAKE_UP_SECONDS);
        let free_time = self.network.cpu.get_free_time(self.timeline.now, host);
        let time = earliest.max(free_time) + self.timeline.draw_duration(seconds);
        if time < self.hosts[host].next_batch_time {
            self.hosts[host].next_batch_time = time;
            self.timeline.schedule_event(time, Event::RunBatch(host));
        }
    }

    fn run_batch(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        if host.next_batch_time != self.timeline.now {
            return;
        }
        let free_time = self.network.cpu.get_free_time(self.timeline.now, id);
        if free_time > self.timeline.now {
            host.next_batch_time = free_time;
            return self.timeline.schedule_event(free_time, Event::RunBatch(id));
        }
        host.next_batch_time = Time::MAX;
        let Some(mut process) = host.process.take_if(|_| host.pause_count == 0) else {
            return;
        };
        self.charge_work(
            id,
            Work {
                wake_ups: 1,
                ..Work::default()
            },
        );
        if self.hosts[id].batch.is_empty() {
            self.hosts[id].batch = self.take_batch(id).into();
        }
        while let Some(input) = self.hosts[id].batch.pop_front() {
            self.handle_input(id, &mut process, input);
            if self.network.cpu.is_preempted(self.timeline.now, id) {
                break;
            }
        }
        let now = self.read_clock(id);
        let out = &mut HostOutbox {
            host: id,
            network: &mut self.network,
            timeline: &mut self.timeline,
        };
        with_endpoint!(&mut process, |endpoint| endpoint.handle_batch_end(now, out));
        self.network.end_batch(self.timeline.now, id);
        if !self.hosts[id].inputs.is_empty() || !self.hosts[id].batch.is_empty() {
            self.schedule_batch(id, self.timeline.now);
        }

        let timeout =
            with_endpoint!(&mut process, |endpoint| endpoint.poll_timeout()).unwrap_or(Time::MAX);
        let host = &mut self.hosts[id];
        host.immediate_timeout_count = if timeout <= now && host.batch.is_empty() {
            host.immediate_timeout_count + 1
        } else {
            0
        };
        assert!(
            host.immediate_timeout_count < MAX_IMMEDIATE_TIMEOUTS,
            "busy loop: the timer of {} is always due",
            self.peers[id].name
        );
        if timeout != Time::MAX {
            let time = host.clock.to_simulated_time(timeout);
            self.schedule_batch(id, time);
        }
        match self.hosts[id].process.insert(process) {
            Process::Device(_) => self.process_device_events(id),
            Process::Compute(_) => self.process_compute_actions(id),
            Process::Controller(_) => self.process_consensus_requests(id),
            Process::Router(router) if router.is_drained(now) => self.exit_process(id, "drained"),
            Process::Router(_) => {}
        }
        self.fire_upload_triggers();
    }

    /// An event loop visits its ready sockets and its timer in any order. `None` is the timer. One
    /// that takes CPU time reads each socket's share first.
    fn take_batch(&mut self, host: HostId) -> Vec<Option<Input>> {
        let (inputs, salt) = (
            &mut self.hosts[host].inputs,
            self.timeline.rng.random::<u64>(),
        );
        let has_processor = self.network.cpu.find_index(host).is_some();
        let inputs = if has_processor {
            take_turn(inputs)
        } else {
            std::mem::take(inputs)
        };
        let mut batch = Vec::from_iter(inputs.into_iter().map(Some).chain([None]));
        batch.sort_by_key(|input| {
            let order = compute_hash((salt, input.as_ref().map(Input::get_face)));
            (has_processor && input.is_none(), order)
        });
        batch
    }

    /// Returns the time on the clock of `host`, which advances during a batch that takes CPU time.
    pub fn read_clock(&self, host: HostId) -> Time {
        let time = self.network.cpu.get_free_time(self.timeline.now, host);
        self.hosts[host].clock.to_local_time(time)
    }

    pub fn charge_work(&mut self, host: HostId, work: Work) {
        self.network.cpu.charge_work(self.timeline.now, host, work);
    }

    fn handle_input(&mut self, host: HostId, process: &mut Process, input: Option<Input>) {
        match input {
            None | Some(Input::Frames(..)) => {}
            Some(Input::Open(_)) => self.charge_work(
                host,
                Work {
                    handshakes: 1,
                    ..Work::default()
                },
            ),
            Some(_) => self.charge_work(
                host,
                Work {
                    messages: 1,
                    ..Work::default()
                },
            ),
        }
        let now = self.read_clock(host);
        let (name, time) = (&self.peers[host].name, self.timeline.now);
        let out = &mut HostOutbox {
            host,
            network: &mut self.network,
            timeline: &mut self.timeline,
        };
        match (input, process) {
            (None, process) => {
                with_endpoint!(process, |endpoint| {
                    if endpoint
                        .poll_timeout()
                        .is_some_and(|timeout| timeout <= now)
                    {
                        endpoint.handle_timeout(now, out);
                    }
                });
            }
            (Some(Input::Open(face)), process) => {
                let peer = &self.peers[out.complete_handshake(face)];
                trace!(self at time, "{name} opens a face to {}", peer.name);
                with_endpoint!(process, |endpoint| endpoint
                    .handle_open(now, face, peer, out));
            }
            (Some(Input::Frames(face, frames)), process) => {
                self.receive_frames(host, process, face, &frames)
            }
            (Some(Input::DelayedFrame(face, frame)), process) => {
                if let Some(sender) = self.network.find_sender(host, face) {
                    let link = Link {
                        sender,
                        receiver: host,
                        face,
                    };
                    self.deliver_frame(link, process, &frame);
                }
            }
            (Some(Input::Close(face)), process) => {
                if let Some(remote) = out.release_face(face) {
                    trace!(self at time, "{name} closes a face to {}", self.peers[remote].name);
                    with_endpoint!(process, |endpoint| endpoint.handle_close(now, face, out));
                    self.record_close(host, remote);
                }
            }
            (Some(Input::Call { id, request }), Process::Device(device)) => {
                self.recorder.record_send(id, time, &request);
                device.submit(now, id, *request, out);
            }
            (Some(Input::Drain), Process::Router(router)) => {
                self.recorder.replies.draining_routers.insert(host);
                router.start_drain(now, out)
            }
            (Some(Input::Drain), Process::Compute(process)) => process.node.start_drain(now, out),
            (Some(Input::Reset(identity)), Process::Compute(process)) => {
                process.start_reset(now, &identity)
            }
            (Some(Input::SyncCompleted(id)), Process::Compute(process)) => {
                process.complete_sync(now, id)
            }
            (Some(Input::CopyEnded(id, result)), Process::Compute(process)) => {
                if let Some(executor) = process.node.get_executor_mut() {
                    executor.get_engine_mut().handle_copy_end(now, id, result);
                }
            }
            (Some(Input::AdvanceExecution(id)), Process::Compute(process)) => {
                process.advance_execution(now, id, out)
            }
            (Some(Input::TaskFinished(output)), Process::Compute(process)) => {
                if let Some(executor) = process.node.get_executor_mut() {
                    executor.handle_task_output(now, output, out);
                }
            }
            (Some(Input::Consensus(input)), Process::Controller(process)) => {
                handle_consensus_input(process, now, input)
            }
            _ => unreachable!("{name} received an input of another role"),
        }
    }
}

/// The order of roles in [`list_peers`].
fn get_role_rank(role: Role) -> u8 {
    match role {
        Role::Compute => 0,
        Role::Witness => 1,
        Role::Controller => 2,
        Role::ZoneRouter => 3,
        Role::Edge => 4,
        Role::Device | Role::Admin => 5,
    }
}

pub fn compute_hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}
