//! `delete`, and `reset` and `inspect` without parameters.

use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::time::UNIX_EPOCH;

use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_admin::control::RestoreLog;
use nearfield_testkit::local::FaultAction::{Heal, Isolate, Kill, Restart};
use nearfield_testkit::local::harness::{
    LocalCluster, compute_params_sha256, wait_for_value, wait_until,
};
use serde_json::Value;
use tempfile::{NamedTempFile, TempPath};

use crate::BINARY;

const FUNCTION: &str = "/test/fault";
const PROGRAM: &str = "/test/program";
const EDGES: [&str; 2] = ["edge-0", "edge-1"];

fn start_cluster() -> Result<(NamedTempFile, LocalCluster)> {
    start_cluster_with_arguments(&["--compute-nodes=3"])
}

fn start_cluster_with_arguments(arguments: &[&str]) -> Result<(NamedTempFile, LocalCluster)> {
    let functions_file = NamedTempFile::new()?;
    std::fs::write(
        &functions_file,
        format!("[[function]]\nname = '{FUNCTION}'\nversion = '1'\nkind = 'fault'"),
    )?;
    let functions = format!("--functions={}", functions_file.path().display());
    let cluster = LocalCluster::start(BINARY, &[arguments, &[&functions]].concat())?;
    Ok((functions_file, cluster))
}

fn format_params(seed: u32, then: &str) -> String {
    format!(r#"{{"seed": {seed}, "then": "{then}"}}"#)
}

/// Returns the execution that has produced each of five results, which every edge router then caches.
fn read_execution_ids(cluster: &LocalCluster) -> Result<Vec<Value>> {
    let read_id = |edge, seed| {
        anyhow::Ok(
            cluster
                .call(edge, FUNCTION, &format_params(seed, "result"))?
                .into_result()?["execution_id"]
                .take(),
        )
    };
    (0..5)
        .map(|seed| {
            let id = read_id(EDGES[0], seed)?;
            assert_eq!(read_id(EDGES[1], seed)?, id);
            Ok(id)
        })
        .collect()
}

fn list_changes(before: &[Value], after: &[Value]) -> Vec<bool> {
    before
        .iter()
        .zip(after)
        .map(|(before, after)| before != after)
        .collect()
}

#[test]
fn deleted_results_return_from_no_cache_and_no_restarted_replica() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    let first_ids = read_execution_ids(&cluster)?;
    let error = cluster
        .run_command(&["delete", FUNCTION, "--function-version=1"])
        .unwrap_err();
    assert!(error.to_string().contains("nothing was deleted"), "{error}");
    let output = cluster.run_command(&["delete", FUNCTION, "--older-than=1h", "--yes"])?;
    assert!(output.starts_with("deleted 0 "), "{output}");

    let digest = compute_params_sha256(&format_params(1, "result"))?;
    let report = cluster.run_command(&["inspect", FUNCTION, "--params-sha256", &digest])?;
    assert!(report.contains("Outcome: saved result"), "{report}");
    for target in [
        ["--params", &format_params(0, "result")],
        ["--params-sha256", &digest],
    ] {
        let output = cluster.run_command(&["delete", FUNCTION, target[0], target[1], "--yes"])?;
        assert!(output.starts_with("deleted 1 "), "{output}");
    }
    let second_ids = read_execution_ids(&cluster)?;
    assert_eq!(
        list_changes(&first_ids, &second_ids),
        [true, true, false, false, false]
    );

    cluster.apply_fault(Kill, "compute-2")?;
    cluster.run_command(&["delete", FUNCTION, "--function-version=1", "--yes"])?;
    cluster.apply_fault(Restart, "compute-2")?;
    cluster.wait_until_ready("compute-2")?;
    assert_eq!(
        list_changes(&second_ids, &read_execution_ids(&cluster)?),
        [true; 5]
    );
    Ok(())
}

#[test]
fn delete_and_reset_refuse_an_unknown_function_or_version() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    for (function, version, expected) in [
        ("/test/fualt", "1", "no function /test/fualt"),
        (FUNCTION, "11", "no version \"11\""),
    ] {
        for (command, option) in [("delete", "--yes"), ("reset", "--all")] {
            let arguments = [command, function, "--function-version", version, option];
            let error = cluster.run_command(&arguments).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
        let arguments = [
            "reset",
            function,
            "--function-version",
            version,
            "--params={}",
        ];
        assert!(cluster.run_command(&arguments).is_err());
    }
    Ok(())
}

