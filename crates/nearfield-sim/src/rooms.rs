//! Two rooms with a witness at a third location.

use std::time::Duration;

use nearfield_wire::Role;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::fault_kind::FaultKind;
use crate::host::HostId;
use crate::process::WITNESS_ZONE;
use crate::report::Suite;
use crate::scenario::{Scenario, Topology, choose_value};
use crate::simulation::Simulation;
use crate::test_request::Call;

/// The suites that consecutive seeds of [`Suite::Rooms`] take in turn.
pub const BASE_SUITES: [Suite; 8] = [
    Suite::Faults,
    Suite::Attempts,
    Suite::Faults,
    Suite::Interleavings,
    Suite::Retention,
    Suite::Versions,
    Suite::JobFaults,
    Suite::Planned,
];

const RECOVERY_TIME: Duration = Duration::from_secs(15);
/// The witness renews the other room's leases until its eviction, so fencing takes a second lease.
const LINK_RECOVERY_TIME: Duration = Duration::from_secs(25);
const CALL_INTERVAL: Duration = Duration::from_millis(50);
const CALLS_PER_PHASE: u32 = 40;

/// Moves the nodes of `scenario` into two rooms, and adds the witness.
pub fn convert_to_rooms(scenario: &mut Scenario, rng: &mut SmallRng) {
    scenario.topology.zone_count = 2;
    scenario.topology.compute_count = choose_value(rng, &[3, 4, 4, 5, 6, 6, 8, 10]);
    scenario.has_witness = true;
}

pub fn generate_loss_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = Scenario::new(Topology {
        zone_count: 2,
        zone_routers_per_zone: 2,
        edge_count: 4,
        compute_count: choose_value(rng, &[4, 6, 7, 16]),
        spare_count: 0,
        controller_count: 5,
        device_count: 4,
    });
    scenario.has_witness = true;
    scenario.network.max_latency_seconds = choose_value(rng, &[0.000_2, 0.002]);
    scenario.router_limits.content_store_bytes = 0;
    scenario.fault_count = 4;
    scenario
}

impl Simulation {
    /// Loses each of the three locations and the link between the rooms in turn, under load.
    pub fn run_room_losses(&mut self) {
        self.start_cluster_before_devices();
        // A replica that is only slow must have no open gap when the other room is lost.
        for host in self.list_hosts(Role::Compute).take(2) {
            let delay_ms = choose_value(&mut self.timeline.rng, &[0, 20]);
            (self.hosts[host].disk).set_extra_sync_delay(Duration::from_millis(delay_ms));
        }
        let mut losses = [Some("zone-0"), Some(WITNESS_ZONE), Some("zone-1"), None];
        losses.shuffle(&mut self.timeline.rng);
        for lost_zone in losses {
            let duration = Duration::from_secs(choose_value(&mut self.timeline.rng, &[35, 80]));
            self.call_short_requests();
            match lost_zone {
                Some(zone) => {
                    let kinds = [FaultKind::PowerLoss, FaultKind::Partition];
                    let kind = choose_value(&mut self.timeline.rng, &kinds);
                    self.apply_fault(kind, self.list_zone_nodes(zone), duration);
                }
                None => self.disconnect_rooms(duration),
            }
            let recovery_time =
                self.timeline.now + lost_zone.map_or(LINK_RECOVERY_TIME, |_| RECOVERY_TIME);
            self.call_short_requests();
            // Only a call tells an idle device that its edge router has lost its compute nodes.
            self.run_for(recovery_time - self.timeline.now - CALL_INTERVAL * CALLS_PER_PHASE);
            self.call_short_requests();

            let first_call = self.call_short_requests();
            self.run_for(Duration::from_secs(3));
            for request in &self.recorder.history.requests[first_call..] {
                assert!(
                    request.get_result().is_some(),
                    "without {lost_zone:?}: {request:?}"
                );
            }
            self.recorder
                .coverage
                .increment("outage", "room, witness or link");
            self.wait_for_recovery();
            self.run_for(Duration::from_secs(5));
            self.wait_until("the shards have moved back", Self::check_membership);
        }
        self.verify_final_state();
    }

    fn list_zone_nodes(&self, zone: &str) -> Vec<HostId> {
        let nodes = 0..self.list_hosts(Role::Device).start;
        Vec::from_iter(nodes.filter(|host| self.peers[*host].zone == zone))
    }

    /// Both rooms still reach the witness and the devices.
    fn disconnect_rooms(&mut self, duration: Duration) {
        let mut paths = Vec::new();
        for first in self.list_zone_nodes("zone-0") {
            for second in self.list_zone_nodes("zone-1") {
                paths.extend([(first, second), (second, first)]);
            }
        }
        self.block_paths(paths, duration);
    }

    /// Calls new identities, and returns the ID of the first call.
    fn call_short_requests(&mut self) -> usize {
        let first_call = self.workload.calls.len();
        for _ in 0..CALLS_PER_PHASE {
            let runtime = self.timeline.draw_duration(0.001..=0.3);
            let call = Call::new(self.add_timed_request(false, runtime));
            self.schedule_call(call, Duration::ZERO);
            self.run_for(CALL_INTERVAL);
        }
        first_call
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::function::{SHORT_FUNCTION_INDEX, build_image_request};

    /// A compute node's `unavailable` does not say whether the node or the shard lacks a quorum, so
    /// the edge router and then the zone router try other nodes.
    #[test]
    fn an_image_for_a_shard_without_a_quorum_reaches_one_compute_node() {
        let mut rng = SmallRng::seed_from_u64(0);
        let scenario = generate_loss_scenario(&mut rng);
        let mut simulation = Simulation::new(scenario, rng, false);
        simulation.start_cluster_before_devices();
        simulation.call_short_requests();
        let room = simulation.list_zone_nodes("zone-0");
        simulation.apply_fault(FaultKind::PowerLoss, room, 2 * RECOVERY_TIME);
        // The devices fail over, and the lost room's leases have not yet ended.
        simulation.call_short_requests();

        let initial_bytes = simulation.load_counters.input_bytes;
        for _ in 0..CALLS_PER_PHASE {
            let index = simulation.workload.test_requests.len();
            let request = build_image_request(index, Duration::from_millis(20));
            simulation.add_test_request(request, SHORT_FUNCTION_INDEX);
            simulation.schedule_call(Call::new(index), Duration::ZERO);
            simulation.run_for(CALL_INTERVAL);
        }
        simulation.run_for(Duration::from_secs(3));
        let [sent_bytes, _, received_bytes, _] = std::array::from_fn(|index| {
            simulation.load_counters.input_bytes[index] - initial_bytes[index]
        });
        assert!(
            received_bytes * 5 <= sent_bytes * 6,
            "{received_bytes} input bytes reached compute nodes, and devices sent {sent_bytes}"
        );
    }
}
