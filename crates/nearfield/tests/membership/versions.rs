//! `function activate`, deletions and `reset`.

use std::fs;

use anyhow::Result;
use nearfield_daemon::monitor::status::{NodeStatus, STATUS_PATH};
use nearfield_membership::Operation;
use nearfield_testkit::local::FaultAction::{Heal, Isolate, Kill, Pause, Restart, Resume};
use nearfield_testkit::local::harness::{LocalCluster, wait_for_value, wait_until};
use nearfield_transport::create_runtime;
use nearfield_wire::{Role, Selector, UNCONFIRMED_REASON};
use tempfile::TempDir;

use crate::load::run_under_load;
use crate::support::*;

const FUNCTION: &str = "/test/version";
const EDGES: [&str; 3] = ["edge-0", "edge-1", "edge-2"];

/// Each version of the function prints the file that has its name, which it does not pin.
fn start_versioned_cluster() -> Result<(TempDir, LocalCluster)> {
    let directory = TempDir::new()?;
    let mut functions = String::new();
    for version in ["old", "new"] {
        fs::write(directory.path().join(version), version)?;
        let path = directory.path().join(version).display().to_string();
        functions += &format!(
            "[[function]]\nname = '{FUNCTION}'\nversion = '{version}'\nkind = 'program'\ncommand = ['sh', '-c', 'cat {path}']\n"
        );
    }
    let path = directory.path().join("functions.toml");
    fs::write(&path, functions)?;
    Ok((
        directory,
        start_cluster(&["--functions", &path.to_string_lossy()])?,
    ))
}

fn assert_serves_version(
    cluster: &LocalCluster,
    edge: &str,
    params: &str,
    expected: &str,
) -> Result<()> {
    let reply = cluster.call(edge, FUNCTION, params)?;
    assert_eq!(
        (
            reply.get_text().as_str(),
            reply.get_header("Nearfield-Version")
        ),
        (expected, Some(expected)),
        "{edge}"
    );
    Ok(())
}

#[test]
fn no_edge_serves_the_other_version_once_activation_returns() -> Result<()> {
    let (directory, mut cluster) = start_versioned_cluster()?;
    let history = run_under_load(&cluster, || {
        for (round, version) in ["old", "new", "old", "new"].into_iter().enumerate() {
            cluster.run_command(&["function", "activate", FUNCTION, version])?;
            for edge in EDGES {
                assert_serves_version(&cluster, edge, "{}", version)?;
                assert_serves_version(&cluster, edge, &format!("{{\"round\": {round}}}"), version)?;
            }
        }
        Ok(())
    })?;
    history.check_no_failures(&cluster)?;

    assert_command_fails(
        &cluster,
        &["function", "activate", FUNCTION, "3"],
        "no version \"3\"",
    );
    assert_command_fails(
        &cluster,
        &["function", "activate", "/absent", "new"],
        "no function /absent",
    );
    let path = directory.path().join("functions.toml");
    let functions = fs::read_to_string(&path)?;
    fs::write(&path, functions.replace("'old'", "'unloaded'"))?;
    assert_command_fails(
        &cluster,
        &["function", "activate", FUNCTION, "unloaded"],
        "no version \"unloaded\"",
    );
    cluster.stop()?;
    cluster.resume(&[])?;
    assert_serves_version(&cluster, EDGES[0], "{}", "new")
}

#[test]
fn an_edge_that_missed_the_activation_does_not_serve_its_cache() -> Result<()> {
    let (_directory, cluster) = start_versioned_cluster()?;
    assert_serves_version(&cluster, EDGES[0], "{}", "old")?;
    cluster.apply_fault(Pause, EDGES[0])?;
    cluster.apply_fault(Isolate, EDGES[0])?;
    cluster.run_command(&["function", "activate", FUNCTION, "new"])?;
    cluster.apply_fault(Resume, EDGES[0])?;
    assert_ne!(cluster.call(EDGES[0], FUNCTION, "{}")?.status, 200);
    cluster.apply_fault(Heal, EDGES[0])?;
    nearfield_testkit::local::harness::wait_until(
        "the edge serves the new version",
        TIMEOUT,
        || {
            let text = cluster.call(EDGES[0], FUNCTION, "{}")?.get_text();
            assert_ne!(text, "old");
            Ok(text == "new")
        },
    )
}

