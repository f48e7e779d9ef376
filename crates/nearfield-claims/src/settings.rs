//! The trade-offs that a deployment may choose.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// Syncs the grants of short functions before they run, as for long ones. No power loss then
    /// erases an attempt. It is off because it adds a sync and three messages to every new request;
    /// turn it on if short functions must never exceed two attempts. See `journal/claims.md`.
    pub sync_grants_first: bool,
    /// How long a short execution's claim and store wait for two replicas before they ask the third.
    /// Zero asks all three at once.
    pub hedge_delay: Duration,
}
