//! Removes one safety rule at a time, and requires the directed test of that rule to fail.

/// Defines a test `$name` that runs `$test` without `$rule`, and expects a panic with `$message`.
macro_rules! expect_detection {
    ($($name:ident: $owner:ident::$rule:ident, $test:path, $message:literal;)*) => {$(
        #[test]
        #[should_panic(expected = $message)]
        fn $name() {
            $owner::REMOVED_RULE.set(Some($owner::Rule::$rule));
            $test();
        }
    )*};
}

expect_detection! {
    without_deleted_store_keeps_attempts: nearfield_replication::DeletedStoreKeepsAttempts,
        crate::deletion::late_store_of_a_deleted_result_keeps_the_attempts_made_since,
        "right: NotFound";
    without_ended_store_keeps_attempts: nearfield_replication::EndedStoreKeepsAttempts,
        crate::deletion::late_store_of_an_expired_result_keeps_the_attempts_made_since,
        "attempt: 1";
    without_expired_error_keeps_attempts: nearfield_replication::ExpiredErrorKeepsAttempts,
        crate::expiring_errors::errors_expire_and_no_identity_crashes_three_times,
        "can crash a third time";
    without_expired_error_supersedes_failures: nearfield_replication::ExpiredErrorSupersedesFailures,
        crate::expiring_errors::attempts_that_a_reset_has_cleared_do_not_return_when_a_later_error_expires,
        "Exhausted";
    without_extrapolate_age: nearfield_membership::ExtrapolateAge,
        crate::ages::executor_without_the_controller_does_not_backdate_its_result,
        "expired early";
    without_resume_age_from_nodes: nearfield_membership::ResumeAgeFromNodes,
        crate::ages::old_disks_of_the_controller_and_a_replica_revive_no_result,
        "has returned";
    without_store_age_on_half: nearfield_membership::StoreAgeOnHalf,
        crate::ages::old_controller_disk_revives_no_result_after_an_outage_of_most_nodes,
        "has returned";
    without_doubt_resumed_age: nearfield_membership::DoubtResumedAge,
        crate::ages::first_value_of_a_restarted_controller_revives_no_result,
        "has returned";
    without_ignore_other_age_epochs: nearfield_membership::IgnoreOtherAgeEpochs,
        crate::ages::node_that_returns_with_a_higher_counter_ends_no_result_early,
        "expired early";
    without_lengthening_deletes_expired: nearfield_membership::LengtheningDeletesExpired,
        crate::retention::longer_retention_revives_no_result_if_errors_had_the_longer_one,
        "outcome";
    without_lengthening_ends_age_epoch: nearfield_membership::LengtheningEndsAgeEpoch,
        crate::ages::replica_that_has_missed_a_longer_retention_ignores_a_later_counter,
        "expired early";
    without_update_lagging_peers: nearfield_replication::UpdateLaggingPeers,
        crate::ages::replica_without_the_controller_learns_of_an_expiry_from_its_peers,
        "Unavailable";
    without_rerun_outlives_deletion: nearfield_replication::RerunOutlivesDeletion,
        crate::deletion::rerun_on_a_node_that_has_missed_the_deletion_is_kept,
        "ended with NotFound";
    without_damaged_shard_abstains: nearfield_replication::DamagedShardAbstains,
        crate::bulk_copies::a_damaged_shard_does_not_vouch_for_absence,
        "after it was saved";
    without_reset_clears_once: nearfield_replication::ResetClearsOnce,
        crate::worker_failures::reset_whose_acknowledgements_are_lost_clears_only_once,
        "attempt: 1";
    without_refuse_late_gap_reports: nearfield_replication::RefuseLateGapReports,
        crate::lagging_maps::survivor_cannot_be_bypassed_once_it_has_excluded_a_gap,
        "after it was saved";
    without_grant_needs_voters: nearfield_replication::GrantNeedsVoters,
        crate::lagging_maps::grant_of_a_sealed_survivor_does_not_allow_a_reply,
        "after it was saved";
    without_require_observers_map: nearfield_replication::RequireObserversMap,
        crate::lagging_maps::coordinator_that_has_missed_a_join_cannot_bypass_through_former_observers,
        "after it was saved";
    without_reassert_claims: nearfield_replication::ReassertClaims,
        crate::replica_loss::live_executor_reasserts_a_claim_that_the_survivor_missed,
        "is alive";
    without_distrust_unseen_observers: nearfield_replication::DistrustUnseenObservers,
        crate::unseen_observers::survivor_that_has_missed_a_set_of_observers_waits,
        "after it was saved";
    without_outcome_ends_transient_error: nearfield_replication::OutcomeEndsTransientError,
        crate::worker_failures::saved_result_ends_a_transient_error_that_one_replica_still_repeats,
        "Released";
    without_await_unheard_voters: nearfield_membership::AwaitUnheardVoters,
        crate::stale_controllers::stale_controller_waits_for_the_replicas_that_it_has_not_heard_from,
        "after it was saved";
    without_discard_reports_on_reconnection: nearfield_membership::DiscardReportsOnReconnection,
        crate::stale_controllers::lagging_controller_hears_from_the_replicas_again_after_its_peers_restart,
        "after it was saved";
    without_await_replaced_disks: nearfield_membership::AwaitReplacedDisks,
        crate::replaced_disks::two_empty_or_old_disks_wait_for_the_previous_ones,
        "after it was saved";
    without_await_replaced_missing_disks: nearfield_membership::AwaitReplacedDisks,
        crate::replaced_disks::two_missing_nodes_that_return_with_empty_disks_do_not_end_a_doubt,
        "after it was saved";
    without_store_seal_on_half: nearfield_membership::StoreSealOnHalf,
        crate::stale_controllers::minority_of_nodes_does_not_continue_from_a_survivor,
        "after it was saved";
    without_await_former_members: nearfield_membership::AwaitFormerMembers,
        crate::stale_controllers::join_does_not_let_a_minority_continue_from_a_survivor,
        "after it was saved";
    without_await_both_former_members: nearfield_membership::AwaitBothFormerMembers,
        crate::stale_controllers::join_does_not_let_one_of_two_nodes_continue,
        "after it was saved";
    without_confirm_beyond_stale_disk: nearfield_membership::ConfirmBeyondStaleDisk,
        crate::stale_controllers::two_of_three_nodes_do_not_confirm_a_map_after_a_restart,
        "after it was saved";
}
