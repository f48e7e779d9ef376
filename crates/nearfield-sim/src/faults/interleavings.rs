//! Drives many identities of one copyset through random interleavings of the claim protocol.
//!
//! A run has several rounds. Each starts identities, changes their [message filters](super::messages),
//! calls earlier identities from other zones, and aims one fault at a protocol step.

use std::time::Duration;

use nearfield_claims::MessageKind;
use nearfield_wire::{Key, Role, Shard};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::FaultKind;
use super::messages::MessageRule;
use crate::function::draw_small_request;
use crate::scenario::{Scenario, choose_value};
use crate::simulation::Simulation;
use crate::workload::{Call, to_wire_identity};

/// The kinds that a filter may affect, each with the probability of that and the possible
/// percentages of links. They favour claims that reach two replicas, and stores that reach one.
const FILTERED_KINDS: &[(MessageKind, f64, &[u64])] = &[
    (MessageKind::Claim, 0.6, &[30, 40]),
    (MessageKind::Store, 0.7, &[35, 65, 65, 100]),
    (MessageKind::ThirdCopy, 0.8, &[100]),
    (MessageKind::Stored, 0.4, &[50, 100]),
    (MessageKind::Lookup, 0.4, &[35]),
    (MessageKind::Prepare, 0.4, &[35, 35, 65]),
    (MessageKind::Granted, 0.1, &[35, 65]),
    (MessageKind::Vote, 0.2, &[35]),
    (MessageKind::Release, 0.3, &[50, 100]),
    (MessageKind::Holder, 0.1, &[50, 100]),
];

/// The mean number of rounds in which an identity is called.
const ACTIVE_ROUND_COUNT: usize = 8;

/// Exceeds the validity of a gap report and the interval between polls together.
const GAP_CLOSING_TIME: Duration = Duration::from_secs(3);

const FAULT_KINDS: &[FaultKind] = &[
    FaultKind::Crash,
    FaultKind::Kill,
    FaultKind::PowerLoss,
    FaultKind::Pause,
    FaultKind::Drain,
    FaultKind::Partition,
    FaultKind::OneWayLink,
    FaultKind::ControllerPartition,
    FaultKind::SlowDisk,
    FaultKind::FailedSync,
    FaultKind::OldDisk,
    FaultKind::OldControllerDisks,
    FaultKind::Reset,
    FaultKind::Reset,
    FaultKind::Delete,
    FaultKind::Join,
    FaultKind::Remove,
];