/// Lists the zone routers and compute nodes of the zone of the first edge router.
fn list_zone_nodes(cluster: &LocalCluster) -> Result<[Vec<String>; 2]> {
    let (zone, nodes) = (
        cluster.get_node(EDGES[0])?.zone,
        cluster.load_inventory()?.nodes,
    );
    Ok([Role::ZoneRouter, Role::Compute].map(|role| {
        let nodes = (nodes.iter()).filter(|node| node.role == role && node.zone == zone);
        Vec::from_iter(nodes.map(|node| node.name.clone()))
    }))
}

#[test]
fn an_activation_succeeds_beside_a_silent_host_which_then_serves_no_version() -> Result<()> {
    let (_directory, cluster) = start_versioned_cluster()?;
    assert_serves_version(&cluster, EDGES[0], "{}", "old")?;
    let [routers, compute_nodes] = list_zone_nodes(&cluster)?;
    let host = [EDGES[0], &routers[0], &compute_nodes[0]];
    apply_faults(&cluster, Pause, &host)?;
    for version in ["new", "old", "new"] {
        cluster.run_command(&["function", "activate", FUNCTION, version])?;
        assert_serves_version(&cluster, EDGES[1], "{}", version)?;
    }
    // The host turns out to be running behind a partition, and its nodes reach only each other.
    for node in cluster.load_inventory()?.nodes {
        if !host.contains(&&*node.name) {
            cluster.apply_fault(Kill, &node.name)?;
        }
    }
    apply_faults(&cluster, Resume, &host)?;
    for _ in 0..10 {
        assert_ne!(cluster.call(EDGES[0], FUNCTION, "{}")?.get_text(), "old");
        std::thread::sleep(std::time::Duration::from_millis(300));
    }
    Ok(())
}

#[test]
fn an_activation_beside_a_silent_zone_needs_its_nodes_named_as_offline() -> Result<()> {
    let (_directory, cluster) = start_versioned_cluster()?;
    let mut arguments = vec!["function", "activate", FUNCTION, "new"];
    let nodes = list_zone_nodes(&cluster)?.concat();
    for node in &nodes {
        cluster.apply_fault(Pause, node)?;
    }
    assert_command_fails(&cluster, &arguments, &format!("--offline {}", nodes[0]));
    arguments.extend(nodes.iter().flat_map(|node| ["--offline", node]));
    cluster.run_command(&arguments)?;
    assert_serves_version(&cluster, EDGES[1], "{}", "new")
}

