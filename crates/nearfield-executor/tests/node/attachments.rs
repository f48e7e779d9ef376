//! Inputs that arrive with their Interest.

use bytes::Bytes;
use nearfield_wire::limits::MAX_REATTACHED_BYTES;
use nearfield_wire::transfer::WINDOW_BYTES;
use nearfield_wire::{Attachments, BlobReference, ErrorCode, Sha256Digest, compute_sha256};

use crate::cluster::*;
use crate::host::list_blobs;
use crate::transfers::create_blob_identity;

fn create_chunks() -> [(Sha256Digest, Bytes); 2] {
    [1, 2]
        .map(|byte| Bytes::from(vec![byte; 16 << 10]))
        .map(|content| (compute_sha256(&content), content))
}

fn attach(inputs: &[(Sha256Digest, Bytes)]) -> Call<'_> {
    Call {
        attachments: Attachments::new(inputs).unwrap(),
        ..Call::new()
    }
}

#[test]
fn attached_or_cached_blobs_cost_no_more_messages_than_a_request_without_blobs() {
    let mut cluster = Cluster::new();
    let chunks = create_chunks();
    cluster.hosts[0]
        .blobs
        .insert(chunks[1].0, Some(chunks[1].1.to_vec()));
    cluster.send_interest(0, &create_blob_identity(&[chunks[1].0, chunks[1].0]));
    cluster.finish_execution(0, Ok(b""));
    cluster.election_message_count = 0;
    let requests = [
        (create_plain_identity(1), &[][..]),
        (create_blob_identity(&[chunks[0].0, chunks[1].0]), &chunks),
        (create_blob_identity(&[chunks[1].0]), &[]),
    ];
    let message_counts = requests.map(|(identity, inputs)| {
        cluster.advance_time(100);
        cluster.claim_message_count = 0;
        cluster.send_call(0, &identity, attach(inputs));
        let message_count = cluster.claim_message_count;
        assert_eq!(
            cluster.hosts[0].executions.last().unwrap().identity,
            identity
        );
        cluster.finish_execution(0, Ok(b""));
        message_count
    });
    assert_eq!(message_counts, [2; 3]);
    assert!(
        chunks
            .iter()
            .all(|chunk| list_blobs(&cluster.hosts[0].executions[2]).contains(chunk))
    );
    assert_eq!(
        (
            cluster.hosts[0].upload_count,
            cluster.election_message_count
        ),
        (1, 0)
    );
    cluster.assert_idle();
}

#[test]
fn only_a_blob_that_is_absent_or_does_not_match_its_digest_is_pulled() {
    let chunks = create_chunks();
    let identity = create_blob_identity(&[chunks[0].0, chunks[1].0]);
    let forged = [
        chunks[0].clone(),
        (chunks[1].0, Bytes::from_static(b"forged")),
    ];
    for (inputs, is_hashed_on_arrival) in
        [(&forged[..], false), (&forged, true), (&chunks[..1], false)]
    {
        let mut cluster = Cluster::new();
        cluster.hosts[0].hasher = is_hashed_on_arrival.then(Default::default);
        let token = cluster.send_call(0, &identity, attach(inputs));
        assert_eq!(
            cluster.get_reply(token),
            Some(Reply::Failure(ErrorCode::MissingBlob))
        );
        cluster.assert_idle();

        cluster.hosts[0]
            .blobs
            .insert(chunks[1].0, Some(chunks[1].1.to_vec()));
        cluster.send_call(0, &identity, attach(inputs));
        let [execution] = &cluster.hosts[0].executions[..] else {
            panic!("expected one execution");
        };
        assert!(
            execution.attempt == 1
                && chunks
                    .iter()
                    .all(|chunk| list_blobs(execution).contains(chunk))
        );
        assert_eq!(cluster.hosts[0].upload_count, 2);
    }
}

#[test]
fn attached_parameters_run_only_if_they_match_their_reference() {
    let [params, forged] = ["x", "y"].map(|text| {
        let json = format!(r#"{{"manifest": "{}"}}"#, text.repeat(10_000));
        Bytes::from(nearfield_wire::canonical::canonicalize_json(json.as_bytes()).unwrap())
    });
    let reference = BlobReference::from_content(&params);
    let identity = create_identity(PLAIN, &reference.encode());
    let mut cluster = Cluster::new();
    let token = cluster.send_call(0, &identity, attach(&[(reference.sha256, forged)]));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Failure(ErrorCode::MissingBlob))
    );
    cluster.send_call(0, &identity, attach(&[(reference.sha256, params.clone())]));
    assert_eq!(
        (
            &cluster.hosts[0].executions[0].params,
            cluster.hosts[0].upload_count
        ),
        (&params, 1)
    );
}

