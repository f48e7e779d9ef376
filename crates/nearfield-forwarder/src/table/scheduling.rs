//! What an entry's waiters ask of the scheduler.

use std::time::Duration;

use nearfield_wire::link::InterestUpdate;
use nearfield_wire::{InterestFlags, Priority, Time};

/// The flags that pass from waiters to the executor.
pub const SCHEDULING_FLAGS: InterestFlags = InterestFlags::DETACH
    .union(InterestFlags::CHILD)
    .union(InterestFlags::SHARED)
    .union(InterestFlags::ABANDONED)
    .union(InterestFlags::MAY_CANCEL_RUNNING)
    .union(InterestFlags::ANY_VERSION);

/// Next hops are not told of a deadline that is later by less than this, so that merging requests
/// for a short function costs no message.
const DEADLINE_TOLERANCE: Duration = Duration::from_millis(100);

/// The scheduling options of one waiter, or the strongest of several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SchedulingOptions {
    pub deadline: Time,
    pub priority: Priority,
    /// A subset of [`SCHEDULING_FLAGS`].
    pub flags: InterestFlags,
    /// The first caller.
    pub caller: u64,
    /// The least depth of nesting.
    pub depth: u8,
}

impl SchedulingOptions {
    /// Takes the later deadline and the higher priority. Neither falls when a waiter leaves.
    pub fn merge(self, other: Self) -> Self {
        let mut flags = self.flags | other.flags;
        flags.set(
            InterestFlags::ABANDONED,
            (self.flags & other.flags).contains(InterestFlags::ABANDONED),
        );
        if self.caller != other.caller {
            flags |= InterestFlags::SHARED;
        }
        Self {
            deadline: self.deadline.max(other.deadline),
            priority: self.priority.max(other.priority),
            flags,
            caller: self.caller,
            depth: self.depth.min(other.depth),
        }
    }

    /// Whether a next hop that knows `sent` would schedule the work wrongly.
    pub fn changes_schedule(&self, sent: &Self) -> bool {
        self.priority != sent.priority
            || !(self.flags ^ sent.flags)
                .difference(InterestFlags::SHARED)
                .is_empty()
            || self.deadline > sent.deadline + DEADLINE_TOLERANCE
    }

    pub fn get_lifetime_ms(&self, now: Time) -> u64 {
        (self.deadline - now).as_millis() as u64
    }

    pub fn to_update(self, now: Time, token: u64) -> InterestUpdate {
        InterestUpdate {
            token,
            lifetime_ms: self.get_lifetime_ms(now),
            priority: self.priority,
            flags: self.flags,
        }
    }
}
