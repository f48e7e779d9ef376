//! `cluster.json`, which lists the nodes of a local cluster while it is running.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nearfield_wire::Role;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    pub nodes: Vec<LocalNode>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub role: Role,
    pub site: String,
    pub zone: String,
    /// The leader of the process group that holds the node, or that held it last.
    pub pid: u32,
    /// False after `fault kill`, and after the node has exited by itself.
    pub running: bool,
    pub ndn_address: String,
    pub http_address: String,
}

impl Inventory {
    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("cluster.json")
    }

    pub fn load(data_directory: &Path) -> Result<Self> {
        let path = Self::get_path(data_directory);
        let content =
            std::fs::read(&path).with_context(|| describe_missing_cluster(data_directory))?;
        serde_json::from_slice(&content).with_context(|| format!("cannot parse {}", path.display()))
    }

    pub fn find_node(&self, name: &str) -> Option<&LocalNode> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Replaces the file atomically.
    pub(crate) fn save(&self, data_directory: &Path) -> Result<()> {
        let mut file = NamedTempFile::new_in(data_directory)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.persist(Self::get_path(data_directory))?;
        Ok(())
    }
}

pub fn describe_missing_cluster(data_directory: &Path) -> String {
    format!(
        "no local cluster is running in {}; start one with `nearfield up`, or pass its --data-dir",
        data_directory.display()
    )
}