#[test]
fn an_edge_serves_and_follows_activations_without_any_zone_router() -> Result<()> {
    let (_directory, cluster) = start_versioned_cluster()?;
    let [routers, _] = list_zone_nodes(&cluster)?;
    for router in &routers {
        cluster.apply_fault(Pause, router)?;
    }
    std::thread::sleep(2 * nearfield_wire::link::VERSION_TTL);
    assert_serves_version(&cluster, EDGES[0], "{}", "old")?;
    cluster.run_command(&["function", "activate", FUNCTION, "new"])?;
    assert_serves_version(&cluster, EDGES[0], "{}", "new")?;
    cluster.apply_fault(Restart, EDGES[0])?;
    cluster.wait_until_ready(EDGES[0])?;
    assert_serves_version(&cluster, EDGES[0], r#"{"after": "restart"}"#, "new")
}

#[test]
fn activation_waits_for_a_compute_node_that_has_missed_it() -> Result<()> {
    let (_directory, cluster) = start_versioned_cluster()?;
    // Isolation leaves the node's status reachable.
    cluster.apply_fault(Isolate, "compute-0")?;
    std::thread::scope(|scope| {
        let command =
            scope.spawn(|| cluster.run_command(&["function", "activate", FUNCTION, "new"]));
        wait_for_map(&cluster, "the version commits", |map| {
            map.gets_requests(FUNCTION, "new")
        })?;
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(!command.is_finished());
        cluster.apply_fault(Heal, "compute-0")?;
        command.join().unwrap().map(drop)
    })
}

#[test]
fn restarted_routers_ignore_a_compute_node_that_missed_the_activation() -> Result<()> {
    let (_directory, cluster) = start_versioned_cluster()?;
    assert_serves_version(&cluster, EDGES[0], "{}", "old")?;
    cluster.apply_fault(Isolate, "compute-0")?;
    cluster.apply_fault(Pause, "compute-0")?;
    cluster.run_command(&["function", "activate", FUNCTION, "new"])?;
    let zone = cluster.get_node("compute-0")?.zone;
    let nodes = cluster.load_inventory()?.nodes;
    for node in nodes.iter().filter(|node| node.name != "compute-0") {
        cluster.apply_fault(Kill, &node.name)?;
    }
    for node in nodes.iter().filter(|node| node.zone == zone) {
        if matches!(node.role, Role::Edge | Role::ZoneRouter) {
            cluster.apply_fault(Restart, &node.name)?;
        }
    }
    cluster.apply_fault(Resume, "compute-0")?;
    cluster.apply_fault(Heal, "compute-0")?;
    // Nothing shows that the node's announcement has arrived, since the routers must ignore it.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let reply = wait_for_value("the edge listens", TIMEOUT, || {
        cluster.call(EDGES[0], FUNCTION, "{}").map(Some)
    })?;
    assert_eq!(
        (reply.status, reply.get_header("Nearfield-Version")),
        (503, None),
        "{}",
        reply.get_text()
    );
    // A node without its peers can refuse the call too, so the edge must know that it is unconfirmed.
    let config = cluster.load_config()?;
    let (client, edge) = (
        config.create_admin_client()?,
        config.find_node(EDGES[0]).unwrap(),
    );
    let status: NodeStatus = create_runtime()?.block_on(client.get_json(edge, STATUS_PATH))?;
    assert_eq!(status.not_ready_reason.as_deref(), Some(UNCONFIRMED_REASON));
    Ok(())
}

/// `delete` may be interrupted after its commit, and its cluster file may lack a router.
#[test]
fn routers_learn_of_a_deletion_from_the_map() -> Result<()> {
    let (directory, cluster) = start_versioned_cluster()?;
    for edge in EDGES {
        assert_serves_version(&cluster, edge, "{}", "old")?;
    }
    fs::write(directory.path().join("old"), "rerun")?;
    let operation = Operation::Delete {
        selector: Selector::new(FUNCTION.parse()?),
        map_version: read_map(&cluster)?.get_version(),
    };
    let (config, runtime) = (cluster.load_config()?, create_runtime()?);
    let client = config.create_admin_client()?;
    wait_until("the deletion commits", TIMEOUT, || {
        for node in config.list_nodes(Role::Controller) {
            // Only the leader accepts it.
            _ = runtime.block_on(client.post_json::<()>(node, "/v1/admin/operations", &operation));
        }
        Ok(!read_map(&cluster)?.get_deletions().is_empty())
    })?;
    let mut request_count = 0;
    for edge in EDGES {
        wait_until("the edge drops the deleted result", TIMEOUT, || {
            // Other requests keep the caches in use, which stop answering on an idle router.
            request_count += 1;
            cluster.call(edge, FUNCTION, &format!("{{\"index\": {request_count}}}"))?;
            Ok(cluster.call(edge, FUNCTION, "{}")?.get_text() == "rerun")
        })?;
    }
    Ok(())
}

#[test]
fn reset_clears_a_saved_failure_but_never_a_result() -> Result<()> {
    let (directory, cluster) = start_versioned_cluster()?;
    let reset = ["reset", FUNCTION, "--params", "{}"];
    assert!(cluster.run_command(&reset)?.contains("nothing to clear"));

    fs::remove_file(directory.path().join("old"))?;
    assert_eq!(cluster.call(EDGES[0], FUNCTION, "{}")?.status, 422);
    fs::write(directory.path().join("old"), "old")?;
    assert_eq!(cluster.call(EDGES[1], FUNCTION, "{}")?.status, 422);

    assert!(cluster.run_command(&reset)?.starts_with("cleared"));
    EDGES
        .iter()
        .try_for_each(|edge| assert_serves_version(&cluster, edge, "{}", "old"))?;
    assert_command_fails(&cluster, &reset, "result");
    Ok(())
}
