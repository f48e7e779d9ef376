//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use nearfield_wire::Priority;
use nearfield_wire::link::{InterestUpdate, decode_token};

use super::*;

/// A waiter in the download queue is no longer among its face's requests, so the router drops its
/// `ABANDONED` update. It then gets a turn, which ends only after 100 ms.
#[test]
#[should_panic(expected = "the last device waits for abandoned downloads")]
fn abandoned_calls_lose_their_turns_to_download() {
    let call = Call::new(1);
    let (mut network, devices) = complete_call(25, &call, &create_content(600_000));
    let update = LinkMessage::Update(InterestUpdate {
        token: decode_token(&call.token).unwrap(),
        lifetime_ms: 0,
        priority: Priority::Normal,
        flags: InterestFlags::ABANDONED,
    });
    for &device in &devices[..24] {
        network.send_frame(network.list_faces(device)[0], |frame| update.encode(frame));
    }
    network.advance_ms(300);
    assert_eq!(
        take_answered_devices(&mut network, &devices[24..]),
        devices[24..],
        "the last device waits for abandoned downloads"
    );
}
