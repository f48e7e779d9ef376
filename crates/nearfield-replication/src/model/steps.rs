//! The steps that a state allows.

use super::maps::*;
use super::process::Status;
use super::scenarios::Step;
use super::system::{State, System};
use crate::message::{ClaimMessage, Request};
use crate::topology::has_enough_sources;

impl System {
    pub fn list_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::with_capacity(32);
        self.list_reconfiguration_steps(state, &mut steps);
        for &id in &state.network {
            steps.push(Step::Deliver(id));
            let changes_replica = matches!(&self.get_envelope(id).message, ClaimMessage::Request(request) if !matches!(request, Request::Lookup(_)));
            steps.extend(
                (changes_replica && state.budget.lost_replies > 0)
                    .then_some(Step::DeliverAndLoseReply(id)),
            );
        }
        for node in self.scenario.get_coordinators() {
            let process = self.get_process(state, node);
            steps.extend(match process.status {
                _ if state.started_nodes >> node & 1 == 0 => Some(Step::Start(node)),
                Status::Running => Some(Step::FinishExecution(node)),
                Status::BackingOff => Some(Step::EndBackoff(node)),
                Status::Waiting if state.budget.timeouts > 0 => Some(Step::Timeout(node)),
                _ => None,
            });
            steps.extend(
                (process.status == Status::Running && state.budget.worker_crashes > 0)
                    .then_some(Step::CrashWorker(node)),
            );
            steps.extend(process.get_omitted_node().map(|_| Step::Hedge(node)));
            steps.extend(
                (process.is_active() && state.budget.crashes > 0).then_some(Step::Crash(node)),
            );
            let has_ended = state.started_nodes >> node & 1 == 1 && !process.is_active();
            steps.extend(
                (has_ended && self.is_alive(state, node) && state.budget.leaves > 0)
                    .then_some(Step::Leave(node)),
            );
        }
        self.list_maintenance_steps(state, &mut steps);
        steps
    }

    fn list_maintenance_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let map = self.get_map(state);
        let members = get_copyset(map)
            .current
            .members
            .iter()
            .map(|member| member.node.to_index());
        let members = members.filter(|node| self.is_alive(state, *node));
        for receiver in members.clone() {
            let replica = self.get_process(state, receiver);
            for source in members.clone().filter(|_| state.budget.copies > 0) {
                let outcome = &self.get_process(state, source).outcome;
                steps.extend(
                    (outcome.is_some() && *outcome != replica.outcome)
                        .then_some(Step::Copy { source, receiver }),
                );
            }
            let grants = replica
                .get_record()
                .into_iter()
                .flat_map(|record| record.iter_live_grants(map));
            let left_claims = grants.filter(|ballot| {
                !self
                    .get_process(state, ballot.owner.node.to_index())
                    .is_active()
            });
            steps.extend(left_claims.map(|ballot| Step::ReleaseGrant(receiver, ballot)));
        }
    }

    fn list_reconfiguration_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let map = self.get_map(state);
        let copyset = get_copyset(map);
        let has_latest_map =
            |node| self.get_process(state, node).topology.map.get_version() == map.get_version();
        let uses_map = |node| {
            let incarnation = get_incarnation(node);
            copyset.has_member(incarnation)
                || copyset.get_target_members().contains(&incarnation)
                || self.get_process(state, node).is_active()
                || (self.scenario.get_coordinators().contains(&node)
                    && state.started_nodes >> node & 1 == 0)
        };
        steps.extend(
            (0..NODE_COUNT)
                .filter(|node| !has_latest_map(*node) && uses_map(*node))
                .map(Step::InstallMap),
        );
        let have_all_seen_seal = steps.is_empty();

        let mut may_open = true;
        if let Some(next) = &copyset.next {
            may_open =
                next.recovery == nearfield_membership::Recovery::Quorum || have_all_seen_seal;
            for receiver in next
                .receivers
                .iter()
                .map(|receiver| receiver.node.to_index())
            {
                let is_merged = |source: usize| {
                    source == receiver || state.merged_sources[receiver] >> source & 1 == 1
                };
                let is_complete =
                    has_enough_sources(next, |source| is_merged(source.node.to_index()));
                may_open &= is_complete && has_latest_map(receiver);
                if !is_complete && has_latest_map(receiver) {
                    let sources = next.sources.iter().map(|source| source.node.to_index());
                    let disks = next.returned_disks.iter().map(|disk| disk.node.to_index());
                    steps.extend(
                        sources
                            .filter(|source| has_latest_map(*source))
                            .chain(disks)
                            .filter(|source| !is_merged(*source))
                            .map(|source| Step::Merge { source, receiver }),
                    );
                }
            }
        }
        match self
            .scenario
            .decisions
            .get(usize::from(state.decision_count))
        {
            Some(Decision::Open) if !may_open => {}
            decision => steps.extend(decision.map(|_| Step::Decide)),
        }
    }
}
