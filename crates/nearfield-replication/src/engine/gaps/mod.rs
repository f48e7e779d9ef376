//! Evidence that a replica may have missed an outcome that was reported as saved.
//!
//! The last replica of a shard cannot tell the death of the other two from a partition behind which
//! they kept serving. So a coordinator bypasses a replica only after a quorum of that replica's
//! observers has recorded the gap, and a survivor asks an intersecting quorum.
//!
//! The coordinator owns the [`Permits`], the acceptor the [`Reports`], and repair the [`Polls`].

mod permits;
mod polls;
mod reports;
mod survivor;
#[cfg(test)]
mod upgrade_model;

pub(super) use permits::Permits;
pub(super) use polls::Polls;
pub(super) use reports::Reports;
pub(super) use survivor::SurvivorCheck;
