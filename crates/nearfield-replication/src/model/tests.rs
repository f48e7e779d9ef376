//! The scenarios that are searched, and the rules whose removal each of them detects.

use nearfield_membership::Recovery;

use super::maps::{Decision, FIRST_COORDINATOR};
use super::scenarios::{Budget, Prefix, Scenario, Step};
use crate::operation::OperationKind;
use crate::rule::Rule;

const FIRST: usize = FIRST_COORDINATOR;
const SECOND: usize = FIRST + 1;
const CLAIM: OperationKind = OperationKind::Claim {
    attempt: 1,
    is_long: false,
    wait_seconds: 0,
};
const SECOND_CLAIM: OperationKind = OperationKind::Claim {
    attempt: 2,
    is_long: false,
    wait_seconds: 0,
};
const SECOND_LONG_CLAIM: OperationKind = OperationKind::Claim {
    attempt: 2,
    is_long: true,
    wait_seconds: 0,
};
const RESET: OperationKind = OperationKind::RESET;
const REPLACE_REPLICA: [Decision; 2] =
    [Decision::Seal(Recovery::Quorum, [0, 3, 2]), Decision::Open];

const LOSE_TWO_REPLICAS: [Decision; 3] = [
    Decision::DeclareDead(&[1, 2]),
    Decision::Seal(Recovery::Survivor, [0, 3, 4]),
    Decision::Open,
];

/// The first coordinator has run and crashed, and only replica 0 has its outcome.
fn start_with_unsaved_outcome(second: (OperationKind, u8), third: (OperationKind, u8)) -> Scenario {
    Scenario::new(&[(CLAIM, 1), second, third])
        .start_round(FIRST, &[0, 1])
        .crash_during_store(FIRST, &[0])
}

#[test]
fn two_contenders_with_a_crash() {
    let mut scenario = Scenario::new(&[(CLAIM, 3), (CLAIM, 3)]);
    scenario.budget.crashes = 1;
    scenario.check(&[]);
}

#[test]
fn two_hedging_contenders_with_a_crash() {
    let mut scenario = Scenario::new(&[(CLAIM, 2), (CLAIM, 2)]);
    (scenario.is_hedging, scenario.delivers_commits) = (true, true);
    scenario.budget.crashes = 1;
    scenario.check(&[]);
}

#[test]
fn hedged_request_and_loss_of_two_replicas() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1)]).start_round(FIRST, &[0, 1]);
    scenario.is_hedging = true;
    scenario.decisions = LOSE_TWO_REPLICAS.into();
    scenario.check(&[Rule::DoubtUnfinishedClaims]);
}

#[test]
fn withdrawal_overtaken_by_the_next_claim() {
    Scenario::new(&[(CLAIM, 1), (CLAIM, 2), (SECOND_CLAIM, 1)])
        .start_round(FIRST, &[1])
        .start_round(SECOND, &[0, 1])
        .take_steps(&[Step::Timeout(SECOND), Step::Crash(FIRST)])
        .check(&[Rule::SequencedReleases, Rule::FreshBallots]);
}

#[test]
fn lost_withdrawals() {
    Scenario::new(&[(CLAIM, 1), (CLAIM, 2)])
        .start_round(FIRST, &[0, 1])
        .take_steps(&[Step::Cancel(FIRST)])
        .check(&[Rule::QueryHolder]);
}

#[test]
fn lost_withdrawals_of_a_holder_that_leaves() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 2), (CLAIM, 2)])
        .start_round(FIRST, &[0, 1])
        .take_steps(&[Step::Cancel(FIRST), Step::Leave(FIRST)]);
    scenario.budget.crashes = 1;
    scenario.finishes_executions = false;
    scenario.check(&[Rule::LeaveReleasesGrants]);
}

#[test]
fn holder_that_leaves_after_a_crash_of_its_worker() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (SECOND_CLAIM, 1), (CLAIM, 1)])
        .start_round(FIRST, &[0, 1])
        .take_steps(&[Step::CrashWorker(FIRST)]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[1, 2]));
    (scenario.budget.leaves, scenario.budget.crashes) = (1, 1);
    scenario.finishes_executions = false;
    scenario.check(&[]);
}

#[test]
fn holder_that_leaves_before_the_loss_of_both_copies() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1)]).start_round(FIRST, &[0, 1, 2]);
    scenario.decisions = LOSE_TWO_REPLICAS.into();
    scenario.budget.leaves = 1;
    scenario.check(&[Rule::DoubtUnfinishedClaims]);
}

