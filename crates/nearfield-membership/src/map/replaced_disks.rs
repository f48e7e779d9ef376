//! Tracks the disks that nodes had before they restarted with an empty or an older one.
//!
//! Such a disk may still exist, as when a volume is not mounted. Each outcome is on two disks, so a
//! copyset needs it only while it lacks another disk too.

use std::collections::BTreeSet;

use super::{
    ClusterMap, Copyset, Draft, GENERATION_GAP, Incarnation, Node, NodeId, NodeState, QUORUM,
    Recovery,
};
use crate::Registration;
use crate::rules::Rule;

impl Node {
    /// Returns whether a shard may have outcomes on a disk that this node no longer runs on.
    pub fn has_absent_generations(&self) -> bool {
        !self.absent_generations.is_empty()
    }

    /// Returns whether the latest incarnation's disk lacks what an earlier `generation` wrote.
    pub fn lacks_generation(&self, generation: u32) -> bool {
        (1..self.generation).contains(&generation) && !self.disk_generations.contains(&generation)
    }

    pub(crate) fn retain_absent_generations(&mut self, predicate: impl FnMut(&u32) -> bool) {
        self.absent_generations.retain(predicate);
    }

    /// Returns whether the node runs on another disk than a missing one that may still return.
    fn has_replaced_missing_disk(&self) -> bool {
        !self
            .missing_generations
            .is_disjoint(&self.absent_generations)
    }

    /// Returns whether the disk of `generation` has been given up or salvaged.
    fn has_lost_generation(&self, generation: u32) -> bool {
        self.lacks_generation(generation) && !self.absent_generations.contains(&generation)
    }

    /// Returns the latest absent generation, except those to which a recovery of the map has advanced
    /// one of the current disk. No process has had them.
    fn find_replaced_generation(&self) -> Option<u32> {
        let is_skipped = |absent: u32| {
            (self.disk_generations.iter())
                .any(|own| *own < absent && (absent - own).is_multiple_of(GENERATION_GAP))
        };
        (self.absent_generations.iter().copied()).rfind(|absent| !is_skipped(*absent))
    }

    /// Records the disk of `registration`. It must precede the increment of `generation`.
    pub(crate) fn record_disk(&mut self, registration: &Registration) {
        let labels = registration.disk_label.iter();
        let generations = Vec::from_iter(labels.flat_map(|label| label.generations.clone()));
        if self.state == NodeState::ForceRemoved {
            self.absent_generations.clear();
        } else if !registration.is_salvaged {
            // A salvaged store is all that remains of the previous disk, so that one cannot return.
            let previous = self.disk_generations.iter().chain([&self.generation]);
            (self.absent_generations).extend(previous.filter(|generation| **generation > 0));
        }
        (self.absent_generations).retain(|generation| !generations.contains(generation));
        self.disk_generations = generations;
    }
}

impl ClusterMap {
    /// Lists the live nodes whose previous disks `copyset` waits for.
    pub fn list_awaited_disks(&self, copyset: &Copyset) -> BTreeSet<NodeId> {
        self.list_replaced_disks(copyset, |node| node.get_live_incarnation().is_some())
    }

