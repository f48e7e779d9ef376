//! Registers incarnations, evicts them and declares them dead.

use nearfield_wire::Time;

use super::observations::Observations;
use crate::lease::Grantor;
use crate::map::*;
use crate::{Intent, LEASE_DURATION, Registration};

pub(super) enum RegistrationStatus {
    New,
    Committed,
    /// A later launch on the same host has registered, so this message is a delayed one.
    Superseded,
    Refused(String),
}

pub(super) fn check_registration(
    registration: &Registration,
    map: &ClusterMap,
) -> RegistrationStatus {
    let Registration {
        descriptor: NodeDescriptor { name, .. },
        launch,
        disk_label,
        ..
    } = registration;
    let node = map.find_node(name);
    let mut records = node.iter().flat_map(|node| &node.records);
    match records.find(|record| record.launch.host_lock == launch.host_lock) {
        Some(record) if record.launch.sequence == launch.sequence => {
            return RegistrationStatus::Committed;
        }
        Some(record) if record.launch.sequence > launch.sequence => {
            return RegistrationStatus::Superseded;
        }
        _ => {}
    }
    let Some(label) = disk_label else {
        return RegistrationStatus::New;
    };
    let problem = if label.cluster_id != map.get_cluster_id() {
        format!(
            "belongs to cluster {}, but the controllers run cluster {}",
            label.cluster_id,
            map.get_cluster_id()
        )
    } else if label.node_name != *name {
        format!("belongs to node {}", label.node_name)
    } else if node.is_some_and(|node| {
        // A later generation has rejoined since this map, which a deposed leader may still hold.
        node.state == NodeState::ForceRemoved
            && label
                .generations
                .iter()
                .all(|generation| *generation <= node.generation)
    }) {
        "was abandoned by `node remove --force`".to_owned()
    } else {
        return RegistrationStatus::New;
    };
    RegistrationStatus::Refused(format!(
        "the data directory of {name} {problem}; to join, start with an empty one"
    ))
}

/// Adds an incarnation for a registration whose status is `New`.
pub(super) fn register(registration: &Registration, draft: &mut Draft) {
    let Registration {
        descriptor,
        launch,
        dead_host_locks,
        disk_label,
    } = registration;
    let known_id = draft.find_node(&descriptor.name).map(|node| node.id);
    let Some(id) = known_id.or_else(|| draft.add_node(descriptor.clone())) else {
        return;
    };
    let node = draft.edit_node(id);

    // The host proves its own earlier launches dead. One on another host must lose its lease.
    node.records.retain(|record| {
        record.launch.host_lock != launch.host_lock
            && !dead_host_locks.contains(&record.launch.host_lock)
    });
    node.records
        .iter_mut()
        .for_each(|record| record.liveness = Liveness::Evicting);

    node.zone.clone_from(&descriptor.zone);
    node.address.clone_from(&descriptor.address);
    node.generation += 1;
    node.disk_generations = disk_label
        .as_ref()
        .map(|label| label.generations.clone())
        .unwrap_or_default();
    // A removed node joins again with an empty disk. With its old one it only hands over its data.
    if disk_label.is_none() {
        node.state = NodeState::Member;
    }
    node.records.push(IncarnationRecord {
        incarnation: node.get_latest_incarnation(),
        launch: *launch,
        liveness: if node.state == NodeState::Member {
            Liveness::Active
        } else {
            Liveness::Draining
        },
        witness_sets: Vec::new(),
    });
}

/// Acts on each incarnation's intent, its silence and the expiry of its lease.
pub(super) fn update_liveness(
    now: Time,
    observations: &Observations,
    grantor: &Grantor,
    draft: &mut Draft,
) {
    // Fencing may rely only on evictions and deaths that have committed.
    let map = draft.get_base();
    for record in map.iter_records() {
        let incarnation = record.incarnation;
        let intent = observations.get_intent(incarnation);
        if grantor.is_fenced(now, record, map) || intent == Intent::Leave {
            draft.declare_dead(incarnation);
        } else if observations.get_silence(now, incarnation) >= LEASE_DURATION {
            draft.advance_liveness(incarnation, Liveness::Evicting);
        } else if intent == Intent::Drain {
            draft.advance_liveness(incarnation, Liveness::Draining);
        }
    }
}