/// The parameters and the state of the rounds.
#[derive(Clone, Debug)]
pub struct Interleavings {
    /// Every identity is in the copyset of this shard.
    shard: Shard,
    max_identities_per_round: usize,
    /// The entries of `FILTERED_KINDS` that this run uses.
    filtered_kinds: Vec<(MessageKind, f64, &'static [u64])>,
    /// The probability that a round loses the catch-up messages, which would repair most partial
    /// states within a second.
    catch_up_loss_probability: f64,
    long_probability: f64,
    /// Coordinators often lose the controllers, and so act on an old map.
    has_map_lag: bool,
    /// How many more calls the messages of this round may cause.
    reaction_count: usize,
}

impl Scenario {
    /// Most zones have one compute node, so a call's device selects its coordinator, and some
    /// coordinators are not replicas.
    pub fn generate_with_interleavings(rng: &mut SmallRng) -> Self {
        let mut scenario = Self::generate_random(rng);
        let topology = &mut scenario.topology;
        topology.compute_count = choose_value(rng, &[3, 4, 5, 6, 6, 6, 7, 7, 7, 7]);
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
        for _ in 0..rng.random_range(1..=kind_count + 1) {
            let kinds = [
                FaultKind::Crash,
                FaultKind::CoordinatorCrash,
                FaultKind::CoordinatorCrash,
            ];
            scenario.fault_kinds.push(choose_value(rng, &kinds));
        }
        for kind in [
            FaultKind::TwoReplicaLoss,
            FaultKind::ReplicaDrain,
            FaultKind::ReplicaFaults,
        ] {
            if rng.random_ratio(1, 3) {
                scenario
                    .fault_kinds
                    .extend(vec![kind; scenario.fault_kinds.len().div_ceil(3)]);
            }
        }
        scenario.fault_count = choose_value(rng, &[4, 8, 12]);
        // Lost claims cause gap reports, after which a survivor may not continue alone.
        let loses_claims =
            !scenario.fault_kinds.contains(&FaultKind::TwoReplicaLoss) || rng.random();
        let filtered_kinds = FILTERED_KINDS.iter().copied().filter(|(kind, ..)| {
            (loses_claims || *kind != MessageKind::Claim) && rng.random_ratio(7, 8)
        });
        let filtered_kinds = filtered_kinds.collect();
        scenario.interleavings = Some(Interleavings {
            shard: rng.random_range(0..nearfield_control::SHARD_COUNT as Shard),
            max_identities_per_round: choose_value(rng, &[1, 2, 4, 12]),
            filtered_kinds,
            catch_up_loss_probability: choose_value(rng, &[0.1, 0.5, 1.0]),
            long_probability: choose_value(rng, &[0.0, 0.3, 1.0]),
            has_map_lag: rng.random_ratio(1, 4),
            reaction_count: 0,
        });
        scenario
    }
}

impl Simulation {
    /// Runs round `index`, and schedules the next one.
    pub fn run_interleaving_round(&mut self, index: usize) {
        let mut kind = choose_value(&mut self.timeline.rng, &self.scenario.fault_kinds);
        let shard = self.get_interleavings_mut().shard;
        // The rules of a shard with missing disks all concern executors that die.
        if !self
            .consensus
            .get_map()
            .get_shard_copyset(shard)
            .missing_disks
            .is_empty()
        {
            self.recorder
                .coverage
                .increment("round", "with missing disks");
            kind = choose_value(
                &mut self.timeline.rng,
                &[
                    kind,
                    FaultKind::CoordinatorCrash,
                    FaultKind::CoordinatorCrash,
                ],
            );
        }
        if index > self.scenario.fault_count {
            self.get_interleavings_mut().reaction_count = 0;
            self.faults.message_filters.clear();
        } else if kind == FaultKind::TwoReplicaLoss && self.timeline.rng.random_ratio(4, 5) {
            // A survivor continues alone only if it has polled since its last gap report.
            self.faults.message_filters.clear();
            self.schedule_fault_step(GAP_CLOSING_TIME, move |simulation| {
                let count = simulation.timeline.rng.random_range(1..=3);
                simulation.start_identities(index, count, kind, Duration::ZERO);
            });
        } else {
            self.disturb_identities();
            let max_count = self.get_interleavings_mut().max_identities_per_round;
            let count = self.timeline.rng.random_range(1..=max_count);
            let delay = self.timeline.draw_duration(0.0..=0.4);
            self.start_identities(index, count, kind, delay);
        }
    }

    fn get_interleavings_mut(&mut self) -> &mut Interleavings {
        self.scenario
            .interleavings
            .as_mut()
            .expect("the suite has rounds")
    }

    /// Calls recent identities again, and changes some of their filters.
    fn disturb_identities(&mut self) {
        let &mut Interleavings {
            shard,
            max_identities_per_round,
            has_map_lag,
            ..
        } = self.get_interleavings_mut();
        let subject_count = self.workload.subjects.len();
        let recent_count = ACTIVE_ROUND_COUNT * max_identities_per_round.div_ceil(2);
        for subject_index in subject_count.saturating_sub(recent_count)..subject_count {
            let subject = &self.workload.subjects[subject_index];
            let (key, is_saved) = (subject.key, subject.is_saved);
            if self.timeline.rng.random_ratio(1, 4) {
                self.replace_filter(key);
            }
            let call_probability = if is_saved && !self.may_be_in_doubt(key) {
                0.15
            } else {
                0.6
            };
            if self.timeline.rng.random_bool(call_probability) {
                self.schedule_single_call(subject_index, 0.5);
            }
        }
        self.replace_shard_filter();
        if has_map_lag && self.timeline.rng.random() {
            let duration = self.timeline.draw_duration(0.5..=4.0);
            self.apply_fault(
                FaultKind::ControllerPartition,
                self.list_non_replicas(shard),
                duration,
            );
        }
    }

    /// Starts `count` identities, arms a fault after `fault_delay`, and schedules the round's end.
    fn start_identities(
        &mut self,
        index: usize,
        count: usize,
        kind: FaultKind,
        fault_delay: Duration,
    ) {
        let interleavings = self.get_interleavings_mut();
        interleavings.reaction_count = 3 * count + 2;
        let (shard, long_probability) = (interleavings.shard, interleavings.long_probability);
        for _ in 0..count {
            let subject_index = self.create_copyset_subject(shard, long_probability);
            self.replace_filter(self.workload.subjects[subject_index].key);
            for _ in 0..choose_value(&mut self.timeline.rng, &[1, 1, 2, 3]) {
                self.schedule_single_call(subject_index, 0.02);
            }
        }
        self.schedule_fault_step(fault_delay, move |simulation| {
            simulation.arm_fault(index, kind, shard)
        });
        let max_seconds = choose_value(&mut self.timeline.rng, &[0.4, 0.7, 1.0, 3.0]);
        let duration = Duration::from_secs_f64(self.timeline.rng.random_range(0.1..=max_seconds));
        let awaits_recovery = self.timeline.rng.random_ratio(5, 6);
        self.schedule_fault_step(duration, move |simulation| {
            simulation.end_interleaving_round(index, shard, awaits_recovery)
        });
    }

