//! The behaviour that unmodified NDN clients depend on.

use std::time::Duration;

use nearfield_forwarder::ForwarderConfig;
use nearfield_forwarder::PreparedFrame;
use nearfield_wire::tlv::{self, types};
use nearfield_wire::{
    BlobReference, Content, Envelope, ErrorCode, Failure, FunctionName, Nack, Packet, Signature,
    compute_sha256,
};

use crate::large_results::send_large_result;
use crate::network::Network;
use crate::peers::*;

fn encode_element(tlv_type: u64, value: &[u8]) -> Vec<u8> {
    let mut element = Vec::new();
    tlv::write_element(&mut element, tlv_type, value);
    element
}

/// Returns the name and the frame of a signed Interest for request 1.
fn encode_signed_interest(signature: &[u8], token: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let signed_part = [
        encode_element(types::APPLICATION_PARAMETERS, &encode_params(1)),
        encode_element(44, &[27, 1, 0]),
        encode_element(46, signature),
    ]
    .concat();
    let function: FunctionName = OCR.parse().unwrap();
    let name = [
        function.as_bytes(),
        &encode_element(types::PARAMETERS_DIGEST, &compute_sha256(&signed_part)),
    ]
    .concat();
    let fields = [
        encode_element(types::NAME, &name),
        encode_element(types::NONCE, &[1; 4]),
        signed_part,
    ]
    .concat();
    let mut frame = Vec::new();
    Envelope {
        token,
        ..Envelope::default()
    }
    .encode_headers(&mut frame, types::INTEREST, fields.len());
    (name, [frame, fields].concat())
}

#[test]
fn signed_interests_merge_and_get_their_own_name_token_and_signature() {
    let (mut network, zone) = create_zone(1, 1);
    let face = network.list_faces(zone.devices[0])[0];
    // The second round is answered from the content store.
    for expected_job_count in [1, 0] {
        let requests = [0u8, 1, 6, 8, 9, 32].map(|length| {
            let token = vec![length; length.into()];
            let (name, frame) = encode_signed_interest(&[length; 32], &token);
            network.send_frame(face, |buffer| buffer.extend(frame));
            (name, token)
        });
        let jobs = network.take_jobs(&zone.computes);
        assert_eq!(jobs.len(), expected_job_count);
        jobs.iter().for_each(|job| network.send_result(job));
        let replies = network.take_frames(zone.devices[0], |_, frame| {
            let Ok(Packet::Data(data)) = Packet::parse(frame) else {
                panic!("a stock client received a frame other than Data")
            };
            let (_, fields) = tlv::read_element(&mut Envelope::parse(frame).unwrap().1).unwrap();
            let (signed_part, signature) = fields.split_at(fields.len() - 34);
            assert_eq!(signature[2..], compute_sha256(signed_part));
            assert_eq!(data.identity.params, encode_params(1));
            Some((data.name.to_vec(), data.token.to_vec()))
        });
        assert_eq!(replies, requests);
    }
}

#[test]
fn stock_client_receives_nothing_before_its_reply() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new_stock(r#"{"id":1}"#));
    network.send_frame(network.list_faces(zone.devices[0])[0], |buffer| {
        tlv::write_element(buffer, types::LP_PACKET, &[])
    });
    network.run_with_progress(&job, 90_000);
    network.send_announcement(zone.computes[0], create_announcement("1", 2));
    network.send_result(&job);
    assert_eq!(
        network.take_frames(zone.devices[0], |_, frame| Some(u64::from(frame[0]))),
        [types::DATA]
    );
}

