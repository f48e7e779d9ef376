//! Python workers that continue from a checkpoint after a crash.

use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::{LocalCluster, wait_for_value, wait_until};
use nearfield_wire::Role;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::support::{FUNCTION, Project, TIMEOUT, start_cluster};

/// A run without a checkpoint reports one. Once the file `released` exists, every run returns the one
/// that it got, or else crashes if the parameter `crash` is set.
const SCRIPT: &str = r#"
import os, time
import worker

def handle_request(request):
    params = request.params
    if request.checkpoint is None:
        request.report_progress(0.5, {"params": params, "padding": "],\"params\":" * params["size"]})
        if params.get("crash"):
            os._exit(1)
        node_pid = open(f"/proc/{os.getppid()}/stat").read().split()[3]
        with open(f"{DIRECTORY}/runs", "a") as log:
            log.write(f"{node_pid}\n")
    while not os.path.exists(f"{DIRECTORY}/released"):
        time.sleep(0.02)
    return request.checkpoint

async def handle_async(request):
    return handle_request(request)

def handle_pickle(request):
    if request.checkpoint is None:
        request.report_progress(0.5, {0: (1, 2)})
        os._exit(1)
    return {"decoded": repr(request.checkpoint), "field": headers[-1]["checkpoint"]}

match os.environ["MODE"]:
    case "pickle":
        headers, decode_header = [], worker._decode_header
        worker._decode_header = lambda line: headers.append(decode_header(line)) or headers[-1]
        worker.function(handle_pickle).serve()
    case "async":
        worker.function(handle_async).serve()
    case "batch":
        worker.batch_function(lambda requests: list(map(handle_request, requests))).serve()
    case _:
        worker.function(handle_request).serve()
"#;

fn deploy_worker(cluster: &LocalCluster, version: &str, mode: &str, keys: &str) -> Result<Project> {
    let project = Project::new(&format!(
        "version = '{version}'\nkind = 'worker'\ncommand = ['python3', 'main.py']\n\
         files = ['worker.py']\nenvironment.MODE = '{mode}'\n{keys}"
    ))?;
    project.write_file(
        "worker.py",
        include_str!("../../../../python/nearfield/worker.py"),
    )?;
    let output = project.get_path("output");
    fs::create_dir(&output)?;
    project.write_file("main.py", format!("DIRECTORY = {output:?}\n{SCRIPT}"))?;
    project.deploy(cluster)?;
    cluster.run_command(&["function", "activate", FUNCTION, version])?;
    Ok(project)
}

fn call_function(cluster: &LocalCluster, params: &Value) -> Result<Value> {
    (cluster.call_with_deadline("edge-0", FUNCTION, &params.to_string(), TIMEOUT)?).into_result()
}

fn create_checkpoint(params: &Value) -> Value {
    let padding = r#"],"params":"#.repeat(params["size"].as_u64().unwrap() as usize);
    json!({"params": params, "padding": padding})
}

#[test]
fn every_kind_of_handler_gets_its_checkpoint_after_its_worker_crashes() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for (mode, keys) in [
        ("plain", ""),
        ("batch", "max_batch_size = 4"),
        ("async", "max_requests_in_flight = 4"),
    ] {
        let keys = format!("nodes = ['compute-0']\n{keys}");
        let project = deploy_worker(&cluster, mode, mode, &keys)?;
        project.write_file("output/released", "")?;
        for size in [1, 40_000] {
            let params = json!({"crash": true, "size": size});
            assert!(
                call_function(&cluster, &params)? == create_checkpoint(&params),
                "{mode}"
            );
        }
        assert_eq!(call_function(&cluster, &json!({"size": 1}))?, Value::Null);

        let params = json!({"size": 41_000}).to_string();
        let text = cluster.call("edge-0", FUNCTION, &params)?.get_text();
        assert!(
            text.contains("checkpoint must have at most 524288 bytes"),
            "{text}"
        );
    }
    Ok(())
}

#[test]
fn a_rerun_gets_the_checkpoint_of_a_node_that_has_crashed() -> Result<()> {
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &["--compute-nodes", "6"])?;
    let project = deploy_worker(&cluster, "1", "plain", "class = 'long'")?;
    let measure_copies = || cluster.sum_metric(&[Role::Compute], "nearfield_checkpoint_bytes");
    let params = json!({"size": 4000});
    let checkpoint = thread::scope(|scope| {
        let call = scope.spawn(|| call_function(&cluster, &params));
        let node_pid = wait_for_value("the run has started", TIMEOUT, || {
            let text = fs::read_to_string(project.get_path("output/runs"))?;
            Ok(Some(Pid::from_raw(text.trim().parse()?)))
        })?;
        wait_until("three nodes have the checkpoint", TIMEOUT, || {
            Ok(measure_copies()? > 3.0 * 52_000.0)
        })?;
        kill(node_pid, Signal::SIGKILL)?;
        wait_until("the rerun has started", TIMEOUT, || {
            Ok(cluster.sum_metric(&[Role::Compute], "nearfield_reruns_total")? > 0.0)
        })?;
        project.write_file("output/released", "")?;
        call.join().unwrap()
    })?;
    assert!(checkpoint == create_checkpoint(&params));
    wait_until("no copy is left", TIMEOUT, || Ok(measure_copies()? == 0.0))
}

#[test]
fn a_pickled_checkpoint_reaches_only_a_worker_that_can_decode_it() -> Result<()> {
    let cluster = start_cluster(&[])?;
    deploy_worker(&cluster, "1", "pickle", "nodes = ['compute-0']")?;
    let reply = call_function(&cluster, &json!({}))?;
    // Release 0.7.0 gives the field `checkpoint` to its handler.
    assert_eq!(reply, json!({"decoded": "{0: (1, 2)}", "field": null}));
    Ok(())
}
