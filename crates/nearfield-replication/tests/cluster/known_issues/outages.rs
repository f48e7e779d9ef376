//! Requests that fail, although the reachable replicas could serve them.

use std::ops::Range;
use std::time::Duration;

use nearfield_replication::Event;

use crate::harness::{Call, Cluster};
use crate::layouts::{parse_layout, start_layout};
use crate::node::compute_key;

/// Cuts `node` off, and asserts that it serves request 0 from its own disk.
#[track_caller]
fn assert_served_in_isolation(cluster: &mut Cluster, node: usize) {
    let storage = cluster.get_engine(node).get_storage();
    assert!(storage.has_outcome(compute_key(0)));
    cluster.set_isolated(node, true);
    let event = cluster.run_call(Call::Lookup, node, 0);
    assert!(
        matches!(event, Event::Saved { .. }),
        "the replica refuses a result that it holds: {event:?}"
    );
}

/// Cuts the link between `rooms`. The controller is in the first.
fn disconnect_rooms(cluster: &mut Cluster, rooms: &[Range<usize>; 2]) {
    for second in rooms[1].clone() {
        cluster.nodes[second].is_isolated = true;
        let links = (rooms[0].clone()).flat_map(|first| [(first, second), (second, first)]);
        cluster.network.blocked_links.extend(links);
    }
}

/// Starts one of `requests` every 50 ms, in each of `rooms` in turn.
fn send_requests(cluster: &mut Cluster, rooms: &[Range<usize>; 2], requests: Range<u32>) {
    for request in requests {
        cluster.start_call(Call::Claim, rooms[request as usize % 2].start, request);
        cluster.run_for_millis(50);
    }
}

#[track_caller]
fn assert_shards_available(cluster: &Cluster) {
    let shard_count = cluster.get_map().count_unavailable_shards();
    assert_eq!(shard_count, 0, "shards wait for the other room");
}

/// The coordinator sends `Commit` once, when two replicas have synced. The third is still downloading
/// a result above 32 KiB, ignores the message, and then stores the record without its commit mark.
/// The pause only selects which replica is the third.
#[test]
#[should_panic(expected = "the replica refuses a result that it holds")]
fn cut_off_replica_serves_a_large_result_that_it_was_the_last_to_download() {
    let mut cluster = Cluster::start(3);
    cluster.function.result_bytes = Some(4_000_000);
    cluster.start_execution(0, 0, 1);
    cluster.run_for_millis(990);
    cluster.nodes[2].is_paused = true;
    assert!(matches!(cluster.finish_call(0, 0), Event::Saved { .. }));
    cluster.nodes[2].is_paused = false;
    cluster.run_for_millis(10_000);
    assert_served_in_isolation(&mut cluster, 2);
}

/// `is_final` uses the shortest retention that a result has ever had.
#[test]
#[should_panic(expected = "the replica refuses a result that it holds")]
fn cut_off_replica_serves_a_result_whose_retention_was_raised() {
    let [short_retention, long_retention] = [20, 30 * 86_400].map(Duration::from_secs);
    let mut cluster = Cluster::start(3);
    cluster.function.retention = Some(short_retention);
    cluster.set_retention(Some(short_retention));
    cluster.run_for_millis(100);
    cluster.expect_outcome(Call::Claim, 0, 0);
    cluster.set_retention(Some(long_retention));
    cluster.run_for_millis(25_000);
    cluster.expect_outcome(Call::Lookup, 0, 0);
    assert_served_in_isolation(&mut cluster, 0);
}

/// With four nodes, `select_observers` gives a replica three observers, all of which must record
/// its gap. One is in the lost zone, so no result is reported until the eviction.
#[test]
#[should_panic(expected = "new requests wait for the eviction")]
fn four_nodes_save_results_directly_after_the_loss_of_their_largest_zone() {
    let mut cluster = start_layout(&parse_layout("01 0 0"));
    (0..2).for_each(|node| cluster.kill_node(node));
    cluster.run_for_millis(1000);
    (0..100).for_each(|request| cluster.start_call(Call::Claim, 2, request));
    cluster.run_for_millis(2000);
    let result_count = cluster.history.outcomes.len();
    assert_eq!(result_count, 100, "new requests wait for the eviction");
}

