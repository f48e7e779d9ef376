//! CPU time. While a processor is busy, the input of its processes waits in their sockets.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::{Role, Time};

use crate::host::{Frames, HostId, Input};

/// An event loop reads this much from one face before it visits the next.
const BYTES_PER_TURN: usize = 128 << 10;

/// A process that shares its processor is preempted after this long.
const TIME_SLICE: Duration = Duration::from_millis(2);

/// What an event loop does, in the units that take CPU time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub wake_ups: u64,
    /// Frames in either direction, and events from workers and disks.
    pub messages: u64,
    pub bytes: u64,
    pub handshakes: u64,
}

impl Work {
    /// Returns the time on one core. The constants reproduce the CPU time per image request that
    /// `journal/simulated-load.md` has for separate machines.
    fn compute_duration(self, role: Role) -> Duration {
        let (message_ns, byte_ps) = match role {
            Role::Compute => (20_000, 2_500),
            _ => (15_000, 1_800),
        };
        Duration::from_nanos(
            self.wake_ups * 35_000
                + self.messages * message_ns
                + self.bytes * byte_ps / 1_000
                + self.handshakes * 700_000,
        )
    }
}

/// Runs one batch of one process at a time.
#[derive(Clone, Debug)]
pub struct Processor {
    /// As a multiple of one core.
    pub speed: f64,
    /// Until this time, the processor has only this share of its speed.
    pub shortage: (Time, f64),
    pub busy_until: Time,
    /// The total time for which it has been busy.
    pub busy_time: Duration,
    host_count: usize,
}

impl Processor {
    fn add_work(&mut self, now: Time, core_time: Duration) {
        let start = self.busy_until.max(now);
        let duration = core_time.div_f64(self.speed);
        let (shortage_end, share) = self.shortage;
        let slowed_duration = duration.min((shortage_end - start).mul_f64(share));
        let duration = duration - slowed_duration + slowed_duration.div_f64(share);
        self.busy_until = start + duration;
        self.busy_time += duration;
    }
}

/// A host without a processor takes no CPU time.
#[derive(Default)]
pub struct Processors {
    pub processors: Vec<Processor>,
    /// Indexed by [`HostId`]: the index of the host's processor, and its role.
    assignments: Vec<Option<(usize, Role)>>,
}

impl Processors {
    /// Moves `hosts` to one new processor of `speed` cores.
    pub fn add_processor(&mut self, hosts: impl IntoIterator<Item = (HostId, Role)>, speed: f64) {
        let mut host_count = 0;
        for (host, role) in hosts {
            host_count += 1;
            let length = self.assignments.len().max(host + 1);
            self.assignments.resize(length, None);
            self.assignments[host] = Some((self.processors.len(), role));
        }
        self.processors.push(Processor {
            speed,
            shortage: (Time::ZERO, 1.0),
            busy_until: Time::ZERO,
            busy_time: Duration::ZERO,
            host_count,
        });
    }

    pub fn find_index(&self, host: HostId) -> Option<usize> {
        Some((*self.assignments.get(host)?)?.0)
    }

    /// Returns when `host` can next do something. During its batch, that is the time on its clock.
    pub fn get_free_time(&self, now: Time, host: HostId) -> Time {
        let index = self.find_index(host);
        index.map_or(now, |index| self.processors[index].busy_until.max(now))
    }

    /// Whether `host`, whose batch began at `now`, must let the other processes run.
    pub fn is_preempted(&self, now: Time, host: HostId) -> bool {
        let processor = self.find_index(host).map(|index| &self.processors[index]);
        processor.is_some_and(|processor| {
            processor.host_count > 1 && processor.busy_until >= now + TIME_SLICE
        })
    }

    /// A processor of several hosts stalls for each one's share of `duration`.
    pub fn stall_host(&mut self, now: Time, host: HostId, duration: Duration) {
        if let Some(index) = self.find_index(host) {
            let processor = &mut self.processors[index];
            processor.busy_until =
                processor.busy_until.max(now) + duration / processor.host_count as u32;
        }
    }

    pub fn charge_work(&mut self, now: Time, host: HostId, work: Work) {
        if let Some(&Some((index, role))) = self.assignments.get(host) {
            self.processors[index].add_work(now, work.compute_duration(role));
        }
    }
}

/// Removes the inputs that one batch reads, and leaves the rest of each face's backlog.
pub fn take_turn(inputs: &mut Vec<Input>) -> Vec<Input> {
    let mut byte_counts = BTreeMap::new();
    let is_read = |input: &mut Input| {
        let Some(face) = input.get_face() else {
            return true;
        };
        let byte_count: &mut usize = byte_counts.entry(face).or_default();
        let has_capacity = *byte_count < BYTES_PER_TURN;
        if let Input::Frames(_, Frames { frames, .. }) = input {
            *byte_count += frames.len();
        }
        has_capacity
    };
    inputs.extract_if(.., is_read).collect()
}
