//! Drives many identities of one copyset through random interleavings of the claim protocol.
//!
//! A run has several rounds. Each starts identities, changes their [message filters](super::messages),
//! calls earlier identities from other zones, and aims one fault at a protocol step.

use std::time::Duration;

use nearfield_claims::MessageKind;
use nearfield_wire::{Key, Shard};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::FaultKind;
use super::messages::MessageRule;
use crate::function::draw_small_request;
use crate::scenario::{Scenario, choose_value};
use crate::simulation::Simulation;
use crate::workload::{Call, LONG_DEADLINE, to_wire_identity};

/// The kinds that a filter may affect. Repetition gives weight.
const FILTERED_KINDS: &[MessageKind] = &[
    MessageKind::Lookup,
    MessageKind::Claim,
    MessageKind::Claim,
    MessageKind::Prepare,
    MessageKind::Store,
    MessageKind::Store,
    MessageKind::Store,
    MessageKind::Granted,
    MessageKind::Stored,
    MessageKind::Stored,
    MessageKind::Vote,
    MessageKind::Release,
    MessageKind::Holder,
];

const FAULT_KINDS: &[FaultKind] = &[
    FaultKind::Crash,
    FaultKind::Kill,
    FaultKind::PowerLoss,
    FaultKind::Pause,
    FaultKind::Drain,
    FaultKind::Partition,
    FaultKind::OneWayLink,
    FaultKind::ControllerPartition,
    FaultKind::TwoReplicaLoss,
    FaultKind::TwoReplicaLoss,
    FaultKind::TwoReplicaLoss,
    FaultKind::ReplicaFaults,
    FaultKind::SlowDisk,
    FaultKind::FailedSync,
    FaultKind::OldDisk,
    FaultKind::Join,
    FaultKind::Remove,
];

/// The parameters and the state of the rounds.
#[derive(Clone, Debug)]
pub struct Interleavings {
    /// Every identity is in the copyset of this shard.
    shard: Shard,
    max_identities_per_round: usize,
    /// The kinds that this run's filters affect.
    filtered_kinds: Vec<MessageKind>,
    max_rule_count: usize,
    /// How many more calls the messages of this round may cause.
    reaction_count: usize,
}

impl Scenario {
    /// Most zones have one compute node, so a call's device selects its coordinator, and some
    /// coordinators are not replicas.
    pub fn generate_with_interleavings(rng: &mut SmallRng) -> Self {
        let mut scenario = Self::generate_random(rng);
        let topology = &mut scenario.topology;
        topology.compute_count = choose_value(rng, &[3, 4, 5, 6, 6, 7, 7, 8]);
        topology.zone_count = topology.compute_count;
        topology.zone_routers_per_zone = 1;
        topology.edge_count = topology.zone_count;
        topology.device_count = topology.zone_count;
        topology.controller_count = 3;
        (scenario.compute.slots, scenario.compute.long_slots) = (64, 64);
        scenario.compute.max_pending_identities = 1_000;
        scenario.router_limits.max_pending_requests = 1_000;
        scenario.router_limits.content_store_bytes = 0;
        scenario.duration = Duration::ZERO;
        scenario.identity_count = 0;

        let kind_count = choose_value(rng, &[0, 1, 1, 2, 3, 5]);
        scenario.fault_kinds = FAULT_KINDS
            .choose_multiple(rng, kind_count)
            .copied()
            .collect();
        let crash_weight = rng.random_range(1..=kind_count.max(1));
        scenario
            .fault_kinds
            .extend(vec![FaultKind::Crash; crash_weight]);
        scenario.fault_count = choose_value(rng, &[3, 5, 8, 12]);
        let filtered_count = choose_value(rng, &[3, 5, 8, FILTERED_KINDS.len()]);
        scenario.interleavings = Some(Interleavings {
            shard: rng.random_range(0..nearfield_control::SHARD_COUNT as Shard),
            max_identities_per_round: choose_value(rng, &[1, 3, 8, 8]),
            filtered_kinds: FILTERED_KINDS
                .choose_multiple(rng, filtered_count)
                .copied()
                .collect(),
            max_rule_count: choose_value(rng, &[2, 3, 5]),
            reaction_count: 0,
        });
        scenario
    }
}

