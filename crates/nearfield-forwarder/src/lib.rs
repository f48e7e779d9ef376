//! The forwarding logic of edge and zone routers.
//!
//! [`Forwarder`] is an [`Endpoint`](nearfield_wire::Endpoint): it reads no clock and performs no
//! I/O. It holds only soft state. Claims on the compute nodes decide who runs a function, so a
//! forwarder may resend an Interest on a mere suspicion.
//!
//! - `table` holds the state: faces, FIB, PIT and content store.
//! - `strategy` selects a next hop, and `shedding` limits new work.
//! - `routing` exchanges announcements, load reports and probes with the neighbours.
//! - `blobs` relays inputs upstream; `progress` and `replier` send reports and replies downstream.
//! - `pipeline` moves packets through the tables, one stage per module.
//!
//! The crate may depend on `nearfield-wire` only.

#![deny(clippy::disallowed_methods)]

mod blobs;
mod config;
mod local;
mod params;
mod pause;
mod pipeline;
mod progress;
mod replier;
mod routing;
mod shedding;
mod statistics;
mod strategy;
mod table;
mod timing;

pub use config::{DEFAULT_MAX_DIRECT_LINKS, ForwarderConfig, Limits};
pub use local::{
    CallOptions, LocalEvent, LocalFace, LocalReply, LocalRequest, LocalResult, LocalTrace, Params,
};
pub use params::PreparedFrame;
pub use pipeline::Forwarder;
pub use statistics::{Observer, ReplyRecord, Statistics};
pub use timing::get_deadline_margin;
