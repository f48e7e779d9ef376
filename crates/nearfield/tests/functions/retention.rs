//! A function's `retention` on nodes whose stores are full.

use anyhow::Result;
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use tempfile::NamedTempFile;

use crate::fixture::TIMEOUT;

#[test]
fn full_nodes_take_work_again_once_their_results_expire() -> Result<()> {
    let functions_file = NamedTempFile::new()?;
    std::fs::write(
        &functions_file,
        "[[function]]\nname = '/test/fault'\nversion = '1'\nkind = 'fault'\nretention = '8s'",
    )?;
    let arguments = [
        "--compute-nodes=3",
        "--set=store.log_segment_bytes=65536",
        "--set=store.max_bytes=2000000",
        &format!("--functions={}", functions_file.path().display()),
    ];
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &arguments)?;
    let mut seed = 0;
    let mut call_with_new_params = || {
        seed += 1;
        let params = format!(r#"{{"seed": {seed}, "result_bytes": 100000}}"#);
        cluster.call("edge-0", "/test/fault", &params)
    };
    wait_until("the stores are full", TIMEOUT, || {
        Ok(call_with_new_params()?.get_text().contains("full"))
    })?;
    wait_until("new work runs", TIMEOUT, || {
        Ok(call_with_new_params()?.status == 200)
    })
}
