//! Two replicas of a shard are slow or lost.

use std::collections::HashSet;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_wire::{ErrorCode, Role};

use crate::cluster::{Request, start_cluster, wait_until_idle};
use crate::load::Load;
use crate::measurement::{compute_interval, read_unix_us, record_time};

#[test]
fn result_waits_for_its_second_copy_and_runs_once() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let load = Load::start_port(&cluster, 6)?;
    let plan = Request::new_plan(1, 1500);
    let caller = plan.spawn_caller(&cluster, "edge-0")?;
    let execution = plan.wait_for_execution(&cluster, 0)?;

    let mut replicas = cluster.list_nodes(Role::Compute)?;
    replicas.retain(|node| node.name != execution.node);
    let apply_to_replicas = |action| {
        replicas
            .iter()
            .try_for_each(|node| cluster.apply_fault(action, &node.name))
    };
    apply_to_replicas(FaultAction::Pause)?;
    sleep(Duration::from_millis(5500));
    let resume_us = read_unix_us();
    apply_to_replicas(FaultAction::Resume)?;

    let replies = caller.wait_for_replies()?;
    replies.get_failure_notice_us()?;
    replies.expect_result_of(&execution)?;
    assert!(
        replies.last_received_us > resume_us,
        "the result arrived with one copy"
    );
    load.check_promises()?;
    assert_eq!(plan.count_executions(&cluster)?, 1);
    wait_until_idle(&cluster)
}

#[test]
#[ignore = "waits for a lease to expire"]
fn shards_that_lose_two_of_six_nodes_continue_from_the_survivor() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let saved = Load::start_distinct(&cluster, 1, 300, 1)?.check_promises()?;
    let load = Load::start_port(&cluster, 18)?;
    let fault_us = read_unix_us();
    for node in ["compute-0", "compute-2"] {
        cluster.apply_fault(FaultAction::Kill, node)?;
    }
    let end_of_fault_us = read_unix_us();

    // An identity stays in doubt if the survivor has its grant and not its outcome. That includes
    // one whose result a device received just before the loss.
    let requests = load.check_promises()?;
    let doubt_interval = fault_us - 100_000..=end_of_fault_us;
    let in_doubt: HashSet<_> = requests
        .0
        .iter()
        .filter(|request| !request.is_repeat && doubt_interval.contains(&request.sent_us))
        .map(|request| request.identity)
        .collect();
    let requests = requests
        .select_unclaimed(end_of_fault_us)
        .select_requests(|request| !in_doubt.contains(&request.identity));
    let failed = requests.select_requests(|request| request.get_failure().is_some());
    let recovery_us = failed
        .0
        .iter()
        .map(|request| request.sent_us)
        .max()
        .unwrap_or(fault_us);
    let outage =
        requests.select_requests(|request| request.sent_us <= recovery_us && !request.is_repeat);
    let errors = outage.count_errors();
    // The two nodes share at most half of the shards, and the other shards must not notice.
    assert!(
        errors
            .keys()
            .all(|code| matches!(code, ErrorCode::Unavailable | ErrorCode::DeadlineExceeded)),
        "{errors:?}"
    );
    assert!(
        errors.values().sum::<usize>() * 10 < outage.0.len() * 6,
        "{errors:?} of {}",
        outage.0.len()
    );
    assert!(
        requests
            .0
            .iter()
            .any(|request| request.sent_us > recovery_us + 1_000_000),
        "the shards did not recover"
    );
    Load::start_distinct(&cluster, 1, 300, 1)?
        .check_promises()?
        .expect_same_results(&saved);

    record_time(
        "loss to the last failed request",
        compute_interval(fault_us, recovery_us),
        15_000,
    );
    // For the first 2 s requests wait for the replicas, which may only be restarting.
    let refused = failed.select_requests(|request| request.sent_us > fault_us + 3_000_000);
    assert_eq!(
        Vec::from_iter(refused.count_errors().into_keys()),
        [ErrorCode::Unavailable]
    );
    let description = format!(
        "{errors:?} of {} new requests; median `unavailable` reply",
        outage.0.len()
    );
    record_time(&description, refused.compute_latency(0.5), 500);
    wait_until_idle(&cluster)
}
