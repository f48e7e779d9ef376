//! The `function` commands.

pub(super) mod bindings;
mod catalog;
mod deploy;
mod development;
mod download;
mod list;
pub(super) mod pending_jobs;
mod placement;
mod propagation;
mod reservation;
mod restore_history;
mod retire;
mod rollout;
mod scanning;
mod sites;
mod upload;

use std::path::PathBuf;
use std::process::ExitCode;
use std::slice;

use anyhow::anyhow;
use nearfield_daemon::monitor::functions::{FUNCTIONS_PATH, FunctionsStatus};
use nearfield_daemon::monitor::poll_nodes;
use nearfield_membership::{Activation, ClusterMap, FULL_SHARE_PPM, FunctionChange, Operation};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{FunctionName, Role};

pub use self::catalog::Catalog;
pub use self::download::PackageDownloader;
use self::sites::{activate_in_sites, deploy_in_sites, find_home};
use super::{ControllerClient, create_clients, run_to_exit_code};
use crate::sites::{SiteArguments, print_reports, run_in_sites};

#[derive(clap::Subcommand)]
pub enum FunctionCommand {
    /// Send each function's files to the nodes, and return once its workers are ready
    #[command(
        after_help = "A function's first version becomes active. Later ones wait for `function activate`."
    )]
    Deploy {
        /// A functions file
        file: PathBuf,
        /// Activate the versions once their workers are ready
        #[arg(long)]
        activate: bool,
        #[command(flatten)]
        cluster: ChangeArguments,
    },
    /// Show each version's digest, ready workers, share, error rate, p99 runtime and saved results
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        sites: SiteArguments,
    },
    /// Switch to a deployed version, and return once no edge router serves another
    Activate {
        /// Name of the function, such as /port/ocr-container-id
        name: FunctionName,
        /// A version that `function list` shows
        version: String,
        /// Give the version only this share of the requests, such as 5%; 0% takes it back
        #[arg(long, value_name = "PERCENT", value_parser = parse_share, default_value = "100%")]
        share: u32,
        /// Activate it even without enough ready workers
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        cluster: ChangeArguments,
    },
    /// Let a version finish its work and stop its workers; its results stay saved
    Retire {
        /// Name of the function
        name: FunctionName,
        /// A version that `function list` shows
        version: String,
        /// End the accepted jobs that need the version, and retire even the active one, which removes
        /// the function
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        cluster: ChangeArguments,
    },
}

/// The options of the commands that wait for routers.
#[derive(clap::Args)]
pub struct ChangeArguments {
    /// Confirm that this node's machine is off, so that it need not answer (repeatable)
    #[arg(long, value_name = "NODE")]
    offline: Vec<String>,
    #[command(flatten)]
    sites: SiteArguments,
}

/// Returns parts per million. A bare number is refused, since 0.5 could mean either 50% or 0.5%.
fn parse_share(text: &str) -> Result<u32, String> {
    let percent = text
        .strip_suffix('%')
        .and_then(|number| number.trim().parse::<f64>().ok());
    percent
        .filter(|percent| *percent == 0.0 || (0.0001..=100.0).contains(percent))
        .map(|percent| (percent * f64::from(FULL_SHARE_PPM / 100)).round() as u32)
        .ok_or_else(|| "must be 0%, or a percentage from 0.0001% to 100%, such as 5%".into())
}

fn format_share(share_ppm: u32) -> String {
    format!(
        "{}%",
        f64::from(share_ppm) / f64::from(FULL_SHARE_PPM / 100)
    )
}

impl FunctionCommand {
    pub(super) fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Deploy {
                file,
                activate,
                cluster: ChangeArguments { offline, sites },
            } => {
                // Even with --site, the other sites' maps say where each function's home is.
                let clients = create_clients(sites.load_sites()?[0].split_sites(), &offline)?;
                run_to_exit_code(deploy_in_sites(
                    &clients,
                    sites.site.as_deref(),
                    &file,
                    activate,
                ))
            }
            Self::List { json, sites } => {
                let clients = create_clients(sites.load_sites()?, &[])?;
                run_to_exit_code(print_reports(&clients, json, async |client| {
                    Ok(client.list_functions(json).await? + "\n")
                }))
            }
            Self::Activate {
                name,
                version,
                share,
                force,
                cluster,
            } => {
                let activation = Activation {
                    force,
                    ..Activation::new(&name.to_string(), &version, share)
                };
                run_to_exit_code(activate_in_sites(&cluster.create_clients()?, &activation))
            }
            Self::Retire {
                name,
                version,
                force,
                cluster,
            } => run_to_exit_code(async {
                let clients = cluster.create_clients()?;
                let home = find_home(&clients, &name.to_string(), &version).await;
                let clients = home.map_or(&clients[..], slice::from_ref);
                run_in_sites(clients, async |client| {
                    (client.retire_function(&name, &version, force, !force)).await?;
                    Ok(format!("version {version} of {name} is retired"))
                })
                .await
            }),
        }
    }
}

impl ChangeArguments {
    fn create_clients(&self) -> anyhow::Result<Vec<ControllerClient>> {
        create_clients(self.sites.load_sites()?, &self.offline)
    }
}

impl ControllerClient {
    /// Commits `change` to the function `name`, and returns a map that has it.
    async fn change_function(
        &self,
        name: &str,
        change: FunctionChange,
    ) -> anyhow::Result<ClusterMap> {
        let operation = Operation::ChangeFunction {
            function: name.into(),
            change: change.clone(),
        };
        loop {
            let map = self.read_map().await?;
            if change.is_applied(&map, name).map_err(anyhow::Error::msg)? {
                return Ok(map);
            }
            self.submit_operation(&operation).await?;
        }
    }

    /// Returns the status of each compute node that is active in `map` and answers.
    async fn poll_functions(
        &self,
        map: &ClusterMap,
    ) -> anyhow::Result<Vec<(&NodeConfig, FunctionsStatus)>> {
        let nodes = (self.config.list_nodes(Role::Compute)).filter(|node| {
            map.find_node(&node.name)
                .is_some_and(|node| node.is_active())
        });
        let (mut statuses, mut last_error) = (Vec::new(), None);
        for (node, status) in poll_nodes(&self.admin, nodes, FUNCTIONS_PATH).await {
            match status {
                Ok(status) => statuses.push((node, status)),
                Err(error) => last_error = Some(error),
            }
        }
        match last_error.filter(|_| statuses.is_empty()) {
            Some(error) => Err(anyhow!("no compute node reported its functions: {error}")),
            None => Ok(statuses),
        }
    }
}

#[test]
fn a_share_is_a_percentage() {
    assert_eq!(
        ["5%", "0.25 %", "0%", "100%"].map(parse_share),
        [50_000, 2_500, 0, 1_000_000].map(Ok)
    );
    for text in ["0.5", "5", "101%", "-1%", "NaN%", "0.00001%", "2,5%"] {
        assert!(parse_share(text).is_err(), "{text}");
    }
}
