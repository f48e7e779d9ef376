//! The nodes of the model, and the map updates that its scenarios publish.

use std::sync::{Arc, LazyLock};

use nearfield_membership::*;
use nearfield_wire::{Identity, IdentityRef, Key};

/// Nodes 0 to 2 are the initial replicas, 3 and 4 are spares, and the rest are coordinators.
pub const FIRST_COORDINATOR: usize = 5;
pub const NODE_COUNT: usize = 8;
pub const KEY: Key = Key([0; 32]);
pub static IDENTITY: LazyLock<Identity> = LazyLock::new(|| {
    IdentityRef {
        function: b"\x08\x01f",
        version: b"1",
        params: b"\xa0",
    }
    .to_identity()
});

/// One decision of the controllers.
#[derive(Clone, Copy, Debug)]
pub enum Decision {
    /// Seals the configuration. Its live members are the sources.
    Seal(Recovery, [usize; 3]),
    /// Seals the configuration to merge the missing disks into the same members.
    ReturnDisks,
    /// Replaces three dead members with the spares, which merge the synced writes of these disks.
    /// A disk that is left out is stale or empty.
    MergeDisks(&'static [usize]),
    Abandon,
    Open,
    DeclareDead(&'static [usize]),
}

pub fn get_incarnation(node: usize) -> Incarnation {
    Incarnation::new(NodeId(node as u16), 1)
}

pub fn get_copyset(map: &ClusterMap) -> &Copyset {
    map.get_shard_copyset(KEY.get_shard())
}

pub fn create_initial_map() -> Arc<ClusterMap> {
    let descriptors = (0..NODE_COUNT).map(|node| NodeDescriptor {
        name: node.to_string(),
        zone: String::new(),
        address: String::new(),
        is_witness: false,
    });
    let map = ClusterMap::new_running(descriptors.collect(), 2).unwrap();
    let mut copyset = get_copyset(&map).clone();
    copyset.current.members = (0..REPLICA_COUNT).map(get_incarnation).collect();
    update_map(&map, copyset, Vec::new())
}

pub fn raise_protocol_version(map: &ClusterMap, protocol_version: u32) -> Arc<ClusterMap> {
    let delta = MapDelta {
        version: map.get_version() + 1,
        protocol_version: Some(protocol_version),
        ..MapDelta::default()
    };
    let mut map = map.clone();
    map.apply_delta(&delta).unwrap();
    Arc::new(map)
}

pub fn apply_decision(map: &ClusterMap, decision: Decision) -> Arc<ClusterMap> {
    let mut copyset = get_copyset(map).clone();
    match decision {
        Decision::Seal(recovery, members) => {
            let members = Members::from(members.map(get_incarnation));
            let (sources, lost): (Members, Members) = copyset
                .current
                .members
                .iter()
                .copied()
                .partition(|member| map.is_live(*member));
            copyset.next = Some(Reconfiguration {
                configuration: Configuration {
                    number: map.get_version() + 1,
                    members: members.clone(),
                },
                phase: Phase::Sealing,
                recovery,
                sources,
                returned_disks: Members::new(),
                receivers: members,
                missing_disks: lost
                    .iter()
                    .filter(|_| recovery == Recovery::Survivor)
                    .map(|member| member.node)
                    .collect(),
            });
        }
        Decision::ReturnDisks => {
            let members = &copyset.current.members;
            let disks = copyset.missing_disks.iter();
            copyset.next = Some(Reconfiguration {
                configuration: Configuration {
                    number: map.get_version() + 1,
                    members: members.clone(),
                },
                phase: Phase::Sealing,
                recovery: Recovery::Quorum,
                sources: members.clone(),
                returned_disks: disks.map(|node| get_incarnation(node.to_index())).collect(),
                receivers: members.clone(),
                missing_disks: Vec::new(),
            });
        }
        Decision::MergeDisks(disks) => {
            let members: Members = (REPLICA_COUNT..FIRST_COORDINATOR)
                .map(get_incarnation)
                .collect();
            copyset.next = Some(Reconfiguration {
                configuration: Configuration {
                    number: map.get_version() + 1,
                    members: members.clone(),
                },
                phase: Phase::Sealing,
                recovery: Recovery::Disks,
                sources: Members::new(),
                returned_disks: disks.iter().copied().map(get_incarnation).collect(),
                receivers: members,
                missing_disks: Vec::new(),
            });
        }
        Decision::Abandon => copyset.next = None,
        Decision::Open => {
            let next = copyset.next.take().unwrap();
            (copyset.current, copyset.missing_disks) = (next.configuration, next.missing_disks);
        }
        Decision::DeclareDead(nodes) => return declare_dead(map, nodes),
    }
    update_map(map, copyset, Vec::new())
}

pub fn declare_dead(map: &ClusterMap, nodes: &[usize]) -> Arc<ClusterMap> {
    let nodes = nodes.iter().map(|node| {
        Arc::new(Node {
            records: Vec::new(),
            ..Node::clone(&map.get_nodes()[*node])
        })
    });
    update_map(map, get_copyset(map).clone(), nodes.collect())
}

pub fn record_leave(map: &ClusterMap, index: usize) -> Arc<ClusterMap> {
    let mut node = Node::clone(&map.get_nodes()[index]);
    node.record_leave(node.generation);
    update_map(map, get_copyset(map).clone(), vec![Arc::new(node)])
}

fn update_map(map: &ClusterMap, copyset: Copyset, nodes: Vec<Arc<Node>>) -> Arc<ClusterMap> {
    let delta = MapDelta {
        version: map.get_version() + 1,
        nodes,
        copysets: vec![Arc::new(copyset)],
        ..MapDelta::default()
    };
    let mut map = map.clone();
    map.apply_delta(&delta).unwrap();
    Arc::new(map)
}
