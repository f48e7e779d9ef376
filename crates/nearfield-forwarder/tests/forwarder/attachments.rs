//! Inputs that travel with the Interest, and the edge router's blob store.

use bytes::Bytes;
use nearfield_wire::limits::MAX_REATTACHED_BYTES;
use nearfield_wire::{ErrorCode, Sha256Digest, compute_sha256};

use crate::blobs::{Download, create_content};
use crate::direct::create_direct_zone;
use crate::peers::*;

fn create_input(byte_count: usize) -> (Sha256Digest, Bytes) {
    let content = create_content(byte_count);
    (compute_sha256(&content), content)
}

fn create_call(id: usize, input: &(Sha256Digest, Bytes)) -> Call {
    Call {
        attachments: vec![input.clone()],
        ..Call::new(id)
    }
}

#[test]
fn attachments_follow_the_interest_to_each_next_hop() {
    let (mut network, zone) = create_zone(1, 2);
    let input = create_input(70_000);
    let first = network.start_job(&zone, &create_call(1, &input));
    network.send_failure(&first, ErrorCode::Unavailable);
    let second = expect_one(network.take_jobs(&zone.computes));
    network.submit_local(
        zone.edges[1],
        &encode_params(2),
        std::slice::from_ref(&input.1),
    );
    let local = expect_one(network.take_jobs(&zone.computes));
    assert!(
        [&first, &second, &local]
            .iter()
            .all(|job| job.attachments == [input.clone()])
    );
    network.send_result(&second);
    network.send_result(&local);
    network.assert_tables_empty();
}

#[test]
fn after_unavailable_the_next_node_pulls_the_input_from_the_edge() {
    let (mut network, zone) = create_direct_zone(2, |_| {});
    let (digest, content) = create_input(70_000);
    let first = network.start_job(&zone, &create_call(1, &(digest, content.clone())));
    network.send_failure(&first, ErrorCode::Unavailable);
    let job = expect_one(network.take_jobs(&zone.computes));
    assert_eq!([first.attachments.len(), job.attachments.len()], [1, 0]);
    let result = Download::start(&mut network, job.node, (job.face, job.token), &content)
        .wait_for_result(&mut network, |network| {
            assert_eq!(network.serve_content(zone.devices[0], Some(&content)), 0)
        });
    assert!(result == Ok(content));
}

#[test]
fn offered_blob_is_requested_once_and_then_supplied_by_the_edge() {
    let (mut network, zone) = create_zone(1, 1);
    let input = create_input(MAX_REATTACHED_BYTES);
    let offer = (input.0, Bytes::new());
    network.send_call(zone.devices[0], &create_call(1, &offer));
    network.assert_failure(zone.devices[0], ErrorCode::MissingBlob);
    network.assert_tables_empty();
    network.start_job(&zone, &create_call(1, &input));
    assert!(
        network
            .start_job(&zone, &create_call(2, &offer))
            .attachments
            == [input]
    );
}

#[test]
fn a_repeated_input_over_the_limit_is_attached_only_once() {
    let (mut network, zone) = create_zone(1, 1);
    let input = create_input(MAX_REATTACHED_BYTES + 1);
    let jobs = [1, 2].map(|id| network.start_job(&zone, &create_call(id, &input)));
    assert_eq!(jobs.map(|job| job.attachments.len()), [1, 0]);
}

#[test]
fn offered_blob_over_the_limit_is_pulled_from_the_edge() {
    let (mut network, zone) = create_zone(1, 1);
    let (digest, content) = create_input(70_000);
    network.start_job(&zone, &create_call(1, &(digest, content.clone())));
    let job = network.start_job(&zone, &create_call(2, &(digest, Bytes::new())));
    assert_eq!(network.take_replies(zone.devices[0]), []);
    assert_eq!(job.attachments, []);
    let result = Download::start(&mut network, job.node, (job.face, job.token), &content)
        .wait_for_result(&mut network, |network| {
            assert_eq!(network.serve_content(zone.devices[0], Some(&content)), 0)
        });
    assert!(result == Ok(content));
}

#[test]
fn further_crops_of_a_large_frame_upload_nothing() {
    let (mut network, zone) = create_zone(1, 1);
    let frame = create_content(2_000_000);
    let uploaded_bytes = [1, 2].map(|id| {
        let job = network.start_job(&zone, &Call::new(id));
        let mut byte_count = 0;
        let result = Download::start(&mut network, job.node, (job.face, job.token), &frame)
            .wait_for_result(&mut network, |network| {
                byte_count += network.serve_content(zone.devices[0], Some(&frame))
            });
        assert!(result == Ok(frame.clone()));
        byte_count
    });
    assert_eq!(uploaded_bytes, [frame.len(), 0]);
}

#[test]
fn forged_blob_in_the_store_does_not_fail_another_device() {
    let (mut network, zone) = create_zone(1, 1);
    let (digest, content) = create_input(1000);
    let forger = network.add_devices(&zone, 1)[0];
    network.send_call(forger, &create_call(1, &(digest, "forged".into())));
    network.take_jobs(&zone.computes);
    let job = network.start_job(&zone, &Call::new(2));
    let result = Download::start(&mut network, job.node, (job.face, job.token), &content)
        .wait_for_result(&mut network, |network| {
            _ = network.serve_content(zone.devices[0], Some(&content))
        });
    assert!(result == Ok(content));
}

#[test]
fn blob_in_the_store_serves_only_the_device_that_uploaded_it() {
    let (mut network, zone) = create_zone(1, 1);
    let other_device = network.add_devices(&zone, 1)[0];
    let (attached, pulled) = (create_input(1000), create_input(300_000));
    let job = network.start_job(&zone, &create_call(1, &attached));
    let result = Download::start(&mut network, job.node, (job.face, job.token), &pulled.1)
        .wait_for_result(&mut network, |network| {
            network.serve_content(zone.devices[0], Some(&pulled.1));
        });
    assert!(result.is_ok());

    network.send_call(other_device, &create_call(2, &(attached.0, Bytes::new())));
    network.assert_failure(other_device, ErrorCode::MissingBlob);
    network.send_call(other_device, &Call::new(3));
    let job = expect_one(network.take_jobs(&zone.computes));
    for (_, content) in [attached, pulled] {
        let result = Download::start(&mut network, job.node, (job.face, job.token), &content)
            .wait_for_result(&mut network, |network| {
                network.serve_content(other_device, None);
            });
        assert!(result.is_err());
    }
}

#[test]
fn call_that_is_repeated_after_a_cancellation_does_not_own_the_upload_of_another() {
    let (mut network, zone) = create_zone(1, 1);
    let (digest, content) = create_input(1000);
    network.submit_local(zone.edges[0], &encode_params(1), &[content]);
    let job = expect_one(network.take_jobs(&zone.computes));
    network.send_call(zone.devices[0], &Call::new(1));
    let failure = nearfield_wire::Failure {
        cancelled_caller: Some(job.caller),
        ..nearfield_wire::Failure::new(ErrorCode::Cancelled, "scripted")
    };
    network.send_nack(&job, &failure, None);
    let job = expect_one(network.take_jobs(&zone.computes));
    assert!(
        job.flags
            .contains(nearfield_wire::InterestFlags::PRIVATE_INPUTS)
    );
    network.send_call(zone.devices[0], &create_call(2, &(digest, Bytes::new())));
    network.assert_failure(zone.devices[0], ErrorCode::MissingBlob);
}
