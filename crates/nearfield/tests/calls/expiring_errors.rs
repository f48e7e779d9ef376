//! Faults that a node cannot tell from a function's own error. They end when that error expires.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use nearfield_membership::function::FunctionConfig;
use nearfield_testkit::local::harness::wait_until;

use crate::known_issues::{deploy_worker, wait_for_outcome};
use crate::support::*;

/// Until the file `repaired` exists, the client has no file descriptor for its connection.
const UNSENT_CALL: &str = r#"
    [ -e $SHARED/repaired ] || ulimit -n 4
    "$BINARY" call /child --params {} --edge "${NEARFIELD_EDGES%%,*}" || exit 1
"#;
/// The client reads the reply in the background, after the parent's timeout of 0.5 s.
const PRIVATE_TIMEOUT: &str = r#"
    call_http /slow-child "{\"run\":$$}" > $SHARED/reply &
    sleep 0.5
    content=$(cat $SHARED/reply)
    touch $SHARED/expired-$$
    wait
    [ -n "$content" ]
"#;
const SLOW_CHILD: &str = r#"
    [ -e $SHARED/repaired ] || wait_for_file expired-$(echo "$params" | tr -dc 0-9)
    printf done
"#;
const CORRUPTIBLE_HANDLER: &str = r#"
    case $request in *corrupt*) is_corrupt=1;; esac
    if [ $is_corrupt ]; then
        echo '{"type":"error","id":'$id',"message":"corrupt state"}' >&0
        continue
    fi"#;
const OUTAGE: &str = "[ -e $SHARED/repaired ]";

fn expect_failure(project: &Project, path: &str, code: &str) -> Result<()> {
    assert_failure(&wait_for_outcome(project, path, TIMEOUT)?, code, "");
    Ok(())
}

/// Makes the worker fail the request `{}`, and waits until a new worker serves others.
fn save_error_of_corrupt_worker(project: &Project) -> Result<()> {
    deploy_worker(project, "", CORRUPTIBLE_HANDLER)?;
    project.get_result("call/worker", r#"{"key":0}"#)?;
    project.send_request("call/worker", r#"{"corrupt":1}"#)?;
    expect_failure(project, "call/worker", "function-error")?;
    let mut key = 0;
    wait_until("the worker is replaced", TIMEOUT, || {
        key += 1;
        let reply = project.send_request("call/worker", &format!(r#"{{"key":{key}}}"#))?;
        Ok(reply.status == 200)
    })
}

/// The cases share one cluster, because each waits for the default `error_retention`.
#[test]
fn faults_end_with_default_settings_but_attempts_and_kept_errors_do_not() -> Result<()> {
    let project = Project::start(&[])?;
    for (name, keys, script) in [
        ("/child", "", "printf done"),
        ("/slow-child", "", SLOW_CHILD),
        ("/unsent", "calls = ['/child']", UNSENT_CALL),
        ("/timeout", "calls = ['/slow-child']", PRIVATE_TIMEOUT),
        ("/outage", "", OUTAGE),
        ("/parent", "calls = ['/outage']", "call_http /outage {}"),
        ("/kept", "error_retention = 'forever'", OUTAGE),
        ("/crash", "", "echo >> $SHARED/crashes; kill -KILL $$"),
    ] {
        project.deploy_program(name, "1", keys, script)?;
    }
    // These precede the other errors, so they would have expired first.
    expect_failure(&project, "call/kept", "function-error")?;
    expect_failure(&project, "call/crash", "attempts-exhausted")?;
    save_error_of_corrupt_worker(&project)?;
    for path in ["call/unsent", "call/timeout", "call/parent"] {
        expect_failure(&project, path, "function-error")?;
    }
    for (name, expires) in [("/outage", true), ("/kept", false)] {
        let report = project.run_command(&format!("inspect {name} --params {{}}"))?;
        assert_eq!(report.contains("Expires: 1m after"), expires, "{report}");
    }
    fs::write(project.get_shared_path("repaired"), "")?;
    expect_failure(&project, "call/parent", "function-error")?;

    let timeout = FunctionConfig::DEFAULT_ERROR_RETENTION + Duration::from_secs(30);
    for path in ["call/worker", "call/unsent", "call/timeout", "call/parent"] {
        wait_until(path, timeout, || {
            Ok(project.send_request(path, "{}")?.status == 200)
        })?;
    }
    expect_failure(&project, "call/kept", "function-error")?;
    expect_failure(&project, "call/crash", "attempts-exhausted")?;
    assert_eq!(project.count_lines("crashes"), 2);
    Ok(())
}
