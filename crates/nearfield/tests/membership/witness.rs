//! Two rooms, `zone-0` and `zone-1`, with a witness in a third zone.

use std::ops::ControlFlow;

use anyhow::Result;
use nearfield_daemon::monitor::status::RoleStatus;
use nearfield_testkit::local::FaultAction::{Heal, Isolate, Kill, Pause, Restart, RestartEmpty};
use nearfield_testkit::local::harness::{LocalCluster, build_ocr_params, wait_until};

use crate::load::{call_ocr, run_under_load};
use crate::losses::{has_failed_check, repeat_until_no_gap_is_open, return_lost_nodes};
use crate::support::*;

const WITNESS_HOST: [&str; 2] = ["witness-0", "controller-2"];
const FIRST_ROOM: [&str; 7] = [
    "compute-0",
    "compute-1",
    "compute-2",
    "controller-0",
    "zone-router-0",
    "zone-router-1",
    "edge-0",
];
const SECOND_ROOM: [&str; 7] = [
    "compute-3",
    "compute-4",
    "compute-5",
    "controller-1",
    "zone-router-2",
    "zone-router-3",
    "edge-1",
];

fn wait_until_healthy(cluster: &LocalCluster) -> Result<String> {
    cluster.run_command(&["status", "--wait", "60s"])
}

/// Returns whether the other room has taken over every shard.
fn lose_room(cluster: &LocalCluster, room: &[&str]) -> Result<bool> {
    apply_faults(cluster, Pause, room)?;
    apply_faults(cluster, Kill, room)?;
    wait_for_map(cluster, "the other room continues", |map| {
        let is_dead = |name: &&str| get_node_state(map, name) == "dead";
        room[..3].iter().all(is_dead)
            && (map.count_unavailable_shards() == 0 || has_failed_check(map))
    })?;
    Ok(!has_failed_check(&read_map(cluster)?))
}

#[test]
fn one_room_continues_with_a_replaced_witness_and_the_other_returns() -> Result<()> {
    repeat_until_no_gap_is_open(|| {
        let cluster = start_cluster(&["--witness"])?;
        let history = run_under_load(&cluster, || {
            apply_faults(&cluster, RestartEmpty, &WITNESS_HOST)?;
            wait_until_healthy(&cluster).map(drop)
        })?;
        if !lose_room(&cluster, &SECOND_ROOM)? {
            return return_lost_nodes(&cluster, &SECOND_ROOM, history);
        }
        history.check_no_failures(&cluster)?;
        let call_new_requests = || {
            let params = (0..100).map(|seed| build_ocr_params(1 << 41 | seed, 1).to_string());
            Result::<Vec<_>>::from_iter(params.map(|params| call_ocr(&cluster, &params)))
        };
        let results = call_new_requests()?;

        apply_faults(&cluster, Restart, &SECOND_ROOM)?;
        wait_until_healthy(&cluster)?;
        let map = read_map(&cluster)?;
        let has_both_rooms = |copyset: &nearfield_membership::Copyset| {
            let mut zones = (copyset.current.members.iter()).map(|member| &map[member.node].zone);
            zones.clone().any(|zone| zone == "zone-0") && zones.any(|zone| zone == "zone-1")
        };
        assert_eq!(map.count_shards(has_both_rooms), 4096);
        assert_eq!(call_new_requests()?, results);
        let executions = cluster.read_executions()?;
        assert!(executions.iter().all(|run| run.node.starts_with("compute")));
        Ok(ControlFlow::Break(()))
    })
}

#[test]
fn each_room_may_fail_as_soon_as_status_has_awaited_the_other() -> Result<()> {
    repeat_until_no_gap_is_open(|| {
        let cluster = start_cluster(&["--witness"])?;
        let history = run_under_load(&cluster, || wait_until_healthy(&cluster).map(drop))?;
        for room in [SECOND_ROOM, FIRST_ROOM, SECOND_ROOM] {
            if !lose_room(&cluster, &room)? {
                return return_lost_nodes(&cluster, &room, history);
            }
            apply_faults(&cluster, Restart, &room)?;
            wait_until_healthy(&cluster)?;
        }
        history.check_no_failures(&cluster).map(ControlFlow::Break)
    })
}

