//! Two rooms of three compute nodes, and a witness node at a third location.

use std::ops::Range;

use nearfield_membership::{NodeDescriptor, Operation};
use nearfield_replication::{FailureReason, MemoryStorage};

use crate::harness::{Call, Cluster};
use crate::layouts::{parse_layout, start_layout};

const LAYOUT: &str = "012 012 w";
const ROOMS: [Range<usize>; 2] = [0..3, 3..6];
const WITNESS: usize = 6;

/// Returns a request with two replicas in the second room.
fn find_request_of_second_room(cluster: &Cluster) -> u32 {
    let count_replicas = |request| {
        let replicas = cluster.get_replicas(request).into_iter();
        replicas.filter(|node| ROOMS[1].contains(node)).count()
    };
    (0..).find(|request| count_replicas(*request) == 2).unwrap()
}

/// Cuts the link between the rooms, each of which still reaches the witness. The controller is in the first.
fn disconnect_rooms(cluster: &mut Cluster) {
    for second in ROOMS[1].clone() {
        cluster.nodes[second].is_isolated = true;
        let links = (ROOMS[0].clone()).flat_map(|first| [(first, second), (second, first)]);
        cluster.network.blocked_links.extend(links);
    }
}

fn lose_room(cluster: &mut Cluster, room_index: usize) {
    (ROOMS[room_index].clone()).for_each(|node| cluster.kill_node(node));
    cluster.wait_until(15, |cluster| {
        let map = cluster.get_map();
        let is_dead = |node: usize| map.get_nodes()[node].records.is_empty();
        ROOMS[room_index].clone().all(is_dead) && map.count_unavailable_shards() == 0
    });
}

#[test]
fn each_room_continues_in_turn_and_the_witness_gets_no_shard() {
    let mut cluster = start_layout(&parse_layout(LAYOUT));
    for (room_index, requests) in [(0, 0..100), (1, 100..200)] {
        let reader = ROOMS[1 - room_index].start;
        cluster.expect_outcomes(Call::Claim, reader, 0..requests.start + 50);
        cluster.run_for_millis(100);
        lose_room(&mut cluster, room_index);
        cluster.expect_outcomes(Call::Claim, reader, 0..requests.end);
        cluster.wait_until_replicated();
        let witness = cluster.get_map().get_nodes()[WITNESS].id;
        assert_eq!(
            (cluster.get_map()).count_shards(|copyset| copyset.depends_on(witness)),
            0
        );

        (ROOMS[room_index].clone()).for_each(|node| cluster.start_node(node));
        cluster.run_for_millis(10_000);
        cluster.wait_until_replicated();
    }
    assert!((0..200).all(|request| cluster.history.count_executions(request) == 1));
}

/// Its own nodes are too few to record a gap, so the other room misses nothing.
#[test]
fn a_room_that_is_cut_off_reports_no_result() {
    let mut cluster = start_layout(&parse_layout(LAYOUT));
    let request = find_request_of_second_room(&cluster);
    disconnect_rooms(&mut cluster);
    let links = (ROOMS[1].clone()).flat_map(|node| [(node, WITNESS), (WITNESS, node)]);
    cluster.network.blocked_links.extend(links);
    cluster.start_call(Call::Claim, ROOMS[1].start, request);
    cluster.run_for_millis(5000);
    let events = &cluster.events[&(ROOMS[1].start, request)];
    assert!(!format!("{events:?}").contains("Saved"), "{events:?}");
    lose_room(&mut cluster, 1);
    cluster.expect_outcomes(Call::Claim, 0, 100..200);
}

