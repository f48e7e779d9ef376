//! Global states and the steps between them.
//!
//! A state holds indexes of interned nodes, planners and maps. The production code runs once for each
//! pair of such a value and an input, and its result is reused.

use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use indexmap::IndexSet;
use nearfield_membership::{
    self as control, BranchId, ClusterId, ClusterMap, Incarnation, MapPosition, NodeId, Operation,
    Planner, Registration,
};
use nearfield_wire::{Shard, Time};

use super::disks::{DiskStep, Holder};
use super::node::{Input, Node, Process};
use super::scenario::{MAX_NODE_COUNT, NodeSet, Partition, Scenario};
use crate::message::Gap;

/// The shard of the outcome.
pub const SHARD: Shard = 0;
/// The index of a node that has never started, or that never returns.
pub const ABSENT_NODE: Id = 0;
/// The time that passes at each partition, emptied disk and final fault. It exceeds every timeout.
const EPOCH_DURATION: Duration = Duration::from_secs(10);

pub type Id = u32;
type FastSet<T> = IndexSet<T, hashbrown::DefaultHashBuilder>;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// Connects exactly these nodes to the controller.
    Partition(NodeSet),
    /// The connected nodes report, and the controller commits at most one version.
    Round,
    /// The controller declares every node dead that is not connected.
    Evict,
    /// This node's disk becomes too full to copy outcomes.
    FillDisk(NodeId),
    /// The full disk has space again.
    FreeDisk,
    /// This node restarts with an empty disk.
    EmptyDisk(NodeId),
    /// Its copy, which has been in progress until now, can complete.
    FinishCopy,
    Save(Save),
    /// Applies to the entry of `State::holders` with this index.
    ChangeDisk(usize, DiskStep),
    Fail(FinalFault),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Id; MAX_NODE_COUNT],
    planner: Id,
    /// The controller's map, with all earlier versions.
    history: Id,
    pub connected_nodes: NodeSet,
    pub epoch: u8,
    is_partition_new: bool,
    pub full_node: Option<NodeId>,
    has_filled_disk: bool,
    /// The node whose copy does not complete yet, although it is not stalled.
    pub copying_node: Option<NodeId>,
    pub has_emptied_disk: bool,
    pub is_saved: bool,
    pub has_failed: bool,
    /// The crashed replicas that have saved the outcome, in a scenario with disk steps.
    pub holders: [Holder; 2],
    pub disk_step_count: u8,
}

