//! The event loop of `nearfield up`.

use std::fs::{File, Permissions, TryLockError};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use nearfield_admin::control::ControllerClient;
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::process::raise_file_limit;
use nearfield_transport::create_runtime;
use nearfield_wire::Role;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

use crate::local::control::{Response, get_socket_path};
use crate::local::peer::ensure_not_sandboxed;
use crate::local::process::{format_log_tail, get_log_path};
use crate::local::readiness::{READY_TIMEOUT, print_warning, wait_for_nodes};
use crate::local::running_cluster::RunningCluster;
use crate::local::{Inventory, UpArguments};

/// Bounds the time for which a node that restarts escapes an isolation.
const ISOLATION_POLL_INTERVAL: Duration = Duration::from_millis(5);
const RECOVERY_INTERVAL: Duration = Duration::from_secs(2);
const MAP_SETTLING_INTERVAL: Duration = Duration::from_secs(3);
const REQUEST_READ_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REQUEST_BYTES: u64 = 4096;

pub fn run_cluster(arguments: &UpArguments) -> Result<()> {
    let data_directory = std::path::absolute(&arguments.cluster.data_dir)?;
    let locked_directory = lock_directory(&data_directory)?;
    let socket_path = get_socket_path(&locked_directory);
    // An `up` that received SIGKILL leaves both files behind.
    let _ = std::fs::remove_file(Inventory::get_path(&data_directory));
    let _ = std::fs::remove_file(&socket_path);

    raise_file_limit()?;
    rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
    let result =
        create_runtime()?.block_on(supervise_cluster(arguments, &data_directory, &socket_path));
    let _ = std::fs::remove_file(&socket_path);
    result
}

fn lock_directory(path: &Path) -> Result<File> {
    let directory = nearfield_transport::create_durable_directory(path, 0o777)
        .and_then(|()| File::open(path))
        .with_context(|| format!("cannot create {}", path.display()))?;
    match directory.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!(
                "a cluster is already running in {}; use another --data-dir",
                path.display()
            )
        }
        result => result.with_context(|| format!("cannot lock {}", path.display()))?,
    }
    Ok(directory)
}

async fn supervise_cluster(
    arguments: &UpArguments,
    data_directory: &Path,
    socket_path: &Path,
) -> Result<()> {
    let start = Instant::now();
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut child_exit = signal(SignalKind::child())?;
    let listener = UnixListener::bind(socket_path).context("cannot create the control socket")?;
    std::fs::set_permissions(socket_path, Permissions::from_mode(0o600))?;

    let mut cluster = RunningCluster::start(arguments, data_directory)?;
    let initial_config = cluster.config.clone();
    let mut startup = pin!(complete_startup(&initial_config, data_directory));
    let mut is_ready = false;
    loop {
        tokio::select! {
            _ = interrupt.recv() => return Ok(()),
            _ = terminate.recv() => return Ok(()),
            result = &mut startup, if !is_ready => {
                let state = result?;
                is_ready = true;
                cluster.save_inventory()?;
                // A closed standard output must not stop the cluster.
                let _ = print_summary(&cluster, state, start.elapsed());
            }
            _ = child_exit.recv() => {
                while let Some((name, status)) = cluster.reap_exited_node() {
                    ensure!(is_ready, "{name} failed to start ({status})\n{}", format_log_tail(data_directory, &name));
                    print_warning(format!("{name} stopped ({status}); see {}", get_log_path(data_directory, &name).display()));
                    cluster.save_inventory().unwrap_or_else(print_warning);
                }
            }
            Ok((stream, _)) = listener.accept(), if is_ready => {
                serve_request(&mut cluster, stream).await.unwrap_or_else(print_warning);
            }
            () = sleep(ISOLATION_POLL_INTERVAL), if cluster.has_isolated_nodes() => {
                cluster.update_isolation().unwrap_or_else(print_warning);
            }
        }
    }
}

/// Returns the cluster's state, for the summary.
async fn complete_startup(config: &ClusterConfig, data_directory: &Path) -> Result<&'static str> {
    let sites = config.split_sites();
    let starts = sites.iter().map(|site| start_site(site, data_directory));
    let clients = try_join_all(starts).await?;
    if clients.iter().any(Option::is_none) {
        return Ok("running without some shards");
    }
    // Edge routers come last, since their routes depend on all other nodes.
    wait_for_nodes(config, config.list_nodes(Role::Edge)).await?;
    for client in clients.iter().flatten() {
        client.wait_for_routes(READY_TIMEOUT).await?;
    }
    Ok("ready")
}

