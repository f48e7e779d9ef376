//! Gaps that are reported to observers which the survivor has never seen in a map.

use nearfield_replication::FailureReason;

use crate::harness::{Call, Cluster};

const SURVIVOR: usize = 11;

/// Starts `nodes`, and waits until those outside the survivor's zone hold shards.
fn join_nodes(cluster: &mut Cluster, nodes: std::ops::Range<usize>) {
    nodes.clone().for_each(|node| cluster.start_node(node));
    cluster.wait_until(4, |cluster| {
        let copysets = cluster.get_map().get_copysets().iter();
        let members = copysets.flat_map(|copyset| &copyset.current.members);
        let holders = Vec::from_iter(members.map(|member| member.node.to_index()));
        (nodes.clone()).all(|node| node % 3 == SURVIVOR % 3 || holders.contains(&node))
    });
    cluster.run_for_millis(20);
}

/// The survivor sees the observers of 12 nodes, and later those of 17. In between, its gap is recorded
/// by a lost replica and by 9, 10, 12 and 13, which leaves a read quorum of both sets without it.
fn report_gap_to_unseen_observers(is_survivor_restarted: bool) {
    let mut cluster = Cluster::start(12);
    cluster.run_for_millis(2000);
    cluster.nodes[SURVIVOR].is_isolated = true;
    join_nodes(&mut cluster, 12..14);
    assert_eq!(
        cluster.list_observers(SURVIVOR),
        [0, 1, 2, 5, 8, 9, 10, 12, 13]
    );
    let is_suitable = |request: &u32| {
        let is_expected = |node: &usize| *node == SURVIVOR || [0, 4].contains(node);
        cluster.get_replicas(*request).iter().all(is_expected)
    };
    let request = (0..1000).find(is_suitable).unwrap();
    let configuration = cluster.get_copyset(request).current.clone();
    let mut lost_nodes = cluster.get_replicas(request);
    lost_nodes.retain(|node| *node != SURVIVOR);
    let coordinator = lost_nodes[0];
    let blocked_links = &mut cluster.network.blocked_links;
    blocked_links.extend(
        lost_nodes
            .iter()
            .chain(&[9, 10, 12, 13])
            .map(|node| (*node, SURVIVOR)),
    );
    blocked_links.extend([1, 2, 5, 8].map(|node| (coordinator, node)));
    let stale_disk = cluster.get_engine(lost_nodes[1]).get_storage().clone();
    let outcome = cluster.expect_outcome(Call::Claim, coordinator, request);

    lost_nodes.iter().for_each(|node| cluster.kill_node(*node));
    join_nodes(&mut cluster, 14..17);
    assert_eq!(cluster.get_copyset(request).current, configuration);
    cluster.nodes[SURVIVOR].is_isolated = false;
    if is_survivor_restarted {
        cluster.restart_node(SURVIVOR);
        cluster.replace_disk(lost_nodes[1], stale_disk);
    }
    cluster.run_for_millis(if is_survivor_restarted {
        65_000
    } else {
        15_000
    });
    cluster.network.blocked_links.clear();
    cluster.run_for_millis(2000);
    cluster.expect_failure(SURVIVOR, request, FailureReason::Unavailable);
    let waits = cluster.get_map().describe_shard_waits();
    assert!(waits[0].contains("node remove --force"), "{waits:?}");

    lost_nodes.iter().for_each(|node| cluster.start_node(*node));
    cluster.wait_until_replicated();
    assert_eq!(
        cluster.expect_outcome(Call::Claim, SURVIVOR, request),
        outcome
    );
}

#[test]
pub fn survivor_that_has_missed_a_set_of_observers_waits() {
    report_gap_to_unseen_observers(false);
}

#[test]
fn disk_that_has_missed_a_set_of_observers_waits() {
    report_gap_to_unseen_observers(true);
}
