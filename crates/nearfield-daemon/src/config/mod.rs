//! Reads the cluster file and the functions file. Every error names the file, the line and the key.

mod arguments;
mod cluster;
mod control;
mod document;
mod functions_file;
mod router;
mod sites;

pub use arguments::{ClusterArguments, DEFAULT_DATA_DIRECTORY, NodeArguments};
pub use cluster::{CONFIG_VERSION, ClusterConfig};
pub use control::ControlSettings;
pub use document::{ConfigError, load_document, parse_document};
pub use functions_file::load_functions_file;
pub use router::*;
