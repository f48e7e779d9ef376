//! Names for the protocol's safety rules, so that tests can remove one at a time.
//!
//! Outside this crate's unit tests and the simulator, every rule is a compile-time `true`.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "simulation", derive(strum::VariantArray))]
pub enum Rule {
    /// Each round has a ballot that no other round has.
    FreshBallots,
    /// A replica refuses claims, prepares and stores below its promise.
    RefuseBelowPromise,
    /// A release ends only grants up to its ballot.
    SequencedReleases,
    /// A blocked coordinator asks the holder whether it still holds its claim.
    QueryHolder,
    /// Another live holder's grant refuses a prepare.
    GrantRefusesPrepare,
    /// A replica grants only attempts above those of its dead holders.
    NumberedAttempts,
    /// An attempt counts as used only if no quorum can still grant it.
    QuorumCountsAttempts,
    /// All votes of a quorum come from one configuration.
    SingleConfiguration,
    /// A sealed replica votes only together with members of the next configuration.
    SealRestrictsQuorum,
    /// A receiver merges the sources' grants and attempts.
    MergeGrants,
    /// A receiver merges the sources' promises.
    MergePromises,
    /// Of two outcomes, a replica keeps the one with the higher ballot.
    KeepHighestOutcome,
    /// A reader ignores a copy whose replica has promised a higher ballot.
    ReadChecksPromise,
    /// Only a withdrawal, and no other release, takes back the promise of a grant.
    ReleaseKeepsPromise,
    /// An outcome is reported only after the third replica knows of it, or its gap is recorded.
    AwaitThirdReplica,
    /// After a survivor recovery, an unfinished claim makes its identity unavailable.
    DoubtUnfinishedClaims,
    /// Live executors restore their grants in a recovery without a quorum.
    ReassertClaims,
    /// A tracked claim runs only after the third replica knows of it, or its gap is recorded.
    AwaitThirdGrant,
    /// A short function does not rerun while missing disks may record an earlier attempt.
    DoubtShortReruns,
    /// The crash of a worker while disks were missing counts together with an attempt on those disks.
    CountUnknownAttempts,
    /// Crashed attempts do not expire while a job of their request is pending.
    PendingJobKeepsAttempts,
    /// A crashed attempt does not expire before the deadline of the calls for which it ran.
    WaitingCallKeepsAttempts,
    /// Dead holders' first attempts in different configurations count separately.
    CountAttemptsPerConfiguration,
    /// A replica syncs a grant before it acknowledges or names it.
    SyncGrants,
    /// An executor that has sent a store does not clear the doubt when it reasserts its claim.
    StoreKeepsDoubt,
    /// An executor's own prepare passes the doubt, since no other outcome can be saved.
    HolderPassesDoubt,
    /// A returned disk may be stale, so it does not excuse a survivor from excluding a gap.
    DistrustReturnedDisk,
    /// Bypassing an evicted replica needs a gap report too, until the map lists it as incomplete.
    ReportEvictedReplica,
    /// Observers keep gap reports on their disks.
    SyncGapReports,
    /// The tombstone of a worker's crash counts as a used attempt.
    CountWorkerCrashes,
    /// One replica answers for a result only if a coordinator has committed it.
    ReadOnlyCommitted,
    /// Only the refusal of a claim can exhaust an identity.
    OnlyClaimsCountAttempts,
    /// A tombstone that is stored again takes over the attempts of the grants that it discards.
    TombstoneKeepsAttempts,
    /// The prepare of a holder whose worker has crashed does not pass the doubt.
    TombstoneKeepsDoubt,
    /// A holder's prepare is not refused for the grant of an earlier holder whose worker has crashed.
    HolderPassesLowerGrants,
    /// An outcome counts as later than every deletion that its grantors had applied.
    RerunOutlivesDeletion,
    /// The retry of a reset leaves the attempts and errors that follow its own tombstone.
    ResetClearsOnce,
    /// Observers record no gap of a shard without a quorum, or under a map from before its recovery.
    RefuseLateGapReports,
    /// A grant informs a replica only if its vote could be part of a quorum.
    GrantNeedsVoters,
    /// A coordinator whose map predates a voter's observers bypasses no replica.
    RequireObserversMap,
    /// A replica that has missed a whole set of observers can exclude no gap.
    DistrustUnseenObservers,
    /// Without a returned disk, one restarted observer does not count, since its disk may be stale.
    DiscountRestartedObserver,
    /// A replica repeats a transient error only while it has no outcome.
    OutcomeEndsTransientError,
    /// A coordinator stores a tombstone, not a deleted outcome, over a dead holder's grant.
    DeletedStoreKeepsAttempts,
    /// A replica keeps its count of attempts when it is sent an outcome whose lifetime has ended.
    EndedStoreKeepsAttempts,
    /// An error that expires leaves a tombstone with the attempts that crashed before it.
    ExpiredErrorKeepsAttempts,
    /// An error that expires leaves a tombstone that supersedes the failures before it.
    ExpiredErrorSupersedesFailures,
    /// The grant of a holder that has left after a drain is no attempt.
    LeaveReleasesGrants,
    /// A node sends the age counter to a peer that still has an expired outcome.
    UpdateLaggingPeers,
    /// The completion or the cancel of a job ends only the generation that it has read.
    EndOnlyNamedGeneration,
    /// A submit that joins a pending job gives it a new generation.
    SubmitRenewsGeneration,
    /// A submit replaces an ended record only if it names that record's generation.
    SubmitNamesEndedGeneration,
    /// A submit joins a job that a cancel has locked only if it names that lock.
    CancelLocksJob,
    /// A read of a job that finds only a promise stores an ended record over it.
    ReadSettlesPromise,
    /// A run that only a submitted job needs starts only if a read after the grant finds it pending.
    ReadJobAfterGrant,
    /// A replica ends a pending job once the outcome that it has had beside it is removed.
    RemovedOutcomeEndsJob,
    /// An outcome that a quorum had removed before a job's latest submit does not end that job.
    SubmitFollowsRemovals,
    /// A record counts as saved only if two replicas agree on the job whose outcome they have retained.
    QuorumRetainsOutcome,
    /// A generation that has ended on a replica stays ended when its pending record is stored again.
    EndOutlastsRewrite,
    /// A cursor passes a peer's import only if this disk has what the import's origin had.
    CheckImports,
    /// An import counts as a copy of its origin only while that has deleted none of those outcomes.
    OriginHasRetained,
    /// A scan sets no cursor for a shard that its source has damaged or deleted meanwhile.
    ScanNeedsIntactSource,
    /// A cursor does not pass an outcome that the peer has lost to damage.
    CursorStopsAtDamage,
    /// A damaged shard is intact again only after a scan of a peer whose cursor is past the loss.
    RefetchFromInformedPeer,
    /// A replica votes in a damaged shard only with a committed result.
    DamagedShardAbstains,
}

#[cfg(any(test, feature = "simulation"))]
thread_local! {
    /// The rule that this thread's state machines do not enforce.
    pub static REMOVED_RULE: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

impl Rule {
    #[cfg(not(any(test, feature = "simulation")))]
    pub const fn is_enforced(self) -> bool {
        true
    }

    #[cfg(any(test, feature = "simulation"))]
    pub fn is_enforced(self) -> bool {
        REMOVED_RULE.get() != Some(self)
    }
}
