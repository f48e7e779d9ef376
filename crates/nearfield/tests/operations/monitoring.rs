use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{
    LocalCluster, OCR_FUNCTION, PLAN_FUNCTION, build_ocr_params, build_plan_params,
    compute_params_sha256, wait_for_value, wait_until,
};
use serde_json::{Value, json};

use crate::{BINARY, TIMEOUT};

fn start_cluster() -> Result<LocalCluster> {
    LocalCluster::start(
        BINARY,
        &["--zones=1", "--edge-routers=2", "--compute-nodes=3"],
    )
}

fn run_json(cluster: &LocalCluster, arguments: &[&str]) -> Result<Value> {
    Ok(serde_json::from_str(
        &cluster.run_command(&[arguments, &["--json"]].concat())?,
    )?)
}

#[test]
fn status_reports_requests_running_work_and_lost_replicas() -> Result<()> {
    let cluster = start_cluster()?;
    for edge in ["edge-0", "edge-0", "edge-1"] {
        cluster
            .call(edge, OCR_FUNCTION, &build_ocr_params(1, 1).to_string())?
            .into_result()?;
    }
    let status = run_json(&cluster, &["status"])?;
    assert!(
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .all(|node| node["state"] == "ready")
    );
    assert_eq!(
        [
            &status["pending_entries"],
            &status["under_replicated_shards"]
        ],
        [0, 0]
    );
    assert_eq!(
        ["requests", "results", "executions"].map(|key| &status["totals"][key]),
        [3, 3, 1]
    );
    assert_eq!(
        cluster.get_metric("edge-0", "nearfield_request_duration_seconds_count")?,
        2.0
    );

    let plan = build_plan_params(1, 20_000).to_string();
    let execution = wait_for_value("the plan is listed", TIMEOUT, || {
        cluster.call_with_deadline("edge-0", PLAN_FUNCTION, &plan, TIMEOUT / 60)?;
        Ok(run_json(&cluster, &["status"])?["executions"]
            .get(0)
            .cloned())
    })?;
    assert_eq!(execution["params_sha256"], compute_params_sha256(&plan)?);
    assert_eq!(execution["node"], cluster.find_executions(&plan)?[0].node);
    assert_ne!(run_json(&cluster, &["status"])?["pending_entries"], 0);

    cluster.apply_fault(FaultAction::Kill, "compute-1")?;
    wait_until("the controllers notice", TIMEOUT, || {
        Ok(run_json(&cluster, &["status"])?["under_replicated_shards"] == 4096)
    })?;
    cluster.apply_fault(FaultAction::Pause, "edge-1")?;
    let text = cluster.run_command(&["status"])?;
    for (node, reason) in [("compute-1", "Connection refused"), ("edge-1", "timed out")] {
        assert!(
            text.lines()
                .any(|line| line.starts_with(node) && line.contains(reason)),
            "{text}"
        );
    }
    cluster.apply_fault(FaultAction::Resume, "edge-1")
}

#[test]
fn inspect_follows_an_identity_through_a_crash_to_its_outcome() -> Result<()> {
    let cluster = start_cluster()?;
    let inspect =
        |params: &str| run_json(&cluster, &["inspect", PLAN_FUNCTION, "--params", params]);
    let plan = build_plan_params(1, 1000).to_string();
    let unseen = inspect(&plan)?;
    assert_eq!(
        json!([unseen["holder"], unseen["attempts"], unseen["outcome"]]),
        json!([null, 0, null])
    );
    assert_eq!(unseen["replicas"].as_array().unwrap().len(), 3);
    assert_eq!(cluster.read_executions()?.len(), 0);

    let reply = std::thread::scope(|scope| {
        let caller = scope.spawn(|| cluster.call("edge-0", PLAN_FUNCTION, &plan));
        for attempt in [1, 2] {
            let execution = wait_for_value("the attempt starts", TIMEOUT, || {
                Ok(cluster.find_executions(&plan)?.into_iter().nth(attempt - 1))
            })?;
            wait_until("inspect names the holder", TIMEOUT, || {
                let running = inspect(&plan)?;
                Ok(running["holder"] == execution.node && running["attempts"] == attempt)
            })?;
            if attempt == 1 {
                cluster.crash_executor(&execution)?;
            }
        }
        caller.join().unwrap()
    })?;
    assert_eq!(inspect(&plan)?["attempts"], 2);
    let outcome = &inspect(&plan)?["outcome"];
    assert_eq!(
        json!([outcome["kind"], outcome["size_bytes"]]),
        json!(["result", reply.body.len()])
    );

    let error = cluster.call("edge-0", PLAN_FUNCTION, "{}")?.parse_json()?;
    let outcome = &inspect("{ }")?["outcome"];
    assert_eq!(
        [&outcome["kind"], &outcome["message"]],
        [&error["error"]["code"], &error["error"]["message"]]
    );
    let unknown = cluster
        .run_command(&["inspect", "/port/absent", "--params", "{}"])
        .unwrap_err();
    assert!(
        format!("{unknown:#}").contains("unknown-function"),
        "{unknown:#}"
    );
    Ok(())
}

