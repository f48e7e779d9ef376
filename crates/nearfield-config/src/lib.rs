//! The cluster file and the functions file: their schema, defaults and validation.
//!
//! Every error names the file, the line and the key. This crate may depend on sans-IO crates only.

mod arguments;
mod cluster;
mod compute;
mod control;
mod document;
mod function;
mod node;
mod router;
mod store;

pub use arguments::{CLUSTER_FILE_NAME, ClusterArguments, DEFAULT_DATA_DIRECTORY, NodeArguments};
pub use cluster::{CONFIG_VERSION, ClusterConfig};
pub use compute::*;
pub use control::*;
pub use document::{ConfigError, InvalidKey, load_document, parse_document, require};
pub use function::*;
pub use node::{GpuId, Listener, NodeConfig, is_valid_label, split_address};
pub use router::*;
pub use store::*;
