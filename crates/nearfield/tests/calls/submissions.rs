//! Submitted jobs, which no device waits for.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{wait_for_value, wait_until};
use nearfield_wire::compute_sha256;
use nearfield_wire::limits::MAX_BLOB_BYTES;

use crate::support::*;

fn wait_for_result(project: &Project, name: &str, params: &str) -> Result<String> {
    wait_for_value("the job has a result", TIMEOUT, || {
        Ok(Some(
            project.get_result(&format!("lookup{name}"), params)?.1,
        ))
    })
}

#[test]
fn running_and_queued_jobs_survive_the_crash_of_their_only_executor() -> Result<()> {
    let project = Project::start(&[])?;
    let script = "echo >> $SHARED/runs; wait_for_file released; printf %s ${#params}";
    project.deploy_serial_program("/job", script)?;
    let requests =
        [1, 10_000, 400_000].map(|length| format!(r#"{{"text":"{}"}}"#, "x".repeat(length)));
    for params in &requests {
        let reply = project.send_request("submit/job", params)?;
        assert_eq!(reply.status, 202, "{}", reply.get_text());
        assert_eq!(reply.parse_json()?["version"], "1");
    }
    project.run_command("submit /job --params {}")?;
    project.run_command("cancel /job --params {}")?;
    project.wait_for_file("runs")?;
    project
        .cluster
        .apply_fault(FaultAction::Restart, "compute-0")?;
    assert_eq!(
        project.send_request("lookup/job", &requests[2])?.status,
        202
    );

    fs::write(project.get_shared_path("released"), "")?;
    for params in &requests {
        let expected = params.len().to_string();
        assert_eq!(wait_for_result(&project, "/job", params)?, expected);
        assert_eq!(project.get_result("submit/job", params)?.1, expected);
    }
    assert_eq!(project.count_lines("runs"), requests.len() + 1);
    assert_failure(&project.send_request("lookup/job", "{}")?, "not-found", "");
    Ok(())
}

#[test]
fn http_call_whose_body_ends_after_a_cancellation_starts_no_run() -> Result<()> {
    let project = Project::start(&[])?;
    let script = "echo >> $SHARED/runs; [ $(wc -l < $SHARED/runs) -gt 1 ] || wait_for_file never";
    project.deploy_serial_program("/job", script)?;
    project.run_command("submit /job --params {}")?;
    project.wait_for_file("runs")?;

    let mut stream = TcpStream::connect(project.cluster.get_node("edge-0")?.http_address)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(
        b"POST /v1/call/job HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
          Expect: 100-continue\r\nContent-Length: 2\r\n\r\n",
    )?;
    // The interim response shows that the edge router has the headers.
    stream.peek(&mut [0])?;
    project.run_command("cancel /job --params {}")?;
    stream.write_all(b"{}")?;

    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    assert!(response.contains(r#""code":"cancelled""#), "{response}");
    assert_eq!(project.count_lines("runs"), 1);
    Ok(())
}

#[test]
fn running_parent_is_found_and_cancelled_after_its_callees_activation() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "printf one")?;
    project.deploy_program("/child", "2", "", "printf two")?;
    let script = "echo >> $SHARED/runs; wait_for_file never";
    project.deploy_program("/parent", "1", "calls = ['/child']", script)?;
    project.run_command("submit /parent --params {}")?;
    project.wait_for_file("runs")?;
    project.run_command("function activate /child 2")?;
    for (path, state) in [("lookup/parent", "running"), ("cancel/parent", "cancelled")] {
        let body = project.send_request(path, "{}")?.parse_json()?;
        assert_eq!(body["state"], state, "{body}");
        assert_eq!(body["version"], "1,/child@1");
    }
    assert_failure(
        &project.send_request("lookup/parent", "{}")?,
        "not-found",
        "",
    );
    Ok(())
}

#[test]
fn job_keeps_a_referenced_input_through_its_deletion_and_a_crash() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/source", "1", "", "printf content")?;
    let script = "wait_for_file released; cat $NEARFIELD_BLOB_DIRECTORY/*";
    project.deploy_program(
        "/job",
        "1",
        "nodes = ['compute-0']\nblobs = ['input']",
        script,
    )?;
    let output = project.run_command("call /source --params {} --no-content")?;
    let description: serde_json::Value = serde_json::from_str(&output)?;
    let params = format!(r#"{{"input":{}}}"#, description["sha256"]);
    let reference = description["reference"].as_str().unwrap_or_default();
    project
        .cluster
        .run_command(&["submit", "/job", "--params", &params, "--input", reference])?;
    project.run_command("delete /source --params {} --yes")?;
    project
        .cluster
        .apply_fault(FaultAction::Restart, "compute-0")?;
    fs::write(project.get_shared_path("released"), "")?;
    assert_eq!(wait_for_result(&project, "/job", &params)?, "content");
    Ok(())
}

#[test]
fn version_is_not_retired_until_its_jobs_have_finished() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/job", "1", "", "wait_for_file released; printf one")?;
    project.deploy_program("/job", "2", "", "printf two")?;
    project.run_command("submit /job --params {}")?;
    project.run_command("function activate /job 2")?;
    let error = project.run_command("function retire /job 1").unwrap_err();
    assert!(error.to_string().contains("1 accepted jobs"), "{error}");
    assert_eq!(
        project
            .send_request("submit/job?version=1", r#"{"n":1}"#)?
            .status,
        202
    );

    fs::write(project.get_shared_path("released"), "")?;
    for params in ["{}", r#"{"n":1}"#] {
        assert_eq!(wait_for_result(&project, "/job?version=1", params)?, "one");
    }
    project.run_command("function retire /job 1").map(drop)
}

#[test]
fn restore_does_not_retire_a_version_until_its_jobs_have_finished() -> Result<()> {
    let mut project = Project::start(&[])?;
    let [disks, backup] = ["disks", "backup"].map(|name| project.get_shared_path(name));
    project.deploy_program("/job", "1", "", "wait_for_file released; printf one")?;
    project.cluster.copy_disks_to(&disks)?;
    project.run_command("function retire /job 1 --force")?;
    project.run_command(&format!("backup {}", backup.display()))?;
    project.cluster.roll_back_disks(&disks)?;
    project.run_command("submit /job --params {}")?;
    let restore = format!("restore {}", backup.display());
    let error = project.run_command(&restore).unwrap_err();
    assert!(error.to_string().contains("1 accepted jobs"), "{error}");

    fs::write(project.get_shared_path("released"), "")?;
    assert_eq!(wait_for_result(&project, "/job", "{}")?, "one");
    let output = project.run_command(&restore)?;
    assert!(output.contains("version 1 of /job is retired"), "{output}");
    Ok(())
}

#[test]
fn job_whose_callee_is_retired_ends_with_an_error_that_is_not_retryable() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "printf one")?;
    project.deploy_program("/child", "2", "", "printf two")?;
    let script = "echo >> $SHARED/runs; wait_for_file released; call_http /child {}";
    project.deploy_program("/parent", "1", "calls = ['/child']", script)?;
    project.run_command("submit /parent --params {}")?;
    project.wait_for_file("runs")?;
    project.run_command("function activate /child 2")?;
    let error = project.run_command("function retire /child 1").unwrap_err();
    assert!(error.to_string().contains("1 accepted jobs"), "{error}");
    project.run_command("function retire /child 1 --force")?;
    fs::write(project.get_shared_path("released"), "")?;
    wait_for_value("the job ends", TIMEOUT, || {
        Ok((project.send_request("lookup/parent", "{}")?.status == 404).then_some(()))
    })?;
    assert_eq!(project.count_lines("runs"), 1);
    let reply = project.send_request("lookup/parent?version=1,/child@1", "{}")?;
    assert_failure(&reply, "unknown-function", "/child");
    Ok(())
}

