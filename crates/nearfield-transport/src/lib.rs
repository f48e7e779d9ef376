//! What every node process runs on: an event loop that drives an [`Endpoint`](nearfield_wire::Endpoint)
//! over TCP or TLS, the I/O threads that relieve it, and an authenticated HTTP server.
//!
//! This crate knows no protocol state machine. Without the feature `server` it has only what a
//! device needs.

#![cfg_attr(
    not(feature = "server"),
    allow(dead_code, reason = "shared types have methods that only nodes call")
)]

#[cfg(feature = "server")]
mod admin_client;
#[cfg(feature = "server")]
mod authenticator;
#[cfg(feature = "server")]
mod bulk;
mod clock;
#[cfg(feature = "server")]
mod durable_directory;
mod handshake;
#[cfg(feature = "server")]
pub mod http;
mod io_threads;
#[cfg(feature = "server")]
mod local_token;
#[cfg(feature = "server")]
mod node;
mod offload;
mod reactor;
mod read_ahead;
mod read_turn;
#[cfg(feature = "server")]
mod refusal;
#[cfg(feature = "server")]
mod revocation_sync;
mod runtime;
pub mod security;
mod socket;
mod time_slice;
mod tls;
mod yielding_stream;

#[cfg(feature = "server")]
pub use admin_client::{AdminClient, AdminError};
#[cfg(feature = "server")]
pub use authenticator::{Caller, MAX_CONNECTIONS_PER_CREDENTIAL};
#[cfg(feature = "server")]
pub use bulk::{BulkConnection, BulkPacing, BulkStream};
pub use clock::read_clock;
#[cfg(feature = "server")]
pub use durable_directory::create_durable_directory;
pub use handshake::{DeviceCredentials, connect_device, connect_device_http, read_frame};
#[cfg(feature = "server")]
pub use handshake::{LoopbackListener, LoopbackTls, is_same_token};
#[cfg(feature = "server")]
pub use io_threads::IoThreads;
#[cfg(feature = "server")]
pub use local_token::LocalToken;
#[cfg(feature = "server")]
pub use node::LocalNode;
pub use offload::{MAX_EVENT_LOOP_BYTES, create_work_spawner, offload_if_large, offload_work};
pub use reactor::{DeviceReactor, Links};
#[cfg(feature = "server")]
pub use reactor::{Dialer, Reactor};
use runtime::lock_mutex;
pub use runtime::{
    Runtime, Task, consume_budget, create_runtime, sleep_until, spawn_scoped_task, spawn_task,
};
pub use socket::{
    BoxedStream, LastArrival, Socket, Stream, resolve_address, wait_until_output_acknowledged,
};
pub use time_slice::request_short_time_slice;
pub use yielding_stream::{YieldingStream, grow_buffer};
