//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use nearfield_wire::tlv::{self, types};
use nearfield_wire::{Content, ErrorCode};

use crate::network::{Network, NodeId};
use crate::peers::*;

const STANDARD_PACKET_BYTES: usize = 8800;
const GENERIC_NAME_COMPONENT: u64 = 8;

fn assert_standard_packets(network: &mut Network, device: NodeId) {
    let lengths = network.take_frames(device, |_, frame| Some(frame.len()));
    assert!(
        lengths
            .iter()
            .all(|&length| length <= STANDARD_PACKET_BYTES),
        "a packet would close a forwarder's face: {lengths:?} bytes"
    );
}

#[test]
#[should_panic(expected = "the result was refused")]
fn stock_client_with_pit_tokens_gets_a_result_above_8800_bytes() {
    let (mut network, zone) = create_zone(1, 1);
    let call = Call {
        token: vec![1; 6],
        ..Call::new_stock(encode_params(1))
    };
    let job = network.start_job(&zone, &call);
    network.send_content(&job, Content::Inline(&[0; 9000]));
    let reply = expect_one(network.take_replies(zone.devices[0]));
    assert_ne!(reply, Err(ErrorCode::TooLarge), "the result was refused");
}

#[test]
#[should_panic(expected = "a packet would close a forwarder's face")]
fn forwarder_without_pit_tokens_gets_no_packet_above_8800_bytes() {
    let (mut network, zone) = create_zone(1, 1);
    let job = network.start_job(&zone, &Call::new_stock(encode_params(1)));
    network.send_content(&job, Content::Inline(&[0; 9000]));
    assert_standard_packets(&mut network, zone.devices[0]);
}

#[test]
#[should_panic(expected = "a packet would close a forwarder's face")]
fn reply_to_a_very_long_name_stays_within_the_packet_limit() {
    let (mut network, zone) = create_configured_zone(1, 1, |config| {
        config.limits.max_stock_packet_bytes = Some(STANDARD_PACKET_BYTES)
    });
    let mut frame = vec![b'a'; 8770];
    for tlv_type in [GENERIC_NAME_COMPONENT, types::NAME, types::INTEREST] {
        let value = std::mem::take(&mut frame);
        tlv::write_element(&mut frame, tlv_type, &value);
    }
    assert!(frame.len() <= STANDARD_PACKET_BYTES);
    network.send_frame(network.list_faces(zone.devices[0])[0], |buffer| {
        buffer.extend(frame)
    });
    assert_standard_packets(&mut network, zone.devices[0]);
}

/// The router refuses the call before any node has looked for its saved result.
#[test]
#[should_panic(expected = "the call was refused without a lookup")]
fn saved_result_is_served_behind_a_full_send_queue() {
    let (mut network, zone) = create_zone(1, 1);
    network.set_paused(zone.routers[0], true);
    let upstream_face = network.list_faces(zone.edges[0])[0];
    network.out.send_frame(upstream_face, vec![0; 65 << 20]);
    network.send_call(zone.devices[0], &Call::new(1));
    let replies = network.take_replies(zone.devices[0]);
    assert!(
        !replies.contains(&Err(ErrorCode::Busy)),
        "the call was refused without a lookup"
    );
}

/// The router accepts every call, and closes the face at `max_device_queue_bytes`. The libraries'
/// `MAX_REQUESTED_BYTES` bounds only pulled results, and they then send every pending call again.
/// Node.js and python-ndn read slowly enough for this on loopback.
#[test]
#[should_panic(expected = "the device has lost replies")]
fn burst_of_calls_for_small_results_gets_replies_on_a_device_that_reads_late() {
    const CALL_COUNT: usize = 4000;
    let (mut network, zone) = create_zone(1, 1);
    let device = zone.devices[0];
    let job = network.start_job(&zone, &Call::new(1));
    network.send_content(&job, Content::Inline(&[7; 30_000]));
    expect_one(network.take_replies(device)).unwrap();
    let face = network.list_faces(device)[0];
    network.set_paused(device, true);
    for token in 0..CALL_COUNT as u64 {
        let call = Call {
            token: token.to_be_bytes().into(),
            ..Call::new(1)
        };
        network.send_frame(face, |frame| frame.extend(call.encode()));
    }
    network.set_paused(device, false);
    network.advance_ms(1000);
    let reply_count = network.take_replies(device).len();
    assert_eq!(reply_count, CALL_COUNT, "the device has lost replies");
}
