//! Chooses the nodes that shards move to, and limits how many move at once.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::recovery::Context;
use crate::map::*;

/// Ranks the moves that rebalance a cluster. The greatest starts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MovePriority {
    zone_gain: usize,
    /// The load of the leaving node, rounded to copysets of the mean size.
    source_load: usize,
    /// How many more copysets the remaining members share with the leaving node than with the new one.
    overlap_reduction: isize,
}

/// The load and the peers of every node, as they will be once the pending reconfigurations have opened.
pub(super) struct ShardBalancer {
    zone_indexes: Vec<usize>,
    shard_counts: Vec<usize>,
    /// The other members of each node's copysets, with one entry per shared copyset.
    peers: Vec<Vec<NodeId>>,
    mean_copyset_size: usize,
    incoming_move_counts: Vec<usize>,
    max_moves_per_node: usize,
    /// The active incarnations of each zone that can receive shards, ordered by shard count.
    candidates: Vec<BTreeSet<(usize, Incarnation)>>,
    /// Each node's incarnation that can complete a reconfiguration as a receiver.
    receivers: Vec<Option<Incarnation>>,
}

impl ShardBalancer {
    pub fn new(context: &Context, map: &ClusterMap) -> Self {
        let nodes = map.get_nodes();
        let zone_indexes = crate::map::placement::index_zones(nodes);
        let mut shard_counts = vec![0; nodes.len()];
        let mut incoming_move_counts = vec![0; nodes.len()];
        for copyset in map.get_copysets() {
            for member in copyset.get_target_members() {
                shard_counts[member.node.to_index()] += copyset.shards.len();
                incoming_move_counts[member.node.to_index()] +=
                    usize::from(!has_node(&copyset.current.members, member.node));
            }
        }
        let mut candidates =
            vec![BTreeSet::new(); zone_indexes.iter().max().map_or(0, |index| index + 1)];
        for node in nodes.iter().filter(|node| context.is_serving(node)) {
            let index = node.id.to_index();
            let incarnation = context.get_receiver(node);
            candidates[zone_indexes[index]]
                .extend(incarnation.map(|incarnation| (shard_counts[index], incarnation)));
        }
        let max_moves_per_node = context.settings.max_moves_per_node;
        let mut balancer = Self {
            zone_indexes,
            shard_counts,
            peers: vec![Vec::new(); nodes.len()],
            mean_copyset_size: SHARD_COUNT / map.get_copysets().len(),
            incoming_move_counts,
            max_moves_per_node,
            candidates,
            receivers: nodes
                .iter()
                .map(|node| context.get_receiver(node))
                .collect(),
        };
        for copyset in map.get_copysets() {
            balancer.add_peers(copyset.get_target_members());
        }
        balancer
    }

    /// Returns the best node to join `members` in exchange for the node `leaving`: from the zone
    /// with the fewest remaining members, and then with the fewest shards.
    pub fn find_candidate(
        &self,
        members: &[Incarnation],
        leaving: Option<NodeId>,
    ) -> Option<Incarnation> {
        let zone_candidates = self.candidates.iter().filter_map(|zone| {
            zone.iter()
                .find(|(_, candidate)| !has_node(members, candidate.node))
        });
        let best = zone_candidates.min_by_key(|(shard_count, candidate)| {
            (
                self.count_zone_conflicts(candidate.node, members, leaving),
                *shard_count,
            )
        });
        best.map(|(_, candidate)| *candidate)
    }

    pub fn may_receive(&self, candidate: Incarnation) -> bool {
        self.incoming_move_counts[candidate.node.to_index()] < self.max_moves_per_node
    }

