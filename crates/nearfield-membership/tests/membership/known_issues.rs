//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use crate::cluster::*;

/// The leader evicts a node by its own silence alone, although the node's witnesses renew its lease,
/// and no other controller relays heartbeats. The end of the lease then kills the node's runs.
#[test]
#[should_panic(expected = "the node has lost its lease")]
fn node_keeps_its_lease_while_only_its_link_to_the_leader_is_cut() {
    let mut cluster = Cluster::start(6, 3);
    cluster.host_without_controller = Some(0);
    for elapsed_seconds in 1..=20 {
        cluster.run_for(seconds(1));
        assert!(
            cluster.hosts[0].agent.may_claim(cluster.now),
            "the node has lost its lease after {elapsed_seconds} s"
        );
    }
}
