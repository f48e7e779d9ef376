//! Counts and finds results in files and write buffers.

use std::time::{Duration, Instant};

use itertools::Itertools;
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

/// Where a test puts each copy of a result.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Location {
    SameFile,
    NewFile,
    WriteBuffer,
}

fn count_copies(copies: &[StoredResult], location: Location, rules: &DiscardRules) -> (u64, u64) {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    store.put_results(&copies[..1]);
    for copy in &copies[1..] {
        if location != Location::SameFile {
            store.flush_results();
        }
        store.put_results([copy]);
    }
    if location != Location::WriteBuffer {
        store.flush_results();
    }
    assert!(has_result(&store.storage, copies.last().unwrap()));
    let totals = search_store(&store, &ResultQuery::create(rules, None, &[ALL_SHARDS])).0;
    totals.into_values().exactly_one().unwrap()
}

#[test]
fn a_result_with_several_copies_counts_once() {
    let result = build_result(1, 0, 0, 10);
    let rerun = build_result(1, 0, 2 * WINDOW_SECONDS, 10).with_counter(3);
    let mut rules_with_deletion = DiscardRules::default();
    rules_with_deletion.set_map(&[], &[build_deletion(0)]);
    for location in [Location::SameFile, Location::NewFile, Location::WriteBuffer] {
        for copies in [
            vec![result.clone(), result.clone()],
            vec![result.clone(), result.to_repeated()],
            vec![result.clone(), result.clone().with_counter(2)],
            vec![
                result.clone(),
                result.clone().with_counter(2),
                rerun.clone(),
            ],
        ] {
            let totals = count_copies(&copies, location, &DiscardRules::default());
            assert_eq!(totals, (1, 10), "{location:?}, {copies:?}");
        }
        let copies = [result.clone(), rerun.clone().with_map_version(1)];
        assert_eq!(
            count_copies(&copies, location, &rules_with_deletion),
            (1, 10)
        );
    }
}

#[test]
fn copies_in_merged_runs_and_in_divided_files_count_once() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    // Too few files for a merge, which would drop the copies.
    for round in 0..8 {
        let indexes = 50 * round..50 * round + 150;
        let results = indexes.map(|index| build_result(index, 0, index, 10).with_counter(round));
        store.put_results(&Vec::from_iter(results));
        store.flush_results();
    }
    let index_files = || list_files(directory.path(), "index");
    store.wait_until("runs are merged", |_| !index_files().is_empty());
    for (saved_before, expected_count) in [(None, 500), (Some(222), 222)] {
        let selector = Selector {
            saved_before,
            ..Selector::new(build_function(0))
        };
        let query = ResultQuery::create(&DiscardRules::default(), Some(selector), &[ALL_SHARDS]);
        let totals = Vec::from_iter(search_store(&store, &query).0.into_values());
        assert_eq!(totals, [(expected_count, 10 * expected_count)]);
    }
}