#[test]
fn crashes_before_a_quorum() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 2), (CLAIM, 1)])
        .start_round(FIRST, &[0])
        .take_steps(&[Step::Crash(FIRST)]);
    scenario.budget.crashes = 1;
    scenario.check(&[]);
}

#[test]
fn second_attempt_that_never_ran() {
    Scenario::new(&[(CLAIM, 1), (SECOND_CLAIM, 1), (CLAIM, 3)])
        .start_round(FIRST, &[0, 1])
        .crash_during_store(FIRST, &[])
        .start_round(SECOND, &[0])
        .take_steps(&[Step::Crash(SECOND)])
        .check(&[Rule::QuorumCountsAttempts]);
}

#[test]
fn third_attempt() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (SECOND_CLAIM, 1), (CLAIM, 1)])
        .start_round(FIRST, &[0, 1])
        .crash_during_store(FIRST, &[]);
    scenario.budget.crashes = 1;
    scenario.check(&[Rule::NumberedAttempts]);
}

#[test]
fn third_attempt_after_worker_crashes() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (SECOND_CLAIM, 1), (CLAIM, 1)])
        .start_round(FIRST, &[0, 1])
        .take_steps(&[Step::CrashWorker(FIRST)]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[1, 2]));
    scenario.budget.worker_crashes = 1;
    scenario.finishes_executions = false;
    scenario.check(&[Rule::CountWorkerCrashes]);
}

/// The first coordinator's tombstone has reached one replica, which has let the second one run.
fn start_with_unsaved_tombstone(third: (OperationKind, u8)) -> Scenario {
    let mut scenario = Scenario::new(&[(CLAIM, 2), (SECOND_LONG_CLAIM, 2), third])
        .start_round(FIRST, &[1, 2])
        .take_steps(&[Step::CrashWorker(FIRST)]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[1]));
    scenario.start_round(SECOND, &[0, 1])
}

#[test]
fn second_attempt_that_overtakes_a_tombstone_and_crashes() {
    let mut scenario =
        start_with_unsaved_tombstone((SECOND_CLAIM, 2)).crash_during_store(SECOND, &[]);
    scenario.budget.timeouts = 1;
    scenario.finishes_executions = false;
    scenario.check(&[Rule::TombstoneKeepsAttempts]);
}

#[test]
fn second_attempt_that_overtakes_a_tombstone_before_the_loss_of_two_replicas() {
    start_with_unsaved_tombstone((OperationKind::Lookup, 0))
        .complete_decisions(&LOSE_TWO_REPLICAS)
        .check(&[Rule::HolderPassesLowerGrants]);
}

#[test]
fn loss_of_both_copies_of_a_result_that_has_overtaken_a_tombstone() {
    let mut scenario = start_with_unsaved_tombstone((SECOND_LONG_CLAIM, 2))
        .take_steps(&[Step::FinishExecution(SECOND)]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[1, 2]));
    let mut scenario = scenario.complete_decisions(&LOSE_TWO_REPLICAS);
    scenario
        .decisions
        .extend([Decision::ReturnDisks, Decision::Open]);
    scenario.explores_decisions = false;
    scenario.finishes_executions = false;
    scenario.check(&[Rule::TombstoneKeepsDoubt]);
}

#[test]
fn second_attempt_and_reader() {
    let mut scenario = start_with_unsaved_outcome((SECOND_CLAIM, 2), (OperationKind::Lookup, 2));
    scenario.budget.timeouts = 1;
    scenario.delivers_commits = true;
    scenario.check(&[
        Rule::GrantRefusesPrepare,
        Rule::RefuseBelowPromise,
        Rule::ReleaseKeepsPromise,
        Rule::ReadOnlyCommitted,
    ]);
}

#[test]
fn two_unsaved_outcomes() {
    let mut scenario = start_with_unsaved_outcome((SECOND_CLAIM, 1), (CLAIM, 3))
        .start_round(SECOND, &[1, 2])
        .crash_during_store(SECOND, &[2]);
    scenario.budget = Budget {
        timeouts: 2,
        lost_replies: 1,
        copies: 2,
        ..Budget::default()
    };
    scenario.delivers_commits = true;
    scenario.check(&[Rule::ReadChecksPromise, Rule::KeepHighestOutcome]);
}

#[test]
fn store_during_replacement() {
    let mut scenario = Scenario::new(&[(CLAIM, 2)]).start_round(FIRST, &[0, 1, 2]);
    scenario.decisions = REPLACE_REPLICA.into();
    scenario.check(&[Rule::SingleConfiguration, Rule::SealRestrictsQuorum]);
}

#[test]
fn contender_during_replacement() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 2)]).start_round(FIRST, &[0, 1]);
    scenario.decisions = REPLACE_REPLICA.into();
    scenario.finishes_executions = false;
    scenario.check(&[Rule::MergeGrants]);
}