impl Simulation {
    /// Runs round `index`, and schedules the next one.
    pub fn run_interleaving_round(&mut self, index: usize) {
        let interleavings = self
            .scenario
            .interleavings
            .as_mut()
            .expect("the suite has rounds");
        if index > self.scenario.fault_count {
            interleavings.reaction_count = 0;
            return self.faults.message_filters.clear();
        }
        interleavings.reaction_count = 3 * interleavings.max_identities_per_round;
        let (shard, max_count) = (interleavings.shard, interleavings.max_identities_per_round);

        for subject_index in 0..self.workload.subjects.len() {
            let subject = &self.workload.subjects[subject_index];
            let (key, is_saved) = (subject.key, subject.is_saved);
            if self.timeline.rng.random() {
                self.replace_filter(key);
            }
            if self
                .timeline
                .rng
                .random_ratio(1, if is_saved { 4 } else { 2 })
            {
                self.schedule_single_call(subject_index, 0.5);
            }
        }
        self.replace_shard_filter();
        if index < self.scenario.fault_count {
            for _ in 0..self.timeline.rng.random_range(1..=max_count) {
                let subject_index = self.create_copyset_subject(shard);
                self.replace_filter(self.workload.subjects[subject_index].key);
                for _ in 0..choose_value(&mut self.timeline.rng, &[1, 1, 2, 3]) {
                    self.schedule_single_call(subject_index, 0.02);
                }
            }
            let kind = choose_value(&mut self.timeline.rng, &self.scenario.fault_kinds);
            let delay = self.timeline.draw_duration(0.0..=0.4);
            self.schedule_fault_step(delay, move |simulation| {
                simulation.arm_fault(index, kind, shard)
            });
        }
        // A shard continues from a survivor about 12 s after it has lost two replicas.
        let is_recovering = self
            .list_replicas(shard)
            .iter()
            .filter(|&&host| self.hosts[host].isolation_end > self.timeline.now)
            .count()
            >= 2
            && self
                .consensus
                .get_map()
                .get_shard_copyset(shard)
                .missing_disks
                .is_empty();
        let max_seconds = choose_value(&mut self.timeline.rng, &[0.3, 0.6, 1.0, 3.0]);
        let mut duration =
            Duration::from_secs_f64(self.timeline.rng.random_range(0.1..=max_seconds));
        if is_recovering || self.timeline.rng.random_ratio(1, 12) {
            duration += Duration::from_secs(11);
        }
        self.schedule_fault_step(duration, move |simulation| {
            simulation.run_interleaving_round(index + 1)
        });
    }

    /// Sometimes changes the filter of `key`, or calls it, in the middle of a protocol step.
    pub fn react_to_message(&mut self, key: Key, kind: MessageKind) {
        let Some(interleavings) = &mut self.scenario.interleavings else {
            return;
        };
        let is_step = matches!(
            kind,
            MessageKind::Granted | MessageKind::Stored | MessageKind::Store | MessageKind::Prepare
        );
        if !is_step || interleavings.reaction_count == 0 || !self.timeline.rng.random_ratio(1, 6) {
            return;
        }
        interleavings.reaction_count -= 1;
        let mut subjects = self.workload.subjects.iter();
        if self.timeline.rng.random_ratio(1, 4) {
            self.replace_filter(key);
        } else if let Some(subject_index) = subjects.position(|subject| subject.key == key) {
            self.schedule_single_call(subject_index, 0.05);
        }
    }

    fn create_copyset_subject(&mut self, shard: Shard) -> usize {
        let shards = self
            .consensus
            .get_map()
            .get_shard_copyset(shard)
            .shards
            .clone();
        loop {
            let (request, function) =
                draw_small_request(&mut self.timeline, self.workload.subjects.len());
            if shards.contains(&to_wire_identity(&request).compute_key().get_shard()) {
                return self.add_subject(request, function);
            }
        }
    }

    fn schedule_single_call(&mut self, subject_index: usize, max_delay_seconds: f64) {
        let call = Call {
            subject_index,
            deadline: LONG_DEADLINE,
            remaining_retries: choose_value(&mut self.timeline.rng, &[0, 0, 1]),
            is_final: false,
        };
        let delay = self.timeline.draw_duration(0.0..=max_delay_seconds);
        self.schedule_call(call, delay);
    }

    fn replace_filter(&mut self, key: Key) {
        let interleavings = self
            .scenario
            .interleavings
            .as_ref()
            .expect("the suite has rounds");
        let rng = &mut self.timeline.rng;
        let mut rules = Vec::from_iter(
            (0..rng.random_range(1..=interleavings.max_rule_count)).map(|_| {
                let kind = choose_value(rng, &interleavings.filtered_kinds);
                MessageRule::generate_random(rng, kind)
            }),
        );
        if rng.random_ratio(2, 3) {
            rules.push(MessageRule::generate_random(rng, MessageKind::ThirdCopy));
        }
        self.faults.message_filters.insert(Some(key), rules);
    }

    /// Catch-up repairs most partial states within a second, so it often has to wait too.
    fn replace_shard_filter(&mut self) {
        let rng = &mut self.timeline.rng;
        let mut rules = Vec::new();
        for (kind, denominator) in [
            (MessageKind::CatchUp, 3),
            (MessageKind::Step, 10),
            (MessageKind::Reassert, 10),
        ] {
            if rng.random_ratio(1, denominator) {
                rules.push(MessageRule::generate_random(rng, kind));
            }
        }
        self.faults.message_filters.insert(None, rules);
    }
}
