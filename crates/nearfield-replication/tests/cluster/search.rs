//! Finding outcomes without their parameters.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use nearfield_replication::{
    FailureReason, Match, MemoryStorage, ResultSample, Storage, StoredResult, Table,
};
use nearfield_wire::{Identity, Selector};

use crate::harness::{Call, Cluster};
use crate::node::create_identity;

pub fn select_all() -> Selector {
    Selector::new("/ocr".parse().unwrap())
}

pub fn list_results(disk: &MemoryStorage) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut entries = Vec::new();
    let mut visit = |key: &[u8], value: &[u8]| {
        entries.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    };
    (disk.scan(Table::Results, &[], &[u8::MAX], &mut visit)).unwrap();
    entries
}

pub fn put_results(disk: &mut MemoryStorage, entries: &[(Vec<u8>, Vec<u8>)]) {
    (entries.iter()).for_each(|(key, value)| disk.put(Table::Results, key, value).unwrap());
}

/// Stores the results of `disk` as releases up to 0.6.0 did, and returns their former entries.
pub fn move_results_to_outcomes(disk: &mut MemoryStorage) -> Vec<(Vec<u8>, Vec<u8>)> {
    let entries = list_results(disk);
    for (key, value) in &entries {
        disk.delete(Table::Results, key).unwrap();
        disk.put(Table::Outcomes, &key[..32], value).unwrap();
    }
    entries
}

fn search_nodes(cluster: &mut Cluster, selector: &Selector, only_failures: bool) -> Vec<Match> {
    let mut matches = Vec::new();
    for node in 0..cluster.nodes.len() {
        let (engine, mut start) = (cluster.get_engine(node), None);
        loop {
            let page = match only_failures {
                true => engine.borrow_search().search_failures(selector, start),
                false => engine.borrow_search().search_outcomes(selector, start),
            };
            let page = page.unwrap();
            matches.extend(page.matches);
            start = page.next_key;
            if start.is_none() {
                break;
            }
        }
        if !only_failures {
            let [query, count_query] = [false, true].map(|is_count| {
                engine
                    .borrow_search()
                    .create_result_query(Some(selector.clone()), is_count)
            });
            let mut visit = |key: &[u8], value: &[u8]| {
                let result = StoredResult::decode_entry(key, value).unwrap();
                matches.extend(query.matches(&result).then(|| Match {
                    identity: result.get_identity().to_identity(),
                    has_time: true,
                    is_counted: count_query.matches(&result),
                }));
                ControlFlow::Continue(())
            };
            (engine
                .get_storage()
                .scan(Table::Results, &[], &[u8::MAX], &mut visit))
            .unwrap();
        }
    }
    matches
}

fn find_failures(cluster: &mut Cluster, selector: &Selector) -> BTreeSet<Identity> {
    search_nodes(cluster, selector, true)
        .into_iter()
        .map(|found| found.identity)
        .collect()
}

#[test]
fn each_outcome_is_counted_once() {
    let mut cluster = Cluster::start(4);
    cluster.expect_outcomes(Call::Claim, 0, 0..2000);
    cluster.run_for_millis(100);
    let matches = search_nodes(&mut cluster, &select_all(), false);
    assert_eq!(
        matches.iter().filter(|found| found.is_counted).count(),
        2000
    );
    let other_function = Selector::new("/other".parse().unwrap());
    assert_eq!(search_nodes(&mut cluster, &other_function, false), []);
}

#[test]
fn a_mutable_outcome_does_not_count_beside_a_result() {
    let mut cluster = Cluster::start(3);
    cluster.expect_outcomes(Call::Claim, 0, 0..100);
    cluster.run_for_millis(3000);
    let count_mutable_outcomes = |cluster: &mut Cluster| {
        (0..3).fold([0, 0], |[searched_count, sampled_count], node| {
            let (engine, mut sample) = (cluster.get_engine(node), ResultSample::default());
            let matches = engine
                .borrow_search()
                .search_outcomes(&select_all(), None)
                .unwrap()
                .matches;
            while engine.borrow_search().extend_sample(&mut sample).unwrap() {}
            [
                searched_count + matches.iter().filter(|found| found.is_counted).count() as u64,
                sampled_count + sample.totals.values().map(|sums| sums.0).sum::<u64>(),
            ]
        })
    };
    let entries =
        [0, 1, 2].map(|node| move_results_to_outcomes(cluster.get_engine(node).get_storage_mut()));
    assert_eq!(count_mutable_outcomes(&mut cluster), [100, 100]);
    for (node, entries) in entries.iter().enumerate() {
        put_results(cluster.get_engine(node).get_storage_mut(), entries);
    }
    assert_eq!(count_mutable_outcomes(&mut cluster), [0, 0]);
}

