//! Deletes the outcomes that other code has produced on a fork of the cluster map.
//!
//! An outcome names its version but not the version's digest, and two forks can give one name different
//! code. Only the disk that comes from a fork can tell its outcomes from the valid ones, so it deletes
//! them before any other replica can copy them.

use std::collections::BTreeSet;

use nearfield_membership::{ClusterMap, SHARD_COUNT, VersionState};
use nearfield_wire::binding::{get_own_version, list_callees};
use nearfield_wire::{FunctionName, IdentityRef, Shard};

use super::{Database, get_first_key, get_next_key, read_stored_map};
use crate::limits::SCAN_BATCH_SIZE;
use crate::{OpenError, Storage};

/// The function names and versions that have other code, or none, in a new map.
struct ForkedVersions(BTreeSet<(FunctionName, String)>);

impl ForkedVersions {
    fn new(stored_map: &ClusterMap, map: &ClusterMap) -> Self {
        let is_fork = !map.has_ancestor(stored_map.get_position());
        // A recovery can lose the publication of a version that the stored map has as staged.
        let precedes_recovery = map.find_position(stored_map.get_version()).is_none();
        let mut versions = BTreeSet::new();
        for (name, function) in stored_map.get_functions() {
            for stored in &function.versions {
                let is_kept = map.find_version(name, &stored.version).is_some_and(|new| {
                    new.digest == stored.digest && new.state != VersionState::Staged
                });
                // A replica accepts outcomes from executors with a newer map, so a staged version may have some.
                if !is_kept
                    && (is_fork || precedes_recovery && stored.state == VersionState::Staged)
                    && let Ok(name) = name.parse()
                {
                    versions.insert((name, stored.version.clone()));
                }
            }
        }
        Self(versions)
    }

    /// Returns whether `identity` has one of the versions, as its own or as that of a callee.
    fn matches_identity(&self, identity: IdentityRef) -> bool {
        let bound_version = String::from_utf8_lossy(identity.version);
        self.0.iter().any(|(function, version)| {
            function.as_bytes() == identity.function && version == get_own_version(&bound_version)
                || list_callees(&bound_version).any(|(callee, callee_version)| {
                    callee_version == version && callee == function.to_string()
                })
        })
    }
}

