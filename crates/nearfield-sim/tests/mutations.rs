//! The simulator must fail when a safety rule is removed. `nearfield-sim mutate` tries every rule;
//! these are the ones that few seeds detect.

use nearfield_sim::{Mutation, Suite};

/// Far more than any of these rules needs, since every change of the protocol redraws the seeds.
const MAX_SEED_COUNT: u64 = 3_000;

/// Returns the failure of the first seed that passes only with the rule `name`.
fn detect_mutation(name: &str, suite: Suite) -> String {
    let mutation: Mutation = name.parse().unwrap();
    let detection = mutation.find_detection(&[suite], MAX_SEED_COUNT);
    detection
        .and_then(|detection| detection.report.failure)
        .unwrap_or_else(|| panic!("no seed of {suite:?} detects {name}"))
}

#[test]
fn removed_claim_rules_are_detected() {
    for name in [
        "FreshBallots",
        "SequencedReleases",
        "NumberedAttempts",
        "MergeGrants",
        "ReassertClaims",
    ] {
        detect_mutation(name, Suite::Interleavings);
    }
}

#[test]
fn a_reply_that_a_healthy_edge_router_drops_is_detected() {
    let failure = detect_mutation("DropReplies", Suite::Faults);
    assert!(failure.starts_with("P2: "), "{failure}");
}
