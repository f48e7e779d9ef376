//! What a call from a function inherits from the request that its parent runs.

use crate::{Priority, Traceparent};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    pub priority: Priority,
    /// As [`InterestOptions::caller`](crate::InterestOptions::caller).
    pub caller: u64,
    /// 0 for a device's request, and one more than its parent's for a call from a function.
    pub depth: u8,
    /// Of the first request that has one. A call that brings its own keeps it.
    pub traceparent: Option<Traceparent>,
    /// As [`InterestFlags::PRIVATE_INPUTS`](crate::InterestFlags::PRIVATE_INPUTS).
    pub has_private_inputs: bool,
}

impl Lineage {
    /// The HTTP header in which a compute node passes `caller` and `depth` to an edge router.
    pub const HEADER_NAME: &str = "nearfield-lineage";
    /// The HTTP header whose presence stands for `has_private_inputs`.
    pub const PRIVATE_INPUTS_HEADER_NAME: &str = "nearfield-private-inputs";
    /// The HTTP header with the milliseconds since the function made the call.
    pub const AGE_HEADER_NAME: &str = "nearfield-call-age-ms";

    pub fn to_header(self) -> String {
        format!("{} {}", self.caller, self.depth)
    }

    /// Returns the `caller` and `depth` in the output of [`to_header`](Self::to_header).
    pub fn parse_header(value: &[u8]) -> Option<(u64, u8)> {
        let (caller, depth) = str::from_utf8(value).ok()?.split_once(' ')?;
        caller.parse().ok().zip(depth.parse().ok())
    }

    /// Returns the lineage of a batch: the first of the highest priority, at the greatest depth.
    pub fn merge(self, other: Self) -> Self {
        Self {
            depth: self.depth.max(other.depth),
            traceparent: self.traceparent.or(other.traceparent),
            has_private_inputs: self.has_private_inputs || other.has_private_inputs,
            ..if other.priority > self.priority {
                other
            } else {
                self
            }
        }
    }
}
