//! Writes the credentials, the Prometheus targets and one directory of files for each host.

use std::path::{Component, Path};

use anyhow::Context;
use nearfield_daemon::config::ClusterConfig;
use nearfield_transport::security::{CredentialsDirectory, write_private_file};
use nearfield_wire::Role;
use nearfield_wire::config::{CLUSTER_FILE_NAME, NodeConfig};
use serde_json::json;

use crate::deploy::layout::get_host_address;

pub(crate) const CREDENTIALS_DIRECTORY: &str = "credentials";
const TARGETS_FILE_NAME: &str = "prometheus-targets.json";
const GPU_SETUP: &str = "\
# CUDA creates missing device files with a setuid program, which NoNewPrivileges disables.
ExecStartPre=-+/usr/bin/nvidia-smi --list-gpus
ExecStartPre=-+/usr/bin/nvidia-modprobe --unified-memory --create-nvidia-device-file=0
";

pub(crate) fn has_certificate(output_directory: &Path, name: &str) -> bool {
    let directory = output_directory.join(CREDENTIALS_DIRECTORY);
    CredentialsDirectory::list_node_files(name)
        .iter()
        .all(|file| directory.join(file).exists())
}

/// Returns the cluster file, with its functions, that the previous run wrote for the hosts.
pub(crate) fn load_bundled_config(output_directory: &Path) -> Option<ClusterConfig> {
    let bundles = std::fs::read_dir(output_directory.join("hosts")).ok()?;
    (bundles.flatten()).find_map(|bundle| {
        ClusterConfig::load(&bundle.path().join("etc").join(CLUSTER_FILE_NAME)).ok()
    })
}

pub(crate) fn write_bundles(output_directory: &Path, config: &ClusterConfig) -> anyhow::Result<()> {
    let directory = std::path::absolute(output_directory)?;
    let https = &config.router.https;
    // The operator installs the files that are outside this directory.
    let https_files = [&https.certificate_file, &https.key_file].map(|path| {
        let relative_path = path.as_ref()?.strip_prefix(&directory).ok();
        relative_path.filter(|path| !path.components().any(|part| part == Component::ParentDir))
    });
    if https_files.iter().all(Option::is_some) {
        https.load_certificate()?;
    }
    config.create_credentials(false)?;
    write_private_file(&directory.join(TARGETS_FILE_NAME), &format_targets(config))?;

    let mut shared_files = vec![Path::new(CLUSTER_FILE_NAME)];
    if let Some(path) = &config.functions_file {
        shared_files.push(path.strip_prefix(&directory)?);
    }
    let hosts_directory = directory.join("hosts");
    let get_bundle = |node| hosts_directory.join(get_host_address(node));
    remove_bundles(&hosts_directory)
        .with_context(|| format!("cannot replace the files in {}", hosts_directory.display()))?;
    let data_directory = config.data_directory.to_string_lossy();
    let quoted_directory = format!("'{}'", data_directory.replace('\'', r"'\''"));
    for node in &config.nodes {
        let bundle = get_bundle(node);
        let has_gpus = (config.nodes.iter())
            .any(|other| get_bundle(other) == bundle && !other.gpus.is_empty());
        write_private_file(
            &bundle.join("install.sh"),
            &include_str!("../../templates/install.sh")
                .replace("@DATA_DIRECTORY@", &quoted_directory)
                .replace(
                    "@DEVICE_GROUPS@",
                    if has_gpus { "video render" } else { "" },
                ),
        )?;
        write_private_file(
            &bundle.join(format!("nearfield-{}.service", node.name)),
            &format_unit(node, config),
        )?;
        // A host gets its own nodes' keys, and never the authority's key or an operator's.
        let node_files = CredentialsDirectory::list_node_files(&node.name)
            .map(|file| Path::new(CREDENTIALS_DIRECTORY).join(file));
        for file in node_files
            .iter()
            .map(Path::new)
            .chain(shared_files.iter().copied())
            .chain((https_files.into_iter().flatten()).filter(|_| node.role == Role::Edge))
        {
            let (source, destination) = (directory.join(file), bundle.join("etc").join(file));
            let content = std::fs::read(&source)
                .with_context(|| format!("cannot read {}", source.display()))?;
            write_private_file(&destination, &String::from_utf8_lossy(&content))?;
        }
    }
    Ok(())
}

/// Also removes the bundles of hosts that an interrupted run dropped from the cluster file.
fn remove_bundles(hosts_directory: &Path) -> std::io::Result<()> {
    if !hosts_directory.exists() {
        return Ok(());
    }
    for entry in std::fs::read_dir(hosts_directory)? {
        let bundle = entry?.path();
        if bundle.join("install.sh").exists() {
            std::fs::remove_dir_all(bundle)?;
        }
    }
    Ok(())
}

fn format_targets(config: &ClusterConfig) -> String {
    let targets = config.nodes.iter().map(|node| {
        let mut labels = json!({"instance": node.name, "role": node.role, "zone": node.zone});
        if config.has_several_sites() {
            labels["site"] = json!(node.site);
        }
        json!({"targets": [node.http_address], "labels": labels})
    });
    format!("{:#}\n", serde_json::Value::from_iter(targets))
}

/// Returns the units on the host of `node` that its drain needs, each preceded by a space.
fn format_dependencies(node: &NodeConfig, config: &ClusterConfig) -> String {
    let roles: &[Role] = match node.role {
        Role::Compute => &[Role::Controller, Role::ZoneRouter],
        Role::Witness => &[Role::Controller],
        Role::Edge => &[Role::ZoneRouter],
        _ => &[],
    };
    roles
        .iter()
        .flat_map(|&role| config.list_nodes(role))
        .filter(|other| get_host_address(other) == get_host_address(node))
        .map(|other| format!(" nearfield-{}.service", other.name))
        .collect()
}

fn format_unit(node: &NodeConfig, config: &ClusterConfig) -> String {
    let (command, stop_timeout) = match node.role {
        Role::Compute => {
            // A drain waits for the running executions and then moves shards.
            let max_runtime = config
                .functions
                .iter()
                .map(|function| function.max_runtime)
                .max();
            ("compute", max_runtime.unwrap_or_default().as_secs() + 600)
        }
        Role::Controller | Role::Witness => (node.role.as_str(), 30),
        _ => ("router", config.router.drain_timeout.as_secs() + 60),
    };
    format!(
        include_str!("../../templates/node.service"),
        name = node.name,
        command = command,
        stop_timeout = stop_timeout,
        notify_access = if node.role.is_member() { "all" } else { "none" },
        gpu_setup = if node.gpus.is_empty() { "" } else { GPU_SETUP },
        dependencies = format_dependencies(node, config),
        data_directory = config.data_directory.to_string_lossy().replace('%', "%%"),
    )
}
