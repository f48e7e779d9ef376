//! The thread that runs a client's callbacks, so that a slow one delays no deadline or failover.

use std::io;
use std::thread::{self, JoinHandle};

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use tokio::sync::mpsc;

use crate::executor::block_on;

/// The usual default of a C program's threads, which callbacks may rely on. Rust's is 2 MiB.
const STACK_BYTES: usize = 8 << 20;

pub struct CallbackThread {
    /// Each queued task belongs to a pending request, which bounds the queue.
    tasks: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    thread: JoinHandle<()>,
}

impl CallbackThread {
    pub fn start() -> io::Result<Self> {
        let (tasks, mut receiver) = mpsc::unbounded_channel();
        let queue = stream::poll_fn(move |context| receiver.poll_recv(context));
        let thread = thread::Builder::new()
            .name("nearfield-reply".into())
            .stack_size(STACK_BYTES)
            .spawn(|| block_on(queue.for_each_concurrent(None, |task| task)))?;
        Ok(Self { tasks, thread })
    }

    pub fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        let outcome = self.tasks.send(task);
        outcome.expect("the thread runs while the sender exists");
    }

    /// Lets the thread end after its remaining tasks, and waits for that unless one of them calls.
    pub fn finish_tasks(self) {
        drop(self.tasks);
        if self.thread.thread().id() != thread::current().id() {
            self.thread.join().expect("no task panics");
        }
    }
}
