//! The operator's commands, against real processes.

mod deployment;
mod exit_codes;
mod health;
mod monitoring;
mod outages;
mod retention;
mod saved_outcomes;

use std::time::Duration;

const BINARY: &str = env!("CARGO_BIN_EXE_nearfield");
const TIMEOUT: Duration = Duration::from_secs(60);
