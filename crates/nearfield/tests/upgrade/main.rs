//! Starts this release on the data directories of earlier ones, which `fixtures/create_fixtures.py`
//! has recorded. Add each new release to the list at the end.

mod fixture;

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_membership::{ClusterMap, Node};
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{wait_for_value, wait_until};
use serde_json::json;

use crate::fixture::{Fixture, TIMEOUT};

fn check_upgrade(release: &str, name: &str) -> Result<()> {
    let mut fixture = Fixture::unpack(release, name)?;
    fixture.cluster.resume(&[])?;
    check_controller_state(&fixture)?;
    check_stored_data(&fixture)
}

/// Kills the whole cluster ever later in its start, so that each start continues the previous one.
fn check_interrupted_upgrade(release: &str) -> Result<()> {
    let mut fixture = Fixture::unpack(release, "killed")?;
    // A job whose node is killed twice exhausts its attempts, so no node may run one yet. The nodes
    // lack the packages' label, and the functions file lacks its last function, `/installed`.
    let path = (fixture.cluster.get_directory()).join("functions/functions.toml");
    let declarations = fs::read_to_string(&path)?;
    if !fixture.expected.jobs.is_empty() {
        fs::write(&path, declarations.rsplit_once("[[function]]").unwrap().0)?;
    }
    let create_options =
        |labels| [0, 1, 2].map(|index| format!("--set=node.compute-{index}.labels={labels}"));
    for round in 0..16 {
        let mut command = fixture.cluster.build_command(&["up"]);
        command.args(create_options("[]")).stdout(Stdio::null());
        let mut up = command.spawn()?;
        std::thread::sleep(Duration::from_millis(20).mul_f64(1.35_f64.powi(round)));
        ensure!(up.try_wait()?.is_none(), "`up` has failed in round {round}");
        // No node outlives `up`.
        up.kill()?;
        up.wait()?;
    }
    fs::write(&path, declarations)?;
    let options = create_options(r#"["jobs"]"#);
    fixture
        .cluster
        .resume(&options.each_ref().map(String::as_str))?;
    check_controller_state(&fixture)?;
    check_stored_data(&fixture)
}

/// `up` recovers the map from the compute nodes' stores, which release 0.3.0 did not write.
fn check_upgrade_without_controller_disks(release: &str) -> Result<()> {
    let mut fixture = Fixture::unpack(release, "killed")?;
    for index in 0..3 {
        let path = format!("nodes/controller-{index}");
        fs::remove_dir_all(fixture.cluster.get_directory().join(path))?;
    }
    fixture.cluster.resume(&[])?;
    fixture.wait_until_healthy()?;
    let (recorded, map) = (fixture.get_recorded_map()?, fixture.read_map()?);
    assert_eq!(map.get_cluster_id(), recorded.get_cluster_id());
    assert_same_functions(&recorded, &map);
    fixture.check_replies(&fixture.expected.replies)?;
    wait_for_job_results(&fixture).map(drop)
}

/// Restores the release's backup into a new cluster.
fn check_backup(release: &str) -> Result<()> {
    let mut fixture = Fixture::unpack(release, "stopped")?;
    let directory = fixture.cluster.get_directory().to_owned();
    fs::remove_dir_all(directory.join("nodes"))?;
    fs::remove_dir_all(directory.join("credentials"))?;
    fs::remove_file(directory.join("bootstrapped"))?;
    fixture.cluster.resume(&[])?;
    fixture.read_output(&["restore", "backup"])?;
    fixture.cluster.stop()?;
    // The backup's certificates may have expired, so `up` creates others.
    fs::remove_dir_all(directory.join("credentials/nodes"))?;
    for name in ["authority.key", "authority.pem", "admin.pem", "monitor.pem"] {
        fs::remove_file(directory.join("credentials").join(name))?;
    }
    fixture.cluster.resume(&[])?;

    let (recorded, map) = (fixture.get_recorded_map()?, fixture.read_map()?);
    for name in ["/package", "/aged", "/lengthened"] {
        assert_eq!(
            summarize_function(&map, name),
            summarize_function(&recorded, name)
        );
    }
    check_packages(&fixture)?;
    fixture.read_output(&[
        "call",
        "/installed",
        "--params={}",
        "--token-file=valid.token",
    ])?;
    let refusals = (fixture.expected.replies.iter()).filter(|reply| {
        matches!(
            reply.error.as_deref(),
            Some("unauthenticated" | "not-found")
        )
    });
    fixture.check_replies(refusals)
}

/// Returns the traffic of the function `name`, and each version's code, state and retention.
fn summarize_function(map: &ClusterMap, name: &str) -> serde_json::Value {
    let function = &map.get_functions()[name];
    let mut versions = Vec::from_iter(&function.versions);
    versions.sort_by_key(|entry| &entry.version);
    let versions = Vec::from_iter(versions.into_iter().map(|entry| {
        json!([
            entry.version,
            entry.digest,
            entry.files_digest,
            entry.state,
            entry.retention
        ])
    }));
    json!([
        map.get_active_versions().get(name),
        function.canary,
        versions
    ])
}

fn assert_same_functions(recorded: &ClusterMap, map: &ClusterMap) {
    for name in recorded.get_functions().keys() {
        assert_eq!(
            summarize_function(map, name),
            summarize_function(recorded, name),
            "{name}"
        );
    }
}

fn check_controller_state(fixture: &Fixture) -> Result<()> {
    fixture.wait_until_healthy()?;
    let (recorded, map) = (fixture.get_recorded_map()?, fixture.read_map()?);
    assert_eq!(
        map.find_position(recorded.get_version()),
        Some(recorded.get_position()),
        "the map must continue the recorded one, without a recovery"
    );
    assert_same_functions(&recorded, &map);
    assert_eq!(map.get_nodes().len(), recorded.get_nodes().len());
    for (node, old) in std::iter::zip(map.get_nodes(), recorded.get_nodes()) {
        let Node { name, state, .. } = &**old;
        assert_eq!((&node.name, &node.state), (name, state));
        assert!(node.disk_generations.contains(&old.generation), "{node:?}");
    }
    Ok(())
}

fn check_stored_data(fixture: &Fixture) -> Result<()> {
    let Fixture { cluster, expected } = fixture;
    fixture.check_replies(&expected.replies)?;
    let job_results = wait_for_job_results(fixture)?;

    // Afterwards, two of each outcome's three copies have been made by this release.
    for node in ["compute-0", "compute-1", "edge-0", "zone-router-0"] {
        cluster.apply_fault(FaultAction::RestartEmpty, node)?;
        cluster.wait_until_ready(node)?;
        fixture.wait_until_healthy()?;
    }
    check_expiry(fixture)?;
    fixture.check_replies(&expected.replies)?;
    assert_eq!(wait_for_job_results(fixture)?, job_results);
    assert!(cluster.read_executions()?.is_empty(), "`/fault` ran again");
    for entry in &expected.references {
        let params = json!({"image": entry.sha256}).to_string();
        let arguments = [
            "call",
            "/installed",
            "--params",
            &params,
            "--input",
            &entry.reference,
        ];
        let result = fixture.read_output(&arguments)?;
        assert!(result.starts_with(&entry.sha256), "{result}");
    }
    if !expected.retired.is_empty() {
        check_packages(fixture)?;
        fixture.read_output(&["function", "deploy", "packages/package-3/functions.toml"])?;
        fixture.check_replies(&expected.retired)?;
    }
    Ok(())
}

/// Looks the jobs up, which does not start them.
fn wait_for_job_results(fixture: &Fixture) -> Result<Vec<String>> {
    let results = fixture.expected.jobs.iter().map(|job| {
        wait_for_value(&job.arguments.join(" "), TIMEOUT, || {
            let reply = fixture.read_output(&job.arguments)?;
            Ok(reply.starts_with(&job.blob_sha256).then_some(reply))
        })
    });
    results.collect()
}

fn check_expiry(fixture: &Fixture) -> Result<()> {
    for arguments in &fixture.expected.expiring {
        wait_until("the result's expiry", TIMEOUT, || {
            let output = fixture.run_command(arguments)?;
            let text = [output.stderr, output.stdout].concat();
            Ok(String::from_utf8_lossy(&text).contains("not-found"))
        })?;
    }
    Ok(())
}

/// The files of versions 1 and 2 exist only in the cluster, and version 3 is retired.
fn check_packages(fixture: &Fixture) -> Result<()> {
    let list_arguments = |version| ["call", "/package", "--params={}", "--version", version];
    for version in ["1", "2"] {
        let result = fixture.read_output(&list_arguments(version))?;
        assert!(result.starts_with(&format!("code-{version} ")), "{result}");
    }
    let error = fixture.read_output(&list_arguments("3")).unwrap_err();
    assert!(error.to_string().contains("unknown-function"), "{error}");
    Ok(())
}

/// Declares the tests of `$release`, and one for each further check.
macro_rules! declare_tests {
    ($module:ident, $release:literal $(, $test:ident: $check:ident)*) => {
        mod $module {
            use super::*;

            #[test]
            fn after_a_clean_stop() -> Result<()> {
                check_upgrade($release, "stopped")
            }

            #[test]
            fn after_sigkill() -> Result<()> {
                check_upgrade($release, "killed")
            }

            #[test]
            fn with_sigkill_during_the_first_start() -> Result<()> {
                check_interrupted_upgrade($release)
            }

            $(
                #[test]
                fn $test() -> Result<()> {
                    $check($release)
                }
            )*
        }
    };
}

declare_tests!(from_0_3_0, "0.3.0");
declare_tests!(from_0_4_0, "0.4.0", without_controller_disks: check_upgrade_without_controller_disks);
declare_tests!(
    from_0_5_0, "0.5.0",
    without_controller_disks: check_upgrade_without_controller_disks,
    from_a_backup: check_backup
);
declare_tests!(
    from_0_6_0, "0.6.0",
    without_controller_disks: check_upgrade_without_controller_disks,
    from_a_backup: check_backup
);
