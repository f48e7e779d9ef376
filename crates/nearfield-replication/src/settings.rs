//! The trade-offs that a deployment may choose.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// How long a short execution's claim and store wait for two replicas before they ask the third.
    /// Zero asks all three at once.
    pub hedge_delay: Duration,
}
