//! Inputs that are read from the replicas of saved results.

use nearfield_wire::{
    BlobReference, ErrorCode, Identity, InterestFlags, Method, Reference, compute_parameters_digest,
};

use crate::cluster::*;
use crate::host::list_blobs;
use crate::transfers::create_blob_identity;

fn save_result(cluster: &mut Cluster, content: &[u8]) -> Reference {
    let identity = create_plain_identity(0);
    let token = cluster.send_flagged_interest(0, &identity, InterestFlags::NO_CONTENT);
    cluster.finish_execution(0, Ok(content));
    let content = BlobReference::from_content(content);
    assert_eq!(cluster.get_reply(token), Some(Reply::Reference(content)));
    cluster.assert_idle();
    Reference {
        function: PLAIN.parse().unwrap(),
        version: "1".into(),
        parameters_digest: compute_parameters_digest(identity.as_ref().params),
        content,
    }
}

fn send_reference(cluster: &mut Cluster, identity: &Identity, reference: &Reference) -> u64 {
    let call = Call {
        references: std::slice::from_ref(reference),
        ..Call::new()
    };
    cluster.send_call(0, identity, call)
}

#[test]
fn invalid_reference_fails_only_the_waiter_that_sent_it() {
    for is_uploaded in [false, true] {
        let mut cluster = Cluster::new();
        let valid = save_result(&mut cluster, b"tensor");
        let identity = create_blob_identity(&[valid.content.sha256]);
        let forged = Reference {
            version: "2".into(),
            ..valid.clone()
        };
        cluster.hosts[0].is_paused = true;
        let forged_token = send_reference(&mut cluster, &identity, &forged);
        let valid_token = if is_uploaded {
            cluster.hosts[0]
                .blobs
                .insert(valid.content.sha256, Some(b"tensor".into()));
            cluster.send_call(0, &identity, Call::new())
        } else {
            send_reference(&mut cluster, &identity, &valid)
        };
        cluster.hosts[0].is_paused = false;
        cluster.advance_time(10);
        cluster.end_execution(0, &identity, ExecutionResult::Result("text".into()));
        assert_eq!(
            cluster.get_reply(forged_token),
            Some(Reply::Failure(ErrorCode::MissingBlob))
        );
        assert_eq!(
            cluster.get_reply(valid_token),
            Some(Reply::Result(b"text".into()))
        );
        // A saved result needs no inputs.
        let token = send_reference(&mut cluster, &identity, &forged);
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Result(b"text".into()))
        );
        cluster.assert_idle();
    }
}

#[test]
fn reference_that_joins_a_failing_upload_supplies_the_blob() {
    let mut cluster = Cluster::new();
    let reference = save_result(&mut cluster, b"tensor");
    let identity = create_blob_identity(&[reference.content.sha256]);
    cluster.hosts[0]
        .blobs
        .insert(reference.content.sha256, None);
    cluster.send_call(0, &identity, Call::new());
    let token = send_reference(&mut cluster, &identity, &reference);
    cluster.hosts[0].blobs.clear();
    cluster.advance_time(1500);
    cluster.end_execution(0, &identity, ExecutionResult::Result("text".into()));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Result(b"text".into()))
    );
}

#[test]
fn no_node_caches_the_referenced_input_of_a_handed_off_job() {
    for length in [100, 700_000] {
        let (mut cluster, content) = (Cluster::new(), vec![7; length]);
        let reference = save_result(&mut cluster, &content);
        let digest = reference.content.sha256;
        cluster.send_call(0, &create_blob_identity(&[]), Call::new());
        let token = send_reference(&mut cluster, &create_blob_identity(&[digest]), &reference);
        cluster.advance_time(40);
        let receiver = 1 + cluster.hosts[2].executions.len();
        assert!(list_blobs(&cluster.hosts[receiver].executions[0]) == [(digest, content.into())]);
        cluster.finish_execution(receiver, Ok(b"moved"));
        cluster.finish_execution(0, Ok(b""));
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Result(b"moved".into()))
        );
        for node_index in [0, receiver] {
            let token = cluster.send_interest(node_index, &create_blob_identity(&[digest; 2]));
            assert_eq!(
                cluster.get_reply(token),
                Some(Reply::Failure(ErrorCode::MissingBlob))
            );
        }
        cluster.assert_idle();
    }
}

#[test]
fn no_node_caches_the_referenced_input_of_a_submission_that_another_holder_hands_off() {
    let (mut cluster, content) = (Cluster::new(), vec![7; 700_000]);
    cluster.move_shards([0, 1]);
    let reference = save_result(&mut cluster, &content);
    let digest = reference.content.sha256;
    let occupy_slot = |cluster: &mut Cluster, node_index, number: usize| {
        let json = format!(r#"{{"number":{number}}}"#);
        cluster.send_interest(node_index, &create_json_identity(WITH_BLOBS, &json));
    };
    (0..3).for_each(|index| occupy_slot(&mut cluster, index, index));
    let submit = Call {
        method: Method::Submit,
        references: &[reference],
        ..Call::new()
    };
    cluster.send_call(0, &create_blob_identity(&[digest]), submit);
    cluster.advance_time(40);
    // Only the job's record has the input from here on.
    let disk = cluster.get_disk(0).clone();
    cluster.start_next_incarnation(0, disk);
    cluster.advance_time(1000);
    occupy_slot(&mut cluster, 0, 3);
    cluster.advance_time(4000);
    cluster.finish_execution(2, Ok(b""));
    cluster.advance_time(200);
    assert!(list_blobs(&cluster.hosts[2].executions[1]) == [(digest, content.into())]);
    cluster.finish_execution(2, Ok(b"moved"));
    let token = cluster.send_interest(2, &create_blob_identity(&[digest; 2]));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Failure(ErrorCode::MissingBlob))
    );
}

#[test]
fn lookup_of_a_large_saved_result_returns_it() {
    let mut cluster = Cluster::new();
    let reference = save_result(&mut cluster, &[7; 100_000]);
    let lookup = Call {
        method: Method::Lookup,
        ..Call::new()
    };
    let token = cluster.send_call(1, &create_plain_identity(0), lookup);
    cluster.advance_time(10);
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Reference(reference.content))
    );
}
