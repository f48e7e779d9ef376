//! The `up`, `fault`, `add-node` and `demo` commands.

use std::io::ErrorKind;
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION, build_ocr_params, wait_until};
use nearfield_testkit::local::{FaultAction, Inventory, LocalNode};
use nix::unistd::{Pid, getpgid};

const BINARY: &str = env!("CARGO_BIN_EXE_nearfield");
const SMALL_CLUSTER: &[&str] = &["--zones=1", "--zone-routers=1", "--compute-nodes=3"];
const TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the error code of a new request, or `None` for a result.
fn call_edge(cluster: &LocalCluster, edge: &str) -> Result<Option<String>> {
    let params = build_ocr_params(rand::random(), 1).to_string();
    Ok(cluster.call(edge, OCR_FUNCTION, &params)?.get_error_code())
}

/// Counts the live processes that have the cluster's directory on their command line.
fn count_processes(cluster: &LocalCluster) -> Result<usize> {
    let directory = cluster.get_directory().to_str().unwrap();
    let command_lines = std::fs::read_dir("/proc")?
        .filter_map(|entry| std::fs::read_to_string(entry.ok()?.path().join("cmdline")).ok());
    Ok(command_lines
        .filter(|command_line| command_line.contains(directory))
        .count())
}

fn is_silent(node: &LocalNode) -> Result<bool> {
    let result = TcpStream::connect_timeout(&node.ndn_address.parse()?, Duration::from_millis(200));
    Ok(result.is_err_and(|error| error.kind() == ErrorKind::TimedOut))
}

fn get_error(cluster: &LocalCluster, arguments: &[&str]) -> String {
    cluster.run_command(arguments).unwrap_err().to_string()
}

#[test]
fn demo_passes_its_checks() -> Result<()> {
    let output = Command::new(BINARY).arg("demo").output()?;
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    assert!(String::from_utf8(output.stdout)?.contains("All checks passed"));
    Ok(())
}

#[test]
fn no_node_outlives_up_and_the_same_directory_resumes() -> Result<()> {
    let mut cluster = LocalCluster::start(BINARY, &["--zones=2", "--edge-routers=4", "--slots=3"])?;
    let nodes = cluster.load_inventory()?.nodes;
    let edge_zones = Vec::from_iter(
        nodes[..4]
            .iter()
            .map(|node| format!("{} {}", node.name, node.zone)),
    );
    assert_eq!(
        edge_zones,
        [
            "edge-0 zone-0",
            "edge-1 zone-0",
            "edge-2 zone-1",
            "edge-3 zone-1"
        ]
    );
    for pid in nodes.iter().map(|node| Pid::from_raw(node.pid as i32)) {
        assert_eq!(getpgid(Some(pid))?, pid);
    }
    assert!(count_processes(&cluster)? > nodes.len());
    assert!(get_error(&cluster, &["up"]).contains("already running"));

    cluster.run_command(&["fault", "pause", "compute-0"])?;
    let moved_node = cluster.get_node("compute-1")?;
    cluster.kill_up()?;
    wait_until("every node has exited", TIMEOUT, || {
        Ok(count_processes(&cluster)? == 0)
    })?;
    // A killed process loses its command line first, and its sockets when its last thread exits.
    wait_until("every listener has closed", TIMEOUT, || {
        let mut addresses = nodes
            .iter()
            .flat_map(|node| [&node.ndn_address, &node.http_address]);
        Ok(addresses.all(|address| TcpListener::bind(address).is_ok()))
    })?;
    assert!(
        get_error(&cluster, &["fault", "kill", "edge-0"]).contains("no local cluster is running")
    );
    assert!(get_error(&cluster, &["up", "--zones=3"]).contains("has --zones 2"));
    assert!(
        get_error(&cluster, &["up", "--slots=0"]).contains("compute.slots: must be at least 1")
    );

    let _occupied_port = TcpListener::bind(moved_node.ndn_address)?;
    cluster.resume(&[])?;
    assert_eq!(cluster.load_config()?.compute.slots, 3);
    for (before, after) in nodes.iter().zip(cluster.load_inventory()?.nodes) {
        assert_eq!(
            before.ndn_address == after.ndn_address,
            after.name != moved_node.name
        );
    }
    assert_eq!(call_edge(&cluster, "edge-0")?, None);

    cluster.stop()?;
    assert_eq!(count_processes(&cluster)?, 0);
    assert!(!Inventory::get_path(cluster.get_directory()).exists());
    Ok(())
}

#[test]
fn up_keeps_running_until_both_empty_disks_are_accepted() -> Result<()> {
    let mut cluster = LocalCluster::start(BINARY, SMALL_CLUSTER)?;
    let empty_nodes = ["compute-0", "compute-1"];
    cluster.stop()?;
    for node in empty_nodes {
        std::fs::remove_dir_all(
            cluster
                .load_config()?
                .get_node_directory(node)
                .join("store"),
        )?;
    }
    cluster.resume(&[])?;
    let log = cluster.read_log("up");
    assert!(log.contains("nearfield node accept-disk"), "{log}");
    wait_until("the shards wait for both disks", TIMEOUT, || {
        let output = cluster.build_command(&["status"]).output()?;
        Ok(String::from_utf8(output.stdout)?.contains("previous disks of compute-0, compute-1"))
    })?;
    let reset = ["reset", OCR_FUNCTION, "--all"];
    let error = cluster
        .run_command(&reset)
        .expect_err("the absent disks may hold failures");
    assert!(format!("{error:#}").contains("remain"), "{error:#}");
    let delete = ["delete", OCR_FUNCTION, "--older-than=0s"];
    let output = cluster
        .build_command(&delete)
        .stdin(Stdio::null())
        .output()?;
    let prompt = String::from_utf8(output.stderr)?;
    assert!(prompt.contains("Delete at least "), "{prompt}");
    for node in empty_nodes {
        assert!(cluster.run_command(&["status", "--wait", "1s"]).is_err());
        cluster.run_command(&["node", "accept-disk", node])?;
    }
    cluster.run_command(&["status", "--wait", "60s"])?;
    assert_eq!(call_edge(&cluster, "edge-0")?, None);
    cluster.run_command(&reset)?;
    Ok(())
}