#[test]
fn delete_names_a_replica_that_may_still_serve_the_results() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    let delete = ["delete", FUNCTION, "--function-version=1", "--yes"];
    cluster.apply_fault(Isolate, "compute-1")?;
    let error = cluster.run_command(&delete).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("may still serve the old bytes: compute-1\n"),
        "{error}"
    );
    cluster.apply_fault(Heal, "compute-1")?;
    cluster.run_command(&delete).map(drop)
}

#[test]
fn reset_selects_errors_by_digest_time_or_function() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    let result_ids = read_execution_ids(&cluster)?;
    let call_failing_requests = || {
        for seed in 0..20 {
            assert_eq!(
                cluster
                    .call(EDGES[0], FUNCTION, &format_params(seed, "error"))?
                    .status,
                422
            );
        }
        anyhow::Ok(cluster.read_executions()?.len() - result_ids.len())
    };
    let reset = |target: &str| {
        anyhow::Ok(
            cluster
                .run_command(&["reset", FUNCTION, target])?
                .trim()
                .to_owned(),
        )
    };
    assert_eq!(call_failing_requests()?, 20);

    let by_digest = format!(
        "--params-sha256={}",
        compute_params_sha256(&format_params(3, "error"))?
    );
    let report = cluster.run_command(&["inspect", FUNCTION, &by_digest])?;
    assert!(report.contains("Outcome: saved function-error"), "{report}");
    assert_eq!(reset(&by_digest)?, "cleared 1 request");
    assert_eq!(reset("--since=2200-01-01T00:00Z")?, "cleared 0 requests");
    assert_eq!(reset("--since=10m")?, "cleared 19 requests");
    assert_eq!(call_failing_requests()?, 40);
    assert_eq!(reset("--all")?, "cleared 20 requests");
    assert_eq!(reset("--all")?, "cleared 0 requests");
    assert_eq!(read_execution_ids(&cluster)?, result_ids);
    Ok(())
}

/// Runs a command whose wall clock is ahead by `offset_seconds`, and returns its standard output.
fn run_with_clock_offset(
    cluster: &LocalCluster,
    offset_seconds: i64,
    arguments: &[&str],
) -> Result<String> {
    let library = build_clock_library(offset_seconds)?;
    let output = cluster
        .build_command(arguments)
        .env("LD_PRELOAD", &library)
        .output()?;
    ensure!(output.status.success(), "{arguments:?} failed: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

/// Compiles a library whose preloading shifts the wall clock by `offset_seconds`.
fn build_clock_library(offset_seconds: i64) -> Result<TempPath> {
    let library = NamedTempFile::new()?.into_temp_path();
    let status = Command::new("cc")
        .args([
            "-shared",
            "-fPIC",
            &format!("-DOFFSET_SECONDS={offset_seconds}"),
            "-o",
        ])
        .arg(&library)
        .arg(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/operations/wall_clock_offset.c"
        ))
        .status()?;
    ensure!(status.success(), "cc failed with {status}");
    Ok(library)
}

#[test]
fn fast_clock_of_one_of_two_compute_hosts_hides_no_result_from_a_deletion() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let port = listener.local_addr()?.port();
    let [first, second] = [0, 1].map(|index| {
        format!(
            "--set=node.compute-{index}.ndn_address='127.0.0.{}:{port}'",
            index + 2
        )
    });
    let (_file, cluster) = start_cluster_with_arguments(&[
        "--compute-nodes=2",
        "--zones=1",
        "--edge-routers=2",
        &first,
        &second,
    ])?;
    cluster.apply_fault(Kill, "compute-0")?;
    let library = build_clock_library(86_400)?;
    let mut node = Command::new(BINARY)
        .args(["compute", "--node=compute-0", "--config"])
        .arg(cluster.get_directory().join("cluster.toml"))
        .env("LD_PRELOAD", &library)
        .stderr(Stdio::null())
        .spawn()?;
    let delete_results = || {
        cluster.wait_until_ready("compute-0")?;
        cluster.run_command(&["status", "--wait=1m"])?;
        let result_ids = read_execution_ids(&cluster)?;
        wait_until("the results are deleted", Duration::from_secs(60), || {
            cluster.run_command(&["delete", FUNCTION, "--older-than=1s", "--yes"])?;
            Ok(list_changes(&result_ids, &read_execution_ids(&cluster)?) == [true; 5])
        })
    };
    let result = delete_results();
    node.kill()?;
    node.wait()?;
    result
}

