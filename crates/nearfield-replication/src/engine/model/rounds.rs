//! What the controller and the nodes that are connected to it do.

use std::sync::Arc;

use nearfield_membership::{
    Copyset, FormerMembers, Incarnation, NodeId, Phase, QUORUM, Reconfiguration, Recovery, Step,
    StepKind,
};
use nearfield_wire::Time;

use super::node::{Input, SharedMap};
use super::system::{PlannerInput, SHARD, State, System};
use crate::engine::gaps::SurvivorCheck;
use crate::topology::has_enough_sources;

impl System {
    pub fn run_round(&mut self, state: &mut State) {
        let positions = state.connected_nodes.iter().map(|index| {
            let node = self.get_node(state, index);
            (index, node.position, node.process.is_none())
        });
        self.update_planner(state, PlannerInput::Positions(positions.collect()));
        if !self.is_map_confirmed(state) || self.register_nodes(state) {
            return;
        }
        let map = Arc::clone(self.get_map(state));
        let mut incarnations = Vec::new();
        for index in state.connected_nodes.iter() {
            self.update_node(
                state,
                index,
                Input::InstallMap(SharedMap(Arc::clone(&map)), state.get_time()),
            );
            incarnations.push(map.get_nodes()[index].get_latest_incarnation());
        }
        for local in &incarnations {
            if ![state.full_node, state.copying_node].contains(&Some(local.node)) {
                self.poll_peers(state, *local, &incarnations);
            }
        }
        let reports = incarnations
            .iter()
            .map(|local| (*local, self.complete_steps(state, *local, &incarnations)));
        let input = PlannerInput::Plan(reports.collect(), state.full_node);
        self.update_planner(state, input);
    }

    /// Returns whether the shard stays without a quorum for as long as a copy lasts, although the
    /// controllers have decided how to recover it.
    pub fn is_blocked_by_copy(&mut self, state: &State) -> bool {
        let map = self.get_map(state);
        let copyset = map.get_shard_copyset(SHARD);
        let is_awaited = |next: &Reconfiguration| {
            let nodes = next.receivers.iter().map(|receiver| receiver.node);
            let (copying, others): (Vec<_>, Vec<_>) =
                nodes.partition(|node| Some(*node) == state.copying_node);
            // A shard with one intact disk and no record of a missing one must restore a second copy.
            !copying.is_empty() && (others.len() >= QUORUM || next.recovery == Recovery::Survivor)
        };
        if map.count_live_members(copyset) >= QUORUM || !copyset.next.iter().any(is_awaited) {
            return false;
        }
        let (mut waiting, mut finished) = (*state, *state);
        finished.copying_node = None;
        let mut is_open = |state: &mut State| {
            self.run_until_stable(state);
            let map = self.get_map(state);
            map.count_live_members(map.get_shard_copyset(SHARD)) >= QUORUM
        };
        !is_open(&mut waiting) && is_open(&mut finished)
    }

    pub fn evict_disconnected_nodes(&mut self, state: &mut State) {
        let records = self.get_map(state).iter_records();
        let incarnations: Vec<_> = records
            .map(|record| record.incarnation)
            .filter(|incarnation| !state.connected_nodes.contains(incarnation.node.to_index()))
            .collect();
        for incarnation in &incarnations {
            if self.find_process(state, *incarnation).is_some() {
                self.update_node(state, incarnation.node.to_index(), Input::LoseLease);
            }
        }
        self.update_planner(state, PlannerInput::DeclareDead(incarnations));
    }

    /// Starts a process on each connected node that has no live one. Returns whether there was any.
    fn register_nodes(&mut self, state: &mut State) -> bool {
        let is_live = |index: usize| {
            let process = self.get_node(state, index).process.as_ref();
            process.is_some_and(|process| self.get_map(state).is_live(process.topology.local))
        };
        let indexes = Vec::from_iter(
            state
                .connected_nodes
                .iter()
                .filter(|index| !is_live(*index)),
        );
        if indexes.is_empty() {
            return false;
        }
        let mut registrations = Vec::new();
        for &index in &indexes {
            self.update_node(state, index, Input::Stop);
            let descriptor = self.scenario.create_descriptor(index);
            registrations.push(self.get_node(state, index).create_registration(descriptor));
        }
        self.update_planner(state, PlannerInput::Register(registrations));
        for index in indexes {
            let map = SharedMap(Arc::clone(self.get_map(state)));
            self.update_node(
                state,
                index,
                Input::Start(NodeId(index as u16), map, state.get_time()),
            );
        }
        true
    }