#[test]
fn a_witness_with_an_intact_old_or_empty_disk_denies_no_gap_that_it_has_recorded() {
    for disk_index in 0..3 {
        println!("disk_index: {disk_index}");
        let mut cluster = start_layout(&parse_layout(LAYOUT));
        let request = find_request_of_second_room(&cluster);
        let old_disk = cluster.get_engine(WITNESS).get_storage().clone();
        disconnect_rooms(&mut cluster);
        let links = ROOMS[0].clone().map(|node| (node, WITNESS));
        cluster.network.blocked_links.extend(links);
        let outcome = cluster.expect_outcome(Call::Claim, ROOMS[1].start, request);
        ROOMS[1].clone().for_each(|node| cluster.kill_node(node));
        cluster.network.blocked_links.clear();
        match disk_index {
            0 => cluster.restart_node(WITNESS),
            1 => cluster.replace_disk(WITNESS, old_disk),
            _ => cluster.replace_disk(WITNESS, MemoryStorage::new()),
        }
        cluster.run_for_millis(90_000);
        cluster.expect_failure(0, request, FailureReason::Unavailable);

        (0..WITNESS).for_each(|node| cluster.set_isolated(node, false));
        ROOMS[1].clone().for_each(|node| cluster.start_node(node));
        cluster.wait_until_replicated();
        assert_eq!(cluster.expect_outcome(Call::Claim, 0, request), outcome);
    }
}

#[test]
fn a_witness_counts_soon_after_it_has_joined_or_replaced_its_disk() {
    let nodes = parse_layout(LAYOUT);
    for replaces_disk in [false, true] {
        let mut cluster = start_layout(&nodes[..WITNESS]);
        cluster
            .descriptors
            .push(NodeDescriptor::from(&nodes[WITNESS]));
        cluster.expect_outcomes(Call::Claim, 0, 0..100);
        cluster.start_node(WITNESS);
        cluster.run_for_millis(3000);
        if replaces_disk {
            cluster.replace_disk(WITNESS, MemoryStorage::new());
            cluster.run_for_millis(3000);
        }
        lose_room(&mut cluster, 1);
        cluster.expect_outcomes(Call::Claim, 0, 0..200);
    }
}

#[test]
fn a_removed_witness_observes_nobody() {
    let mut cluster = start_layout(&parse_layout(LAYOUT));
    assert!(cluster.list_observers(0).contains(&WITNESS));
    let node = WITNESS.to_string();
    (cluster.submit_operation(Operation::Remove { node, force: false })).unwrap();
    cluster.wait_until(5, |cluster| {
        cluster.get_map().get_nodes()[WITNESS].records.is_empty()
    });
    assert_eq!(cluster.list_observers(0), [1, 2, 3, 4, 5]);
}

#[test]
fn a_witness_does_not_count_as_one_of_the_last_two_compute_nodes() {
    let mut cluster = start_layout(&parse_layout("0 0 w"));
    let removal = Operation::Remove {
        node: "0".into(),
        force: false,
    };
    let error = cluster.submit_operation(removal).unwrap_err();
    assert!(error.to_string().contains("only 1 would remain"), "{error}");
}

#[test]
fn one_room_takes_over_every_shard_while_only_the_link_between_the_rooms_is_cut() {
    let mut cluster = start_layout(&parse_layout(LAYOUT));
    disconnect_rooms(&mut cluster);
    for request in 0..100 {
        cluster.start_call(Call::Claim, ROOMS[request as usize % 2].start, request);
        cluster.run_for_millis(150);
    }
    assert_eq!(cluster.get_map().count_unavailable_shards(), 0);
    cluster.expect_outcomes(Call::Claim, 0, 100..200);
}

mod known_issues {
    use super::*;

    /// The first room's observers record the second room's gap reports. They cannot know that their
    /// acknowledgements were lost, and that no outcome was saved without the first room.
    #[test]
    #[should_panic(expected = "shards wait for the evicted room")]
    fn one_room_takes_over_every_shard_while_only_its_messages_to_the_other_are_lost() {
        let mut cluster = start_layout(&parse_layout(LAYOUT));
        disconnect_rooms(&mut cluster);
        (cluster.network.blocked_links).retain(|(sender, _)| ROOMS[0].contains(sender));
        for request in 0..100 {
            cluster.start_call(Call::Claim, ROOMS[request as usize % 2].start, request);
            cluster.run_for_millis(150);
        }
        let shard_count = cluster.get_map().count_unavailable_shards();
        assert_eq!(shard_count, 0, "shards wait for the evicted room");
    }
}
