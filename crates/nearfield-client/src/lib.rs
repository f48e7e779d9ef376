//! The Nearfield device library.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use nearfield_client::{Client, ClientConfig, Request};
//!
//! # async fn read_container_id(params: &str) -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(ClientConfig::from_addresses(["edge-0:6363", "edge-1:6363"]))?;
//! let request = Request::new("/port/ocr-container-id", params)?;
//! let result = client.call(request.with_deadline(Duration::from_secs(2))).await?;
//! println!("{}", String::from_utf8_lossy(&result.content));
//! # Ok(())
//! # }
//! ```
//!
//! [`Device`] is the protocol state machine, without I/O. [`Client`] runs one on sockets. The crate
//! depends on no router or compute code.

#![warn(missing_docs)]

mod blob;
#[cfg(not(target_family = "wasm"))]
mod client;
mod device;
mod edge;
mod input;
mod reply;
mod request;

pub use blob::Blob;
#[cfg(not(target_family = "wasm"))]
pub use client::{
    Call, Client, ClientConfig, ClientSettings, Operation, Query, Update, VersionedQuery,
};
pub use device::{Device, DeviceConfig, Event, ReplyOrigin};
pub use edge::{Edge, EdgeLocation, MAX_EDGE_COUNT, select_spread_edges};
pub use input::Input;
#[cfg(not(target_family = "wasm"))]
pub use nearfield_transport::DeviceCredentials;
pub use nearfield_wire::{
    ErrorCode, Failure, Method, Priority, Reference, Source, Stage, StageTimes, Traceparent,
};
pub use reply::{CallResult, Progress, RequestStatus, VersionedStatus};
pub use request::{Request, canonicalize_params};
