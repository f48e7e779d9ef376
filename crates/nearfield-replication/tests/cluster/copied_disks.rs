//! The disks of running nodes are copied one after another, so that replicas have an outcome whose map
//! version no copied map has.

use nearfield_membership::{
    ClusterMap, DeletionRecord, MapProblem, Operation, REMOVED_RULE, RecoveryOptions, Rule,
};
use nearfield_replication::{Event, MemoryStorage};

use crate::deletion::delete_outcomes;
use crate::harness::{Call, Cluster};
use crate::search::select_all;

/// More than the nodes' registrations and reconfigurations take after a start.
const LOST_VERSION_COUNT: usize = 40;

struct Copies {
    map: ClusterMap,
    disks: Vec<MemoryStorage>,
    /// The nodes whose copies have the outcome of request 0.
    holders: Vec<usize>,
    /// A deletion of all outcomes, which has followed the copies.
    deletion: DeletionRecord,
}

fn commit_version(cluster: &mut Cluster) {
    let operation = Operation::Activate {
        function: "/other".into(),
        version: cluster.now.as_millis().to_string(),
    };
    cluster.submit_operation(operation).unwrap();
    cluster.run_for_millis(20);
}

/// Copies `holder_count` replicas of request 0 last. They have missed the map versions in between.
fn copy_disks(cluster: &mut Cluster, holder_count: usize, has_election: bool) -> Copies {
    let copy_disk = |cluster: &mut Cluster, node| cluster.get_engine(node).get_storage().clone();
    cluster.run_for_millis(2000);
    let map = cluster.get_map().clone();
    let mut disks = Vec::from_iter((0..cluster.nodes.len()).map(|node| copy_disk(cluster, node)));

    let holders = cluster.get_replicas(0)[..holder_count].to_vec();
    (holders.iter()).for_each(|node| cluster.nodes[*node].is_isolated = true);
    if has_election {
        cluster.controller.handle_leadership(cluster.now, true);
        cluster.run_for_millis(1500);
    }
    (0..LOST_VERSION_COUNT).for_each(|_| commit_version(cluster));
    let executor = cluster.find_non_replica(0);
    cluster.expect_outcome(Call::Claim, executor, 0);
    cluster.run_for_millis(100);
    for &node in &holders {
        disks[node] = copy_disk(cluster, node);
        cluster.nodes[node].is_isolated = false;
    }

    delete_outcomes(cluster, select_all());
    let current = cluster.get_map();
    let deletion = DeletionRecord::new(select_all(), current.get_version(), &current.get_history());
    Copies {
        map,
        disks,
        holders,
        deletion,
    }
}

/// Starts the controller and all nodes but `late_nodes` from `copies`.
fn put_back_disks(cluster: &mut Cluster, copies: &Copies, late_nodes: &[usize]) {
    (0..cluster.nodes.len()).for_each(|node| cluster.kill_node(node));
    cluster.history = Default::default();
    cluster.restart_controller(copies.map.clone());
    for (node, disk) in copies.disks.iter().enumerate() {
        cluster.nodes[node].disk = disk.clone();
        cluster.nodes[node].disk.crash_process();
        if !late_nodes.contains(&node) {
            cluster.start_node(node);
        }
    }
    cluster.run_for_millis(2000);
}

fn has_stale_map(cluster: &Cluster) -> bool {
    let problem = cluster.controller.find_map_problem();
    matches!(problem, Some(MapProblem::Stale { .. }))
}

/// Does nothing unless the controller asks for a recovery.
pub fn recover_map(cluster: &mut Cluster) {
    cluster.wait_until(5, |cluster| {
        let options = RecoveryOptions::default();
        (cluster.controller.recover_map(cluster.now, &options)).is_ok()
    });
    cluster.run_for_millis(2000);
}

fn restore_deletion(cluster: &mut Cluster, record: &DeletionRecord) {
    for (selector, restoration) in cluster.get_map().list_missing_deletions([record]) {
        let operation = Operation::RestoreDeletion {
            selector,
            restoration,
        };
        cluster.submit_operation(operation).unwrap();
    }
    cluster.run_for_millis(100);
}

#[track_caller]
fn expect_deleted(cluster: &mut Cluster, node: usize) {
    let event = cluster.run_call(Call::Lookup, node, 0);
    assert!(
        matches!(event, Event::NotFound { .. }),
        "the outcome has returned"
    );
}

/// Returns a cluster that has started from copies with all nodes, and has kept the outcome.
fn start_from_copies(has_election: bool) -> (Cluster, Copies) {
    let mut cluster = Cluster::start(6);
    let copies = copy_disks(&mut cluster, 2, has_election);
    put_back_disks(&mut cluster, &copies, &[]);
    recover_map(&mut cluster);
    cluster.wait_until_replicated();
    assert!(cluster.nodes.iter().all(|node| node.process.is_some()));
    cluster.expect_outcome(Call::Lookup, copies.holders[0], 0);
    (cluster, copies)
}

#[test]
fn a_restored_deletion_covers_outcomes_that_are_newer_than_every_map() {
    for has_election in [false, true] {
        let (mut cluster, copies) = start_from_copies(has_election);
        cluster.expect_outcome(Call::Claim, 0, 1);
        restore_deletion(&mut cluster, &copies.deletion);
        expect_deleted(&mut cluster, copies.holders[0]);
        cluster.expect_outcome(Call::Lookup, 0, 1);
    }
}

#[test]
fn a_new_deletion_covers_outcomes_that_are_newer_than_every_map() {
    let (mut cluster, copies) = start_from_copies(false);
    delete_outcomes(&mut cluster, select_all());
    expect_deleted(&mut cluster, copies.holders[0]);
}

#[test]
#[should_panic(expected = "the outcome has returned")]
fn a_restored_deletion_misses_them_without_that_rule() {
    REMOVED_RULE.set(Some(Rule::CheckOutcomePosition));
    a_restored_deletion_covers_outcomes_that_are_newer_than_every_map();
}

#[test]
#[should_panic(expected = "the outcome has returned")]
fn a_new_deletion_misses_them_without_that_rule() {
    REMOVED_RULE.set(Some(Rule::CheckOutcomePosition));
    a_new_deletion_covers_outcomes_that_are_newer_than_every_map();
}

#[test]
fn a_node_that_starts_after_its_outcomes_versions_were_used_again_is_refused() {
    let mut cluster = Cluster::start(6);
    let copies = copy_disks(&mut cluster, 1, false);
    let holder = copies.holders[0];
    put_back_disks(&mut cluster, &copies, &[holder]);
    assert!(cluster.get_map().get_version() > copies.map.get_version());

    cluster.start_node(holder);
    cluster.run_for_millis(1000);
    assert!(has_stale_map(&cluster));
    recover_map(&mut cluster);
    let refused_nodes = cluster.controller.describe_refused_nodes();
    assert_eq!(
        Vec::from_iter(refused_nodes.into_keys()),
        [holder.to_string()]
    );
    assert!(cluster.nodes[holder].process.is_none());
}

#[test]
fn a_replica_that_restarts_with_a_newer_outcome_than_its_map_needs_no_recovery() {
    let mut cluster = Cluster::start(6);
    let copies = copy_disks(&mut cluster, 1, true);
    let holder = copies.holders[0];
    cluster.replace_disk(holder, copies.disks[holder].clone());
    cluster.wait_until_replicated();
    assert!(cluster.nodes[holder].get_engine().is_some());
    assert_eq!(cluster.controller.find_map_problem(), None);
}
