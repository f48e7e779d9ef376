//! The bounds on what a router sends again.

use nearfield_wire::{ErrorCode, compute_sha256};

use crate::blobs::create_content;
use crate::direct::create_direct_zone;
use crate::peers::*;

fn create_image_call(id: usize) -> Call {
    let image = create_content(64 << 10);
    Call {
        attachments: vec![(compute_sha256(&image), image)],
        ..Call::new(id)
    }
}

#[test]
fn image_does_not_move_while_no_next_hop_answers() {
    let (mut network, zone) = create_direct_zone(8, |_| {});
    let next_hops = [&zone.computes[..], &zone.routers].concat();
    (next_hops.iter()).for_each(|&node| network.set_paused(node, true));
    network.send_call(zone.devices[0], &create_image_call(1));
    network.advance_ms(2500);
    assert_eq!(network.get_statistics(zone.edges[0]).forwarded, 1);
}

#[test]
fn every_image_moves_once_and_the_budget_bounds_further_moves() {
    const CALL_COUNT: u64 = 300;
    let (mut network, zone) = create_zone(1, 8);
    for id in 0..CALL_COUNT {
        network.send_call(zone.devices[0], &create_image_call(id as usize));
    }
    // Each second, only a different node answers.
    for &responsive_node in &zone.computes[..3] {
        for &node in &zone.computes {
            network.set_paused(node, node != responsive_node);
        }
        network.advance_ms(900);
    }
    let statistics = network.get_statistics(zone.routers[0]);
    let burst_count = 64;
    let expected_counts = 2 * CALL_COUNT - 10..=2 * CALL_COUNT + burst_count;
    assert!(
        expected_counts.contains(&statistics.forwarded),
        "{statistics:?}"
    );
    assert!(statistics.denied_retries > 0);
    assert!(network.take_replies(zone.devices[0]).is_empty());
}

#[test]
fn false_suspicion_lengthens_the_next_timeout() {
    let (mut network, zone) = create_zone(1, 1);
    for id in 0..5 {
        network.set_paused(zone.computes[0], true);
        network.send_call(zone.devices[0], &Call::new(id));
        network.advance_ms(400);
        network.set_paused(zone.computes[0], false);
        let job = expect_one(network.take_jobs(&zone.computes));
        network.send_result(&job);
    }
    assert_eq!(network.get_statistics(zone.routers[0]).suspicions, 1);
}

#[test]
fn interest_is_not_sent_again_after_its_deadline() {
    for fault in 0..3 {
        let (mut network, zone) = create_zone(1, 2);
        let call = Call {
            lifetime_ms: 100,
            ..create_image_call(1)
        };
        let job = network.start_job(&zone, &call);
        network.set_paused(job.node, true);
        network.advance_ms(110);
        match fault {
            0 => network.advance_ms(DETECTION_MS),
            1 => network.disconnect_node(job.node),
            _ => network.send_failure(&job, ErrorCode::Unavailable),
        }
        assert_eq!(network.get_statistics(zone.routers[0]).forwarded, 1);
        network.assert_failure(zone.devices[0], ErrorCode::DeadlineExceeded);
        network.assert_tables_empty();
    }
}
