//! Runs a future on the current thread.
//!
//! A callback may make a blocking call, so this nests, which tokio's and futures' executors refuse.

use std::pin::pin;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::task::{Context, Poll, Wake};

struct ChannelWaker(SyncSender<()>);

impl Wake for ChannelWaker {
    fn wake(self: Arc<Self>) {
        // It fails only if a wakeup is pending or the future has completed.
        let _ = self.0.try_send(());
    }
}

pub fn block_on<F: Future>(future: F) -> F::Output {
    let (sender, wakeups) = sync_channel(1);
    let waker = Arc::new(ChannelWaker(sender)).into();
    let mut future = pin!(future);
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
            return output;
        }
        wakeups.recv().expect("`waker` holds the sender");
    }
}