#[test]
fn deadline_of_a_retransmitted_interest_does_not_fail_the_retransmission() {
    let (mut network, zone) = create_zone(1, 1);
    let call = Call {
        lifetime_ms: 1000,
        ..Call::new_stock(r#"{"id":1}"#)
    };
    let job = network.start_job(&zone, &call);
    network.advance_ms(800);
    network.send_call(zone.devices[0], &call);
    network.advance_ms(800);
    network.send_result(&job);
    network.assert_result(zone.devices[0], 1);
    network.assert_tables_empty();
}

#[test]
fn invalid_requests_get_a_clear_error() {
    let (mut network, zone) = create_zone(1, 1);
    let encode_reference = |length| {
        Call {
            params: BlobReference {
                sha256: [1; 32],
                length,
            }
            .encode()
            .into(),
            ..Call::new(1)
        }
        .encode()
    };
    let mut wrong_digest = Call::new_stock(encode_params(1)).encode();
    *wrong_digest.last_mut().unwrap() ^= 2;
    let name = encode_element(types::NAME, OCR.parse::<FunctionName>().unwrap().as_bytes());
    for (frame, code) in [
        (
            Call::new_stock(r#"{"id":1,"id":2}"#).encode(),
            ErrorCode::InvalidParams,
        ),
        (
            Call::new_stock(vec![b' '; (16 << 20) + 1]).encode(),
            ErrorCode::TooLarge,
        ),
        (wrong_digest, ErrorCode::InvalidParams),
        (
            encode_element(types::INTEREST, &name),
            ErrorCode::InvalidParams,
        ),
        (
            encode_element(types::INTEREST, &[&name[..], &[36, 200]].concat()),
            ErrorCode::InvalidParams,
        ),
        (encode_reference(4096), ErrorCode::InvalidParams),
        (encode_reference(u32::MAX), ErrorCode::TooLarge),
    ] {
        network.send_frame(network.list_faces(zone.devices[0])[0], |buffer| {
            buffer.extend(frame)
        });
        network.assert_failure(zone.devices[0], code);
    }
    network.assert_tables_empty();
}

#[test]
fn prepared_frames_behave_like_others_and_keep_their_deadline() {
    let (mut network, zone) = create_zone(1, 1);
    let face = network.list_faces(zone.edges[0])[1];
    let padding = " ".repeat(50_000);
    for (json, job_count, code) in [
        (
            format!(r#"{{"text":"{padding}"}}"#),
            1,
            ErrorCode::DeadlineExceeded,
        ),
        (
            format!(r#"{{"id":{padding}1}}"#),
            1,
            ErrorCode::DeadlineExceeded,
        ),
        (padding, 0, ErrorCode::InvalidParams),
    ] {
        let call = Call {
            lifetime_ms: 5000,
            ..Call::new_stock(json)
        };
        let frame = PreparedFrame::new(network.now - Duration::from_secs(4), call.encode().into());
        network.run_handler(zone.edges[0], |forwarder, now, out| {
            forwarder.handle_prepared_frame(now, face, &frame, out)
        });
        network.send_call(zone.devices[1], &call);
        assert_eq!(network.take_jobs(&zone.computes).len(), job_count);
        network.advance_ms(1000);
        network.assert_failure(zone.devices[0], code);
    }
}

#[test]
fn configured_packet_limit_bounds_replies_without_a_pit_token() {
    assert_replies_fit_in_a_standard_packet(
        |config| config.limits.max_stock_packet_bytes = Some(8800),
        &[],
    );
}

#[test]
fn default_packet_limit_bounds_replies_to_a_forwarder() {
    assert_replies_fit_in_a_standard_packet(|_| {}, &[1; 32]);
}

#[test]
fn peer_that_has_sent_a_large_packet_receives_large_results() {
    let (mut network, zone) = create_zone(1, 1);
    let call = Call {
        token: vec![1; 6],
        ..Call::new_stock(format!(r#"{{"id":{}1}}"#, " ".repeat(8800)))
    };
    let job = network.start_job(&zone, &call);
    network.send_content(&job, Content::Inline(&[0; 9000]));
    assert!(network.take_replies(zone.devices[0]) == [Ok(vec![0; 9000])]);
}

fn assert_replies_fit_in_a_standard_packet(configure: fn(&mut ForwarderConfig), token: &[u8]) {
    let (mut network, zone) = create_configured_zone(1, 1, configure);
    let create_call = |id| Call {
        token: token.to_vec(),
        ..Call::new_stock(encode_params(id))
    };
    let take_error_code = |network: &mut Network| {
        expect_one(network.take_frames(zone.devices[0], |_, frame| {
            assert!(frame.len() <= 8800, "a frame has {} bytes", frame.len());
            match Packet::parse(frame).unwrap() {
                Packet::Nack(nack) => Some(Some(nack.parse_failure().code)),
                _ => Some(None),
            }
        }))
    };

    let mut codes = Vec::from_iter((8500..8800).map(|size| {
        let job = network.start_job(&zone, &create_call(size));
        network.send_call(zone.devices[1], &Call::new(size));
        network.send_content(&job, Content::Inline(&vec![0; size]));
        assert!(network.take_replies(zone.devices[1]) == [Ok(vec![0; size])]);
        take_error_code(&mut network)
    }));
    codes.dedup();
    assert_eq!(codes, [None, Some(ErrorCode::TooLarge)]);

    let job = network.start_job(&zone, &create_call(1));
    send_large_result(&mut network, &job, &[0; 100_000]);
    assert_eq!(take_error_code(&mut network), Some(ErrorCode::TooLarge));

    let job = network.start_job(&zone, &create_call(2));
    let nack = Nack {
        token: &job.token.to_be_bytes(),
        load: None,
        name: &job.name,
        body: &Failure::new(ErrorCode::FunctionError, "å\u{1}".repeat(1200)).to_json(),
    };
    network.send_frame(job.face, |buffer| nack.encode(buffer, Signature::Null));
    assert_eq!(
        take_error_code(&mut network),
        Some(ErrorCode::FunctionError)
    );
}
