//! The description of a node, and the error with which each library validates its own settings.

mod node;

pub use node::{DEFAULT_SITE, GpuId, Listener, NodeConfig, is_valid_label, split_address};

/// The name of the cluster file in a local cluster's data directory.
pub const CLUSTER_FILE_NAME: &str = "cluster.toml";

/// A value that has the right type but breaks a rule.
#[derive(Debug, thiserror::Error)]
#[error("{key}: {message}")]
pub struct InvalidKey {
    /// A path such as `node[3].name`.
    pub key: String,
    pub message: String,
}

impl InvalidKey {
    /// Prefixes the key with the path of the `table` that holds it.
    pub fn prefix_key(self, table: impl std::fmt::Display) -> Self {
        Self {
            key: format!("{table}.{}", self.key),
            ..self
        }
    }
}

/// Returns an error for `key` unless `condition` holds.
pub fn require(
    condition: bool,
    key: impl ToString,
    message: impl ToString,
) -> Result<(), InvalidKey> {
    if condition {
        Ok(())
    } else {
        Err(InvalidKey {
            key: key.to_string(),
            message: message.to_string(),
        })
    }
}
