//! Keeps the agent's copy of the map up to date.

use std::mem;
use std::sync::Arc;

use nearfield_wire::Time;

use super::{Agent, AgentAction, get_witnesses};
use crate::map::*;
use crate::message::{DiskLabel, LifecycleState};

impl Agent {
    pub(super) fn handle_snapshot(&mut self, now: Time, snapshot: Arc<ClusterMap>) {
        if self.get_latest_map().is_some_and(|map| {
            map.get_cluster_id() != snapshot.get_cluster_id()
                || snapshot.conflicts_with(map.get_position())
        }) {
            return;
        }
        match &mut self.membership {
            Some((_, map)) if map.get_version() > snapshot.get_version() => return,
            Some((_, map)) => *map = snapshot,
            None => {
                let records = snapshot
                    .find_node(&self.config.descriptor.name)
                    .map_or(&[][..], |node| &node.records);
                let Some(record) = records
                    .iter()
                    .find(|record| record.launch == self.config.launch)
                else {
                    return;
                };
                let incarnation = record.incarnation;
                let disk_label = self.create_disk_label(incarnation, &snapshot);
                self.actions.push_back(AgentAction::Registered {
                    incarnation,
                    disk_label,
                });
                self.first_map_version = snapshot.get_version();
                self.membership = Some((incarnation, snapshot));
                self.next_heartbeat_at = now;
            }
        }
        self.needs_snapshot = false;
        self.connect_to_witnesses();
        self.handle_map_change(now);
    }

    pub(super) fn handle_delta(&mut self, now: Time, delta: &MapDelta) {
        let Some((incarnation, map)) = &mut self.membership else {
            return;
        };
        if delta.version <= map.get_version() {
            return;
        }
        if Arc::make_mut(map).apply_delta(delta).is_err() {
            return self.request_snapshot(now);
        }
        if delta.nodes.iter().any(|node| node.id == incarnation.node) {
            self.connect_to_witnesses();
        }
        self.handle_map_change(now);
    }

    pub(super) fn request_snapshot(&mut self, now: Time) {
        if !mem::replace(&mut self.needs_snapshot, true) {
            self.next_heartbeat_at = now;
        }
    }

    /// Adds `incarnation` to the disk's label, and drops the generations that no shard names.
    fn create_disk_label(&self, incarnation: Incarnation, map: &ClusterMap) -> DiskLabel {
        let is_member = |generation: &u32| {
            let earlier = Incarnation::new(incarnation.node, *generation);
            map.get_copysets()
                .iter()
                .any(|copyset| copyset.has_member(earlier))
        };
        let earlier_generations = self
            .config
            .disk_label
            .iter()
            .flat_map(|label| &label.generations);
        DiskLabel {
            cluster_id: map.get_cluster_id(),
            node_name: self.config.descriptor.name.clone(),
            generations: earlier_generations
                .copied()
                .filter(is_member)
                .chain([incarnation.generation])
                .collect(),
        }
    }

    fn connect_to_witnesses(&mut self) {
        let Some((incarnation, map)) = &self.membership else {
            return;
        };
        let witnesses = get_witnesses(map, *incarnation)
            .iter()
            .filter(|witness| *witness != incarnation);
        for node in witnesses.filter_map(|witness| map.get_node(witness.node)) {
            self.actions.push_back(AgentAction::Connect {
                name: node.name.clone(),
                address: node.address.clone(),
            });
        }
    }

    fn handle_map_change(&mut self, now: Time) {
        let Some((incarnation, map)) = &self.membership else {
            return;
        };
        if let Some(counter) = map.get_age() {
            self.age.record_commit(now, counter);
        }
        let liveness = match map.get_record(*incarnation) {
            Some(record) if record.liveness != Liveness::Evicting => record.liveness,
            _ => return self.handle_eviction(),
        };
        self.steps.retain(|step| map.is_pending(step));
        if self.actions.back() != Some(&AgentAction::MapChanged) {
            self.actions.push_back(AgentAction::MapChanged);
        }
        if liveness >= Liveness::Draining {
            self.intent = self.intent.max(LifecycleState::Drain);
        }
        if liveness == Liveness::Drained {
            self.finish_drain();
        }
    }
}