impl<S: Storage> Database<S> {
    /// Must be called before `map` replaces the stored map, so that a crash repeats it.
    pub(super) fn delete_forked_outcomes(&mut self, map: &ClusterMap) -> Result<(), OpenError> {
        let Some(versions) = read_stored_map(&self.storage)?
            .map(|stored_map| ForkedVersions::new(&stored_map, map))
            .filter(|versions| !versions.0.is_empty())
        else {
            return Ok(());
        };
        let (mut start, mut deleted_count) = (get_first_key(0), 0u64);
        loop {
            let records = self.read_outcomes(start, SHARD_COUNT as Shard, SCAN_BATCH_SIZE)?;
            let Some((last_key, _)) = records.last() else {
                break;
            };
            start = get_next_key(*last_key);
            for (key, record) in &records {
                if versions.matches_identity(record.identity.as_ref()) {
                    self.delete_outcome(*key, record)?;
                    deleted_count += 1;
                }
            }
            self.storage.write_log()?;
        }
        tracing::warn!(
            deleted_count,
            versions = ?versions.0,
            "deleted the outcomes of versions that this disk's map had with other code than the cluster's"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use nearfield_membership::{
        BranchId, CodeSource, Function, FunctionVersion, Incarnation, MapDelta, NodeId,
    };

    use super::*;
    use crate::model::create_initial_map;
    use crate::outcome::{OutcomeHeader, OutcomeRecord, Stamp};
    use crate::{Ballot, MemoryStorage, OutcomeKind};

    /// Creates a map in which `/f` and `/g` have version 1, and `/f` also has each of `versions`.
    fn create_map(branch: u64, versions: &[(&str, u8)]) -> ClusterMap {
        let create_function = |versions: &[(&str, u8)]| {
            let versions = [("1", 1)].iter().chain(versions);
            let versions = versions.map(|(version, digest)| FunctionVersion {
                version: (*version).into(),
                digest: [*digest; 32],
                declaration: String::new(),
                files_digest: None,
                retention: None,
                error_retention: None,
                source: CodeSource::Package,
                state: VersionState::Published,
            });
            Arc::new(Function {
                versions: versions.collect(),
                ..Default::default()
            })
        };
        let mut map = ClusterMap::clone(&create_initial_map());
        let functions = [("/f", versions), ("/g", &[])];
        let delta = MapDelta {
            version: map.get_version() + 1,
            parent_branch: map.get_position().branch,
            branch: BranchId(branch),
            functions: (functions.map(|(name, versions)| (name.into(), create_function(versions))))
                .into(),
            ..MapDelta::default()
        };
        map.apply_delta(&delta).unwrap();
        map
    }

    #[test]
    fn a_disk_from_a_fork_keeps_only_the_outcomes_of_the_same_code() {
        let open = |storage, map, generation| {
            Database::open(storage, &map, Incarnation::new(NodeId(0), generation)).unwrap()
        };
        let fork = create_map(1, &[("2", 2), ("3", 3)]);
        let mut database = open(MemoryStorage::new(), fork, 1);
        let identities = [
            ("/f", "1", true),
            ("/f", "2", false),
            ("/f", "2,/g@1", false),
            ("/f", "3", false),
            ("/g", "1,/f@1", true),
            ("/g", "1,/f@2", false),
            ("/g", "2", true),
        ];
        let (mut key, mut expected_keys) = (get_first_key(0), Vec::new());
        for (function, version, is_kept) in identities.repeat(SCAN_BATCH_SIZE) {
            let function: FunctionName = function.parse().unwrap();
            let identity = IdentityRef {
                function: function.as_bytes(),
                version: version.as_bytes(),
                params: b"",
            };
            let header = OutcomeHeader::new(Ballot::ZERO, OutcomeKind::Result, 1, Stamp::default());
            let record = OutcomeRecord::new(header, identity.to_identity(), &Bytes::new());
            database.write_outcome(key, &record, None).unwrap();
            expected_keys.extend(is_kept.then_some(key));
            key = get_next_key(key);
        }

        let database = open(database.storage, create_map(2, &[("2", 4)]), 2);
        let records = database.read_outcomes(get_first_key(0), 1, usize::MAX);
        let keys = Vec::from_iter(records.unwrap().into_iter().map(|(key, _)| key));
        assert!(keys == expected_keys, "{} outcomes remain", keys.len());
    }

    /// Stores an outcome of version 2 of `/f` under `stored_map`, and returns whether `map` keeps it.
    fn keeps_outcome(stored_map: &ClusterMap, map: &ClusterMap) -> bool {
        let open = |storage, map, generation| {
            Database::open(storage, map, Incarnation::new(NodeId(0), generation)).unwrap()
        };
        let mut database = open(MemoryStorage::new(), stored_map, 1);
        let function: FunctionName = "/f".parse().unwrap();
        let identity = IdentityRef {
            function: function.as_bytes(),
            version: b"2",
            params: b"",
        };
        let header = OutcomeHeader::new(Ballot::ZERO, OutcomeKind::Result, 1, Stamp::default());
        let record = OutcomeRecord::new(header, identity.to_identity(), &Bytes::new());
        (database.write_outcome(get_first_key(0), &record, None)).unwrap();
        let database = open(database.storage, map, 2);
        let records = database.read_outcomes(get_first_key(0), 1, usize::MAX);
        !records.unwrap().is_empty()
    }

    /// Returns the successor of `map` in which version 2 of `/f` has `state`.
    fn change_state(map: &ClusterMap, state: VersionState) -> ClusterMap {
        let mut function = Function::clone(&map.get_functions()["/f"]);
        function.versions[1].state = state;
        let delta = MapDelta {
            version: map.get_version() + 1,
            parent_branch: map.get_position().branch,
            branch: map.get_position().branch,
            functions: [("/f".into(), Arc::new(function))].into(),
            ..MapDelta::default()
        };
        let mut successor = map.clone();
        successor.apply_delta(&delta).unwrap();
        successor
    }

    #[test]
    fn a_version_that_a_fork_has_as_staged_keeps_only_the_outcomes_of_the_same_code() {
        let fork = change_state(&create_map(1, &[("2", 2)]), VersionState::Staged);
        assert!(!keeps_outcome(&fork, &create_map(2, &[("2", 4)])));
        assert!(!keeps_outcome(&fork, &create_map(2, &[])));
        assert!(keeps_outcome(&fork, &create_map(2, &[("2", 2)])));
    }

    #[test]
    fn a_staged_version_loses_its_outcomes_if_a_recovery_has_lost_its_publication() {
        let base = change_state(&create_map(1, &[("2", 2)]), VersionState::Staged);
        let mut fields = serde_json::to_value(&base).unwrap();
        let version = base.get_version() + 1_000_000;
        fields["recovery_bases"] = serde_json::json!([[base.get_version(), fields["lineage"]]]);
        fields["lineage"] = serde_json::json!([[version, 2]]);
        fields["version"] = version.into();
        let recovered: ClusterMap = serde_json::from_value(fields).unwrap();
        assert!(recovered.has_ancestor(base.get_position()));
        assert!(!keeps_outcome(&base, &recovered));

        assert!(keeps_outcome(&base, &base));
        for map in [&base, &recovered] {
            let published = change_state(map, VersionState::Published);
            assert!(keeps_outcome(&base, &published));
        }
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "the outcome of the fork's code remains")]
        fn a_version_that_the_stored_fork_lacks_loses_its_outcomes() {
            let is_kept = keeps_outcome(&create_map(1, &[]), &create_map(2, &[("2", 4)]));
            assert!(!is_kept, "the outcome of the fork's code remains");
        }
    }
}
