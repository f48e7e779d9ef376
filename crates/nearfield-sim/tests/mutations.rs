//! The simulator must fail when a safety rule is removed. `nearfield-sim mutate` tries every rule;
//! these are the ones that few seeds detect.

use nearfield_sim::{Mutation, Suite};

/// Far more than any of these rules needs, since every change of the protocol redraws the seeds.
const MAX_SEED_COUNT: u64 = 3_000;

/// Requires a seed that passes with the rule `name`, and fails with `expected_text` without it.
fn expect_detection(name: &str, suite: Suite, expected_text: &str) {
    let mutation: Mutation = name.parse().unwrap();
    let detection = mutation.find_detection(&[suite], MAX_SEED_COUNT, expected_text);
    assert!(detection.is_some(), "no seed of {suite:?} detects {name}");
}

#[test]
fn removed_claim_rules_are_detected() {
    for (name, expected_text) in [
        ("FreshBallots", ""),
        ("NumberedAttempts", "starts after the executions"),
        ("MergeGrants", "P4"),
    ] {
        expect_detection(name, Suite::Interleavings, expected_text);
    }
}

#[test]
fn removed_rules_of_the_age_counter_are_detected() {
    for (name, expected_text) in [
        ("ExtrapolateAge", "P3"),
        ("ResumeAgeFromNodes", "outcome of"),
    ] {
        expect_detection(name, Suite::Retention, expected_text);
    }
}

#[test]
fn a_delayed_submit_that_revives_a_cancelled_job_is_detected() {
    expect_detection(
        "SubmitNamesEndedGeneration",
        Suite::Cancellations,
        "starts after its cancellation",
    );
}

#[test]
fn a_finished_job_that_runs_after_a_deletion_is_detected() {
    expect_detection("RemovedOutcomeEndsJob", Suite::Jobs, "has run again");
}

#[test]
fn a_reply_that_a_healthy_edge_router_drops_is_detected() {
    expect_detection(
        "DropReplies",
        Suite::Faults,
        "its edge routers were healthy",
    );
}
