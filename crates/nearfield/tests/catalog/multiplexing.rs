//! Functions with `max_requests_in_flight` on a running cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::{HttpReply, LocalCluster, wait_until};
use serde_json::{Value, json};

use crate::support::{
    FUNCTION, Project, TIMEOUT, WORKER_KEYS, assert_fails_with, list_versions, start_cluster,
};

/// A cluster in which only `compute-0` runs the `async def` worker.
struct Deployment {
    project: Project,
    cluster: LocalCluster,
}

impl Deployment {
    fn start(keys: &str) -> Result<Self> {
        let project = Project::new("")?;
        let module = include_str!("../../../../python/nearfield/worker.py");
        project.write_file("worker.py", module)?;
        let output = project.get_path("output");
        fs::create_dir(&output)?;
        project.write_declaration(&format!(
            "kind = 'worker'\ncommand = ['python3', 'main.py']\nfiles = ['worker.py']\n\
             nodes = ['compute-0']\n{keys}"
        ))?;
        let script = format!(
            "import os\nos.environ['TEST_DIRECTORY'] = {output:?}\n{}",
            include_str!("../functions/async_worker.py")
        );
        project.write_file("main.py", script)?;
        let cluster = start_cluster(&[])?;
        project.deploy(&cluster)?;
        Ok(Self { project, cluster })
    }

    fn call_function(&self, params: &Value) -> Result<HttpReply> {
        (self.cluster).call_with_deadline("edge-0", FUNCTION, &params.to_string(), TIMEOUT)
    }

    fn create_file(&self, name: &str) -> Result<()> {
        self.project.write_file(&format!("output/{name}"), "")
    }

    /// Returns the process of each run, by the parameter `n`.
    fn list_runs(&self) -> BTreeMap<String, Vec<String>> {
        let text = fs::read_to_string(self.project.get_path("output/runs")).unwrap_or_default();
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for (n, pid) in text.lines().filter_map(|line| line.split_once(' ')) {
            runs.entry(n.into()).or_default().push(pid.into());
        }
        runs
    }

    /// Sends `requests` at once, calls `act` when all are running, and returns their replies.
    fn run_together(
        &self,
        requests: &[Value],
        act: impl FnOnce() -> Result<()>,
    ) -> Result<Vec<HttpReply>> {
        thread::scope(|scope| {
            let calls = (requests.iter()).map(|params| scope.spawn(|| self.call_function(params)));
            let calls = Vec::from_iter(calls);
            wait_until("all requests are running", TIMEOUT, || {
                Ok(self.list_runs().len() == requests.len())
            })?;
            act()?;
            calls.into_iter().map(|call| call.join().unwrap()).collect()
        })
    }
}

fn list_waiting_requests(count: usize) -> Vec<Value> {
    Vec::from_iter((0..count).map(|n| json!({"n": n, "file": "released"})))
}

#[track_caller]
fn assert_own_results(replies: &[HttpReply]) {
    for (n, reply) in replies.iter().enumerate() {
        assert_eq!(reply.get_text(), n.to_string());
    }
}

#[test]
fn a_request_that_crashes_its_worker_twice_exhausts_only_itself() -> Result<()> {
    let deployment = Deployment::start("max_requests_in_flight = 100")?;
    let mut requests = list_waiting_requests(40);
    requests.push(json!({"n": 40, "file": "crashing", "action": "crash"}));
    let mut replies = deployment.run_together(&requests, || {
        deployment.create_file("crashing")?;
        let count_reruns = || {
            (deployment.list_runs().values())
                .filter(|pids| pids.len() > 1)
                .count()
        };
        wait_until("eight reruns wait", TIMEOUT, || Ok(count_reruns() >= 8))?;
        // The others must keep their callers past the progress timeout, and delay no new request.
        thread::sleep(std::time::Duration::from_secs(4));
        assert!(count_reruns() <= 9);
        let reply = deployment.call_function(&json!({"n": "new"}))?;
        assert_eq!(reply.get_text(), "new");
        deployment.create_file("released")
    })?;
    let code = replies.pop().unwrap().get_error_code();
    assert_eq!(code.as_deref(), Some("attempts-exhausted"));
    assert_own_results(&replies);

    let mut runs = deployment.list_runs();
    runs.remove("new");
    assert!(runs.values().all(|pids| pids.len() == 2), "{runs:?}");
    assert_eq!(
        BTreeSet::from_iter(runs.values().map(|pids| &pids[0])).len(),
        1
    );
    wait_until("the reruns' workers have stopped", TIMEOUT, || {
        Ok((runs.values()).all(|pids| fs::metadata(format!("/proc/{}", pids[1])).is_err()))
    })
}

