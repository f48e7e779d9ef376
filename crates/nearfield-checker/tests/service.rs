//! Each service checker passes at its limit, and fails just past it.

use nearfield_checker::{
    IdentityId, Outcome, RequestRecord, ResultRecord, ServiceViolation, check_fairness,
    check_goodput, check_refusals,
};
use nearfield_wire::ErrorCode;

const DEADLINE_US: u64 = 2_000_000;
const RESULT: Outcome = Outcome::Result(ResultRecord {
    params_sha256: [0; 32],
    is_answer_correct: true,
    execution_id: 0,
    content_hash: 0,
    version_hash: 0,
});
const BUSY: Outcome = Outcome::Failure(ErrorCode::Busy);

/// Builds requests that are sent at time 0. Each group has a count, an outcome and a latency in µs.
fn build_requests(groups: &[(usize, Outcome, u64)]) -> Vec<RequestRecord> {
    let identity = IdentityId {
        params_sha256: [0; 32],
        function: 0,
    };
    let mut requests = Vec::new();
    for &(count, outcome, latency_us) in groups {
        let mut request = RequestRecord::new(identity, 0, 0, DEADLINE_US);
        request.record_reply(latency_us, outcome);
        requests.extend(vec![request; count]);
    }
    requests
}

#[test]
fn goodput_counts_only_results_before_their_deadlines_and_within_the_window() {
    let check = |groups: &[_], end_us| check_goodput(&build_requests(groups), 0..end_us, 100);
    assert_eq!(
        check(&[(95, RESULT, DEADLINE_US), (200, BUSY, 1)], u64::MAX),
        Ok(())
    );
    let expected = Err(ServiceViolation::LowGoodput {
        result_count: 94,
        capacity: 100,
    });
    assert_eq!(
        check(&[(94, RESULT, 1), (6, RESULT, DEADLINE_US + 1)], u64::MAX),
        expected
    );
    assert_eq!(check(&[(94, RESULT, 1), (6, RESULT, 2)], 2), expected);
}

#[test]
fn refusals_must_be_busy_and_prompt() {
    let check = |groups: &[_]| check_refusals(&build_requests(groups));
    assert_eq!(
        check(&[(500, RESULT, 90_000), (99, BUSY, 50_000), (1, BUSY, 50_001)]),
        Ok(())
    );
    let expected = Err(ServiceViolation::LateRefusals {
        prompt_count: 98,
        failure_count: 100,
    });
    assert_eq!(check(&[(98, BUSY, 1), (2, BUSY, 50_001)]), expected);
    let timeout = Outcome::Failure(ErrorCode::DeadlineExceeded);
    assert_eq!(check(&[(98, BUSY, 1), (2, timeout, 1)]), expected);
}

#[test]
fn a_caller_within_its_share_needs_results_and_a_low_p99() {
    let check = |groups: &[_]| check_fairness(&build_requests(groups), 40_000);
    assert_eq!(check(&[(99, RESULT, 40_000), (1, BUSY, 1)]), Ok(()));
    assert_eq!(
        check(&[(98, RESULT, 1), (2, BUSY, 1)]),
        Err(ServiceViolation::Starved {
            result_count: 98,
            request_count: 100
        })
    );
    assert_eq!(
        check(&[(98, RESULT, 1), (2, RESULT, 40_001)]),
        Err(ServiceViolation::HighLatency {
            p99_us: 40_001,
            limit_us: 40_000
        })
    );
}