/// A node attaches to a holder that does not answer its query. Only the holder sends progress, and
/// neither the replicas nor the routers offer another path, so the caller gets `progress-timeout`.
#[test]
#[should_panic(expected = "the attached node gets no progress")]
fn progress_reaches_a_node_whose_link_to_the_executor_is_cut() {
    let mut cluster = Cluster::start(6);
    cluster.start_execution(0, 0, 15);
    let links = [1, 4].map(|node| [(0, node), (node, 0)]);
    cluster.network.blocked_links.extend(links.as_flattened());
    cluster.start_call(Call::Claim, 1, 0);
    cluster.run_for_millis(3000);
    assert_eq!(cluster.history.count_executions(0), 1);
    let events = &cluster.events[&(1, 0)];
    assert!(
        (events.iter()).any(|event| matches!(event, Event::Progress { .. })),
        "the attached node gets no progress: {events:?}"
    );
}

/// The witness records a gap after 200 ms of silence, which is less than one TCP retransmission.
/// The second room then saves results alone, and the controller evicts it.
#[test]
#[should_panic(expected = "shards wait for the other room")]
fn one_room_takes_over_every_shard_although_its_link_to_the_witness_stalls_briefly() {
    const WITNESS: usize = 6;
    let rooms = [0..3, 3..6];
    let mut cluster = start_layout(&parse_layout("012 012 w"));
    disconnect_rooms(&mut cluster, &rooms);
    send_requests(&mut cluster, &rooms, 0..30);
    let links = rooms[0].clone().map(|node| (node, WITNESS));
    cluster.network.blocked_links.extend(links);
    send_requests(&mut cluster, &rooms, 30..40);
    (cluster.network.blocked_links).retain(|(_, receiver)| *receiver != WITNESS);
    send_requests(&mut cluster, &rooms, 40..240);
    cluster.run_for_millis(23_000);
    assert_shards_available(&cluster);
}

/// `select_observers` gives a replica five observers. It needs three answers, and two remain.
#[test]
#[should_panic(expected = "shards wait for the other room")]
fn room_of_two_nodes_survives_the_loss_of_a_room_of_three() {
    let mut cluster = start_layout(&parse_layout("012 01 w"));
    (0..3).for_each(|node| cluster.kill_node(node));
    cluster.run_for_millis(25_000);
    assert_shards_available(&cluster);
}

/// The leader is in the smaller room, and evicts the only room that could have continued.
#[test]
#[should_panic(expected = "shards wait for the other room")]
fn rooms_of_two_and_three_nodes_survive_the_cut_of_their_link() {
    let (layout, rooms) = ("01 012 w", [0..2, 2..5]);
    let mut cluster = start_layout(&parse_layout(layout));
    disconnect_rooms(&mut cluster, &rooms);
    cluster.run_for_millis(35_000);
    assert_shards_available(&cluster);
}

/// Returns the longest frame of a restart of all nodes that has interrupted `run_count` runs.
fn measure_longest_restart_frame(run_count: u32) -> usize {
    let mut cluster = Cluster::start(3);
    cluster.function.runtime = Duration::from_secs(3600);
    (0..run_count).for_each(|request| cluster.start_call(Call::Claim, 0, request));
    cluster.wait_until(10, |cluster| {
        (0..run_count).all(|request| cluster.history.count_executions(request) == 1)
    });
    cluster.run_for_millis(2000);
    (0..3).for_each(|node| cluster.kill_node(node));
    (0..3).for_each(|node| cluster.start_node(node));
    let mut longest_bytes = 0;
    for _ in 0..2000 {
        cluster.run_for_millis(1);
        let lengths = cluster.network.iter_frames().map(Vec::len);
        longest_bytes = lengths.fold(longest_bytes, usize::max);
    }
    cluster.wait_until_replicated();
    longest_bytes
}

/// A dead holder's grant stays until its request runs again, and `send_snapshot` puts all claims of a
/// copyset in one frame. At about 370,000 claims the receiver refuses it, and no shard reopens.
#[test]
#[should_panic(expected = "a frame grows with the interrupted runs")]
fn frames_of_a_restart_do_not_grow_with_the_interrupted_runs() {
    let lengths = [2000, 20_000].map(measure_longest_restart_frame);
    assert!(
        lengths[1] < 4 * lengths[0],
        "a frame grows with the interrupted runs: {lengths:?} bytes"
    );
}
