//! What to send and when: a built-in workload or a trace.

pub mod synthetic;
pub mod trace;

use std::path::PathBuf;

use nearfield_wire::FunctionName;
use serde::{Deserialize, Serialize};

use self::synthetic::WorkloadName::{PortFrames, PortImages};
use crate::bench::images::ImageMix;
use crate::local::FaultAction;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    Workload(synthetic::Workload),
    Trace(PathBuf),
}

impl Source {
    /// Returns `None` unless the requests carry generated images.
    pub fn get_image_mix(&self) -> Option<ImageMix> {
        match self {
            Self::Workload(workload) if matches!(workload.name, PortImages | PortFrames) => {
                Some(workload.image_mix)
            }
            _ => None,
        }
    }
}

/// What the coordinator needs to know about a schedule.
#[derive(Debug, Default)]
pub struct ScheduleSummary {
    pub request_count: u64,
    /// The highest device number plus one.
    pub device_count: u32,
    pub duration_us: u64,
    pub functions: Vec<FunctionName>,
    pub faults: Vec<ScheduledFault>,
}

#[derive(Clone, Debug)]
pub struct ScheduledFault {
    pub at_us: u64,
    pub action: FaultAction,
    pub node: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledRequest {
    /// The send time, relative to the start of the run.
    pub at_us: u64,
    pub device: u32,
    pub deadline_ms: u32,
    pub input: Input,
    /// An earlier request of the whole schedule is known to have the same identity.
    pub is_repeat: bool,
}

/// A request's function and parameters, compact enough to schedule millions in advance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    /// The index of a generated image.
    Ocr(u32),
    Plan {
        index: u32,
        container_count: u16,
    },
    /// An index into [`trace::TracedRequests::inputs`].
    Traced(u32),
}
