//! `restore` after a `delete` that has failed or was killed.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::thread;

use anyhow::Result;
use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION};
use nearfield_wire::Role;
use serde_json::Value;

use crate::backup::{create_backup, get_execution_id};
use crate::support::*;

/// Forwards the connections of `listener` to `target`, but reports a request that contains `pattern`
/// to `sender` instead.
fn run_proxy(
    listener: TcpListener,
    target: &str,
    pattern: &'static str,
    sender: &mpsc::Sender<()>,
) -> io::Result<()> {
    loop {
        let (mut client, mut server) = (listener.accept()?.0, TcpStream::connect(target)?);
        let (mut reader, mut writer) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut reader, &mut writer));
        let sender = sender.clone();
        thread::spawn(move || {
            let mut buffer = [0; 65536];
            while let Ok(length @ 1..) = client.read(&mut buffer) {
                if String::from_utf8_lossy(&buffer[..length]).contains(pattern) {
                    _ = sender.send(());
                    return;
                }
                _ = server.write_all(&buffer[..length]);
            }
        });
    }
}

/// Runs `delete`, and kills it at the request that contains `pattern`, which no controller receives.
fn interrupt_deletion(cluster: &LocalCluster, pattern: &'static str) -> Result<()> {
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
