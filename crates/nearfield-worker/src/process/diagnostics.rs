//! Copies a process's diagnostic output to the node's log, and keeps its end for error messages.

use std::cell::{OnceCell, RefCell};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nearfield_membership::function::FunctionConfig;
use sha2::{Digest, Sha256};
use tokio::io::AsyncRead;

use super::output_reader::{MAX_MESSAGE_BYTES, OutputItem, OutputReader};
use crate::context::FunctionContext;
use crate::run::Run;

const MAX_LOGGED_LINES_PER_WINDOW: u64 = 200;
const LOG_WINDOW: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Diagnostics {
    tail: RefCell<String>,
    requests: RefCell<RequestLabel>,
}

/// Names the process's latest requests in its log lines. Most requests log none and need no digest.
#[derive(Default)]
struct RequestLabel {
    params: Vec<Bytes>,
    digests: OnceCell<Option<String>>,
    /// The output may be that of any number of requests.
    is_multiplexed: bool,
}

impl RequestLabel {
    fn format_digests(&self) -> Option<&str> {
        let format_digest = |params| hex::encode(Sha256::digest(params));
        let digests = self.digests.get_or_init(|| {
            let digests = Vec::from_iter(self.params.iter().map(format_digest));
            (!digests.is_empty()).then(|| digests.join(","))
        });
        digests.as_deref()
    }
}

impl Diagnostics {
    /// Reads `output` to its end. With `program_run`, progress lines go there instead of to the log.
    pub async fn read_output(
        &self,
        output: impl AsyncRead + Unpin,
        function: &FunctionContext,
        program_run: Option<&Run>,
    ) {
        let FunctionConfig { name, version, .. } = &function.config;
        let mut reader = OutputReader::new(output, program_run.is_some());
        let (mut window_start, mut line_count) = (Instant::now(), 0);
        loop {
            let item = reader.read_item().await;
            if item.is_none() || window_start.elapsed() >= LOG_WINDOW {
                if line_count > MAX_LOGGED_LINES_PER_WINDOW {
                    let dropped_count = line_count - MAX_LOGGED_LINES_PER_WINDOW;
                    tracing::warn!(function = %name, version, dropped_count, "dropped function output");
                }
                (window_start, line_count) = (Instant::now(), 0);
            }
            let text = match item {
                None => return,
                Some(OutputItem::Text(text)) => text,
                Some(OutputItem::Progress(fraction)) => {
                    program_run.inspect(|run| run.report_progress(fraction));
                    continue;
                }
            };
            self.append_to_tail(&text);
            line_count += 1;
            if line_count > MAX_LOGGED_LINES_PER_WINDOW {
                function.update_counters(|counters| counters.dropped_log_lines += 1);
                continue;
            }
            let requests = self.requests.borrow();
            let (params_sha256, line) = (requests.format_digests(), text.trim_end());
            tracing::info!(function = %name, version, params_sha256, line, "function output");
        }
    }

    /// Attributes further output to `runs`. It forgets earlier output, so that one caller's error
    /// cannot quote an earlier caller's request.
    pub fn set_requests<'a>(&self, runs: impl IntoIterator<Item = &'a Run>) {
        self.tail.borrow_mut().clear();
        let mut requests = self.requests.borrow_mut();
        requests.digests.take();
        requests.params.clear();
        (requests.params).extend(runs.into_iter().map(|run| run.params.clone()));
    }

    pub fn set_multiplexed(&self) {
        self.requests.borrow_mut().is_multiplexed = true;
    }

    /// Returns the end of the output. It is withheld if it may have several callers.
    pub fn get_tail(&self) -> String {
        let requests = self.requests.borrow();
        match requests.params.len() {
            0 | 1 if !requests.is_multiplexed => self.tail.borrow().trim().into(),
            _ => String::new(),
        }
    }

    /// Returns an error message that starts with `subject` and quotes the end of the output.
    pub fn describe_exit(&self, subject: &str, status: std::io::Result<ExitStatus>) -> String {
        self.append_tail(match status.map(|status| status.code()) {
            Ok(Some(code)) => format!("{subject} exited with code {code}"),
            Ok(None) => format!("{subject} died"),
            Err(error) => format!("{subject} ended with an unknown status ({error})"),
        })
    }

    pub fn append_tail(&self, summary: String) -> String {
        match self.get_tail().as_str() {
            "" => summary,
            tail => match split_traceback(tail) {
                Some((traceback, exception)) => format!("{summary}: {exception}\n{traceback}"),
                None => format!("{summary}: {tail}"),
            },
        }
    }

    fn append_to_tail(&self, text: &str) {
        let mut tail = self.tail.borrow_mut();
        tail.push_str(text);
        let start = tail.ceil_char_boundary(tail.len().saturating_sub(MAX_MESSAGE_BYTES));
        tail.drain(..start);
    }
}

/// Splits output after the last frame of a Python traceback. The exception follows it, and would
/// otherwise be the part of a message that a log or a table cuts off.
fn split_traceback(output: &str) -> Option<(&str, &str)> {
    let last_frame = output.rfind("  File \"")?;
    let mut line_ends = (output[last_frame..].match_indices('\n')).map(|(end, _)| last_frame + end);
    let end = line_ends.find(|end| !output[end + 1..].starts_with(' '))?;
    Some((&output[..end], &output[end + 1..]))
}
