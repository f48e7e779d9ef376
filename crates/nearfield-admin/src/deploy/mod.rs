//! `nearfield init`: turns a list of hosts and zones into a cluster file, credentials and systemd units.
//!
//! This module only reads and writes local files.

mod bundles;
mod cluster_file;
mod dropped_nodes;
mod hosts;
mod layout;
mod rows;
mod sites;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anstream::{print, println};
use nearfield_daemon::config::ClusterConfig;
use nearfield_membership::FaultTolerance;
use nearfield_transport::security::parse_edge_name;
use nearfield_wire::Role;
use nearfield_wire::config::{CLUSTER_FILE_NAME, NodeConfig};

use crate::deploy::cluster_file::ClusterFile;
use crate::deploy::hosts::NODE_ROLES;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create or update a cluster file, credentials and systemd units from a list of hosts
    Init(InitArguments),
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// Text or CSV file with one `HOST [SITE/]ZONE [ROLE[*COUNT]]...` per line
    hosts_file: PathBuf,
    /// Output directory. Running again keeps its node names, settings and credentials
    #[arg(long, value_name = "DIR", default_value = "nearfield-cluster")]
    output: PathBuf,
    /// Functions file to deploy. A new cluster without one runs the stand-in functions
    #[arg(long, value_name = "FILE")]
    functions: Option<PathBuf>,
    /// Add a name to every edge router's certificate, such as a load balancer's. Later runs keep it
    #[arg(long = "edge-name", value_name = "NAME", value_parser = parse_edge_name)]
    edge_names: Vec<String>,
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Init(InitArguments {
            hosts_file,
            output,
            functions,
            edge_names,
        }) = self;
        let hosts = hosts::read_hosts(&hosts_file)?;
        let (mut cluster_file, previous_nodes) = ClusterFile::open(&output, functions.is_none())?;
        cluster_file.add_edge_names(&edge_names);
        let mut dropped = dropped_nodes::read_dropped_nodes(&output)?;
        let nodes = sites::assign_nodes(hosts, &previous_nodes, &dropped, |name| {
            bundles::has_certificate(&output, name)
        })?;
        // This precedes the cluster file, and the records of a host that it still has are unused.
        if layout::record_dropped_hosts(&mut dropped, &previous_nodes, &nodes) {
            dropped_nodes::write_dropped_nodes(&output, &dropped)?;
        }
        let config = cluster_file.save(&nodes, functions.as_deref())?;
        bundles::write_bundles(&output, &config)?;

        for site in config.split_sites() {
            print_layout(&site);
        }
        print_changes(&config, &previous_nodes);
        for node in config.nodes.iter().filter(|node| node.role.is_member()) {
            if dropped.contains(node) && !previous_nodes.contains(node) {
                println!(
                    "{} has its earlier name. If it was removed, erase its data directory before it starts.",
                    node.name
                );
            }
        }
        let (directory, config_path) = (output.display(), output.join(CLUSTER_FILE_NAME));
        println!(
            "\nNext, copy {directory}/hosts/HOST to each host and run `sudo sh install.sh` in it."
        );
        if !previous_nodes.is_empty() && !edge_names.is_empty() {
            println!("Then restart the edge routers, one at a time, to load their certificates.");
        }
        if previous_nodes.is_empty() {
            println!(
                "Then run once: nearfield bootstrap --config {}",
                config_path.display()
            );
        } else {
            let is_new = |site: &&str| previous_nodes.iter().all(|node| node.site != *site);
            for site in config.list_sites().into_iter().filter(is_new) {
                println!(
                    "Then run once: nearfield bootstrap --config {} --site {site}",
                    config_path.display()
                );
            }
        }
        println!(
            "Keep {directory}/credentials private: it controls the cluster. `nearfield backup` saves it."
        );
        Ok(ExitCode::SUCCESS)
    }
}

/// Describes the site that `config` is the view of.
fn print_layout(config: &ClusterConfig) {
    if config.has_several_sites() {
        println!("Site {}", config.get_site());
    }
    for zone in BTreeSet::from_iter(config.nodes.iter().map(|node| &node.zone)) {
        let counts = NODE_ROLES.into_iter().filter_map(|role| {
            let count = config
                .list_nodes(role)
                .filter(|node| node.zone == *zone)
                .count();
            (count > 0 || role != Role::Witness).then(|| format!("{count} {role}"))
        });
        println!("Zone {zone}: {}", Vec::from_iter(counts).join(", "));
    }
    if let Some(tolerance) = FaultTolerance::evaluate_nodes(&config.nodes) {
        print!("{tolerance}");
    }
    if let Some(address) = layout::find_controller_majority_host(&config.nodes) {
        println!("Most controllers run on {address}, so the cluster does not tolerate its loss.");
    }
}

fn print_changes(config: &ClusterConfig, previous_nodes: &[NodeConfig]) {
    if previous_nodes.is_empty() {
        return;
    }
    for (verb, nodes, other_nodes) in [
        ("Added", &config.nodes[..], previous_nodes),
        ("Dropped", previous_nodes, &config.nodes[..]),
    ] {
        for node in nodes.iter().filter(|node| !other_nodes.contains(node)) {
            println!("{verb} {} at {}", node.name, node.ndn_address);
        }
    }
    for previous in previous_nodes
        .iter()
        .filter(|node| !config.nodes.contains(node))
    {
        let host = layout::get_host_address(previous);
        let is_host_kept = (config.nodes.iter()).any(|node| layout::get_host_address(node) == host);
        if previous.role == Role::Controller && is_host_kept {
            let name = &previous.name;
            println!(
                "{name} has moved. First run `systemctl disable --now nearfield-{name}` on {host}."
            );
        }
    }
}
