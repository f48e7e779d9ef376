//! The event loops of a node and of a device, and their links.

mod core;
mod device;
mod frame_reader;
mod framer;
mod inbox;
mod link_hasher;
mod links;
#[cfg(feature = "server")]
mod node;
mod output_queue;
mod partial_frames;
mod redial;
mod remote;
mod slow_frames;
mod timer;

pub use self::device::DeviceReactor;
pub use self::links::Links;
#[cfg(feature = "server")]
pub use self::node::{Dialer, Reactor};
