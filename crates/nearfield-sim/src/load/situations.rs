//! The faults and overloads that a load run can apply, as sequences of phases.

use std::time::Duration;

use nearfield_wire::Role;

use super::cluster::{PORT_SHAPE, Shape};
use super::traffic::{DEADLINE, REQUESTS_PER_COMPUTE_NODE};
use super::{LoadOptions, LoadRun, PhaseReport};
use crate::function::IMAGE_BYTES;
use crate::host::{HostId, Input};
use crate::network::{Channel, Uplink};
use crate::simulation::Simulation;

const WARM_UP_PERIOD: Duration = Duration::from_millis(500);
const TRIGGER_SECONDS: u32 = 3;
/// What is left of the CPU time or of the uplink's rate during the trigger.
const TRIGGER_SHARE: f64 = 0.05;
/// The share of the port's request rate during stalls.
const LIGHT_LOAD: f64 = 0.25;
const STALL_DURATIONS: [Duration; 3] = [
    Duration::from_millis(300),
    Duration::from_millis(600),
    Duration::from_secs(1),
];
/// With few requests per link, hardly any messages share a packet.
const SPARSE_SHAPE: Shape = Shape {
    slots: 1,
    devices_per_edge: 10,
    min_zone_routers_per_zone: 3,
    ..PORT_SHAPE
};
const SWITCH_UTILIZATION: f64 = 0.5;
const SERVER_ROLES: [Role; 3] = [Role::Compute, Role::ZoneRouter, Role::Edge];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum Situation {
    /// One zone of three is cut off for 15 s, and returns
    ZoneLoss,
    /// The same with one worker per node, behind a switch whose packet rate is half used
    ZoneLossOnSwitch,
    /// A compute node is restarted, and another joins
    NodeRestart,
    /// 80% and 90% of all workers are busy, and the zones get 45%, 33% and 22% of the requests
    HighUtilization,
    /// 80% and 90% of all workers are busy, and one zone gets 62% of the requests
    BusyZone,
    /// Compute nodes and zone routers share a half-busy processor, and lose 95% of it for 3 s
    CpuShortage,
    /// Every disk's syncs stall for 0.3, 0.6 and 1 s, at a quarter of the load
    DiskStall,
    /// Every disk's syncs take 200 ms longer for 4 s, at a tenth of the load
    SlowDisks,
    /// The compute nodes, and then all nodes, stall for 0.3, 0.6 and 1 s, at a quarter of the load
    ProcessStall,
    /// All devices share an uplink that is 80% full, and lose 95% of it for 3 s
    SlowUplink,
    /// All nodes share a processor, and get 1.5 and 3 times the highest rate that it can serve
    CpuOverload,
    /// One edge router in sixteen has hardly the CPU time that its devices need
    SlowEdgeCpu,
    /// One edge router in sixteen is 50 ms slower
    SlowEdgeNetwork,
    /// One compute node's packets take 20 ms longer for 9 s
    SlowComputeNetwork,
    /// 80% of all workers are busy, and every compute node's packets take 20 ms longer
    SlowReplicas,
    /// The requests need twice the workers that the cluster has
    WorkerOverload,
}

impl Situation {
    pub(super) fn run_phases(self, options: LoadOptions) -> Vec<PhaseReport> {
        let zone_shares = match self {
            Self::HighUtilization => [45.0, 33.0, 22.0],
            Self::BusyZone => [62.0, 19.0, 19.0],
            // One standard deviation of what `bench` gives 126 edge routers.
            Self::ZoneLoss => [31.0, 37.0, 32.0],
            _ => PORT_SHAPE.zone_shares,
        };
        let shape = match self {
            Self::ZoneLossOnSwitch => SPARSE_SHAPE,
            _ => PORT_SHAPE,
        };
        let mut run = LoadRun::start(
            options,
            Shape {
                zone_shares,
                ..shape
            },
        );
        match self {
            Self::ZoneLoss => {
                run.run_steady_phase();
                run.cut_off_zone(1.0)
            }
            Self::ZoneLossOnSwitch => run.cut_off_zone_on_switch(),
            Self::NodeRestart => run.restart_and_add_nodes(),
            Self::HighUtilization | Self::BusyZone => {
                run.run_steady_phase();
                run.run_phase("80% busy", 3, 1.5);
                run.run_phase("90% busy", 4, 1.69);
            }
            Self::SlowComputeNetwork => run.slow_down_compute_node(),
            Self::SlowReplicas => run.slow_down_replicas(),
            Self::WorkerOverload => {
                run.run_steady_phase();
                run.run_phase("2x 0-3 s", 3, 3.75);
                run.run_phase("2x 3-6 s", 3, 3.75);
            }
            Self::CpuShortage => run.withhold_cpu(),
            Self::DiskStall => run.stall_disks(),
            Self::SlowDisks => run.slow_down_disks(),
            Self::ProcessStall => run.stall_processes(),
            Self::SlowUplink => run.slow_down_uplink(),
            Self::CpuOverload => return overload_cpu(options),
            Self::SlowEdgeCpu | Self::SlowEdgeNetwork => run.slow_down_edges(self),
        }
        run.finish()
    }
}

