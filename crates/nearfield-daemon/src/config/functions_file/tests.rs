use nearfield_membership::function::OCR_STAND_IN_NAME;

use nearfield_membership::function::StandInSettings;

use super::*;
use crate::config::cluster::{ClusterConfig, load_cluster_functions};

const DECLARATION: &str = r#"[[function]]
name = "/port/stack-plan"
version = "2"
kind = "worker"
command = ["./plan"]
"#;

fn load_text(directory: &Path, text: &str) -> Result<Vec<FunctionConfig>, ConfigError> {
    let path = directory.join("functions.toml");
    std::fs::write(&path, text).unwrap();
    load_cluster_functions(&ClusterConfig {
        functions_file: Some(path),
        stand_ins: Some(StandInSettings::default()),
        ..ClusterConfig::default()
    })
}

#[test]
fn a_declaration_gets_defaults_and_replaces_its_stand_in() {
    let directory = tempfile::tempdir().unwrap();
    let functions = load_text(directory.path(), DECLARATION).unwrap();
    let [stand_in, declared] = &functions[..] else {
        panic!("expected two functions, got {functions:?}");
    };
    assert_eq!(stand_in.name.to_string(), OCR_STAND_IN_NAME);
    assert_eq!(declared.directory, directory.path());
    assert_eq!((declared.concurrency, declared.retention), (Some(1), None));
    assert!(declared.runs_on_node("compute-9"));
}

#[test]
fn errors_name_the_line_and_the_key() {
    let append = |text| format!("{DECLARATION}{text}");
    let directory = tempfile::tempdir().unwrap();
    for (text, expected_text) in [
        (append("concurrency = 0"), ":6: function[0].concurrency"),
        (
            append("max_runtime = 30"),
            ":6: function[0].max_runtime: must be a duration with a unit",
        ),
        (append("retention = '0s'"), ":6: function[0].retention"),
        (
            append("error_retention = '0s'"),
            ":6: function[0].error_retention",
        ),
        (
            append("max_batch_size = 0"),
            ":6: function[0].max_batch_size",
        ),
        (
            append("max_requests_per_worker = 0"),
            ":6: function[0].max_requests_per_worker",
        ),
        (
            append("max_batch_size = 2").replace("worker", "program"),
            "applies only to kind",
        ),
        (append("labels = ['gpu']"), ":6: function[0].labels"),
        (append("memory_bytes = 512"), ":6: function[0].memory_bytes"),
        (append("memory_bytes = -1"), ":6: function[0].memory_bytes"),
        (
            append("memory_bytes = '2G'"),
            ":6: function[0].memory_bytes",
        ),
        (
            append("max_requests_in_flight = 0"),
            ":6: function[0].max_requests_in_flight",
        ),
        (
            append("max_requests_in_flight = 4097"),
            "must be from 1 to 4096",
        ),
        (
            append("max_requests_in_flight = 2").replace("worker", "program"),
            "applies only to kind",
        ),
        (
            append("max_requests_in_flight = 2\nmax_batch_size = 2"),
            "with `max_batch_size`",
        ),
        (
            append("max_requests_in_flight = 2\ncalls = ['/a']"),
            "with `calls`",
        ),
        (
            append("max_requests_in_flight = 2\ngpus = 1"),
            "with `gpus`",
        ),
        (append("secrets = 'a'"), ":6: function[0].secrets"),
        (append("secrets = ['']"), ":6: function[0].secrets[0]"),
        (
            append("secrets = ['a', '..']"),
            ":6: function[0].secrets[1]",
        ),
        (append("secrets = ['a/b']"), ":6: function[0].secrets[0]"),
        (
            append("secrets = ['a']\nenvironment = { NEARFIELD_SECRETS = '/' }"),
            ":6: function[0].secrets",
        ),
        (append("gpus = 1"), ":6: function[0].gpus"),
        (
            append("files = ['*.py', '../a']"),
            ":6: function[0].files[1]",
        ),
        (
            append("requirements = '/a'"),
            ":6: function[0].requirements",
        ),
        (
            DECLARATION.replace("\"2\"", "''"),
            ":3: function[0].version",
        ),
        (append("nodes = ['compute-9']"), ":6: function[0].nodes[0]"),
        (append("blobs = ['a', 'b[*]']"), ":6: function[0].blobs[1]"),
        (append("timeout = '1s'"), "unknown field `timeout`"),
        (append(DECLARATION), ":8: function[1].version"),
        (DECLARATION.replace("./plan", ""), ":5: function[0].command"),
        (DECLARATION.replace('2', "2 b"), ":3: function[0].version"),
    ] {
        let message = load_text(directory.path(), &text).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn a_declaration_of_release_0_4_0_predates_calls_until_its_version_changes() {
    let directory = tempfile::tempdir().unwrap();
    let config = load_text(directory.path(), DECLARATION).unwrap().remove(1);
    let predates_calls = |text: &str| {
        FunctionConfig::from_declaration(text)
            .unwrap()
            .predates_calls
    };
    let declaration = config.to_declaration();
    let old_config = FunctionConfig {
        predates_calls: true,
        ..config.clone()
    };
    let old_declaration = &old_config.to_declaration();
    assert!(predates_calls(old_declaration) && !predates_calls(&declaration));
    assert_eq!(config.to_redeclaration(old_declaration), *old_declaration);
    assert_eq!(config.to_redeclaration(&declaration), declaration);
}

#[test]
fn the_digest_covers_the_result_keys_and_no_others() {
    let directory = tempfile::tempdir().unwrap();
    let load = |keys: &str| {
        let functions = load_text(directory.path(), &format!("{DECLARATION}{keys}"));
        functions.unwrap().remove(1)
    };
    let base = load("");
    // Cluster maps store this value.
    assert_eq!(base.compute_digest(None)[..4], [124, 204, 182, 137]);
    assert_ne!(
        base.compute_digest(Some([0; 32])),
        base.compute_digest(None)
    );
    for (keys, expected_key) in [
        ("blobs = ['image']", Some("blobs")),
        ("environment = {A = 'b'}", Some("environment")),
        ("requirements = 'r.txt'", Some("requirements")),
        ("calls = ['/port/ocr']", Some("calls")),
        ("calls = []", None),
        ("secrets = ['password']", Some("secrets")),
        ("secrets = []", None),
        ("max_requests_in_flight = 8", None),
        ("retention = '1d'\nconcurrency = 3\ndirectory = 'a'", None),
    ] {
        let other = load(keys);
        assert_eq!(other.find_differing_key(&base), expected_key);
        let is_same = other.compute_digest(None) == base.compute_digest(None);
        assert_eq!(is_same, expected_key.is_none(), "{keys}");
        let decoded = FunctionConfig::from_declaration(&other.to_declaration());
        assert_eq!(decoded.unwrap(), other);
    }
}
