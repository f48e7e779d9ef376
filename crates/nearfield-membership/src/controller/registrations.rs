//! Turns registrations into incarnations, or refuses them.
//!
//! A refused node exits for good. A refusal is therefore linearizable: it needs a current map, and no
//! earlier registration of the node that could still commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use nearfield_wire::Time;

use super::Actions;
use crate::map::*;
use crate::{ControlMessage, Registration};

/// The registrations of one term of leadership, by node name.
#[derive(Clone, Debug, Default)]
pub(super) struct Registrations {
    /// Those whose senders are connected and await an answer, each with its first arrival time.
    waiting: BTreeMap<String, (Time, Registration)>,
    /// Those in any proposal for the next map version. A proposal cannot be withdrawn, so they are
    /// proposed again until that version commits.
    proposed: BTreeMap<String, Registration>,
}

impl Registrations {
    /// Returns whether `registration` has committed, in which case its sender gets the map.
    pub fn handle_registration(
        &mut self,
        now: Time,
        registration: Registration,
        map: &Arc<ClusterMap>,
        out: &mut Actions,
    ) -> bool {
        let name = registration.descriptor.name.clone();
        match check_registration(&registration, map) {
            RegistrationStatus::Committed => {
                out.send(&name, ControlMessage::Snapshot(Arc::clone(map)));
                return true;
            }
            RegistrationStatus::Superseded => {}
            RegistrationStatus::New | RegistrationStatus::Refused(_) => {
                if self
                    .waiting
                    .get(&name)
                    .is_none_or(|(_, waiting)| *waiting != registration)
                {
                    self.waiting.insert(name, (now, registration));
                }
            }
        }
        false
    }

    /// The sender may have exited. If it has not, it registers again when it reconnects.
    pub fn handle_peer_down(&mut self, name: &str) {
        self.waiting.remove(name);
    }

    /// Answers the registrations that are in the new `map`, and returns their node names.
    pub fn handle_commit(&mut self, map: &Arc<ClusterMap>, out: &mut Actions) -> Vec<String> {
        self.proposed.clear();
        std::mem::take(&mut self.waiting)
            .into_iter()
            .filter_map(|(name, (received_at, registration))| {
                self.handle_registration(received_at, registration, map, out)
                    .then_some(name)
            })
            .collect()
    }

    /// Sends the refusals that a quorum confirmation which began at `started_at` covers.
    pub fn send_refusals(&mut self, started_at: Time, map: &ClusterMap, out: &mut Actions) {
        self.waiting.retain(|name, (received_at, registration)| {
            if *received_at < started_at
                && !self.proposed.contains_key(name)
                && let RegistrationStatus::Refused(reason) = check_registration(registration, map)
            {
                let launch = registration.launch;
                out.send(name, ControlMessage::Refused { launch, reason });
                return false;
            }
            true
        });
    }

    /// Adds the new incarnations to `draft`.
    pub fn plan_incarnations(&mut self, draft: &mut Draft) {
        let map = draft.get_base();
        let batch = self
            .waiting
            .iter()
            .filter(|(_, (_, registration))| {
                matches!(
                    check_registration(registration, map),
                    RegistrationStatus::New
                )
            })
            .map(|(name, (_, registration))| (name.clone(), registration.clone()));
        self.proposed.extend(batch);
        for registration in self.proposed.values() {
            add_incarnation(registration, draft);
        }
    }
}

enum RegistrationStatus {
    New,
    Committed,
    /// A later launch on the same host has registered, so this message is a delayed one.
    Superseded,
    Refused(String),
}

fn check_registration(registration: &Registration, map: &ClusterMap) -> RegistrationStatus {
    let Registration {
        descriptor: NodeDescriptor {
            name, is_witness, ..
        },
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
    if node.is_some_and(|node| node.is_witness != *is_witness) {
        return RegistrationStatus::Refused(format!(
            "the role of {name} has changed between compute and witness; remove the node, and add it under another name"
        ));
    }
    let is_abandoned = !registration.has_empty_disk()
        && node.is_some_and(|node| node.state == NodeState::ForceRemoved);
    let problem = match disk_label {
        Some(label) if label.cluster_id != map.get_cluster_id() => format!(
            "belongs to cluster {}, but the controllers run cluster {}",
            label.cluster_id,
            map.get_cluster_id()
        ),
        Some(label) if label.node_name != *name => format!("belongs to node {}", label.node_name),
        _ if is_abandoned => "was abandoned by `node remove --force`".to_owned(),
        _ => return RegistrationStatus::New,
    };
    RegistrationStatus::Refused(format!(
        "the data directory of {name} {problem}; to join, start with an empty one"
    ))
}

/// Adds an incarnation for a registration whose status is `New`.
pub(super) fn add_incarnation(registration: &Registration, draft: &mut Draft) {
    let Registration {
        descriptor,
        launch,
        dead_host_locks,
        disk_label,
        ..
    } = registration;
    let known_id = draft.find_node(&descriptor.name).map(|node| node.id);
    let Some(id) = known_id.or_else(|| draft.add_node(descriptor.clone())) else {
        return;
    };
    // A removed node joins again with an empty disk, once its removal is complete or forced.
    // Until then, or with its old disk, it only hands over its data.
    let may_join = registration.has_empty_disk()
        && (draft[id].state == NodeState::ForceRemoved
            || draft.count_shards(|copyset| copyset.depends_on(id)) == 0);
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
    node.record_disk(registration);
    if let Some(generation) = registration.left_generation
        && !node.has_left(generation)
        && (node.records.iter()).all(|record| record.incarnation.generation != generation)
    {
        node.record_leave(generation);
    }
    // A rebuilt map lacks the generations of a node whose join no reporting node had seen.
    let label_generations = disk_label.iter().flat_map(|label| &label.generations);
    node.generation = label_generations
        .copied()
        .fold(node.generation, u32::max)
        .saturating_add(1);
    if may_join {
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
