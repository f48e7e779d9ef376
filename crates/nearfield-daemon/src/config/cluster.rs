//! The cluster file.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nearfield_executor::ComputeSettings;
use nearfield_membership::function::{FunctionConfig, StandInSettings};
use nearfield_store::StoreSettings;

use nearfield_transport::security::{CredentialsDirectory, SecurityError};
use nearfield_transport::{AdminClient, LocalToken};
use nearfield_wire::Role;
use nearfield_wire::config::{InvalidKey, NodeConfig, require};
use serde::{Deserialize, Serialize};

use super::functions_file::load_functions_file;
use crate::config::{ConfigError, ControlSettings, RouterSettings, load_document};

/// The version of the cluster file format.
pub const CONFIG_VERSION: u32 = 1;

/// The one file that every node of a cluster reads. Its relative paths start at its directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterConfig {
    pub version: u32,
    /// Holds `nodes/NAME` and `executions/NAME.jsonl`.
    pub data_directory: PathBuf,
    /// The directory of certificates and keys. Setting it turns on TLS and authentication.
    pub credentials: Option<PathBuf>,
    pub functions_file: Option<PathBuf>,
    /// The web origins that may call functions, such as `https://tablet.example`, or `*`.
    pub cors_origins: Vec<String>,
    /// The stand-in functions exist only when this table does.
    pub stand_ins: Option<StandInSettings>,
    pub router: RouterSettings,
    pub compute: ComputeSettings,
    pub store: StoreSettings,
    pub control: ControlSettings,
    #[serde(rename = "node")]
    pub nodes: Vec<NodeConfig>,
    /// All the file's nodes, in a [view](Self::select_site) that has only some in `nodes`.
    #[serde(skip)]
    pub file_nodes: Option<Arc<[NodeConfig]>>,
    /// The content of `functions_file`, and the stand-ins. [`load`](Self::load) fills it.
    #[serde(skip)]
    pub functions: Vec<FunctionConfig>,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            version: CONFIG_VERSION,
            data_directory: ".".into(),
            credentials: None,
            functions_file: None,
            cors_origins: Vec::new(),
            stand_ins: None,
            router: RouterSettings::default(),
            compute: ComputeSettings::default(),
            store: StoreSettings::default(),
            control: ControlSettings::default(),
            nodes: Vec::new(),
            file_nodes: None,
            functions: Vec::new(),
        }
    }
}

impl AsRef<[NodeConfig]> for ClusterConfig {
    fn as_ref(&self) -> &[NodeConfig] {
        &self.nodes
    }
}

impl ClusterConfig {
    /// Returns the directory of the files that outlive a restore. A cluster without credentials is
    /// local, and has them in its data directory.
    pub fn get_restore_directory(&self) -> &Path {
        self.credentials.as_ref().unwrap_or(&self.data_directory)
    }

