//! Batches, nested calls and handoffs on a running cluster whose nodes have one slot each.

use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::{LocalCluster, send_post, wait_until};
use tempfile::TempDir;

use crate::fixture::{TIMEOUT, build_worker_script};

/// Blocks a request whose parameters mention `blocked` until the file `released` exists.
const BLOCK: &str = "case $request in *blocked*) until [ -e released ]; do sleep 0.01; done; esac;";

/// Starts three nodes with a worker for each name, script and further keys in `functions`.
fn start_cluster(functions: &[(&str, &str, &str)]) -> Result<(LocalCluster, TempDir)> {
    start_nodes("3", functions)
}

fn start_nodes(
    node_count: &str,
    functions: &[(&str, &str, &str)],
) -> Result<(LocalCluster, TempDir)> {
    let directory = TempDir::new()?;
    let mut declarations = String::new();
    for (name, script, keys) in functions {
        let script = format!("cd {:?}\n{script}", directory.path());
        fs::write(directory.path().join(name), script)?;
        declarations += &format!(
            "[[function]]\nname = '/{name}'\nkind = 'worker'\ncommand = ['sh', '{name}']\n{keys}\n"
        );
    }
    let path = directory.path().join("functions.toml");
    fs::write(&path, declarations)?;
    let path = path.to_str().unwrap();
    let arguments = [
        "--compute-nodes",
        node_count,
        "--slots",
        "1",
        "--functions",
        path,
    ];
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &arguments)?;
    Ok((cluster, directory))
}

fn wait_for_total(cluster: &LocalCluster, metric: &str, expected: u32) -> Result<()> {
    wait_until(metric, TIMEOUT, || {
        let values = (0..3).map(|index| cluster.get_metric(&format!("compute-{index}"), metric));
        Ok(values.sum::<Result<f64>>()? == f64::from(expected))
    })
}

#[test]
fn a_freed_worker_receives_the_waiting_requests_as_one_batch() -> Result<()> {
    let script = build_worker_script("", &format!(r#"{BLOCK} send_result "$request""#))
        .replace(r#""protocol":1"#, r#""protocol":1,"batch":true"#);
    let keys = "max_batch_size = 4\nnodes = ['compute-0']";
    let (cluster, directory) = start_cluster(&[("batched", &script, keys)])?;
    let call = |params: String| cluster.call("edge-0", "/batched", &params)?.parse_json();
    thread::scope(|scope| {
        scope.spawn(|| call(r#"{"blocked":0}"#.into()));
        wait_for_total(&cluster, "nearfield_short_slots_used", 1)?;
        let calls =
            [1, 2, 3, 4].map(|index| scope.spawn(move || call(format!(r#"{{"index":{index}}}"#))));
        wait_for_total(&cluster, "nearfield_short_queue_length", 4)?;
        fs::write(directory.path().join("released"), "")?;
        let mut largest_size = 0;
        for (index, call) in (1..).zip(calls) {
            let request = call.join().unwrap()?;
            assert_eq!(request["params"]["index"], index);
            largest_size = largest_size.max(request["batch_size"].as_u64().unwrap_or(1));
        }
        // A slow sync can split the four grants.
        assert!(largest_size > 1);
        Ok(())
    })
}

#[test]
fn a_child_runs_although_its_parent_holds_the_only_slot() -> Result<()> {
    let binary = env!("CARGO_BIN_EXE_nearfield");
    let call =
        format!("{binary} call /child --params {{}} --edge ${{NEARFIELD_EDGES%%,*}} < /dev/null");
    let parent = build_worker_script("", &format!(r#"send_result "$({call})""#));
    let child = build_worker_script("", "send_result child");
    let keys = "nodes = ['compute-0']";
    let parent_keys = format!("{keys}\ncalls = ['/child']");
    let (cluster, _directory) =
        start_cluster(&[("parent", &parent, &parent_keys), ("child", &child, keys)])?;
    assert_eq!(cluster.call("edge-0", "/parent", "{}")?.get_text(), "child");
    Ok(())
}

#[test]
fn a_queued_request_moves_to_the_first_worker_that_becomes_idle() -> Result<()> {
    assert_request_moves("{}".into())
}

#[test]
fn a_queued_request_moves_with_inputs_that_are_too_large_to_attach() -> Result<()> {
    let manifest = "m".repeat(nearfield_wire::limits::MAX_ATTACHED_BYTES);
    assert_request_moves(format!(r#"{{"manifest":"{manifest}"}}"#))
}

/// Queues a request with `params` while every worker is blocked, and frees another node's worker.
fn assert_request_moves(params: String) -> Result<()> {
    let block = BLOCK.replace("released", "released-$NEARFIELD_NODE");
    let script = build_worker_script("", &format!("{block} send_result $NEARFIELD_NODE"));
    let (cluster, directory) = start_cluster(&[("work", &script, "")])?;
    let call = |params: String| {
        Ok::<_, anyhow::Error>(cluster.call("edge-0", "/work", &params)?.get_text())
    };
    let release_node = |index| {
        fs::write(
            directory.path().join(format!("released-compute-{index}")),
            "",
        )
    };
    thread::scope(|scope| {
        for count in 1..=3 {
            scope.spawn(move || call(format!(r#"{{"blocked":{count}}}"#)));
            wait_for_total(&cluster, "nearfield_short_slots_used", count)?;
        }
        let queued = scope.spawn(|| call(params));
        wait_for_total(&cluster, "nearfield_short_queue_length", 1)?;
        let has_queue = cluster.get_metric("compute-2", "nearfield_short_queue_length")? > 0.0;
        let idle_index = if has_queue { 1 } else { 2 };
        release_node(idle_index)?;
        let node = queued.join().unwrap();
        (0..3).try_for_each(release_node)?;
        assert_eq!(node?, format!("compute-{idle_index}"));
        Ok(())
    })
}

#[test]
fn lookup_and_cancel_find_work_on_a_node_that_is_not_its_replica() -> Result<()> {
    let script = build_worker_script("", &format!("{BLOCK} send_result done"));
    // The node replicates a third of the identities.
    let (cluster, directory) = start_nodes("9", &[("work", &script, "nodes = ['compute-0']")])?;
    let edge = cluster.get_node("edge-1")?.http_address;
    let send_request = |method: &str, index: u32| {
        let params = format!(r#"{{"blocked":{index}}}"#);
        send_post(&edge, &format!("/v1/{method}/work"), params.as_bytes())
    };
    thread::scope(|scope| {
        let calls =
            Vec::from_iter((0..9).map(|index| scope.spawn(move || send_request("call", index))));
        let result = wait_for_total(&cluster, "nearfield_short_queue_length", 8).and_then(|()| {
            for index in 0..9 {
                wait_until("the lookup finds the request", TIMEOUT, || {
                    Ok(send_request("lookup", index)?.status == 202)
                })?;
            }
            (0..9)
                .map(|index| Ok(send_request("cancel", index)?.status))
                .collect::<Result<Vec<_>>>()
        });
        fs::write(directory.path().join("released"), "")?;
        assert_eq!(result?, [200; 9]);
        for call in calls {
            assert_eq!(
                call.join().unwrap()?.get_error_code().as_deref(),
                Some("cancelled")
            );
        }
        Ok(())
    })
}
