//! A node's log: JSON lines on standard error, which a thread of their own writes.

use std::sync::{Mutex, mpsc};
use std::time::Duration;
use std::{io, thread};

use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Further lines are dropped while the reader of standard error is stalled.
const MAX_BUFFERED_LINES: usize = 8192;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Logs at the level in `NEARFIELD_LOG` or else `info`. The new thread inherits the signal mask.
pub fn init_logging() {
    let level = std::env::var("NEARFIELD_LOG")
        .ok()
        .and_then(|level| level.parse().ok())
        .unwrap_or(LevelFilter::INFO);
    // The Raft and storage libraries log routine events as warnings.
    let library_level = if level > LevelFilter::INFO {
        level
    } else {
        LevelFilter::ERROR
    };
    let targets = Targets::new()
        .with_default(level)
        .with_target("openraft", library_level)
        .with_target("lsm_tree", library_level);
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_BUFFERED_LINES)
        .thread_name("log-writer")
        .finish(io::stderr());
    *WRITER_GUARD.lock().expect("no holder panics") = Some(guard);
    // SAFETY: the handler has no precondition.
    unsafe { nix::libc::atexit(flush_log) };
    tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .log_internal_errors(false)
        .with_max_level(level)
        .with_writer(writer)
        .finish()
        .with(targets)
        .init();
}

/// Writes the buffered lines before an exit, waiting at most [`FLUSH_TIMEOUT`]. It ends the log.
pub extern "C" fn flush_log() {
    let Some(guard) = WRITER_GUARD.lock().expect("no holder panics").take() else {
        return;
    };
    let (sender, receiver) = mpsc::channel::<()>();
    // With a full buffer, the guard prints to standard output, which may be stalled too.
    let _ = thread::Builder::new().spawn(move || drop((guard, sender)));
    let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
}