/// Returns the client of the site that `config` is the view of, unless its shards need an operator.
async fn start_site(
    config: &ClusterConfig,
    data_directory: &Path,
) -> Result<Option<ControllerClient>> {
    // A second bootstrap would create a new cluster ID if every controller had lost its disk.
    let marker_path = data_directory.join(config.qualify_file_name("bootstrapped"));
    let client = ControllerClient::new(config.clone())?;
    if !marker_path.exists() {
        client.bootstrap_cluster().await?;
        File::create(marker_path)?;
    }
    // Every node is starting, so a lost or outdated map needs no decision from an operator.
    let recover_map = async {
        loop {
            sleep(RECOVERY_INTERVAL).await;
            _ = client.recover_cluster(&Default::default()).await;
        }
    };
    tokio::select! {
        outcome = wait_until_serving(config, &client, data_directory) => outcome?,
        waits = wait_for_replaced_disks(&client) => {
            waits.into_iter().for_each(print_warning);
            return Ok(None);
        }
        () = recover_map => {}
    }
    Ok(Some(client))
}

/// Returns the shards' waits once a settled map needs a replaced disk, which takes an operator.
async fn wait_for_replaced_disks(client: &ControllerClient) -> Vec<String> {
    let mut previous_version = None;
    loop {
        sleep(MAP_SETTLING_INTERVAL).await;
        if let Ok(map) = client.read_map().await
            && previous_version.replace(map.get_version()) == Some(map.get_version())
            && map.count_shards(|copyset| !map.list_awaited_disks(copyset).is_empty()) > 0
        {
            return map.describe_shard_waits();
        }
    }
}

async fn wait_until_serving(
    config: &ClusterConfig,
    client: &ControllerClient,
    data_directory: &Path,
) -> Result<()> {
    let record_path = data_directory.join(config.qualify_file_name("declared-versions-v1.json"));
    (client
        .apply_functions_file(&record_path, READY_TIMEOUT)
        .await?)
        .into_iter()
        .for_each(print_warning);
    let nodes = config.nodes.iter().rev();
    wait_for_nodes(config, nodes.filter(|node| node.role != Role::Edge)).await
}

async fn serve_request(cluster: &mut RunningCluster, mut stream: UnixStream) -> Result<()> {
    let authorization = ensure_not_sandboxed(&stream);
    let mut request = Vec::new();
    timeout(
        REQUEST_READ_TIMEOUT,
        (&mut stream)
            .take(MAX_REQUEST_BYTES)
            .read_to_end(&mut request),
    )
    .await??;
    let request =
        serde_json::from_slice(&request).context("invalid request on the control socket")?;
    let response: Response = authorization
        .and_then(|()| cluster.handle_request(request))
        .map_err(|error| format!("{error:#}"));
    Ok(stream.write_all(&serde_json::to_vec(&response)?).await?)
}

fn print_summary(cluster: &RunningCluster, state: &str, elapsed: Duration) -> std::io::Result<()> {
    let config = &cluster.config;
    let count_nodes = |role| config.list_nodes(role).count();
    let scheme = if config.credentials.is_some() {
        "https"
    } else {
        "http"
    };
    let mut output = std::io::stdout().lock();
    writeln!(
        output,
        "Nearfield is {state} after {:.1} s. Press Ctrl-C to stop it.",
        elapsed.as_secs_f64()
    )?;
    writeln!(
        output,
        "  nodes        {} edge, {} zone-router, {} compute, {} controller{}",
        count_nodes(Role::Edge),
        count_nodes(Role::ZoneRouter),
        count_nodes(Role::Compute),
        count_nodes(Role::Controller),
        match count_nodes(Role::Witness) {
            0 => String::new(),
            count => format!(", {count} witness"),
        },
    )?;
    if config.has_several_sites() {
        writeln!(output, "  sites        {}", config.list_sites().join(", "))?;
    }
    if let Some(controller) = config.list_nodes(Role::Controller).next() {
        writeln!(
            output,
            "  dashboard    {scheme}://{}/",
            controller.http_address
        )?;
    }
    if let Some(edge) = config.list_nodes(Role::Edge).next() {
        writeln!(
            output,
            "  HTTP         {scheme}://{}/v1/call/NAME",
            edge.http_address
        )?;
        writeln!(output, "  NDN          {}", edge.ndn_address)?;
    }
    if let Some(credentials) = &config.credentials {
        writeln!(output, "  credentials  {}", credentials.display())?;
    }
    writeln!(
        output,
        "  addresses    {}",
        Inventory::get_path(&cluster.data_directory).display()
    )?;
    writeln!(
        output,
        "  logs         {}",
        get_log_path(&cluster.data_directory, "NODE").display()
    )
}
