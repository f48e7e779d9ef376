//! Limits the last attempts of a multiplexed function, each of which needs a process to itself.
//!
//! One crash may leave hundreds. The others stay in the phase `Queued`, without a claim and outside the
//! scheduler's queue, so that they delay no first attempt. See `journal/multiplexed-workers.md`.

use std::collections::{BTreeMap, VecDeque};

use nearfield_wire::Key;

/// For each function on each node. It bounds the driver's additional processes.
const MAX_ADMITTED_RERUNS: usize = 8;

#[derive(Debug, Default)]
struct FunctionReruns {
    admitted: Vec<Key>,
    waiting: VecDeque<Key>,
}

/// By function index.
#[derive(Debug, Default)]
pub(crate) struct IsolatedReruns(BTreeMap<usize, FunctionReruns>);

impl IsolatedReruns {
    /// Returns whether `key` may proceed to its run now.
    pub fn admit_rerun(&mut self, index: usize, key: Key) -> bool {
        let FunctionReruns { admitted, waiting } = self.0.entry(index).or_default();
        if waiting.is_empty() && admitted.len() < MAX_ADMITTED_RERUNS && !admitted.contains(&key) {
            admitted.push(key);
        }
        admitted.contains(&key)
    }

    pub fn add_waiting_rerun(&mut self, index: usize, key: Key) {
        self.0.entry(index).or_default().waiting.push_back(key);
    }

    /// Returns whether `key` was waiting.
    pub fn remove_waiting_rerun(&mut self, index: usize, key: Key) -> bool {
        self.0.get_mut(&index).is_some_and(|reruns| {
            let position = reruns.waiting.iter().position(|other| *other == key);
            position
                .and_then(|position| reruns.waiting.remove(position))
                .is_some()
        })
    }

    /// Forgets the admitted reruns that no longer need a process, and admits a waiting one.
    pub fn pop_admitted_rerun(&mut self, needs_process: impl Fn(Key) -> bool) -> Option<Key> {
        if self.0.is_empty() {
            return None;
        }
        self.0.retain(|_, FunctionReruns { admitted, waiting }| {
            admitted.retain(|key| needs_process(*key));
            !admitted.is_empty() || !waiting.is_empty()
        });
        self.0.values_mut().find_map(|reruns| {
            let has_space = reruns.admitted.len() < MAX_ADMITTED_RERUNS;
            let key = reruns.waiting.pop_front_if(|_| has_space)?;
            reruns.admitted.push(key);
            Some(key)
        })
    }
}
