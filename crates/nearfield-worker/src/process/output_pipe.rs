//! Tells a reaper whether any process can still add to a program's result.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::unistd::dup2_stdout;

/// A read end of the program's stdout, from which the reaper never reads.
pub(super) struct OutputPipe(File);

pub(super) enum PipeState {
    /// No writer is left.
    Closed,
    /// A writer may be waiting for the node to read.
    Unread,
    Empty,
}

impl OutputPipe {
    /// Gives up this process's stdout, which must be a pipe.
    pub fn take_stdout() -> io::Result<Self> {
        let reader = File::open("/proc/self/fd/1")?;
        dup2_stdout(io::stderr())?;
        Ok(Self(reader))
    }

    pub fn get_state(&self) -> nix::Result<PipeState> {
        let mut sources = [PollFd::new(self.as_fd(), PollFlags::POLLIN)];
        poll(&mut sources, PollTimeout::ZERO)?;
        Ok(match sources[0].revents() {
            Some(events) if events.contains(PollFlags::POLLHUP) => PipeState::Closed,
            Some(events) if events.contains(PollFlags::POLLIN) => PipeState::Unread,
            _ => PipeState::Empty,
        })
    }
}

impl AsFd for OutputPipe {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
