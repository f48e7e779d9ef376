//! Names the safety rules of the lease, so that the model checker can remove one at a time.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    /// A leader confirms its quorum before each renewal.
    ConfirmQuorum,
    /// A new leader assumes that every lease was renewed at its election.
    RestartTimers,
    /// Nobody renews the lease of an incarnation that it knows to be evicting.
    RefuseEvicting,
    /// A witness renews only while its own lease is valid.
    WitnessNeedsLease,
    /// A witness reports a refusal only `FENCING_DELAY` after its last renewal.
    DelayRefusal,
    /// A dead witness counts as refusing only `FENCING_DELAY` after its death commits.
    DelayDeadWitness,
    /// Refusals come from the last acknowledged witness set.
    AskAcknowledgedWitnesses,
    /// Refusals come from every later witness set too.
    AskLaterWitnesses,
    /// A holder counts renewals only from its newest witness set.
    IgnoreFormerWitnesses,
    /// A lease counts from the heartbeat's send time.
    CountFromSendTime,
}

#[cfg(test)]
thread_local! {
    pub(crate) static REMOVED_RULE: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

impl Rule {
    #[cfg(not(test))]
    pub(crate) const fn is_enforced(self) -> bool {
        true
    }

    #[cfg(test)]
    pub(crate) fn is_enforced(self) -> bool {
        REMOVED_RULE.get() != Some(self)
    }
}
