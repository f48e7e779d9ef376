//! Lasting losses of several hosts under load. What remains must keep serving, without an operator.

use std::time::Duration;

use nearfield_membership::LEASE_DURATION;
use nearfield_wire::Role;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::fault_kind::FaultKind;
use crate::function::ends_in_error;
use crate::host::HostId;
use crate::scenario::{Scenario, Topology, choose_value};
use crate::simulation::Simulation;
use crate::test_request::Call;

const OUTAGE_DURATION: Duration = Duration::from_secs(90);
const CALL_INTERVAL: Duration = Duration::from_millis(50);
const CALL_DEADLINE: Duration = Duration::from_secs(5);

pub fn generate_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = Scenario::new(Topology {
        zone_count: 3,
        zone_routers_per_zone: 2,
        edge_count: 6,
        compute_count: choose_value(rng, &[9, 9, 12]),
        spare_count: 0,
        controller_count: 5,
        device_count: 6,
    });
    scenario.network.max_latency_seconds = choose_value(rng, &[0.000_2, 0.002]);
    scenario.router_limits.content_store_bytes = 0;
    (scenario.compute.slots, scenario.compute.long_slots) = (32, 32);
    scenario.fault_count = 1;
    scenario.max_kill_seconds = vec![0.1];
    scenario
}

impl Simulation {
    pub fn run_outage(&mut self, seed: u64) {
        self.start_cluster_before_devices();
        match seed % 3 {
            0 => self.lose_zone_and_host(),
            1 => self.lose_zone_routers(),
            _ => self.cut_off_zone(),
        }
        self.wait_for_recovery();
        self.verify_final_state();
    }

    /// The lost hosts have most of the controllers, so only witnesses renew the other nodes' leases.
    fn lose_zone_and_host(&mut self) {
        let mut lost_hosts = self.list_zone_hosts(0, &[Role::Compute, Role::Controller]);
        for role in [Role::Compute, Role::Controller] {
            let hosts = self.list_zone_hosts(1, &[role]);
            lost_hosts.push(choose_value(&mut self.timeline.rng, &hosts));
        }
        self.call_new_requests(20);
        let kind = choose_value(
            &mut self.timeline.rng,
            &[FaultKind::PowerLoss, FaultKind::Partition],
        );
        self.apply_fault(kind, lost_hosts.clone(), OUTAGE_DURATION);
        self.run_for(OUTAGE_DURATION - 3 * CALL_DEADLINE);
        for host in self.list_hosts(Role::Compute) {
            let name = &self.peers[host].name;
            assert!(
                lost_hosts.contains(&host) || self.is_ready(host),
                "{name} has lost its lease"
            );
        }
        let first_call = self.call_new_requests(40);
        assert!(self.count_results(first_call) > 0, "no shard serves");
        self.recorder.coverage.increment("outage", "zone and host");
    }

    fn lose_zone_routers(&mut self) {
        let routers = Vec::from_iter(self.list_hosts(Role::ZoneRouter));
        self.apply_fault(FaultKind::PowerLoss, routers, OUTAGE_DURATION);
        self.run_for(CALL_DEADLINE);
        let first_call = self.call_new_requests(200);
        self.run_for(OUTAGE_DURATION / 2);
        assert_eq!(self.count_results(first_call), 200, "calls have failed");
        self.recorder.coverage.increment("outage", "zone routers");
    }

    /// The zone's nodes hold claims when their leases end, and must still serve every saved result.
    fn cut_off_zone(&mut self) {
        self.call_new_requests(40);
        self.run_for(LEASE_DURATION);
        // A saved error takes two replicas to read.
        let saved_indexes = Vec::from_iter((0..40).filter(|index| {
            let request = &self.workload.test_requests[*index];
            request.is_saved && !ends_in_error(&request.request)
        }));
        self.call_new_requests(60);
        let roles = [
            Role::Compute,
            Role::Controller,
            Role::ZoneRouter,
            Role::Edge,
        ];
        let mut hosts = self.list_zone_hosts(0, &roles);
        let mut devices = self.list_hosts(Role::Device);
        let device = (devices.find(|device| hosts.contains(&self.list_device_edges(*device)[0])))
            .expect("each edge router has a device");
        hosts.push(device);
        self.apply_fault(FaultKind::Partition, hosts, OUTAGE_DURATION);
        self.run_for(3 * LEASE_DURATION);
        let first_call = self.workload.calls.len();
        for &index in &saved_indexes {
            let call = Call {
                device: Some(device),
                deadline: CALL_DEADLINE,
                ..Call::new(index)
            };
            self.schedule_call(call, Duration::ZERO);
            self.run_for(CALL_INTERVAL);
        }
        self.run_for(CALL_DEADLINE);
        let result_count = self.count_results(first_call);
        assert_eq!(
            result_count,
            saved_indexes.len(),
            "saved results are unavailable"
        );
        self.recorder.coverage.increment("outage", "cut-off zone");
    }

    fn list_zone_hosts(&self, zone_index: usize, roles: &[Role]) -> Vec<HostId> {
        let zone = format!("zone-{zone_index}");
        let hosts = roles.iter().flat_map(|role| self.list_hosts(*role));
        Vec::from_iter(hosts.filter(|host| self.peers[*host].zone == zone))
    }

    /// Returns the ID of the first call. The last calls are still pending.
    fn call_new_requests(&mut self, request_count: usize) -> usize {
        let first_call = self.workload.calls.len();
        for _ in 0..request_count {
            let is_long = self.timeline.rng.random_ratio(1, 8);
            let runtime =
                (self.timeline).draw_duration(if is_long { 1.0..=20.0 } else { 0.001..=0.3 });
            let call = Call {
                deadline: runtime + CALL_DEADLINE,
                ..Call::new(self.add_timed_request(is_long, runtime))
            };
            self.schedule_call(call, Duration::ZERO);
            self.run_for(CALL_INTERVAL);
        }
        first_call
    }

    fn count_results(&self, first_call: usize) -> usize {
        let requests = self.recorder.history.requests[first_call..].iter();
        requests.filter_map(|request| request.get_result()).count()
    }
}