#[test]
fn unfinished_reset_during_replacement() {
    let mut scenario = start_with_unsaved_outcome((RESET, 1), (OperationKind::Lookup, 2))
        .start_round(SECOND, &[1, 2])
        .take_steps(&[Step::Timeout(SECOND)])
        .crash_during_store(SECOND, &[2]);
    scenario.decisions = REPLACE_REPLICA.into();
    scenario.budget.copies = 1;
    scenario.check(&[Rule::MergePromises]);
}

#[test]
fn loss_of_both_grantors() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1)]).start_round(FIRST, &[1, 2]);
    scenario.decisions = LOSE_TWO_REPLICAS.into();
    scenario.check(&[Rule::AwaitThirdReplica, Rule::ReassertClaims]);
}

#[test]
fn reader_before_the_loss_of_both_copies() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (OperationKind::Lookup, 1), (CLAIM, 1)])
        .start_round(FIRST, &[1, 2])
        .crash_during_store(FIRST, &[1, 2]);
    scenario.decisions = LOSE_TWO_REPLICAS.into();
    scenario.finishes_executions = false;
    scenario.check(&[Rule::AwaitThirdReplica]);
}

#[test]
fn reader_and_live_executor_before_the_loss_of_both_copies() {
    let mut scenario = Scenario::new(&[
        (CLAIM, 2),
        (OperationKind::Lookup, 1),
        (SECOND_LONG_CLAIM, 1),
    ])
    .start_round(FIRST, &[0, 1, 2])
    .store_without_acknowledgements(FIRST, &[1, 2])
    .start_round(SECOND, &[0, 1, 2]);
    scenario.decisions = LOSE_TWO_REPLICAS.into();
    scenario.budget.crashes = 1;
    scenario.finishes_executions = false;
    scenario.delivers_commits = true;
    scenario.check(&[Rule::StoreKeepsDoubt, Rule::HolderPassesDoubt]);
}

#[test]
fn loss_of_both_copies() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1)]).start_round(FIRST, &[0, 1, 2]);
    scenario.decisions = LOSE_TWO_REPLICAS.into();
    scenario.check(&[Rule::DoubtUnfinishedClaims]);
}

#[test]
fn loss_of_both_grantors_of_a_second_attempt() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (SECOND_CLAIM, 1), (CLAIM, 1)])
        .start_round(FIRST, &[1, 2])
        .crash_during_store(FIRST, &[])
        .start_round(SECOND, &[1, 2]);
    scenario.decisions = LOSE_TWO_REPLICAS.into();
    scenario.budget.crashes = 1;
    scenario.finishes_executions = false;
    scenario.check(&[Rule::AwaitThirdGrant]);
}

fn recover_from_disks(disks: &'static [usize]) -> [Decision; 3] {
    [
        Decision::DeclareDead(&[0, 1, 2]),
        Decision::MergeDisks(disks),
        Decision::Open,
    ]
}

#[test]
fn power_loss_at_the_start_of_a_run() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 2), (CLAIM, 2)])
        .start_round(FIRST, &[0, 1])
        .crash_during_store(FIRST, &[])
        .complete_decisions(&recover_from_disks(&[0, 1, 2]));
    scenario.budget.crashes = 1;
    scenario.check(&[Rule::SyncGrants]);
}

#[test]
fn crash_of_every_replica_with_one_stale_disk() {
    let mut scenario = Scenario::new(&[(CLAIM, 2), (SECOND_CLAIM, 1)]).start_round(FIRST, &[0, 1]);
    scenario.decisions = recover_from_disks(&[0, 2]).into();
    scenario.budget.crashes = 1;
    scenario.check(&[]);
}

/// The first coordinator has run and crashed, and the shard has continued without its grantors.
fn start_with_unknown_attempt() -> Scenario {
    Scenario::new(&[(CLAIM, 1), (CLAIM, 2), (CLAIM, 2)])
        .start_round(FIRST, &[1, 2])
        .crash_during_store(FIRST, &[])
        .complete_decisions(&LOSE_TWO_REPLICAS)
}

#[test]
fn crash_while_an_attempt_is_on_missing_disks() {
    let mut scenario = start_with_unknown_attempt();
    scenario.budget.crashes = 1;
    scenario.check(&[Rule::DoubtShortReruns]);
}

#[test]
fn return_of_disks_with_an_unknown_attempt() {
    let mut scenario = start_with_unknown_attempt()
        .start_round(SECOND, &[0, 3, 4])
        .crash_during_store(SECOND, &[]);
    scenario
        .decisions
        .extend([Decision::ReturnDisks, Decision::Open]);
    scenario.check(&[Rule::CountAttemptsPerConfiguration]);
}

