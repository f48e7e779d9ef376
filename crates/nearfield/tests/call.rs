//! The output and exit status of `nearfield call`.

use anyhow::Result;
use nearfield_testkit::local::harness::{
    LocalCluster, OCR_FUNCTION, PLAN_FUNCTION, build_plan_params,
};

#[test]
fn call_separates_results_progress_and_failures() -> Result<()> {
    let mut cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &[])?;
    let run_call = |cluster: &LocalCluster, arguments: &[&str]| -> Result<_> {
        let output = cluster
            .build_command(&[&["call"], arguments].concat())
            .output()?;
        Ok((
            output.status.code(),
            output.stdout,
            String::from_utf8(output.stderr)?,
        ))
    };
    let manifest = cluster.get_directory().join("manifest.json");
    std::fs::write(&manifest, build_plan_params(1, 1000).to_string())?;
    let manifest = format!("@{}", manifest.display());

    for (arguments, expected_status, expected_message) in [
        (
            &[PLAN_FUNCTION, "--params", &manifest, "--deadline", "1ms"][..],
            75,
            "error: ",
        ),
        (&["/port/absent", "--params", "{}"], 1, "unknown-function"),
        (
            &[OCR_FUNCTION, "--params", r#"{"v": 1, "v": 2}"#],
            1,
            "invalid-params",
        ),
        (&[OCR_FUNCTION, "--params", "@/dev/zero"], 1, "too-large"),
        (
            &[OCR_FUNCTION, "--params", "{}", "--blob", "absent.png"],
            1,
            "absent.png",
        ),
    ] {
        let (status, stdout, stderr) = run_call(&cluster, arguments)?;
        assert_eq!(
            (status, stdout.len()),
            (Some(expected_status), 0),
            "{stderr}"
        );
        assert!(stderr.contains(expected_message), "{stderr}");
    }

    let (status, stdout, stderr) = run_call(&cluster, &[PLAN_FUNCTION, "--params", &manifest])?;
    assert!(status == Some(0) && stderr.contains("progress"), "{stderr}");
    let plan: serde_json::Value = serde_json::from_slice(&stdout)?;
    assert_eq!(plan["slots"].as_array().map(Vec::len), Some(1000));

    cluster.stop()?;
    let (status, _, stderr) = run_call(&cluster, &[OCR_FUNCTION, "--params", "{}"])?;
    assert!(
        status == Some(75) && stderr.contains("cannot connect"),
        "{stderr}"
    );
    Ok(())
}
