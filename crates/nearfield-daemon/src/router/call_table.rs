//! The events that the forwarder has produced for each local call.

use std::task::Waker;

use nearfield_forwarder::LocalEvent;
use slotmap::{DefaultKey, KeyData, SlotMap};

/// The pending calls, by request token.
#[derive(Default)]
pub(crate) struct CallTable(pub(super) SlotMap<DefaultKey, CallState>);

impl CallTable {
    pub fn deliver_event(&mut self, event: LocalEvent) {
        let (LocalEvent::Progress { token, .. }
        | LocalEvent::Reply { token, .. }
        | LocalEvent::Status { token, .. }) = event;
        let Some(state) = self.0.get_mut(KeyData::from_ffi(token).into()) else {
            return;
        };
        state.event = Some(event);
        if let Some(waker) = state.waker.take() {
            waker.wake();
        }
    }
}

#[derive(Default)]
pub(super) struct CallState {
    /// The newest unread event. A slow reader skips progress, and no event follows the reply.
    pub event: Option<LocalEvent>,
    pub waker: Option<Waker>,
}
