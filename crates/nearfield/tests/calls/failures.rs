//! A parent's error is saved only if every run would have it.

use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{wait_for_value, wait_until};
use nearfield_wire::Role;

use crate::support::*;

const CALLS_CHILD: &str = "calls = ['/child']";

/// Deploys a parent that replaces any failure of its child by `on_failure`.
fn deploy_parent(project: &Project, keys: &str, on_failure: &str) -> Result<()> {
    let script = format!("echo >> $SHARED/runs\n({CALL_CHILD}) 2> /dev/null || {on_failure}");
    project.deploy_program("/parent", "1", keys, &script)
}

fn list_params() -> [String; 3] {
    TRANSPORTS.map(|transport| format!(r#"{{"{transport}":0}}"#))
}

fn wait_for_result(project: &Project, params: &str) -> Result<String> {
    wait_for_value("the parent has a result", TIMEOUT, || {
        Ok(Some(project.get_result("call/parent", params)?.1))
    })
}

#[test]
fn an_undeclared_call_fails_unsaved_and_names_the_key() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "echo >> $SHARED/child-runs")?;
    deploy_parent(&project, "", "exit 1")?;
    for params in list_params() {
        let reply = project.send_request("call/parent", &params)?;
        assert_failure(
            &reply,
            "unavailable",
            "/parent does not list /child in its `calls`",
        );
    }
    assert_eq!(project.count_lines("child-runs"), 0);
    Ok(())
}

#[test]
fn a_call_may_name_only_its_bound_version_and_only_during_a_run() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "printf one")?;
    project.deploy_program("/child", "2", "", "printf two")?;
    let script = "call_http /child?version=1 {} && call_http /child?version=2 {}";
    project.deploy_program("/parent", "1", CALLS_CHILD, script)?;
    assert_failure(
        &project.send_request("call/parent", "{}")?,
        "unavailable",
        "to version 1 of /child",
    );

    let keys = format!("kind = 'worker'\n{CALLS_CHILD}");
    let error = project
        .deploy_script("/eager", "1", &keys, "call_http /child {}")
        .unwrap_err();
    assert!(
        error.to_string().contains("only while it runs a request"),
        "{error}"
    );
    Ok(())
}

#[test]
fn a_cancelled_child_leaves_no_saved_error() -> Result<()> {
    let project = Project::start(&[])?;
    let script = "echo >> $SHARED/child-runs; wait_for_file released; printf done";
    project.deploy_program("/child", "1", "", script)?;
    deploy_parent(&project, CALLS_CHILD, "exit 1")?;
    for (index, params) in list_params().iter().enumerate() {
        let reply = thread::scope(|scope| {
            let call = scope.spawn(|| project.send_request("call/parent", params));
            wait_until("the child runs", TIMEOUT, || {
                Ok(project.count_lines("child-runs") > index)
            })?;
            project.send_request("cancel/child", params)?;
            call.join().unwrap()
        })?;
        assert_failure(&reply, "unavailable", "its call of /child got cancelled");
    }
    fs::write(project.get_shared_path("released"), "")?;
    for params in list_params() {
        assert_eq!(wait_for_result(&project, &params)?, "done");
    }
    Ok(())
}

#[test]
fn a_crash_after_a_childs_failure_uses_no_attempt() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program(
        "/child",
        "1",
        "",
        "[ -e $SHARED/repaired ] || exit 75; printf done",
    )?;
    deploy_parent(&project, CALLS_CHILD, "kill -KILL $$")?;
    wait_until("the parent has run three times", TIMEOUT, || {
        let reply = project.send_request("call/parent", "{}")?;
        assert_failure(&reply, "unavailable", "its call of /child got unavailable");
        Ok(project.count_lines("runs") >= 3)
    })?;
    fs::write(project.get_shared_path("repaired"), "")?;
    assert_eq!(wait_for_result(&project, "{}")?, "done");
    Ok(())
}

