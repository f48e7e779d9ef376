//! Only the code that an earlier release has saved outcomes for keeps its bare label in keys.

use nearfield_membership::migration::released;
use nearfield_membership::*;
use serde_json::{Value, json};

use crate::cluster::*;

const NAME: &str = "/f";

/// Returns an installed version in the format of release 0.6.0. Its digest is made of `code`.
fn create_released_version(label: &str, code: u8, state: &str) -> Value {
    json!({
        "version": label, "digest": vec![code; 32], "declaration": "", "state": state,
        "source": {"installed": {"file_digests": {}}},
    })
}

fn create_version(label: &str, code: u8) -> FunctionVersion {
    let json = json!({"versions": [create_released_version(label, code, "published")]});
    let function: released::Function = serde_json::from_value(json).unwrap();
    Function::from(function).versions.remove(0)
}

fn migrate_map(functions: Value) -> ClusterMap {
    let json = json!({
        "cluster_id": 1, "version": 1, "copyset_width": 2, "nodes": [], "copysets": [],
        "active_versions": {}, "functions": functions,
    });
    (serde_json::from_value::<released::ClusterMap>(json).unwrap()).into()
}

fn propose_versions(cluster: &mut Cluster, host_indexes: &[usize], versions: &[FunctionVersion]) {
    for index in host_indexes {
        let proposals = versions.iter().map(|version| VersionProposal {
            function: NAME.into(),
            version: version.clone(),
            is_default: false,
        });
        (cluster.hosts[*index].agent).set_proposals(proposals.collect());
    }
}

#[test]
fn a_migrated_version_is_bare_in_every_state_that_may_have_outcomes() {
    let versions = [
        (1, "published"),
        (2, "retired"),
        (3, "restaged"),
        (4, "staged"),
    ]
    .map(|(code, state)| create_released_version(&code.to_string(), code, state));
    let map = migrate_map(json!({NAME: {"versions": versions}}));
    assert_eq!(
        map.qualify_version(NAME, "1,/f@2,/f@3,/f@4,/f@5"),
        "1,/f@2,/f@3,/f@4#040404040404,/f@5"
    );
    for (label, code, expected) in [
        ("1", 1, "1"),
        ("2", 2, "2"),
        ("4", 9, "4#090909090909"),
        ("5", 5, "5#050505050505"),
    ] {
        let version = create_version(label, code);
        let change = FunctionChange::Deploy(version.clone().into());
        let function = change.apply_to(&map, NAME).unwrap();
        assert_eq!(function.qualify_version(&version), expected);
    }
}

#[test]
fn a_map_has_unpinned_outcomes_until_an_earlier_release_pins_a_function() {
    let functions = json!({NAME: {"versions": [create_released_version("1", 1, "published")]}});
    let mut map = migrate_map(json!({}));
    assert!(map.may_have_unpinned_outcomes("/g"));
    let delta = json!({
        "version": 2, "nodes": [], "copysets": [], "active_versions": {}, "functions": functions,
    });
    let delta: released::MapDelta = serde_json::from_value(delta).unwrap();
    map.apply_delta(&delta.into()).unwrap();
    assert!(!map.may_have_unpinned_outcomes("/g"));
    assert!(!migrate_map(functions).may_have_unpinned_outcomes("/g"));
}

#[test]
fn only_the_first_proposals_after_an_upgrade_from_release_0_3_0_are_bare() {
    for (predates_pinning, expected) in [
        (true, "1,/f@2,/f@3#030303030303"),
        (false, "1#010101010101,/f@2#020202020202,/f@3#030303030303"),
    ] {
        let mut cluster = Cluster::start(3, 3);
        let mut fields = serde_json::to_value(cluster.get_map()).unwrap();
        fields["predates_pinning"] = predates_pinning.into();
        cluster.restart_controller(Some(serde_json::from_value(fields).unwrap()));
        cluster.run_for(seconds(5));
        let versions = [1, 2, 3].map(|code| create_version(&code.to_string(), code));
        // Version 2 lacks a majority, so it is pinned later than version 1.
        propose_versions(&mut cluster, &[0], &versions[..2]);
        propose_versions(&mut cluster, &[1, 2], &versions[..1]);
        cluster.run_for(seconds(5));
        propose_versions(&mut cluster, &[0, 1, 2], &versions[2..]);
        cluster.run_for(seconds(5));
        let map = cluster.get_map();
        assert_eq!(map.get_functions()[NAME].versions, versions);
        assert_eq!(map.qualify_version(NAME, "1,/f@2,/f@3"), expected);
    }
}
