//! The `bootstrap`, `node`, `function`, `reset` and `delete` commands.

mod client;
mod delete;
mod functions;
mod node;
mod pending_deletion;
mod reset;
mod restore_deletions;
mod restore_log;
mod restore_log_migration;

use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use nearfield_daemon::config::{ClusterArguments, ClusterConfig};
use nearfield_membership::{OperationError, RecoveryOptions};
use nearfield_transport::create_runtime;

pub use self::client::ControllerClient;
use self::functions::FunctionCommand;
pub use self::functions::{Catalog, PackageDownloader};
pub use self::pending_deletion::PendingDeletion;
pub use self::restore_log::{DatedDeletion, LogEntry, RestoreLog};
use crate::revocations::send_recorded_revocations;
use crate::sites::{SiteArguments, run_in_sites, visit_sites};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the cluster on its running controllers; a second call changes nothing
    Bootstrap {
        /// Rebuild a lost or outdated cluster map from the compute nodes, which must be running
        #[arg(long)]
        recover: bool,
        /// With --recover, confirm that this node's machine is off (repeatable)
        #[arg(long, value_name = "NODE", requires = "recover")]
        offline: Vec<String>,
        /// With --recover, proceed although forked or offline nodes hold two replicas of a shard;
        /// results that only forked disks have are computed again
        #[arg(long, requires = "recover")]
        force: bool,
        #[command(flatten)]
        cluster: SiteArguments,
    },
    /// Drain or remove a compute node, or change the controllers
    #[command(subcommand)]
    Node(NodeCommand),
    /// Deploy, list, activate or retire the versions of functions
    #[command(subcommand)]
    Function(FunctionCommand),
    /// Delete saved results and errors from every replica and cache
    Delete {
        #[command(flatten)]
        arguments: delete::Arguments,
        #[command(flatten)]
        cluster: SiteArguments,
    },
    /// Clear saved errors and exhausted attempts, so that their requests may run again
    Reset {
        #[command(flatten)]
        arguments: reset::Arguments,
        #[command(flatten)]
        cluster: SiteArguments,
    },
}

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Make the controllers in the cluster file the voting ones; new ones must be running
    UpdateControllers(SiteArguments),
    /// Let a node finish its work, move its shards and exit; it serves again when restarted
    Drain {
        /// Name of the compute node
        node: String,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Confirm that an evicting node's machine is off, when its witnesses were lost with it
    ConfirmDead {
        /// Name of the compute node
        node: String,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Keep a node with its empty or old disk and give up its previous one; results that were saved
    /// only on lost disks are computed again
    AcceptDisk {
        /// Name of the compute node
        node: String,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Take a node out of the cluster permanently, draining it first if it is running
    Remove {
        /// Name of the compute node
        node: String,
        /// Confirm that the node's machine is off and give up its disk; results that were saved
        /// only on lost disks are computed again
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Bootstrap {
                recover: true,
                offline,
                force,
                cluster,
            } => run_with_clients(&cluster, &offline, async |client| {
                let mut offline_nodes = offline.clone();
                offline_nodes.retain(|name| !client.config.is_in_other_site(name));
                let options = RecoveryOptions {
                    offline_nodes,
                    force,
                };
                let map = client.recover_cluster(&options).await?;
                client
                    .clear_router_caches()
                    .await
                    .context("the map is recovered")?;
                Ok(format!(
                    "cluster {} has map version {}, and no connected node has a newer one",
                    map.get_cluster_id(),
                    map.get_version()
                ))
            }),
            Self::Bootstrap { cluster, .. } => run_with_clients(&cluster, &[], async |client| {
                let response = client.bootstrap_cluster().await?;
                // A new site has not heard of the others' revocations unless it has a link to them.
                if client.config.has_several_sites() {
                    send_recorded_revocations(&client.config).await?;
                }
                let state = if response.is_new {
                    "created"
                } else {
                    "already exists"
                };
                Ok(format!("cluster {} {state}", response.cluster_id))
            }),
            Self::Node(NodeCommand::UpdateControllers(cluster)) => {
                run_with_clients(&cluster, &[], async |client| {
                    Ok(format!(
                        "the controllers are {}",
                        client.update_controllers().await?.join(", ")
                    ))
                })
            }
            Self::Node(NodeCommand::Drain { node, cluster }) => {
                run_in_node_site(&cluster, &node, async |client| {
                    Ok(match client.drain_node(&node).await? {
                        0 => format!("{node} is drained"),
                        shard_count => format!(
                            "{node} has stopped; {shard_count} of its shards have not moved and lack a replica"
                        ),
                    })
                })
            }
            Self::Node(NodeCommand::ConfirmDead { node, cluster }) => {
                run_in_node_site(&cluster, &node, async |client| {
                    let incarnation_count = client.confirm_node_dead(&node).await?;
                    Ok(format!(
                        "declared {incarnation_count} evicting incarnations of {node} dead"
                    ))
                })
            }
            Self::Node(NodeCommand::AcceptDisk { node, cluster }) => {
                run_in_node_site(&cluster, &node, async |client| {
                    client.accept_disk(&node).await?;
                    Ok(format!("no shard waits for a previous disk of {node}"))
                })
            }
            Self::Node(NodeCommand::Remove {
                node,
                force,
                cluster,
            }) => run_in_node_site(&cluster, &node, async |client| {
                Ok(match client.remove_node(&node, force).await? {
                    0 => format!("{node} is removed; its disk is no longer needed"),
                    shard_count => format!(
                        "{node} is removed; {shard_count} of its shards are not repaired yet (see `nearfield status`)"
                    ),
                })
            }),
            Self::Reset { arguments, cluster } => {
                let clients = create_clients(cluster.load_sites()?, &[])?;
                run_to_exit_code(arguments.run(&clients))
            }
            Self::Delete { arguments, cluster } => {
                let clients = create_clients(cluster.load_sites()?, &arguments.offline)?;
                run_to_exit_code(arguments.run(&clients))
            }
            Self::Function(command) => command.run(),
        }
    }
}

pub(crate) fn create_clients(
    sites: Vec<ClusterConfig>,
    offline_nodes: &[String],
) -> anyhow::Result<Vec<ControllerClient>> {
    (sites.into_iter())
        .map(|site| Ok(ControllerClient::new(site)?.with_offline_nodes(offline_nodes)))
        .collect()
}

/// Runs `command` in each of `sites`, while the machines of `offline_nodes` are off.
fn run_with_clients(
    sites: &SiteArguments,
    offline_nodes: &[String],
    command: impl AsyncFn(&ControllerClient) -> anyhow::Result<String>,
) -> anyhow::Result<ExitCode> {
    let clients = create_clients(sites.load_sites()?, offline_nodes)?;
    run_to_exit_code(run_in_sites(&clients, command))
}

fn run_to_exit_code(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<ExitCode> {
    create_runtime()?.block_on(command)?;
    Ok(ExitCode::SUCCESS)
}

/// Runs `command` in the site of the node `name`, and prints the summary that it returns.
fn run_in_node_site(
    cluster: &ClusterArguments,
    name: &str,
    command: impl AsyncFnOnce(&ControllerClient) -> anyhow::Result<String>,
) -> anyhow::Result<ExitCode> {
    let mut sites = cluster.load_config()?.split_sites();
    if sites.iter().any(|site| site.find_node(name).is_some()) {
        sites.retain(|site| site.find_node(name).is_some());
    }
    let clients = create_clients(sites, &[])?;
    let summary = create_runtime()?.block_on(async {
        if let [client] = &clients[..] {
            return command(client).await;
        }
        // The cluster file no longer lists the node, so only a map can tell its site.
        let (matches, completeness) = visit_sites(&clients, async |client| {
            Ok(client.read_map().await?.find_node(name).map(|_| client))
        })
        .await;
        match matches.into_iter().flatten().next() {
            Some(client) => command(client).await,
            None => completeness.and(Err(OperationError::UnknownNode(name.into()).into())),
        }
    })?;
    println!("{summary}");
    Ok(ExitCode::SUCCESS)
}