    /// Lets `local` copy from the other `incarnations`, and close the gaps that they have recorded.
    fn poll_peers(&mut self, state: &mut State, local: Incarnation, incarnations: &[Incarnation]) {
        let (map, index) = (Arc::clone(self.get_map(state)), local.node.to_index());
        let mut reports = Vec::new();
        for observer in incarnations {
            let process = self.find_process(state, *observer).unwrap();
            let expired = process.reports.iter_expired_reports(Time::MAX, &map);
            reports.extend(
                expired
                    .filter(|(gap, _)| gap.replica == local)
                    .map(|report| (*observer, report)),
            );
        }
        let copyset = map.get_shard_copyset(SHARD);
        for &peer in incarnations.iter().filter(|peer| **peer != local) {
            if copyset.has_member(local) && copyset.has_member(peer) && !copyset.has_deferred_copy()
            {
                self.copy_outcome(state, peer, local);
            }
            let ended_gaps = reports.iter().map(|(_, report)| *report).collect();
            self.update_node(
                state,
                index,
                Input::Poll(peer, ended_gaps, state.get_time()),
            );
        }
        for (observer, (gap, number)) in reports {
            if self
                .find_process(state, local)
                .unwrap()
                .polls
                .is_closed(gap, number)
            {
                self.update_node(
                    state,
                    observer.node.to_index(),
                    Input::DeleteGap(gap, number),
                );
            }
        }
    }

    fn copy_outcome(&mut self, state: &mut State, source: Incarnation, receiver: Incarnation) {
        if self.get_node(state, source.node.to_index()).has_outcome {
            self.update_node(state, receiver.node.to_index(), Input::StoreOutcome);
        }
    }

    /// Returns the steps that `local` can complete with the other `incarnations`.
    fn complete_steps(
        &mut self,
        state: &mut State,
        local: Incarnation,
        incarnations: &[Incarnation],
    ) -> Vec<Step> {
        let map = Arc::clone(self.get_map(state));
        let mut steps = Vec::from_iter(
            map.get_former_members()
                .iter()
                .map(FormerMembers::create_step),
        );
        for copyset in map.get_copysets() {
            let Some(next) = &copyset.next else { continue };
            let has_sources = state.full_node != Some(local.node)
                && (state.copying_node != Some(local.node) || copyset.may_defer_copy(local))
                && has_enough_sources(next, |source| incarnations.contains(&source));
            let is_receiver = next.receivers.contains(&local);
            let mut kinds = Vec::new();
            if next.phase == Phase::Sealing {
                kinds.push(StepKind::Reasserted);
                kinds.extend(copyset.needs_stored_seal().then_some(StepKind::SealStored));
                kinds.extend((is_receiver && has_sources).then_some(StepKind::Merged));
            } else if !copyset.list_checked_sources().contains(&local) {
                kinds.extend((is_receiver && has_sources).then_some(StepKind::Copied));
            } else {
                kinds.extend(match self.check_survivor(state, copyset, next, local) {
                    Some(true) => has_sources.then_some(StepKind::Copied),
                    decision => decision.map(|_| StepKind::SurvivorIncomplete),
                });
            }
            if kinds.contains(&StepKind::Merged)
                && copyset.shards.contains(&SHARD)
                && !copyset.may_defer_copy(local)
            {
                let sources = next.sources.iter().chain(&next.returned_disks);
                for source in sources.filter(|source| incarnations.contains(source)) {
                    self.copy_outcome(state, *source, local);
                }
            }
            steps.extend(kinds.into_iter().map(|kind| Step {
                copyset: copyset.id,
                number: next.configuration.number,
                kind,
            }));
        }
        steps
    }

    /// Returns the decision of the check of `local`, which only connected observers answer.
    fn check_survivor(
        &mut self,
        state: &mut State,
        copyset: &Copyset,
        next: &Reconfiguration,
        local: Incarnation,
    ) -> Option<bool> {
        let (now, number) = (state.get_time(), next.configuration.number);
        let polls = &self.find_process(state, local).unwrap().polls;
        let (mut check, observers) =
            SurvivorCheck::start(polls, self.get_map(state), copyset, next, local);
        let (answering, awaited): (Vec<_>, Vec<_>) = (observers.into_iter())
            .partition(|observer| state.connected_nodes.contains(observer.node.to_index()));
        for observer in &answering {
            let mut reports = self.find_process(state, *observer).unwrap().reports.clone();
            let history = reports.report_history(now, number, check.member, &check.shards);
            check.record_history(now, polls, *observer, history);
        }
        for observer in answering {
            self.update_node(state, observer.node.to_index(), Input::AnswerQuery(number));
        }
        check.get_decision(!awaited.is_empty())
    }
}
