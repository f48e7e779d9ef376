//! Workers that start on demand and stop when idle, on a running cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Restart};
use nearfield_testkit::local::harness::{LocalCluster, send_post, wait_for_value, wait_until};
use nearfield_wire::Role;

use crate::support::*;

/// Logs its node in `starts`, loads for as long as the file `hold` exists, and fails if `broken` does.
/// It answers each request of a batch with its model, and logs the batch's size in `batches`.
const WORKER_SCRIPT: &str = r#"
    read -r answer < model.txt
    cd "$TEST_DIRECTORY"
    echo $NEARFIELD_NODE >> starts
    while [ -e hold ]; do sleep 0.05; done
    [ -e broken ] && echo 'the model is corrupt' && exit 1
    echo '{"type":"ready","protocol":1,"batch":true}' >&0
    while read -r request; do
        id=$((id + 1))
        case $request in
            *block*) echo $NEARFIELD_NODE >> blocked; while [ ! -e released ]; do sleep 0.05; done;;
            *crash*) mkdir crashed && exit 1;;
            *batch_size*) echo >> batches;;
        esac
        printf '{"type":"result","id":%d,"length":%d}\n%s' $id ${#answer} "$answer" >&0
    done
"#;

struct Fixture {
    project: Project,
    cluster: LocalCluster,
}

impl Fixture {
    fn start(arguments: &[&str]) -> Result<Self> {
        let (project, cluster) = (Project::new("")?, start_cluster(arguments)?);
        let script = format!("TEST_DIRECTORY={:?}{WORKER_SCRIPT}", project.get_path(""));
        project.write_file("worker.sh", script)?;
        Ok(Self { project, cluster })
    }

    /// Returns once the workers that the deployment has tried have stopped.
    fn start_without_workers(arguments: &[&str], keys: &str) -> Result<Self> {
        let fixture = Self::start(arguments)?;
        fixture.deploy_version("1", &format!("min_workers = 0\n{keys}"))?;
        assert_eq!(fixture.read_lines("starts").len(), 3);
        fixture.wait_for_workers(&[0])?;
        fixture.project.write_file("starts", "")?;
        Ok(fixture)
    }

    fn deploy_version(&self, version: &str, keys: &str) -> Result<String> {
        (self.project).write_file("model.txt", format!("{version}\n"))?;
        (self.project).write_declaration(&format!("version = '{version}'\n{WORKER_KEYS}{keys}"))?;
        self.project.deploy(&self.cluster)
    }

    fn read_lines(&self, name: &str) -> Vec<String> {
        let text = std::fs::read_to_string(self.project.get_path(name)).unwrap_or_default();
        text.lines().map(String::from).collect()
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        Ok(std::fs::remove_file(self.project.get_path(name))?)
    }

    fn wait_for_lines(&self, name: &str, line_count: usize) -> Result<Vec<String>> {
        wait_for_value(&format!("{name} has {line_count} lines"), TIMEOUT, || {
            Ok(Some(self.read_lines(name)).filter(|lines| lines.len() >= line_count))
        })
    }

    /// Waits for the cluster's number of ready workers of each version.
    fn wait_for_workers(&self, expected: &[u64]) -> Result<()> {
        wait_until(&format!("there are {expected:?} workers"), TIMEOUT, || {
            let versions = list_versions(&self.cluster)?;
            let counts = versions.iter().map(|row| row["ready_workers"].as_u64());
            Ok(counts.eq(expected.iter().copied().map(Some)))
        })
    }

    /// Sends `count` calls at once through all edge routers, and calls `act` meanwhile. Each must get
    /// the result of version 1.
    fn call_during(
        &self,
        (label, count): (&str, usize),
        act: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        std::thread::scope(|scope| {
            let calls = Vec::from_iter((0..count).map(|index| {
                let (edge, params) = (
                    format!("edge-{}", index % 3),
                    format!("[{label:?},{index}]"),
                );
                let params = format!(r#"{{"input":{params}}}"#);
                scope.spawn(move || self.cluster.call(&edge, FUNCTION, &params))
            }));
            act()?;
            for call in calls {
                assert_eq!(call.join().unwrap()?.get_text(), "1");
            }
            Ok(())
        })
    }

    fn count_executions(&self) -> Result<f64> {
        (self.cluster).sum_metric(&[Role::Compute], "nearfield_executions_started_total")
    }
}

#[test]
fn a_burst_waits_for_one_slow_worker_which_batches_it_and_then_stops() -> Result<()> {
    let keys = "concurrency = 4\nmax_batch_size = 8\nidle_timeout = '2s'";
    let fixture = Fixture::start_without_workers(&[], keys)?;
    fixture.cluster.run_command(&["status", "--wait", "60s"])?;
    fixture.project.write_file("hold", "")?;
    fixture.call_during(("burst", 30), || {
        fixture.wait_for_lines("starts", 1)?;
        // Without progress, the calls would fail after 3 s.
        std::thread::sleep(Duration::from_secs(4));
        assert_eq!(fixture.count_executions()?, 0.0);
        fixture.remove_file("hold")
    })?;
    assert_eq!(fixture.count_executions()?, 30.0);
    assert!(!fixture.read_lines("batches").is_empty());
    fixture.wait_for_workers(&[0])?;

    // Saved results need no worker.
    fixture.project.write_file("hold", "")?;
    fixture.call_during(("burst", 30), || Ok(()))
}

#[test]
fn long_runs_get_workers_on_several_nodes_which_stop_afterwards() -> Result<()> {
    let keys = "concurrency = 2\nclass = 'long'\nidle_timeout = '1s'";
    let fixture = Fixture::start_without_workers(&[], keys)?;
    fixture.call_during(("block", 4), || {
        let nodes = BTreeSet::from_iter(fixture.wait_for_lines("blocked", 4)?);
        // A worker that is busy for longer than `idle_timeout` stays.
        std::thread::sleep(Duration::from_secs(2));
        fixture.project.write_file("released", "")?;
        assert!(nodes.len() >= 2);
        Ok(())
    })?;
    assert_eq!(fixture.count_executions()?, 4.0);
    fixture.wait_for_workers(&[0])
}

#[test]
fn deploy_finds_invalid_keys_and_a_worker_that_cannot_start() -> Result<()> {
    let fixture = Fixture::start(&[])?;
    for (keys, expected) in [
        (
            "min_workers = 2",
            "min_workers: must be at most `concurrency`",
        ),
        ("min_workers = -1", "min_workers"),
        ("min_workers = 0\nidle_timeout = 5", "idle_timeout"),
        ("min_workers = 0\nidle_timeout = '0s'", "idle_timeout"),
    ] {
        assert_fails_with(fixture.deploy_version("1", keys), expected);
    }
    fixture.project.write_file("broken", "")?;
    let keys = "min_workers = 0\nconcurrency = 2";
    assert_fails_with(fixture.deploy_version("1", keys), "the model is corrupt");
    fixture.remove_file("broken")?;
    fixture.deploy_version("1", keys)?;
    assert_answers(&fixture.cluster, 0..3, "1", "1");
    Ok(())
}

#[test]
fn a_start_that_fails_on_demand_gives_its_cause_and_saves_nothing() -> Result<()> {
    let fixture = Fixture::start_without_workers(&[], "concurrency = 2")?;
    fixture.project.write_file("broken", "")?;
    let error = call_model(&fixture.cluster, 0).unwrap_err().to_string();
    assert!(error.contains("the model is corrupt"), "{error}");
    fixture.remove_file("broken")?;
    assert_eq!(wait_for_answer(&fixture.cluster, 0)?, "1");
    Ok(())
}

#[test]
fn requests_survive_the_crash_of_the_loading_node_and_of_a_worker() -> Result<()> {
    let fixture = Fixture::start_without_workers(&[], "")?;
    fixture.project.write_file("hold", "")?;
    let mut crashed_node = String::new();
    fixture.call_during(("first", 9), || {
        crashed_node = fixture.wait_for_lines("starts", 1)?.remove(0);
        fixture.cluster.apply_fault(Kill, &crashed_node)?;
        fixture.wait_for_lines("starts", 2)?;
        fixture.remove_file("hold")
    })?;
    assert_eq!(fixture.count_executions()?, 9.0);
    fixture.cluster.apply_fault(Restart, &crashed_node)?;
    fixture.cluster.run_command(&["status", "--wait", "60s"])?;
    fixture.call_during(("crash", 1), || Ok(()))?;
    assert!(fixture.project.get_path("crashed").exists());
    Ok(())
}

#[test]
fn a_job_that_waits_for_a_worker_is_cancelled_without_a_run_and_another_runs() -> Result<()> {
    let fixture = Fixture::start_without_workers(&[], "")?;
    fixture.project.write_file("hold", "")?;
    let address = fixture.cluster.get_node("edge-0")?.http_address;
    let send_request = |method: &str, index: usize| {
        let params = format!(r#"{{"n":{index}}}"#);
        send_post(
            &address,
            &format!("/v1/{method}{FUNCTION}"),
            params.as_bytes(),
        )
    };
    for index in 0..2 {
        assert_eq!(
            send_request("submit", index)?.parse_json()?["state"],
            "queued"
        );
    }
    fixture.wait_for_lines("starts", 1)?;
    assert_eq!(send_request("cancel", 0)?.status, 200);
    fixture.remove_file("hold")?;
    wait_until("the other job has a result", TIMEOUT, || {
        Ok(send_request("lookup", 1)?.status == 200)
    })?;
    assert_eq!(send_request("lookup", 0)?.status, 404);
    assert_eq!(fixture.count_executions()?, 1.0);
    Ok(())
}

#[test]
fn new_settings_and_a_new_version_start_with_the_workers_of_the_old() -> Result<()> {
    let keys = "concurrency = 2\nclass = 'long'\nnodes = ['compute-1']\nmin_workers = 0";
    let fixture = Fixture::start(&[])?;
    fixture.deploy_version("1", keys)?;
    fixture.call_during(("block", 2), || {
        fixture.wait_for_lines("blocked", 2)?;
        fixture.project.write_file("released", "")
    })?;
    fixture.deploy_version("1", &format!("{keys}\nidle_timeout = '1h'"))?;
    fixture.wait_for_workers(&[2])?;
    assert_answers(&fixture.cluster, 0..1, "1", "1");
    fixture.deploy_version("2", &format!("{keys}\nidle_timeout = '1s'"))?;
    fixture.wait_for_workers(&[2, 0])?;

    fixture.project.write_file("starts", "")?;
    (fixture.cluster).run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_eq!(fixture.read_lines("starts").len(), 2);
    assert_answers(&fixture.cluster, 0..3, "2", "2");
    Ok(())
}

#[test]
fn a_version_on_standby_starts_a_worker_when_it_is_called() -> Result<()> {
    let fixture = Fixture::start(&[])?;
    for version in ["1", "2", "3"] {
        fixture.deploy_version(version, "min_workers = 1\nconcurrency = 2")?;
    }
    fixture.wait_for_workers(&[3, 0, 3])?;
    let address = fixture.cluster.get_node("edge-0")?.http_address;
    let reply = send_post(&address, &format!("/v1/call{FUNCTION}?version=2"), b"{}")?;
    assert_eq!(reply.get_text(), "2");
    Ok(())
}

#[test]
fn idle_workers_give_way_while_memory_is_short() -> Result<()> {
    let arguments = ["--set=compute.memory_reserve_percent=100"];
    let fixture = Fixture::start_without_workers(&arguments, "idle_timeout = '1h'")?;
    fixture.call_during(("block", 1), || {
        fixture.wait_for_lines("blocked", 1)?;
        std::thread::sleep(Duration::from_secs(2));
        fixture.project.write_file("released", "")
    })?;
    assert_eq!(fixture.count_executions()?, 1.0);
    fixture.wait_for_workers(&[0])
}

#[test]
fn an_idle_worker_gives_way_to_one_that_cannot_start_on_their_gpu() -> Result<()> {
    let fixture = Fixture::start(&["--set=node.compute-1.gpus=[0]"])?;
    // The lock stands for a GPU that has memory for one model.
    let script = std::fs::read_to_string(fixture.project.get_path("worker.sh"))?;
    let lock_path = fixture.project.get_path("gpu");
    let script = format!("exec 9> {lock_path:?}; flock -n 9 || exit 1\n{script}");
    fixture.project.write_file("worker.sh", script)?;
    let keys = "gpus = 1\nmin_workers = 0\nidle_timeout = '1h'";
    fixture.deploy_version("1", keys)?;
    assert_answers(&fixture.cluster, 0..1, "1", "1");
    std::thread::sleep(Duration::from_secs(1));
    fixture.deploy_version("2", keys)?;
    fixture.wait_for_workers(&[0, 1])
}