#[test]
fn exhausted_identity_that_nobody_has_requested_again_is_found() {
    let mut cluster = Cluster::start(4);
    // The first sweep creates the index.
    cluster.run_for_millis(3000);
    let executors = [cluster.get_replicas(0)[0], cluster.find_non_replica(1)];
    for _ in 0..2 {
        for (request, executor) in (0..).zip(executors) {
            cluster.start_execution(executor, request, 60);
            cluster.restart_node(executor);
            cluster.wait_until_replicated();
        }
    }
    assert_eq!(
        find_failures(&mut cluster, &select_all()),
        (0..2).map(create_identity).collect()
    );
    for (request, executor) in (0..).zip(executors) {
        cluster.run_call(Call::Reset, executor, request);
        cluster.history.allow_rerun(request);
    }
    assert_eq!(find_failures(&mut cluster, &select_all()), [].into());
    cluster.expect_outcomes(Call::Claim, 0, 0..2);
}

#[test]
fn second_attempt_that_succeeds_is_no_failure() {
    let mut cluster = Cluster::start(4);
    // The first sweep creates the index.
    cluster.run_for_millis(3000);
    for (request, executor) in [
        (0, cluster.get_replicas(0)[0]),
        (1, cluster.find_non_replica(1)),
    ] {
        cluster.start_execution(executor, request, 60);
        cluster.restart_node(executor);
        cluster.wait_until_replicated();
        cluster.expect_outcome(Call::Claim, executor, request);
    }
    assert_eq!(find_failures(&mut cluster, &select_all()), [].into());
}

#[test]
fn errors_and_exhausted_identities_are_found_until_they_are_reset() {
    let mut cluster = Cluster::start(4);
    cluster.expect_outcomes(Call::Claim, 0, 1000..1100);
    cluster.function.result_bytes = None;
    cluster.expect_outcomes(Call::Claim, 0, 1..1000);
    cluster.run_for_millis(3000);
    for _ in 0..2 {
        cluster.start_execution(0, 0, 60);
        cluster.restart_node(0);
        cluster.wait_until_replicated();
    }
    cluster.expect_failure(1, 0, FailureReason::Exhausted);
    assert_eq!(
        find_failures(&mut cluster, &select_all()),
        (0..1000).map(create_identity).collect()
    );

    let recent = Selector {
        saved_since: Some(2),
        ..select_all()
    };
    assert_eq!(
        find_failures(&mut cluster, &recent),
        [create_identity(0)].into()
    );
    let params_sha256 = Some(create_identity(7).as_ref().compute_params_sha256());
    let by_digest = Selector {
        params_sha256,
        ..select_all()
    };
    assert_eq!(
        find_failures(&mut cluster, &by_digest),
        [create_identity(7)].into()
    );

    (0..1000).for_each(|request| cluster.start_call(Call::Reset, 1, request));
    cluster.wait_until_idle();
    // The notices of the resets are still in transit.
    cluster.run_for_millis(1);
    assert_eq!(find_failures(&mut cluster, &select_all()), [].into());
}

#[test]
fn reset_through_another_node_removes_the_executors_index_entry() {
    let mut cluster = Cluster::start(4);
    // The first sweep creates the index.
    cluster.run_for_millis(3000);
    let (executor, replica) = (cluster.find_non_replica(0), cluster.get_replicas(0)[0]);
    for _ in 0..2 {
        cluster.start_execution(executor, 0, 60);
        cluster.restart_node(executor);
        cluster.wait_until_replicated();
    }
    cluster.run_call(Call::Reset, replica, 0);
    // The notice of the reset is still in transit.
    cluster.run_for_millis(1);
    assert_eq!(find_failures(&mut cluster, &select_all()), [].into());
}

#[test]
fn request_that_has_crashed_one_node_is_found() {
    for next_call in [Call::Claim, Call::Reset] {
        let mut cluster = Cluster::start(4);
        cluster.raise_protocol_version();
        // The first sweep creates the index.
        cluster.run_for_millis(3000);
        cluster.start_execution(0, 0, 60);
        cluster.restart_node(0);
        cluster.wait_until_replicated();
        assert_eq!(
            find_failures(&mut cluster, &select_all()),
            [create_identity(0)].into()
        );
        cluster.run_call(next_call, 1, 0);
        cluster.run_for_millis(1000);
        assert_eq!(find_failures(&mut cluster, &select_all()), [].into());
    }
}
