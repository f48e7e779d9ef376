//! Several sites, each a whole cluster, through cuts between them and losses of their machines.
//!
//! The first site is the home of the usual functions, so the usual checks cover their calls from every
//! site. The other sites run only the site-scoped functions.

mod capacity;

use std::time::Duration;

use nearfield_membership::Operation;
use nearfield_wire::{ErrorCode, Role};
use rand::Rng;
use rand::rngs::SmallRng;

pub use self::capacity::{CapacityReport, SiteLoad, measure_capacity};
use crate::fault_kind::FaultKind;
use crate::function::VERSIONS;
use crate::host::HostId;
use crate::scenario::{Scenario, Topology, choose_value};
use crate::simulation::Simulation;
use crate::simulation::site_calls::FAILOVER_FUNCTION;

const CALL_INTERVAL: Duration = Duration::from_millis(100);
const DEADLINE: Duration = Duration::from_secs(5);
/// Most calls repeat one of these, so that both sides of a cut answer the same parameters.
const SERIAL_NUMBER_COUNT: usize = 30;
/// From this long after the loss of a site, its devices' calls must fail over.
const FAILOVER_DELAY: Duration = Duration::from_secs(10);
/// The site that activates the second version of the function with `failover`.
const ACTIVATING_SITE: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
enum SiteFault {
    /// The site and its devices lose both directions to the others.
    Cut,
    OneWayCut,
    /// Its nodes lose power, and its devices still reach the others.
    Loss,
    /// Only its compute nodes do.
    ComputeLoss,
    /// One node crashes, pauses or loses power.
    NodeFault,
}

struct ScheduledFault {
    kind: SiteFault,
    site: usize,
    start_us: u64,
    end_us: u64,
}

pub(crate) fn generate_scenario(rng: &mut SmallRng) -> Scenario {
    let site_count = choose_value(rng, &[2, 2, 3]);
    let zone_count = site_count * choose_value(rng, &[1, 1, 3]);
    let edge_count = 2 * zone_count;
    let mut scenario = Scenario::new(Topology {
        zone_count,
        zone_routers_per_zone: choose_value(rng, &[1, 2]),
        edge_count,
        compute_count: 3 * site_count,
        spare_count: 0,
        controller_count: 3 * site_count,
        device_count: edge_count,
    });
    scenario.site_count = site_count;
    scenario.has_site_functions = true;
    scenario.network.site_latency = Duration::from_millis(choose_value(rng, &[0, 5, 20, 60]));
    scenario.has_direct_links = rng.random_ratio(3, 4);
    scenario.router_limits.content_store_bytes = choose_value(rng, &[0, 1 << 20]);
    scenario.query_probability = choose_value(rng, &[0.0, 0.2]);
    scenario.submits_detached_calls = rng.random();
    scenario.duration = Duration::from_secs(30);
    scenario.identity_count = 12;
    scenario.fault_count = choose_value(rng, &[1, 1, 2, 4]);
    scenario
}

impl Simulation {
    pub(crate) fn run_sites(&mut self) {
        self.start_cluster_before_devices();
        self.schedule_workload();
        let duration = self.scenario.duration;
        for index in 0..duration.div_duration_f64(CALL_INTERVAL) as u32 {
            self.schedule_fault_step(index * CALL_INTERVAL, Self::start_random_site_call);
        }
        let activation_delay = self.timeline.rng.random_range(Duration::ZERO..duration);
        self.schedule_fault_step(activation_delay, |simulation| {
            let operation = Operation::Activate {
                function: FAILOVER_FUNCTION.into(),
                version: VERSIONS[1].into(),
            };
            simulation.submit_site_operation(ACTIVATING_SITE, operation);
        });
        let faults =
            Vec::from_iter((0..self.scenario.fault_count).map(|_| self.schedule_site_fault()));
        self.run_for(duration);
        self.wait_for_recovery();
        self.check_site_availability(&faults);
        self.verify_final_state();
        self.check_site_promises();
    }

    fn start_random_site_call(&mut self) {
        let devices = self.list_hosts(Role::Device);
        let rng = &mut self.timeline.rng;
        let serial_number = match rng.random_ratio(1, 3) {
            true => SERIAL_NUMBER_COUNT + self.site_calls.calls.len(),
            false => rng.random_range(0..SERIAL_NUMBER_COUNT),
        };
        let (device, has_failover) = (rng.random_range(devices), rng.random());
        self.start_site_call(device, has_failover, serial_number, DEADLINE);
    }

