//! Each test mutates a clean history and expects exactly the corresponding violations.

use nearfield_checker::ViolationKind::{self, *};
use nearfield_checker::{
    ExecutionRecord, History, IdentityId, Outcome, ProcessExit, ProcessId, RequestRecord,
    ResultRecord, Tolerances, check_history,
};
use nearfield_wire::ErrorCode;

const SECOND_US: u64 = 1_000_000;
const PLAN: IdentityId = IdentityId {
    params_sha256: [1; 32],
    function: 0,
};
const OTHER_PLAN: IdentityId = IdentityId {
    params_sha256: [2; 32],
    function: 0,
};

fn build_execution(identity: IdentityId, node: u32, started_us: u64) -> ExecutionRecord {
    let process = ProcessId { node, pid: 100 };
    ExecutionRecord {
        identity,
        execution_id: u64::from(node),
        process,
        started_us,
    }
}

fn build_result(identity: IdentityId, node: u32) -> Outcome {
    Outcome::Result(ResultRecord {
        params_sha256: identity.params_sha256,
        is_answer_correct: true,
        execution_id: u64::from(node),
        content_hash: u64::from(node),
        version_hash: 0,
    })
}

/// Builds a request that receives progress every second from `sent_s` to `last_progress_s`.
fn build_request(identity: IdentityId, sent_s: u64, last_progress_s: u64) -> RequestRecord {
    let mut request = RequestRecord::new(identity, 0, sent_s * SECOND_US, 120 * SECOND_US);
    for second in sent_s + 1..=last_progress_s {
        request.record_progress(second * SECOND_US);
    }
    request
}

/// `PLAN` runs on node 1 from 5 s to 10 s for two waiters and is requested again at 20 s.
/// `OTHER_PLAN` runs on node 2.
fn build_clean_history() -> History {
    let requests = [
        (PLAN, 1, 0, 10),
        (PLAN, 1, 6, 10),
        (PLAN, 1, 20, 20),
        (OTHER_PLAN, 2, 0, 1),
    ]
    .map(|(identity, node, sent_s, replied_s)| {
        let mut request = build_request(identity, sent_s, replied_s);
        request.record_reply(replied_s * SECOND_US + 1, build_result(identity, node));
        request
    });
    History {
        functions: vec!["/port/stack-plan".to_owned()],
        requests: requests.into(),
        executions: Some(vec![
            build_execution(PLAN, 1, 5 * SECOND_US),
            build_execution(OTHER_PLAN, 2, 1),
        ]),
        exits: Vec::new(),
    }
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], mutate_history: impl FnOnce(&mut History)) {
    let mut history = build_clean_history();
    mutate_history(&mut history);
    let verdict = check_history(&mut history, &Tolerances::default());
    let actual: Vec<_> = ViolationKind::ALL
        .into_iter()
        .filter(|&kind| verdict.get_count(kind) > 0)
        .collect();
    assert_eq!(actual, expected, "{verdict}");
    assert_eq!(verdict.is_clean(), expected.is_empty());
}

fn get_result_mut(request: &mut RequestRecord) -> &mut ResultRecord {
    match &mut request.reply.as_mut().unwrap().outcome {
        Outcome::Result(result) => result,
        Outcome::Failure(code) => panic!("expected a result, got {code}"),
    }
}

fn add_execution(history: &mut History, node: u32, started_s: u64, exited_s: Option<u64>) {
    let execution = build_execution(PLAN, node, started_s * SECOND_US);
    history.executions.as_mut().unwrap().push(execution);
    history.exits.extend(exited_s.map(|second| ProcessExit {
        process: execution.process,
        last_alive_us: second * SECOND_US,
    }));
}

fn add_stalled_request(history: &mut History, notice_us: u64) {
    let mut request = build_request(PLAN, 0, 2);
    request.record_reply(notice_us, Outcome::Failure(ErrorCode::ProgressTimeout));
    history.requests.push(request);
}

#[test]
fn accepts_clean_history_with_and_without_execution_logs() {
    assert_violations(&[], |_| {});
    assert_violations(&[], |history| history.executions = None);
}

#[test]
fn p1_detects_result_of_other_parameters() {
    assert_violations(&[WrongResult], |history| {
        get_result_mut(&mut history.requests[3]).params_sha256[31] ^= 1;
    });
}

#[test]
fn p1_detects_result_of_another_identitys_execution() {
    assert_violations(&[WrongResult], |history| {
        get_result_mut(&mut history.requests[3]).execution_id = 1;
    });
}

#[test]
fn p1_detects_result_of_another_function() {
    assert_violations(&[WrongResult], |history| {
        history.requests[3].identity.function = 1
    });
}

#[test]
fn p1_detects_incorrect_answer_and_result_rejected_by_device() {
    assert_violations(&[WrongResult], |history| {
        get_result_mut(&mut history.requests[3]).is_answer_correct = false;
    });
    assert_violations(&[WrongResult], |history| {
        history.requests[0].rejected_result_count = 1
    });
}