    /// With `awaits_recovery`, the next round starts once `shard` has a quorum again.
    fn end_interleaving_round(&mut self, index: usize, shard: Shard, awaits_recovery: bool) {
        let replicas = self.list_replicas(shard).into_iter();
        let isolated_count = replicas
            .filter(|&host| self.hosts[host].isolation_end > self.timeline.now)
            .count();
        if awaits_recovery && isolated_count >= 2 {
            self.schedule_fault_step(Duration::from_millis(300), move |simulation| {
                simulation.end_interleaving_round(index, shard, true)
            });
        } else {
            self.run_interleaving_round(index + 1);
        }
    }

    pub fn is_copyset_reconfiguring(&self) -> bool {
        self.scenario
            .interleavings
            .as_ref()
            .is_some_and(|interleavings| {
                self.consensus
                    .get_map()
                    .get_shard_copyset(interleavings.shard)
                    .next
                    .is_some()
            })
    }

    /// Sometimes changes the filter of `key`, or calls it, in the middle of a protocol step.
    pub fn react_to_message(&mut self, key: Key, kind: MessageKind) {
        let Some(interleavings) = &mut self.scenario.interleavings else {
            return;
        };
        let probability = match kind {
            MessageKind::Stored => 0.5,
            MessageKind::Granted | MessageKind::Store | MessageKind::Prepare => 0.1,
            _ => return,
        };
        if interleavings.reaction_count == 0 || !self.timeline.rng.random_bool(probability) {
            return;
        }
        interleavings.reaction_count -= 1;
        let mut subjects = self.workload.subjects.iter();
        if self.timeline.rng.random_ratio(1, 8) {
            self.replace_filter(key);
        } else if let Some(subject_index) = subjects.position(|subject| subject.key == key) {
            self.schedule_single_call(subject_index, 0.05);
        }
    }

    fn create_copyset_subject(&mut self, shard: Shard, long_probability: f64) -> usize {
        let shards = self
            .consensus
            .get_map()
            .get_shard_copyset(shard)
            .shards
            .clone();
        loop {
            let (request, function) = draw_small_request(
                &mut self.timeline,
                self.workload.subjects.len(),
                long_probability,
            );
            if shards.contains(&to_wire_identity(&request).compute_key().get_shard()) {
                return self.add_subject(request, function);
            }
        }
    }

    fn schedule_single_call(&mut self, subject_index: usize, max_delay_seconds: f64) {
        // A replica's messages to itself cannot be lost, so most calls go to other nodes' zones.
        let hosts = self.list_non_replicas(self.workload.subjects[subject_index].key.get_shard());
        let coordinator = hosts
            .choose(&mut self.timeline.rng)
            .filter(|_| self.timeline.rng.random_ratio(4, 5));
        let devices = self.list_hosts(Role::Device);
        let call = Call {
            device: coordinator.map(|host| devices.start + host % devices.len()),
            remaining_retries: choose_value(&mut self.timeline.rng, &[0, 0, 1]),
            ..self.draw_call(subject_index)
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
        let mut rules = Vec::new();
        for &(kind, probability, link_percentages) in &interleavings.filtered_kinds {
            if rng.random_bool(probability) {
                rules.push(MessageRule::generate_random(rng, kind, link_percentages));
            }
        }
        self.faults.message_filters.insert(Some(key), rules);
    }

    fn replace_shard_filter(&mut self) {
        let interleavings = self
            .scenario
            .interleavings
            .as_ref()
            .expect("the suite has rounds");
        let rng = &mut self.timeline.rng;
        let mut rules = Vec::new();
        for (kind, probability, link_percentage) in [
            (
                MessageKind::CatchUp,
                interleavings.catch_up_loss_probability,
                100,
            ),
            (MessageKind::Step, 0.1, 50),
            (MessageKind::Reassert, 0.1, 50),
        ] {
            if rng.random_bool(probability) {
                rules.push(MessageRule::generate_random(rng, kind, &[link_percentage]));
            }
        }
        self.faults.message_filters.insert(None, rules);
    }
}
