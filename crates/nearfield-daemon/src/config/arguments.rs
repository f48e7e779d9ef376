//! The command-line options that locate a cluster file.

use std::io::ErrorKind;
use std::path::PathBuf;

use nearfield_wire::config::CLUSTER_FILE_NAME;

use crate::config::{ClusterConfig, ConfigError};

/// The data directory of a local cluster when `--data-dir` is absent.
pub const DEFAULT_DATA_DIRECTORY: &str = "nearfield-data";

/// Selects the cluster that a command talks to.
#[derive(Clone, Debug, clap::Args)]
pub struct ClusterArguments {
    /// Data directory of a local cluster that `nearfield up` started
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    pub data_dir: PathBuf,
    /// Cluster file, for a cluster on other machines
    #[arg(long, value_name = "FILE", conflicts_with = "data_dir")]
    pub config: Option<PathBuf>,
}

impl ClusterArguments {
    pub fn get_config_path(&self) -> PathBuf {
        self.config
            .clone()
            .unwrap_or_else(|| self.data_dir.join(CLUSTER_FILE_NAME))
    }

    pub fn load_config(&self) -> Result<ClusterConfig, ConfigError> {
        match ClusterConfig::load(&self.get_config_path()) {
            Err(ConfigError::Read { path, error })
                if self.config.is_none()
                    && path == self.get_config_path()
                    && error.kind() == ErrorKind::NotFound =>
            {
                Err(ConfigError::NoLocalCluster(self.data_dir.clone()))
            }
            result => result,
        }
    }
}

/// Selects the node that a process runs.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeArguments {
    /// Cluster file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Name of this node in the cluster file
    #[arg(long, value_name = "NAME")]
    pub node: String,
}
