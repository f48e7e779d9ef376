//! The last fault of a schedule: crashes, a stale disk and a stale map.

use nearfield_membership::QUORUM;

use super::node::Input;
use super::scenario::NodeSet;
use super::system::{ABSENT_NODE, FinalFault, PlannerInput, State, System};

impl System {
    /// Leaves out the faults after which fewer than two nodes lack the outcome, unless they interrupt
    /// a copy, and the maps that are older than a remaining node's, which `bootstrap --recover` must
    /// replace.
    pub fn list_final_faults(&self, state: &State) -> Vec<FinalFault> {
        let mut faults = Vec::new();
        for remaining_nodes in NodeSet::iter_subsets(self.scenario.node_count) {
            let stale_nodes = remaining_nodes.iter().filter(|_| !state.has_emptied_disk);
            for stale_node in stale_nodes.map(Some).chain([None]) {
                let nodes = remaining_nodes.iter().map(|index| {
                    let source = if Some(index) == stale_node {
                        &self.initial
                    } else {
                        state
                    };
                    self.get_node(source, index)
                });
                if nodes.clone().filter(|node| !node.has_outcome).count() < QUORUM
                    && state.copying_node.is_none()
                {
                    continue;
                }
                let newest_version = nodes.filter_map(|node| Some(node.position?.version)).max();
                let map_versions = (self.iter_histories(state).skip(1))
                    .map(|(_, version)| Some(version))
                    .take_while(|version| *version >= newest_version);
                let current_map = (!self.scenario.requires_stale_map).then_some(None);
                for map_version in map_versions.chain(current_map) {
                    faults.extend([false, true].map(|restarts_all| FinalFault {
                        remaining_nodes,
                        restarts_all,
                        stale_node,
                        map_version,
                    }));
                }
            }
        }
        faults
    }

    pub fn apply_final_fault(&mut self, state: &mut State, fault: FinalFault) {
        for index in 0..self.scenario.node_count {
            let is_stale = fault.stale_node == Some(index);
            if !fault.remaining_nodes.contains(index) {
                state.nodes[index] = ABSENT_NODE;
            } else if is_stale {
                state.nodes[index] = self.initial.nodes[index];
            }
            if is_stale || fault.restarts_all {
                self.update_node(state, index, Input::Stop);
            }
        }
        let earlier =
            (self.iter_histories(state)).find(|(_, version)| Some(*version) == fault.map_version);
        if let Some((history, _)) = earlier {
            self.update_planner(state, PlannerInput::Restart(history));
        }
        state.connected_nodes = fault.remaining_nodes;
        (state.epoch, state.has_failed) = (self.scenario.partitions.len() as u8 + 1, true);
    }
}
