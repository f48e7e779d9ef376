//! The gateway between scripted edge routers and a scripted function.

mod http;
mod ndn;
mod support;
