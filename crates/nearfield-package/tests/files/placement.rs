//! When a node serves a version that only unconfirmed settings place on it.

use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_membership::{
    ClusterMap, CodeSource, Function, FunctionVersion, NodeDescriptor, VersionState,
};
use nearfield_package::plan_functions;
use nearfield_wire::config::NodeConfig;
use serde_json::{Value, json};

const NODES: [&str; 3] = ["added", "first", "second"];

pub fn create_node_config(name: &str) -> NodeConfig {
    let fields = json!({
        "name": name, "role": "compute", "zone": "a",
        "ndn_address": "127.0.0.1:1", "http_address": "127.0.0.1:2",
    });
    serde_json::from_value(fields).unwrap()
}

pub fn create_map_fields() -> Value {
    let descriptors = NODES.map(|name| NodeDescriptor {
        name: name.into(),
        zone: "a".into(),
        address: "127.0.0.1:1".into(),
        is_witness: false,
    });
    json!(ClusterMap::new_running(descriptors.into(), 3).unwrap())
}

fn create_declaration(nodes: &[&str], labels: &[&str]) -> String {
    let mut config = FunctionConfig::new("/f".parse().unwrap(), "1", FunctionKind::Worker);
    config.command = vec!["true".into()];
    config.nodes = Some(nodes.iter().map(ToString::to_string).collect());
    config.labels = labels.iter().map(ToString::to_string).collect();
    config.to_declaration()
}

/// Returns whether the node `added`, whose cluster file lists `known_nodes`, withholds a version that
/// moves there from the placement of `confirmed`.
fn awaits_confirmation(confirmed: &str, known_nodes: &[&str]) -> bool {
    let mut version = FunctionVersion {
        version: "1".into(),
        digest: [1; 32],
        declaration: create_declaration(&["added"], &[]),
        files_digest: None,
        retention: None,
        error_retention: None,
        attempt_retention: None,
        source: CodeSource::Package,
        state: VersionState::Published,
    };
    version.mark_settings_unconfirmed();
    let mut fields = create_map_fields();
    fields["functions"] =
        json!({"/f": Function { versions: vec![version], ..Function::default() }});
    fields["confirmed_declarations"] = json!({"/f": {"1": confirmed}});
    let map = serde_json::from_value(fields).unwrap();

    let mut plan = plan_functions(&map, &create_node_config("added"), &[]);
    assert_eq!(plan.assignments.len(), 1);
    plan.restrict_unconfirmed_placements(
        &map,
        &Vec::from_iter(known_nodes.iter().copied().map(create_node_config)),
    );
    !plan.unconfirmed_placements.is_empty()
}

#[test]
fn added_node_waits_for_a_confirmed_node_that_its_cluster_file_lacks() {
    let awaits =
        |nodes, labels| awaits_confirmation(&create_declaration(nodes, labels), &["added"]);
    assert!(awaits(&["first"], &[]));
    assert!(!awaits(&["absent"], &[]));
    // The map has no labels, so the other node may not run the version.
    assert!(!awaits(&["first"], &["gpu"]));
}
