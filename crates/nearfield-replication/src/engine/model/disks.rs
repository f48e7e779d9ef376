//! Restarts with other disks, and operator commands, after both holders of the outcome have crashed.
//!
//! The survivor has granted the claim but missed the outcome. No gap is on record, so the shard
//! continues from it, and only the doubt about that grant prevents a second run.

use super::node::Input;
use super::system::{PlannerInput, SHARD, State, Step, System};
use crate::topology::Topology;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Disk {
    Intact,
    Empty,
    /// A copy from before the node's last start.
    Old,
}

#[derive(Clone, Copy, Debug)]
pub enum DiskStep {
    Restart(Disk),
    /// A restart with an empty disk, and then `node accept-disk`.
    AcceptEmpty,
    ForceRemoval,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Holder {
    node_index: u8,
    is_given_up: bool,
}

impl System {
    pub fn crash_holders(&mut self, state: &mut State) {
        let members = self
            .get_map(state)
            .get_shard_copyset(SHARD)
            .current
            .members
            .clone();
        let indexes = [1, 2].map(|index| members[index].node.to_index());
        for (holder, index) in indexes.into_iter().enumerate() {
            state.holders[holder].node_index = index as u8;
            self.update_node(state, index, Input::Stop);
            self.holder_disks[holder][Disk::Old as usize] = state.nodes[index];
            self.run_until_stable(state);
        }
        for (holder, index) in indexes.into_iter().enumerate() {
            self.update_node(state, index, Input::StoreOutcome);
            self.update_node(state, index, Input::Stop);
            self.holder_disks[holder][Disk::Intact as usize] = state.nodes[index];
            state.connected_nodes.0 &= !(1 << index);
        }
        (state.is_saved, state.has_failed, state.epoch) = (true, true, 1);
        self.evict_disconnected_nodes(state);
    }

    pub fn list_disk_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        for (index, holder) in state.holders.iter().enumerate() {
            if state.disk_step_count < self.scenario.disk_step_count && !holder.is_given_up {
                let restarts = [Disk::Intact, Disk::Empty, Disk::Old].map(DiskStep::Restart);
                let disk_steps =
                    (restarts.into_iter()).chain([DiskStep::AcceptEmpty, DiskStep::ForceRemoval]);
                steps.extend(disk_steps.map(|step| Step::ChangeDisk(index, step)));
            }
        }
        steps
    }

    pub fn apply_disk_step(&mut self, state: &mut State, holder_index: usize, step: DiskStep) {
        state.disk_step_count += 1;
        let holder = &mut state.holders[holder_index];
        let index = usize::from(holder.node_index);
        holder.is_given_up = !matches!(step, DiskStep::Restart(_));
        match step {
            DiskStep::Restart(disk) => self.restart_holder(state, holder_index, disk),
            DiskStep::AcceptEmpty => {
                self.restart_holder(state, holder_index, Disk::Empty);
                self.update_planner(state, PlannerInput::AcceptDisk(index));
            }
            DiskStep::ForceRemoval => {
                state.connected_nodes.0 &= !(1 << index);
                self.update_planner(state, PlannerInput::ForceRemoval(index));
            }
        }
    }

    fn restart_holder(&mut self, state: &mut State, holder_index: usize, disk: Disk) {
        let index = usize::from(state.holders[holder_index].node_index);
        state.nodes[index] = self.holder_disks[holder_index][disk as usize];
        state.connected_nodes.0 |= 1 << index;
        self.run_round(state);
    }

    /// Returns whether the replicas of `coordinator` refuse a new claim, or may rightly grant one.
    pub fn is_in_doubt_or_given_up(&self, state: &State, coordinator: &Topology) -> bool {
        self.scenario.disk_step_count > 0
            && (coordinator.has_missing_disks(SHARD)
                || state.holders.iter().all(|holder| holder.is_given_up))
    }
}