    fn schedule_site_fault(&mut self) -> ScheduledFault {
        use SiteFault::*;
        let rng = &mut self.timeline.rng;
        let kind = choose_value(rng, &[Cut, Cut, OneWayCut, Loss, ComputeLoss, NodeFault]);
        let site = rng.random_range(0..self.scenario.site_count);
        let delay = rng.random_range(Duration::ZERO..self.scenario.duration / 2);
        let seconds = choose_value(rng, &[(0.1, 3.0), (3.0, 12.0), (15.0, 30.0), (15.0, 30.0)]);
        let duration = self.timeline.draw_duration(seconds.0..=seconds.1);
        self.schedule_fault_step(delay, move |simulation| {
            simulation.inject_site_fault(kind, site, duration)
        });
        let start_us = self.timeline.get_microseconds() + delay.as_micros() as u64;
        ScheduledFault {
            kind,
            site,
            start_us,
            end_us: start_us + duration.as_micros() as u64,
        }
    }

    fn inject_site_fault(&mut self, kind: SiteFault, site: usize, duration: Duration) {
        self.recorder.coverage.increment("site fault", kind.into());
        let hosts = (0..self.hosts.len()).filter(|host| self.network.host_sites[*host] == site);
        let mut hosts: Vec<HostId> = hosts.collect();
        let is_node = |host: &HostId| self.peers[*host].role != Role::Device;
        let host_fault = match kind {
            SiteFault::Cut => FaultKind::Partition,
            SiteFault::OneWayCut => FaultKind::OneWayPartition,
            SiteFault::Loss => {
                hosts.retain(is_node);
                FaultKind::PowerLoss
            }
            SiteFault::ComputeLoss => {
                hosts.retain(|host| self.peers[*host].role == Role::Compute);
                choose_value(
                    &mut self.timeline.rng,
                    &[FaultKind::PowerLoss, FaultKind::Kill],
                )
            }
            SiteFault::NodeFault => {
                hosts.retain(is_node);
                hosts = vec![choose_value(&mut self.timeline.rng, &hosts)];
                let kinds = [FaultKind::Crash, FaultKind::Pause, FaultKind::PowerLoss];
                choose_value(&mut self.timeline.rng, &kinds)
            }
        };
        self.apply_fault(host_fault, hosts, duration);
    }

    /// The promises allow any request to fail, so these checks keep them from holding vacuously.
    fn check_site_availability(&mut self, faults: &[ScheduledFault]) {
        let records = &self.site_calls.history.requests;
        for (call, record) in self.site_calls.calls.iter().zip(records) {
            let site = call.origin.map(|(site, _)| site);
            let description = format!(
                "the call from site {} at {} us got {:?} of site {site:?}",
                call.device_site, record.sent_us, record.reply
            );
            assert!(
                call.origin
                    .is_none_or(|(site, version)| version == 0 || site == ACTIVATING_SITE),
                "an activation has switched another site: {description}"
            );
            let is_busy = record
                .get_failure()
                .is_some_and(|(code, _)| code == ErrorCode::Busy);
            let mut own_faults = (faults.iter()).filter(|fault| {
                fault.site == call.device_site && fault.start_us < record.deadline_us
            });
            if own_faults.all(|fault| matches!(fault.kind, SiteFault::Cut | SiteFault::OneWayCut)) {
                assert!(
                    site == Some(call.device_site) || is_busy,
                    "a site without a fault of its own must serve itself: {description}"
                );
                self.recorder
                    .coverage
                    .increment("site call", "served by its own site");
            } else if let [fault] = faults
                && matches!(fault.kind, SiteFault::Loss | SiteFault::ComputeLoss)
                && record.sent_us > fault.start_us + FAILOVER_DELAY.as_micros() as u64
                && record.deadline_us < fault.end_us
                && call.has_failover
            {
                assert!(site.is_some() || is_busy, "no failover: {description}");
                self.recorder.coverage.increment("site call", "failed over");
            }
        }
    }
}