#[test]
fn deletion_by_age_directly_after_the_correction_of_a_clock_reports_what_it_deletes() -> Result<()>
{
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let port = listener.local_addr()?.port();
    let address = format!("--set=node.compute-0.ndn_address='127.0.0.2:{port}'");
    let (_file, cluster) = start_cluster_with_arguments(&["--compute-nodes=3", &address])?;
    for name in ["compute-0", "compute-1", "compute-2"] {
        cluster.apply_fault(Kill, name)?;
    }
    let library = build_clock_library(86_400)?;
    let correction_path = cluster.get_directory().join("clock-correction");
    let mut node = Command::new(BINARY)
        .args(["compute", "--node=compute-0", "--config"])
        .arg(cluster.get_directory().join("cluster.toml"))
        .env("LD_PRELOAD", &library)
        .env("CLOCK_CORRECTION_PATH", &correction_path)
        .stderr(Stdio::null())
        .spawn()?;
    let check_count = || {
        for name in ["compute-1", "compute-2"] {
            cluster.apply_fault(Restart, name)?;
        }
        cluster.wait_until_ready("compute-0")?;
        cluster.run_command(&["status", "--wait=1m"])?;
        let result_ids = read_execution_ids(&cluster)?;
        std::thread::sleep(Duration::from_secs(5));
        std::fs::write(&correction_path, "")?;
        let output = cluster.run_command(&["delete", FUNCTION, "--older-than=1s", "--yes"])?;
        let changes = list_changes(&result_ids, &read_execution_ids(&cluster)?);
        let deleted_count = changes.iter().filter(|is_changed| **is_changed).count();
        // On a loaded machine the count can be partial, which the command must say.
        ensure!(
            output.starts_with(&format!("deleted {deleted_count} "))
                || output.starts_with("deleted at least "),
            "{deleted_count} results were deleted, but the command printed {output:?}"
        );
        Ok(())
    };
    let result = check_count();
    node.kill()?;
    node.wait()?;
    result
}

/// Starts a cluster on two hosts, with an error and with a deletion that the restore log lacks. Runs
/// `check` after compute-0, which is alone on its host, has restarted with a clock that is an hour
/// behind. `other_nodes` restart with it.
fn run_with_slow_host(
    other_nodes: &[&str],
    check: impl FnOnce(&LocalCluster) -> Result<()>,
) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let port = listener.local_addr()?.port();
    let address = format!("--set=node.compute-0.ndn_address='127.0.0.2:{port}'");
    let (_file, cluster) = start_cluster_with_arguments(&["--compute-nodes=3", &address])?;
    let config = cluster.load_config()?;
    cluster.run_command(&["delete", FUNCTION, "--function-version=1", "--yes"])?;
    std::fs::remove_file(RestoreLog::get_path(&config))?;
    cluster.call(EDGES[0], FUNCTION, &format_params(0, "error"))?;
    let error_time = UNIX_EPOCH.elapsed()?;
    for name in other_nodes.iter().chain(&["compute-0"]) {
        cluster.apply_fault(Kill, name)?;
    }
    let library = build_clock_library(-3600)?;
    let mut node = Command::new(BINARY)
        .args(["compute", "--node=compute-0", "--config"])
        .arg(cluster.get_directory().join("cluster.toml"))
        .env("LD_PRELOAD", &library)
        .stderr(Stdio::null())
        .spawn()?;
    let run_check = || {
        for name in other_nodes {
            cluster.apply_fault(Restart, name)?;
        }
        cluster.wait_until_ready("compute-0")?;
        cluster.run_command(&["status", "--wait=1m"])?;
        wait_until("the error is 5 s old", Duration::from_secs(60), || {
            Ok(UNIX_EPOCH.elapsed()? > error_time + Duration::from_secs(5))
        })?;
        check(&cluster)
    };
    let result = run_check();
    node.kill()?;
    node.wait()?;
    result
}

fn check_commands_by_age(cluster: &LocalCluster) -> Result<()> {
    for (since, expected) in [("1s", "cleared 0 requests"), ("10m", "cleared 1 request")] {
        let output = cluster.run_command(&["reset", FUNCTION, "--since", since])?;
        ensure!(output.trim() == expected, "{output}");
    }
    let result_ids = read_execution_ids(cluster)?;
    cluster.run_command(&["delete", FUNCTION, "--older-than=10m", "--yes"])?;
    ensure!(read_execution_ids(cluster)? == result_ids);
    wait_until("the results are deleted", Duration::from_secs(60), || {
        cluster.run_command(&["delete", FUNCTION, "--older-than=1s", "--yes"])?;
        Ok(list_changes(&result_ids, &read_execution_ids(cluster)?) == [true; 5])
    })
}

