//! Copies a process's diagnostic output to the node's log, and keeps its end for error messages.

use std::cell::RefCell;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use nearfield_config::FunctionConfig;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};

use crate::progress::ProgressReporter;

/// The limit on a function's own text in an error message, and on a log line.
pub(super) const MAX_MESSAGE_BYTES: usize = 2048;
const MAX_LOGGED_LINES_PER_SECOND: u32 = 200;
/// A program reports progress with a line of this word and an optional fraction.
const PROGRESS_KEYWORD: &str = "nearfield-progress";

#[derive(Default)]
pub(super) struct Diagnostics {
    tail: RefCell<String>,
}

impl Diagnostics {
    /// Reads `output` to its end. With `progress`, progress lines go there instead of to the log.
    pub async fn read_output(
        &self,
        output: impl AsyncRead + Unpin,
        config: &FunctionConfig,
        progress: Option<&ProgressReporter>,
    ) {
        let mut reader = BufReader::new(output);
        let mut bytes = Vec::new();
        let (mut window_start, mut logged_count) = (Instant::now(), 0);
        loop {
            // Buffered lines cost no I/O, so a process that prints in a loop would starve the node.
            nearfield_server::consume_budget().await;
            bytes.clear();
            let mut limited_reader = (&mut reader).take(MAX_MESSAGE_BYTES as u64);
            if let Ok(0) | Err(_) = limited_reader.read_until(b'\n', &mut bytes).await {
                return;
            }
            let text = String::from_utf8_lossy(&bytes);
            let mut words = text.split_ascii_whitespace();
            if let Some(progress) = progress
                && words.next() == Some(PROGRESS_KEYWORD)
            {
                progress.report_progress(words.next().and_then(|word| word.parse().ok()));
                continue;
            }
            self.append_to_tail(&text);
            if window_start.elapsed() >= Duration::from_secs(1) {
                (window_start, logged_count) = (Instant::now(), 0);
            }
            if logged_count < MAX_LOGGED_LINES_PER_SECOND {
                logged_count += 1;
                let FunctionConfig { name, version, .. } = config;
                tracing::info!(function = %name, version, line = text.trim_end(), "function output");
            }
        }
    }

    pub fn get_tail(&self) -> String {
        self.tail.borrow().trim().into()
    }

    /// Forgets earlier output, so that one caller's error cannot quote another caller's request.
    pub fn clear_tail(&self) {
        self.tail.borrow_mut().clear();
    }

    /// Returns an error message that starts with `subject` and quotes the end of the output.
    pub fn describe_exit(&self, subject: &str, status: std::io::Result<ExitStatus>) -> String {
        let summary = match status.map(|status| (status, status.code())) {
            Ok((_, Some(code))) => format!("{subject} exited with code {code}"),
            Ok((status, None)) => format!("{subject} ended with {status}"),
            Err(error) => format!("{subject} ended with an unknown status ({error})"),
        };
        match self.get_tail().as_str() {
            "" => summary,
            tail => format!("{summary}: {tail}"),
        }
    }

    fn append_to_tail(&self, text: &str) {
        let mut tail = self.tail.borrow_mut();
        tail.push_str(text);
        let start = tail.ceil_char_boundary(tail.len().saturating_sub(MAX_MESSAGE_BYTES));
        tail.drain(..start);
    }
}
