//! The event loops of a node and of a device, and their links.

mod core;
mod device;
mod framer;
mod links;
#[cfg(feature = "server")]
mod node;
mod partial_frames;
mod redial;
mod slow_frames;
mod timer;

pub use self::device::DeviceReactor;
pub use self::links::Links;
#[cfg(feature = "server")]
pub use self::node::{Dialer, Reactor};