    /// Lists the nodes that satisfy `is_running`, but not on the disk that `copyset` needs.
    pub(crate) fn list_replaced_disks(
        &self,
        copyset: &Copyset,
        is_running: impl Fn(&Node) -> bool,
    ) -> BTreeSet<NodeId> {
        // Each entry is a node that does not provide its disk, with whether it has replaced that.
        let mut voters = Vec::new();
        if self.count_live_members(copyset) < QUORUM {
            for voter in copyset.iter_voters().filter(|voter| !self.is_live(*voter)) {
                let node = &self[voter.node];
                if !is_running(node) || !node.disk_generations.contains(&voter.generation) {
                    voters.push((node, node.absent_generations.contains(&voter.generation)));
                }
            }
        }
        let mut missing_disks = Vec::from_iter(
            (copyset.missing_disks.iter())
                .map(|id| (&self[*id], self[*id].has_replaced_missing_disk()))
                .filter(|(node, is_replaced)| *is_replaced || !is_running(node)),
        );
        let last_copies = Vec::from_iter(
            (missing_disks.iter().copied()).filter(|(node, _)| node.may_hold_last_copy),
        );
        // Until the deferred copy, the second copies of the survivor's outcomes are on missing disks.
        if copyset.has_deferred_copy() {
            voters.append(&mut missing_disks);
        }
        let lacks_two_disks = |entries: &Vec<(&Node, bool)>| {
            entries.iter().any(|(node, _)| node.id != entries[0].0.id)
        };
        [voters, missing_disks]
            .into_iter()
            .filter(lacks_two_disks)
            .flatten()
            .chain(last_copies)
            .filter(|_| Rule::AwaitReplacedDisks.is_enforced())
            .filter(|(node, is_replaced)| *is_replaced && is_running(node))
            .map(|(node, _)| node.id)
            .collect()
    }
}

impl Draft<'_> {
    /// Records which generation each missing disk must have, and whether it may hold a last copy.
    /// It must precede the plans that remove a node from `Copyset::missing_disks`.
    pub fn track_missing_disks(&mut self) {
        let (mut missing_nodes, mut last_copies) = (BTreeSet::new(), BTreeSet::new());
        let mut missing_voters = BTreeSet::new();
        for copyset in self.get_copysets() {
            let recovery = (copyset.next.iter()).find(|next| next.recovery == Recovery::Survivor);
            let added_nodes = recovery.map_or(&[][..], |next| &next.missing_disks);
            let mut has_lost_disk = false;
            for voter in copyset.iter_voters().filter(|_| recovery.is_some()) {
                let node = &self[voter.node];
                has_lost_disk |= node.state == NodeState::ForceRemoved
                    || node.has_lost_generation(voter.generation);
                if added_nodes.contains(&node.id) {
                    missing_voters.insert(voter);
                }
            }
            for node in copyset.missing_disks.iter().map(|id| &self[*id]) {
                has_lost_disk |= node.state == NodeState::ForceRemoved
                    || (node.missing_generations.iter())
                        .any(|generation| node.has_lost_generation(*generation));
                // A rebuilt map, or that of a release up to 0.5.0, names only the node.
                if node.missing_generations.is_empty()
                    && let Some(generation) = node.find_replaced_generation()
                {
                    missing_voters.insert(Incarnation::new(node.id, generation));
                }
            }
            for &id in copyset.missing_disks.iter().chain(added_nodes) {
                missing_nodes.insert(id);
                last_copies.extend(has_lost_disk.then_some(id));
            }
        }
        for voter in missing_voters {
            (self.edit_node(voter.node).missing_generations).insert(voter.generation);
        }
        for id in last_copies {
            self.edit_node(id).may_hold_last_copy = true;
        }
        let released_nodes = (self.get_nodes().iter())
            .filter(|node| node.may_hold_last_copy || !node.missing_generations.is_empty())
            .map(|node| node.id)
            .filter(|id| !missing_nodes.contains(id));
        for id in Vec::from_iter(released_nodes) {
            let node = self.edit_node(id);
            node.missing_generations.clear();
            node.may_hold_last_copy = false;
        }
    }

    /// Removes the absent generations whose outcomes no copyset needs.
    pub fn prune_absent_generations(&mut self) {
        let nodes = (self.get_nodes().iter()).filter(|node| node.has_absent_generations());
        for id in Vec::from_iter(nodes.map(|node| node.id)) {
            let copysets = self.get_copysets().iter();
            if (copysets.clone()).any(|copyset| copyset.missing_disks.contains(&id)) {
                continue;
            }
            let voters = copysets.flat_map(|copyset| copyset.iter_voters());
            let voters = BTreeSet::from_iter(voters.filter(|voter| voter.node == id));
            self.edit_node(id).retain_absent_generations(|generation| {
                voters.contains(&Incarnation::new(id, *generation))
            });
        }
    }
}
