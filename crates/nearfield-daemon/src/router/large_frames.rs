//! Converts the large inline parameters of stock NDN clients on another thread.

use std::rc::Rc;

use nearfield_forwarder::PreparedFrame;
use nearfield_transport::{offload_work, spawn_task};

use crate::router::endpoint::LargeFrame;
use crate::router::process::Router;

pub(crate) fn accept_large_frames(router: &Rc<Router>) {
    let handler_router = router.clone();
    let on_large_frame = Box::new(move |frame| {
        spawn_task(forward_large_frame(handler_router.clone(), frame));
    });
    (router.reactor).with(|endpoint, _, _| endpoint.on_large_frame = Some(on_large_frame));
}

async fn forward_large_frame(router: Rc<Router>, large_frame: LargeFrame) {
    let LargeFrame {
        received_at,
        face,
        device,
        frame,
    } = large_frame;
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
