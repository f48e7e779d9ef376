//! Builds the cluster file of a local cluster from the options of `up`.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use clap::builder::RangedU64ValueParser;
use nearfield_daemon::config::ClusterConfig;
use nearfield_wire::Role;
use nearfield_wire::config::{CLUSTER_FILE_NAME, DEFAULT_SITE, NodeConfig, split_address};
use tempfile::NamedTempFile;

use crate::local::LocalArguments;
use crate::local::overrides::Override;
use crate::local::ports::PortAllocator;

const DEFAULT_ZONE_COUNT: usize = 3;
const DEFAULT_ZONE_COUNT_WITH_WITNESS: usize = 2;
const WITNESS_ZONE: &str = "witness";
const DEFAULT_ZONE_ROUTERS_PER_ZONE: usize = 2;
const DEFAULT_COMPUTE_NODE_COUNT: usize = 6;
const CONTROLLER_COUNT: usize = 3;
const MAX_NODES_PER_ROLE: u64 = 2_000;

/// Node `i` dials from this address plus `i`, so that its connections can be told from others'.
const FIRST_SOURCE_IP: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);

fn parse_count(minimum: u64, maximum: u64) -> RangedU64ValueParser<usize> {
    (minimum..=maximum).into()
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "The same --data-dir resumes the same cluster, with the options it last had."
)]
pub struct UpArguments {
    #[command(flatten)]
    pub(crate) cluster: LocalArguments,
    /// Number of sites, named site-0, site-1 and so on; the other numbers are per site [default: 1]
    #[arg(long, value_name = "N", value_parser = parse_count(1, 20))]
    sites: Option<usize>,
    /// Number of zones [default: 3]
    #[arg(long, value_name = "N", value_parser = parse_count(1, 100))]
    zones: Option<usize>,
    /// Add a witness and move one controller to a further zone, and default to two zones
    #[arg(long)]
    witness: bool,
    /// Number of edge routers [default: one per zone]
    #[arg(long, value_name = "N", value_parser = parse_count(1, MAX_NODES_PER_ROLE))]
    edge_routers: Option<usize>,
    /// Number of zone routers in each zone [default: 2]
    #[arg(long, value_name = "N", value_parser = parse_count(1, 20))]
    zone_routers: Option<usize>,
    /// Number of compute nodes; saving a result takes two [default: 6]
    #[arg(long, value_name = "N", value_parser = parse_count(2, MAX_NODES_PER_ROLE))]
    compute_nodes: Option<usize>,
    /// Concurrent executions of short functions on each compute node [default: 8]
    #[arg(long, value_name = "N")]
    slots: Option<u32>,
    /// TOML file of functions to deploy beside the stand-ins
    #[arg(long, value_name = "FILE")]
    functions: Option<PathBuf>,
    /// Share of a stand-in function's runtime in which it burns CPU, from 0 to 1
    #[arg(long, value_name = "SHARE")]
    cpu_share: Option<f64>,
    /// Create credentials in DIR/credentials, and require TLS and authentication
    #[arg(long)]
    secure: bool,
    /// Set any key of the cluster file, such as compute.long_slots=2 or node.compute-0.slots=1
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
}

impl UpArguments {
    /// Creates or updates the cluster file in `data_directory`, and reserves its ports.
    pub(crate) fn prepare_config(
        &self,
        data_directory: &Path,
        ports: &mut PortAllocator,
    ) -> Result<ClusterConfig> {
        let mut config = if data_directory.join(CLUSTER_FILE_NAME).exists() {
            let mut config = read_unresolved_config(data_directory)?;
            self.check_topology(&config)?;
            reserve_addresses(&mut config, ports)?;
            config
        } else {
            self.create_config(ports)?
        };
        if let Some(slots) = self.slots {
            config.compute.slots = slots;
        }
        if let Some(path) = &self.functions {
            config.functions_file = Some(std::path::absolute(path)?);
        }
        if let Some(cpu_share) = self.cpu_share {
            config.stand_ins.get_or_insert_default().cpu_share = cpu_share;
        }
        if self.secure {
            config.credentials = Some("credentials".into());
        }
        for entry in &self.overrides {
            config = entry.apply(&config)?;
        }
        save_config(data_directory, &config)
    }

    fn create_config(&self, ports: &mut PortAllocator) -> Result<ClusterConfig> {
        let zone_count = self.zones.unwrap_or(match self.witness {
            true => DEFAULT_ZONE_COUNT_WITH_WITNESS,
            false => DEFAULT_ZONE_COUNT,
        });
        let mut config = ClusterConfig {
            stand_ins: Some(Default::default()),
            ..Default::default()
        };
        let node_counts = [
            (Role::Edge, self.edge_routers.unwrap_or(zone_count)),
            (
                Role::ZoneRouter,
                zone_count * self.zone_routers.unwrap_or(DEFAULT_ZONE_ROUTERS_PER_ZONE),
            ),
            (
                Role::Compute,
                self.compute_nodes.unwrap_or(DEFAULT_COMPUTE_NODE_COUNT),
            ),
            (
                Role::Controller,
                CONTROLLER_COUNT - usize::from(self.witness),
            ),
        ];
        let sites = match self.sites {
            None | Some(1) => vec![DEFAULT_SITE.into()],
            Some(count) => Vec::from_iter((0..count).map(|index| format!("site-{index}"))),
        };
        for site in &sites {
            for (role, node_count) in node_counts {
                for index in 0..node_count {
                    let zone = format!("zone-{}", index * zone_count / node_count);
                    append_node(&mut config, role, (site, &zone), ports)?;
                }
            }
            if self.witness {
                for role in [Role::Controller, Role::Witness] {
                    append_node(&mut config, role, (site, WITNESS_ZONE), ports)?;
                }
            }
        }
        Ok(config)
    }