impl State {
    pub fn get_time(&self) -> Time {
        Time::ZERO + EPOCH_DURATION * (u32::from(self.epoch) + u32::from(self.has_emptied_disk))
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum PlannerInput {
    /// Each node with its position, and whether that is from its disk.
    Positions(Vec<(usize, Option<MapPosition>, bool)>),
    Register(Vec<Registration>),
    DeclareDead(Vec<Incarnation>),
    AcceptDisk(usize),
    ForceRemoval(usize),
    /// The responsive incarnations with their steps, and the node whose disk is full.
    Plan(Vec<(Incarnation, Vec<control::Step>)>, Option<NodeId>),
    /// Restarts with this history's map.
    Restart(Id),
}

pub struct System {
    pub scenario: Scenario,
    /// The state at the start of the search.
    pub initial: State,
    /// For each holder, the stopped node with each kind of `Disk`.
    pub holder_disks: [[Id; 3]; 2],
    nodes: FastSet<Node>,
    /// Each planner, with whether its map is confirmed.
    planners: FastSet<(Planner, bool)>,
    /// Each map, with the history that precedes it.
    histories: FastSet<(Arc<ClusterMap>, Option<Id>)>,
    node_transitions: HashMap<(Id, Input), Id>,
    planner_transitions: HashMap<(Id, Id, PlannerInput), (Id, Id)>,
}

impl System {
    pub fn new(scenario: Scenario) -> Self {
        let descriptors = (0..scenario.member_count)
            .map(|index| scenario.create_descriptor(index))
            .collect();
        let map = Arc::new(ClusterMap::new(ClusterId(1), descriptors, 2).unwrap());
        let mut state = State {
            connected_nodes: (0..scenario.running_count).collect(),
            ..State::default()
        };
        let mut system = Self {
            scenario,
            initial: state,
            holder_disks: [[ABSENT_NODE; 3]; 2],
            nodes: FastSet::from_iter([Node::default()]),
            planners: FastSet::from_iter([(Planner::bootstrap(Arc::clone(&map)), false)]),
            histories: FastSet::from_iter([(map, None)]),
            node_transitions: HashMap::new(),
            planner_transitions: HashMap::new(),
        };
        system.run_until_stable(&mut state);
        if scenario.disk_step_count > 0 {
            system.crash_holders(&mut state);
        }
        system.initial = state;
        system
    }

    pub fn run_until_stable(&mut self, state: &mut State) {
        let mut previous = None;
        while previous.replace(*state) != Some(*state) {
            self.run_round(state);
        }
    }

    pub fn get_node(&self, state: &State, index: usize) -> &Node {
        &self.nodes[state.nodes[index] as usize]
    }

    /// Returns the process of `incarnation`, if it is running.
    pub fn find_process(&self, state: &State, incarnation: Incarnation) -> Option<&Process> {
        let process = self
            .get_node(state, incarnation.node.to_index())
            .process
            .as_ref();
        process.filter(|process| process.topology.local == incarnation)
    }

    pub fn get_map(&self, state: &State) -> &Arc<ClusterMap> {
        &self.histories[state.history as usize].0
    }

    pub fn is_map_confirmed(&self, state: &State) -> bool {
        self.planners[state.planner as usize].1
    }

    pub fn list_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = vec![Step::Round];
        steps.extend(self.is_map_confirmed(state).then_some(Step::Evict));
        steps.extend(state.full_node.map(|_| Step::FreeDisk));
        steps.extend(state.copying_node.map(|_| Step::FinishCopy));
        steps.extend(self.list_disk_steps(state));
        // A partition changes nothing until the controller acts.
        if state.has_failed || state.is_partition_new {
            return steps;
        }
        if let Some(partition) = self.scenario.partitions.get(usize::from(state.epoch)) {
            steps.extend(
                self.list_connected_sets(*partition)
                    .into_iter()
                    .map(Step::Partition),
            );
        }
        let copyset = self.get_map(&self.initial).get_shard_copyset(SHARD);
        let get_member = |index: usize| copyset.current.members[index].node;
        if !state.has_filled_disk {
            steps
                .extend((self.scenario.full_member).map(|index| Step::FillDisk(get_member(index))));
        }
        if !state.has_emptied_disk {
            let member = self.scenario.emptied_member.map(get_member);
            steps.extend(member.map(Step::EmptyDisk));
        }
        if state.is_saved {
            steps.extend(self.list_final_faults(state).into_iter().map(Step::Fail));
        } else {
            steps.extend(self.list_saves(state).into_iter().map(Step::Save));
        }
        steps
    }

    pub fn apply_step(&mut self, state: &mut State, step: Step) {
        state.is_partition_new = matches!(step, Step::Partition(_));
        match step {
            Step::Partition(nodes) => {
                (state.connected_nodes, state.epoch) = (nodes, state.epoch + 1)
            }
            Step::Round => self.run_round(state),
            Step::Evict => self.evict_disconnected_nodes(state),
            Step::FillDisk(node) => (state.full_node, state.has_filled_disk) = (Some(node), true),
            Step::FreeDisk => state.full_node = None,
            Step::EmptyDisk(node) => {
                state.nodes[node.to_index()] = ABSENT_NODE;
                (state.copying_node, state.has_emptied_disk) = (Some(node), true);
            }
            Step::FinishCopy => state.copying_node = None,
            Step::Save(save) => self.apply_save(state, save),
            Step::ChangeDisk(index, step) => self.apply_disk_step(state, index, step),
            Step::Fail(fault) => self.apply_final_fault(state, fault),
        }
    }

    pub fn update_node(&mut self, state: &mut State, index: usize, input: Input) {
        let transition = self.node_transitions.entry((state.nodes[index], input));
        state.nodes[index] = *transition.or_insert_with_key(|(id, input)| {
            let mut node = self.nodes[*id as usize].clone();
            node.apply_input(input);
            self.nodes.insert_full(node).0 as Id
        });
    }

    pub fn update_planner(&mut self, state: &mut State, input: PlannerInput) {
        let transition = self
            .planner_transitions
            .entry((state.planner, state.history, input));
        (state.planner, state.history) = *transition.or_insert_with_key(|(id, history, input)| {
            let (mut planner, mut history) = (self.planners[*id as usize].0.clone(), *history);
            match input {
                PlannerInput::Positions(positions) => {
                    for (index, position, is_from_disk) in positions {
                        planner.record_position(&index.to_string(), *position, *is_from_disk);
                    }
                }
                PlannerInput::Register(registrations) => planner.register_nodes(registrations),
                PlannerInput::DeclareDead(incarnations) => planner.declare_dead(incarnations),
                PlannerInput::AcceptDisk(index) => {
                    planner.apply_operation(&Operation::AcceptDisk {
                        node: index.to_string(),
                    })
                }
                PlannerInput::ForceRemoval(index) => planner.apply_operation(&Operation::Remove {
                    node: index.to_string(),
                    force: true,
                }),
                PlannerInput::Plan(reports, full_node) => {
                    planner.plan_copysets(reports, *full_node)
                }
                PlannerInput::Restart(earlier) => {
                    history = *earlier;
                    let map = Arc::clone(&self.histories[history as usize].0);
                    planner = Planner::restart(map, BranchId(2));
                }
            }
            let map = Arc::clone(planner.get_map());
            if map != self.histories[history as usize].0 {
                history = self.histories.insert_full((map, Some(history))).0 as Id;
            }
            let is_confirmed = planner.is_map_confirmed();
            (
                self.planners.insert_full((planner, is_confirmed)).0 as Id,
                history,
            )
        });
    }

    fn list_connected_sets(&self, partition: Partition) -> Vec<NodeSet> {
        let members = &self
            .get_map(&self.initial)
            .get_shard_copyset(SHARD)
            .current
            .members;
        let select_members = |indexes: &[usize]| -> NodeSet {
            indexes
                .iter()
                .map(|index| members[*index].node.to_index())
                .collect()
        };
        let node_count = self.scenario.node_count;
        match partition {
            Partition::Any => NodeSet::iter_subsets(node_count).collect(),
            Partition::AnyZones => {
                let zones = Vec::from_iter(
                    (0..node_count).map(|index| self.scenario.create_descriptor(index).zone),
                );
                let has_whole_zones = |nodes: &NodeSet| {
                    (0..node_count).all(|index| {
                        nodes.contains(index)
                            || nodes.iter().all(|other| zones[other] != zones[index])
                    })
                };
                NodeSet::iter_subsets(node_count)
                    .filter(has_whole_zones)
                    .collect()
            }
            Partition::Only(indexes) => vec![select_members(indexes)],
            Partition::Without(indexes) => {
                vec![
                    (0..node_count)
                        .filter(|node| !select_members(indexes).contains(*node))
                        .collect(),
                ]
            }
        }
    }

    /// Iterates over the controller's histories since the start of the search, with their versions.
    pub fn iter_histories(&self, state: &State) -> impl Iterator<Item = (Id, u64)> {
        let first_version = self.get_map(&self.initial).get_version();
        std::iter::successors(Some(state.history), |id| self.histories[*id as usize].1)
            .map(|id| (id, self.histories[id as usize].0.get_version()))
            .take_while(move |(_, version)| *version >= first_version)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct FinalFault {
    /// The other nodes stop permanently.
    pub remaining_nodes: NodeSet,
    /// Whether every remaining node restarts, and not only `stale_node`.
    pub restarts_all: bool,
    /// This node's disk returns to its state at the start of the search.
    pub stale_node: Option<usize>,
    /// The controllers restart with this version of the map.
    pub map_version: Option<u64>,
}

/// A coordinator reports an outcome.
#[derive(Clone, Copy, Debug)]
pub struct Save {
    pub replicas: NodeSet,
    /// The gap of the third replica, with the observers that record it.
    pub report: Option<(Gap, NodeSet)>,
}
