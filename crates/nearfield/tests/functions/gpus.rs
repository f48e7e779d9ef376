//! The index and the devices of each process.

use std::collections::BTreeSet;

use anyhow::Result;
use nearfield_membership::function::FunctionKind::{Program, Worker};
use nearfield_testkit::local::harness::LocalCluster;
use tempfile::TempDir;

use crate::fixture::{TestRunner, build_worker_script};

const ASSIGNMENT: &str = "$NEARFIELD_WORKER_INDEX:$CUDA_VISIBLE_DEVICES";

#[test]
fn a_replacement_keeps_its_workers_index_and_devices() {
    let script = build_worker_script("", &format!("send_result {ASSIGNMENT}"));
    let mut runner = TestRunner::new(Worker, &script, |function| {
        (function.concurrency, function.gpus) = (Some(2), 2);
        function.max_requests_per_worker = Some(1);
    });
    let mut assignments = BTreeSet::new();
    for _ in 0..6 {
        runner.wait_until(|runner| runner.status.ready == 2);
        assignments.insert(runner.run_execution("{}").unwrap());
    }
    assert_eq!(Vec::from_iter(assignments), ["0:a,b", "1:c,a"]);
}

#[test]
fn a_program_holds_its_device_only_while_it_runs() {
    let script = format!("grep -q wait && sleep 120; printf {ASSIGNMENT}");
    let mut runner = TestRunner::new(Program, &script, |function| function.gpus = 1);
    runner.start_execution(r#"{"wait":true}"#, Vec::new());
    for _ in 0..3 {
        assert_eq!(runner.run_execution("{}").unwrap(), ":b");
    }
}

#[test]
fn functions_run_on_the_node_with_gpus_and_divide_them() -> Result<()> {
    let directory = TempDir::new()?;
    let script = build_worker_script("", "send_result $NEARFIELD_NODE:$CUDA_VISIBLE_DEVICES");
    std::fs::write(directory.path().join("worker.sh"), script)?;
    let declarations = ["/first", "/second"].map(|name| {
        format!("[[function]]\nname = '{name}'\nkind = 'worker'\ncommand = ['sh', 'worker.sh']\ngpus = 1\n")
    });
    let functions_path = directory.path().join("functions.toml");
    std::fs::write(&functions_path, declarations.concat())?;
    let arguments = [
        "--compute-nodes=3",
        "--set=node.compute-1.gpus=[3, 'GPU-f0']",
    ];
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &arguments)?;
    cluster.run_command(&["function", "deploy", functions_path.to_str().unwrap()])?;
    let call = |name| {
        Ok(cluster
            .run_command(&["call", name, "--params", "{}"])?
            .trim()
            .to_owned())
    };
    let results: Result<BTreeSet<_>> = ["/first", "/second"].into_iter().map(call).collect();
    assert_eq!(
        Vec::from_iter(results?),
        ["compute-1:3", "compute-1:GPU-f0"]
    );
    Ok(())
}
