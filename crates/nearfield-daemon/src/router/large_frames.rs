//! Converts the large inline parameters of stock NDN clients on another thread.

use std::rc::Rc;

use nearfield_forwarder::PreparedFrame;
use nearfield_transport::{MAX_EVENT_LOOP_BYTES, offload_work};
use nearfield_wire::{FaceId, Packet, Time};

use crate::router::process::Router;

/// Attachments are only copied, so they do not count.
#[inline]
pub(crate) fn is_large_packet(frame: &[u8]) -> bool {
    frame.len() > MAX_EVENT_LOOP_BYTES
        && matches!(Packet::parse(frame), Ok(Packet::Interest(interest)) if interest.params.len() > MAX_EVENT_LOOP_BYTES)
}

pub(crate) async fn forward_large_frame(
    router: Rc<Router>,
    received_at: Time,
    face: FaceId,
    device: String,
    frame: Vec<u8>,
) {
    let _drain_guard = router.drain_guard.clone();
    let byte_count = frame.len();
    let prepare_frame = move || PreparedFrame::new(received_at, frame);
    let mut reservation = router.upload_budget.create_reservation(&device);
    let prepared = match reservation.grow_to(byte_count) {
        Ok(()) => offload_work(byte_count, prepare_frame).await,
        // Converting here stops further reads, which bounds memory.
        Err(_) => prepare_frame(),
    };
    router.reactor.with(|endpoint, now, links| {
        endpoint
            .forwarder
            .handle_prepared_frame(now, face, &prepared, links)
    });
}
