//! Where a result came from, and how long each stage of its execution took.

use std::time::Duration;

use crate::tlv::{self, types};

/// How one request obtained its result. A router that merges it or answers it from the content
/// store replaces the executor's value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Source {
    /// This request started the execution.
    #[default]
    Run,
    /// It joined another request's execution.
    Merged,
    /// A compute node read the result from storage.
    Stored,
    /// A router's content store held the result.
    Cached,
}

impl Source {
    pub const ALL: [Self; 4] = [Self::Run, Self::Merged, Self::Stored, Self::Cached];

    pub fn as_str(self) -> &'static str {
        ["run", "merged", "stored", "cached"][self as usize]
    }

    /// Returns whether the request waited for an execution, whose stage times its result then has.
    pub fn is_execution(self) -> bool {
        matches!(self, Self::Run | Self::Merged)
    }
}

/// A stage of a request on its compute node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    Upload,
    Queue,
    Claim,
    Run,
    Store,
}

impl Stage {
    pub const ALL: [Self; 5] = [
        Self::Upload,
        Self::Queue,
        Self::Claim,
        Self::Run,
        Self::Store,
    ];

    pub fn as_str(self) -> &'static str {
        ["upload", "queue", "claim", "run", "store"][self as usize]
    }
}

/// Microseconds in each [`Stage`], saturating at 71 minutes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StageTimes([u32; Stage::ALL.len()]);

impl StageTimes {
    pub fn add_duration(&mut self, stage: Stage, duration: Duration) {
        let micros = &mut self.0[stage as usize];
        *micros = micros.saturating_add(duration.as_micros().try_into().unwrap_or(u32::MAX));
    }

    pub fn get_duration(&self, stage: Stage) -> Duration {
        Duration::from_micros(self.0[stage as usize].into())
    }
}

/// What the envelope of a result says about its origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trace<'a> {
    pub source: Source,
    /// The node that ran the function, read the stored result, or had it cached.
    pub node: &'a str,
    pub stage_times: StageTimes,
    /// An upper bound on the time since the result was saved, by any replica's clock. A router
    /// caches a result without one only if the function has no retention, and never at `u32::MAX`.
    pub age_seconds: Option<u32>,
}

impl<'a> Trace<'a> {
    /// The source in one byte, and each stage time in four big-endian bytes. The node follows.
    const FIXED_BYTES: usize = 1 + size_of::<StageTimes>();

    /// Returns `None` for a malformed value: diagnostics never invalidate a result.
    pub(super) fn parse(value: &'a [u8]) -> Option<Self> {
        let (fixed, node) = value.split_at_checked(Self::FIXED_BYTES)?;
        let (times, _) = fixed[1..].as_chunks();
        Some(Self {
            source: *Source::ALL.get(usize::from(fixed[0]))?,
            node: str::from_utf8(node).ok()?,
            stage_times: StageTimes(std::array::from_fn(|index| {
                u32::from_be_bytes(times[index])
            })),
            age_seconds: None,
        })
    }

    pub(super) fn get_encoded_size(&self) -> usize {
        let get_age_size = |age: u32| tlv::get_integer_size(types::RESULT_AGE, age.into());
        tlv::get_element_size(types::TRACE, Self::FIXED_BYTES + self.node.len())
            + self.age_seconds.map_or(0, get_age_size)
    }

    pub(super) fn encode(&self, buffer: &mut Vec<u8>) {
        tlv::write_header(buffer, types::TRACE, Self::FIXED_BYTES + self.node.len());
        buffer.push(self.source as u8);
        buffer.extend_from_slice(self.stage_times.0.map(u32::to_be_bytes).as_flattened());
        buffer.extend_from_slice(self.node.as_bytes());
        if let Some(age) = self.age_seconds {
            tlv::write_integer(buffer, types::RESULT_AGE, age.into());
        }
    }
}
