//! Transfers of a device whose link is slow.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Endpoint, ErrorCode};

use crate::blobs::{create_content, start_upload};
use crate::large_results::send_large_result;
use crate::network::{Network, NodeId};
use crate::peers::*;

/// Tells the edge router of `device` that part of a frame has arrived.
fn report_slow_frame(network: &mut Network, device: NodeId) {
    let edge = network.out.get_peer(network.list_faces(device)[0]);
    let face = network.out.ensure_face(edge, device);
    network.run_handler(edge, |forwarder, now, out| {
        forwarder.handle_slow_frame(now, face, out)
    });
    network.deliver_frames();
}

#[test]
fn upload_stays_with_a_slow_device_and_moves_1_s_into_its_silence() {
    let blob = create_content(300_000);
    let (mut network, devices, _, mut download) = start_upload(2, &blob);
    for _ in 0..300 {
        report_slow_frame(&mut network, devices[0]);
        assert!(download.poll_result(&mut network).is_none());
    }
    assert_eq!(network.take_range_requests(devices[1]), []);

    let silence_start = network.now;
    let result = download.wait_for_result(&mut network, |network| {
        report_slow_frame(network, devices[1]);
        network.serve_content(devices[1], Some(&blob));
    });
    assert!(result == Ok(blob));
    assert!((network.now - silence_start).as_millis() < 1300);
}

#[test]
fn only_device_is_not_asked_twice_for_the_bytes_that_it_owes_after_an_outage() {
    let blob = create_content(3_000_000);
    for window_count in [0, 1] {
        let (mut network, devices, _, mut download) = start_upload(1, &blob);
        let mut sent_bytes = 0;
        for _ in 0..window_count {
            sent_bytes += network.serve_content(devices[0], Some(&blob));
        }
        for _ in 0..500 {
            assert!(download.poll_result(&mut network).is_none());
        }
        let result = download.wait_for_result(&mut network, |network| {
            sent_bytes += network.serve_content(devices[0], Some(&blob));
        });
        assert!(result == Ok(blob.clone()));
        assert_eq!(sent_bytes, blob.len());
    }
}

#[test]
fn result_is_held_for_a_device_that_is_receiving_until_its_deadline() {
    let (mut network, zone) = create_zone(1, 1);
    let call = Call {
        lifetime_ms: 10_000,
        ..Call::new(1)
    };
    let job = network.start_job(&zone, &call);
    send_large_result(&mut network, &job, &create_content(100_000));
    let face = network.list_faces(zone.devices[0])[0];
    for expected_bytes in [100_000, 0] {
        for _ in 0..9 {
            LinkMessage::Receiving.send(face, &mut network.out);
            network.deliver_frames();
            network.advance_ms(1000);
        }
        assert_eq!(
            network.get_statistics(zone.edges[0]).transfer_bytes,
            expected_bytes
        );
    }
}

#[test]
fn downloads_of_a_slow_device_leave_memory_for_another_device() {
    let (mut network, zone) = create_configured_zone(1, 1, |config| {
        config.limits.max_transfer_bytes = 1_000_000;
        config.limits.max_device_bytes = 500_000;
    });
    let other_device = network.add_devices(&zone, 1)[0];
    let devices = [zone.devices[0]; 4].into_iter().chain([other_device]);
    for (id, device) in devices.enumerate() {
        network.send_call(device, &Call::new(id));
        for job in network.take_jobs(&zone.computes) {
            send_large_result(&mut network, &job, &create_content(240_000 + id));
        }
        network.advance_ms(200);
    }
    let reply = expect_one(network.take_replies(other_device));
    assert_ne!(reply, Err(ErrorCode::Busy), "another device got busy");
}

#[test]
fn results_of_a_slow_stock_client_leave_memory_for_another() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_transfer_bytes = 2_000_000);
    let other_device = network.add_devices(&zone, 1)[0];
    network.set_paused(zone.devices[0], true);
    let devices = [zone.devices[0]; 4].into_iter().chain([other_device]);
    for (id, device) in devices.enumerate() {
        network.send_call(device, &Call::new_stock(encode_params(id)));
        let job = expect_one(network.take_jobs(&zone.computes));
        send_large_result(&mut network, &job, &create_content(600_000 + id));
        network.advance_ms(10);
    }
    assert!(network.take_replies(other_device) == [Ok(create_content(600_004).to_vec())]);

    network.set_paused(zone.devices[0], false);
    network.advance_ms(10);
    let replies = network.take_replies(zone.devices[0]);
    assert!(matches!(
        replies[..],
        [Ok(_), Err(ErrorCode::Busy), Ok(_), Ok(_)]
    ));
    network.assert_tables_empty();
}