#[test]
fn every_reply_is_found_by_function_and_digest_after_a_restart() -> Result<()> {
    let cluster = start_cluster()?;
    let params = build_ocr_params(1, 1).to_string();
    for _ in 0..2 {
        cluster.call("edge-0", OCR_FUNCTION, &params)?;
    }
    cluster.call("edge-1", "/port/absent", "{}")?;
    let search = |filter: &[&str]| -> Result<Vec<Value>> {
        let arguments = [&["requests"], filter].concat();
        Ok(serde_json::from_value(run_json(&cluster, &arguments)?)?)
    };
    assert_eq!(search(&[])?.len(), 3);
    cluster.apply_fault(FaultAction::Kill, "edge-0")?;
    cluster.apply_fault(FaultAction::Restart, "edge-0")?;
    cluster.wait_until_ready("edge-0")?;

    let digest = compute_params_sha256(&params)?;
    let records = search(&["--function", OCR_FUNCTION, "--at", "0s"])?;
    let describe =
        |record: &Value| ["code", "source", "params_sha256"].map(|key| record[key].clone());
    assert_eq!(
        Vec::from_iter(records.iter().map(describe)),
        [["result", "run", &digest], ["result", "cached", &digest]]
    );
    assert!(records[0]["node"].as_str().unwrap().starts_with("compute-"));
    assert!(records[0]["stage_us"]["run"].as_u64() >= Some(5000));
    assert_eq!(search(&["--params-sha256", &digest[..16]])?, records);
    assert_eq!(search(&["--code", "unknown-function"])?.len(), 1);
    Ok(())
}

#[test]
fn the_failure_log_is_searched_across_edges_and_survives_a_crash() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.call("edge-0", OCR_FUNCTION, "{}")?;
    cluster.call("edge-1", "/port/absent", "{}")?;
    let search = |filter: &[&str]| -> Result<Vec<Value>> {
        Ok(serde_json::from_value(run_json(
            &cluster,
            &[&["failures"], filter].concat(),
        )?)?)
    };
    wait_until("both failures are logged", TIMEOUT, || {
        Ok(search(&[])?.len() == 2)
    })?;
    cluster.apply_fault(FaultAction::Kill, "edge-0")?;
    cluster.apply_fault(FaultAction::Restart, "edge-0")?;
    cluster.wait_until_ready("edge-0")?;

    let records = search(&["--code", "function-error"])?;
    assert_eq!(records.len(), 1);
    assert_eq!(
        ["edge", "function", "params_sha256"].map(|key| &records[0][key]),
        ["edge-0", OCR_FUNCTION, &compute_params_sha256("{}")?]
    );
    assert!(
        records[0]["node"].as_str().unwrap().starts_with("compute-"),
        "{records:?}"
    );
    for (filter, expected_count) in [
        (["--device", "127.0.0.1"], 2),
        (["--device", "crane-17"], 0),
        (["--at", "0s"], 2),
        (["--at", "10m"], 0),
        (["--since", "10m"], 2),
        (["--until", "10m"], 0),
        (["--limit", "1"], 1),
    ] {
        assert_eq!(search(&filter)?.len(), expected_count, "{filter:?}");
    }

    let log_lines = cluster
        .read_log("edge-0")
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<Vec<Value>, _>>()?;
    assert_eq!(
        log_lines
            .iter()
            .filter(|line| line["message"] == "router started")
            .count(),
        2
    );
    Ok(())
}
