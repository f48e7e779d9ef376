//! What every node process runs on: a one-thread event loop that drives an
//! [`Endpoint`](nearfield_wire::Endpoint) over TCP or TLS, and an authenticated HTTP server.
//!
//! This crate knows no protocol state machine.

mod admin_client;
mod authenticator;
mod clock;
mod connection_table;
mod handshake;
pub mod http;
mod node;
mod offload;
mod reactor;
mod read_ahead;
mod runtime;
pub mod security;
mod socket;
mod time_slice;
mod tls;
mod yielding_stream;

pub use admin_client::{AdminClient, AdminError};
pub use authenticator::{Caller, MAX_CONNECTIONS_PER_CREDENTIAL};
pub use clock::read_clock;
pub use handshake::{
    DeviceCredentials, LoopbackListener, LoopbackTls, connect_device, connect_device_http,
    is_same_token, read_frame,
};
pub use node::LocalNode;
pub use offload::{MAX_EVENT_LOOP_BYTES, create_work_spawner, offload_if_large, offload_work};
pub use reactor::{DeviceReactor, Dialer, Links, Reactor};
pub use runtime::{
    Runtime, Task, consume_budget, create_runtime, sleep_until, spawn_scoped_task, spawn_task,
};
pub use socket::{BoxedStream, LastArrival, Socket, Stream};
pub use time_slice::request_short_time_slice;
pub use yielding_stream::{YieldingStream, grow_buffer};
