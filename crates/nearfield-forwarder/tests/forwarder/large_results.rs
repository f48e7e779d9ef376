//! Results that travel by reference.

use nearfield_forwarder::LocalEvent;
use nearfield_wire::transfer::{FetchError, WINDOW_BYTES};
use nearfield_wire::{BlobReference, Content, ErrorCode};

use crate::blobs::{Download, create_content};
use crate::network::Network;
use crate::peers::*;

fn send_reference(network: &mut Network, job: &Job, content: &[u8]) {
    network.send_content(
        job,
        Content::Reference(BlobReference::from_content(content)),
    );
}

/// Returns how many bytes the routers pulled.
pub fn send_large_result(network: &mut Network, job: &Job, content: &[u8]) -> usize {
    send_reference(network, job, content);
    std::iter::repeat_with(|| network.serve_content(job.node, Some(content)))
        .take_while(|&count| count > 0)
        .sum()
}

#[test]
fn result_whose_segments_are_delayed_is_fetched_once() {
    let (mut network, zone) = create_zone(1, 1);
    let content = create_content(200_000);
    let job = network.start_job(&zone, &Call::new_stock(encode_params(1)));
    network.advance_ms(1000);
    send_reference(&mut network, &job, &content);
    network.advance_ms(2500);
    assert!(network.serve_content(job.node, Some(&content)) <= WINDOW_BYTES as usize);
    network.advance_ms(10);
    assert!(network.take_replies(zone.devices[0]) == [Ok(content.to_vec())]);
}

#[test]
fn one_transfer_serves_native_stock_and_local_waiters() {
    let (mut network, zone) = create_zone(2, 1);
    let content = create_content(2_000_000);
    let stock_devices = network.add_devices(&zone, 6);
    let job = network.start_job(&zone, &Call::new(1));
    stock_devices
        .iter()
        .for_each(|&device| network.send_call(device, &Call::new_stock(encode_params(1))));
    network.submit_local(zone.edges[1], &encode_params(1), &[]);
    assert_eq!(
        send_large_result(&mut network, &job, &content),
        content.len()
    );

    assert_eq!(
        network.take_replies(zone.devices[0]),
        [Ok(BlobReference::from_content(&content).encode().into())]
    );
    // A device that knows the digest but was not sent the result cannot pull it.
    for (device, expected) in [
        (zone.devices[1], Err(FetchError::Missing)),
        (zone.devices[0], Ok(content.clone())),
    ] {
        let source = (network.list_faces(device)[0], 1);
        assert!(
            Download::start(&mut network, device, source, &content)
                .wait_for_result(&mut network, |_| {})
                == expected
        );
    }
    for device in stock_devices {
        assert!(network.take_replies(device) == [Ok(content.to_vec())]);
    }
    let mut cached = network
        .submit_local(zone.edges[1], &encode_params(1), &[])
        .unwrap();
    assert!(cached.as_ref().unwrap().content == content);
    cached.as_mut().unwrap().trace.source = nearfield_wire::Source::Merged;
    cached.as_mut().unwrap().trace.age_seconds = None;
    assert!(
        network.take_local_events(zone.edges[1])
            == [LocalEvent::Reply {
                token: 7,
                reply: cached
            }]
    );
    network.assert_tables_empty();
}

#[test]
fn corrupt_result_is_rejected() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new(1));
    send_reference(&mut network, &job, &create_content(100_000));
    while network.serve_content(job.node, Some(&[0; 100_000])) > 0 {}
    network.assert_failure(zone.devices[0], ErrorCode::Unavailable);
    assert_eq!(
        network.get_statistics(zone.routers[0]).identity_mismatches,
        1
    );
    network.assert_tables_empty();
}

#[test]
fn advancing_transfer_is_progress_and_a_stalled_one_is_not() {
    let (mut network, zone) = create_zone(1, 1);
    let content = create_content(8_000_000);
    let job = network.start_job(&zone, &Call::new(1));
    send_reference(&mut network, &job, &content);
    for _ in 0..8 {
        network.advance_ms(900);
        network.serve_content(job.node, Some(&content));
    }
    network.advance_ms(2900);
    assert_eq!(network.take_replies(zone.devices[0]), []);
    network.advance_ms(200);
    network.assert_failure(zone.devices[0], ErrorCode::ProgressTimeout);
    network.assert_tables_empty();
}

#[test]
fn transfer_resumes_from_another_compute_node() {
    let (mut network, zone) = create_zone(1, 2);
    let content = create_content(2_000_000);
    let job = network.start_job(&zone, &Call::new_stock(encode_params(1)));
    send_reference(&mut network, &job, &content);
    let first_bytes = network.serve_content(job.node, Some(&content));
    network.disconnect_node(job.node);
    let retry = expect_one(network.take_jobs(&zone.computes));
    assert_eq!(
        first_bytes + send_large_result(&mut network, &retry, &content),
        content.len()
    );
    network.advance_ms(1);
    assert!(network.take_replies(zone.devices[0]) == [Ok(content.to_vec())]);
}

#[test]
fn copies_for_slow_stock_clients_stay_within_the_transfer_limit() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_transfer_bytes = 2_500_000);
    let content = create_content(1_000_000);
    let devices: Vec<_> = network
        .add_devices(&zone, 12)
        .into_iter()
        .step_by(2)
        .collect();
    for &device in &devices {
        network.send_call(device, &Call::new_stock(encode_params(1)));
        network.set_paused(device, device != devices[5]);
    }
    let job = expect_one(network.take_jobs(&zone.computes));
    send_large_result(&mut network, &job, &content);
    for _ in 0..25 {
        network.advance_ms(100);
        assert!(network.out.iter_frames().count() <= 3);
    }
    assert!(network.take_replies(devices[5]) == [Ok(content.to_vec())]);
    network.assert_tables_empty();
}

#[test]
fn unread_result_is_freed_and_a_full_router_answers_busy() {
    let (mut network, zone) =
        create_configured_zone(1, 1, |config| config.limits.max_transfer_bytes = 150_000);
    for id in 0..2 {
        let job = network.start_job(&zone, &Call::new(id));
        send_large_result(&mut network, &job, &create_content(100_000 + id));
    }
    assert!(matches!(
        network.take_replies(zone.devices[0])[..],
        [Ok(_), Err(ErrorCode::Busy)]
    ));
    network.advance_ms(5000);
    network.assert_tables_empty();
}