#[test]
fn p2_detects_missing_duplicate_and_late_replies() {
    assert_violations(&[MissingReply], |history| history.requests[1].reply = None);
    assert_violations(&[DuplicateReply], |history| {
        history.requests[1].record_reply(11 * SECOND_US, Outcome::Failure(ErrorCode::Busy));
    });
    assert_violations(&[LateReply], |history| {
        history.requests[1].deadline_us = 10 * SECOND_US
    });
}

#[test]
fn p3_detects_changed_bytes_without_execution_logs() {
    assert_violations(&[ChangedResult], |history| {
        history.executions = None;
        get_result_mut(&mut history.requests[2]).content_hash ^= 1;
    });
}

#[test]
fn p3_detects_permanent_failure_after_result() {
    assert_violations(&[ChangedResult], |history| {
        history.requests[2].reply.as_mut().unwrap().outcome =
            Outcome::Failure(ErrorCode::AttemptsExhausted);
    });
}

#[test]
fn p3_detects_rerun_of_saved_result_even_after_crash() {
    assert_violations(&[ExecutionAfterSave], |history| {
        let process = ProcessId { node: 1, pid: 100 };
        history.exits.push(ProcessExit {
            process,
            last_alive_us: 11 * SECOND_US,
        });
        add_execution(history, 3, 12, None);
    });
}

#[test]
fn p3_and_p4_treat_versions_as_separate_identities() {
    assert_violations(&[], |history| {
        add_execution(history, 3, 20, None);
        history.requests[2].reply.as_mut().unwrap().outcome = build_result(PLAN, 3);
        get_result_mut(&mut history.requests[2]).version_hash = 2;
    });
}

/// Version 2 runs on node 3 and answers at 20 s. Both executors then exit.
fn add_second_version(history: &mut History) {
    add_execution(history, 3, 19, Some(21));
    history.requests[2].reply.as_mut().unwrap().outcome = build_result(PLAN, 3);
    get_result_mut(&mut history.requests[2]).version_hash = 2;
    history.exits.push(ProcessExit {
        process: ProcessId { node: 1, pid: 100 },
        last_alive_us: 11 * SECOND_US,
    });
}

#[test]
fn p3_detects_rerun_and_permanent_failure_after_two_versions_have_answered() {
    assert_violations(&[ExecutionAfterSave, DuplicateExecution], |history| {
        add_second_version(history);
        add_execution(history, 4, 30, None);
    });
    assert_violations(&[ChangedResult], |history| {
        add_second_version(history);
        let mut request = build_request(PLAN, 30, 30);
        request.record_reply(
            31 * SECOND_US,
            Outcome::Failure(ErrorCode::AttemptsExhausted),
        );
        history.requests.push(request);
    });
}

#[test]
fn p3_attributes_a_run_between_two_versions_by_its_result() {
    assert_violations(&[], |history| {
        add_second_version(history);
        add_execution(history, 4, 12, Some(13));
    });
    assert_violations(&[ExecutionAfterSave], |history| {
        add_second_version(history);
        add_execution(history, 4, 12, Some(15));
        let mut request = build_request(PLAN, 12, 13);
        request.record_reply(14 * SECOND_US, build_result(PLAN, 4));
        get_result_mut(&mut request).content_hash = 1;
        history.requests.push(request);
    });
}

#[test]
fn p4_accepts_one_rerun_after_crash() {
    assert_violations(&[], |history| add_execution(history, 3, 1, Some(4)));
}

#[test]
fn p4_detects_rerun_while_first_executor_is_alive() {
    assert_violations(&[DuplicateExecution], |history| {
        add_execution(history, 3, 1, None)
    });
    assert_violations(&[DuplicateExecution], |history| {
        add_execution(history, 3, 1, Some(6))
    });
}

#[test]
fn p4_uses_later_executions_as_proof_of_life() {
    assert_violations(&[DuplicateExecution], |history| {
        add_execution(history, 3, 1, Some(4));
        let unrelated = IdentityId {
            params_sha256: [3; 32],
            function: 0,
        };
        history
            .executions
            .as_mut()
            .unwrap()
            .push(build_execution(unrelated, 3, 6 * SECOND_US));
    });
}

#[test]
fn p4_detects_third_attempt() {
    assert_violations(&[DuplicateExecution], |history| {
        add_execution(history, 3, 1, Some(2));
        add_execution(history, 4, 3, Some(4));
    });
}

#[test]
fn p5_accepts_only_a_notice_3_s_after_last_progress() {
    assert_violations(&[], |history| add_stalled_request(history, 5_100_000));
    assert_violations(&[LateFailureNotice], |history| {
        add_stalled_request(history, 5_300_000)
    });
    assert_violations(&[EarlyFailureNotice], |history| {
        add_stalled_request(history, 3_000_000)
    });
}