    /// Reads and validates the cluster file and its functions file, and makes their paths absolute.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config = load_document(path, Self::validate)?;
        let mut directory = std::path::absolute(path).map_err(|error| ConfigError::Read {
            path: path.into(),
            error,
        })?;
        directory.pop();
        let paths = [
            Some(&mut config.data_directory),
            config.credentials.as_mut(),
            config.functions_file.as_mut(),
            config.router.https.certificate_file.as_mut(),
            config.router.https.key_file.as_mut(),
        ];
        for path in paths.into_iter().flatten() {
            *path = directory.join(&path).components().collect();
        }
        config.functions = load_cluster_functions(&config)?;
        Ok(config)
    }

    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Creates the missing credentials, if the cluster has any, and with `renew` new certificates.
    pub fn create_credentials(&self, renew: bool) -> Result<(), SecurityError> {
        let edge_names = &self.router.https.edge_names;
        self.credentials.as_ref().map_or(Ok(()), |path| {
            CredentialsDirectory::new(path).create_with_edge_names(&self.nodes, edge_names, renew)
        })
    }

    /// Creates the operator's client.
    pub fn create_admin_client(&self) -> Result<AdminClient, SecurityError> {
        Ok(
            AdminClient::new(self.credentials.as_deref())?
                .with_local_token(&self.get_local_token()),
        )
    }

    pub fn get_local_token(&self) -> LocalToken {
        LocalToken::new(&self.data_directory.join("nodes"))
    }

    pub fn find_node(&self, name: &str) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.name == name)
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = &NodeConfig> + Clone {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Returns the directory of everything that the node `name` stores.
    pub fn get_node_directory(&self, name: &str) -> PathBuf {
        self.data_directory.join("nodes").join(name)
    }

    /// Returns the directory of the execution logs, which is outside every node's own.
    pub fn get_executions_directory(&self) -> PathBuf {
        self.data_directory.join("executions")
    }

    pub fn validate(&self) -> Result<(), InvalidKey> {
        require(
            self.version == CONFIG_VERSION,
            "version",
            format_args!(
                "is {}; this release reads version {CONFIG_VERSION}",
                self.version
            ),
        )?;
        for (index, origin) in self.cors_origins.iter().enumerate() {
            let has_origin_form = origin
                .split_once("://")
                .is_some_and(|(_, host)| !host.is_empty() && !host.contains('/'));
            require(
                has_origin_form || origin == "*",
                format_args!("cors_origins[{index}]"),
                format_args!(
                    "{origin:?} must be SCHEME://HOST[:PORT] without a path or trailing slash, or \"*\""
                ),
            )?;
        }
        self.router
            .validate()
            .map_err(|invalid| invalid.prefix_key("router"))?;
        require(
            self.credentials.is_some() || self.router.https.is_default(),
            "router.https",
            "needs `credentials`, which turns on TLS",
        )?;
        self.compute
            .validate()
            .map_err(|invalid| invalid.prefix_key("compute"))?;
        self.store
            .validate()
            .map_err(|invalid| invalid.prefix_key("store"))?;
        self.control
            .validate()
            .map_err(|invalid| invalid.prefix_key("control"))?;
        if let Some(stand_ins) = &self.stand_ins {
            stand_ins
                .validate()
                .map_err(|invalid| invalid.prefix_key("stand_ins"))?;
        }
        self.validate_nodes()
    }

    fn validate_nodes(&self) -> Result<(), InvalidKey> {
        require(
            !self.nodes.is_empty(),
            "node",
            "the file has no [[node]] table",
        )?;
        let routed_zones: HashSet<_> = self
            .list_nodes(Role::ZoneRouter)
            .map(|node| (&node.site, &node.zone))
            .collect();
        let (mut names, mut addresses) = (HashSet::new(), HashSet::new());
        for (index, node) in self.nodes.iter().enumerate() {
            node.validate(self.credentials.is_some())
                .map_err(|invalid| invalid.prefix_key(format_args!("node[{index}]")))?;
            require(
                names.insert(&node.name),
                format_args!("node[{index}].name"),
                format_args!("{:?} is the name of an earlier node", node.name),
            )?;
            for (key, address) in [
                ("ndn_address", &node.ndn_address),
                ("http_address", &node.http_address),
            ] {
                require(
                    addresses.insert(address),
                    format_args!("node[{index}].{key}"),
                    format_args!("{address:?} is the address of an earlier listener"),
                )?;
            }
            require(
                matches!(node.role, Role::Controller | Role::Witness)
                    || routed_zones.contains(&(&node.site, &node.zone)),
                format_args!("node[{index}].zone"),
                format_args!(
                    "zone {:?} has no zone-router in site {:?}",
                    node.zone, node.site
                ),
            )?;
        }
        Ok(())
    }
}

/// Returns the stand-ins and the declared functions. A declaration replaces a stand-in of its name.
pub(crate) fn load_cluster_functions(
    config: &ClusterConfig,
) -> Result<Vec<FunctionConfig>, ConfigError> {
    let declared_functions = match &config.functions_file {
        Some(path) => load_functions_file(path, &config.nodes)?,
        None => Vec::new(),
    };
    let mut functions: Vec<_> = (config.stand_ins.iter())
        .flat_map(StandInSettings::list_functions)
        .filter(|stand_in| {
            declared_functions
                .iter()
                .all(|function| function.name != stand_in.name)
        })
        .collect();
    functions.extend(declared_functions);
    Ok(functions)
}