#[test]
fn no_request_notices_the_loss_restart_or_removal_of_the_witness() -> Result<()> {
    let cluster = start_cluster(&["--witness"])?;
    let history = run_under_load(&cluster, || {
        apply_faults(&cluster, Kill, &WITNESS_HOST)?;
        wait_for_map(&cluster, "the witness is dead", |map| {
            get_node_state(map, WITNESS_HOST[0]) == "dead"
        })?;
        apply_faults(&cluster, Restart, &WITNESS_HOST)?;
        wait_until_healthy(&cluster)?;
        cluster.terminate_node(WITNESS_HOST[0])?;
        wait_for_exit(&cluster, WITNESS_HOST[0], TIMEOUT)?;
        cluster.apply_fault(Restart, WITNESS_HOST[0])?;
        wait_until_healthy(&cluster)?;
        for node in ["compute-5", WITNESS_HOST[0]] {
            cluster.run_command(&["node", "remove", node])?;
        }
        wait_until_healthy(&cluster).map(drop)
    })?;
    history.check_no_failures(&cluster)
}

#[test]
fn the_controller_at_the_witness_leads_only_until_both_rooms_are_back() -> Result<()> {
    let cluster = start_cluster(&["--witness"])?;
    let wait_for_leader = |leaders: &[&str]| {
        wait_until(&format!("one of {leaders:?} leads"), TIMEOUT, || {
            let detail = cluster.get_status(WITNESS_HOST[1])?.detail;
            Ok(matches!(detail, RoleStatus::Controller(status)
                if status.leader.as_deref().is_some_and(|leader| leaders.contains(&leader))))
        })
    };
    let history = run_under_load(&cluster, || {
        // The log of controller-1 misses a restart, so it cannot win the next election.
        cluster.apply_fault(Isolate, "controller-1")?;
        cluster.terminate_node(WITNESS_HOST[0])?;
        wait_for_exit(&cluster, WITNESS_HOST[0], TIMEOUT)?;
        cluster.apply_fault(Restart, WITNESS_HOST[0])?;
        cluster.wait_until_ready(WITNESS_HOST[0])?;
        cluster.apply_fault(Isolate, "controller-0")?;
        cluster.apply_fault(Heal, "controller-1")?;
        wait_for_leader(&WITNESS_HOST[1..])?;
        cluster.apply_fault(Heal, "controller-0")?;
        wait_for_leader(&["controller-0", "controller-1"])?;
        wait_until_healthy(&cluster).map(drop)
    })?;
    history.check_no_failures(&cluster)
}

#[test]
fn a_recovered_map_keeps_the_witness() -> Result<()> {
    let controllers = ["controller-0", "controller-1", "controller-2"];
    let cluster = start_cluster(&["--witness"])?;
    let history = run_under_load(&cluster, || {
        apply_faults(&cluster, Kill, &controllers)?;
        apply_faults(&cluster, RestartEmpty, &controllers)?;
        wait_until("status advises a recovery", TIMEOUT, || {
            Ok((cluster.run_command(&["status"])?).contains("bootstrap --recover"))
        })?;
        cluster.run_command(&["bootstrap", "--recover"])?;
        wait_until_healthy(&cluster).map(drop)
    })?;
    let map = read_map(&cluster)?;
    assert!(
        (map.find_node(WITNESS_HOST[0])).is_some_and(|node| node.is_witness && node.is_active())
    );
    assert_eq!(count_node_shards(&map, WITNESS_HOST[0]), 0);
    history.check_no_failures(&cluster)
}

#[test]
fn status_says_that_two_zones_need_a_witness() -> Result<()> {
    for (option, has_witness) in [("--zones=2", false), ("--witness", true)] {
        let report = wait_until_healthy(&start_cluster(&[option, "--secure"])?)?;
        assert_eq!(
            report.contains("survives the loss of any zone"),
            has_witness,
            "{report}"
        );
        assert_eq!(
            report.contains("two zones need a witness"),
            !has_witness,
            "{report}"
        );
    }
    Ok(())
}
