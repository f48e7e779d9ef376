//! What a node's functions are told about the cluster, and which of its files they may open.

use std::ffi::OsString;
use std::rc::Rc;

use nearfield_transport::security::CredentialsDirectory;
use nearfield_worker::gateway::Gateway;
use nearfield_worker::{RunnerOptions, Sandbox};

use crate::node::calls::{find_gateway_authority_file, select_edges};
use crate::node::store::STORE_DIRECTORY_NAME;
use crate::process::NodeContext;

pub(crate) fn create_runner_options(
    context: &NodeContext,
    gateway: Rc<Gateway>,
) -> anyhow::Result<RunnerOptions> {
    let (node, config) = (&context.node, &context.config);
    let log_name = format!("{}.jsonl", node.name);
    Ok(RunnerOptions {
        node_name: node.name.clone(),
        execution_log_path: config.get_executions_directory().join(log_name),
        scratch_directory: context.directory.join("scratch"),
        homes_directory: std::path::absolute(context.directory.join("homes"))?,
        gpus: node.gpus.iter().map(ToString::to_string).collect(),
        reaper_executable: "/proc/self/exe".into(),
        slot_count: node.slots.unwrap_or(config.compute.slots)
            + node.long_slots.unwrap_or(config.compute.long_slots),
        memory_reserve_percent: config.compute.memory_reserve_percent,
        environment: list_variables(context)?,
        sandbox: (config.compute.sandbox)
            .then(|| create_sandbox(context))
            .transpose()?,
        gateway: Some(gateway),
    })
}

fn create_sandbox(context: &NodeContext) -> anyhow::Result<Sandbox> {
    let config = &context.config;
    // Each of these may be a link to another disk.
    let mut hidden_paths = vec![config.data_directory.join("nodes")];
    for node in config.list_file_nodes() {
        let directory = config.get_node_directory(&node.name);
        let store_directory = directory.join(STORE_DIRECTORY_NAME);
        hidden_paths.extend(
            [directory, store_directory]
                .into_iter()
                .filter(|path| path.is_symlink()),
        );
    }
    hidden_paths.extend(config.credentials.clone());
    hidden_paths.extend(config.router.https.key_file.clone());
    let mut read_only_paths = vec![
        context.directory.join("packages"),
        std::path::absolute(&context.config_path)?,
        find_binary_path()?,
    ];
    read_only_paths.extend(find_authority_file(context));
    read_only_paths.extend(find_gateway_authority_file(context));
    read_only_paths.extend(config.router.https.certificate_file.clone());
    let configuration_paths = [
        &config.credentials,
        &config.router.https.key_file,
        &config.compute.secrets_directory,
    ];
    Ok(Sandbox {
        configuration_directories: (configuration_paths.into_iter().flatten())
            .flat_map(|path| [Some(path.clone()), path.canonicalize().ok()])
            .filter_map(|path| Some(path?.parent()?.into()))
            .collect(),
        hidden_paths,
        read_only_paths,
        volatile_paths: vec![config.data_directory.join("cluster.json")],
        secrets_directory: config.compute.secrets_directory.clone(),
        ..Sandbox::default()
    })
}

/// Returns where the binary is installed, even if it has been replaced since this process started.
fn find_binary_path() -> std::io::Result<std::path::PathBuf> {
    let path = std::env::current_exe()?;
    let original_path = path
        .to_str()
        .and_then(|text| text.strip_suffix(" (deleted)"));
    Ok(original_path.map_or(path.clone(), Into::into))
}

fn find_authority_file(context: &NodeContext) -> Option<std::path::PathBuf> {
    let directory = CredentialsDirectory::new(context.config.credentials.as_ref()?);
    Some(directory.get_authority_path())
}

fn list_variables(context: &NodeContext) -> anyhow::Result<Vec<(&'static str, OsString)>> {
    let (node, config) = (&context.node, &context.config);
    // Only versions that predate `calls` keep these addresses and credentials.
    let edges = select_edges(context, &context.config.nodes);
    let ndn_addresses = Vec::from_iter(edges.iter().map(|edge| &*edge.ndn_address));
    let http_addresses = Vec::from_iter(edges.iter().map(|edge| &*edge.http_address));
    let mut variables = vec![
        ("NEARFIELD_NODE", node.name.clone().into()),
        ("NEARFIELD_EDGES", ndn_addresses.join(",").into()),
        ("NEARFIELD_HTTP_EDGES", http_addresses.join(",").into()),
    ];
    if let Some(path) = find_authority_file(context) {
        variables.push(("NEARFIELD_CA_FILE", path.into()));
    }
    let credentials = config.credentials.as_ref().map(CredentialsDirectory::new);
    if let Some(token) = credentials.and_then(|directory| directory.read_worker_token(&node.name)) {
        variables.push(("NEARFIELD_TOKEN", token.into()));
    }
    if config.stand_ins.is_some() {
        let directory = config.get_executions_directory();
        std::fs::create_dir_all(&directory)?;
        variables.push(("NEARFIELD_EXECUTIONS_DIRECTORY", directory.into()));
    }
    Ok(variables)
}
