//! Checks how well an overloaded cluster serves a set of requests: goodput, refusals and fairness.

use nearfield_wire::ErrorCode;

use crate::RequestRecord;

/// The least share of its capacity that an overloaded cluster must deliver in time.
const MIN_GOODPUT_FRACTION: f64 = 0.95;
/// The least share of results for a caller that stays within its share of the capacity.
const MIN_RESULT_FRACTION: f64 = 0.99;
/// The least share of the requests without a result that must get `busy` within `MAX_REFUSAL_US`.
const MIN_PROMPT_REFUSAL_FRACTION: f64 = 0.99;
const MAX_REFUSAL_US: u64 = 50_000;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ServiceViolation {
    #[error("{result_count} results arrived in time, with capacity for {capacity}")]
    LowGoodput {
        result_count: usize,
        capacity: usize,
    },
    #[error("of {failure_count} requests without a result, {prompt_count} got busy within 50 ms")]
    LateRefusals {
        prompt_count: usize,
        failure_count: usize,
    },
    #[error("a caller within its share got {result_count} results for {request_count} requests")]
    Starved {
        result_count: usize,
        request_count: usize,
    },
    #[error("a caller within its share has a p99 of {p99_us} us, above the limit of {limit_us} us")]
    HighLatency { p99_us: u64, limit_us: u64 },
}

/// Returns the latency of `request` if it got a result by its deadline.
fn get_result_latency_us(request: &RequestRecord) -> Option<u64> {
    let (_, received_us) = request.get_result()?;
    (received_us <= request.deadline_us).then(|| received_us - request.scheduled_us)
}

/// Returns the 99th percentile of the latencies. A request without a result counts as `u64::MAX`.
///
/// # Panics
///
/// Panics if `requests` is empty.
pub fn compute_p99_us(requests: &[RequestRecord]) -> u64 {
    let latencies = requests
        .iter()
        .map(|request| get_result_latency_us(request).unwrap_or(u64::MAX));
    let index = (requests.len() * 99).div_ceil(100) - 1;
    *Vec::from_iter(latencies).select_nth_unstable(index).1
}

/// Requires on-time results for 95% of `capacity`: the number of distinct requests that the workers
/// can run in `window_us`.
pub fn check_goodput(
    requests: &[RequestRecord],
    window_us: std::ops::Range<u64>,
    capacity: usize,
) -> Result<(), ServiceViolation> {
    let on_time = requests
        .iter()
        .filter(|request| get_result_latency_us(request).is_some());
    let result_count = on_time
        .filter_map(RequestRecord::get_result)
        .filter(|(_, received_us)| window_us.contains(received_us))
        .count();
    if (result_count as f64) < MIN_GOODPUT_FRACTION * capacity as f64 {
        return Err(ServiceViolation::LowGoodput {
            result_count,
            capacity,
        });
    }
    Ok(())
}

/// Requires that 99% of the requests that get no result get `busy` within 50 ms.
pub fn check_refusals(requests: &[RequestRecord]) -> Result<(), ServiceViolation> {
    let failures = requests
        .iter()
        .filter(|request| get_result_latency_us(request).is_none());
    let is_prompt = |request: &&RequestRecord| matches!(request.get_failure(), Some((ErrorCode::Busy, received_us)) if received_us <= request.sent_us + MAX_REFUSAL_US);
    let (failure_count, prompt_count) =
        (failures.clone().count(), failures.filter(is_prompt).count());
    if (prompt_count as f64) < MIN_PROMPT_REFUSAL_FRACTION * failure_count as f64 {
        return Err(ServiceViolation::LateRefusals {
            prompt_count,
            failure_count,
        });
    }
    Ok(())
}

/// Requires that a caller within its share gets 99% results, with a p99 of at most `limit_us`.
pub fn check_fairness(requests: &[RequestRecord], limit_us: u64) -> Result<(), ServiceViolation> {
    let request_count = requests.len();
    let result_count = requests.iter().filter_map(get_result_latency_us).count();
    if (result_count as f64) < MIN_RESULT_FRACTION * request_count as f64 {
        return Err(ServiceViolation::Starved {
            result_count,
            request_count,
        });
    }
    match compute_p99_us(requests) {
        p99_us if p99_us > limit_us => Err(ServiceViolation::HighLatency { p99_us, limit_us }),
        _ => Ok(()),
    }
}
