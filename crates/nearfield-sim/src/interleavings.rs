//! Draws the topology, the faults and the filtered messages of one run.

use std::time::Duration;

use nearfield_replication::MessageKind;
use nearfield_wire::Shard;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use crate::fault_kind::FaultKind;
use crate::scenario::{Interleavings, Scenario, choose_value};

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
            shard: rng.random_range(0..nearfield_membership::SHARD_COUNT as Shard),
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