#[test]
fn attached_blob_that_later_requests_do_not_bring_is_cached() {
    let mut cluster = Cluster::new();
    let content = Bytes::from(vec![7; MAX_REATTACHED_BYTES + 1]);
    let digest = compute_sha256(&content);
    let inputs = [(digest, content)];
    cluster.send_call(0, &create_blob_identity(&[digest]), attach(&inputs));
    cluster.finish_execution(0, Ok(b""));
    cluster.send_interest(0, &create_blob_identity(&[digest; 2]));
    assert_eq!(cluster.hosts[0].upload_count, 0);
    assert!(list_blobs(&cluster.hosts[0].executions[1]) == inputs);
}

fn create_call(caller: u64) -> Call<'static> {
    Call {
        caller,
        ..Call::new()
    }
}

#[test]
fn cached_blob_serves_only_the_caller_that_uploaded_it() {
    let mut cluster = Cluster::new();
    let [(digest, content), _] = create_chunks();
    cluster.hosts[0]
        .blobs
        .insert(digest, Some(content.to_vec()));
    cluster.send_call(0, &create_blob_identity(&[digest]), create_call(1));
    cluster.finish_execution(0, Ok(b""));
    cluster.hosts[0].blobs.remove(&digest);
    let identity = create_blob_identity(&[digest, digest]);
    let token = cluster.send_call(0, &identity, create_call(2));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Failure(ErrorCode::MissingBlob))
    );
    cluster.send_call(0, &identity, create_call(1));
    assert_eq!(cluster.count_executions(), 2);
}

#[test]
fn merging_with_an_upload_gives_neither_the_caller_nor_its_children_the_blob() {
    let mut cluster = Cluster::new();
    let [(digest, content), _] = create_chunks();
    cluster.hosts[0]
        .blobs
        .insert(digest, Some(content.to_vec()));
    cluster.hosts[0].are_uploads_paused = true;
    for caller in [2, 1] {
        cluster.send_call(0, &create_blob_identity(&[digest]), create_call(caller));
    }
    cluster.hosts[0].serve_range_requests();
    cluster.hosts[0].are_uploads_paused = false;
    cluster.advance_time(10);
    assert!(cluster.hosts[0].executions[0].lineage.has_private_inputs);
    cluster.finish_execution(0, Ok(b""));
    cluster.hosts[0].blobs.remove(&digest);
    let token = cluster.send_call(0, &create_blob_identity(&[digest, digest]), create_call(2));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Failure(ErrorCode::MissingBlob))
    );
}

#[test]
fn supplying_the_rest_of_a_blob_gives_neither_the_caller_nor_its_children_the_blob() {
    let mut cluster = Cluster::new();
    let content = vec![7; WINDOW_BYTES as usize + 1];
    let digest = compute_sha256(&content);
    let identity = create_blob_identity(&[digest]);
    cluster.hosts[0].blobs.insert(digest, Some(content));
    cluster.hosts[0].are_uploads_paused = true;
    let first_token = cluster.send_call(0, &identity, create_call(1));
    cluster.hosts[0].serve_range_requests();
    cluster.advance_time(2900);
    cluster.send_call(0, &identity, create_call(2));
    cluster.advance_time(900);
    assert!(cluster.get_reply(first_token).is_some());
    assert_eq!(cluster.count_executions(), 0);

    cluster.hosts[0].serve_range_requests();
    cluster.advance_time(10);
    assert!(cluster.hosts[0].executions[0].lineage.has_private_inputs);
    cluster.finish_execution(0, Ok(b""));
    cluster.hosts[0].blobs.remove(&digest);
    cluster.hosts[0].are_uploads_paused = false;
    let token = cluster.send_call(0, &create_blob_identity(&[digest, digest]), create_call(2));
    assert_eq!(
        cluster.get_reply(token),
        Some(Reply::Failure(ErrorCode::MissingBlob))
    );
}
