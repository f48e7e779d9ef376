//! Remembers the nodes that `init` has dropped, so that a host that returns gets them back.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use nearfield_transport::security::write_private_file;
use nearfield_wire::config::NodeConfig;

const FILE_NAME: &str = "dropped-nodes.json";

/// Returns the dropped nodes, newest first.
pub(crate) fn read_dropped_nodes(output_directory: &Path) -> anyhow::Result<Vec<NodeConfig>> {
    let path = output_directory.join(FILE_NAME);
    match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        content => (content.map_err(anyhow::Error::from))
            .and_then(|content| Ok(serde_json::from_slice(&content)?))
            .with_context(|| format!("cannot read {}", path.display())),
    }
}

pub(crate) fn write_dropped_nodes(
    output_directory: &Path,
    nodes: &[NodeConfig],
) -> anyhow::Result<()> {
    let content = serde_json::to_string_pretty(nodes)?;
    Ok(write_private_file(
        &output_directory.join(FILE_NAME),
        &content,
    )?)
}
