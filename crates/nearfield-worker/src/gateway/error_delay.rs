//! Lets a parent that fails at a callee's first error settle its other calls.
//!
//! A saved error overtakes large results in every run, so such a parent always ends with open calls.
//! Its next run on this node gets the error after the other replies. The rules for saving its own
//! error stay the same.

use std::cell::Cell;
use std::collections::HashSet;
use std::hash::BuildHasher;
use std::rc::Weak;
use std::time::{Duration, Instant};

use nearfield_wire::{Failure, Identity};
use tokio::sync::watch;

use crate::gateway::parent::{ChildCall, ParentRun, is_repeatable};

/// A delay ends after this fraction of the call's timeout.
const TIMEOUT_DIVISOR: u32 = 4;
/// A function has this long after its last reply to make another call, as a thread pool does.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Forgetting a request only costs it another run.
const MAX_ENTRY_COUNT: usize = 200_000;

/// The requests whose latest run on this node got a callee's error and left other calls open.
#[derive(Default)]
pub(crate) struct InterruptedRequests {
    identity_hashes: HashSet<u64>,
}

impl InterruptedRequests {
    pub fn insert(&mut self, identity: &Identity) {
        if self.identity_hashes.len() >= MAX_ENTRY_COUNT {
            self.identity_hashes.clear();
        }
        self.identity_hashes.insert(self.compute_hash(identity));
    }

    pub fn remove(&mut self, identity: &Identity) -> bool {
        !self.identity_hashes.is_empty()
            && self.identity_hashes.remove(&self.compute_hash(identity))
    }

    fn compute_hash(&self, identity: &Identity) -> u64 {
        self.identity_hashes.hasher().hash_one(identity)
    }
}

/// The delayed errors of one run.
#[derive(Default)]
pub(crate) struct ErrorDelay {
    /// It never advances, so all delays of the run together take no longer than the first may.
    deadline: Cell<Option<Instant>>,
    /// Each delayed error has a receiver. All are sent together, since the first may end the run.
    releases: watch::Sender<()>,
}

/// Returns a future that completes when the function may get `failure`, unless it may do so now.
pub(crate) fn delay_error(
    call: &ChildCall,
    failure: &Failure,
) -> Option<impl Future<Output = ()> + use<>> {
    let parent = call.get_parent()?;
    let delay = parent.error_delay.get()?;
    let deadline = call.started_at + call.timeout / TIMEOUT_DIVISOR;
    let deadline = deadline.min(delay.deadline.get().unwrap_or(deadline));
    if !is_repeatable(failure) || deadline <= Instant::now() {
        return None;
    }
    parent.calls.abandon_call(&call.id);
    if !parent.calls.has_awaited_call() && delay.releases.receiver_count() == 0 {
        return None;
    }
    delay.deadline.set(Some(deadline));
    // The client's own timer may end the run during the delay.
    parent.calls.has_callee_error.set(true);
    let (parent, sender) = (Weak::clone(&call.parent), delay.releases.clone());
    let mut receiver = sender.subscribe();
    Some(async move {
        tokio::select! {
            biased;
            _ = receiver.changed() => {}
            () = wait_for_other_calls(parent, deadline) => sender.send_replace(()),
        }
    })
}

/// Returns at `deadline`, or once `parent` has made and awaited no call for `POLL_INTERVAL`.
async fn wait_for_other_calls(parent: Weak<ParentRun>, deadline: Instant) {
    let mut previous_count = None;
    while Instant::now() < deadline {
        let idle_call_count = parent.upgrade().map_or(Some(0), |parent| {
            (!parent.calls.has_awaited_call()).then(|| parent.calls.call_count.get())
        });
        if idle_call_count.is_some() && idle_call_count == previous_count {
            return;
        }
        previous_count = idle_call_count;
        tokio::time::sleep_until(deadline.min(Instant::now() + POLL_INTERVAL).into()).await;
    }
}
