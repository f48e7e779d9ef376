//! One checker per promise. Each calls `report` with the kind and the time of every violation.

use std::collections::BTreeMap;

use nearfield_wire::ErrorCode;

use crate::{ExecutionRecord, IdentityHistory, ProcessId, ResultRecord, ViolationKind};

/// The promises state these two values, so the checkers do not import them from the system.
const PROGRESS_TIMEOUT_US: u64 = 3_000_000;
const MAX_EXECUTION_COUNT: usize = 2;

/// The slack that the timing checks allow for transit and scheduling.
#[derive(Clone, Copy, Debug)]
pub struct Tolerances {
    /// How long after its deadline a reply may be observed.
    pub late_reply_us: u64,
    /// How long after 3 s of silence a failure notice may be observed.
    pub late_notice_us: u64,
    /// How long before 3 s of observed silence a failure notice may arrive. A report that was
    /// delayed in transit makes the last progress look more recent to the device than it was.
    pub early_notice_us: u64,
}

impl Default for Tolerances {
    fn default() -> Self {
        Self {
            late_reply_us: 0,
            late_notice_us: 200_000,
            early_notice_us: 200_000,
        }
    }
}

/// P1: a result was computed from the request's own function and parameters.
pub(crate) fn check_identity(
    history: IdentityHistory,
    report: &mut impl FnMut(ViolationKind, u64),
) {
    for request in history.requests {
        let is_wrong = request.get_result().is_some_and(|(result, _)| {
            result.params_sha256 != request.identity.params_sha256
                || !result.is_answer_correct
                || !has_logged_origin(history, result)
        });
        if is_wrong || request.rejected_result_count > 0 {
            report(ViolationKind::WrongResult, request.sent_us);
        }
    }
}

fn has_logged_origin(history: IdentityHistory, result: &ResultRecord) -> bool {
    let is_origin = |execution: &ExecutionRecord| execution.execution_id == result.execution_id;
    result.execution_id == 0
        || history
            .executions
            .is_none_or(|all| all.iter().any(is_origin))
}

/// P2: each request gets exactly one reply, before its deadline.
pub(crate) fn check_one_reply(
    history: IdentityHistory,
    tolerances: &Tolerances,
    report: &mut impl FnMut(ViolationKind, u64),
) {
    for request in history.requests {
        match request.reply {
            None => report(ViolationKind::MissingReply, request.sent_us),
            Some(reply) if reply.received_us > request.deadline_us + tolerances.late_reply_us => {
                report(ViolationKind::LateReply, request.sent_us);
            }
            Some(_) => {}
        }
        if request.duplicate_reply_count > 0 {
            report(ViolationKind::DuplicateReply, request.sent_us);
        }
    }
}

/// P3: once a device has seen a result, the identity keeps those bytes and never runs again.
pub(crate) fn check_saved(history: IdentityHistory, report: &mut impl FnMut(ViolationKind, u64)) {
    let first_results = find_first_results(history);
    let find_first = |version_hash| {
        first_results
            .iter()
            .find(|(first, _)| first.version_hash == version_hash)
    };
    for request in history.requests {
        let is_changed = request.get_result().is_some_and(|(result, _)| {
            find_first(result.version_hash)
                .is_some_and(|(first, _)| first.content_hash != result.content_hash)
        });
        if is_changed {
            report(ViolationKind::ChangedResult, request.sent_us);
        }
    }

    // Failures and execution logs name no version. Until every version has a result, they may belong
    // to one that has none.
    let Some(saved_us) = first_results.iter().map(|(_, saved_us)| *saved_us).max() else {
        return;
    };
    for request in history
        .requests
        .iter()
        .filter(|request| request.sent_us > saved_us)
    {
        if let Some((ErrorCode::FunctionError | ErrorCode::AttemptsExhausted, _)) =
            request.get_failure()
        {
            report(ViolationKind::ChangedResult, request.sent_us);
        }
    }
    for execution in history.executions.unwrap_or_default() {
        let has_origin = |result: &ResultRecord| result.execution_id == execution.execution_id;
        // A delivered result names the version of its execution.
        let mut results = history
            .requests
            .iter()
            .filter_map(|request| request.get_result());
        let saved_us = results
            .find(|(result, _)| has_origin(result))
            .and_then(|(result, _)| find_first(result.version_hash))
            .map_or(saved_us, |(_, saved_us)| *saved_us);
        if execution.started_us > saved_us
            && !first_results.iter().any(|(first, _)| has_origin(first))
        {
            report(ViolationKind::ExecutionAfterSave, execution.started_us);
        }
    }
}

/// Returns the earliest received result of each function version, with the time of its receipt.
fn find_first_results(history: IdentityHistory<'_>) -> Vec<(&ResultRecord, u64)> {
    let mut first_results: Vec<(&ResultRecord, u64)> = Vec::new();
    for (result, received_us) in history
        .requests
        .iter()
        .filter_map(|request| request.get_result())
    {
        match first_results
            .iter_mut()
            .find(|first| first.0.version_hash == result.version_hash)
        {
            Some(first) if received_us < first.1 => *first = (result, received_us),
            Some(_) => {}
            None => first_results.push((result, received_us)),
        }
    }
    first_results
}

/// P4: an execution starts only after the process of every earlier one has exited, at most twice.
/// `exits` maps each exited process to the latest time at which it was alive.
pub(crate) fn check_run_once(
    history: IdentityHistory,
    exits: &BTreeMap<ProcessId, u64>,
    report: &mut impl FnMut(ViolationKind, u64),
) {
    let executions = history.executions.unwrap_or_default();
    if executions.len() < 2 {
        return;
    }
    let first_results = find_first_results(history);
    let is_first_of_version = |execution: &ExecutionRecord| {
        first_results
            .iter()
            .any(|(first, _)| first.execution_id == execution.execution_id)
    };
    for (index, execution) in executions.iter().enumerate() {
        // Two executions that each gave the first result of a version have different identities.
        let mut predecessors = executions[..index].iter().filter(|earlier| {
            earlier.execution_id == execution.execution_id
                || !(is_first_of_version(earlier) && is_first_of_version(execution))
        });
        let is_alive = |earlier: &ExecutionRecord| {
            earlier.process == execution.process
                || exits
                    .get(&earlier.process)
                    .is_none_or(|&alive_us| alive_us > execution.started_us)
        };
        if predecessors.clone().count() >= MAX_EXECUTION_COUNT || predecessors.any(is_alive) {
            report(ViolationKind::DuplicateExecution, execution.started_us);
        }
    }
}

/// P5: a request stays pending while progress arrives, and fails once it has stopped for 3 s.
pub(crate) fn check_progress(
    history: IdentityHistory,
    tolerances: &Tolerances,
    report: &mut impl FnMut(ViolationKind, u64),
) {
    for request in history.requests {
        if u64::from(request.longest_silence_us) > PROGRESS_TIMEOUT_US + tolerances.late_notice_us {
            report(ViolationKind::LateFailureNotice, request.sent_us);
        }
        // A waiter that saw no progress may have joined an entry that was already stalled.
        if let Some((ErrorCode::ProgressTimeout, received_us)) = request.get_failure()
            && request.last_progress_us > request.sent_us
            && received_us + tolerances.early_notice_us
                < request.last_progress_us + PROGRESS_TIMEOUT_US
        {
            report(ViolationKind::EarlyFailureNotice, request.sent_us);
        }
    }
}
