//! Splits a process's diagnostic output into lines and progress reports.

use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};

/// The limit on a function's own text in an error message, and on a log line.
pub(super) const MAX_MESSAGE_BYTES: usize = 2048;

/// A program reports progress with this word and an optional fraction.
const PROGRESS_KEYWORD: &str = "nearfield-progress";
/// The end of a long line waits for the next one if it may be the start of a report of this length.
const MAX_REPORT_BYTES: usize = 64;

#[derive(Debug, PartialEq)]
pub(super) enum OutputItem {
    /// At most [`MAX_MESSAGE_BYTES`] of a line.
    Text(String),
    Progress(Option<f32>),
}

pub(super) struct OutputReader<R> {
    reader: BufReader<R>,
    has_reports: bool,
    line: Vec<u8>,
    /// The last item was a report that ended with a carriage return, which a newline may follow.
    skips_newline: bool,
}

impl<R: AsyncRead + Unpin> OutputReader<R> {
    pub fn new(output: R, has_reports: bool) -> Self {
        Self {
            reader: BufReader::new(output),
            has_reports,
            line: Vec::new(),
            skips_newline: false,
        }
    }

    /// Returns `None` at the end of the output. A report precedes the unfinished line that it interrupts.
    pub async fn read_item(&mut self) -> Option<OutputItem> {
        loop {
            // Buffered output costs no I/O, so a process that prints in a loop would starve the node.
            nearfield_transport::consume_budget().await;
            let buffer = self.reader.fill_buf().await.unwrap_or_default();
            let buffer = &buffer[..buffer.len().min(MAX_MESSAGE_BYTES - self.line.len())];
            if std::mem::take(&mut self.skips_newline) && buffer.starts_with(b"\n") {
                self.reader.consume(1);
                continue;
            }
            let terminator_index = memchr::memchr2(b'\n', b'\r', buffer);
            let terminator = terminator_index.map(|index| buffer[index]);
            let length = terminator_index.map_or(buffer.len(), |index| index + 1);
            self.line.extend(&buffer[..length]);
            self.reader.consume(length);
            let is_at_end = length == 0;
            if self.has_reports
                && (terminator.is_some() || is_at_end)
                && let Some((start, fraction)) = find_report(&self.line)
            {
                self.line.truncate(start);
                self.skips_newline = terminator == Some(b'\r');
                return Some(OutputItem::Progress(fraction));
            }
            let text_length = if terminator == Some(b'\n') || is_at_end {
                self.line.len()
            } else if self.line.len() == MAX_MESSAGE_BYTES {
                MAX_MESSAGE_BYTES
                    - if self.has_reports {
                        MAX_REPORT_BYTES
                    } else {
                        0
                    }
            } else {
                continue;
            };
            let text = String::from_utf8_lossy(&self.line[..text_length]).into_owned();
            self.line.drain(..text_length);
            return (text_length > 0).then_some(OutputItem::Text(text));
        }
    }
}

/// Returns the offset and the fraction of the report in `line`. After other text, only a number may
/// follow the keyword, so that a message which quotes it is no report.
fn find_report(line: &[u8]) -> Option<(usize, Option<f32>)> {
    let start = memchr::memmem::rfind(line, PROGRESS_KEYWORD.as_bytes())?;
    let report = String::from_utf8_lossy(&line[start..]);
    let mut words = report.split_ascii_whitespace();
    let (keyword, argument) = (words.next()?, words.next());
    let fraction = argument.and_then(|word| word.parse().ok());
    if keyword != PROGRESS_KEYWORD {
        None
    } else if line[..start].trim_ascii().is_empty() {
        Some((0, fraction))
    } else {
        (argument.is_some() == fraction.is_some() && words.next().is_none())
            .then_some((start, fraction))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    /// Returns the reports and the other text of `output`, which arrives in two parts.
    async fn split_output(output: &str, split_index: usize) -> (Vec<Option<f32>>, String) {
        let (first, second) = output.as_bytes().split_at(split_index);
        let mut reader = OutputReader::new(first.chain(second), true);
        let (mut fractions, mut all_text) = (Vec::new(), String::new());
        while let Some(item) = reader.read_item().await {
            match item {
                OutputItem::Progress(fraction) => fractions.push(fraction),
                OutputItem::Text(text) => all_text += &text,
            }
        }
        (fractions, all_text)
    }

    #[test]
    fn reports_are_found_between_other_output() {
        let runtime = nearfield_transport::create_runtime().unwrap();
        let quotation = "print('nearfield-progress 0.5')\nsh: nearfield-progress not found\n";
        for (output, fractions, text) in [
            ("a\nnearfield-progress\nb", &[None][..], "a\nb"),
            (" nearfield-progress 0.5 of all\n", &[Some(0.5)], ""),
            (
                "loading...nearfield-progress 0.5\ndone\n",
                &[Some(0.5)],
                "loading...done\n",
            ),
            ("\r 5%\rnearfield-progress\n\r 9%", &[None], "\r 5%\r\r 9%"),
            (
                "nearfield-progress 0\rnearfield-progress 1\r\n",
                &[Some(0.0), Some(1.0)],
                "",
            ),
            ("nearfield-progress 1", &[Some(1.0)], ""),
            (quotation, &[], quotation),
        ] {
            for split_index in 0..output.len() {
                let actual = runtime.block_on(split_output(output, split_index));
                assert_eq!(actual, (fractions.into(), text.into()), "{output:?}");
            }
        }
        for length in MAX_MESSAGE_BYTES - 100..MAX_MESSAGE_BYTES + 10 {
            let text = ".".repeat(length);
            let actual =
                runtime.block_on(split_output(&format!("{text}nearfield-progress 0.25\n"), 0));
            assert_eq!(actual, (vec![Some(0.25)], text));
        }
    }
}
