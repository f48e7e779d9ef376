//! Losses of several nodes at once.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use anyhow::{Result, bail, ensure};
use nearfield_admin::control::ControllerClient;
use nearfield_membership::{ClusterMap, QUORUM};
use nearfield_testkit::local::FaultAction::{Heal, Isolate, Kill, Pause, Restart};
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use nearfield_transport::create_runtime;

use crate::load::{LoadHistory, call_ocr, run_under_load};
use crate::support::*;

const SHORT_REPAIR_DELAY: [&str; 2] = ["--set", "control.repair_delay=\"13s\""];
const MAX_TRY_COUNT: usize = 5;

fn check_cluster_serves(cluster: &LocalCluster) -> Result<()> {
    run_under_load(cluster, || Ok(()))?.check_no_failures(cluster)
}

fn list_replicas(cluster: &LocalCluster) -> Result<Vec<String>> {
    let map = read_map(cluster)?;
    Ok(map
        .get_shard_copyset(0)
        .current
        .members
        .iter()
        .map(|member| map[member.node].name.clone())
        .collect())
}

/// Lists the running nodes for which a shard waits, because they could not exclude a gap.
fn list_failed_sources(map: &ClusterMap) -> BTreeSet<&str> {
    (map.get_copysets().iter())
        .filter(|copyset| copyset.next.is_none() && map.count_live_members(copyset) < QUORUM)
        .flat_map(|copyset| &copyset.incomplete_members)
        .filter(|source| map.is_live(**source))
        .map(|source| map[source.node].name.as_str())
        .collect()
}

pub fn has_failed_check(map: &ClusterMap) -> bool {
    !list_failed_sources(map).is_empty()
}

/// Requires that each failed check has found an open gap report. No other cause, such as a missing
/// poll or an observer's missing answer, allows a test to repeat.
fn check_gaps_are_open(cluster: &LocalCluster) -> Result<()> {
    for name in list_failed_sources(&read_map(cluster)?) {
        let log = cluster.read_log(name);
        let checks = Vec::from_iter(log.lines().filter(|line| line.contains("has_found_gap")));
        ensure!(
            !checks.is_empty() && (checks.iter()).all(|line| line.contains("has_found_gap: true")),
            "shards wait for {name} without an open gap report: {checks:#?}"
        );
    }
    Ok(())
}

/// Repeats `test` until it breaks. A replica that is slow just when the others stop has an open gap,
/// and its shards must then wait. `test` continues after it has checked that case.
pub fn repeat_until_no_gap_is_open(test: impl Fn() -> Result<ControlFlow<()>>) -> Result<()> {
    for _ in 0..MAX_TRY_COUNT {
        if test()?.is_break() {
            return Ok(());
        }
    }
    bail!("a remaining replica failed its check in each of {MAX_TRY_COUNT} clusters")
}

/// Ends the wait of shards whose check has failed, and checks that no result was lost.
pub fn return_lost_nodes(
    cluster: &LocalCluster,
    names: &[&str],
    history: LoadHistory,
) -> Result<ControlFlow<()>> {
    println!("a remaining replica has failed its check");
    check_gaps_are_open(cluster)?;
    apply_faults(cluster, Restart, names)?;
    wait_until_replicated(cluster)?;
    names
        .iter()
        .try_for_each(|name| cluster.wait_until_ready(name))?;
    history.check_promises(cluster).map(ControlFlow::Continue)
}

#[test]
fn two_zones_serve_and_repair_without_the_third() -> Result<()> {
    let cluster = start_cluster(&SHORT_REPAIR_DELAY)?;
    let zone = [
        "compute-4",
        "compute-5",
        "controller-2",
        "zone-router-4",
        "zone-router-5",
        "edge-2",
    ];
    let history = run_under_load(&cluster, || apply_faults(&cluster, Isolate, &zone))?;
    // New requests succeed before and after the eviction, and while the shards move.
    run_under_load(&cluster, || {
        wait_for_map(&cluster, "the zone is dead", |map| {
            zone[..2]
                .iter()
                .all(|name| get_node_state(map, name) == "dead")
        })?;
        wait_until_replicated(&cluster)
    })?
    .check_device_results(&cluster)?;
    history.check_promises(&cluster)?;

    apply_faults(&cluster, Heal, &zone)?;
    wait_for_map(&cluster, "the zone has a replica of every shard", |map| {
        count_node_shards(map, zone[0]) + count_node_shards(map, zone[1]) >= 4096
    })?;
    zone.iter()
        .try_for_each(|name| cluster.wait_until_ready(name))?;
    check_cluster_serves(&cluster)
}

#[test]
fn every_result_survives_the_death_of_every_process() -> Result<()> {
    let mut cluster = start_cluster(&[])?;
    let nodes = cluster.load_inventory()?.nodes;
    let names = Vec::from_iter(nodes.iter().map(|node| node.name.as_str()));
    let history = run_under_load(&cluster, || {
        apply_faults(&cluster, Pause, &names)?;
        apply_faults(&cluster, Kill, &names)
    })?;
    cluster.stop()?;
    cluster.resume(&[])?;
    history.check_promises(&cluster)?;
    check_cluster_serves(&cluster)
}

