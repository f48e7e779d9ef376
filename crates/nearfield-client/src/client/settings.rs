//! The connection settings that users of the bindings give, or that a local cluster provides.

use std::io;
use std::path::{Path, PathBuf};

use nearfield_wire::Role;
use serde::Deserialize;

use crate::{ClientConfig, DeviceCredentials};

/// A large local cluster contributes an evenly spaced sample of its edge routers.
const MAX_LOCAL_EDGE_COUNT: usize = 8;

/// A [`ClientConfig`] whose CA certificate is still a path.
#[derive(Clone)]
pub struct ClientSettings {
    /// The `HOST:PORT` of each edge router's NDN listener, in order of preference.
    pub edges: Vec<String>,
    /// The cluster's CA certificate. With it, the client uses TLS.
    pub ca_file: Option<PathBuf>,
    /// The device's token, required with `ca_file`.
    pub token: Option<String>,
}

#[derive(Deserialize)]
struct Inventory {
    nodes: Vec<InventoryNode>,
}

#[derive(Deserialize)]
struct InventoryNode {
    role: Role,
    ndn_address: Option<String>,
}

impl ClientSettings {
    /// Describes the local cluster that `nearfield up` started. After `up --secure`, that includes
    /// the call-only token in the directory's `credentials`.
    pub fn from_data_directory(data_directory: &Path) -> io::Result<Self> {
        let path = data_directory.join("cluster.json");
        let inventory: Inventory = serde_json::from_str(&read_text(&path)?)
            .map_err(|error| create_input_error(format!("{}: {error}", path.display())))?;
        let edges: Vec<String> = (inventory.nodes.into_iter())
            .filter(|node| node.role == Role::Edge)
            .filter_map(|node| node.ndn_address)
            .collect();
        let step = edges.len() / MAX_LOCAL_EDGE_COUNT + 1;
        let credentials = Some(data_directory.join("credentials")).filter(|path| path.exists());
        Ok(Self {
            edges: edges.into_iter().step_by(step).collect(),
            ca_file: credentials.as_ref().map(|path| path.join("authority.pem")),
            token: (credentials.map(|path| read_text(&path.join("call.token")))).transpose()?,
        })
    }

    /// Reads the edge routers and call-only credentials that a compute node gives its functions.
    pub fn from_environment() -> io::Result<Self> {
        let edges = std::env::var("NEARFIELD_EDGES").map_err(|_| {
            create_input_error(
                "NEARFIELD_EDGES is not set: a compute node sets it for its functions",
            )
        })?;
        Ok(Self {
            edges: edges.split(',').map(String::from).collect(),
            ca_file: std::env::var_os("NEARFIELD_CA_FILE").map(PathBuf::from),
            token: std::env::var("NEARFIELD_TOKEN").ok(),
        })
    }

    /// Reads `ca_file`. An invalid setting fails with [`io::ErrorKind::InvalidInput`].
    pub fn load_config(self) -> io::Result<ClientConfig> {
        let config = ClientConfig::from_addresses(self.edges);
        match (self.ca_file, self.token) {
            (None, None) => Ok(config),
            (Some(ca_file), Some(token)) => DeviceCredentials::new(&read_text(&ca_file)?, &token)
                .map(|credentials| config.with_credentials(credentials))
                .map_err(|error| create_input_error(format!("{}: {error}", ca_file.display()))),
            _ => Err(create_input_error(
                "ca_file and token must be given together",
            )),
        }
    }
}

fn read_text(path: &Path) -> io::Result<String> {
    std::fs::read_to_string(path).map_err(|error| {
        let message = format!("cannot read {}: {error}", path.display());
        io::Error::new(error.kind(), message)
    })
}

fn create_input_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message.into())
}
