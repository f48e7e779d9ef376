//! The parts of a cluster that a run depends on, and where its devices attach.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, ensure};
use nearfield_daemon::config::ClusterConfig;
use nearfield_wire::Role;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    pub edges: Vec<Node>,
    pub compute_nodes: Vec<Node>,
    /// `None` if the cluster has no stand-in functions.
    pub stand_in_cpu_share: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub zone: String,
    pub ndn_address: String,
}

/// Device `d` of `D` attaches to edge router `floor(d * E / D)` of `E`.
#[derive(Clone, Copy, Debug)]
pub struct Attachment {
    pub device_count: u32,
    pub edge_count: u32,
}

impl Topology {
    pub fn from_cluster(cluster: &ClusterConfig) -> Result<Self> {
        let list_nodes = |role| -> Vec<_> {
            let nodes = cluster.list_nodes(role).map(|node| Node {
                name: node.name.clone(),
                zone: node.zone.clone(),
                ndn_address: node.ndn_address.clone(),
            });
            nodes.collect()
        };
        let edges = list_nodes(Role::Edge);
        ensure!(!edges.is_empty(), "the cluster has no edge router");
        Ok(Self {
            edges,
            compute_nodes: list_nodes(Role::Compute),
            stand_in_cpu_share: cluster
                .stand_ins
                .as_ref()
                .map(|settings| settings.cpu_share),
        })
    }

    /// Returns the rank of each edge router's zone, counted from 1 in order of first appearance.
    pub fn list_zone_ranks(&self) -> Vec<u32> {
        let mut ranks = HashMap::new();
        let get_rank = |edge: &Node| {
            let next_rank = ranks.len() as u32 + 1;
            *ranks.entry(edge.zone.clone()).or_insert(next_rank)
        };
        self.edges.iter().map(get_rank).collect()
    }

    pub fn get_attachment(&self, device_count: u32) -> Attachment {
        Attachment {
            device_count,
            edge_count: self.edges.len() as u32,
        }
    }
}

impl Attachment {
    pub fn get_edge(self, device: u32) -> usize {
        (u64::from(device) * u64::from(self.edge_count) / u64::from(self.device_count.max(1)))
            as usize
    }
}

/// Returns the process group and the role of each node of the local cluster in `data_directory`.
pub fn read_process_groups(data_directory: &Path) -> Result<Vec<(u32, &'static str)>> {
    let inventory = crate::local::Inventory::load(data_directory)?;
    Ok(inventory
        .nodes
        .iter()
        .map(|node| (node.pid, node.role.as_str()))
        .collect())
}
