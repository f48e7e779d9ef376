//! Names the safety rules of leases and maps, so that tests can remove one at a time.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "simulation", derive(strum::VariantArray))]
pub enum Rule {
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
    /// A holder needs more than half of its witnesses.
    RenewByMajority,
    /// The kill timer stays armed until every run has ended, also after the node has killed its workers.
    KillUntilRunsEnd,
    /// It also stays armed for a claim, until the node has seen that its lease is ending.
    KillUntilClaimsStop,
    /// A lease counts from the heartbeat's send time.
    CountFromSendTime,
    /// Controllers and nodes use only a map that descends from the nodes' stored maps.
    CheckMapLineage,
    /// A shard with a missing disk recovers from restarted nodes only if they can exclude a gap.
    ProveTwoDisks,
    /// No recovery omits a voter that has not reported to this controller process.
    AwaitUnheardVoters,
    /// A seal stays while one of its receivers has not reported to this controller process.
    KeepSealOfUnheardReceivers,
    /// A controller discards the nodes' reports when a link to another controller opens.
    DiscardReportsOnReconnection,
    /// A recovery that omits a voter opens only once half of the members have synced its seal.
    StoreSealOnHalf,
    /// Such a recovery also waits until the former members have synced each join and removal.
    AwaitFormerMembers,
    /// Of two former members, both must have synced the change.
    AwaitBothFormerMembers,
    /// A majority that includes a restarted node confirms a map only together with one more node.
    ConfirmBeyondStaleDisk,
    /// A shard that lacks two disks does not count a node with an empty or older one as returned.
    AwaitReplacedDisks,
    /// A node assumes that the age counter advances while it hears nothing.
    ExtrapolateAge,
    /// A new leader resumes the age counter from the highest value that a node reports.
    ResumeAgeFromNodes,
    /// The counter commits a reading only once half of the members have synced it.
    StoreAgeOnHalf,
    /// A new leader commits a reported reading only once half of the members have synced it again.
    DoubtResumedAge,
    /// A new leader ignores the values of epochs other than its map's.
    IgnoreOtherAgeEpochs,
    /// The map version that lengthens a retention deletes what has expired by then.
    LengtheningDeletesExpired,
    /// That version also begins an epoch of the age counter.
    LengtheningEndsAgeEpoch,
    /// A node whose map a recovery has left out does not register.
    RefuseForks,
    /// A restored deletion ends at the first map version that did not precede its original.
    EndDeletionsAtFork,
    /// No map version gets the number of a lost one under which a reporting disk has outcomes.
    CheckOutcomePosition,
}

#[cfg(any(test, feature = "simulation"))]
thread_local! {
    /// The rule that this thread's state machines do not enforce.
    pub static REMOVED_RULE: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

impl Rule {
    #[cfg(not(any(test, feature = "simulation")))]
    pub(crate) const fn is_enforced(self) -> bool {
        true
    }

    #[cfg(any(test, feature = "simulation"))]
    pub(crate) fn is_enforced(self) -> bool {
        REMOVED_RULE.get() != Some(self)
    }
}
