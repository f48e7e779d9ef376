//! The quorums that a coordinator can reach, whatever is connected to the controller.

use nearfield_membership::{Incarnation, Members, REPLICA_COUNT};

use super::node::{Input, Process};
use super::scenario::NodeSet;
use super::system::{SHARD, Save, State, System};
use crate::engine::gaps::Permits;
use crate::engine::links::Links;
use crate::message::Gap;
use crate::topology::{Topology, VoterSet};

/// The number of a coordinator's first gap report.
const REPORT_NUMBER: u64 = 1;

impl System {
    /// Returns replicas that would grant a claim although the outcome has been reported.
    pub fn find_uninformed_quorum(&self, state: &State) -> Option<Members> {
        let lacks_outcome =
            |member: &Incarnation| !self.get_node(state, member.node.to_index()).has_outcome;
        (self.iter_coordinators(state).filter(|_| state.is_saved))
            .filter(|coordinator| !self.is_in_doubt_or_given_up(state, coordinator))
            .flat_map(|coordinator| self.iter_quorums(state, coordinator))
            .find(|quorum| quorum.iter().all(lacks_outcome))
    }

    pub fn list_saves(&self, state: &State) -> Vec<Save> {
        let (mut saves, mut map_versions) = (Vec::new(), Vec::new());
        for coordinator in self.iter_coordinators(state) {
            // Coordinators with the same map differ only in their names.
            if map_versions.contains(&coordinator.map.get_version()) {
                continue;
            }
            map_versions.push(coordinator.map.get_version());
            let copyset = coordinator.map.get_shard_copyset(SHARD);
            for quorum in self.iter_quorums(state, coordinator) {
                let replicas = quorum.iter().map(|member| member.node.to_index()).collect();
                let bypassed = copyset.current.members.iter().find(|member| {
                    !quorum.contains(member)
                        && !coordinator.is_excluded_from_recovery(SHARD, **member)
                });
                let Some(&replica) = bypassed else {
                    saves.push(Save {
                        replicas,
                        report: None,
                    });
                    continue;
                };
                let gap = Gap {
                    replica,
                    reporter: coordinator.local,
                    first_shard: copyset.shards.start,
                    end_shard: copyset.shards.end,
                };
                let reports = NodeSet::iter_subsets(self.scenario.node_count)
                    .filter(|observers| {
                        self.is_minimal_permit(state, coordinator, &quorum, gap, *observers)
                    })
                    .map(|observers| Some((gap, observers)));
                saves.extend(reports.map(|report| Save { replicas, report }));
            }
        }
        saves
    }

    pub fn apply_save(&mut self, state: &mut State, save: Save) {
        state.is_saved = true;
        for index in save.replicas.iter() {
            self.update_node(state, index, Input::StoreOutcome);
        }
        if let Some((gap, observers)) = save.report {
            for index in observers.iter() {
                self.update_node(
                    state,
                    index,
                    Input::RecordGap(gap, REPORT_NUMBER, state.get_time()),
                );
            }
        }
    }

    fn iter_coordinators(&self, state: &State) -> impl Iterator<Item = &Topology> {
        (0..self.scenario.node_count)
            .filter_map(|index| self.get_node(state, index).process.as_ref())
            .filter(|process| process.has_lease)
            .map(|process| &process.topology)
    }

    /// Iterates over the sets of two or three members whose votes `coordinator` would count together.
    fn iter_quorums(&self, state: &State, coordinator: &Topology) -> impl Iterator<Item = Members> {
        let configuration = coordinator.get_configuration(SHARD);
        let members = &configuration.members;
        let get_voters = |member: &Incarnation| {
            let topology = &self.find_process(state, *member)?.topology;
            let is_current = topology.get_configuration(SHARD).number == configuration.number;
            (is_current && topology.is_replica(SHARD)).then(|| topology.get_voters(SHARD))
        };
        let votes = Vec::from_iter(members.iter().map(get_voters));
        NodeSet::iter_subsets(REPLICA_COUNT).filter_map(move |indexes| {
            let mut voters = coordinator.get_voters(SHARD);
            for index in indexes.iter() {
                voters = voters.intersect((*votes.get(index)?)?);
            }
            let quorum: Members = indexes.iter().map(|index| members[index]).collect();
            let selected = VoterSet::select(members, |member| quorum.contains(&member));
            (selected.is_quorum() && voters.intersect(selected) == selected).then_some(quorum)
        })
    }

    /// Returns whether `coordinator` may bypass the replica of `gap` once all `observers` have answered,
    /// and no sooner.
    fn is_minimal_permit(
        &self,
        state: &State,
        coordinator: &Topology,
        quorum: &Members,
        gap: Gap,
        observers: NodeSet,
    ) -> bool {
        let (now, map) = (state.get_time(), &coordinator.map);
        let mut permits = Permits::default();
        for member in quorum {
            let topology = &self.find_process(state, *member).unwrap().topology;
            permits.require_map_version(topology.observers_version);
        }
        permits.report_gap(
            now,
            coordinator,
            gap.replica,
            SHARD,
            &mut Links::new(coordinator.local.node),
        );
        let accepts_report =
            |process: &&Process| process.reports.accepts_report(&process.topology.map, gap);
        let mut is_granted = false;
        for index in observers.iter() {
            match self
                .get_node(state, index)
                .process
                .as_ref()
                .filter(accepts_report)
            {
                Some(process) if !is_granted && index != gap.replica.node.to_index() => {
                    is_granted =
                        permits.handle_recorded(process.topology.local.node, gap, REPORT_NUMBER)
                }
                _ => return false,
            }
        }
        permits.may_bypass(
            now,
            map.get_version(),
            gap.replica,
            map.get_shard_copyset(SHARD).id,
        )
    }
}
