//! Tracks the disks that nodes had before they restarted with an empty or an older one.
//!
//! Such a disk may still exist, as when a volume is not mounted. Each outcome is on two disks, so a
//! copyset needs it only while it lacks another disk too.

use std::collections::BTreeSet;

use super::node::{LEFT_FLAG, is_left_entry};
use super::{ClusterMap, Copyset, Draft, Incarnation, Node, NodeId, NodeState, QUORUM, Recovery};
use crate::Registration;
use crate::rules::Rule;

/// Marks the entries of `Node::disk_generations` that are absent from the disk. Releases up to 0.5.0
/// cannot decode another field, and match such an entry with no incarnation.
const ABSENT_FLAG: u32 = 1 << 31;
/// Marks the entries that name the voters for which the node is in `Copyset::missing_disks`.
const MISSING_FLAG: u32 = 1 << 30;
/// The entry of a node in `Copyset::missing_disks` whose copyset has lost another disk permanently.
const LAST_COPY_ENTRY: u32 = MISSING_FLAG;

fn is_missing_disk_entry(entry: &u32) -> bool {
    (MISSING_FLAG..ABSENT_FLAG).contains(entry)
}

impl Node {
    /// Returns whether a shard may have outcomes on a disk that this node no longer runs on.
    pub fn has_absent_generations(&self) -> bool {
        self.iter_absent_generations().next().is_some()
    }

    /// Returns whether the latest incarnation's disk lacks what an earlier `generation` wrote.
    pub fn lacks_generation(&self, generation: u32) -> bool {
        (1..self.generation).contains(&generation) && !self.disk_generations.contains(&generation)
    }

    fn iter_absent_generations(&self) -> impl Iterator<Item = u32> {
        (self.disk_generations.iter()).filter_map(|entry| entry.checked_sub(ABSENT_FLAG))
    }

    pub(crate) fn retain_absent_generations(&mut self, predicate: impl Fn(u32) -> bool) {
        (self.disk_generations)
            .retain(|entry| entry.checked_sub(ABSENT_FLAG).is_none_or(&predicate));
    }

    fn iter_missing_generations(&self) -> impl Iterator<Item = u32> {
        (self.disk_generations.iter())
            .filter(|entry| (MISSING_FLAG + 1..ABSENT_FLAG).contains(*entry))
            .map(|entry| entry - MISSING_FLAG)
    }

    /// Returns whether the node runs on another disk than a missing one that may still return.
    fn has_replaced_missing_disk(&self) -> bool {
        self.iter_missing_generations()
            .any(|generation| self.disk_generations.contains(&(generation | ABSENT_FLAG)))
    }

    /// Returns whether the disk of `generation` has been given up or salvaged.
    fn has_lost_generation(&self, generation: u32) -> bool {
        self.lacks_generation(generation)
            && !self.disk_generations.contains(&(generation | ABSENT_FLAG))
    }

    /// Returns the latest absent generation from before the disk's first use.
    fn find_replaced_generation(&self) -> Option<u32> {
        let first_generation =
            (self.disk_generations.iter().copied()).fold(self.generation, u32::min);
        (self.iter_absent_generations())
            .filter(|generation| *generation < first_generation)
            .max()
    }
}

impl ClusterMap {
    /// Returns `Node::disk_generations` for the incarnation that `registration` adds to node `id`.
    pub(crate) fn list_disk_generations(
        &self,
        id: NodeId,
        registration: &Registration,
    ) -> Vec<u32> {
        let node = &self[id];
        let labels = registration.disk_label.iter();
        let mut generations = Vec::from_iter(labels.flat_map(|label| label.generations.clone()));
        generations.extend(
            node.disk_generations
                .iter()
                .copied()
                .filter(|entry| is_missing_disk_entry(entry) || is_left_entry(entry)),
        );
        if node.state == NodeState::ForceRemoved {
            return generations;
        }
        let mut absent = BTreeSet::from_iter(node.iter_absent_generations());
        // A salvaged store is all that remains of the previous disk, so that one cannot return.
        if !registration.is_salvaged {
            let previous = node.disk_generations.iter().chain([&node.generation]);
            absent.extend(previous.filter(|entry| (1..LEFT_FLAG).contains(*entry)));
        }
        absent.retain(|generation| !generations.contains(generation));
        generations.extend(absent.iter().map(|generation| generation | ABSENT_FLAG));
        generations
    }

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
                let has_entry = |entry| node.disk_generations.contains(&entry);
                if !is_running(node) || !has_entry(voter.generation) {
                    voters.push((node, has_entry(voter.generation | ABSENT_FLAG)));
                }
            }
        }
        let mut missing_disks = Vec::from_iter(
            (copyset.missing_disks.iter())
                .map(|id| (&self[*id], self[*id].has_replaced_missing_disk()))
                .filter(|(node, is_replaced)| *is_replaced || !is_running(node)),
        );
        let last_copies = Vec::from_iter(
            (missing_disks.iter().copied())
                .filter(|(node, _)| node.disk_generations.contains(&LAST_COPY_ENTRY)),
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
        let (mut missing_nodes, mut entries) = (BTreeSet::new(), BTreeSet::new());
        for copyset in self.get_copysets() {
            let recovery = (copyset.next.iter()).find(|next| next.recovery == Recovery::Survivor);
            let added_nodes = recovery.map_or(&[][..], |next| &next.missing_disks);
            let mut has_lost_disk = false;
            for voter in copyset.iter_voters().filter(|_| recovery.is_some()) {
                let node = &self[voter.node];
                has_lost_disk |= node.state == NodeState::ForceRemoved
                    || node.has_lost_generation(voter.generation);
                if added_nodes.contains(&node.id) {
                    entries.insert((node.id, voter.generation | MISSING_FLAG));
                }
            }
            for node in copyset.missing_disks.iter().map(|id| &self[*id]) {
                has_lost_disk |= node.state == NodeState::ForceRemoved
                    || (node.iter_missing_generations())
                        .any(|generation| node.has_lost_generation(generation));
                // A rebuilt map, or that of a release up to 0.5.0, names only the node.
                if node.iter_missing_generations().next().is_none()
                    && let Some(generation) = node.find_replaced_generation()
                {
                    entries.insert((node.id, generation | MISSING_FLAG));
                }
            }
            for &id in copyset.missing_disks.iter().chain(added_nodes) {
                missing_nodes.insert(id);
                entries.extend(has_lost_disk.then_some((id, LAST_COPY_ENTRY)));
            }
        }
        for (id, entry) in entries {
            if !self[id].disk_generations.contains(&entry) {
                self.edit_node(id).disk_generations.push(entry);
            }
        }
        let released_nodes = (self.get_nodes().iter())
            .filter(|node| node.disk_generations.iter().any(is_missing_disk_entry))
            .map(|node| node.id)
            .filter(|id| !missing_nodes.contains(id));
        for id in Vec::from_iter(released_nodes) {
            (self.edit_node(id).disk_generations).retain(|entry| !is_missing_disk_entry(entry));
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
                voters.contains(&Incarnation::new(id, generation))
            });
        }
    }
}
