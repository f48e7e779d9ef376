//! Each refusal that `docs/security.md` promises, against real processes.

mod backup;
mod commands;
mod http2;
mod https;
mod known_issues;
mod limits;
mod listeners;
mod node_revocation;
mod revocation;
mod roles;
mod scope;
mod support;
mod tokens;

#[allow(dead_code, reason = "shared with another test binary")]
#[path = "../http/support.rs"]
mod http_support;
#[allow(dead_code, reason = "shared with another test binary")]
#[path = "../main_job/raw_device.rs"]
mod raw_device;

use http_support::TIMEOUT;
