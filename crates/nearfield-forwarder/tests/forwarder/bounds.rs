//! Limits on tables and queues.

use bytes::Bytes;
use nearfield_wire::{Content, ErrorCode};

use crate::peers::*;

#[test]
fn device_limit_survives_deadlines_and_reconnection_and_spares_other_devices() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_device_requests = 3);
    let jobs = [1, 2, 3].map(|id| {
        network.start_job(
            &zone,
            &Call {
                lifetime_ms: 10,
                ..Call::new(id)
            },
        )
    });
    network.disconnect_node(zone.devices[0]);
    network.advance_ms(20);
    network.connect_nodes(zone.devices[0], zone.edges[0]);
    network.send_call(zone.devices[0], &Call::new(4));
    network.assert_failure(zone.devices[0], ErrorCode::Busy);

    let other_device = network.add_devices(&zone, 1)[0];
    network.send_call(other_device, &Call::new(5));
    expect_one(network.take_jobs(&zone.computes));
    network.send_result(&jobs[0]);
    network.start_job(&zone, &Call::new(4));
}

#[test]
fn full_table_answers_busy_and_still_serves_cached_results() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_pending_requests = 1);
    let job = network.start_job(&zone, &Call::new(1));
    network.send_result(&job);
    network.start_job(&zone, &Call::new(2));
    // The second edge has room, so this refusal is the zone router's.
    network.send_call(zone.devices[1], &Call::new(3));
    network.assert_failure(zone.devices[1], ErrorCode::Busy);
    network.send_call(zone.devices[1], &Call::new(1));
    network.assert_result(zone.devices[1], 1);
}

#[test]
fn blobs_count_once_towards_the_byte_limit() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_device_bytes = 1500);
    let blobs = [Bytes::from(vec![1; 1000])];
    for _ in 0..3 {
        assert_eq!(
            network.submit_local(zone.edges[0], &encode_params(1), &blobs),
            None
        );
    }
    let failure = network
        .submit_local(zone.edges[0], &encode_params(2), &blobs)
        .unwrap()
        .unwrap_err();
    assert!(
        failure.retry_after_ms.is_some() && failure.message.contains("max_device_bytes of 1500")
    );
    network.advance_ms(3100);
    network.assert_tables_empty();
}

#[test]
fn tiny_blobs_count_with_their_overhead() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_device_bytes = 100_000);
    let blobs =
        Vec::from_iter((0..4096_u16).map(|index| Bytes::from(index.to_be_bytes().to_vec())));
    let reply = network.submit_local(zone.edges[0], &encode_params(1), &blobs);
    assert!(reply.is_some_and(|reply| reply.unwrap_err().message.contains("max_device_bytes")));
}

#[test]
fn device_that_never_reads_is_disconnected_and_delays_nobody() {
    let (mut network, zone) = create_configured_zone(1, 1, |config| {
        config.limits.max_device_queue_bytes = 100_000
    });
    let content = vec![7; 10_000];
    let job = network.start_job(&zone, &Call::new(1));
    let other_device = network.add_devices(&zone, 1)[0];
    network.set_paused(zone.devices[0], true);
    network.send_content(&job, Content::Inline(&content));
    for _ in 0..10 {
        network.send_call(zone.devices[0], &Call::new(1));
        network.send_call(other_device, &Call::new(1));
        assert_eq!(network.take_replies(other_device), [Ok(content.clone())]);
    }
    assert_eq!(network.list_faces(zone.devices[0]), []);
}

#[test]
fn full_send_queue_to_the_next_hop_answers_busy() {
    let (mut network, zone) = create_zone(1, 1);
    network.set_paused(zone.routers[0], true);
    let upstream_face = network.list_faces(zone.edges[0])[0];
    network.out.send_frame(upstream_face, vec![0; 65 << 20]);
    network.send_call(zone.devices[0], &Call::new(1));
    network.assert_failure(zone.devices[0], ErrorCode::Busy);
    network.assert_tables_empty();
}

#[test]
fn unread_replies_of_all_devices_are_bounded_together() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_transfer_bytes = 1 << 20);
    let job = network.start_job(&zone, &Call::new(1));
    network.send_content(&job, nearfield_wire::Content::Inline(&[0; 30_000]));
    for index in 0..20 {
        let peer = nearfield_wire::Peer::new_device(format!("slow-{index}"));
        let device = network.add_peer(peer, &[zone.edges[0]]);
        network.set_paused(device, true);
        (0..10).for_each(|_| network.send_call(device, &Call::new(1)));
    }
    let queued_bytes: usize = network.out.iter_frames().map(Vec::len).sum();
    assert!(
        (600_000..=1 << 20).contains(&queued_bytes),
        "{queued_bytes} bytes"
    );
}
