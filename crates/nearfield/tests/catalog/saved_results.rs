//! The saved results that `function list` and the dashboard show.

use anyhow::Result;
use nearfield_testkit::local::harness::{LocalCluster, send_get, wait_until};
use serde_json::{Value, json};

use crate::support::*;

fn wait_for_totals(cluster: &LocalCluster, expected: Value) -> Result<()> {
    wait_until(&format!("the totals are {expected}"), TIMEOUT, || {
        let totals = list_versions(cluster)?.into_iter().map(|row| {
            json!([
                row["saved_results"],
                row["saved_result_bytes"],
                row["is_saved_estimate"]
            ])
        });
        Ok(Value::from_iter(totals) == expected)
    })
}

#[test]
fn each_result_counts_once_across_restarts_until_it_is_deleted() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "old")?;
    assert_answers(&cluster, 0..20, "1", "old");
    project.deploy_model(&cluster, "2", "newer")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&cluster, 0..7, "2", "newer");
    cluster.stop()?;
    cluster.resume(&[])?;
    wait_for_totals(&cluster, json!([[20, 60, false], [7, 35, false]]))?;

    cluster.run_command(&["delete", FUNCTION, "--function-version", "1", "--yes"])?;
    wait_for_totals(&cluster, json!([[0, 0, false], [7, 35, false]]))?;
    let address = cluster.get_node("controller-0")?.http_address;
    assert_eq!(
        send_get(&address, "/v1/overview")?.into_result()?["saved_results"]["versions"],
        json!([{"function": FUNCTION, "version": "2", "count": 7, "bytes": 35}])
    );
    Ok(())
}
