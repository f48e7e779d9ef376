//! A version covers the functions that it calls.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::wait_until;

use crate::support::*;

const CALLS_CHILD: &str = "calls = ['/child']";

/// Deploys versions 1 and 2 of `/child`, which answer with their names.
fn start_with_children(arguments: &[&str]) -> Result<Project> {
    let project = Project::start(arguments)?;
    project.deploy_program("/child", "1", "", "printf one")?;
    project.deploy_program("/child", "2", "", "printf two")?;
    Ok(project)
}

#[test]
fn a_rollback_of_a_callee_brings_back_its_callers_earlier_results() -> Result<()> {
    let project = start_with_children(&[])?;
    // The child's own digest would select the canary for all requests or for none.
    let script = format!("echo >> $SHARED/runs\ntransport=$params params={{}}\n{CALL_CHILD}");
    let script = script.replace("case $params", "case $transport");
    project.deploy_program("/parent", "1", CALLS_CHILD, &script)?;
    let list_results = || -> Result<BTreeSet<_>> {
        let build_params = |index: usize| format!(r#"{{"{}":{index}}}"#, TRANSPORTS[index % 3]);
        (0..24)
            .map(|index| project.get_result("call/parent", &build_params(index)))
            .collect()
    };
    let [old, new] = [("1,/child@1", "one"), ("1,/child@2", "two")]
        .map(|(version, content)| (version.to_owned(), content.to_owned()));
    assert_eq!(list_results()?, [old.clone()].into());

    project.run_command("function activate /child 2 --share 50%")?;
    assert_eq!(list_results()?, [old.clone(), new].into());
    let listing = project.run_command("function list")?;
    assert!(listing.contains("1,/child@2 or 1,/child@1"), "{listing}");

    let run_count = project.count_lines("runs");
    project.run_command("function activate /child 1")?;
    assert_eq!(list_results()?, [old].into());
    assert_eq!(project.count_lines("runs"), run_count);
    Ok(())
}

#[test]
fn a_binding_can_be_named_looked_up_inspected_and_deleted() -> Result<()> {
    let project = start_with_children(&[])?;
    project.deploy_program("/parent", "1", CALLS_CHILD, CALL_CHILD)?;
    let look_up = |version| project.send_request(&format!("lookup/parent?version={version}"), "{}");
    let call =
        |version| project.run_command(&format!("call /parent --params {{}} --version {version}"));
    assert_eq!(call("1")?.trim(), "one");
    assert_failure(&look_up("1,/child@2")?, "not-found", "");
    assert_eq!(call("1,/child@2")?.trim(), "two");
    assert_eq!(project.get_result("lookup/parent", "{}")?.0, "1,/child@1");
    assert_failure(
        &look_up("1,/child@3")?,
        "unknown-function",
        "/child has no deployed version 3",
    );
    assert_failure(
        &look_up("1,/other@1")?,
        "unknown-function",
        "1,/child@1 is one",
    );
    let report = project.run_command("inspect /parent --params {} --json")?;
    let report: serde_json::Value = serde_json::from_str(&report)?;
    assert_eq!(report["version"], "1,/child@1");
    assert_eq!(report["outcome"]["kind"], "result");

    let output = project.run_command("delete /child --function-version 2 --yes")?;
    assert!(
        output.contains("/parent --function-version 1,/child@2"),
        "{output}"
    );
    assert_eq!(look_up("1,/child@2")?.get_text(), "two");
    project.run_command("delete /parent --function-version 1,/child@2 --yes")?;
    assert_failure(&look_up("1,/child@2")?, "not-found", "");
    assert_eq!(look_up("1,/child@1")?.get_text(), "one");

    call("1,/child@2")?;
    project.run_command("delete /parent --function-version 1 --yes")?;
    for version in ["1,/child@1", "1,/child@2"] {
        assert_failure(&look_up(version)?, "not-found", "");
    }
    Ok(())
}

#[test]
fn reset_and_a_changed_retention_apply_to_bound_outcomes() -> Result<()> {
    let project = start_with_children(&[])?;
    let script = format!("[ -e $SHARED/repaired ] || exit 1\n{CALL_CHILD}");
    project.deploy_program("/parent", "1", CALLS_CHILD, &script)?;
    let requests = ["{}", r#"{"n":1}"#];
    for params in requests {
        assert_failure(
            &project.send_request("call/parent", params)?,
            "function-error",
            "",
        );
    }
    fs::write(project.get_shared_path("repaired"), "")?;
    project.run_command("reset /parent --params {}")?;
    assert_eq!(project.get_result("call/parent", requests[0])?.1, "one");
    project.run_command("reset /parent --all --function-version 1")?;
    assert_eq!(project.get_result("call/parent", requests[1])?.1, "one");

    project.deploy_program(
        "/parent",
        "1",
        &format!("{CALLS_CHILD}\nretention = '1s'"),
        &script,
    )?;
    wait_until("the result has expired", TIMEOUT, || {
        Ok(project.send_request("lookup/parent", "{}")?.status == 404)
    })
}

#[test]
fn a_run_and_its_rerun_keep_their_binding_across_an_activation() -> Result<()> {
    let project = start_with_children(&[])?;
    let script =
        format!("echo $NEARFIELD_NODE >> $SHARED/nodes\nwait_for_file released\n{CALL_CHILD}");
    project.deploy_program("/parent", "1", CALLS_CHILD, &script)?;
    let result = thread::scope(|scope| {
        let call = scope.spawn(|| project.get_result("call/parent", "{}"));
        wait_until("the run", TIMEOUT, || Ok(project.count_lines("nodes") == 1))?;
        project.run_command("function activate /child 2")?;
        let node = fs::read_to_string(project.get_shared_path("nodes"))?;
        project
            .cluster
            .apply_fault(FaultAction::Restart, node.trim())?;
        fs::write(project.get_shared_path("released"), "")?;
        // The restart may outlast the progress timeout.
        let _ = call.join();
        nearfield_testkit::local::harness::wait_for_value("the rerun's result", TIMEOUT, || {
            project
                .get_result("call/parent?version=1,/child@1", "{}")
                .map(Some)
        })
    })?;
    assert_eq!(result, ("1,/child@1".into(), "one".into()));
    assert_eq!(project.count_lines("nodes"), 2);
    Ok(())
}

#[test]
fn the_retirement_of_a_callee_waits_for_the_running_and_queued_callers() -> Result<()> {
    let project = &start_with_children(&[])?;
    let script = format!("echo >> $SHARED/runs\nwait_for_file released\n{CALL_CHILD}");
    let keys = format!("{CALLS_CHILD}\nconcurrency = 1\nnodes = ['compute-0']");
    project.deploy_program("/parent", "1", &keys, &script)?;
    thread::scope(|scope| {
        let calls = [r#"{"n":1}"#, r#"{"n":2}"#].map(|params| {
            scope.spawn(move || project.get_result("call/parent?version=1,/child@1", params))
        });
        wait_until("the run", TIMEOUT, || Ok(project.count_lines("runs") == 1))?;
        for params in [r#"{"n":1}"#, r#"{"n":2}"#] {
            wait_until("the call is pending", TIMEOUT, || {
                Ok(project.send_request("lookup/parent", params)?.status == 202)
            })?;
        }
        project.run_command("function activate /child 2")?;
        let retirement = scope.spawn(|| project.run_command("function retire /child 1"));
        // A command that does not wait has committed by then.
        let _ = wait_until("the retirement", Duration::from_secs(3), || {
            Ok(retirement.is_finished())
        });
        fs::write(project.get_shared_path("released"), "")?;
        for call in calls {
            assert_eq!(call.join().unwrap()?.1, "one");
        }
        retirement.join().unwrap()
    })?;
    let reply = project.send_request("call/child?version=1", r#"{"n":3}"#)?;
    assert_failure(&reply, "unknown-function", "");
    Ok(())
}

/// Checks that `retire` of version 1 of `/child` fails if `run_later_commands` is called during its wait.
fn check_superseded_retirement(
    run_later_commands: impl FnOnce(&Project) -> Result<()>,
) -> Result<()> {
    let project = &start_with_children(&[])?;
    let script = format!("echo >> $SHARED/runs\nwait_for_file released\n{CALL_CHILD}");
    project.deploy_program("/parent", "1", CALLS_CHILD, &script)?;
    thread::scope(|scope| {
        let call = scope.spawn(|| project.get_result("call/parent", "{}"));
        wait_until("the run", TIMEOUT, || Ok(project.count_lines("runs") == 1))?;
        project.run_command("function activate /child 2")?;
        let mut retirement = (project.cluster)
            .build_command(&["function", "retire", "/child", "1"])
            .stderr(Stdio::piped())
            .spawn()?;
        let mut lines = BufReader::new(retirement.stderr.take().unwrap()).lines();
        let progress = lines.next().transpose();
        let later_result = run_later_commands(project);
        fs::write(project.get_shared_path("released"), "")?;
        let error = lines.collect::<Result<String, _>>()?;
        let status = retirement.wait()?;
        assert!(progress?.is_some_and(|line| line.contains("waiting")));
        later_result?;
        assert!(!status.success() && error.contains("superseded"), "{error}");
        call.join().unwrap().map(drop)
    })
}

#[test]
fn a_retirement_that_waits_for_callers_does_not_undo_a_later_canary() -> Result<()> {
    check_superseded_retirement(|project| {
        (project.run_command("function activate /child 1 --share 50%")).map(drop)
    })
}

#[test]
fn a_retirement_that_waits_for_callers_does_not_undo_later_settings() -> Result<()> {
    check_superseded_retirement(|project| {
        project.deploy_program("/child", "1", "max_runtime = '77s'", "printf one")
    })
}

#[test]
fn a_retirement_waits_for_the_callers_of_a_rollback_that_it_has_missed() -> Result<()> {
    let project = &start_with_children(&[])?;
    let script = format!("echo >> $SHARED/runs\nwait_for_file released-$params\n{CALL_CHILD}");
    project.deploy_program("/parent", "1", CALLS_CHILD, &script)?;
    let release_call =
        |params| fs::write(project.get_shared_path(&format!("released-{params}")), "");
    let requests = ["{}", r#"{"n":1}"#];
    thread::scope(|scope| {
        let start_call = |index: usize| {
            let call = scope.spawn(move || project.get_result("call/parent", requests[index]));
            wait_until("the run", TIMEOUT, || {
                Ok(project.count_lines("runs") > index)
            })?;
            project.run_command("function activate /child 2")?;
            anyhow::Ok(call)
        };
        let first_call = start_call(0)?;
        let mut retirement = (project.cluster)
            .build_command(&["function", "retire", "/child", "1"])
            .stderr(Stdio::piped())
            .spawn()?;
        let mut lines = BufReader::new(retirement.stderr.take().unwrap()).lines();
        lines.next().transpose()?;
        let pid = retirement.id().to_string();
        let send_signal = |signal| {
            Command::new("sh")
                .args(["-c", "kill $0 $1", signal, &pid])
                .status()
        };
        send_signal("-STOP")?;
        let second_call =
            (project.run_command("function activate /child 1")).and_then(|_| start_call(1));
        release_call(requests[0])?;
        let first_result = first_call.join().unwrap();
        send_signal("-CONT")?;
        // A command that ignores the second call ends within this time.
        thread::sleep(Duration::from_secs(3));
        release_call(requests[1])?;
        let second_result = second_call?.join().unwrap();
        let error = lines.collect::<Result<String, _>>()?;
        assert!(retirement.wait()?.success(), "{error}");
        assert_eq!([first_result?.1, second_result?.1], ["one"; 2]);
        Ok(())
    })
}

#[test]
fn a_batch_has_one_binding() -> Result<()> {
    let project = start_with_children(&[])?;
    // It calls the child once for each batch, and gives every member that answer.
    let script = r#"
        echo '{"type":"ready","protocol":1,"batch":true}' >&0
        while read -r request; do
            size=$(echo "$request" | sed -n 's/.*"batch_size":\([0-9]*\).*/\1/p')
            echo "${size:=1}" >> "$SHARED/sizes"
            for _ in $(seq 2 $size); do read -r request; done
            wait_for_file released
            answer=$(call_http /child {})
            for _ in $(seq $size); do
                printf '{"type":"result","id":%d,"length":3}\n%s' $((id += 1)) "$answer" >&0
            done
        done
    "#;
    let keys =
        format!("{CALLS_CHILD}\nkind = 'worker'\nmax_batch_size = 16\nnodes = ['compute-0']");
    project.deploy_script("/parent", "1", &keys, script)?;
    let project = &project;
    let call = |index: usize| {
        let path = format!("call/parent?version=1,/child@{}", 1 + index % 2);
        project.get_result(&path, &format!(r#"{{"n":{index}}}"#))
    };
    thread::scope(|scope| {
        let mut calls = vec![scope.spawn(move || call(0))];
        project.wait_for_file("sizes")?;
        calls.extend((1..=12).map(|index| scope.spawn(move || call(index))));
        wait_until("12 requests are queued", TIMEOUT, || {
            Ok(project
                .cluster
                .get_metric("compute-0", "nearfield_short_queue_length")?
                == 12.0)
        })?;
        fs::write(project.get_shared_path("released"), "")?;
        for (index, call) in calls.into_iter().enumerate() {
            assert_eq!(call.join().unwrap()?.1, ["one", "two"][index % 2]);
        }
        assert!(
            project.count_lines("sizes") < 13,
            "no batch had two members"
        );
        Ok(())
    })
}

#[test]
fn a_worker_with_an_unread_reply_is_replaced_before_its_next_run() -> Result<()> {
    use nearfield_wire::{FunctionName, IdentityRef, OutgoingInterest, compute_parameters_digest};

    let project = start_with_children(&[])?;
    let function: FunctionName = "/child".parse()?;
    let mut frame = Vec::new();
    let stock_interest = OutgoingInterest {
        token: &[],
        flags: Default::default(),
        options: Default::default(),
        identity: IdentityRef {
            function: function.as_bytes(),
            version: b"",
            params: b"{}",
        },
        digest: &compute_parameters_digest(b"{}"),
        lifetime_ms: Some(60_000),
    };
    stock_interest.encode(&mut frame);
    std::fs::write(project.get_shared_path("interest"), frame)?;
    // Each run ends once its reply is in the socket, and returns the number of its worker's runs.
    let script = r#"
        exec bash -c '
            address=${NEARFIELD_EDGES%%,*}
            exec 3<> /dev/tcp/${address/://}
            echo "{\"type\":\"ready\",\"protocol\":1}" >&0
            while read -r request; do
                id=$((id + 1))
                cat $SHARED/interest >&3
                until read -t 0 -u 3; do sleep 0.01; done
                printf "{\"type\":\"result\",\"id\":$id,\"length\":1}\n$id" >&0
            done'
    "#;
    let keys = format!("kind = 'worker'\nnodes = ['compute-0']\nconcurrency = 1\n{CALLS_CHILD}");
    project.deploy_script("/parent", "1", &keys, script)?;
    std::thread::scope(|scope| {
        let calls = [0, 1, 2].map(|key| {
            let project = &project;
            scope.spawn(move || project.get_result("call/parent", &format!(r#"{{"key":{key}}}"#)))
        });
        for call in calls {
            assert_eq!(call.join().unwrap()?.1, "1");
        }
        Ok(())
    })
}