#[test]
fn shards_continue_from_one_survivor_and_merge_the_disks_that_return() -> Result<()> {
    repeat_until_no_gap_is_open(|| {
        let cluster = start_cluster(&[])?;
        let replicas = list_replicas(&cluster)?;
        let (returning, abandoned) = (replicas[0].as_str(), replicas[1].as_str());
        let history = run_under_load(&cluster, || {
            apply_faults(&cluster, Pause, &[returning, abandoned])?;
            apply_faults(&cluster, Kill, &[returning, abandoned])?;
            wait_for_map(&cluster, "the survivor has been checked", |map| {
                has_failed_check(map)
                    || map.get_shard_copyset(0).missing_disks.len() == 2
                        && map.count_unavailable_shards() == 0
            })
        })?;
        if has_failed_check(&read_map(&cluster)?) {
            return return_lost_nodes(&cluster, &[returning, abandoned], history);
        }
        check_cluster_serves(&cluster)?;

        assert_command_fails(&cluster, &["node", "remove", abandoned], "--force");
        cluster.apply_fault(Restart, returning)?;
        cluster.run_command(&["node", "remove", "--force", abandoned])?;
        wait_for_map(&cluster, "no disk is missing", |map| {
            map.count_shards(|copyset| !copyset.missing_disks.is_empty()) == 0
        })?;
        cluster.wait_until_ready(returning)?;
        history.check_promises(&cluster).map(ControlFlow::Break)
    })
}

#[test]
fn a_forced_removal_returns_before_the_shards_are_repaired() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "4"])?;
    let replicas = list_replicas(&cluster)?;
    // Without the only node that could receive it, shard 0 is never repaired.
    let receiver = (0..4)
        .map(|index| format!("compute-{index}"))
        .find(|name| !replicas.contains(name))
        .unwrap();
    let removed = replicas[0].as_str();
    apply_faults(&cluster, Kill, &[removed, &receiver])?;

    let client = ControllerClient::new(cluster.load_config()?)?;
    let unrepaired_count = create_runtime()?.block_on(async {
        tokio::time::timeout(TIMEOUT, client.remove_node(removed, true)).await
    })??;
    assert!(unrepaired_count > 0);
    assert!(
        read_map(&cluster)?
            .find_node(removed)
            .unwrap()
            .records
            .is_empty()
    );
    let output = cluster.run_command(&["node", "remove", "--force", removed])?;
    assert!(output.contains("not repaired yet"), "{output}");

    cluster.apply_fault(Restart, &receiver)?;
    wait_until_replicated(&cluster)
}

/// Three nodes cannot show that neither remaining disk is stale.
#[test]
fn two_disks_of_three_nodes_wait_for_the_command_that_status_names() -> Result<()> {
    let cluster = start_cluster(&[&SHORT_REPAIR_DELAY[..], &["--compute-nodes", "3"]].concat())?;
    let names = ["compute-0", "compute-1", "compute-2"];
    let history = run_under_load(&cluster, || apply_faults(&cluster, Kill, &names))?;
    apply_faults(&cluster, Restart, &names[..2])?;
    wait_for_map(
        &cluster,
        "the check of the two disks fails",
        has_failed_check,
    )?;
    let params = nearfield_testkit::local::harness::build_ocr_params(u64::MAX, 1).to_string();
    assert!(call_ocr(&cluster, &params).is_err());
    let status = String::from_utf8(cluster.build_command(&["status"]).output()?.stdout)?;
    assert!(
        status.contains("`nearfield node remove --force compute-2`"),
        "{status}"
    );

    cluster.run_command(&["node", "remove", "--force", names[2]])?;
    names[..2]
        .iter()
        .try_for_each(|name| cluster.wait_until_ready(name))?;
    history.check_promises(&cluster)
}

#[test]
fn shards_of_four_nodes_recover_from_two_disks_if_the_controllers_keep_running() -> Result<()> {
    repeat_until_no_gap_is_open(|| {
        let cluster =
            start_cluster(&[&SHORT_REPAIR_DELAY[..], &["--compute-nodes", "4"]].concat())?;
        let names = ["compute-0", "compute-1", "compute-2", "compute-3"];
        let history = run_under_load(&cluster, || {
            apply_faults(&cluster, Pause, &names)?;
            apply_faults(&cluster, Kill, &names)
        })?;
        apply_faults(&cluster, Restart, &names[..3])?;
        wait_for_map(&cluster, "the two disks have been checked", |map| {
            has_failed_check(map)
                || get_node_state(map, names[3]) == "dead" && map.count_unavailable_shards() == 0
        })?;
        if has_failed_check(&read_map(&cluster)?) {
            return return_lost_nodes(&cluster, &names[3..], history);
        }
        names[..3]
            .iter()
            .try_for_each(|name| cluster.wait_until_ready(name))?;
        history.check_promises(&cluster).map(ControlFlow::Break)
    })
}

#[test]
fn a_power_loss_that_destroys_a_machine_waits_for_the_command_that_status_names() -> Result<()> {
    let cluster = start_cluster(&SHORT_REPAIR_DELAY)?;
    let nodes = cluster.load_inventory()?.nodes;
    let mut names = Vec::from_iter(nodes.iter().map(|node| node.name.as_str()));
    let history = run_under_load(&cluster, || {
        apply_faults(&cluster, Pause, &names)?;
        apply_faults(&cluster, Kill, &names)
    })?;
    let destroyed = "compute-5";
    names.retain(|name| *name != destroyed);
    apply_faults(&cluster, Restart, &names)?;
    wait_until("status names the command", TIMEOUT, || {
        let status = String::from_utf8(cluster.build_command(&["status"]).output()?.stdout)?;
        Ok(status.contains(&format!("`nearfield node remove --force {destroyed}`")))
    })?;
    cluster.run_command(&["node", "remove", "--force", destroyed])?;
    wait_until_replicated(&cluster)?;
    names
        .iter()
        .try_for_each(|name| cluster.wait_until_ready(name))?;
    history.check_promises(&cluster)
}
