//! The HTTP and WebSocket interfaces of edge routers, against real processes.

mod blob_body;
mod calls;
mod downloads;
mod drain;
mod half_close;
mod multipart;
mod queries;
mod support;
mod websocket;
