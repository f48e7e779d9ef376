//! Keeps the last attempts of different identities apart in time.
//!
//! A crash costs every execution on the node one attempt. If the request that caused it then ran
//! again beside the others, its second crash would exhaust them all. So short reruns start one at a
//! time, and long ones after them. See `journal/rerun-order.md`. After a node's crash, a job for which
//! no caller waits also waits until the others have ended.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_membership::function::FunctionClass;
use nearfield_wire::{Key, Time};

/// A long rerun waits this long, and a short one at most this long.
const RERUN_DELAY: Duration = Duration::from_millis(300);

#[derive(Debug)]
struct DeferredRerun {
    key: Key,
    class: FunctionClass,
    deadline: Time,
}

#[derive(Debug, Default)]
pub(crate) struct RerunGate {
    /// The short rerun that the others wait for.
    active_key: Option<Key>,
    /// In deadline order.
    deferred: Vec<DeferredRerun>,
    /// The unfinished long jobs that have reached their last attempt here.
    long_keys: Vec<Key>,
    /// The long rerun that this node has last offered to take, and until when it expects it.
    offer: Option<(Key, Time)>,
    /// The jobs whose last attempts have been granted here. Some may have ended.
    granted_keys: Vec<Key>,
    /// The unfinished jobs whose workers have crashed here.
    worker_crash_keys: BTreeSet<Key>,
}

impl RerunGate {
    /// Returns whether `key` may run now. Otherwise [`Self::pop_due_rerun`] returns it later.
    pub fn admit_rerun(&mut self, now: Time, key: Key, class: FunctionClass) -> bool {
        let may_run = class == FunctionClass::Short && *self.active_key.get_or_insert(key) == key;
        if !may_run {
            self.defer_rerun(now, key, class);
        }
        may_run
    }

    /// [`Self::pop_due_rerun`] returns `key` after the whole delay.
    pub fn postpone_rerun(&mut self, now: Time, key: Key) {
        self.active_key.take_if(|active_key| *active_key == key);
        self.defer_rerun(now, key, FunctionClass::Long);
    }

    fn defer_rerun(&mut self, now: Time, key: Key, class: FunctionClass) {
        self.deferred.push(DeferredRerun {
            key,
            class,
            deadline: now + RERUN_DELAY,
        });
    }

    /// Records the grant of a last attempt, and forgets those that `is_granted` rejects.
    pub fn add_grant(&mut self, key: Key, is_granted: impl Fn(Key) -> bool) {
        self.granted_keys.retain(|other| is_granted(*other));
        self.granted_keys.push(key);
    }

    pub fn iter_grants(&self) -> impl Iterator<Item = Key> {
        self.granted_keys.iter().copied()
    }

    pub fn record_worker_crash(&mut self, key: Key) {
        self.worker_crash_keys.insert(key);
    }

    pub fn has_worker_crash(&self, key: Key) -> bool {
        self.worker_crash_keys.contains(&key)
    }

    pub fn pop_due_rerun(&mut self, now: Time) -> Option<Key> {
        let index = self.deferred.iter().position(|rerun| {
            rerun.deadline <= now
                || (rerun.class == FunctionClass::Short && self.active_key.is_none())
        })?;
        let rerun = self.deferred.remove(index);
        if rerun.class == FunctionClass::Short {
            self.active_key = Some(rerun.key);
        }
        Some(rerun.key)
    }

    pub fn remove_rerun(&mut self, key: Key) {
        self.deferred.retain(|rerun| rerun.key != key);
    }

    pub fn handle_job_finished(&mut self, key: Key) {
        self.active_key.take_if(|active_key| *active_key == key);
        self.long_keys.retain(|long_key| *long_key != key);
        self.worker_crash_keys.remove(&key);
    }

    pub fn add_long_rerun(&mut self, key: Key) {
        self.long_keys.push(key);
    }

    pub fn iter_long_reruns(&self) -> impl Iterator<Item = Key> {
        self.long_keys.iter().copied()
    }

    pub fn record_offer(&mut self, now: Time, key: Key) {
        self.offer = Some((key, now + RERUN_DELAY));
    }

    pub fn find_offered_key(&self, now: Time) -> Option<Key> {
        self.offer
            .and_then(|(key, expires_at)| (now < expires_at).then_some(key))
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.deferred.first().map(|rerun| rerun.deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_reruns_start_one_at_a_time_and_no_rerun_waits_past_the_delay() {
        let mut gate = RerunGate::default();
        let [long, first, second, third] = [0, 1, 2, 3].map(|byte| Key([byte; 32]));
        assert!(!gate.admit_rerun(Time::ZERO, long, FunctionClass::Long));
        let admitted = [first, second, third]
            .map(|key| gate.admit_rerun(Time::ZERO, key, FunctionClass::Short));
        assert_eq!(admitted, [true, false, false]);

        gate.handle_job_finished(first);
        assert_eq!(
            [(); 2].map(|()| gate.pop_due_rerun(Time::ZERO)),
            [Some(second), None]
        );
        let deadline = gate.poll_timeout().unwrap();
        assert_eq!(deadline, Time::ZERO + RERUN_DELAY);
        assert_eq!(
            [(); 3].map(|()| gate.pop_due_rerun(deadline)),
            [Some(long), Some(third), None]
        );
    }
}
