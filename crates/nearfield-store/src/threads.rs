//! The store's background threads.

use std::thread::{self, JoinHandle};

use nearfield_replication::StorageError;

use crate::error::Result;

pub(crate) const NO_PANIC: &str = "no thread panics while it holds the lock";

/// Threads that are joined when this is dropped. Their owner must have told them to stop.
#[derive(Default)]
pub(crate) struct Threads(Vec<JoinHandle<()>>);

impl Threads {
    pub fn spawn(&mut self, name: &str, body: impl FnOnce() + Send + 'static) -> Result<()> {
        let thread = (thread::Builder::new().name(name.to_owned()).spawn(body))
            .map_err(|error| StorageError::Io(format!("cannot start thread {name}: {error}")))?;
        self.0.push(thread);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        for thread in self.0.drain(..) {
            let _ = thread.join();
        }
    }
}