    fn check_topology(&self, config: &ClusterConfig) -> Result<()> {
        let directory = self.cluster.data_dir.display();
        ensure!(
            config
                .nodes
                .iter()
                .all(|node| node.ndn_address.starts_with("127.")),
            "{directory}/{CLUSTER_FILE_NAME} describes a cluster on other machines; use another --data-dir"
        );
        let sites = config.split_sites();
        let config = &sites[0];
        let count_nodes = |role| config.list_nodes(role).count();
        ensure!(
            !self.witness || count_nodes(Role::Witness) > 0,
            "the cluster in {directory} has no witness; omit --witness to resume it, or use another --data-dir"
        );
        let zone_count = list_zones(config).len();
        for (option, requested, existing) in [
            ("--sites", self.sites, sites.len()),
            ("--zones", self.zones, zone_count),
            ("--edge-routers", self.edge_routers, count_nodes(Role::Edge)),
            (
                "--zone-routers",
                self.zone_routers,
                count_nodes(Role::ZoneRouter) / zone_count.max(1),
            ),
            (
                "--compute-nodes",
                self.compute_nodes,
                count_nodes(Role::Compute),
            ),
        ] {
            ensure!(
                requested.is_none_or(|requested| requested == existing),
                "the cluster in {directory} has {option} {existing}; omit the option to resume it, \
                 or use another --data-dir (`nearfield add-node` extends a running cluster)"
            );
        }
        Ok(())
    }
}

/// Returns the site and the name of each zone.
pub fn list_zones(config: &ClusterConfig) -> BTreeSet<(&str, &str)> {
    config
        .list_nodes(Role::ZoneRouter)
        .map(|node| (&*node.site, &*node.zone))
        .collect()
}

/// Appends the next node of `role` and returns its name.
pub fn append_node(
    config: &mut ClusterConfig,
    role: Role,
    (site, zone): (&str, &str),
    ports: &mut PortAllocator,
) -> Result<String> {
    let name = (config.list_nodes(role).count()..)
        .map(|index| format!("{role}-{index}"))
        .find(|name| config.find_node(name).is_none())
        .expect("the range is unbounded");
    let source_ip = Ipv4Addr::from_bits(FIRST_SOURCE_IP.to_bits() + config.nodes.len() as u32);
    config.nodes.push(NodeConfig {
        site: site.into(),
        source_ip: Some(source_ip.into()),
        ..NodeConfig::new(
            name.clone(),
            role,
            zone.into(),
            ports.allocate_address()?,
            ports.allocate_address()?,
        )
    });
    Ok(name)
}

/// Reserves the ports of a resumed cluster, and replaces those that something else has taken.
fn reserve_addresses(config: &mut ClusterConfig, ports: &mut PortAllocator) -> Result<()> {
    let unavailable: Vec<_> = config
        .nodes
        .iter_mut()
        .flat_map(|node| [&mut node.ndn_address, &mut node.http_address])
        .filter(|address| {
            split_address(address).is_none_or(|(_, port)| !ports.try_reserve_port(port))
        })
        .collect();
    for address in unavailable {
        let previous = std::mem::replace(address, ports.allocate_address()?);
        eprintln!("{previous} is in use; its node now listens on {address}");
    }
    Ok(())
}

/// Reads the cluster file with its paths left relative, so that the directory can be moved.
pub fn read_unresolved_config(data_directory: &Path) -> Result<ClusterConfig> {
    let path = data_directory.join(CLUSTER_FILE_NAME);
    Ok(nearfield_daemon::config::load_document(
        &path,
        ClusterConfig::validate,
    )?)
}

/// Replaces the cluster file if `config` and its functions file are valid, creates any missing
/// credentials, and returns the configuration as nodes will load it.
pub fn save_config(data_directory: &Path, config: &ClusterConfig) -> Result<ClusterConfig> {
    config.validate()?;
    let mut file = NamedTempFile::new_in(data_directory)?;
    file.write_all(config.to_toml()?.as_bytes())?;
    let resolved = ClusterConfig::load(file.path())?;
    resolved.router.https.load_certificate()?;
    resolved.create_credentials(false)?;
    if resolved.credentials.is_none() {
        (resolved.get_local_token().create()).context("cannot write the administration token")?;
    }
    file.as_file().sync_data()?;
    file.persist(data_directory.join(CLUSTER_FILE_NAME))
        .context("cannot write the cluster file")?;
    std::fs::File::open(data_directory)?.sync_all()?;
    Ok(resolved)
}
