//! When a socket's input arrived.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nearfield_wire::Time;

/// When the kernel received the last byte that has been read from a socket. Clones share the value.
#[derive(Clone, Debug)]
pub struct LastArrival(Arc<AtomicU64>);

impl LastArrival {
    pub(crate) fn new(time: Time) -> Self {
        Self(Arc::new(time.as_nanos().into()))
    }

    pub(super) fn set_time(&self, time: Time) {
        self.0.store(time.as_nanos(), Ordering::Relaxed);
    }

    pub fn get_time(&self) -> Time {
        Time::from_nanos(self.0.load(Ordering::Relaxed))
    }
}
