//! A `delete` that has failed or was killed deletes no later result.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use nearfield_daemon::controller::OPERATIONS_PATH;
use nearfield_daemon::monitor::search::MAP_VERSION_PATH;
use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION, wait_until};
use nearfield_transport::create_runtime;
use nearfield_wire::Role;
use serde_json::Value;

use crate::backup::{create_backup, get_execution_id};
use crate::support::*;

/// Forwards the connections of `listener` to `target`, but sends a request that contains `pattern`
/// to `sender` instead.
fn run_proxy(
    listener: TcpListener,
    target: &str,
    pattern: &'static str,
    sender: &mpsc::Sender<String>,
) -> io::Result<()> {
    loop {
        let (mut client, mut server) = (listener.accept()?.0, TcpStream::connect(target)?);
        let (mut reader, mut writer) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut reader, &mut writer));
        let sender = sender.clone();
        thread::spawn(move || {
            let mut buffer = [0; 65536];
            while let Ok(length @ 1..) = client.read(&mut buffer) {
                let request = String::from_utf8_lossy(&buffer[..length]);
                if request.contains(pattern) {
                    _ = sender.send(request.into());
                    return;
                }
                _ = server.write_all(&buffer[..length]);
            }
        });
    }
}

/// Runs `delete`, and kills it at the request that contains `pattern`, which no controller receives.
/// Returns that request.
fn interrupt_deletion(cluster: &LocalCluster, pattern: &'static str) -> Result<String> {
    let mut config = fs::read_to_string(cluster.get_directory().join("cluster.toml"))?;
    let (sender, receiver) = mpsc::channel();
    for node in cluster.load_config()?.list_nodes(Role::Controller) {
        let (listener, target) = (TcpListener::bind("127.0.0.1:0")?, node.http_address.clone());
        config = config.replace(&target, &listener.local_addr()?.to_string());
        let sender = sender.clone();
        thread::spawn(move || run_proxy(listener, &target, pattern, &sender));
    }
    let config_path = cluster.get_directory().join("proxy.toml");
    fs::write(&config_path, config)?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_nearfield"))
        .args([
            "delete",
            OCR_FUNCTION,
            "--older-than=0s",
            "--yes",
            "--config",
        ])
        .arg(config_path)
        .spawn()?;
    let result = receiver.recv_timeout(TIMEOUT);
    command.kill()?;
    command.wait()?;
    Ok(result?)
}

fn list_execution_ids(cluster: &LocalCluster, count: u64) -> Result<Vec<Value>> {
    Result::from_iter((0..count).map(|index| get_execution_id(cluster, index)))
}

#[test]
fn restore_applies_no_deletion_that_has_not_committed() -> Result<()> {
    for pattern in ["POST /v1/admin/operations", r#"{"delete":"#] {
        let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
        let backup = create_backup(&project, &cluster)?;
        list_execution_ids(&cluster, 2)?;
        interrupt_deletion(&cluster, pattern)?;
        let expected = list_execution_ids(&cluster, 4)?;
        cluster.run_command(&["restore", &backup])?;
        assert_eq!(list_execution_ids(&cluster, 4)?, expected);

        cluster.stop()?;
        cluster.resume(&[])?;
        cluster.run_command(&["restore", &backup])?;
        assert_eq!(list_execution_ids(&cluster, 4)?, expected);
    }
    Ok(())
}

#[test]
fn a_deletion_that_commits_after_its_command_spares_later_results() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let earlier_id = get_execution_id(&cluster, 0)?;
    let request = interrupt_deletion(&cluster, r#"{"delete":"#)?;
    let (config, runtime) = (cluster.load_config()?, create_runtime()?);
    let client = config.create_admin_client()?;
    let list_map_versions = || {
        Vec::from_iter(config.list_nodes(Role::Compute).filter_map(|node| {
            runtime
                .block_on(client.get_json::<u64>(node, MAP_VERSION_PATH))
                .ok()
        }))
    };
    let operation: Value = serde_json::from_str(&request[request.find('{').context("no body")?..])?;
    let map_version = operation["delete"]["map_version"]
        .as_u64()
        .context("no map version")?;
    wait_until("every compute node has the barrier", TIMEOUT, || {
        Ok(matches!(list_map_versions()[..], [a, b, c] if a.min(b).min(c) > map_version))
    })?;
    let later_id = get_execution_id(&cluster, 1)?;

    wait_until("the earlier result is deleted", TIMEOUT, || {
        for node in config.list_nodes(Role::Controller) {
            // Only the leader accepts it.
            _ = runtime.block_on(client.post_json::<()>(node, OPERATIONS_PATH, &operation));
        }
        Ok(get_execution_id(&cluster, 0)? != earlier_id)
    })?;
    assert_eq!(get_execution_id(&cluster, 1)?, later_id);
    Ok(())
}
