//! `nearfield bench` against real clusters.

use std::fs;
use std::time::SystemTime;

use anyhow::Result;
use nearfield_testkit::local::harness::{
    LocalCluster, OCR_FUNCTION, PLAN_FUNCTION, build_ocr_params, build_plan_params,
};
use serde_json::{Value, json};

fn start_cluster(arguments: &[&str]) -> Result<LocalCluster> {
    LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), arguments)
}

/// Fails unless `bench` exits with status 0, which means that it found no violation.
fn run_bench(cluster: &LocalCluster, arguments: &str) -> Result<Value> {
    let arguments: Vec<_> = ["bench", "--json"]
        .into_iter()
        .chain(arguments.split(' '))
        .collect();
    let output = cluster
        .build_command(&arguments)
        .current_dir(cluster.get_directory())
        .output()?;
    anyhow::ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn write_trace(cluster: &LocalCluster, lines: &[Value]) -> Result<()> {
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    Ok(fs::write(
        cluster.get_directory().join("trace.jsonl"),
        text,
    )?)
}

fn build_ocr_line(at_us: u64, device: u32, seed: u64) -> Value {
    json!({"at_us": at_us, "device": device, "function": OCR_FUNCTION, "params": build_ocr_params(seed, 4)})
}

#[test]
fn parts_of_a_port_run_over_tls_join_into_one_checked_report() -> Result<()> {
    let cluster = start_cluster(&["--secure"])?;
    let workload = "--rate 200 --devices 40 --duration 2s --longest-plan 3s --seed 1";
    let start_at = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + 4;
    let run_part = |index| {
        run_bench(
            &cluster,
            &format!(
                "{workload} --processes 2 --part {index}/2 --start-at {start_at} --history part-{index}"
            ),
        )
    };
    std::thread::scope(|scope| {
        let first_part = scope.spawn(|| run_part(0));
        run_part(1).and(first_part.join().unwrap())
    })?;

    let report = run_bench(&cluster, "--check part-0 part-1 --executions executions")?;
    assert_eq!(
        (&report["requests"], &report["results"]),
        (&json!(402), &json!(402))
    );
    let first_seen_count = report["first_seen_latency_ms"][OCR_FUNCTION]["count"]
        .as_u64()
        .unwrap();
    assert_eq!(report["executions"], first_seen_count + 2);
    assert_eq!(report["executions"], cluster.read_executions()?.len());
    assert!(report["first_seen_latency_ms"][OCR_FUNCTION]["p50"].as_f64() >= Some(20.0));
    assert_eq!(report["stack_plans"]["plans"][1]["runtime_ms"], 3000);

    let repeated = run_bench(&cluster, workload)?;
    assert_eq!(
        (&repeated["results"], &repeated["executions"]),
        (&json!(402), &json!(0))
    );
    Ok(())
}

#[test]
fn devices_in_a_trace_survive_a_killed_and_a_paused_edge() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let mut lines = vec![
        json!({"define": "m1", "params": build_plan_params(1, 1200)}),
        json!({"at_us": 0, "device": 0, "function": PLAN_FUNCTION, "params_ref": "m1"}),
        json!({"at_us": 0, "device": 5, "function": "/port/absent", "params": {}}),
        json!({"at_us": 500_000, "fault": "kill", "node": "edge-0"}),
        json!({"at_us": 1_000_000, "fault": "pause", "node": "edge-1"}),
        json!({"at_us": 2_000_000, "fault": "resume", "node": "edge-1"}),
        json!({"at_us": 2_000_000, "fault": "restart", "node": "edge-0"}),
    ];
    lines.extend((0..250).map(|index| build_ocr_line(index * 20_000, index as u32 % 6, index)));
    lines.sort_by_key(|line| line["at_us"].as_u64());
    write_trace(&cluster, &lines)?;

    let report = run_bench(&cluster, "--trace trace.jsonl")?;
    assert_eq!(report["failures_by_code"], json!({"unknown-function": 1}));
    assert_eq!(
        (&report["results"], &report["executions"]),
        (&json!(251), &json!(251))
    );
    assert!(report["edge_failovers"].as_u64() >= Some(2), "{report}");
    Ok(())
}

#[test]
fn a_second_execution_in_the_log_fails_the_run() -> Result<()> {
    let cluster = start_cluster(&[])?;
    write_trace(&cluster, &[build_ocr_line(0, 0, 1)])?;
    run_bench(&cluster, "--trace trace.jsonl")?;

    let node = &cluster.read_executions()?[0].node;
    let log = cluster
        .get_directory()
        .join(format!("executions/{node}.jsonl"));
    fs::write(&log, fs::read(&log)?.repeat(2))?;
    let error = run_bench(&cluster, "--trace trace.jsonl").unwrap_err();
    assert!(
        error.to_string().contains("duplicate_execution: 1"),
        "{error}"
    );
    Ok(())
}

#[test]
fn port_images_run_in_workers_and_every_answer_matches_its_image() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let functions_path = directory.path().join("functions.toml");
    let functions = include_str!("../../../benchmarks/port-images.toml");
    let binary = json!(env!("CARGO_BIN_EXE_nearfield")).to_string();
    fs::write(
        &functions_path,
        functions.replace(r#""nearfield""#, &binary),
    )?;
    let cluster = start_cluster(&[
        "--secure",
        &format!("--functions={}", functions_path.display()),
    ])?;
    let report = run_bench(
        &cluster,
        "--workload port-images --rate 100 --devices 20 --duration 2s --longest-plan 0s --seed 1",
    )?;
    assert_eq!(report["results"], 200, "{report}");
    assert!(report["first_seen_latency_ms"]["/port/read-image"]["p50"].as_f64() >= Some(20.0));
    Ok(())
}

#[test]
fn port_frames_runs_in_batch_workers_and_reports_each_kind_beside_its_floor() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let functions_path = directory.path().join("functions.toml");
    let binary = json!(env!("CARGO_BIN_EXE_nearfield")).to_string();
    let function = include_str!("../../../benchmarks/port-images.toml")
        .replace(r#""nearfield""#, &binary)
        .replace("concurrency = 8", "concurrency = 1\nmax_batch_size = 32");
    let second_function = function.replace("read-image", "read-image-2");
    fs::write(&functions_path, function + &second_function)?;
    let cluster = start_cluster(&[
        "--secure",
        &format!("--functions={}", functions_path.display()),
    ])?;
    let report = run_bench(
        &cluster,
        "--workload port-frames --functions 2 --rate 100 --devices 20 --duration 2s --seed 1",
    )?;
    assert_eq!(report["results"], 200, "{report}");
    assert!(report["latency_ms"]["/port/read-image-2"]["count"].as_u64() > Some(0));
    let mut first_seen_count = 0;
    for images in ["crop", "frame"].map(|kind| &report["images"][kind]) {
        assert!(images["first_seen_ms"]["p50"].as_f64() >= Some(20.0));
        assert!(images["floor_ms"]["p50"].as_f64() > Some(20.0), "{images}");
        first_seen_count += images["first_seen_ms"]["count"].as_u64().unwrap();
    }
    assert_eq!(report["executions"], first_seen_count);
    Ok(())
}