#[test]
fn retired_version_accepts_jobs_once_it_is_deployed_again() -> Result<()> {
    let project = Project::start(&[])?;
    let script = "wait_for_file released; printf one";
    project.deploy_program("/job", "1", "", script)?;
    project.deploy_program("/job", "2", "", "printf two")?;
    project.run_command("function activate /job 2")?;
    project.run_command("function retire /job 1")?;
    project.deploy_program("/job", "1", "", script)?;
    project.run_command("function activate /job 1")?;
    assert_eq!(project.send_request("submit/job", "{}")?.status, 202);
    fs::write(project.get_shared_path("released"), "")?;
    assert_eq!(wait_for_result(&project, "/job", "{}")?, "one");
    Ok(())
}

#[test]
fn jobs_survive_a_stop_of_the_whole_cluster_unless_cancelled() -> Result<()> {
    let mut project = Project::start(&[])?;
    let script = "echo >> $SHARED/runs; wait_for_file released; printf %s ${#params}";
    project.deploy_serial_program("/job", script)?;
    let requests = [1, 3_000_000].map(|length| format!(r#"{{"text":"{}"}}"#, "x".repeat(length)));
    for params in &requests {
        assert_eq!(project.send_request("submit/job", params)?.status, 202);
    }
    project.run_command("submit /job --params {}")?;
    // This node misses the cancellation, and keeps its copy on its disk.
    project
        .cluster
        .apply_fault(FaultAction::Kill, "compute-2")?;
    wait_for_value("the cancellation succeeds", TIMEOUT, || {
        Ok((project.send_request("cancel/job", "{}")?.status == 200).then_some(()))
    })?;
    project.wait_for_file("runs")?;
    project.cluster.stop()?;
    fs::write(project.get_shared_path("released"), "")?;
    project.cluster.resume(&[])?;
    for params in &requests {
        assert_eq!(
            wait_for_result(&project, "/job", params)?,
            params.len().to_string()
        );
    }
    assert_failure(&project.send_request("lookup/job", "{}")?, "not-found", "");
    Ok(())
}

#[test]
fn job_that_was_cancelled_before_a_backup_stays_cancelled_on_older_disks() -> Result<()> {
    let mut project = Project::start(&[])?;
    // Until the file `released` exists, each run ends in a transient error.
    let script =
        r#"sleep 0.2; [ -e "$SHARED/released" ] || exit 75; echo >> $SHARED/runs; printf done"#;
    project.deploy_program("/job", "1", "", script)?;
    let (cancelled, kept) = (r#"{"job":1}"#, r#"{"job":2}"#);
    let wait_for_status = |project: &Project, path: &str, params: &str, statuses: &[u16]| {
        wait_for_value(path, TIMEOUT, || {
            let status = project.send_request(path, params)?.status;
            Ok(statuses.contains(&status).then_some(()))
        })
    };
    for params in [cancelled, kept] {
        wait_for_status(&project, "submit/job", params, &[202])?;
    }
    let [disks, backup, released] =
        ["disks", "backup", "released"].map(|name| project.get_shared_path(name));
    project.cluster.copy_disks_to(&disks)?;
    wait_for_status(&project, "cancel/job", cancelled, &[200, 404])?;
    project.run_command(&format!("backup {}", backup.display()))?;
    let restore = format!("restore {}", backup.display());
    let list_path = project
        .cluster
        .get_directory()
        .join("cancelled-jobs-v1.txt");

    // Without the file, the job is back until `restore` ends it.
    fs::remove_file(&list_path)?;
    project.cluster.roll_back_disks(&disks)?;
    wait_for_status(&project, "lookup/job", cancelled, &[202])?;
    project.run_command(&restore)?;
    wait_for_status(&project, "lookup/job", cancelled, &[404])?;

    // With the file, which `restore` also writes for a stopped cluster, it never starts.
    project.cluster.stop()?;
    fs::remove_file(&list_path)?;
    project.run_command(&restore)?;
    fs::write(released, "")?;
    let nodes = project.cluster.get_directory().join("nodes");
    fs::remove_dir_all(&nodes)?;
    fs::rename(disks, nodes)?;
    project.cluster.resume(&[])?;
    assert_eq!(wait_for_result(&project, "/job", kept)?, "done");
    wait_for_status(&project, "lookup/job", cancelled, &[404])?;
    assert_eq!(project.count_lines("runs"), 1);
    Ok(())
}

#[test]
fn job_survives_on_one_disk() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/job", "1", "", "wait_for_file released; printf done")?;
    project
        .cluster
        .apply_fault(FaultAction::Kill, "compute-2")?;
    wait_for_value("the job is accepted", TIMEOUT, || {
        Ok((project.send_request("submit/job", "{}")?.status == 202).then_some(()))
    })?;
    for (action, node) in [
        (FaultAction::Kill, "compute-0"),
        (FaultAction::Kill, "compute-1"),
        (FaultAction::RestartEmpty, "compute-0"),
        (FaultAction::Restart, "compute-1"),
        (FaultAction::Restart, "compute-2"),
    ] {
        project.cluster.apply_fault(action, node)?;
    }
    fs::write(project.get_shared_path("released"), "")?;
    assert_eq!(wait_for_result(&project, "/job", "{}")?, "done");
    Ok(())
}

#[test]
fn copies_of_jobs_leave_the_disk_space_that_the_jobs_need() -> Result<()> {
    let project = Project::start(&["--set", "store.max_bytes=67108864"])?;
    project.deploy_program(
        "/job",
        "1",
        "concurrency = 1",
        "wait_for_file released; printf done",
    )?;
    let mut accepted_requests = Vec::new();
    for number in 0..40 {
        let params = format!(
            r#"{{"number":{number},"text":"{}"}}"#,
            "x".repeat(2_000_000)
        );
        let reply = project.send_request("submit/job", &params)?;
        if reply.status != 202 {
            assert_failure(&reply, "busy", "free disk space");
            break;
        }
        accepted_requests.push(params);
    }
    assert!((1..=8).contains(&accepted_requests.len()));
    fs::write(project.get_shared_path("released"), "")?;
    for params in &accepted_requests {
        assert_eq!(wait_for_result(&project, "/job", params)?, "done");
    }
    Ok(())
}

#[test]
fn job_is_cancelled_while_one_replica_is_down() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_serial_program("/job", "touch $SHARED/started; wait_for_file never")?;
    project.run_command("submit /job --params {}")?;
    project.wait_for_file("started")?;
    (project.cluster).apply_fault(FaultAction::Kill, "compute-2")?;
    assert_eq!(project.send_request("cancel/job", "{}")?.status, 200);
    assert_failure(&project.send_request("lookup/job", "{}")?, "not-found", "");
    Ok(())
}

#[test]
fn job_keeps_an_input_of_the_largest_size_through_a_crash() -> Result<()> {
    let project = Project::start(&[])?;
    let script = "wait_for_file released; cat $NEARFIELD_BLOB_DIRECTORY/* | wc -c";
    let keys = "nodes = ['compute-0']\nblobs = ['input']";
    project.deploy_program("/job", "1", keys, script)?;
    let (path, content) = (project.get_shared_path("input"), vec![7; MAX_BLOB_BYTES]);
    fs::write(&path, &content)?;
    let params = format!(r#"{{"input":"{}"}}"#, hex::encode(compute_sha256(&content)));
    let path = path.display();
    project.run_command(&format!("submit /job --params {params} --blob {path}"))?;
    (project.cluster).apply_fault(FaultAction::RestartEmpty, "compute-0")?;
    fs::write(project.get_shared_path("released"), "")?;
    let result = wait_for_result(&project, "/job", &params)?;
    assert_eq!(result.trim(), MAX_BLOB_BYTES.to_string());
    Ok(())
}

#[test]
fn explicit_error_retention_ends_the_error_of_a_job() -> Result<()> {
    let project = Project::start(&[])?;
    let script = "echo >> $SHARED/runs; exit 1";
    project.deploy_program("/job", "1", "error_retention = '3s'", script)?;
    project.send_request("submit/job", "{}")?;
    for status in [422, 404] {
        wait_for_value("the lookup has the status", TIMEOUT, || {
            Ok((project.send_request("lookup/job", "{}")?.status == status).then_some(()))
        })?;
    }
    assert_eq!(project.count_lines("runs"), 1);
    Ok(())
}

#[test]
fn parent_of_an_exhausted_callee_keeps_its_error_until_both_are_cleared() -> Result<()> {
    let project = Project::start(&[])?;
    let script = "[ -e $SHARED/repaired ] || kill -KILL $$; printf done";
    project.deploy_program("/child", "1", "", script)?;
    let script = "echo >> $SHARED/runs; call_http /child {}";
    project.deploy_program("/parent", "1", "calls = ['/child']", script)?;
    wait_until("the callee is exhausted", TIMEOUT, || {
        let code = project.send_request("call/child", "{}")?.get_error_code();
        Ok(code.as_deref() == Some("attempts-exhausted"))
    })?;
    project.send_request("submit/parent", "{}")?;
    wait_for_job_error(&project, "attempts-exhausted")?;

    fs::write(project.get_shared_path("repaired"), "")?;
    let output = project.run_command("delete /child --params {} --yes")?;
    assert!(output.starts_with("deleted 1 "), "{output}");
    assert_eq!(project.get_result("call/child", "{}")?.1, "done");
    let reply = project.send_request("lookup/parent", "{}")?;
    assert_failure(&reply, "function-error", "attempts-exhausted");
    assert_eq!(project.count_lines("runs"), 1);

    project.run_command("delete /parent --params {} --yes")?;
    project.send_request("submit/parent", "{}")?;
    assert_eq!(wait_for_result(&project, "/parent", "{}")?, "done");
    assert_eq!(project.count_lines("runs"), 2);
    Ok(())
}

#[test]
fn parent_of_an_undeclared_callee_ends_with_its_error() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_serial_program("/parent", "call_http /child {}")?;
    project.send_request("submit/parent", "{}")?;
    wait_for_job_error(&project, "does not list /child")
}

fn wait_for_job_error(project: &Project, expected_text: &str) -> Result<()> {
    wait_until("the job has ended with its error", TIMEOUT, || {
        let reply = project.send_request("lookup/parent", "{}")?;
        Ok(reply.get_error_code().as_deref() == Some("function-error")
            && reply.get_text().contains(expected_text))
    })
}
