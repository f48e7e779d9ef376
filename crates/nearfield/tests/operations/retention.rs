//! Changes of retention, and saved outcomes of a function without workers.

use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Heal, Isolate, Kill};
use nearfield_testkit::local::harness::{LocalCluster, send_get, wait_for_value, wait_until};
use nearfield_wire::Role;
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::BINARY;

const FUNCTION: &str = "/test/deployed";
const BROKEN_FUNCTION: &str = "[[function]]\nname = '/test/broken'\nkind = 'worker'\ncommand = ['sh', '-c', 'sleep 3; exit 1']";
const TIMEOUT: Duration = Duration::from_secs(60);

fn start_cluster() -> Result<LocalCluster> {
    let labels = r#"--set=node.compute-0.labels=["gpu"]"#;
    LocalCluster::start(BINARY, &["--compute-nodes=3", labels])
}

fn deploy_function(cluster: &LocalCluster, keys: &str) -> Result<String> {
    let path = NamedTempFile::new()?.into_temp_path();
    let table = format!("[[function]]\nname = '{FUNCTION}'\nversion = '1'\nkind = 'fault'\n{keys}");
    std::fs::write(&path, table)?;
    cluster.run_command(&["function", "deploy", &path.to_string_lossy()])
}

/// Requests a result and an error through `edge`, and returns the number of runs in the cluster.
fn request_outcomes(cluster: &LocalCluster, edge: &str) -> Result<f64> {
    for (then, status) in [("result", 200), ("error", 422)] {
        let params = format!(r#"{{"then": "{then}"}}"#);
        assert_eq!(cluster.call(edge, FUNCTION, &params)?.status, status);
    }
    (0..3)
        .map(|index| {
            cluster.get_metric(
                &format!("compute-{index}"),
                "nearfield_executions_started_total",
            )
        })
        .sum()
}

/// The deployment fails once the outcomes have reached an age of 3 s.
fn fail_deployment(cluster: &LocalCluster, keys: &str) {
    let error = deploy_function(cluster, &format!("{keys}\n{BROKEN_FUNCTION}")).unwrap_err();
    assert!(
        error.to_string().contains("/test/broken failed on"),
        "{error}"
    );
}

/// Runs `action` between the staging and the failure of a deployment of `keys`.
fn run_during_failing_deployment(
    cluster: &LocalCluster,
    keys: &str,
    action: impl FnOnce() -> Result<()>,
) -> Result<()> {
    std::thread::scope(|scope| {
        let lock_file = NamedTempFile::new()?;
        let wait = format!("while [ -e {:?} ]; do sleep 0.1; done", lock_file.path());
        let keys = format!("{keys}\n{}", BROKEN_FUNCTION.replace("sleep 3", &wait));
        let deployment = scope.spawn(move || deploy_function(cluster, &keys));
        wait_until("the versions are staged", TIMEOUT, || {
            Ok((cluster.run_command(&["function", "list"])?).contains("/test/broken"))
        })?;
        action()?;
        drop(lock_file);
        deployment.join().unwrap().unwrap_err();
        Ok(())
    })
}

fn read_version(cluster: &LocalCluster) -> Result<Value> {
    wait_for_value("a controller leads", TIMEOUT, || {
        for node in cluster.load_config()?.list_nodes(Role::Controller) {
            if let Ok(mut map) = send_get(&node.http_address, "/v1/admin/map")?.into_result() {
                return Ok(Some(map["functions"][FUNCTION]["versions"][0].take()));
            }
        }
        Ok(None)
    })
}

#[test]
fn failed_deployment_reverts_only_its_own_settings() -> Result<()> {
    let cluster = start_cluster()?;
    deploy_function(&cluster, "retention = '1h'")?;
    let mut expected = read_version(&cluster)?;
    run_during_failing_deployment(&cluster, "max_runtime = '7s'", || Ok(()))?;
    assert_eq!(read_version(&cluster)?, expected);
    for keys in ["retention = '30d'", "retention = '30d'\nmax_runtime = '7s'"] {
        run_during_failing_deployment(&cluster, keys, || {
            deploy_function(&cluster, keys)?;
            expected = read_version(&cluster)?;
            Ok(())
        })?;
        assert_eq!(read_version(&cluster)?, expected, "{keys}");
    }
    Ok(())
}

#[test]
fn failed_deployment_undoes_no_retirement() -> Result<()> {
    let cluster = start_cluster()?;
    deploy_function(&cluster, "")?;
    let mut retirement = None;
    run_during_failing_deployment(&cluster, "max_runtime = '7s'", || {
        let arguments = ["function", "retire", FUNCTION, "1", "--force"];
        retirement = Some(cluster.build_command(&arguments).spawn()?);
        wait_until("the deployment is reverted", TIMEOUT, || {
            Ok(!(cluster.run_command(&["function", "list"])?).contains("/test/broken"))
        })
    })?;
    assert_eq!(read_version(&cluster)?["state"], "retired");
    assert!(retirement.unwrap().wait()?.success());
    Ok(())
}

#[test]
fn failed_deployment_erases_no_outcome() -> Result<()> {
    let cluster = start_cluster()?;
    deploy_function(&cluster, "")?;
    assert_eq!(request_outcomes(&cluster, "edge-0")?, 2.0);
    for keys in ["retention = '1s'", "error_retention = '1s'"] {
        fail_deployment(&cluster, keys);
        assert_eq!(request_outcomes(&cluster, "edge-1")?, 2.0, "{keys}");
    }
    cluster.run_command(&["function", "retire", FUNCTION, "1", "--force"])?;
    fail_deployment(&cluster, "retention = '1s'");
    deploy_function(&cluster, "")?;
    assert_eq!(request_outcomes(&cluster, "edge-2")?, 2.0);

    let summary = deploy_function(&cluster, "retention = '1s'")?;
    assert!(summary.contains("older ones are deleted"), "{summary}");
    assert_eq!(request_outcomes(&cluster, "edge-0")?, 4.0);
    Ok(())
}

#[test]
fn retention_is_not_shortened_while_a_replica_is_cut_off() -> Result<()> {
    let cluster = start_cluster()?;
    deploy_function(&cluster, "retention = '3h'")?;
    deploy_function(&cluster, "retention = '2h'")?;
    assert_eq!(request_outcomes(&cluster, "edge-0")?, 2.0);
    cluster.apply_fault(Isolate, "compute-1")?;
    let error = deploy_function(&cluster, "retention = '1s'")
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("would serve expired results: compute-1"),
        "{error}"
    );
    cluster.apply_fault(Heal, "compute-1")?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    assert_eq!(request_outcomes(&cluster, "edge-2")?, 2.0);
    Ok(())
}

