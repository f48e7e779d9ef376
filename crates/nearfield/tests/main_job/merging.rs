//! Requests merge exactly when their identities are equal.

use std::collections::BTreeSet;

use anyhow::Result;
use nearfield_testkit::local::harness::{
    OCR_FUNCTION, PLAN_FUNCTION, build_ocr_params, build_plan_params, compute_params_sha256,
};
use nearfield_wire::canonical::canonicalize_json;
use serde_json::{Value, json};

use crate::raw_device::RawDevice;
use crate::{run_concurrently, start_cluster, wait_for_empty_pits};

/// 200 ms of work, so that concurrent requests are pending together.
const CHUNK_COUNT: usize = 40;

/// Returns another JSON text of the same parameters for each `index` below 60.
fn build_encoding(index: usize) -> String {
    let x = ["120", "120.0", "1.2e2", "12E1", "1200e-1"][index % 5];
    let model_version = [r#""v7""#, r#""\u00767""#, r#""v\u0037""#, " \"v7\"\r\n"][index % 4];
    let mut fields = [
        format!(r#""chunks":{}"#, build_ocr_params(1, CHUNK_COUNT)["chunks"]),
        format!(r#""crop":{{"x":{x},"y":40,"width":640,"height":160}}"#),
        format!(r#""model_version":{model_version}"#),
    ];
    fields.rotate_left(index % 3);
    format!("{{{}}}", fields.join(","))
}

#[test]
fn fifty_encodings_through_three_zones_run_once() -> Result<()> {
    let cluster = start_cluster(&["--edge-routers", "6"])?;
    let encodings = Vec::from_iter((0..50).map(build_encoding));
    assert_eq!(BTreeSet::from_iter(&encodings).len(), 50);

    let results = run_concurrently(encodings.len(), |index| {
        let (edge, json) = (format!("edge-{}", index % 6), &encodings[index]);
        let params = match index {
            0..20 => return Ok(cluster.call(&edge, OCR_FUNCTION, json)?.body),
            20..45 => json.clone().into_bytes(),
            _ => canonicalize_json(json.as_bytes())?,
        };
        let mut device = RawDevice::connect(&cluster, &edge)?;
        device.send_interest(OCR_FUNCTION, &params)?;
        Ok(device.read_reply()??)
    })?;

    let executions = cluster.read_executions()?;
    assert_eq!(executions.len(), 1);
    assert_eq!(BTreeSet::from_iter(&results).len(), 1);
    let result: Value = serde_json::from_slice(&results[0])?;
    assert_eq!(result["execution_id"], executions[0].execution_id);
    assert_eq!(
        result["params_sha256"],
        compute_params_sha256(&encodings[0])?
    );
    wait_for_empty_pits(&cluster)
}

#[test]
fn requests_that_differ_in_one_parameter_never_merge() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let mut base = build_ocr_params(1, CHUNK_COUNT);
    base["manifest"] = build_plan_params(1, 60)["manifest"].take();
    base["extra"] = json!(["ab", "c"]);
    let mut reordered_chunks = base["chunks"].clone();
    reordered_chunks.as_array_mut().unwrap().swap(0, 1);

    let mut requests = vec![
        (OCR_FUNCTION, base.to_string()),
        (PLAN_FUNCTION, base.to_string()),
    ];
    for (pointer, value) in [
        ("/chunks/0", json!("0".repeat(64))),
        ("/chunks/39", json!("0".repeat(64))),
        ("/chunks", reordered_chunks),
        ("/crop/x", json!(7)),
        ("/crop/y", json!(7)),
        ("/crop/width", json!(7)),
        ("/crop/height", json!(7)),
        ("/model_version", json!("2027.1 ")),
        ("/model_version", json!("\u{c5}")),
        ("/model_version", json!("A\u{30a}")),
        ("/manifest/containers/59/weight_kg", json!(7)),
        ("/extra", json!(["a", "bc"])),
        ("/extra", json!(null)),
        ("/extra", json!(9_007_199_254_740_992_u64)),
        ("/extra", json!(9_007_199_254_740_993_u64)),
    ] {
        let mut params = base.clone();
        *params.pointer_mut(pointer).unwrap() = value;
        requests.push((OCR_FUNCTION, params.to_string()));
        // Without the manifest, the parameters are small enough to travel inline.
        if !pointer.starts_with("/manifest") {
            params["manifest"] = Value::Null;
            requests.push((OCR_FUNCTION, params.to_string()));
        }
    }

    let results = run_concurrently(requests.len(), |index| {
        let (function, params) = &requests[index];
        cluster.call("edge-0", function, params)?.into_result()
    })?;
    let executions = cluster.read_executions()?;
    assert_eq!(executions.len(), requests.len());
    for ((function, params), result) in requests.iter().zip(results) {
        let execution = executions
            .iter()
            .find(|execution| result["execution_id"] == execution.execution_id)
            .unwrap();
        assert_eq!(execution.function, *function);
        assert_eq!(execution.params_sha256, compute_params_sha256(params)?);
    }
    Ok(())
}