#[test]
fn accept_disk_fails_for_a_stopped_node_that_the_map_counts_as_live() -> Result<()> {
    let cluster = LocalCluster::start(BINARY, SMALL_CLUSTER)?;
    // While most nodes are silent, none is evicted.
    for action in [FaultAction::Pause, FaultAction::Kill] {
        for node in ["compute-0", "compute-1"] {
            cluster.apply_fault(action, node)?;
        }
    }
    let error = cluster
        .run_command(&["node", "accept-disk", "compute-0"])
        .unwrap_err();
    assert!(format!("{error:#}").contains("is not running"), "{error:#}");
    Ok(())
}

#[test]
fn isolation_is_silent_survives_a_restart_and_spares_other_clusters() -> Result<()> {
    let other_cluster = LocalCluster::start(BINARY, SMALL_CLUSTER)?;
    // The zone router only accepts connections, and the edge router only dials. Requests depend on
    // the zone router only if the edge router has no direct links to the compute nodes.
    for (node, settings) in [
        ("zone-router-0", &["--set=router.max_direct_links=0"][..]),
        ("edge-0", &[]),
    ] {
        let cluster = other_cluster.start_beside(&[SMALL_CLUSTER, settings].concat())?;
        cluster.run_command(&["fault", "isolate", node])?;
        assert!(is_silent(&cluster.get_node(node)?)?);
        assert_eq!(call_edge(&other_cluster, "edge-0")?, None);
        let execution_count = cluster.read_executions()?.len();
        assert_ne!(call_edge(&cluster, "edge-0")?, None);

        cluster.run_command(&["fault", "restart", node])?;
        wait_until("the new listener is isolated", TIMEOUT, || {
            is_silent(&cluster.get_node(node)?)
        })?;
        assert_ne!(call_edge(&cluster, "edge-0")?, None);
        assert_eq!(cluster.read_executions()?.len(), execution_count);

        cluster.run_command(&["fault", "heal", node])?;
        wait_until("requests succeed", TIMEOUT, || {
            Ok(call_edge(&cluster, "edge-0")?.is_none())
        })?;
    }
    Ok(())
}

#[test]
fn process_faults_update_the_inventory_and_keep_the_execution_log() -> Result<()> {
    let cluster = LocalCluster::start(BINARY, SMALL_CLUSTER)?;
    assert_eq!(call_edge(&cluster, "edge-0")?, None);
    let name = &cluster.read_executions()?[0].node;
    let apply_fault = |action| cluster.run_command(&["fault", action, name]);
    let pid = cluster.get_node(name)?.pid;
    for (action, expected_stopped) in [("pause", true), ("resume", false)] {
        apply_fault(action)?;
        wait_until(action, TIMEOUT, || {
            Ok(
                std::fs::read_to_string(format!("/proc/{pid}/stat"))?.contains(") T ")
                    == expected_stopped,
            )
        })?;
    }

    let process_count = count_processes(&cluster)?;
    apply_fault("kill")?;
    assert_eq!(
        count_processes(&cluster)?,
        process_count - 2,
        "the node and its supervisor"
    );
    assert!(!cluster.get_node(name)?.running);
    assert!(get_error(&cluster, &["fault", "pause", name]).contains("is not running"));
    assert!(get_error(&cluster, &["fault", "kill", "../x"]).contains("no node named \"../x\""));

    let marker = cluster
        .load_config()?
        .get_node_directory(name)
        .join("marker");
    std::fs::write(&marker, "")?;
    for (action, expected_marker) in [("restart", true), ("restart-empty", false)] {
        let previous_pid = cluster.get_node(name)?.pid;
        apply_fault(action)?;
        let node = cluster.get_node(name)?;
        assert!(node.running && node.pid != previous_pid);
        assert_eq!(marker.exists(), expected_marker);
    }
    assert_eq!(cluster.read_executions()?.len(), 1);
    Ok(())
}

#[test]
fn added_nodes_serve_requests_in_a_secure_cluster() -> Result<()> {
    let cluster = LocalCluster::start(BINARY, &[SMALL_CLUSTER, &["--secure"]].concat())?;
    assert!(get_error(&cluster, &["add-node", "edge", "--zone=quay"]).contains("no zone \"quay\""));
    assert_eq!(cluster.run_command(&["add-node", "edge"])?, "edge-1\n");
    assert_eq!(
        cluster.run_command(&["add-node", "compute"])?,
        "compute-3\n"
    );
    cluster.run_command(&["fault", "kill", "edge-0"])?;
    wait_until("compute-3 runs a request", TIMEOUT, || {
        let params = build_ocr_params(rand::random(), 1).to_string();
        Ok(cluster
            .run_command(&["call", OCR_FUNCTION, "--params", &params])?
            .contains("compute-3"))
    })
}