#[test]
fn a_request_that_blocks_its_own_event_loop_gets_a_saved_timeout_after_two_runs() -> Result<()> {
    let deployment = Deployment::start("max_requests_in_flight = 100\nmax_runtime = '3s'")?;
    let reply = deployment.call_function(&json!({"n": 0, "action": "block_repeatedly"}))?;
    assert_eq!(reply.get_error_code().as_deref(), Some("function-error"));
    assert!(reply.get_text().contains("exceeded its max_runtime"));
    assert!(deployment.list_runs()["0"].len() <= 2);
    Ok(())
}

#[test]
fn cancelling_a_running_request_spares_its_neighbours() -> Result<()> {
    for is_drain_slow in [false, true] {
        let deployment = Deployment::start("max_requests_in_flight = 100")?;
        let mut requests = list_waiting_requests(11);
        requests.push(json!({"n": 11, "action": "use_thread_pool"}));
        let mut replies = deployment.run_together(&requests, || {
            let params = requests[11].to_string();
            let arguments = ["cancel", FUNCTION, "--params", &params];
            let run_cancel = || deployment.cluster.run_command(&arguments);
            thread::scope(|scope| {
                let cancellation = scope.spawn(run_cancel);
                wait_until("the request's task is cancelled", TIMEOUT, || {
                    Ok(deployment.project.get_path("output/cancelled").exists())
                })?;
                if is_drain_slow {
                    // The cancel must outlast the progress timeout.
                    thread::sleep(std::time::Duration::from_secs(4));
                    assert!(!cancellation.is_finished());
                }
                deployment.create_file("released")?;
                cancellation.join().unwrap().map(drop)
            })
        })?;
        let code = replies.pop().unwrap().get_error_code();
        assert_eq!(code.as_deref(), Some("cancelled"));
        assert_own_results(&replies);
        let runs = deployment.list_runs();
        assert!(runs.values().all(|pids| pids.len() == 1));
        assert!(!fs::exists(format!("/proc/{}", runs["11"][0]))?);
    }
    Ok(())
}

#[test]
fn workers_start_when_the_others_are_full_and_stop_under_a_light_load() -> Result<()> {
    let keys = "max_requests_in_flight = 10\nconcurrency = 4\nmin_workers = 0\nidle_timeout = '2s'";
    let deployment = Deployment::start(keys)?;
    let requests = list_waiting_requests(15);
    let replies = deployment.run_together(&requests, || deployment.create_file("released"))?;
    assert_own_results(&replies);
    let pids = BTreeSet::from_iter(deployment.list_runs().into_values().flatten());
    assert_eq!(pids.len(), 2);

    let mut n = 100;
    wait_until("one worker is left", TIMEOUT, || {
        n += 1;
        let reply = deployment.call_function(&json!({"n": n}))?;
        assert_eq!(reply.get_text(), n.to_string());
        Ok(list_versions(&deployment.cluster)?[0]["ready_workers"] == 1)
    })
}

#[test]
fn deploy_refuses_a_worker_that_cannot_multiplex() -> Result<()> {
    let project = Project::new(&format!("{WORKER_KEYS}max_requests_in_flight = 2"))?;
    let result = project.deploy(&start_cluster(&[])?);
    assert_fails_with(
        result,
        "max_requests_in_flight needs an `async def` handler",
    );
    Ok(())
}
