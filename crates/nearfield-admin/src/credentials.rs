//! `nearfield credentials`: the cluster's certificates and the devices' tokens.

use std::collections::HashSet;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anstream::{print, println};
use anyhow::{Context, bail, ensure};
use nearfield_daemon::config::{ClusterArguments, ClusterConfig};
use nearfield_daemon::monitor::requests::has_logged_device;
use nearfield_transport::create_runtime;
use nearfield_transport::security::{Access, CredentialsDirectory, Rights, write_private_file};
use nearfield_wire::{FunctionName, Role};

use crate::revocations::publish_revocations;

const LOG_SEARCH_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the cluster's authority, and a certificate for each node that has no usable one
    Create {
        #[command(flatten)]
        cluster: ClusterArguments,
        /// Also replace the nodes' and the operators' certificates that exist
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
        /// Let the devices call with `priority=high`
        #[arg(long, conflicts_with = "monitor")]
        high_priority: bool,
        /// Let the devices cancel running work, and work that other devices have requested
        #[arg(long, conflicts_with = "monitor")]
        cancel_running: bool,
        /// End the credentials after this long, such as 90d [default: never for a token]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
        /// Issue a client certificate and its key in PEM, as in admin.pem, instead of a token
        #[arg(long, conflicts_with_all = ["prefixes", "names_file"])]
        certificate: bool,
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
        /// Do not check the spelling of names that this credentials directory has not recorded
        #[arg(long)]
        force: bool,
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
                config.create_credentials(renew)?;
                println!(
                    "{} holds the credentials of {} nodes",
                    path.display(),
                    config.nodes.len()
                );
            }
            Self::Issue {
                names,
                access,
                high_priority,
                cancel_running,
                expires_in,
                certificate,
                output,
                ..
            } => {
                let (issuer, access) = (directory.load_token_issuer()?, access.into_access());
                ensure!(
                    !certificate || names.names.len() == 1,
                    "--certificate takes one name"
                );
                let rights = Rights {
                    high_priority,
                    cancel_running,
                };
                let mut issued_names = Vec::new();
                let lines = names.sign_each(|name, _| {
                    issued_names.push(name.to_owned());
                    let grant = issuer.create_grant(name, access.clone(), rights, expires_in)?;
                    Ok(if certificate {
                        directory.issue_certificate(&grant)?
                    } else {
                        format!("{name},{}\n", issuer.sign_grant(&grant)?)
                    })
                })?;
                directory.record_issued_names(issued_names)?;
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
            Self::Revoke { names, force, .. } => revoke_tokens(&config, &directory, &names, force)?,
            Self::RevokeNode { nodes, .. } => revoke_nodes(&config, &directory, &nodes)?,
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
    /// Applies `sign` to every name, and the token on its line, if any. An error names that line.
    fn sign_each(
        &self,
        mut sign: impl FnMut(&str, Option<&str>) -> anyhow::Result<String>,
    ) -> anyhow::Result<Vec<String>> {
        let mut seen = HashSet::new();
        let mut sign_unique = |name: &str, token: Option<&str>| {
            ensure!(seen.insert(name.to_owned()), "name {name:?} is repeated");
            sign(name, token)
        };
        let mut signed = self
            .names
            .iter()
            .map(|name| sign_unique(name, None))
            .collect::<anyhow::Result<Vec<_>>>()?;
        if let Some(path) = &self.names_file {
            let text = std::fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?;
            let lines = text
                .trim_start_matches('\u{feff}')
                .lines()
                .flat_map(|line| line.split('\r'))
                .map(|line| {
                    let name = strip_token(line);
                    (
                        name.trim(),
                        line[name.len()..].strip_prefix(',').map(str::trim),
                    )
                })
                .zip(1..);
            for ((name, token), line_number) in
                lines.filter(|((line, _), _)| !line.is_empty() && !line.starts_with('#'))
            {
                signed.push(
                    sign_unique(name, token)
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
    line.split_once(",eyJ")
        .filter(|(_, rest)| !rest.contains(",eyJ"))
        .map_or(line, |(name, _)| name)
}

fn revoke_tokens(
    config: &ClusterConfig,
    directory: &CredentialsDirectory,
    names: &Names,
    force: bool,
) -> anyhow::Result<()> {
    let lock = directory.lock_revocations()?;
    let (mut issuer, admin_names) = (directory.load_token_issuer()?, directory.list_admin_names());
    let issued = directory.read_issued_names()?;
    let verifier = directory.load_token_verifier()?;
    let (mut node_name, mut unrecorded_names) = (None, Vec::new());
    let revocations = names.sign_each(|name, token| {
        node_name = node_name.or(config.find_node(name).map(|node| &node.name));
        if let Some((file_name, _)) = admin_names.iter().find(|(_, admin)| admin == name) {
            bail!("{name:?} is the name in {file_name}; first put an --admin credential of another name in that file");
        }
        let is_unrecorded = !force && !issued.names.contains(name);
        let is_own_token = |token| verifier.verify_token(token).is_ok_and(|grant| grant.name == name);
        if is_unrecorded && !token.is_some_and(is_own_token) {
            unrecorded_names.push(name.to_owned());
        }
        Ok(issuer.issue_revocation(name)?)
    })?;
    directory.save_revoked_names(&issuer)?;
    drop(lock);
    publish_revocations(config, &revocations)?;
    if let Some(name) = node_name {
        bail!(
            "{name:?} is also a node, whose certificate stays valid; to end that, run `nearfield credentials revoke-node {name}`"
        );
    }
    if issued.has_only_default_names() && !unrecorded_names.is_empty() {
        println!(
            "This credentials directory has issued no token, so the names' spelling is not checked."
        );
        return Ok(());
    }
    // A token may have been signed elsewhere and must not stay valid, so this check comes last.
    create_runtime()?.block_on(require_logged_devices(config, &unrecorded_names))
}

/// Fails unless the edge routers' logs show that each of `names` has had a token.
async fn require_logged_devices(config: &ClusterConfig, names: &[String]) -> anyhow::Result<()> {
    let client = (config.create_admin_client()?).with_timeout(LOG_SEARCH_TIMEOUT);
    let deadline = tokio::time::Instant::now() + LOG_SEARCH_TIMEOUT;
    for name in names {
        let search = has_logged_device(&client, config.list_nodes(Role::Edge), name);
        ensure!(
            (tokio::time::timeout_at(deadline, search).await).unwrap_or(Ok(false))?,
            "the names are revoked, but {name:?} may be misspelled: this credentials directory has not recorded it, \
             and no request of it was found in the edge routers' logs; if it is correct, pass --force to skip this check"
        );
    }
    Ok(())
}

fn revoke_nodes(
    config: &ClusterConfig,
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
    publish_revocations(config, &revocations)?;
    println!("Devices refuse these nodes once they have the updated authority.pem.");
    Ok(())
}
