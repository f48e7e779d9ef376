//! The outages and failures in the overview that `status` and the dashboard share.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nearfield_daemon::monitor::functions::{FAILED_RUN_COUNT, VersionStatus};
use nearfield_daemon::monitor::status::RoleStatus;
use nearfield_daemon::monitor::traffic::FAILED_CALL_COUNT;
use nearfield_testkit::local::FaultAction::{Kill, Pause, Restart, Resume};
use nearfield_testkit::local::harness::{LocalCluster, send_get, wait_for_value, wait_until};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{BINARY, TIMEOUT};

const EDGE: &str = "edge-0";
const FUNCTION: &str = "/test/program";
const CALLEE: &str = "/test/callee";
const COMPUTE_NODES: [&str; 3] = ["compute-0", "compute-1", "compute-2"];
const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

/// Runs `test` on a cluster whose [`FUNCTION`] is the shell text `script`.
fn run_with_program(script: &str, test: impl FnOnce(&LocalCluster) -> Result<()>) {
    run_with_settings(script, "", test);
}

/// Like [`run_with_program`], and appends the TOML `settings` to the function's declaration.
fn run_with_settings(script: &str, settings: &str, test: impl FnOnce(&LocalCluster) -> Result<()>) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("functions.toml");
    let declarations = format!(
        "[[function]]\nname = '{CALLEE}'\nversion = '1'\nkind = 'program'\ncommand = ['true']\n\
         [[function]]\nname = '{FUNCTION}'\nversion = '1'\nkind = 'program'\n\
         command = ['sh', '-c', '{script}']\ncalls = ['{CALLEE}']\n{settings}"
    );
    fs::write(&path, declarations).unwrap();
    let option = format!("--functions={}", path.display());
    let arguments = [
        "--zones=1",
        "--zone-routers=1",
        "--compute-nodes=3",
        &option,
    ];
    test(&LocalCluster::start(BINARY, &arguments).unwrap()).unwrap();
}

fn format_params(index: usize) -> String {
    json!({ "index": index }).to_string()
}

fn get_overview(cluster: &LocalCluster) -> Result<Value> {
    Ok(serde_json::from_str(
        &cluster.run_command(&["status", "--json"])?,
    )?)
}

/// Returns an overview to which every node has contributed.
fn wait_for_complete_overview(cluster: &LocalCluster) -> Result<Value> {
    wait_for_value("every node is ready", TIMEOUT, || {
        let overview = get_overview(cluster)?;
        let nodes = overview["nodes"].as_array().context("no nodes")?;
        let is_complete = nodes.iter().all(|node| node["state"] == "ready");
        Ok(is_complete.then_some(overview))
    })
}

/// Returns the compute nodes whose status of [`FUNCTION`] satisfies `predicate`.
fn find_nodes(
    cluster: &LocalCluster,
    predicate: fn(&VersionStatus) -> bool,
) -> Result<Vec<&'static str>> {
    let mut nodes = Vec::new();
    for node in COMPUTE_NODES {
        if let RoleStatus::Compute(compute) = cluster.get_status(node)?.detail
            && compute
                .functions
                .find_version(FUNCTION, "1")
                .is_some_and(predicate)
        {
            nodes.push(node);
        }
    }
    Ok(nodes)
}

fn has_outage(overview: &Value, text: &str) -> bool {
    ["outages", "failing_versions"]
        .iter()
        .any(|key| overview[key].to_string().contains(text))
}

#[test]
fn version_whose_calls_all_time_out_is_an_outage() {
    run_with_program("sleep 600", |cluster| {
        for params in (0..20).map(format_params) {
            let deadline = Duration::from_millis(100);
            ensure!(
                cluster
                    .call_with_deadline(EDGE, FUNCTION, &params, deadline)?
                    .status
                    != 200
            );
        }
        let overview = wait_for_complete_overview(cluster)?;
        assert!(
            has_outage(&overview, FUNCTION),
            "no outage names the function"
        );
        Ok(())
    });
}

/// Calls [`FUNCTION`] with `params` and a deadline that it cannot meet.
fn miss_deadline(cluster: &LocalCluster, params: &str) -> Result<()> {
    let reply = cluster.call_with_deadline(EDGE, FUNCTION, params, Duration::from_millis(100))?;
    ensure!(reply.status != 200, "the call with {params} has a result");
    Ok(())
}

