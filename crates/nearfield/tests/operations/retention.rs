//! Changes of retention, and saved outcomes of a function without workers.

use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Heal, Isolate, Kill};
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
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