#[test]
fn commands_select_by_age_although_the_only_two_clocks_have_never_agreed() -> Result<()> {
    run_with_slow_host(&["compute-1", "compute-2"], |cluster| {
        let path = cluster.get_directory().join("backup");
        cluster.run_command(&["backup", path.to_str().unwrap()])?;
        check_commands_by_age(cluster)
    })
}

#[test]
fn commands_select_by_age_after_one_of_two_clocks_has_stepped_back() -> Result<()> {
    run_with_slow_host(&[], check_commands_by_age)
}

#[test]
fn commands_use_the_age_counter_instead_of_their_own_clock() -> Result<()> {
    const DAY_SECONDS: i64 = 86_400;
    let (_file, cluster) = start_cluster()?;
    let result_ids = read_execution_ids(&cluster)?;
    cluster.call(EDGES[0], FUNCTION, &format_params(0, "error"))?;
    let delete = ["delete", FUNCTION, "--older-than=1h", "--yes"];
    run_with_clock_offset(&cluster, DAY_SECONDS, &delete)?;
    assert_eq!(read_execution_ids(&cluster)?, result_ids);
    let output = run_with_clock_offset(&cluster, DAY_SECONDS, &["reset", FUNCTION, "--since=1h"])?;
    assert_eq!(output.trim(), "cleared 1 request");
    Ok(())
}

#[test]
fn a_restored_deletion_does_not_depend_on_the_operators_clock() -> Result<()> {
    for offset_seconds in [-86_400, 86_400] {
        let (_file, mut cluster) = start_cluster()?;
        let directory = tempfile::tempdir()?;
        let [disks, backup] = ["disks", "backup"].map(|name| directory.path().join(name));
        let backup = backup.to_str().unwrap();
        let deleted_ids = read_execution_ids(&cluster)?;
        cluster.run_command(&["backup", backup])?;
        cluster.copy_disks_to(&disks)?;
        let delete = ["delete", FUNCTION, "--function-version=1", "--yes"];
        run_with_clock_offset(&cluster, offset_seconds, &delete)?;

        cluster.roll_back_disks(&disks)?;
        let call_later_request =
            || (cluster.call(EDGES[0], FUNCTION, &format_params(5, "result"))?).into_result();
        let later_result = call_later_request()?;
        run_with_clock_offset(&cluster, offset_seconds, &["restore", backup])?;
        assert_eq!(
            list_changes(&deleted_ids, &read_execution_ids(&cluster)?),
            [true; 5]
        );
        assert_eq!(call_later_request()?, later_result);
    }
    Ok(())
}

/// Deploys a version of `PROGRAM` that runs `script`.
fn deploy_script(cluster: &LocalCluster, version: &str, script: &str) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("functions.toml");
    let keys =
        format!("version = '{version}'\nkind = 'program'\ncommand = ['sh', '-c', '{script}']");
    std::fs::write(&path, format!("[[function]]\nname = '{PROGRAM}'\n{keys}"))?;
    let arguments = ["function", "deploy", path.to_str().unwrap()];
    cluster.run_command(&arguments).map(drop)
}

#[test]
fn reset_fails_if_a_node_refuses_to_clear_a_request() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    let markers = tempfile::tempdir()?;
    let script = format!(
        "cd {}; mkdir crashed && kill -9 $$; mkdir running; sleep 600",
        markers.path().display()
    );
    deploy_script(&cluster, "1", &script)?;
    cluster.run_command(&["submit", PROGRAM, "--params={}"])?;
    wait_until("the second attempt runs", Duration::from_secs(60), || {
        Ok(markers.path().join("running").exists())
    })?;
    let error = (cluster.run_command(&["reset", PROGRAM, "--all"])).unwrap_err();
    assert!(error.to_string().contains("but not 1 other"), "{error}");
    Ok(())
}

#[test]
fn reset_fails_and_names_a_node_that_did_not_answer() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    cluster.call(EDGES[0], FUNCTION, &format_params(0, "error"))?;
    cluster.apply_fault(Kill, "compute-2")?;
    let error = (cluster.run_command(&["reset", FUNCTION, "--all"])).unwrap_err();
    let message = error.to_string();
    assert!(message.contains("no answer from compute-2"), "{message}");
    Ok(())
}

#[test]
fn reset_needs_no_answer_from_a_removed_node() -> Result<()> {
    let (_file, cluster) = start_cluster_with_arguments(&["--compute-nodes=4"])?;
    cluster.call(EDGES[0], FUNCTION, &format_params(0, "error"))?;
    cluster.run_command(&["node", "remove", "compute-3"])?;
    let address = cluster.get_node("compute-3")?.http_address;
    wait_until("the node exits", Duration::from_secs(60), || {
        Ok(std::net::TcpStream::connect(&address).is_err())
    })?;
    let output = cluster.run_command(&["reset", FUNCTION, "--all"])?;
    assert_eq!(output.trim(), "cleared 1 request");
    Ok(())
}