#[test]
fn saved_results_do_not_hide_a_version_that_hangs_on_new_input() {
    run_with_program("grep -q saved || sleep 600", |cluster| {
        let call_saved = || cluster.call(EDGE, FUNCTION, r#"{"saved":1}"#);
        assert_eq!(call_saved()?.status, 200);
        for params in (0..20).map(format_params) {
            miss_deadline(cluster, &params)?;
            assert_eq!(call_saved()?.status, 200);
        }
        let overview = wait_for_complete_overview(cluster)?;
        assert!(has_outage(&overview, "the last 10 new calls of version 1"));
        Ok(())
    });
}

#[test]
fn retries_that_get_saved_results_end_an_outage() {
    let settings = format!("concurrency = {FAILED_CALL_COUNT}");
    run_with_settings("sleep 1", &settings, |cluster| {
        let all_params = Vec::from_iter((0..FAILED_CALL_COUNT).map(format_params));
        for params in &all_params {
            miss_deadline(cluster, params)?;
        }
        wait_until("no run is pending", TIMEOUT, || {
            Ok(find_nodes(cluster, |status| status.running + status.queued > 0)?.is_empty())
        })?;
        for params in &all_params {
            assert_eq!(cluster.call(EDGE, FUNCTION, params)?.status, 200);
        }
        assert!(!has_outage(&wait_for_complete_overview(cluster)?, FUNCTION));
        Ok(())
    });
}

#[test]
fn progress_timeouts_of_commands_are_logged_and_are_an_outage() {
    let settings = format!("progress = 'reported'\nconcurrency = {FAILED_CALL_COUNT}");
    run_with_settings("sleep 600", &settings, |cluster| {
        // A command's own timer starts before it has connected, so it usually exits before the reply.
        for params in (0..FAILED_CALL_COUNT).map(format_params) {
            let result = cluster.run_command(&["call", FUNCTION, "--params", &params]);
            assert!(format!("{:#}", result.unwrap_err()).contains("progress-timeout"));
        }
        wait_until("every timeout is logged", TIMEOUT, || {
            let output = cluster.run_command(&["failures"])?;
            Ok(output.matches("progress-timeout").count() == FAILED_CALL_COUNT)
        })?;
        assert!(has_outage(&get_overview(cluster)?, FUNCTION));
        Ok(())
    });
}

/// Returns the last index that the parameters had.
fn fail_runs_on_two_nodes(cluster: &LocalCluster) -> Result<usize> {
    let mut index = 0;
    wait_until("two nodes each have enough failed runs", TIMEOUT, || {
        index += 1;
        cluster.call(EDGE, FUNCTION, &format_params(index))?;
        let nodes = find_nodes(cluster, |status| {
            status.failure_ages_ms.len() >= FAILED_RUN_COUNT
        })?;
        Ok(nodes.len() >= 2)
    })?;
    // Nodes report ages at slightly different times, so only events this far apart have an order.
    std::thread::sleep(Duration::from_secs(2));
    Ok(index)
}

#[test]
fn restart_of_the_node_with_the_last_successful_job_is_no_outage() {
    run_with_program("grep -q valid", |cluster| {
        fail_runs_on_two_nodes(cluster)?;
        ensure!(has_outage(&wait_for_complete_overview(cluster)?, FUNCTION));
        cluster.run_command(&["submit", FUNCTION, r#"--params={"valid":1}"#])?;
        let node = wait_for_value("the job succeeds", TIMEOUT, || {
            Ok(find_nodes(cluster, |status| status.success_age_ms.is_some())?.pop())
        })?;
        let has_failed_runs = |overview| has_outage(&overview, "the last 3 runs");
        cluster.apply_fault(Kill, node)?;
        assert!(
            !has_failed_runs(get_overview(cluster)?),
            "while the node is down"
        );
        cluster.apply_fault(Restart, node)?;
        let overview = wait_for_complete_overview(cluster)?;
        assert!(!has_failed_runs(overview), "after its restart");

        let mut index = 1_000_000;
        wait_until("later failures are an outage", TIMEOUT, || {
            index += 1;
            cluster.call(EDGE, FUNCTION, &format_params(index))?;
            Ok(has_failed_runs(get_overview(cluster)?))
        })
    });
}

#[test]
fn restart_of_the_node_with_the_last_success_is_no_outage() {
    run_with_program("grep -q valid", |cluster| {
        let mut index = fail_runs_on_two_nodes(cluster)?;
        wait_until("the edge router sees a run succeed", TIMEOUT, || {
            index += 1;
            cluster.call(EDGE, FUNCTION, &json!({ "valid": index }).to_string())?;
            let detail = cluster.get_status(EDGE)?.detail;
            Ok(matches!(detail, RoleStatus::Router(router)
                if router.traffic.iter().any(|traffic| traffic.results.run > 0)))
        })?;
        let nodes = find_nodes(cluster, |status| status.success_age_ms.is_some())?;
        ensure!(!nodes.is_empty(), "no node reports the success");
        nodes
            .iter()
            .try_for_each(|node| cluster.apply_fault(Restart, node))?;
        let overview = wait_for_complete_overview(cluster)?;
        assert!(
            !has_outage(&overview, FUNCTION),
            "an outage is reported although the last run succeeded"
        );
        cluster.apply_fault(Restart, EDGE)?;
        assert!(
            !has_outage(&wait_for_complete_overview(cluster)?, FUNCTION),
            "an outage is reported once the edge router has restarted too"
        );
        Ok(())
    });
}

#[test]
fn parent_of_a_removed_callee_is_an_outage() {
    run_with_program("true", |cluster| {
        cluster.run_command(&["function", "retire", CALLEE, "1", "--force"])?;
        let mut index = 0;
        for _ in 0..FAILED_CALL_COUNT {
            wait_until("a call of the parent fails", TIMEOUT, || {
                index += 1;
                Ok(cluster.call(EDGE, FUNCTION, &format_params(index))?.status != 200)
            })?;
        }
        let overview = wait_for_complete_overview(cluster)?;
        assert!(
            has_outage(&overview, FUNCTION) || has_outage(&overview, CALLEE),
            "no outage names the parent or its callee"
        );
        Ok(())
    });
}

fn kill_most_compute_nodes(cluster: &LocalCluster) -> Result<()> {
    // Paused controllers cannot evict the first node before the second one stops.
    for (action, nodes) in [
        (Pause, &CONTROLLERS[..]),
        (Kill, &COMPUTE_NODES[1..]),
        (Resume, &CONTROLLERS[..]),
    ] {
        nodes
            .iter()
            .try_for_each(|node| cluster.apply_fault(action, node))?;
    }
    Ok(())
}

#[test]
fn loss_of_most_compute_nodes_is_an_outage() {
    run_with_program("true", |cluster| {
        kill_most_compute_nodes(cluster)?;
        let reply = cluster.call_with_deadline(EDGE, FUNCTION, "{}", Duration::from_secs(2))?;
        ensure!(reply.status != 200);
        wait_until("an outage names the shards", TIMEOUT, || {
            Ok(has_outage(&get_overview(cluster)?, "4096 shards"))
        })
    });
}

#[test]
fn failure_at_an_edge_without_routes_counts_for_its_function() {
    run_with_program("true", |cluster| {
        for node in COMPUTE_NODES.into_iter().chain(["zone-router-0"]) {
            cluster.apply_fault(Kill, node)?;
        }
        wait_until("the edge router has no route", TIMEOUT, || {
            let detail = cluster.get_status(EDGE)?.detail;
            Ok(matches!(detail, RoleStatus::Router(router) if router.functions.is_empty()))
        })?;
        // Calls first wait for a route, and are later refused at once.
        let (deadline, mut call_count) = (Duration::from_millis(300), 0);
        wait_until("a call is refused without a wait", TIMEOUT, || {
            cluster.call_with_deadline(EDGE, "/test/absent", "{}", deadline)?;
            let reply = cluster.call_with_deadline(EDGE, FUNCTION, "{}", TIMEOUT)?;
            ensure!(reply.status != 200);
            call_count += 1;
            Ok(call_count > 1 && reply.get_text().contains("no route to any compute node"))
        })?;
        let RoleStatus::Router(router) = cluster.get_status(EDGE)?.detail else {
            bail!("{EDGE} is not a router");
        };
        let failure_counts = Vec::from_iter(router.traffic.iter().map(|traffic| {
            let count: u64 = traffic.failures_by_code.values().sum();
            (&*traffic.function, &*traffic.version, count)
        }));
        assert_eq!(failure_counts, [(FUNCTION, "1", call_count)]);
        Ok(())
    });
}

#[test]
fn idle_edge_is_not_ready_while_its_next_hops_are_paused() {
    run_with_program("true", |cluster| {
        let apply_faults = |action| {
            let mut nodes = COMPUTE_NODES.into_iter().chain(["zone-router-0"]);
            nodes.try_for_each(|node| cluster.apply_fault(action, node))
        };
        apply_faults(Pause)?;
        wait_until("the edge router is not ready", TIMEOUT, || {
            let reason = cluster.get_status(EDGE)?.not_ready_reason;
            Ok(reason.as_deref() == Some(nearfield_wire::UNCONFIRMED_REASON))
        })?;
        apply_faults(Resume)?;
        cluster.wait_until_ready(EDGE)
    });
}

/// Returns the dashboard's data.
fn read_dashboard(cluster: &LocalCluster) -> Result<Value> {
    let config = cluster.load_config()?;
    let node = config.find_node(CONTROLLERS[0]).context("no controller")?;
    send_get(&node.http_address, "/v1/overview")?.parse_json()
}

#[test]
fn status_names_a_removed_callee_before_any_call() {
    run_with_program("true", |cluster| {
        ensure!(!has_outage(&wait_for_complete_overview(cluster)?, CALLEE));
        cluster.run_command(&["function", "retire", CALLEE, "1", "--force"])?;
        let expected = format!("OUTAGE: version 1 of {FUNCTION} calls {CALLEE}, which has no");
        let output = cluster.run_command(&["status"])?;
        assert!(output.contains(&expected), "{output}");
        Ok(())
    });
}

#[test]
fn loss_of_most_compute_nodes_is_reported_as_unavailable_shards() {
    run_with_program("true", |cluster| {
        kill_most_compute_nodes(cluster)?;
        wait_until("the leader counts the shards", TIMEOUT, || {
            let overview = get_overview(cluster)?;
            let leader = overview["leader"].as_str().context("no leader")?;
            Ok(overview["unavailable_shards"] == 4096
                && cluster.get_metric(leader, "nearfield_unavailable_shards")? == 4096.0)
        })?;
        for node in &COMPUTE_NODES[1..] {
            cluster.apply_fault(Restart, node)?;
        }
        cluster.run_command(&["status", "--wait=1m"]).map(drop)
    });
}

#[test]
fn failed_job_is_a_recent_failure() {
    run_with_program("exit 1", |cluster| {
        cluster.run_command(&["submit", FUNCTION, "--params={}"])?;
        wait_until("the job's error is saved", TIMEOUT, || {
            let output = cluster.run_command(&["inspect", FUNCTION, "--params={}", "--json"])?;
            Ok(serde_json::from_str::<Value>(&output)?["outcome"]["kind"] == "function-error")
        })?;
        let list_failures = || -> Result<Vec<Value>> {
            let failures = wait_for_complete_overview(cluster)?["recent_failures"].take();
            Ok(serde_json::from_value(failures)?)
        };
        let failures = list_failures()?;
        assert_eq!(failures.len(), 1, "the failed job is not listed");
        assert_eq!(failures[0]["code"], "function-error");

        // The edge router's record of a call replaces that of its run.
        cluster.call(EDGE, FUNCTION, &format_params(1))?;
        assert_eq!(list_failures()?.len(), 2);
        Ok(())
    });
}

/// Returns the numbers of running and of queued requests of [`FUNCTION`].
fn count_pending_requests(cluster: &LocalCluster) -> Result<(Value, Value)> {
    let overview = get_overview(cluster)?;
    let mut versions = overview["versions"].as_array().into_iter().flatten();
    let version = (versions.find(|version| version["function"] == FUNCTION)).context("no row")?;
    Ok((version["running"].clone(), version["queued"].clone()))
}

#[test]
fn job_with_transient_errors_is_queued_and_has_its_message_listed_once() {
    run_with_program("echo database is down >&2; exit 75", |cluster| {
        cluster.run_command(&["submit", FUNCTION, "--params={}"])?;
        let overview = wait_for_value("the job has failed three times", TIMEOUT, || {
            let overview = get_overview(cluster)?;
            Ok(has_outage(&overview, "the last 3 runs").then_some(overview))
        })?;
        let failures = overview["recent_failures"].as_array().context("no list")?;
        assert_eq!(failures.len(), 1, "{failures:?}");
        assert_eq!(failures[0]["code"], "unavailable");
        assert!(
            failures[0]["message"]
                .to_string()
                .contains("database is down")
        );
        wait_until("the job is queued", TIMEOUT, || {
            Ok(count_pending_requests(cluster)? == (0.into(), 1.into()))
        })?;
        wait_until("the cancelled job is not queued", TIMEOUT, || {
            // A cancel can be refused while the job runs.
            _ = cluster.run_command(&["cancel", FUNCTION, "--params={}"]);
            Ok(count_pending_requests(cluster)? == (0.into(), 0.into()))
        })
    });
}

#[test]
fn each_submitted_job_counts_once_as_running_or_queued() {
    run_with_settings("sleep 600", "concurrency = 1", |cluster| {
        for params in (0..8).map(format_params) {
            cluster.run_command(&["submit", FUNCTION, "--params", &params])?;
        }
        wait_until("three jobs run and five are queued", TIMEOUT, || {
            Ok(count_pending_requests(cluster)? == (3.into(), 5.into()))
        })
    });
}

#[test]
fn dashboard_keeps_the_failures_of_an_unreachable_edge() {
    run_with_program("true", |cluster| {
        cluster.call(EDGE, "/test/absent", "{}")?;
        let is_listed = |data: &Value| data["recent_failures"].to_string().contains("/test/absent");
        wait_until("the failure is listed", TIMEOUT, || {
            Ok(is_listed(&read_dashboard(cluster)?))
        })?;
        cluster.apply_fault(Kill, EDGE)?;
        let data = wait_for_value("the edge router is unreachable", TIMEOUT, || {
            let data = read_dashboard(cluster)?;
            Ok(has_outage(&data, "no edge router").then_some(data))
        })?;
        assert!(is_listed(&data), "the failure is no longer listed");
        Ok(())
    });
}

#[test]
fn failure_at_an_edge_that_never_had_a_route_counts_for_its_function() {
    run_with_program("true", |cluster| {
        for node in COMPUTE_NODES.into_iter().chain(["zone-router-0"]) {
            cluster.apply_fault(Kill, node)?;
        }
        cluster.apply_fault(Restart, EDGE)?;
        let (deadline, mut index) = (Duration::from_millis(300), 0);
        wait_until("the dashboard counts the failures", TIMEOUT, || {
            index += 1;
            for function in ["/test/absent", FUNCTION] {
                cluster.call_with_deadline(EDGE, function, &format_params(index), deadline)?;
            }
            let data = read_dashboard(cluster)?;
            let traffic = data["recent_traffic"].as_array().context("no traffic")?;
            assert!(traffic.iter().all(|entry| entry["function"] == FUNCTION));
            Ok((traffic.iter()).any(|entry| entry["version"] == "1" && entry["failures"] != 0))
        })
    });
}

#[test]
fn removing_the_stand_ins_leaves_no_outage() {
    run_with_program("true", |cluster| {
        let path = cluster.get_directory().join("cluster.toml");
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        config.remove("stand_ins").context("no [stand_ins] table")?;
        fs::write(path, config.to_string())?;
        for node in COMPUTE_NODES {
            cluster.apply_fault(Restart, node)?;
            cluster.wait_until_ready(node)?;
        }
        let overview = wait_for_complete_overview(cluster)?;
        assert!(
            !has_outage(&overview, "/port/"),
            "a removed stand-in is an outage"
        );
        // Routers then have no route at all, as in a new cluster without stand-ins.
        for function in [FUNCTION, CALLEE] {
            cluster.run_command(&["function", "retire", function, "1", "--force"])?;
        }
        cluster.run_command(&["status", "--wait=1m"]).map(drop)
    });
}

#[test]
fn running_node_whose_status_is_unreachable_hides_no_failed_runs() {
    run_with_program("false", |cluster| {
        fail_runs_on_two_nodes(cluster)?;
        // The node keeps its address, but commands now dial a listener that never answers.
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let config = cluster.load_config()?;
        let node = config.find_node(COMPUTE_NODES[0]).context("no node")?;
        let path = cluster.get_directory().join("cluster.toml");
        let text = fs::read_to_string(&path)?;
        fs::write(
            path,
            text.replace(&node.http_address, &listener.local_addr()?.to_string()),
        )?;
        wait_until("the failed runs are an outage", TIMEOUT, || {
            Ok(has_outage(&get_overview(cluster)?, "the last 3 runs"))
        })
    });
}

#[test]
fn termination_of_the_leader_is_no_outage() {
    run_with_program("true", |cluster| {
        for _ in 0..5 {
            let overview = wait_for_complete_overview(cluster)?;
            let leader = overview["leader"].as_str().context("no leader")?;
            cluster.terminate_node(leader)?;
            wait_until("the leader has exited", TIMEOUT, || {
                let is_running = cluster.get_node(leader)?.running;
                assert_eq!(get_overview(cluster)?["outages"], json!([]));
                Ok(!is_running)
            })?;
            cluster.apply_fault(Restart, leader)?;
        }
        Ok(())
    });
}
