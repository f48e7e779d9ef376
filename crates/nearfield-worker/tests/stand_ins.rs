//! The stand-ins' results, runtimes and execution log.

use std::time::{Duration, Instant};

use nearfield_membership::function::{FunctionConfig, FunctionKind, StandInSettings};
use nearfield_transport::create_runtime;
use nearfield_worker::{
    Event, Execution, ExecutionResult, Runner, RunnerOptions, derive_container_number,
};
use nix::time::ClockId;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tokio::sync::mpsc::unbounded_channel;

const OCR_INDEX: usize = 0;
const STACK_PLAN_INDEX: usize = 1;
const FAULT_INDEX: usize = 2;

struct Observation {
    params_sha256: [u8; 32],
    result: Result<Value, String>,
    runtime: Duration,
    fractions: Vec<Option<f32>>,
    log_entry: Value,
}

fn run_stand_in(function_index: usize, cpu_share: f64, params: Value) -> Observation {
    let directory = tempfile::tempdir().unwrap();
    let log_path = directory.path().join("executions/compute-7.jsonl");
    let mut functions = StandInSettings { cpu_share }.list_functions().to_vec();
    functions.push(FunctionConfig::new(
        "/test/fault".parse().unwrap(),
        "1",
        FunctionKind::Fault,
    ));
    let options = RunnerOptions {
        gateway: None,
        node_name: "compute-7".into(),
        execution_log_path: log_path.clone(),
        scratch_directory: directory.path().join("scratch"),
        homes_directory: directory.path().join("homes"),
        gpus: Vec::new(),
        reaper_executable: "unused".into(),
        memory_reserve_percent: 0,
        slot_count: 1,
        environment: Vec::new(),
        sandbox: None,
    };
    let params =
        nearfield_wire::canonical::canonicalize_json(params.to_string().as_bytes()).unwrap();
    let params_sha256 = Sha256::digest(&params).into();
    let (sender, mut events) = unbounded_channel();
    let mut fractions = Vec::new();
    let (result, runtime) = create_runtime().unwrap().block_on(async {
        let mut runner = Runner::new(options, move |event| sender.send(event).unwrap());
        let function = functions.swap_remove(function_index);
        runner.add_function(0, function).unwrap();
        let start_time = Instant::now();
        let execution = Execution {
            traceparent: None,
            id: 9,
            params: params.into(),
            blobs: Vec::new(),
        };
        runner.start(0, [execution]);
        loop {
            match events.recv().await.unwrap() {
                Event::Progress { id: 9, fraction } => fractions.push(fraction),
                Event::Ended {
                    id: 9,
                    execution_result,
                } => match execution_result {
                    ExecutionResult::Result(result) => break (Ok(result), start_time.elapsed()),
                    ExecutionResult::Error(message) => break (Err(message), start_time.elapsed()),
                    execution_result => panic!("unexpected {execution_result:?}"),
                },
                Event::Workers { status, .. } => assert!(status.ready > 0),
                event => panic!("unexpected {event:?}"),
            }
        }
    });
    Observation {
        params_sha256,
        result: result.map(|bytes| serde_json::from_slice(&bytes).unwrap()),
        runtime,
        fractions,
        log_entry: serde_json::from_slice(&std::fs::read(log_path).unwrap()).unwrap(),
    }
}

#[test]
fn ocr_answers_for_its_own_parameters_and_logs_the_execution() {
    let observation = run_stand_in(OCR_INDEX, 0.0, json!({"chunks": ["a", "b", "c", "d"]}));
    let (result, log_entry) = (observation.result.unwrap(), observation.log_entry);
    assert!(observation.runtime >= Duration::from_millis(20));
    assert_eq!(observation.fractions, []);
    let expected_result = json!({
        "container_id": derive_container_number(&observation.params_sha256),
        "params_sha256": hex::encode(observation.params_sha256),
        "node": "compute-7",
        "execution_id": log_entry["execution_id"].as_str().unwrap(),
    });
    assert_eq!(result, expected_result);
    assert_eq!(log_entry["function"], "/port/ocr-container-id");
    assert_eq!(log_entry["params_sha256"], result["params_sha256"]);
    assert_eq!(log_entry["pid"], std::process::id());
    assert!(log_entry["unix_us"].is_u64());
}

#[test]
fn a_plan_has_a_slot_per_container_and_reports_progress() {
    let containers: Vec<_> = (0..400)
        .map(|index| json!({"id": format!("C{index}"), "weight_kg": 9000, "departure": index}))
        .collect();
    let observation = run_stand_in(
        STACK_PLAN_INDEX,
        0.0,
        json!({"manifest": {"containers": containers}}),
    );
    assert!(observation.runtime >= Duration::from_millis(1200));
    assert!(observation.fractions[0] > Some(0.0) && observation.fractions.is_sorted());
    let slots = &observation.result.unwrap()["slots"];
    assert_eq!(slots.as_array().unwrap().len(), 400);
    assert_eq!(
        slots[0],
        json!({"id": "C399", "bay": 0, "row": 0, "tier": 0})
    );
    assert_eq!(
        slots[399],
        json!({"id": "C0", "bay": 7, "row": 9, "tier": 4})
    );
}

#[test]
fn the_cpu_share_burns_outside_the_event_loop() {
    let read_cpu_times = || {
        [
            ClockId::CLOCK_PROCESS_CPUTIME_ID,
            ClockId::CLOCK_THREAD_CPUTIME_ID,
        ]
        .map(|clock| Duration::from(clock.now().unwrap()))
    };
    let [process_start, thread_start] = read_cpu_times();
    run_stand_in(OCR_INDEX, 0.5, json!({"chunks": vec!["a"; 120]}))
        .result
        .unwrap();
    let [process_end, thread_end] = read_cpu_times();
    let other_thread_time = (process_end - process_start) - (thread_end - thread_start);
    assert!(
        other_thread_time >= Duration::from_millis(290),
        "{other_thread_time:?}"
    );
}

#[test]
fn invalid_parameters_name_the_missing_field() {
    for (function_index, field) in [(OCR_INDEX, "`chunks`"), (STACK_PLAN_INDEX, "`manifest`")] {
        let message = run_stand_in(function_index, 0.0, json!({}))
            .result
            .unwrap_err();
        assert!(message.contains(field), "{message}");
    }
}

#[test]
fn the_fault_function_stalls_silently_and_fails() {
    let observation = run_stand_in(FAULT_INDEX, 0.0, json!({"stall_ms": 700, "then": "error"}));
    assert!(observation.runtime >= Duration::from_millis(700));
    assert_eq!(observation.fractions, [None]);
    assert_eq!(
        observation.result.unwrap_err(),
        "the parameters requested an error"
    );
}