    /// Returns new members for a healthy copyset, if one move spreads it over more zones or evens
    /// out the load. Each move lowers the sum of the squared loads, so the moves come to an end.
    pub fn find_improvement(&self, copyset: &Copyset) -> Option<(MovePriority, Members)> {
        let members = &copyset.current.members;
        let moves = members.iter().enumerate().filter_map(|(index, member)| {
            // Each member that stays is a receiver, so one with a stalled disk must be the one to leave.
            let can_stay =
                |other: &Incarnation| self.receivers[other.node.to_index()] == Some(*other);
            if !members
                .iter()
                .all(|other| other == member || can_stay(other))
            {
                return None;
            }
            let leaving = Some(member.node);
            let candidate = self.find_candidate(members, leaving)?;
            let zone_gain = self
                .count_zone_conflicts(member.node, members, leaving)
                .checked_sub(self.count_zone_conflicts(candidate.node, members, leaving))?;
            let [member_load, candidate_load] = [member, &candidate]
                .map(|incarnation| self.shard_counts[incarnation.node.to_index()]);
            // The margin of half a copyset keeps rounding differences from moving data.
            let is_uneven = member_load > candidate_load + copyset.shards.len() * 3 / 2;
            (zone_gain > 0 || is_uneven).then(|| {
                let [member_overlap, candidate_overlap] = [member.node, candidate.node].map(|id| {
                    self.count_shared_copysets(id, members, leaving)
                        .cast_signed()
                });
                let priority = MovePriority {
                    zone_gain,
                    source_load: (member_load + self.mean_copyset_size / 2)
                        / self.mean_copyset_size,
                    overlap_reduction: member_overlap - candidate_overlap,
                };
                (
                    (priority, member_load, Reverse(candidate_load)),
                    index,
                    candidate,
                )
            })
        });
        let ((priority, ..), index, candidate) = moves
            .max()
            .filter(|(_, _, candidate)| self.may_receive(*candidate))?;
        let mut members = members.clone();
        members[index] = candidate;
        Some((priority, members))
    }

    /// Accounts for a new reconfiguration of `copyset` to `new_members`.
    pub fn record_reconfiguration(&mut self, copyset: &Copyset, new_members: &[Incarnation]) {
        let old_members = &copyset.current.members;
        self.remove_peers(old_members);
        self.add_peers(new_members);
        for member in old_members
            .iter()
            .filter(|member| !has_node(new_members, member.node))
        {
            self.set_shard_count(
                *member,
                self.shard_counts[member.node.to_index()] - copyset.shards.len(),
            );
        }
        for member in new_members
            .iter()
            .filter(|member| !has_node(old_members, member.node))
        {
            self.set_shard_count(
                *member,
                self.shard_counts[member.node.to_index()] + copyset.shards.len(),
            );
            self.incoming_move_counts[member.node.to_index()] += 1;
        }
    }

    fn add_peers(&mut self, members: &[Incarnation]) {
        for member in members {
            let others = members.iter().filter(|other| *other != member);
            self.peers[member.node.to_index()].extend(others.map(|other| other.node));
        }
    }

    fn remove_peers(&mut self, members: &[Incarnation]) {
        for member in members {
            let peers = &mut self.peers[member.node.to_index()];
            for other in members {
                if let Some(index) = peers.iter().position(|peer| *peer == other.node) {
                    peers.swap_remove(index);
                }
            }
        }
    }

    /// Sums the copysets that node `id` shares with each of the `members` other than `leaving`.
    fn count_shared_copysets(
        &self,
        id: NodeId,
        members: &[Incarnation],
        leaving: Option<NodeId>,
    ) -> usize {
        self.peers[id.to_index()]
            .iter()
            .filter(|peer| Some(**peer) != leaving && has_node(members, **peer))
            .count()
    }

    fn set_shard_count(&mut self, incarnation: Incarnation, shard_count: usize) {
        let index = incarnation.node.to_index();
        let zone = &mut self.candidates[self.zone_indexes[index]];
        if zone.remove(&(self.shard_counts[index], incarnation)) {
            zone.insert((shard_count, incarnation));
        }
        self.shard_counts[index] = shard_count;
    }

    /// Counts the `members`, other than `leaving`, that are in the zone of node `id`.
    fn count_zone_conflicts(
        &self,
        id: NodeId,
        members: &[Incarnation],
        leaving: Option<NodeId>,
    ) -> usize {
        let remaining = members.iter().filter(|member| Some(member.node) != leaving);
        remaining
            .filter(|member| {
                self.zone_indexes[member.node.to_index()] == self.zone_indexes[id.to_index()]
            })
            .count()
    }
}

fn has_node(members: &[Incarnation], id: NodeId) -> bool {
    members.iter().any(|member| member.node == id)
}
