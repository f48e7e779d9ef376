use nearfield_daemon::config::{ClusterArguments, ClusterConfig};

const VALID_FILE: &str = r#"version = 1
data_directory = "data"

[[node]]
name = "zone-router-0"
role = "zone-router"
zone = "quay"
ndn_address = "127.0.0.1:7000"
http_address = "127.0.0.1:7001"

[[node]]
name = "edge-0"
role = "edge"
zone = "quay" # edge
ndn_address = "[::1]:7002"
http_address = "edge.example:7003"
"#;

fn load_text(text: &str) -> Result<ClusterConfig, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    std::fs::write(&path, text).unwrap();
    ClusterConfig::load(&path).map_err(|error| error.to_string())
}

#[test]
fn file_saved_on_windows_loads_and_round_trips() {
    let config = load_text(&format!("\u{feff}{}", VALID_FILE.replace('\n', "\r\n"))).unwrap();
    assert!(
        config
            .get_node_directory("edge-0")
            .ends_with("data/nodes/edge-0")
    );
    assert!(config.data_directory.is_absolute());
    assert_eq!(
        load_text(&config.to_toml().unwrap()).unwrap().nodes,
        config.nodes
    );
}

#[test]
fn errors_name_the_file_line_and_key() {
    for (original, replacement, expected) in [
        (
            "version = 1",
            "version = 2",
            "cluster.toml:1: version: is 2",
        ),
        (
            "data_directory",
            "data_dir",
            "cluster.toml:2: data_dir: unknown field",
        ),
        (
            "\"edge-0\"",
            "\"zone-router-0\"",
            "cluster.toml:12: node[1].name: \"zone-router-0\" is the name of an earlier",
        ),
        (
            "\"edge-0\"",
            "\"../edge\"",
            "cluster.toml:12: node[1].name: ",
        ),
        (
            "\"edge\"",
            "\"egde\"",
            "cluster.toml:13: node[1].role: unknown variant",
        ),
        ("\"edge\"", "edge", "cluster.toml:13: TOML syntax: "),
        (
            "\"quay\" # edge",
            "\"yard\"",
            "cluster.toml:14: node[1].zone: zone \"yard\" has no zone-router",
        ),
        (
            "[::1]:7002",
            "127.0.0.1:7000",
            "cluster.toml:15: node[1].ndn_address: ",
        ),
        (
            "edge.example:7003",
            "edge.example",
            "cluster.toml:16: node[1].http_address: ",
        ),
        (
            "role = \"edge\"",
            "",
            "cluster.toml:11: node[1]: missing field `role`",
        ),
    ] {
        let error = load_text(&VALID_FILE.replace(original, replacement)).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn only_a_zone_router_sees_another_site_and_only_its_zone_routers() {
    let (_, tables) = VALID_FILE.split_once("\n\n").unwrap();
    let second_site = (tables.replace("-0\"", "-1\"\nsite = \"east\"")).replace(":700", ":701");
    let config = load_text(&format!("{VALID_FILE}{second_site}")).unwrap();
    for (name, expected) in [
        ("edge-0", "zone-router-0 edge-0"),
        ("edge-1", "zone-router-1 edge-1"),
        ("zone-router-1", "zone-router-0 zone-router-1 edge-1"),
    ] {
        let view = config.select_node_view(name).unwrap();
        let names = Vec::from_iter(view.nodes.iter().map(|node| &*node.name));
        assert_eq!(names.join(" "), expected);
        assert_eq!(view.list_sites(), ["main", "east"]);
    }
}

#[test]
fn a_zone_needs_a_zone_router_of_its_own_site() {
    let error = load_text(&format!("{VALID_FILE}site = \"east\"")).unwrap_err();
    assert!(error.contains("no zone-router in site \"east\""), "{error}");
}

#[test]
fn a_data_directory_without_a_cluster_suggests_starting_one() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ClusterArguments {
        data_dir: directory.path().into(),
        config: None,
    };
    let message = arguments.load_config().unwrap_err().to_string();
    assert!(message.contains("`nearfield up`"), "{message}");
}