#[test]
fn a_retired_callee_makes_its_caller_unavailable_until_it_returns() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "printf done")?;
    let script = format!("echo >> $SHARED/runs; wait_for_file released; {CALL_CHILD}");
    project.deploy_program("/parent", "1", CALLS_CHILD, &script)?;
    let reply = thread::scope(|scope| {
        let call = scope.spawn(|| project.send_request("call/parent", "{}"));
        project.wait_for_file("runs")?;
        project.run_command("function retire /child 1 --force")?;
        fs::write(project.get_shared_path("released"), "")?;
        call.join().unwrap()
    })?;
    assert_failure(&reply, "unavailable", "its call of /child got");
    let reply = project.send_request("call/parent", "{}")?;
    assert_failure(
        &reply,
        "unavailable",
        "/child, which is listed in `calls`, has no active version",
    );
    project.deploy_program("/child", "1", "", "printf done")?;
    assert_eq!(wait_for_result(&project, "{}")?, "done");
    Ok(())
}

#[test]
fn an_error_is_saved_after_a_childs_result_or_saved_error() -> Result<()> {
    let project = Project::start(&[])?;
    let script =
        "case $params in *error*) exit 1;; *large*) head -c 300000 /dev/zero | tr '\\0' a;; esac";
    project.deploy_program("/child", "1", "", script)?;
    project.deploy_program(
        "/parent",
        "1",
        CALLS_CHILD,
        &format!("({CALL_CHILD}) > /dev/null; exit 1"),
    )?;
    for transport in TRANSPORTS {
        for outcome in ["error", "large", "empty"] {
            let reply = project
                .send_request("call/parent", &format!(r#"{{"{transport}":"{outcome}"}}"#))?;
            assert_failure(&reply, "function-error", "");
        }
    }
    Ok(())
}

#[test]
fn a_child_that_outlasts_max_runtime_is_busy_and_no_timeout_is_saved() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "wait_for_file released; printf done")?;
    deploy_parent(
        &project,
        &format!("{CALLS_CHILD}\nmax_runtime = '2s'"),
        "exit 1",
    )?;
    for params in list_params() {
        let reply = project.send_request("call/parent", &params)?;
        assert_failure(
            &reply,
            "unavailable",
            "got busy: /child cannot finish within the max_runtime",
        );
    }
    fs::write(project.get_shared_path("released"), "")?;
    for params in list_params() {
        assert_eq!(wait_for_result(&project, &params)?, "done");
    }
    Ok(())
}

#[test]
fn a_timeout_after_a_slow_childs_result_is_not_saved() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "sleep 2.5; printf done")?;
    let keys = format!("{CALLS_CHILD}\nmax_runtime = '5s'");
    project.deploy_program("/parent", "1", &keys, &format!("{CALL_CHILD} sleep 3"))?;
    assert_failure(
        &project.send_request("call/parent", "{}")?,
        "unavailable",
        "its calls took",
    );
    assert_eq!(wait_for_result(&project, "{}")?, "done");
    Ok(())
}

#[test]
fn calls_continue_through_the_last_edge_router_that_runs() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "printf done")?;
    // Its own zone's edge router, edge-1, is this node's first choice.
    deploy_parent(
        &project,
        &format!("{CALLS_CHILD}\nnodes = ['compute-1']"),
        "exit 1",
    )?;
    for edge in project.cluster.list_nodes(Role::Edge)?.iter().skip(1) {
        project.cluster.apply_fault(FaultAction::Kill, &edge.name)?;
    }
    for params in list_params() {
        assert_eq!(project.get_result("call/parent", &params)?.1, "done");
    }
    Ok(())
}

#[test]
fn an_error_is_saved_after_https_calls_and_a_long_run_but_not_after_a_stop() -> Result<()> {
    let project = Project::start(&["--secure"])?;
    project.deploy_program("/child", "1", "", "printf done")?;
    let script = r#"
        for header in 'Accept: */*' 'Accept: text/event-stream' 'Connection: close'; do
            curl --silent --noproxy '*' --cacert $NEARFIELD_CA_FILE --oauth2-bearer $NEARFIELD_TOKEN \
                --header "$header" --data {} https://$NEARFIELD_HTTP_EDGES/v1/call/child
        done
        ([ -e $SHARED/resumed ] || kill -STOP $$; sleep 2; kill -CONT $$)
        exit 1
    "#;
    project.deploy_program("/parent", "1", CALLS_CHILD, script)?;
    let get_error = || {
        format!(
            "{:#}",
            project.run_command("call /parent --params {}").unwrap_err()
        )
    };
    let error = get_error();
    assert!(error.contains("because it was paused"), "{error}");
    fs::write(project.get_shared_path("resumed"), "")?;
    wait_until("the error is saved", TIMEOUT, || {
        Ok(get_error().contains("function-error"))
    })
}
