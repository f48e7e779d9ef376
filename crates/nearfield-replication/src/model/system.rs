//! Global states and the steps between them.
//!
//! A state holds indexes of interned processes, messages and maps. The production code runs once for
//! each pair of process state and input, and its result is reused.

use std::sync::Arc;

use hashbrown::HashMap;
use indexmap::IndexSet;
use nearfield_membership::{ClusterMap, NodeId, Recovery};
use smallvec::SmallVec;

use super::maps::*;
use super::process::{Envelope, Process};
use super::scenarios::{Budget, Id, Scenario, Step};
use crate::Ballot;
use crate::message::ClaimMessage;
use crate::operation::Operation;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    processes: [Id; NODE_COUNT],
    /// A sorted set.
    pub network: SmallVec<[Id; 16]>,
    map: Id,
    pub budget: Budget,
    pub decision_count: u8,
    /// A bit per node.
    pub started_nodes: u8,
    /// For each receiver, a bit per source.
    pub merged_sources: [u8; FIRST_COORDINATOR],
}

impl State {
    /// Returns whether the step from `previous` has only used up a message or a fault. Everything
    /// that can follow it can then follow `previous` too.
    pub fn is_subsumed_by(&self, previous: &Self) -> bool {
        (
            self.processes,
            self.map,
            self.started_nodes,
            self.merged_sources,
        ) == (
            previous.processes,
            previous.map,
            previous.started_nodes,
            previous.merged_sources,
        ) && self.network.iter().all(|id| previous.network.contains(id))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Input {
    Start,
    Envelope(Id),
    FinishExecution,
    CrashWorker,
    Cancel,
    Hedge,
    Timeout,
    Crash,
    Map(Id),
    Copy(Id),
    Merge(Id),
    MergeDisk(Id),
    Reassert(Id, u64),
    MarkInDoubt(u64),
    Release(Ballot),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Exit {
    Crash(usize),
    Leave(usize),
}

pub struct System {
    pub scenario: Scenario,
    processes: IndexSet<Process>,
    envelopes: IndexSet<Envelope>,
    maps: IndexSet<Arc<ClusterMap>>,
    transitions: HashMap<(Id, Input), (Id, Vec<Id>)>,
    /// The map that follows a map, by the decision's index and the node that has exited.
    map_updates: HashMap<(Id, u8, Option<Exit>), Id>,
}

impl System {
    pub fn new(scenario: Scenario) -> (Self, State) {
        let map = raise_protocol_version(&create_initial_map(), scenario.protocol_version);
        let has_survivor = scenario
            .decisions
            .iter()
            .any(|decision| matches!(decision, Decision::Seal(Recovery::Survivor, _)));
        let has_power_loss = scenario
            .decisions
            .iter()
            .any(|decision| matches!(decision, Decision::MergeDisks(_)));
        let system = Self {
            scenario,
            processes: (0..NODE_COUNT)
                .map(|node| Process::new(node, &map, has_survivor, has_power_loss))
                .collect(),
            envelopes: IndexSet::new(),
            maps: IndexSet::from([map]),
            transitions: HashMap::new(),
            map_updates: HashMap::new(),
        };
        (
            system,
            State {
                processes: std::array::from_fn(|node| node as Id),
                ..State::default()
            },
        )
    }

    pub fn get_process(&self, state: &State, node: usize) -> &Process {
        &self.processes[state.processes[node] as usize]
    }

    pub fn get_envelope(&self, id: Id) -> &Envelope {
        &self.envelopes[id as usize]
    }

    pub fn get_map(&self, state: &State) -> &Arc<ClusterMap> {
        &self.maps[state.map as usize]
    }

    pub fn is_alive(&self, state: &State, node: usize) -> bool {
        !self.get_map(state).get_nodes()[node].records.is_empty()
    }

    pub fn apply_step(&mut self, state: &mut State, step: Step) {
        let consume = |count: &mut u8| *count = count.saturating_sub(1);
        match step {
            Step::Start(node) => {
                state.started_nodes |= 1 << node;
                self.apply_input(state, node, Input::Start);
            }
            Step::Deliver(id) => self.deliver_envelope(state, id, true),
            Step::DeliverAndLoseReply(id) => {
                consume(&mut state.budget.lost_replies);
                self.deliver_envelope(state, id, false);
            }
            Step::FinishExecution(node) => self.apply_input(state, node, Input::FinishExecution),
            Step::CrashWorker(node) => {
                consume(&mut state.budget.worker_crashes);
                self.apply_input(state, node, Input::CrashWorker);
            }
            Step::Cancel(node) => self.apply_input(state, node, Input::Cancel),
            Step::Hedge(node) => self.apply_input(state, node, Input::Hedge),
            Step::EndBackoff(node) => self.apply_input(state, node, Input::Timeout),
            Step::Timeout(node) => {
                consume(&mut state.budget.timeouts);
                self.apply_input(state, node, Input::Timeout);
            }
            Step::Crash(node) => {
                consume(&mut state.budget.crashes);
                self.apply_input(state, node, Input::Crash);
                self.update_map(state, Some(Exit::Crash(node)));
            }
            Step::Leave(node) => {
                consume(&mut state.budget.leaves);
                self.update_map(state, Some(Exit::Leave(node)));
            }
            Step::InstallMap(node) => self.apply_input(state, node, Input::Map(state.map)),
            Step::Copy { source, receiver } => {
                consume(&mut state.budget.copies);
                self.apply_input(state, receiver, Input::Copy(state.processes[source]));
            }
            Step::Merge { source, receiver } => {
                state.merged_sources[receiver] |= 1 << source;
                let create_input = if self.is_alive(state, source) {
                    Input::Merge
                } else {
                    Input::MergeDisk
                };
                self.apply_input(state, receiver, create_input(state.processes[source]));
            }
            Step::ReleaseGrant(node, ballot) => {
                self.apply_input(state, node, Input::Release(ballot))
            }
            Step::Decide => {
                self.complete_recovery(state);
                self.update_map(state, None);
                state.decision_count += 1;
                state.merged_sources = Default::default();
            }
        }
    }

    fn deliver_envelope(&mut self, state: &mut State, id: Id, delivers_reply: bool) {
        state.network.retain(|other| *other != id);
        self.apply_input(state, self.get_envelope(id).receiver, Input::Envelope(id));
        let is_reply = |id: &Id| {
            matches!(
                self.get_envelope(*id).message,
                ClaimMessage::Reply(_) | ClaimMessage::HolderStatus(..)
            )
        };
        if let Some(index) = state.network.iter().position(is_reply) {
            let reply = state.network.remove(index);
            if delivers_reply {
                self.apply_input(
                    state,
                    self.get_envelope(reply).receiver,
                    Input::Envelope(reply),
                );
            }
        }
    }

    fn complete_recovery(&mut self, state: &mut State) {
        let Some(next) = get_copyset(self.get_map(state))
            .next
            .clone()
            .filter(|next| next.recovery != Recovery::Quorum)
        else {
            return;
        };
        for receiver in next
            .receivers
            .iter()
            .map(|receiver| receiver.node.to_index())
        {
            if next.recovery == Recovery::Survivor {
                self.apply_input(
                    state,
                    receiver,
                    Input::MarkInDoubt(next.configuration.number),
                );
            }
            for holder in FIRST_COORDINATOR..NODE_COUNT {
                self.apply_input(
                    state,
                    receiver,
                    Input::Reassert(state.processes[holder], next.configuration.number),
                );
            }
        }
    }

    /// Commits the death in `exit`, or else the next decision. Every node learns of a death
    /// at once, and of other decisions in a step of its own.
    fn update_map(&mut self, state: &mut State, exit: Option<Exit>) {
        let decision = self
            .scenario
            .decisions
            .get(usize::from(state.decision_count));
        state.map = *self
            .map_updates
            .entry((state.map, state.decision_count, exit))
            .or_insert_with(|| {
                let map = &self.maps[state.map as usize];
                let map = match exit {
                    None => apply_decision(map, *decision.unwrap()),
                    Some(Exit::Crash(node)) => declare_dead(map, &[node]),
                    Some(Exit::Leave(node)) => record_leave(map, node),
                };
                self.maps.insert_full(map).0 as Id
            });
        if exit.is_some() || matches!(decision, Some(Decision::DeclareDead(_))) {
            (0..NODE_COUNT).for_each(|node| self.apply_input(state, node, Input::Map(state.map)));
            state.network = state
                .network
                .iter()
                .copied()
                .filter(|id| self.is_deliverable(state, *id))
                .collect();
        }
    }

    /// An engine ignores the messages of dead incarnations.
    fn is_deliverable(&self, state: &State, id: Id) -> bool {
        let envelope = self.get_envelope(id);
        (self.scenario.delivers_commits || !matches!(envelope.message, ClaimMessage::Commit(_)))
            && self.is_alive(state, envelope.sender)
            && self.is_alive(state, envelope.receiver)
    }

    fn apply_input(&mut self, state: &mut State, node: usize, input: Input) {
        let key = (state.processes[node], input);
        if !self.transitions.contains_key(&key) {
            let mut process = self.processes[key.0 as usize].clone();
            let envelopes = self.run_input(&mut process, node, input);
            let envelopes = envelopes
                .into_iter()
                .map(|envelope| self.envelopes.insert_full(envelope).0 as Id)
                .collect();
            self.transitions.insert(
                key,
                (self.processes.insert_full(process).0 as Id, envelopes),
            );
        }
        let (process, envelopes) = &self.transitions[&key];
        state.processes[node] = *process;
        for id in envelopes {
            if let Err(index) = state.network.binary_search(id)
                && self.is_deliverable(state, *id)
            {
                state.network.insert(index, *id);
            }
        }
    }

    fn run_input(&self, process: &mut Process, node: usize, input: Input) -> Vec<Envelope> {
        process.spare_node = match input {
            Input::Start if self.scenario.is_hedging => Some(NodeId(2)),
            Input::FinishExecution => process.get_omitted_node().map(|_| NodeId(1)),
            _ => None,
        };
        match input {
            Input::Start => {
                process.start_operation(self.scenario.goals[node - FIRST_COORDINATOR].0.clone())
            }
            Input::Envelope(id) => process.handle_envelope(self.get_envelope(id).clone()),
            Input::FinishExecution => process.finish_execution(),
            Input::CrashWorker => process.crash_worker(),
            Input::Cancel => process.cancel_claim(),
            Input::Hedge => process.drive_operation(Operation::send_withheld_request),
            Input::Timeout => process.drive_operation(Operation::handle_timeout),
            Input::Crash => {
                process.clear_operation();
                Vec::new()
            }
            Input::Map(id) => process.install_map(&self.maps[id as usize]),
            Input::Copy(source) => process.copy_outcome(&self.processes[source as usize]),
            Input::Merge(source) => process.merge_snapshot(&self.processes[source as usize]),
            Input::MergeDisk(source) => process.merge_disk(&self.processes[source as usize]),
            Input::Reassert(holder, recovery) => {
                process.reassert_claim(&self.processes[holder as usize], recovery)
            }
            Input::MarkInDoubt(recovery) => {
                process.update_record(|record| record.mark_in_doubt(recovery))
            }
            Input::Release(ballot) => process.update_record(|record| record.release_claim(ballot)),
        }
    }
}
