//! Which completed syncs must wake the event loop.

use crate::harness::{Call, Cluster};

#[test]
fn a_coordinator_needs_its_own_sync_only_after_another_replica_has_voted() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..1);
    cluster.wait_until_idle();
    let list_wakeups =
        |cluster: &mut Cluster| [0, 1, 2].map(|node| cluster.get_engine(node).needs_sync_wakeup());
    (0..3).for_each(|node| cluster.nodes[node].is_sync_stalled = true);
    cluster.start_call(Call::Claim, 0, 1);
    cluster.run_for_millis(30);
    assert_eq!(list_wakeups(&mut cluster), [false, true, true]);

    cluster.nodes[1].is_sync_stalled = false;
    cluster.run_for_millis(5);
    assert!(list_wakeups(&mut cluster)[0]);
}
