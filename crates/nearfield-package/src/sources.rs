//! Which nodes keep a package, and from which of them a node pulls each chunk.

use nearfield_membership::{ClusterMap, Node, REPLICA_COUNT};
use nearfield_wire::{Sha256Digest, compute_sha256};

/// The ancestors that a node asks before it turns to the seed nodes.
const MAX_ANCESTORS: usize = 2;
/// How many of the nodes that are known to have a package are asked for one chunk.
const MAX_HOLDERS: usize = 2;

/// Lists the active nodes that store `package` whether or not they run it. Rendezvous hashing
/// replaces a lost one without moving the others. `function deploy` uploads to the first.
pub fn list_seed_nodes<'a>(map: &'a ClusterMap, package: &Sha256Digest) -> Vec<&'a Node> {
    let mut nodes = Vec::from_iter(map.iter_compute_nodes().filter(|node| node.is_active()));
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
    /// Every running node, also if it is draining.
    live_nodes: Vec<String>,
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
        let members = (map.iter_compute_nodes())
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
            live_nodes: (map.iter_compute_nodes())
                .filter(|node| node.get_live_incarnation().is_some())
                .map(|node| node.name.clone())
                .collect(),
        }
    }

    /// Lists the nodes to ask for `chunk`, best first. `holders` are known to have the package. Each
    /// later `round` starts with them, and continues with other nodes.
    pub fn list_sources<'a>(
        &'a self,
        chunk: &Sha256Digest,
        round: usize,
        holders: &'a [String],
    ) -> Vec<&'a str> {
        let member_count = self.members.len();
        let root_index = usize::from(u16::from_be_bytes([chunk[30], chunk[31]]));
        let get_member = |position: usize| &self.members[(root_index + position) % member_count];
        let own_position =
            (0..member_count).find(|position| *get_member(*position) == self.own_name);
        let ancestors =
            std::iter::successors(own_position, |position| Some(position.checked_sub(1)? / 2));
        let ancestors = ancestors.skip(1).take(MAX_ANCESTORS).map(get_member);
        // After a failure the package may be anywhere, such as on the seed nodes of an earlier map.
        let holders = rotate_names(holders, root_index + round).take(MAX_HOLDERS);
        let others =
            (holders.clone().chain(rotate_names(&self.live_nodes, round))).filter(|_| round > 0);
        // New seed nodes would otherwise wait for each other.
        let (first_seed_node, other_seed_nodes) = (
            self.seed_nodes.iter().take(1),
            self.seed_nodes.iter().skip(1),
        );
        (others
            .chain(ancestors)
            .chain(first_seed_node)
            .chain(holders)
            .chain(other_seed_nodes))
        .filter(|name| **name != self.own_name)
        .map(String::as_str)
        .collect()
    }
}

fn rotate_names(names: &[String], start_index: usize) -> impl Iterator<Item = &String> + Clone {
    (0..names.len()).map(move |offset| &names[(start_index + offset) % names.len()])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use nearfield_membership::NodeDescriptor;

    use super::*;

    #[test]
    fn former_seed_node_is_a_source() {
        let descriptors = (0..6).map(|index| NodeDescriptor {
            name: format!("compute-{index}"),
            zone: "quay".into(),
            address: format!("compute-{index}"),
            is_witness: false,
        });
        let map = ClusterMap::new_running(descriptors.collect(), 6).unwrap();
        let (package, chunk) = ([7; 32], [8; 32]);
        let own_name = &list_seed_nodes(&map, &package)[0].name;
        let tree = SourceTree::new(&map, &package, own_name, |_| false);
        for node in map.get_nodes().iter().filter(|node| node.name != *own_name) {
            let holders = [node.name.clone()];
            assert_eq!(tree.list_sources(&chunk, 0, &holders)[0], node.name);
            assert!(
                tree.list_sources(&chunk, 1, &[])
                    .contains(&node.name.as_str())
            );
        }
    }

    #[test]
    fn no_node_of_150_uploads_much_more_than_one_package() {
        let names = Vec::from_iter((0..150).map(|index| format!("compute-{index}")));
        let descriptors = names.iter().map(|name| NodeDescriptor {
            name: name.clone(),
            zone: "quay".into(),
            address: name.clone(),
            is_witness: false,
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
                    .entry(tree.list_sources(chunk, 0, &[])[0].into())
                    .or_default() += 1;
            }
        }
        let max_count = *upload_counts.values().max().unwrap();
        assert!(max_count <= chunks.len() * 5 / 4, "{max_count}");
    }
}
