//! Once `status --wait` has succeeded, every replica has every result that was saved before.

use anyhow::{Context, Result, ensure};
use nearfield_daemon::monitor::inspection::{INSPECT_PATH, Inspection};
use nearfield_testkit::local::FaultAction::{Pause, Resume};
use nearfield_testkit::local::harness::wait_until;
use nearfield_transport::create_runtime;
use nearfield_wire::canonical::canonicalize_json;

use crate::support::*;

const FUNCTION: &str = "/test/fault";
const RESULT_COUNT: u32 = 300;

#[test]
fn a_replica_that_was_paused_has_every_result() -> Result<()> {
    let functions = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/functions.toml");
    let cluster = start_cluster(&["--compute-nodes=3", "--functions", functions])?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    let params =
        (0..RESULT_COUNT).map(|seed| format!(r#"{{"seed":{seed},"result_bytes":1000000}}"#));
    cluster.apply_fault(Pause, "compute-0")?;
    for params in params.clone() {
        wait_until("the result is saved", TIMEOUT, || {
            Ok(cluster.call("edge-1", FUNCTION, &params)?.status == 200)
        })?;
    }
    cluster.apply_fault(Resume, "compute-0")?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    apply_faults(&cluster, Pause, &["compute-1", "compute-2"])?;

    let (config, runtime) = (cluster.load_config()?, create_runtime()?);
    let client = config.create_admin_client()?;
    let node = (config.nodes.iter().find(|node| node.name == "compute-0")).context("no node")?;
    for params in params.rev() {
        let params_hex = hex::encode(canonicalize_json(params.as_bytes())?);
        let request = serde_json::json!({"function": FUNCTION, "params_hex": params_hex});
        let inspection: Inspection =
            runtime.block_on(client.post_json(node, INSPECT_PATH, &request))?;
        let outcome = inspection.record.and_then(|record| record.outcome);
        ensure!(outcome.is_some(), "compute-0 lacks the result of {params}");
    }
    apply_faults(&cluster, Resume, &["compute-1", "compute-2"])
}