#[test]
fn inspect_and_reset_find_the_error_of_a_canary() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    deploy_script(&cluster, "1", "true")?;
    deploy_script(&cluster, "2", "false")?;
    cluster.run_command(&["function", "activate", PROGRAM, "2", "--share=99%"])?;
    assert_eq!(cluster.call(EDGES[0], PROGRAM, "{}")?.status, 422);

    let report = cluster.run_command(&["inspect", PROGRAM, "--params={}"])?;
    assert!(report.contains("Outcome: saved function-error"), "{report}");
    let output = cluster.run_command(&["reset", PROGRAM, "--params={}"])?;
    assert!(output.starts_with("cleared"), "{output}");
    Ok(())
}

#[test]
fn inspect_prints_the_bytes_that_a_device_was_sent() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    let inspect = |version: &str| {
        let digest = format!("--params-sha256={}", compute_params_sha256("{}")?);
        let arguments = [
            "inspect",
            PROGRAM,
            "--content",
            &digest,
            "--function-version",
            version,
        ];
        anyhow::Ok(cluster.build_command(&arguments).output()?)
    };
    // Empty, inline, a whole number of segments, and a partial last segment.
    let mut results = Vec::new();
    for byte_count in [0, 100, 131_072, 3_000_001] {
        let version = byte_count.to_string();
        deploy_script(
            &cluster,
            &version,
            &format!("head -c {byte_count} /dev/urandom"),
        )?;
        cluster.run_command(&["function", "activate", PROGRAM, &version])?;
        let reply = cluster.call(EDGES[0], PROGRAM, "{}")?;
        assert_eq!((reply.status, reply.body.len()), (200, byte_count));
        results.push((version, reply.body));
    }
    deploy_script(&cluster, "failing", "echo no scale >&2; false")?;
    cluster.run_command(&["function", "activate", PROGRAM, "failing"])?;
    assert_eq!(cluster.call(EDGES[0], PROGRAM, "{}")?.status, 422);
    let output = inspect("failing")?;
    assert!(!output.status.success() && output.stdout.is_empty());
    assert!(String::from_utf8(output.stderr)?.contains("no scale"));

    for (version, content) in &results {
        let output = inspect(version)?;
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8(output.stderr)?
        );
        assert!(
            output.stdout == *content,
            "the result of version {version} differs"
        );
    }

    cluster.run_command(&["delete", PROGRAM, "--function-version=100", "--yes"])?;
    let output = inspect("100")?;
    assert!(!output.status.success() && output.stdout.is_empty());

    cluster.apply_fault(Kill, "compute-0")?;
    let (version, content) = &results[3];
    wait_until(
        "two replicas supply the result",
        Duration::from_secs(60),
        || Ok(inspect(version)?.stdout == *content),
    )
}

#[test]
fn inspect_does_not_deny_a_result_whose_replicas_it_cannot_read() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    deploy_script(&cluster, "1", "echo saved")?;
    assert_eq!(cluster.call(EDGES[0], PROGRAM, "{}")?.status, 200);
    cluster.apply_fault(Kill, "compute-0")?;
    cluster.apply_fault(Kill, "compute-1")?;

    let arguments = ["inspect", PROGRAM, "--params={}", "--content"];
    let output = cluster.build_command(&arguments).output()?;
    assert!(!output.status.success() && output.stdout.is_empty());
    let message = String::from_utf8(output.stderr)?;
    assert!(!message.contains("has no saved result"), "{message}");
    for node in ["compute-0", "compute-1"] {
        assert!(message.contains(node), "{message}");
    }
    Ok(())
}

#[test]
fn failures_prints_the_digest_that_reset_takes() -> Result<()> {
    let (_file, cluster) = start_cluster()?;
    cluster.call(EDGES[0], FUNCTION, &format_params(0, "error"))?;
    let digest = wait_for_value("the failure is logged", Duration::from_secs(60), || {
        let table = cluster.run_command(&["failures"])?;
        let mut cells = table
            .split_whitespace()
            .skip_while(|cell| *cell != FUNCTION);
        Ok(cells.nth(2).map(String::from))
    })?;
    let output = cluster.run_command(&["reset", FUNCTION, "--params-sha256", &digest])?;
    assert_eq!(output.trim(), "cleared 1 request");
    Ok(())
}
