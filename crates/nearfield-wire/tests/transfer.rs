//! A fetcher and a table of offers, connected through encoded frames.

use std::collections::VecDeque;

use bytes::Bytes;
use nearfield_wire::link::{LinkMessage, TransferMessage};
use nearfield_wire::transfer::{
    FetchError, FetchEvent, Fetcher, Offers, SEGMENT_BYTES, WINDOW_BYTES,
};
use nearfield_wire::{Packet, Time, compute_sha256};

const TOKEN: u64 = 9;

fn send_frames(queue: &mut VecDeque<Vec<u8>>) -> impl FnMut((), TransferMessage<'_>) {
    |(), message| {
        let mut frame = Vec::new();
        LinkMessage::Transfer(message).encode(&mut frame);
        queue.push_back(frame);
    }
}

fn take_result(fetcher: &mut Fetcher<(), ()>) -> Option<Result<Bytes, FetchError>> {
    std::iter::from_fn(|| fetcher.poll_event()).find_map(|event| match event {
        FetchEvent::Finished { result, .. } => Some(result.map(|content| content.to_contiguous())),
        FetchEvent::Advanced { .. } => None,
    })
}

fn transfer_content(
    content: &Bytes,
    max_length: u64,
    capacity_bytes: u64,
) -> Result<Bytes, FetchError> {
    let (now, digest) = (Time::ZERO, compute_sha256(content));
    let (mut fetcher, mut offers) = (Fetcher::new(capacity_bytes, None), Offers::new(1 << 30));
    let mut queue = VecDeque::new();
    assert!(offers.insert(now, (), TOKEN, digest, content));
    fetcher.start(
        now,
        (),
        digest,
        max_length,
        [((), TOKEN)],
        &mut send_frames(&mut queue),
    );
    while let Some(frame) = queue.pop_front() {
        let Ok(Packet::Message(_, payload)) = Packet::parse(&frame) else {
            panic!("the frame is not a message")
        };
        match LinkMessage::decode(payload).unwrap() {
            LinkMessage::Transfer(TransferMessage::Request(request)) => {
                offers.handle_request(now, (), &request, &mut send_frames(&mut queue))
            }
            LinkMessage::Transfer(message) => {
                fetcher.handle_message(now, (), &message, &mut send_frames(&mut queue))
            }
            message => panic!("unexpected {message:?}"),
        }
        assert!(queue.iter().map(Vec::len).sum::<usize>() < WINDOW_BYTES as usize + 1000);
    }
    assert_eq!(fetcher.get_reserved_bytes() + offers.get_held_bytes(), 0);
    take_result(&mut fetcher).unwrap()
}

#[test]
fn content_of_every_boundary_length_arrives_within_the_window() {
    let window = WINDOW_BYTES as usize;
    for boundary in [
        1,
        SEGMENT_BYTES,
        window / 2,
        window,
        3 * window / 2,
        4 * window,
    ] {
        for length in boundary - 1..=boundary + 1 {
            let content: Bytes = (0..length).map(|index| (index % 251) as u8).collect();
            assert!(transfer_content(&content, length as u64, length as u64) == Ok(content));
        }
    }
}

#[test]
fn content_above_a_limit_is_refused() {
    let content = Bytes::from(vec![0; 1000]);
    assert_eq!(
        transfer_content(&content, 999, 1000),
        Err(FetchError::TooLarge {
            length: 1000,
            max_length: 999
        })
    );
    assert_eq!(
        transfer_content(&content, 1000, 999),
        Err(FetchError::OutOfMemory { length: 1000 })
    );
}

#[test]
fn fetch_from_a_silent_or_closed_source_ends_and_stops_its_timer() {
    for is_closed in [false, true] {
        let mut fetcher = Fetcher::new(1000, None);
        fetcher.start(
            Time::ZERO,
            (),
            [1; 32],
            1000,
            [((), TOKEN)],
            &mut |(), _| {},
        );
        if is_closed {
            fetcher.handle_close(Time::ZERO, (), &mut |(), _| {});
        }
        while let Some(now) = fetcher.poll_timeout() {
            assert!(now < Time::from_millis(5000));
            fetcher.handle_timeout(now, &mut |(), _| {});
        }
        assert_eq!(take_result(&mut fetcher), Some(Err(FetchError::Stalled)));
        assert_eq!(fetcher.get_fetch_count(), 0);
    }
}

mod known_issues {
    use super::*;

    /// In TCP's slow start the first segment takes three round trips. From 350 ms each, that exceeds
    /// `STALL_TIMEOUT`, so the transfer starts again at its only source.
    #[test]
    #[should_panic(expected = "the transfer has started again")]
    fn transfer_waits_for_a_first_segment_that_takes_three_long_round_trips() {
        let (mut fetcher, mut frames) = (Fetcher::new(1 << 30, None), VecDeque::new());
        let sources = [((), TOKEN)];
        fetcher.start(
            Time::ZERO,
            (),
            [1; 32],
            8 << 20,
            sources,
            &mut send_frames(&mut frames),
        );
        assert!(!std::mem::take(&mut frames).is_empty());
        let arrival_time = Time::from_millis(3 * 450);
        while let Some(now) = fetcher.poll_timeout().filter(|time| *time < arrival_time) {
            fetcher.handle_timeout(now, &mut send_frames(&mut frames));
        }
        assert_eq!(frames.len(), 0, "the transfer has started again");
    }
}
