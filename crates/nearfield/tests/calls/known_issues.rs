//! Expected failures. Each test asserts the behaviour that an open bug breaks.

mod operations;

use std::fs;
use std::time::Duration;

use anyhow::{Result, bail};
use nearfield_testkit::local::harness::{HttpReply, wait_for_value};

use crate::support::*;

const SERIAL_KEYS: &str = "nodes = ['compute-0']\nconcurrency = 1";

/// Asserts that `scenario` returns a result. Only `known_code` gives the expected panic message.
fn assert_result(known_code: &str, scenario: impl FnOnce(&Project) -> Result<HttpReply>) {
    let reply = scenario(&Project::start(&[]).unwrap()).unwrap();
    if reply.status != 200 {
        assert_failure(&reply, known_code, "");
    }
    assert_eq!(
        reply.status,
        200,
        "the request has no result: {}",
        reply.get_text()
    );
}

/// Repeats a request until its reply is not retryable.
pub fn wait_for_outcome(project: &Project, path: &str, timeout: Duration) -> Result<HttpReply> {
    wait_for_value("the request has an outcome", timeout, || {
        let reply = project.send_request(path, "{}")?;
        Ok((!reply.get_text().contains(r#""retryable":true"#)).then_some(reply))
    })
}

/// Deploys one worker that runs `handler` for each `$request`, and then sends an empty result.
pub fn deploy_worker(project: &Project, keys: &str, handler: &str) -> Result<()> {
    let script = format!(
        r#"
        echo '{{"type":"ready","protocol":1,"batch":true}}' >&0
        while read -r request; do
            id=$((id + 1))
            {handler}
            echo '{{"type":"result","id":'$id',"length":0}}' >&0
        done
        "#
    );
    let keys = format!("kind = 'worker'\n{SERIAL_KEYS}\n{keys}");
    project.deploy_script("/worker", "1", &keys, &script)
}

#[test]
#[should_panic(expected = "the request has no result")]
fn healthy_request_survives_a_hung_member_of_its_batch() {
    assert_result("progress-timeout", |project| {
        let handler = r#"
            case $request in
                *block*) touch $SHARED/blocked; while [ -e $SHARED/blocked ]; do sleep 0.01; done;;
                *'"batch_size":2'*) touch $SHARED/batched; sleep 120;;
                *hang*) [ -e $SHARED/batched ] && sleep 120;;
            esac"#;
        let keys = "max_batch_size = 8\nprogress = 'reported'\nmax_runtime = '30s'";
        deploy_worker(project, keys, handler)?;
        // A slow claim misses its batch. Nothing hangs then, and the next round tries again.
        for round in 0..20 {
            let [blocking, hanging, healthy] =
                ["block", "hang", "healthy"].map(|key| format!(r#"{{"{key}":{round}}}"#));
            project.run_command(&format!("submit /worker --params {blocking}"))?;
            project.wait_for_file("blocked")?;
            for params in [&hanging, &healthy] {
                project.run_command(&format!("submit /worker --params {params}"))?;
            }
            fs::remove_file(project.get_shared_path("blocked"))?;
            let reply = project.send_request("call/worker", &healthy)?;
            if project.get_shared_path("batched").exists() {
                return Ok(reply);
            }
            project.get_result("call/worker", &hanging)?;
        }
        bail!("the two requests never shared a batch")
    });
}

#[test]
#[should_panic(expected = "the request has no result")]
fn recursion_deeper_than_concurrency_finishes() {
    assert_result("deadline-exceeded", |project| {
        let script = r#"[ "$params" = {} ] || { touch $SHARED/started; call_http /recursive {}; }"#;
        let keys = format!("calls = ['/recursive']\n{SERIAL_KEYS}");
        project.deploy_program("/recursive", "1", &keys, script)?;
        project.run_command(r#"submit /recursive --params {"depth":1}"#)?;
        project.wait_for_file("started")?;
        project.send_request("call/recursive?deadline_ms=2500", r#"{"depth":1}"#)
    });
}
