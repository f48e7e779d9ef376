//! Tells an operator which nodes the shards wait for, and how to stop waiting.

use std::collections::BTreeMap;

use super::{ClusterMap, Copyset, NodeId, NodeState, QUORUM, REPLICA_COUNT};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// The shards have no quorum, and the nodes may still be running.
    UnprovenDeath,
    /// The shards have no quorum, and need the nodes' disks.
    LostQuorum,
    /// The shards stay sealed, because the nodes may have acted on a lost version of the map.
    UnconfirmedSeal,
    /// The shards stay sealed, because too few nodes can store the seal.
    TooFewNodes,
    /// The shards stay sealed, because too few former members can store a join or a removal.
    TooFewFormerMembers,
    /// The shards have never opened in this map, but may have in a lost version of it.
    FirstStart,
    /// The shards serve, except for identities that are in doubt.
    MissingDisks,
    /// The shards need the disks that the nodes had before their current ones.
    ReplacedDisks,
    /// The shards serve, but only the nodes could replace their removed member.
    NoReplacement,
}

impl ClusterMap {
    /// Returns one sentence for each cause for which shards wait, with the command that ends it.
    pub fn describe_shard_waits(&self) -> Vec<String> {
        let mut waits = BTreeMap::<Cause, (usize, Vec<&str>)>::new();
        for copyset in self.get_copysets() {
            let replaced_disks = self.list_awaited_disks(copyset);
            let disk_wait = (!replaced_disks.is_empty())
                .then(|| (Cause::ReplacedDisks, Vec::from_iter(replaced_disks)));
            let causes = [
                self.find_wait(copyset),
                disk_wait,
                self.find_replacement_wait(copyset),
            ];
            for (cause, nodes) in causes.into_iter().flatten() {
                let (shard_count, names) = waits.entry(cause).or_default();
                *shard_count += copyset.shards.len();
                names.extend(nodes.into_iter().map(|id| self[id].name.as_str()));
            }
        }
        let describe_wait = |(cause, (shard_count, mut names)): (Cause, (usize, Vec<&str>))| {
            names.sort_unstable();
            names.dedup();
            let (list, node) = (
                names.join(", "),
                if let [name] = names[..] { name } else { "NODE" },
            );
            let removal_hint = format!(
                "Start {list}, or give up a disk with `nearfield node remove --force {node}`; results saved only there are then computed again."
            );
            match cause {
                Cause::UnprovenDeath => format!(
                    "{shard_count} shards wait for proof that {list} stopped. If this lasts and the machine is off, run `nearfield node confirm-dead {node}`."
                ),
                Cause::LostQuorum => format!(
                    "{shard_count} shards wait for a missing disk, because no running node has shown that it has every delivered result. {removal_hint}"
                ),
                Cause::UnconfirmedSeal => format!(
                    "{shard_count} shards cannot finish a move that began before the leading controller started. {removal_hint}"
                ),
                Cause::TooFewNodes => format!(
                    "{shard_count} shards cannot continue without a disk until half of the compute nodes are running. {removal_hint}"
                ),
                Cause::TooFewFormerMembers => format!(
                    "{shard_count} shards cannot continue without a disk until more of the compute nodes from before the last join or removal are running. {removal_hint}"
                ),
                Cause::FirstStart => format!(
                    "{shard_count} shards wait for the first start of their replicas. {removal_hint}"
                ),
                Cause::MissingDisks => format!(
                    "{shard_count} shards refuse the requests whose results or attempts may be on missing disks only. {removal_hint}"
                ),
                Cause::NoReplacement => format!(
                    "{shard_count} shards cannot leave a removed node, because no running node can take them. Start {list}, add a compute node, or run `nearfield node remove {node}`."
                ),
                Cause::ReplacedDisks => format!(
                    "{shard_count} shards wait for the previous disks of {list}, which started with an empty or old data directory. Restart each with its disk, or give that up with `nearfield node accept-disk {node}`, which keeps the node, or `nearfield node remove --force {node}`; results saved only there are then computed again."
                ),
            }
        };
        waits.into_iter().map(describe_wait).collect()
    }

