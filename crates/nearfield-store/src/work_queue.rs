//! A queue whose consumers sleep as soon as it is empty.
//!
//! A channel's receiver first spins and yields. For sparse requests that only adds context switches.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex};

use crate::threads::NO_PANIC;

/// The items, or `None` once the producer has been dropped.
type Shared<T> = Arc<(Mutex<Option<VecDeque<T>>>, Condvar)>;

pub(crate) struct WorkQueue<T>(Shared<T>);

impl<T> WorkQueue<T> {
    pub fn new() -> Self {
        Self(Arc::new((
            Mutex::new(Some(VecDeque::new())),
            Condvar::new(),
        )))
    }

    pub fn push(&self, item: T) {
        let (items, changed) = &*self.0;
        if let Some(items) = &mut *items.lock().expect(NO_PANIC) {
            items.push_back(item);
        }
        changed.notify_one();
    }

    /// Returns a blocking iterator, which ends when the queue is dropped. Each item goes to one of them.
    pub fn create_consumer(&self) -> impl Iterator<Item = T> + use<T> {
        let shared = self.0.clone();
        std::iter::from_fn(move || {
            let (items, changed) = &*shared;
            let is_empty =
                |items: &mut Option<VecDeque<T>>| items.as_ref().is_some_and(VecDeque::is_empty);
            let items = changed.wait_while(items.lock().expect(NO_PANIC), is_empty);
            items.expect(NO_PANIC).as_mut()?.pop_front()
        })
    }
}

impl<T> Drop for WorkQueue<T> {
    fn drop(&mut self) {
        let (items, changed) = &*self.0;
        *items.lock().expect(NO_PANIC) = None;
        changed.notify_all();
    }
}
