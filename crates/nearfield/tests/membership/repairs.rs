//! Bulk copies of results between real processes.

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Restart, RestartEmpty};
use nearfield_testkit::local::harness::wait_until;
use serde_json::Value;

use crate::support::*;

/// About 6 MB in all, which takes 6 s at the lowest rate limit.
const RESULT_COUNT: usize = 250;

#[test]
fn a_repair_over_tls_reports_its_progress_and_outlasts_the_restart_of_a_source() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("functions.toml");
    let command = r#"["head", "-c", "24000", "/dev/urandom"]"#;
    let declaration = format!(
        "[[function]]\nname = \"/random\"\nversion = \"1\"\nkind = \"program\"\ncommand = {command}\n"
    );
    std::fs::write(&path, declaration)?;
    let cluster = start_cluster(&[
        "--secure",
        "--compute-nodes=3",
        "--set=router.limits.content_store_bytes=0",
        "--set=compute.repair_bytes_per_second=1048576",
        &format!("--functions={}", path.display()),
    ])?;
    let call_function = |index: usize| -> Result<Vec<u8>> {
        let params = format!(r#"{{"index": {index}}}"#);
        let output = (cluster.build_command(&["call", "/random", "--params", &params])).output()?;
        anyhow::ensure!(output.status.success(), "{output:?}");
        Ok(output.stdout)
    };
    let results = (0..RESULT_COUNT)
        .map(call_function)
        .collect::<Result<Vec<_>>>()?;

    apply_faults(&cluster, RestartEmpty, &["compute-0"])?;
    wait_until("`status` shows the repair", TIMEOUT, || {
        let status: Value = serde_json::from_str(&cluster.run_command(&["status", "--json"])?)?;
        let repair = &status["repairs"][0];
        Ok(repair["node"] == "compute-0" && repair["remaining_seconds"].as_u64() > Some(0))
    })?;
    apply_faults(&cluster, Restart, &["compute-1"])?;
    cluster.run_command(&["status", "--wait=60s", "--await-repairs"])?;

    for node in ["compute-1", "compute-2"] {
        apply_faults(&cluster, RestartEmpty, &[node])?;
        cluster.run_command(&["status", "--wait=60s", "--await-repairs"])?;
    }
    for index in (0..RESULT_COUNT).step_by(10) {
        assert!(call_function(index)? == results[index], "result {index}");
    }
    Ok(())
}