impl LoadRun {
    /// Before it, nodes measure the function. After it, its last requests end before any fault.
    fn run_steady_phase(&mut self) {
        self.send_requests(WARM_UP_PERIOD, 1.0);
        self.run_phase("steady", 2, 1.0);
        self.send_requests(Duration::from_millis(200), 1.0);
    }

    fn run_recovery_phases(&mut self) {
        self.run_phase("trigger", TRIGGER_SECONDS, 1.0);
        self.run_phase("after 0-3 s", 3, 1.0);
        self.run_phase("after 3-6 s", 3, 1.0);
        self.run_phase("after 6-12 s", 6, 1.0);
    }

    /// The cut outlasts the leases, so the zone's compute nodes return as new incarnations.
    fn cut_off_zone(&mut self, load: f64) {
        let paths = self.list_paths_of_first_zone();
        for &(from, to) in &paths {
            (self.simulation.network).block_path(&mut self.simulation.timeline, from, to);
        }
        self.run_phase("cut 0-1 s", 1, load);
        self.run_phase("cut 1-4 s", 3, load);
        self.run_phase("cut 4-15 s", 11, load);
        for &(from, to) in &paths {
            (self.simulation.network).unblock_path(&mut self.simulation.timeline, from, to);
        }
        self.run_phase("back 0-3 s", 3, load);
        self.run_phase("back 3-10 s", 7, load);
    }

    fn cut_off_zone_on_switch(&mut self) {
        let load = f64::from(SPARSE_SHAPE.slots) / f64::from(PORT_SHAPE.slots);
        self.share_processor(&[Role::ZoneRouter], 1.0);
        self.send_requests(4 * WARM_UP_PERIOD, load);
        let seconds = 2;
        self.simulation.network.switch.packet_count = 0;
        self.run_phase("steady", seconds, load);
        let switch = &mut self.simulation.network.switch;
        let period = Duration::from_secs(seconds.into()).mul_f64(SWITCH_UTILIZATION);
        switch.packet_duration = period / switch.packet_count;
        self.send_requests(Duration::from_millis(200), load);
        self.cut_off_zone(load);
    }

    fn restart_and_add_nodes(&mut self) {
        self.run_steady_phase();
        let nodes = self.simulation.list_hosts(Role::Compute);
        self.simulation.push_input(nodes.start, Input::Drain);
        self.run_phase("restart", 4, 1.0);
        self.simulation.end_outage(nodes.end - 1);
        self.run_phase("join", 4, 1.0);
    }

    fn withhold_cpu(&mut self) {
        let index = self.share_processor(&[Role::Compute, Role::ZoneRouter], 0.45);
        self.run_steady_phase();
        let end = self.simulation.timeline.now + Duration::from_secs(TRIGGER_SECONDS.into());
        self.simulation.network.cpu.processors[index].shortage = (end, TRIGGER_SHARE);
        self.run_recovery_phases();
    }

    fn stall_disks(&mut self) {
        self.run_steady_phase();
        for stall in STALL_DURATIONS {
            // Each disk starts a sync within this period, and later syncs wait for that one.
            set_extra_sync_delay(&mut self.simulation, stall);
            (self.simulation).schedule_callback(Duration::from_millis(30), |simulation| {
                set_extra_sync_delay(simulation, Duration::ZERO)
            });
            self.run_phase(&format!("{stall:?}"), 4, LIGHT_LOAD);
        }
    }

    fn slow_down_disks(&mut self) {
        self.run_steady_phase();
        set_extra_sync_delay(&mut self.simulation, Duration::from_millis(200));
        self.run_phase("slow 0-4 s", 4, 0.1);
        set_extra_sync_delay(&mut self.simulation, Duration::ZERO);
        self.run_phase("after 0-3 s", 3, 1.0);
    }

    fn stall_processes(&mut self) {
        self.run_steady_phase();
        for (name, roles) in [("compute", &[Role::Compute][..]), ("all", &SERVER_ROLES)] {
            for stall in STALL_DURATIONS {
                let simulation = &mut self.simulation;
                for role in roles {
                    for host in simulation.list_hosts(*role) {
                        (simulation.network.cpu).stall_host(simulation.timeline.now, host, stall);
                    }
                }
                self.run_phase(&format!("{name} {stall:?}"), 4, LIGHT_LOAD);
            }
        }
    }

