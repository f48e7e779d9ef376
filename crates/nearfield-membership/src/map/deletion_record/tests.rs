//! Checks restored deletions against a model in which every map version has a unique identifier.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_wire::compute_sha256;
use proptest::prelude::*;
use proptest::test_runner::{Config, RngSeed, TestRunner};

use super::*;
use crate::map::{Draft, rebuild_map};
use crate::{AgeCounter, BranchId, ClusterId, MapDelta, NodeDescriptor, REMOVED_RULE};

const KEY_COUNT: u8 = 3;

/// Selects the outcome of `key`, or with `None` those of every key.
fn create_selector(key: Option<u8>) -> Selector {
    Selector {
        params_sha256: key.map(|key| compute_sha256(&[key])),
        ..Selector::new("/f".parse().unwrap())
    }
}

fn create_map(cluster_id: u64) -> ClusterMap {
    let descriptors = ["a", "b"].map(|name| NodeDescriptor {
        name: name.into(),
        zone: name.into(),
        address: name.into(),
        is_witness: false,
    });
    ClusterMap::new(ClusterId(cluster_id), descriptors.into(), 2).unwrap()
}

fn create_record_of_0_6_0(end_version: u64) -> DeletionRecord {
    DeletionRecord {
        selector: create_selector(None).restrict_to_saved_before(100),
        end_version,
        history: History::without_terms(ClusterId(1)),
        predates_age_counter: true,
    }
}

/// The disks of a cluster, which hold an outcome of each key for each map version.
#[derive(Clone)]
struct Disks {
    map: ClusterMap,
    /// The unique identifier of each version of `map`.
    version_ids: BTreeMap<u64, u64>,
}

struct Model {
    disks: Disks,
    copies: Vec<Disks>,
    /// Each record, with the identifiers of the versions that preceded it.
    log: Vec<(DeletionRecord, BTreeSet<u64>)>,
    branch: BranchId,
    next_id: u64,
}

#[derive(Clone, Debug)]
enum Event {
    Commit,
    Elect,
    Recover,
    Delete(Option<u8>),
    Backup,
    CopyDisks,
    PutBackDisks(usize),
    Restore,
}

impl Model {
    fn new() -> Self {
        let disks = Disks {
            map: create_map(1),
            version_ids: [(1, 0)].into(),
        };
        Self {
            copies: vec![disks.clone()],
            disks,
            log: Vec::new(),
            branch: BranchId(1),
            next_id: 1,
        }
    }

    fn record_version(&mut self) {
        (self.disks.version_ids).insert(self.disks.map.get_version(), self.next_id);
        self.next_id += 1;
    }

    fn commit_version(&mut self, edit: impl FnOnce(&mut Draft)) {
        let mut draft = Draft::new(&self.disks.map);
        draft.set_active_version("/f", &self.next_id.to_string());
        edit(&mut draft);
        let delta: MapDelta = draft.into_delta(self.branch).unwrap();
        self.disks.map.apply_delta(&delta).unwrap();
        self.record_version();
    }

    fn start_term(&mut self) {
        self.branch.0 += 1;
        self.commit_version(|_| {});
    }

    /// Commits the first version after an upgrade from release 0.6.0, and returns its number.
    fn start_age_counter(&mut self) -> u64 {
        self.branch.0 += 1;
        let epoch = self.disks.map.get_position();
        self.commit_version(|draft| {
            draft.set_age(AgeCounter {
                epoch,
                seconds: 90,
                doubtful_seconds: 0,
                reading_seconds: 90,
            })
        });
        self.disks.map.get_version()
    }

    fn list_records(&self) -> impl Iterator<Item = &DeletionRecord> {
        self.log.iter().map(|(record, _)| record)
    }

    fn restore_deletions(&mut self) -> usize {
        let missing = self.disks.map.list_missing_deletions(self.list_records());
        for (selector, restoration) in &missing {
            self.commit_version(|draft| {
                draft.add_restored_deletion(selector.clone(), *restoration)
            });
        }
        missing.len()
    }

    fn is_deleted(&self, key: u8, map_version: u64) -> bool {
        (self
            .disks
            .map
            .find_deletion(&create_selector(Some(key)), map_version))
        .is_some()
    }