#[test]
fn restore_keeps_the_longer_value_of_each_retention() -> Result<()> {
    let (cluster, directory) = (start_cluster()?, tempfile::tempdir()?);
    let other_cluster = cluster.start_beside(&["--compute-nodes=3"])?;
    let backup = directory.path().join("backup");
    let restore_retentions = || -> Result<_> {
        cluster.run_command(&["backup", &backup.to_string_lossy()])?;
        other_cluster.run_command(&["restore", &backup.to_string_lossy()])?;
        let version = read_version(&other_cluster)?;
        Ok(["retention", "error_retention"].map(|key| version[key]["secs"].clone()))
    };
    deploy_function(&other_cluster, "retention = '40s'")?;
    deploy_function(&cluster, "retention = '500s'\nerror_retention = '1s'")?;
    assert_eq!(restore_retentions()?, [500, 40]);

    // A retired version keeps its results too.
    deploy_function(&cluster, "retention = '600s'\nerror_retention = '1s'")?;
    cluster.run_command(&["function", "retire", FUNCTION, "1", "--force"])?;
    assert_eq!(restore_retentions()?, [600, 40]);
    Ok(())
}

#[test]
fn saved_result_outlives_the_only_node_that_runs_its_function() -> Result<()> {
    let cluster = start_cluster()?;
    deploy_function(&cluster, "labels = ['gpu']")?;
    let expected = cluster.call("edge-0", FUNCTION, "{}")?.into_result()?;
    cluster.apply_fault(Kill, "compute-0")?;
    wait_until("new requests are refused", TIMEOUT, || {
        Ok(cluster.call("edge-2", FUNCTION, r#"{"seed": 1}"#)?.status == 503)
    })?;
    assert_eq!(
        cluster.call("edge-2", FUNCTION, "{}")?.into_result()?,
        expected
    );
    Ok(())
}
