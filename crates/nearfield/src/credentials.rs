//! `nearfield credentials`: the cluster's certificates and the devices' tokens.

use std::collections::HashSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::future::join_all;
use nearfield_config::{ClusterArguments, ClusterConfig};
use nearfield_security::{Access, CredentialsDirectory, write_private_file};
use nearfield_server::http::REVOCATIONS_PATH;
use nearfield_server::{AdminClient, create_runtime, raise_file_limit};
use nearfield_wire::{FunctionName, Role};

const REVOCATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the cluster's authority, and a certificate for each node that has no usable one
    Create {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// Also replace the node certificates that exist
        #[arg(long)]
        renew: bool,
    },
    /// Issue one token per name, as `NAME,TOKEN` lines
    Issue {
        #[command(flatten)]
        cluster: ClusterArguments,
        #[command(flatten)]
        names: Names,
        #[command(flatten)]
        access: AccessArguments,
        /// Write the lines to a new file that only its owner can read, not to standard output
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// End every token issued to these names so far, and close their connections
    Revoke {
        #[command(flatten)]
        cluster: ClusterArguments,
        #[command(flatten)]
        names: Names,
    },
    /// End every certificate issued to these nodes so far, and close their links
    RevokeNode {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// Node names
        #[arg(value_name = "NODE", required = true)]
        nodes: Vec<String>,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Names {
    /// Device or operator names
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// File with one name per line, or with lines that `issue` wrote
    #[arg(long, value_name = "FILE")]
    names_file: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct AccessArguments {
    /// Name prefix that the devices may call; repeatable
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<FunctionName>,
    /// Issue tokens that read metrics, status and the dashboard
    #[arg(long)]
    monitor: bool,
    /// Issue tokens that call any function and administer the cluster
    #[arg(long)]
    admin: bool,
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (Self::Create { cluster, .. }
        | Self::Issue { cluster, .. }
        | Self::Revoke { cluster, .. }
        | Self::RevokeNode { cluster, .. }) = &self;
        let config = cluster.load_config()?;
        let path = config.credentials.as_ref().with_context(|| {
            format!("{} has no `credentials` key: add `credentials = \"credentials\"` above its first table", cluster.get_config_path().display())
        })?;
        let directory = CredentialsDirectory::new(path);
        match self {
            Self::Create { renew, .. } => {
                directory.create(&config.nodes, renew)?;
                println!(
                    "{} holds the credentials of {} nodes",
                    path.display(),
                    config.nodes.len()
                );
            }
            Self::Issue {
                names,
                access,
                output,
                ..
            } => {
                let (issuer, access) = (directory.load_token_issuer()?, access.into_access());
                let lines = names.sign_each(|name| {
                    Ok(format!(
                        "{name},{}\n",
                        issuer.issue_token(name, access.clone())?
                    ))
                })?;
                match output {
                    Some(path) => {
                        ensure!(
                            !path.exists(),
                            "{} exists and may hold tokens; choose a new file",
                            path.display()
                        );
                        write_private_file(&path, &lines.concat())?;
                    }
                    None => print!("{}", lines.concat()),
                }
            }
            Self::Revoke { names, .. } => revoke_tokens(&config, &directory, &names)?,
            Self::RevokeNode { nodes, .. } => revoke_nodes(config, &directory, &nodes)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl AccessArguments {
    fn into_access(self) -> Access {
        match self {
            Self { admin: true, .. } => Access::Admin,
            Self { monitor: true, .. } => Access::Monitor,
            Self { prefixes, .. } => Access::Device(prefixes),
        }
    }
}

impl Names {
    /// Applies `sign` to every name. An error names the line that it came from.
    fn sign_each(
        &self,
        mut sign: impl FnMut(&str) -> anyhow::Result<String>,
    ) -> anyhow::Result<Vec<String>> {
        let mut seen = HashSet::new();
        let mut sign_unique = |name: &str| {
            ensure!(seen.insert(name.to_owned()), "name {name:?} is repeated");
            sign(name)
        };
        let mut signed = self
            .names
            .iter()
            .map(|name| sign_unique(name))
            .collect::<anyhow::Result<Vec<_>>>()?;
        if let Some(path) = &self.names_file {
            let text = std::fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            let lines = text
                .trim_start_matches('\u{feff}')
                .lines()
                .map(|line| strip_token(line).trim())
                .zip(1..);
            for (name, line_number) in
                lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#'))
            {
                signed.push(
                    sign_unique(name)
                        .with_context(|| format!("{}:{line_number}", path.display()))?,
                );
            }
            ensure!(!signed.is_empty(), "{} holds no name", path.display());
        }
        Ok(signed)
    }
}

/// Returns the name of a `NAME,TOKEN` line, and any other line unchanged.
fn strip_token(line: &str) -> &str {
    // Every JSON Web Token starts with the Base64 encoding of `{"`.
    line.split_once(",eyJ").map_or(line, |(name, _)| name)
}

fn revoke_tokens(
    config: &ClusterConfig,
    directory: &CredentialsDirectory,
    names: &Names,
) -> anyhow::Result<()> {
    let issuer = directory.load_token_issuer()?;
    let operator = directory
        .load_token_verifier()?
        .verify_token(&directory.read_admin_token()?)
        .context("admin.token must hold only a token, without its name")?;
    let mut node_name = None;
    let revocations = names.sign_each(|name| {
node_name = node_name.or(config.find_node(name).map(|node| &node.name));
                    // Nodes would close this command's connections in the middle of its list.
                    ensure!(name != operator.name, "{name:?} is the name in admin.token; first put an --admin token of another name in that file");
                    Ok(issuer.issue_revocation(name)?)
                })?;
    create_runtime()?.block_on(send_revocations(config, &revocations))?;
    if let Some(name) = node_name {
        bail!(
            "{name:?} is also a node, whose certificate stays valid; to end that, run `nearfield credentials revoke-node {name}`"
        );
    }
    Ok(())
}

fn revoke_nodes(
    mut config: ClusterConfig,
    directory: &CredentialsDirectory,
    names: &[String],
) -> anyhow::Result<()> {
    // A misspelled name must fail before any revocation is recorded.
    for name in names {
        directory.load_certificate(name)?;
    }
    let revocations = names
        .iter()
        .map(|name| directory.revoke_node(name))
        .collect::<Result<Vec<_>, _>>()?;
    config.nodes.retain(|node| !names.contains(&node.name));
    create_runtime()?.block_on(send_revocations(&config, &revocations))?;
    println!("Devices refuse these nodes once they have the updated authority.pem.");
    Ok(())
}

/// One node suffices, because nodes relay revocations. Asking every edge confirms the effect.
async fn send_revocations(config: &ClusterConfig, revocations: &[String]) -> anyhow::Result<()> {
    raise_file_limit()?;
    let client = AdminClient::new(config)?.with_timeout(REVOCATION_TIMEOUT);
    let nodes = config
        .nodes
        .iter()
        .filter(|node| node.role != Role::Compute);
    let outcomes =
        join_all(nodes.map(|node| client.post_json::<()>(node, REVOCATIONS_PATH, &revocations)))
            .await;
    let errors: Vec<_> = outcomes
        .iter()
        .filter_map(|outcome| outcome.as_ref().err())
        .collect();
    errors.iter().for_each(|error| eprintln!("{error}"));
    let confirmed_count = outcomes.len() - errors.len();
    ensure!(confirmed_count > 0, "no node confirmed the revocation");
    println!(
        "{confirmed_count} of {} routers and controllers saved {} revocation(s)",
        outcomes.len(),
        revocations.len()
    );
    if !errors.is_empty() {
        println!("The others receive them from a neighbour when they reconnect.");
    }
    Ok(())
}