    fn check_deletions(&self) {
        for (map_version, id) in &self.disks.version_ids {
            for key in 0..KEY_COUNT {
                let expected = self.log.iter().any(|(record, preceding_ids)| {
                    preceding_ids.contains(id)
                        && record.selector.covers(&create_selector(Some(key)))
                });
                assert_eq!(
                    self.is_deleted(key, *map_version),
                    expected,
                    "the deletion of key {key} at map version {map_version} differs from the original"
                );
            }
        }
    }

    fn apply_event(&mut self, event: &Event) {
        match *event {
            Event::Commit => self.commit_version(|_| {}),
            Event::Elect => self.start_term(),
            Event::Recover => {
                self.branch.0 += 1;
                self.disks.map = rebuild_map(&self.disks.map, &BTreeMap::new(), self.branch);
                self.record_version();
            }
            Event::Delete(key) => {
                let preceding_ids = self.disks.version_ids.values().copied().collect();
                self.commit_version(|draft| draft.add_deletion(create_selector(key)));
                let (selector, map) = (create_selector(key), &self.disks.map);
                let record = DeletionRecord::new(selector, map.get_version(), &map.get_history());
                self.log.push((record, preceding_ids));
            }
            // What a backup adds to the log must delete nothing by itself.
            Event::Backup => {
                let records = self
                    .disks
                    .map
                    .list_unrecorded_deletions(self.list_records());
                (self.log).extend(records.into_iter().map(|record| (record, BTreeSet::new())));
            }
            Event::CopyDisks => self.copies.push(self.disks.clone()),
            Event::PutBackDisks(index) => {
                self.disks = self.copies[index % self.copies.len()].clone();
                self.start_term();
            }
            Event::Restore => {
                self.restore_deletions();
                self.check_deletions();
                assert_eq!(self.restore_deletions(), 0, "a repetition commits again");
            }
        }
    }

    fn apply_events(&mut self, events: &[Event]) {
        events.iter().for_each(|event| self.apply_event(event));
    }
}

#[test]
fn restore_deletes_exactly_what_preceded_each_deletion() {
    let event = prop_oneof![
        Just(Event::Commit),
        Just(Event::Elect),
        Just(Event::Recover),
        proptest::option::weighted(0.8, 0..KEY_COUNT).prop_map(Event::Delete),
        proptest::option::weighted(0.8, 0..KEY_COUNT).prop_map(Event::Delete),
        Just(Event::Backup),
        Just(Event::CopyDisks),
        (0..16_usize).prop_map(Event::PutBackDisks),
        Just(Event::Restore),
    ];
    let mut runner = TestRunner::new(Config {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    });
    let result = runner.run(&prop::collection::vec(event, 0..60), |events| {
        let mut model = Model::new();
        model.apply_events(&events);
        model.apply_event(&Event::Restore);
        Ok(())
    });
    result.unwrap();
}

#[test]
#[should_panic(expected = "differs from the original")]
fn restore_deletes_later_outcomes_without_that_rule() {
    REMOVED_RULE.set(Some(Rule::EndDeletionsAtFork));
    restore_deletes_exactly_what_preceded_each_deletion();
}

#[test]
fn a_backup_records_the_deletions_that_the_log_lacks() {
    let mut model = Model::new();
    model.apply_events(&[Event::Elect, Event::CopyDisks, Event::Delete(Some(0))]);
    model.apply_events(&[Event::Recover, Event::Delete(Some(1)), Event::Elect]);
    let records = Vec::from_iter(model.list_records().cloned());
    let map = &model.disks.map;
    assert_eq!(map.list_unrecorded_deletions([]), records);
    assert_eq!(map.list_unrecorded_deletions(&records[..1]), records[1..]);
}

#[test]
fn another_cluster_needs_no_deletion() {
    let mut model = Model::new();
    model.apply_event(&Event::Delete(None));
    assert_eq!(
        create_map(2).list_missing_deletions(model.list_records()),
        []
    );
}

#[test]
fn a_repetition_commits_nothing_after_the_map_has_forgotten_its_terms() {
    let mut model = Model::new();
    model.apply_events(&vec![Event::Commit; 1000]);
    model.apply_events(&[Event::Delete(None), Event::PutBackDisks(0), Event::Restore]);
    model.apply_events(&vec![Event::Elect; 300]);
    assert_eq!(model.restore_deletions(), 0);
}

