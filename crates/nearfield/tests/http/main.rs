//! The HTTP and WebSocket interfaces of edge routers, against real processes.

mod calls;
mod downloads;
mod drain;
mod known_issues;
mod multipart;
mod queries;
mod support;
mod websocket;
