//! The Nearfield device library.

mod device;
mod edge;
mod request;

pub use device::{Device, DeviceConfig, Event, ReplyOrigin};
pub use edge::{Edge, MAX_EDGE_COUNT, select_edges};
pub use nearfield_wire::{ErrorCode, Failure};
pub use request::{Blob, CallResult, Progress, Request};
