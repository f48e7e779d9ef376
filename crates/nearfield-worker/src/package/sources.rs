//! Which nodes keep a package, and from which of them a node pulls each chunk.

use nearfield_membership::{ClusterMap, Node, REPLICA_COUNT};
use nearfield_wire::{Sha256Digest, compute_sha256};

/// The ancestors that a node asks before it turns to the seed nodes.
const MAX_ANCESTORS: usize = 2;

/// Lists the active nodes that store `package` whether or not they run it. Rendezvous hashing
/// replaces a lost one without moving the others. `function deploy` uploads to the first.
pub fn list_seed_nodes<'a>(map: &'a ClusterMap, package: &Sha256Digest) -> Vec<&'a Node> {
    let nodes = map.get_nodes().iter().filter(|node| node.is_active());
    let mut nodes = Vec::from_iter(nodes.map(AsRef::<Node>::as_ref));
    nodes.sort_by_cached_key(|node| compute_sha256(&[package, node.name.as_bytes()].concat()));
    nodes.truncate(REPLICA_COUNT);
    nodes
}

/// The nodes that need one package.
///
/// Each chunk travels down its own binary tree of them. A node is a leaf in half of the trees, so it
/// uploads about one package in all, however many nodes there are.
#[derive(Clone, Debug)]
pub struct SourceTree {
    own_name: String,
    seed_nodes: Vec<String>,
    /// In the same order on every node.
    members: Vec<String>,
}

impl SourceTree {
    pub fn new(
        map: &ClusterMap,
        package: &Sha256Digest,
        own_name: &str,
        runs_package: impl Fn(&str) -> bool,
    ) -> Self {
        let seed_nodes = Vec::from_iter(
            list_seed_nodes(map, package)
                .iter()
                .map(|node| node.name.clone()),
        );
        let members = (map.get_nodes().iter())
            .filter(|node| {
                node.is_active() && (seed_nodes.contains(&node.name) || runs_package(&node.name))
            })
            // The first seed node uploads to the root of every tree.
            .filter(|node| seed_nodes.first() != Some(&node.name))
            .map(|node| node.name.clone())
            .collect();
        Self {
            own_name: own_name.into(),
            seed_nodes,
            members,
        }
    }

    /// Lists the nodes to ask for `chunk`, best first. Each later `round` starts with other members.
    pub fn list_sources(&self, chunk: &Sha256Digest, round: usize) -> Vec<&str> {
        let member_count = self.members.len();
        let root_index = usize::from(u16::from_be_bytes([chunk[30], chunk[31]]));
        let get_member = |position: usize| &self.members[(root_index + position) % member_count];
        let own_position =
            (0..member_count).find(|position| *get_member(*position) == self.own_name);
        let ancestors =
            std::iter::successors(own_position, |position| Some(position.checked_sub(1)? / 2));
        let ancestors = ancestors.skip(1).take(MAX_ANCESTORS).map(get_member);
        // After a failure the package may be anywhere, such as on the seed nodes of an earlier map.
        let others = (0..member_count)
            .filter(|_| round > 0)
            .map(|offset| get_member(round + offset));
        (others.chain(ancestors).chain(&self.seed_nodes))
            .filter(|name| **name != self.own_name)
            .map(String::as_str)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use nearfield_membership::NodeDescriptor;

    use super::*;

    #[test]
    fn no_node_of_150_uploads_much_more_than_one_package() {
        let names = Vec::from_iter((0..150).map(|index| format!("compute-{index}")));
        let descriptors = names.iter().map(|name| NodeDescriptor {
            name: name.clone(),
            zone: "quay".into(),
            address: name.clone(),
        });
        let map = ClusterMap::new_running(descriptors.collect(), 6).unwrap();
        let package = [7; 32];
        let chunks = Vec::from_iter((0..200).map(|index| compute_sha256(&[index])));
        let mut upload_counts = BTreeMap::<String, usize>::new();
        for name in names
            .iter()
            .filter(|name| **name != list_seed_nodes(&map, &package)[0].name)
        {
            let tree = SourceTree::new(&map, &package, name, |_| true);
            for chunk in &chunks {
                *upload_counts
                    .entry(tree.list_sources(chunk, 0)[0].into())
                    .or_default() += 1;
            }
        }
        let max_count = *upload_counts.values().max().unwrap();
        assert!(max_count <= chunks.len() * 5 / 4, "{max_count}");
    }
}