#[test]
fn return_of_disks_with_an_unknown_worker_crash() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1), (CLAIM, 2)])
        .start_round(FIRST, &[1, 2])
        .take_steps(&[Step::CrashWorker(FIRST)]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[1, 2]));
    let mut scenario = scenario
        .take_steps(&[Step::Crash(FIRST)])
        .complete_decisions(&LOSE_TWO_REPLICAS)
        .start_round(SECOND, &[0, 3, 4])
        .crash_during_store(SECOND, &[]);
    scenario
        .decisions
        .extend([Decision::ReturnDisks, Decision::Open]);
    scenario.check(&[Rule::CountAttemptsPerConfiguration]);
}

/// The second coordinator runs while disks are missing, and its worker crashes before they return.
fn crash_worker_before_the_return_of_disks(scenario: Scenario) -> Scenario {
    let mut scenario = scenario
        .start_round(SECOND, &[0, 3, 4])
        .take_steps(&[Step::CrashWorker(SECOND)]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[0, 3, 4]));
    (scenario.decisions).extend([Decision::ReturnDisks, Decision::Open]);
    scenario.finishes_executions = false;
    scenario
}

#[test]
fn worker_crash_while_disks_without_an_attempt_are_missing() {
    let mut scenario = Scenario::new(&[(OperationKind::Lookup, 0), (CLAIM, 1), (CLAIM, 2)]);
    // Version 1 stores such a crash as the last attempt.
    scenario.min_protocol_version = 2;
    crash_worker_before_the_return_of_disks(scenario.complete_decisions(&LOSE_TWO_REPLICAS))
        .check(&[]);
}

#[test]
fn worker_crash_while_an_attempt_is_on_missing_disks() {
    crash_worker_before_the_return_of_disks(start_with_unknown_attempt())
        .check(&[Rule::CountUnknownAttempts]);
}

#[test]
fn worker_crash_while_an_unsaved_result_is_on_missing_disks() {
    let scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1), (CLAIM, 2)])
        .start_round(FIRST, &[1, 2])
        .crash_during_store(FIRST, &[1, 2])
        .complete_decisions(&LOSE_TWO_REPLICAS);
    crash_worker_before_the_return_of_disks(scenario).check(&[Rule::CountUnknownAttempts]);
}

#[test]
fn worker_crash_while_a_worker_crash_is_on_missing_disks() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1), (CLAIM, 2)])
        .start_round(FIRST, &[1, 2])
        .take_steps(&[Step::CrashWorker(FIRST)]);
    scenario.prefix.push(Prefix::DeliverOnlyTo(&[1, 2]));
    let scenario =
        (scenario.take_steps(&[Step::Crash(FIRST)])).complete_decisions(&LOSE_TWO_REPLICAS);
    crash_worker_before_the_return_of_disks(scenario).check(&[Rule::CountUnknownAttempts]);
}

#[test]
#[ignore = "millions of states"]
fn two_contenders_with_a_timeout() {
    let mut scenario = Scenario::new(&[(CLAIM, 2), (CLAIM, 1)]);
    scenario.budget.timeouts = 1;
    scenario.check(&[]);
}

#[test]
#[ignore = "millions of states"]
fn claim_and_reset_with_a_crash() {
    let mut scenario = Scenario::new(&[(CLAIM, 2), (RESET, 2)]);
    scenario.budget.crashes = 1;
    scenario.budget.copies = 1;
    scenario.check(&[]);
}

#[test]
#[ignore = "millions of states"]
fn claim_during_abandoned_replacement() {
    let mut scenario = Scenario::new(&[(CLAIM, 2)]);
    scenario.decisions = vec![
        Decision::Seal(Recovery::Quorum, [0, 1, 3]),
        Decision::Abandon,
    ];
    scenario.decisions.extend(REPLACE_REPLICA);
    scenario.check(&[]);
}

#[test]
#[ignore = "millions of states"]
fn store_and_contender_during_replacement() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1)]).start_round(FIRST, &[0, 1]);
    scenario.decisions = REPLACE_REPLICA.into();
    scenario.check(&[]);
}

#[test]
#[ignore = "millions of states"]
fn two_contenders_and_loss_of_two_replicas() {
    let mut scenario = Scenario::new(&[(CLAIM, 1), (CLAIM, 1)]);
    scenario.decisions = LOSE_TWO_REPLICAS.into();
    scenario.budget.crashes = 1;
    scenario.check(&[]);
}