    fn find_replacement_wait(&self, copyset: &Copyset) -> Option<(Cause, Vec<NodeId>)> {
        let members = copyset.get_target_members();
        members
            .iter()
            .find(|member| self[member.node].state != NodeState::Member)?;
        let remaining = (self.iter_compute_nodes()).filter(|node| node.state == NodeState::Member);
        let (active, inactive): (Vec<_>, Vec<_>) =
            (remaining.map(|node| node.id)).partition(|id| self[*id].is_active());
        (active.len() < REPLICA_COUNT && active.len() + inactive.len() >= REPLICA_COUNT)
            .then_some((Cause::NoReplacement, inactive))
    }

    fn find_wait(&self, copyset: &Copyset) -> Option<(Cause, Vec<NodeId>)> {
        let is_down = |id: &NodeId| {
            self[*id].get_live_incarnation().is_none() && self[*id].state != NodeState::ForceRemoved
        };
        let missing_disks = copyset.missing_disks.iter().copied();
        let lost_voters = copyset.iter_voters().filter(|voter| !self.is_live(*voter));
        let evicting_voters = lost_voters.clone().filter(|voter| !self.is_dead(*voter));
        let sealed = copyset.next.iter().filter(|_| copyset.is_sealed());
        let needs_stored_seal = copyset.needs_stored_seal();
        let lacks_nodes = needs_stored_seal && !self.is_half_of_members(|node| !is_down(&node.id));
        let is_running = |id: NodeId| self[id].get_live_incarnation().is_some();
        let missing_former_members: Vec<_> = (self.former_members.iter())
            .filter(|former| needs_stored_seal && !former.is_superseded(self, is_running))
            .flat_map(|former| former.nodes.iter().copied().filter(is_down))
            .collect();
        let receivers = sealed.flat_map(|next| &next.receivers);
        let lost_receivers: Vec<_> = receivers
            .map(|receiver| receiver.node)
            .filter(is_down)
            .collect();
        let (cause, nodes) = if !lost_receivers.is_empty() {
            (Cause::UnconfirmedSeal, lost_receivers)
        } else if lacks_nodes {
            let members = (self.nodes.iter()).filter(|node| node.state == NodeState::Member);
            (
                Cause::TooFewNodes,
                members.map(|node| node.id).filter(is_down).collect(),
            )
        } else if !missing_former_members.is_empty() {
            (Cause::TooFewFormerMembers, missing_former_members)
        } else if !copyset.has_opened() && copyset.next.is_none() {
            let members = copyset.current.members.iter();
            (
                Cause::FirstStart,
                members.map(|member| member.node).filter(is_down).collect(),
            )
        } else if self.count_live_members(copyset) >= QUORUM {
            (Cause::MissingDisks, missing_disks.filter(is_down).collect())
        } else if evicting_voters.clone().next().is_some() {
            (
                Cause::UnprovenDeath,
                evicting_voters.map(|voter| voter.node).collect(),
            )
        } else {
            let nodes = lost_voters.map(|voter| voter.node).chain(missing_disks);
            (Cause::LostQuorum, nodes.filter(is_down).collect())
        };
        (!nodes.is_empty()).then_some((cause, nodes))
    }
}

#[test]
fn removal_names_the_stopped_member_that_its_shards_wait_for() {
    use std::sync::Arc;

    let descriptors = (0..4).map(|index| super::NodeDescriptor {
        name: format!("compute-{index}"),
        zone: "quay".into(),
        address: format!("compute-{index}:1"),
        is_witness: false,
    });
    let mut map = ClusterMap::new_running(descriptors.collect(), 2).unwrap();
    Arc::make_mut(&mut map.nodes[0]).state = NodeState::Removed;
    assert!(map.describe_shard_waits().is_empty());
    Arc::make_mut(&mut map.nodes[3]).records.clear();
    let waits = map.describe_shard_waits().concat();
    assert!(waits.contains("node remove compute-3"), "{waits}");
}
