//! One exact timer per device. A timer that a reply cancels causes no wake-up.

use std::collections::BTreeSet;

use nearfield_wire::Time;

pub struct DeviceTimers {
    /// Indexed by the device's position.
    timeouts: Vec<Option<Time>>,
    /// Holds only the devices with pending calls, so it stays small.
    queue: BTreeSet<(Time, usize)>,
}

impl DeviceTimers {
    pub fn new(device_count: usize) -> Self {
        Self {
            timeouts: vec![None; device_count],
            queue: BTreeSet::new(),
        }
    }

    pub fn set_timeout(&mut self, position: usize, timeout: Option<Time>) {
        let previous = std::mem::replace(&mut self.timeouts[position], timeout);
        if previous == timeout {
            return;
        }
        if let Some(previous) = previous {
            self.queue.remove(&(previous, position));
        }
        self.queue.extend(timeout.map(|time| (time, position)));
    }

    /// Returns the earliest timeout and the position of its device.
    pub fn get_earliest(&self) -> Option<(Time, usize)> {
        self.queue.first().copied()
    }
}
