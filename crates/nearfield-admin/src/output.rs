//! Prints a function's result.

use std::io::{self, IsTerminal, Read, Write};

/// Writes exactly the function's bytes, and a final newline only to a terminal.
pub fn write_result(content: &[u8]) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    let ending: &[u8] = if stdout.is_terminal() && !content.ends_with(b"\n") {
        b"\n"
    } else {
        b""
    };
    match io::copy(&mut content.chain(ending), &mut stdout).and_then(|_| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}
