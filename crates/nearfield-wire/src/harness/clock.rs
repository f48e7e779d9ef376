//! Advances virtual time.

use std::time::Duration;

use crate::Time;

/// A set of nodes whose time passes only when a test asks.
pub trait VirtualClock: Sized {
    fn get_time(&self) -> Time;

    /// Runs the nodes at the next instant that concerns them, or at `limit` if that is earlier.
    fn run_step(&mut self, limit: Time);

    /// Describes the nodes for the message of a timeout.
    fn describe_state(&self) -> String {
        String::new()
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.get_time() + duration;
        self.run_until(duration, |nodes| nodes.get_time() >= end);
    }

    /// Returns the time that `condition` took to become true, and panics after `timeout`.
    #[track_caller]
    fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start = self.get_time();
        while !condition(self) {
            assert!(
                self.get_time() < start + timeout,
                "the condition is still false after {timeout:?} {}",
                self.describe_state()
            );
            self.run_step(start + timeout);
        }
        self.get_time() - start
    }
}