    fn slow_down_uplink(&mut self) {
        let request_rate = REQUESTS_PER_COMPUTE_NODE * f64::from(self.options.compute_nodes);
        let bytes_per_second = request_rate * (IMAGE_BYTES + 600) as f64 / 0.8;
        self.simulation.network.uplink = Some(Uplink {
            channel: Channel::new(bytes_per_second),
            buffer: Duration::from_millis(200),
        });
        self.run_steady_phase();
        for (seconds, share) in [(0, TRIGGER_SHARE), (TRIGGER_SECONDS, 1.0)] {
            let delay = Duration::from_secs(seconds.into());
            self.simulation.schedule_callback(delay, move |simulation| {
                let uplink = simulation.network.uplink.as_mut();
                uplink.expect("it was just set").channel.bytes_per_second =
                    share * bytes_per_second;
            });
        }
        self.run_recovery_phases();
    }

    fn slow_down_edges(&mut self, situation: Situation) {
        self.run_steady_phase();
        let edges = self.simulation.list_hosts(Role::Edge);
        // The edge router of the rank at one quarter has the mean load.
        let slow_edges = (edges.clone().skip(edges.len() / 4)).take(edges.len().div_ceil(16));
        for edge in slow_edges {
            match situation {
                Situation::SlowEdgeCpu => self.limit_cpu_to_recent_use(edge),
                _ => {
                    self.simulation.network.host_links[edge].extra_delay = Duration::from_millis(50)
                }
            }
        }
        self.run_phase("slow 0-3 s", 3, 1.0);
        self.run_phase("slow 3-10 s", 7, 1.0);
        self.run_phase("slow 10-13 s", 3, 1.0);
    }

    fn slow_down_compute_node(&mut self) {
        self.run_steady_phase();
        let node = self.simulation.list_hosts(Role::Compute).start;
        self.simulation.network.host_links[node].extra_delay = Duration::from_millis(20);
        self.run_phase("slow 0-3 s", 3, 1.0);
        self.run_phase("slow 3-9 s", 6, 1.0);
        self.simulation.network.host_links[node].extra_delay = Duration::ZERO;
        self.run_phase("after 0-3 s", 3, 1.0);
    }

    fn slow_down_replicas(&mut self) {
        self.run_steady_phase();
        for host in self.simulation.list_hosts(Role::Compute) {
            self.simulation.network.host_links[host].extra_delay = Duration::from_millis(20);
        }
        self.run_phase("slow 0-2 s", 2, 1.5);
        self.run_phase("slow 2-5 s", 3, 1.5);
    }

    fn limit_cpu_to_recent_use(&mut self, host: HostId) {
        let cpu = &mut self.simulation.network.cpu;
        let index = cpu.find_index(host).expect("a node has a processor");
        let (first, last) = (
            &self.phases[0].1[0],
            &self.phases[self.phases.len() - 1].1[1],
        );
        cpu.processors[index].speed *= last.compute_utilization(first, index);
    }
}

fn set_extra_sync_delay(simulation: &mut Simulation, delay: Duration) {
    for host in simulation.list_hosts(Role::Compute) {
        simulation.hosts[host].disk.set_extra_sync_delay(delay);
    }
}

/// Each rate gets a new cluster. The highest is the one, to within 3%, at which 99.9% of the requests
/// have a result and the p99 is under a quarter of the deadline.
fn overload_cpu(options: LoadOptions) -> Vec<PhaseReport> {
    let measure_load = |load, phases: &[(&str, u32)]| {
        let mut run = LoadRun::start(options, PORT_SHAPE);
        run.share_processor(&SERVER_ROLES, 0.15);
        run.send_requests(WARM_UP_PERIOD, 0.2);
        run.send_requests(2 * WARM_UP_PERIOD, load);
        (phases.iter()).for_each(|&(name, seconds)| run.run_phase(name, seconds, load));
        run.finish()
    };
    let is_served = |phase: &PhaseReport| {
        phase.get_result_share() >= 0.999 && phase.latencies[1] < DEADLINE / 4
    };
    let (mut highest_load, mut step, mut phases) = (0.3, 0.2, Vec::new());
    for _ in 0..5 {
        let candidate = measure_load(highest_load + step, &[("highest rate", 2)]);
        if candidate.iter().all(is_served) {
            (highest_load, phases) = (highest_load + step, candidate);
        }
        step /= 2.0;
    }
    phases.extend(measure_load(
        1.5 * highest_load,
        &[("1.5x 1-6 s", 5), ("1.5x 6-16 s", 10)],
    ));
    phases.extend(measure_load(
        3.0 * highest_load,
        &[("3x 1-6 s", 5), ("3x 6-16 s", 10)],
    ));
    phases
}
