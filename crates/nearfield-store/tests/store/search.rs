//! Counts and finds results in files and write buffers.

use std::time::{Duration, Instant};

use nearfield_membership::Deletion;
use nearfield_replication::{DiscardRules, ResultQuery, StoredResult};
use nearfield_store::{ResultTotals, SearchOutput};
use nearfield_wire::{Identity, Selector};
use tempfile::TempDir;

use crate::fixture::TestStore;
use crate::result_fixture::*;

fn search_store(store: &TestStore, query: &ResultQuery) -> (ResultTotals, Vec<Identity>) {
    let blocks = ALL_SHARDS.step_by(512).map(|start| start..start + 512);
    let (mut output, deadline) = (
        SearchOutput::default(),
        Instant::now() + Duration::from_secs(60),
    );
    let search = store.storage.prepare_search(query.clone());
    search
        .run_blocks(blocks, deadline, &mut output, |_| true)
        .unwrap();
    (output.totals, output.identities)
}

fn select_params(function: u64, result: &StoredResult) -> Selector {
    Selector {
        params_sha256: Some(result.get_identity().compute_params_sha256()),
        ..Selector::new(build_function(function))
    }
}

#[test]
fn counts_are_exact_under_every_rule_and_selector() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    let results = Vec::from_iter(
        (0..6000).map(|index| build_result(index, index % 3, index, (index % 200) as usize)),
    );
    store.put_results(&results);
    store.put_results(&Vec::from_iter(
        results[5000..].iter().map(StoredResult::to_repeated),
    ));

    let older = Selector {
        saved_before: Some(2500),
        ..Selector::new(build_function(0))
    };
    let deletions = [
        older.clone(),
        select_params(1, &results[1000]),
        select_params(2, &results[5999]),
    ]
    .map(|selector| Deletion::new(1, selector));
    let selectors = [
        None,
        Some(Selector::new(build_function(1))),
        Some(Selector::for_version(build_function(1), "2", None)),
        Some(older),
        Some(select_params(1, &results[1000])),
        Some(select_params(0, &results[5997])),
    ];
    for (retentions, deletions) in [
        (&[][..], &[][..]),
        (&[(build_function(2), 3000)], &[]),
        (&[], &deletions),
    ] {
        let mut rules = DiscardRules::default();
        rules.set_map(retentions, deletions);
        rules.set_age(6000);
        for (selector, shards) in
            itertools::iproduct!(&selectors, [&[ALL_SHARDS][..], &[7..300, 400..2000]])
        {
            let query = ResultQuery::create(&rules, selector.clone(), shards);
            let (mut totals, mut identities) = (ResultTotals::new(), Vec::new());
            for result in results.iter().filter(|result| query.matches(result)) {
                let identity = result.get_identity();
                let sums = (totals.entry((identity.function.into(), identity.version.into())))
                    .or_default();
                *sums = (sums.0 + 1, sums.1 + result.get_content_length() as u64);
                identities.extend(query.get_params_sha256().map(|_| identity.to_identity()));
            }
            assert_eq!(
                search_store(&store, &query),
                (totals, identities),
                "{selector:?}"
            );
        }
    }
}

fn count_result_with_two_ballots(is_flushed_between: bool) -> u64 {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    store.put_results([&build_result(1, 0, 0, 10)]);
    if is_flushed_between {
        store.flush_results();
    }
    store.put_results([&build_result(1, 0, 0, 10).with_counter(2)]);
    store.flush_results();
    assert!(has_result(
        &store.storage,
        &build_result(1, 0, 0, 10).with_counter(2)
    ));
    let query = ResultQuery::create(&DiscardRules::default(), None, &[ALL_SHARDS]);
    search_store(&store, &query)
        .0
        .values()
        .map(|sums| sums.0)
        .sum()
}

#[test]
fn a_result_that_is_stored_again_under_a_higher_ballot_counts_once() {
    assert_eq!(count_result_with_two_ballots(false), 1);
}

mod known_issues {
    #[test]
    #[should_panic(expected = "the result counts twice")]
    fn a_result_with_copies_in_two_files_counts_once() {
        assert_eq!(
            super::count_result_with_two_ballots(true),
            1,
            "the result counts twice"
        );
    }
}
