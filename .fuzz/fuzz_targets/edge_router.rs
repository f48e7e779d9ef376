//! No sequence of frames from devices panics an edge router or leaves entries in its tables.
//!
//! A fuzzer cannot guess a SHA-256 digest, so one event builds an Interest with a valid one.

#![no_main]

use std::time::Duration;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use nearfield_forwarder::{Forwarder, ForwarderConfig};
use nearfield_wire::link::{Announcement, FunctionRoute, LinkMessage};
use nearfield_wire::{
    BlobReference, Endpoint, FaceId, FunctionName, IdentityRef, InterestFlags, MemoryOutbox,
    OutgoingInterest, Peer, Role, Time, compute_parameters_digest, tlv,
};
use slotmap::SlotMap;

#[derive(Arbitrary, Debug)]
enum Event<'a> {
    Frame(&'a [u8]),
    LinkMessage(&'a [u8]),
    Interest {
        token: &'a [u8],
        flags: u8,
        lifetime_ms: Option<u64>,
        params: Params<'a>,
    },
    Wait {
        milliseconds: u16,
    },
}

#[derive(Arbitrary, Debug)]
enum Params<'a> {
    Inline(&'a [u8]),
    Reference { length: u32 },
}

fn encode_event(event: Event, function: &FunctionName) -> Option<Vec<u8>> {
    let mut frame = Vec::new();
    match event {
        Event::Frame(bytes) => frame.extend(bytes.get(..tlv::get_frame_length(bytes)?)?),
        Event::LinkMessage(payload) => LinkMessage::decode(payload).ok()?.encode(&mut frame),
        Event::Interest {
            token,
            flags,
            lifetime_ms,
            params,
        } => {
            let params = match params {
                Params::Inline(bytes) => bytes,
                Params::Reference { length } => &BlobReference {
                    sha256: [0; 32],
                    length,
                }
                .encode(),
            };
            let identity = IdentityRef {
                function: function.as_bytes(),
                version: b"",
                params,
            };
            let (flags, digest) = (
                InterestFlags::from_bits_truncate(flags.into()),
                &compute_parameters_digest(params),
            );
            OutgoingInterest {
                token,
                flags,
                options: Default::default(),
                identity,
                digest,
                lifetime_ms,
            }
            .encode(&mut frame);
        }
        Event::Wait { .. } => return None,
    }
    Some(frame)
}

fn encode_announcement(function: &FunctionName) -> Vec<u8> {
    let route = FunctionRoute::new(function.clone(), "1");
    let mut frame = Vec::new();
    LinkMessage::Announcement(Announcement {
        functions: vec![route],
        ..Default::default()
    })
    .encode(&mut frame);
    frame
}

libfuzzer_sys::fuzz_target!(|events: Vec<(u8, Event)>| {
    let function: FunctionName = "/f".parse().unwrap();
    let mut router = Forwarder::new(ForwarderConfig::new("edge", "zone", Role::Edge), ());
    let (mut now, out) = (Time::from_millis(1_000), &mut MemoryOutbox::default());
    let mut face_ids = SlotMap::<FaceId, ()>::with_key();
    // The zone router sends arbitrary frames too, which lets the fuzzer open blob transfers.
    let peers = [
        Peer::new_node("router", Role::ZoneRouter, "zone"),
        Peer::new_device("a"),
        Peer::new_device("b"),
    ];
    let faces = peers.map(|peer| {
        let face = face_ids.insert(());
        router.handle_open(now, face, &peer, out);
        face
    });
    router.handle_frame(now, faces[0], &encode_announcement(&function).into(), out);

    for (face_index, event) in events {
        let face = faces[usize::from(face_index) % faces.len()];
        if let Event::Wait { milliseconds } = event {
            now += Duration::from_millis(milliseconds.into());
            router.handle_timeout(now, out);
        } else if let Some(frame) =
            encode_event(event, &function).filter(|_| !out.closed.contains(&face))
        {
            router.handle_frame(now, face, &frame.into(), out);
        }
        router.handle_batch_end(now, out);
    }

    for _ in 0..4 {
        now += Duration::from_secs(60);
        router.handle_timeout(now, out);
        router.handle_batch_end(now, out);
    }
    let statistics = router.get_statistics();
    let table_sizes = [
        statistics.pit_entries,
        statistics.waiters,
        statistics.pending_bytes,
        statistics.blob_relays,
    ];
    assert_eq!(table_sizes, [0; 4]);
});
