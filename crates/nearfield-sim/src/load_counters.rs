//! Counts what the load suite reports.

use std::time::Duration;

use nearfield_wire::{Packet, Role, Time};

use crate::function::IMAGE_BYTES;

/// A larger frame carries inputs: no other is as long as one chunk of an image.
const MIN_INPUT_FRAME_BYTES: usize = IMAGE_BYTES / 4;

/// Counts since the start of the run.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    pub time: Time,
    pub request_count: usize,
    pub execution_count: usize,
    pub compute_interest_count: u64,
    pub handoff_count: u64,
    pub dial_count: u64,
    /// Received from devices, and by zone routers; by compute nodes from routers, and from each other.
    pub input_bytes: [u64; 4],
    /// By processor.
    pub busy_times: Vec<Duration>,
}

impl Counters {
    /// Notes a delivered frame. `roles` are those of its sender and its receiver.
    pub fn record_frame(&mut self, roles: [Role; 2], frame: &[u8]) {
        let is_interest = || u64::from(matches!(Packet::parse(frame), Ok(Packet::Interest(_))));
        let index = match roles {
            [Role::Device, _] => 0,
            [_, Role::ZoneRouter] => 1,
            [Role::Edge | Role::ZoneRouter, Role::Compute] => {
                self.compute_interest_count += is_interest();
                2
            }
            [Role::Compute, Role::Compute] => {
                self.handoff_count += is_interest();
                3
            }
            _ => return,
        };
        if frame.len() >= MIN_INPUT_FRAME_BYTES {
            self.input_bytes[index] += frame.len() as u64;
        }
    }

    /// Returns the share of the time since `start` for which the processor `index` was busy.
    pub fn compute_utilization(&self, start: &Self, index: usize) -> f64 {
        (self.busy_times[index] - start.busy_times[index]).div_duration_f64(self.time - start.time)
    }
}
