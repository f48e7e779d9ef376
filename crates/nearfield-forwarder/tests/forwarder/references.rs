//! Requests that supply references, or that need no content.

use nearfield_wire::{BlobReference, Content, InterestFlags, Reference};

use crate::peers::*;

fn create_call_with_reference(version: &str) -> Call {
    let reference = Reference {
        function: PLAN.parse().unwrap(),
        version: version.into(),
        parameters_digest: [1; 32],
        content: BlobReference::from_content(b"plan"),
    };
    let mut call = Call::new(1);
    call.options.references = Reference::encode_list([&reference]).leak();
    call
}

fn create_call_without_content() -> Call {
    Call {
        flags: InterestFlags::NATIVE | InterestFlags::NO_CONTENT,
        ..Call::new(1)
    }
}

#[test]
fn only_requests_with_equal_references_share_an_interest() {
    let (mut network, zone) = create_zone(1, 1);
    for (device, version) in network
        .add_devices(&zone, 3)
        .into_iter()
        .zip(["1", "1", "2"])
    {
        network.send_call(device, &create_call_with_reference(version));
    }
    assert_eq!(network.take_jobs(&zone.computes).len(), 2);
}

fn create_private_call() -> Call {
    Call {
        flags: InterestFlags::NATIVE | InterestFlags::PRIVATE_INPUTS,
        ..Call::new(1)
    }
}

#[test]
fn request_with_private_inputs_shares_no_interest_that_lacks_the_flag() {
    let (mut network, zone) = create_zone(1, 1);
    let calls = [Call::new(1), create_private_call(), create_private_call()];
    for (device, call) in network.add_devices(&zone, 3).into_iter().zip(calls) {
        network.send_call(device, &call);
    }
    let jobs = network.take_jobs(&zone.computes);
    let flags = jobs
        .iter()
        .map(|job| job.flags & InterestFlags::PRIVATE_INPUTS);
    assert_eq!(
        Vec::from_iter(flags),
        [InterestFlags::empty(), InterestFlags::PRIVATE_INPUTS]
    );
}

#[test]
fn pending_or_cached_digest_never_answers_a_request_for_content() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &create_call_without_content());
    assert!(job.flags.contains(InterestFlags::NO_CONTENT));
    network.send_call(zone.devices[1], &Call::new(1));
    let content_job = expect_one(network.take_jobs(&zone.computes));
    let description = BlobReference::from_content(&encode_params(1));
    network.send_content(&job, Content::Reference(description));
    network.send_call(zone.devices[0], &create_call_without_content());
    network.send_call(zone.devices[0], &Call::new(1));
    assert_eq!(
        network.take_replies(zone.devices[0]),
        vec![Ok(description.encode().to_vec()); 2]
    );
    network.send_result(&content_job);
    for device in zone.devices {
        assert_eq!(network.take_replies(device), [Ok(encode_params(1))]);
    }
    network.assert_tables_empty();
}
