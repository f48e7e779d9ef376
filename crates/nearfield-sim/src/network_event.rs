//! What the simulated network schedules for later.

use nearfield_wire::Time;
use slotmap::DefaultKey;

use crate::host::HostId;

/// One end of a connection. Side 0 dialed it.
#[derive(Clone, Copy)]
pub struct SocketId {
    pub connection: DefaultKey,
    pub side: usize,
}

impl SocketId {
    pub fn get_remote(self) -> Self {
        Self {
            side: 1 - self.side,
            ..self
        }
    }
}

pub enum NetworkEvent {
    /// Dials that follow `prompt_until` are spread.
    Dial {
        from: HostId,
        to: HostId,
        prompt_until: Time,
    },
    Flush(SocketId, Priority),
    SendWindow(SocketId),
    Deliver(SocketId),
    CheckSilence(SocketId),
}

#[derive(Clone, Copy)]
pub enum Priority {
    Normal,
    Bulk,
}
