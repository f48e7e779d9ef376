//! The HTTP and WebSocket interfaces of edge routers, against real processes.

mod calls;
mod drain;
mod multipart;
mod support;
mod websocket;
