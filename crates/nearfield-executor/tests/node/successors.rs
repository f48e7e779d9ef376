//! Jobs that are given to a worker before its current run has ended.

use nearfield_executor::{Execution, ExecutionResult};
use nearfield_wire::Priority;

use crate::cluster::*;

/// Returns a cluster whose node 0 has `worker_count` workers, each of which has been running one of
/// the requests from 1 on for all but 1 ms of the measured `runtime_ms`.
fn start_runs(worker_count: u32, runtime_ms: u64) -> Cluster {
    let mut cluster = Cluster::with_slots(worker_count);
    cluster.delivers_executor_messages = false;
    (cluster.hosts[0].node).set_ready_workers(0, worker_count, false);
    cluster.measure_runtime(PLAIN, runtime_ms);
    for number in 1..=worker_count {
        cluster.send_call(0, &create_plain_identity(number), Call::new());
    }
    cluster.advance_time(runtime_ms - 1);
    cluster
}

fn find_execution(cluster: &Cluster, number: u32) -> Option<&Execution> {
    let mut executions = cluster.hosts[0].executions.iter();
    executions.rfind(|execution| execution.identity == create_plain_identity(number))
}

fn count_started_executions(cluster: &Cluster) -> u64 {
    let executor = cluster.hosts[0].node.get_executor().unwrap();
    executor.get_statistics().counters.executions_started
}

fn end_execution(cluster: &mut Cluster, number: u32, execution_result: ExecutionResult) {
    cluster.end_execution(0, &create_plain_identity(number), execution_result);
}

#[test]
fn successor_takes_over_the_slot_of_a_short_run() {
    let mut cluster = start_runs(1, 20);
    for number in [10, 11] {
        cluster.send_call(0, &create_plain_identity(number), Call::new());
    }
    let (predecessor_id, _) = find_execution(&cluster, 10).unwrap().predecessor.unwrap();
    assert_eq!(predecessor_id, find_execution(&cluster, 1).unwrap().id);
    assert_eq!(count_started_executions(&cluster), 2);

    end_execution(&mut cluster, 1, ExecutionResult::Result("".into()));
    assert_eq!(count_started_executions(&cluster), 3);
    assert!(find_execution(&cluster, 11).is_none());
    for number in [10, 11] {
        end_execution(&mut cluster, number, ExecutionResult::Result("".into()));
    }
    cluster.assert_idle();
}

#[test]
fn withdrawn_successor_queues_again_and_uses_no_attempt() {
    let mut cluster = start_runs(1, 20);
    let token = cluster.send_call(0, &create_plain_identity(10), Call::new());
    cluster.advance_time(50);
    end_execution(&mut cluster, 10, ExecutionResult::NotStarted(String::new()));
    assert_eq!(cluster.get_reply(token), None);

    end_execution(&mut cluster, 1, ExecutionResult::Result("".into()));
    let execution = find_execution(&cluster, 10).unwrap();
    assert_eq!((execution.attempt, execution.predecessor), (1, None));
    end_execution(&mut cluster, 10, ExecutionResult::Result("".into()));
    assert_eq!(count_started_executions(&cluster), 3);
    cluster.assert_idle();
}

#[test]
fn job_is_no_successor_of_a_long_run_or_while_another_worker_could_fall_idle() {
    for (worker_count, runtime_ms) in [(1, 100), (2, 20)] {
        let mut cluster = start_runs(worker_count, runtime_ms);
        cluster.send_call(0, &create_plain_identity(10), Call::new());
        assert!(find_execution(&cluster, 10).is_none());
    }
}

#[test]
fn job_of_the_highest_priority_is_the_first_successor() {
    let mut cluster = start_runs(2, 20);
    for (number, priority) in [(10, Priority::Low), (11, Priority::High)] {
        let call = Call {
            priority,
            ..Call::new()
        };
        cluster.send_call(0, &create_plain_identity(number), call);
    }
    let get_id = |number| find_execution(&cluster, number).map_or(u64::MAX, |found| found.id);
    assert!(get_id(11) < get_id(10));
}