#[test]
fn a_deletion_applies_to_disks_that_are_older_than_its_history() {
    let mut model = Model::new();
    model.apply_events(&[Event::Elect, Event::CopyDisks]);
    model.apply_events(&vec![Event::Elect; 300]);
    model.apply_events(&[Event::Delete(None), Event::PutBackDisks(1)]);
    assert_eq!(model.restore_deletions(), 1);
    assert!(model.is_deleted(0, model.copies[1].map.get_version()));
    assert!(!model.is_deleted(0, model.disks.map.get_version()));
    model.apply_event(&Event::Commit);
    assert_eq!(model.restore_deletions(), 0);
}

#[test]
fn a_record_without_a_history_is_restored_once() {
    let record = create_record_of_0_6_0(50);
    let count_missing = |edit: &dyn Fn(&mut ClusterMap)| {
        let mut map = create_map(1);
        map.version = 60;
        edit(&mut map);
        map.list_missing_deletions([&record]).len()
    };
    for (number, selector, expected_count) in [
        // An earlier deletion, the original, and its restoration by release 0.6.0.
        (49, create_selector(None), 1),
        (50, create_selector(None), 0),
        (9, record.selector.clone(), 0),
    ] {
        let append =
            |map: &mut ClusterMap| map.append_deletion(Deletion::new(number, selector.clone()));
        assert_eq!(count_missing(&append), expected_count, "number {number}");
    }

    let mut model = Model::new();
    model.log.push((record, BTreeSet::new()));
    assert_eq!([(); 2].map(|()| model.restore_deletions()), [1, 0]);
}

#[test]
fn a_record_of_0_6_0_spares_the_versions_since_the_upgrade() {
    let (copy, recovery) = (Event::Commit, Event::Recover);
    // The last `end_version` follows a recovery in the lost history.
    for (event, end_version) in [(&copy, 50), (&recovery, 50), (&recovery, 5_000_000)] {
        let mut model = Model::new();
        model.apply_events(&[Event::Elect, event.clone()]);
        let upgrade_version = model.start_age_counter();
        model.apply_events(&[Event::Commit, Event::Elect]);
        let record = create_record_of_0_6_0(end_version);
        model.log.push((record.clone(), BTreeSet::new()));
        assert_eq!(model.restore_deletions(), 1);
        model.apply_event(&Event::Recover);
        assert_eq!(model.restore_deletions(), 0);

        let map = &model.disks.map;
        let end_versions = Vec::from_iter(map.deletions.iter().map(Deletion::get_end_version));
        assert_eq!(end_versions, [end_version.min(upgrade_version)]);
        assert_eq!(map.list_unrecorded_deletions([&record]), []);
    }
}

#[test]
fn a_record_whose_terms_the_map_had_forgotten_covers_the_versions_since_the_upgrade() {
    let mut model = Model::new();
    let upgrade_version = model.start_age_counter();
    model.apply_events(&[Event::CopyDisks, Event::Delete(None)]);
    model.apply_events(&vec![Event::Elect; 300]);
    model.log.clear();
    model.apply_events(&[Event::Backup, Event::PutBackDisks(1)]);
    assert_eq!(model.log[0].0.history, History::without_terms(ClusterId(1)));
    assert_eq!(model.restore_deletions(), 1);
    assert!(model.is_deleted(0, upgrade_version));
}

/// A replica accepts outcomes from executors whose maps are newer than its own. Its report then makes the
/// controllers ask for a recovery.
#[test]
fn after_a_recovery_a_deletion_covers_outcomes_that_are_newer_than_every_map() {
    let mut model = Model::new();
    model.apply_events(&[Event::Elect, Event::CopyDisks, Event::Commit]);
    let map_version = model.disks.map.get_version();
    model.apply_event(&Event::Delete(None));
    model.disks = model.copies[1].clone();
    model.apply_events(&[Event::Recover, Event::Restore]);
    assert!(model.is_deleted(0, map_version), "the outcome has returned");
}

#[test]
fn a_deletion_spares_later_outcomes_after_hundreds_of_terms() {
    for (terms_before_deletion, terms_before_restore) in [(300, 0), (0, 300), (300, 300)] {
        let mut model = Model::new();
        model.commit_version(|draft| draft.raise_protocol_version(2));
        model.apply_events(&[Event::Elect, Event::CopyDisks]);
        model.apply_events(&vec![Event::Commit; 400]);
        model.apply_events(&vec![Event::Elect; terms_before_deletion]);
        model.apply_events(&[Event::Delete(None), Event::PutBackDisks(1)]);
        model.apply_events(&vec![Event::Elect; terms_before_restore]);
        model.apply_event(&Event::Restore);
    }
}
