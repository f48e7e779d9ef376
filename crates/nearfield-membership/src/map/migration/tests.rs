use std::time::Duration;

use serde_json::json;

use super::*;
use crate::function::{FunctionConfig, FunctionKind};

const RELEASED_CONFIG: &str = r#"{"name":"/f","version":"1","kind":"program","command":["/srv/f/run"],"directory":"/srv/f","files":null,"requirements":null,"environment":{},"concurrency":null,"class":"short","max_runtime":"1m","startup_timeout":"1m","progress":"automatic","nodes":null,"labels":[],"blobs":[],"retention":null,"error_retention":null,"max_requests_per_worker":null,"max_batch_size":1}"#;

fn migrate_version(declaration: &str) -> FunctionVersion {
    let json = json!({
        "version": "1", "digest": vec![0; 32], "declaration": declaration,
        "source": "package", "state": "published",
    });
    let old: released::FunctionVersion = serde_json::from_value(json).unwrap();
    old.into()
}

#[test]
fn whitespace_of_a_declaration_becomes_the_text_that_this_release_writes() {
    for bits in 0..8 {
        let [is_unconfirmed, relocates, predates_calls] = [1, 2, 4].map(|bit| bits & bit != 0);
        let mut old = RELEASED_CONFIG.to_owned();
        old.extend(relocates.then_some('\t'));
        old.extend((!predates_calls).then_some('\n'));
        old.insert_str(0, if is_unconfirmed { " " } else { "" });
        let version = migrate_version(&old);

        let config = FunctionConfig::from_declaration(&version.declaration).unwrap();
        assert_eq!(config.kind, FunctionKind::Program);
        assert_eq!(config.predates_calls, predates_calls);
        assert_eq!(config.relocates_embedded_paths, relocates);
        assert_eq!(version.has_unconfirmed_settings(), is_unconfirmed);
        let mut expected = FunctionVersion {
            declaration: config.to_declaration(),
            ..version.clone()
        };
        if is_unconfirmed {
            expected.mark_settings_unconfirmed();
        }
        assert_eq!(version, expected);
    }
}

#[test]
fn a_retired_version_keeps_its_relocation_rule_and_directory() {
    for (old, relocates, directory) in [
        ("", false, None),
        ("\t", true, None),
        ("\"/srv/f\"", false, Some("/srv/f")),
        ("\t\"/srv/f\"", true, Some("/srv/f")),
    ] {
        let version = migrate_version(old);
        assert_eq!(version.relocates_embedded_paths(), relocates);
        assert_eq!(version.find_directory(), directory.map(Into::into));
        assert!(FunctionConfig::from_declaration(&version.declaration).is_err());
    }
    let mut version = migrate_version(&format!("{RELEASED_CONFIG}\t\n"));
    version.discard_declaration(false);
    assert_eq!(version, migrate_version("\t\"/srv/f\""));
}

#[test]
fn a_version_without_error_retention_gets_the_default_only_for_new_errors() {
    let explicit =
        RELEASED_CONFIG.replace(r#""error_retention":null"#, r#""error_retention":"1h""#);
    for (declaration, [results, failures], expected_errors) in [
        (RELEASED_CONFIG, [None, None], 60),
        (RELEASED_CONFIG, [Some(3600), Some(3600)], 60),
        (RELEASED_CONFIG, [Some(5), Some(5)], 5),
        (&explicit, [Some(3600), Some(3600)], 3600),
        ("", [None, Some(3600)], 3600),
    ] {
        let [results, failures] =
            [results, failures].map(|seconds| seconds.map(Duration::from_secs));
        let json = json!({
            "version": "1", "digest": vec![0; 32], "declaration": declaration, "retention": results,
            "error_retention": failures, "source": "package", "state": "published",
        });
        let old: released::FunctionVersion = serde_json::from_value(json).unwrap();
        let version = FunctionVersion::from(old);
        assert_eq!(
            (version.retention, version.attempt_retention),
            (results, failures)
        );
        assert_eq!(
            version.error_retention,
            Some(Duration::from_secs(expected_errors))
        );
    }
}

fn create_node_json(id: u16, disk_generations: &[u32]) -> Value {
    json!({
        "id": id, "name": id.to_string(), "zone": "a", "address": "a:1", "state": "member",
        "generation": 9, "disk_generations": disk_generations, "records": [],
    })
}

#[test]
fn flagged_generations_become_fields() {
    let entries = [
        7,
        8,
        0x2000_0008,
        0x2000_0007,
        0x4000_0003,
        0x4000_0000,
        0x8000_0003,
        0x8000_0002,
    ];
    let old: released::Node = serde_json::from_value(create_node_json(0, &entries)).unwrap();
    let node = Node::from(old);
    assert_eq!(node.disk_generations, [7, 8]);
    assert_eq!(node.left_generations, [8, 7]);
    assert_eq!(node.missing_generations, [3].into());
    assert_eq!(node.absent_generations, [2, 3].into());
    assert!(node.may_hold_last_copy);
}

#[test]
fn a_record_inherits_nodes_and_deletions_only_from_its_own_base() {
    let create_record = |version: u64, base_version: Option<u64>, nodes: Value| {
        let deletion = json!({
            "number": version,
            "selector": {"function": format!("/f{version}"), "includes_undated": false},
        });
        let record = json!({
            "base": base_version.map(|version| json!({"cluster_id": 1, "version": version, "branch": 5})),
            "inherited_deletion_count": 1,
            "changes": {
                "cluster_id": 1, "version": version, "lineage": [[0, 0], [2, 5]], "copyset_width": 2,
                "nodes": nodes, "copysets": [], "active_versions": {}, "deletions": [deletion],
            },
        });
        serde_json::from_value(record).unwrap()
    };
    let records = [
        create_record(
            3,
            None,
            json!([create_node_json(0, &[]), create_node_json(1, &[])]),
        ),
        create_record(4, Some(3), json!([create_node_json(1, &[8])])),
        create_record(6, Some(5), json!([])),
    ];
    let map = migrate_records(records.into_iter()).unwrap();
    assert_eq!(map.get_version(), 4);
    let generations = map
        .get_nodes()
        .iter()
        .map(|node| &node.disk_generations[..]);
    assert_eq!(Vec::from_iter(generations), [&[][..], &[8]]);
    let numbers = map.get_deletions().iter().map(|deletion| deletion.number);
    assert_eq!(Vec::from_iter(numbers), [3, 4]);
}

#[test]
fn the_suffix_of_a_deleted_version_becomes_its_class() {
    for (old_version, version, class) in [
        ("1,results", "1", Some(OutcomeClass::Results)),
        ("1,failures", "1", Some(OutcomeClass::Attempts)),
        ("1,/results@2", "1,/results@2", None),
        ("results", "results", None),
    ] {
        let selector = json!({"function": "/f", "version": old_version, "includes_undated": false});
        let old: released::Deletion =
            serde_json::from_value(json!({"number": 1, "selector": selector})).unwrap();
        let expected = Selector::for_version("/f".parse().unwrap(), version, class);
        assert_eq!(Deletion::from(old).selector, expected);
    }
}
