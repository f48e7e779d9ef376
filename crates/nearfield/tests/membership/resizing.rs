//! Planned changes, which fail no request and rerun nothing.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use nearfield_membership::NodeState;
use nearfield_testkit::local::AddedRole;
use nearfield_testkit::local::FaultAction::{Kill, Pause, Restart, RestartEmpty};

use crate::load::{run_during_plan, run_under_load};
use crate::support::*;

const SHORT_PLAN: Duration = Duration::from_secs(4);
const FULL_YARD_PLAN: Duration = Duration::from_secs(90);

fn check_join_drain_and_remove(plan_runtime: Duration) -> Result<()> {
    let cluster = start_cluster(&[])?;
    let history = run_under_load(&cluster, || {
        run_during_plan(&cluster, "edge-0", plan_runtime, |executor| {
            let joined = cluster.add_node(AddedRole::Compute, Some("zone-1"))?.name;
            wait_for_map(&cluster, "the new node has its share", |map| {
                count_node_shards(map, &joined) > 1000
            })?;

            cluster.run_command(&["node", "remove", "compute-5"])?;
            wait_for_exit(&cluster, "compute-5", TIMEOUT)?;
            assert!(
                cluster
                    .run_command(&["node", "drain", executor])?
                    .contains("is drained")
            );
            wait_for_exit(&cluster, executor, TIMEOUT)?;

            let map = read_map(&cluster)?;
            assert_eq!(get_node_state(&map, "compute-5"), "removed");
            assert_eq!(map.count_under_replicated_shards(), 0);
            assert!(
                cluster
                    .read_executions()?
                    .iter()
                    .any(|execution| execution.node == joined)
            );
            Ok(())
        })
    })?;
    history.check_no_failures(&cluster)
}

#[test]
fn nodes_join_drain_and_are_removed_during_a_plan() -> Result<()> {
    check_join_drain_and_remove(SHORT_PLAN)
}

#[test]
#[ignore = "takes 90 s"]
fn nodes_join_drain_and_are_removed_during_a_full_yard_plan() -> Result<()> {
    check_join_drain_and_remove(FULL_YARD_PLAN)
}

/// Restarts each node as soon as the previous one is ready, and the plan's executor last.
fn check_rolling_restart(node_count: usize, plan_runtime: Duration) -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", &node_count.to_string()])?;
    let history = run_under_load(&cluster, || {
        run_during_plan(&cluster, "edge-1", plan_runtime, |executor| {
            let mut names = Vec::new();
            for (role, count) in [
                ("controller", 3),
                ("compute", node_count),
                ("zone-router", 6),
            ] {
                names.extend((0..count).map(|index| format!("{role}-{index}")));
            }
            names.sort_by_key(|name| name == executor);
            for name in names {
                cluster.terminate_node(&name)?;
                wait_for_exit(&cluster, &name, plan_runtime + TIMEOUT)?;
                cluster.apply_fault(Restart, &name)?;
                cluster.wait_until_ready(&name)?;
            }
            wait_until_replicated(&cluster)
        })
    })?;
    history.check_no_failures(&cluster)
}

#[test]
fn six_nodes_restart_in_turn_during_a_plan() -> Result<()> {
    check_rolling_restart(6, SHORT_PLAN)
}

#[test]
fn three_nodes_restart_in_turn_although_their_shards_cannot_move() -> Result<()> {
    check_rolling_restart(3, SHORT_PLAN)
}

#[test]
#[ignore = "takes 90 s"]
fn six_nodes_restart_in_turn_during_a_full_yard_plan() -> Result<()> {
    check_rolling_restart(6, FULL_YARD_PLAN)
}

#[test]
fn a_zone_router_is_ready_only_once_its_edges_have_redialed() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let history = run_under_load(&cluster, || {
        for index in 0..10 {
            let name = format!("zone-router-{}", 2 + index % 2);
            cluster.terminate_node(&name)?;
            wait_for_exit(&cluster, &name, TIMEOUT)?;
            // The neighbours' redial delay grows to its maximum.
            std::thread::sleep(Duration::from_millis(400));
            cluster.apply_fault(Restart, &name)?;
            cluster.wait_until_ready(&name)?;
        }
        Ok(())
    })?;
    history.check_no_failures(&cluster)
}

#[test]
fn a_cluster_shrinks_to_two_nodes_and_grows_again() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let history = run_under_load(&cluster, || {
        cluster.run_command(&["node", "remove", "compute-2"])?;
        assert_command_fails(
            &cluster,
            &["node", "drain", "compute-1"],
            "only 1 would remain",
        );
        assert_command_fails(
            &cluster,
            &["node", "remove", "--force", "compute-1"],
            "only 1 would remain",
        );
        assert_command_fails(
            &cluster,
            &["node", "drain", "edge-0"],
            "no compute node named \"edge-0\"",
        );
        cluster.apply_fault(RestartEmpty, "compute-2")?;
        wait_for_map(&cluster, "the node has every shard", |map| {
            count_node_shards(map, "compute-2") == 4096
        })?;
        wait_until_replicated(&cluster)
    })?;
    history.check_no_failures(&cluster)
}

#[test]
fn removal_reports_a_node_that_the_controllers_have_forgotten() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let (config, controllers) = (
        cluster.load_config()?,
        ["controller-0", "controller-1", "controller-2"],
    );
    let paths = controllers.map(|name| config.get_node_directory(name).join("raft-state"));
    apply_faults(&cluster, Kill, &controllers)?;
    let old_states = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    apply_faults(&cluster, Restart, &controllers)?;
    let name = cluster.add_node(AddedRole::Compute, None)?.name;
    cluster.wait_until_ready(&name)?;
    // The removal of a paused node waits for its lease.
    cluster.apply_fault(Pause, &name)?;
    std::thread::scope(|scope| {
        scope.spawn(|| assert_command_fails(&cluster, &["node", "remove", &name], "error: "));
        wait_for_map(&cluster, "the removal has started", |map| {
            map.find_node(&name)
                .is_some_and(|node| node.state == NodeState::Removed)
        })?;
        apply_faults(&cluster, Kill, &controllers)?;
        (paths.iter().zip(old_states)).try_for_each(|(path, state)| fs::write(path, state))?;
        apply_faults(&cluster, Restart, &controllers)
    })
}
