//! The loss of two replicas that have granted an attempt, which random faults seldom produce.

use std::time::Duration;

use nearfield_wire::Key;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::fault_kind::FaultKind;
use crate::scenario::{Scenario, choose_value};
use crate::simulation::Simulation;

impl Scenario {
    /// Adds crashing requests and losses of grantors, in a cluster that can continue from survivors.
    pub fn generate_with_grantor_losses(rng: &mut SmallRng) -> Self {
        let mut scenario = Self::generate_random(rng);
        scenario.topology.compute_count = rng.random_range(5..=9);
        scenario.identity_count = 0;
        let crashes = vec![FaultKind::CrashingRequest; scenario.fault_kinds.len() / 2 + 1];
        scenario.fault_kinds.extend(crashes);
        scenario.fault_count = choose_value(rng, &[3, 6, 12]);
        scenario.grantor_loss_count = rng.random_range(1..=3);
        scenario
    }
}

impl Simulation {
    /// Starts requests that only the continuing members of a sealed copyset may learn of.
    pub fn schedule_calls_during_seal(&mut self) {
        if self.may_lose_grantors() && self.timeline.rng.random_ratio(1, 3) {
            let test_request_index = self.create_test_request(false);
            self.schedule_burst(test_request_index, Duration::ZERO);
        }
    }

    /// Sometimes makes two replicas that know of the execution of `key` fail for longer than a lease.
    pub fn schedule_grantor_loss(&mut self, key: Key) {
        if !self.may_lose_grantors() || self.timeline.rng.random_ratio(2, 3) {
            return;
        }
        self.scenario.grantor_loss_count -= 1;
        let max_delay_seconds = choose_value(&mut self.timeline.rng, &[0.05, 0.05, 3.0]);
        let delay = self.timeline.draw_duration(0.0..=max_delay_seconds);
        self.schedule_fault_step(delay, move |simulation| simulation.inject_grantor_loss(key));
    }

    fn may_lose_grantors(&self) -> bool {
        self.scenario.grantor_loss_count > 0 && self.faults.unfinished_count > 0
    }

    fn inject_grantor_loss(&mut self, key: Key) {
        let replicas = self.list_replicas(key.get_shard()).into_iter();
        let grantors = replicas
            .filter(|host| {
                let disk = &self.hosts[*host].disk;
                disk.has_outcome(&key) || disk.read_claim_record(&key).is_some()
            })
            .choose_multiple(&mut self.timeline.rng, 2);
        let kinds = [FaultKind::Kill, FaultKind::Pause, FaultKind::Partition];
        let kind = choose_value(&mut self.timeline.rng, &kinds);
        let duration = self.timeline.draw_duration(11.0..=60.0);
        self.apply_fault(kind, grantors, duration);

        let mut test_requests = self.workload.test_requests.iter();
        if let Some(test_request_index) =
            test_requests.position(|test_request| test_request.key == key)
        {
            for fraction in [0.5, 0.9, 1.1] {
                self.schedule_burst(test_request_index, duration.mul_f64(fraction));
            }
        }
    }
}
