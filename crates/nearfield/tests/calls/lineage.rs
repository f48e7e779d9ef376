//! A call inherits its parent's priority and caller, and nesting has a limit.

use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::wait_until;
use nearfield_wire::limits::MAX_CALL_DEPTH;

use crate::support::*;

#[test]
fn a_child_queues_at_its_parents_priority() -> Result<()> {
    let project = Project::start(&[])?;
    let script = r#"echo "$params" >> $SHARED/order; wait_for_file released"#;
    project.deploy_program(
        "/child",
        "1",
        "concurrency = 1\nnodes = ['compute-0']",
        script,
    )?;
    project.deploy_program("/parent", "1", "calls = ['/child']", CALL_CHILD)?;
    let requests = [
        ("call/child", r#"{"first":0}"#),
        ("call/parent?priority=low", r#"{"ndn":"low"}"#),
        ("call/parent?priority=low", r#"{"http":"low"}"#),
        ("call/child", r#"{"direct":0}"#),
        ("call/parent?priority=high", r#"{"ndn":"high"}"#),
        ("call/parent?priority=high", r#"{"http":"high"}"#),
    ];
    let project = &project;
    thread::scope(|scope| {
        for (index, (path, params)) in requests.into_iter().enumerate() {
            scope.spawn(move || project.get_result(path, params).unwrap());
            wait_until(params, TIMEOUT, || {
                let length = project
                    .cluster
                    .get_metric("compute-0", "nearfield_short_queue_length")?;
                Ok(project.count_lines("order") == 1 && length == index as f64)
            })?;
        }
        anyhow::Ok(fs::write(project.get_shared_path("released"), "")?)
    })?;
    let order = fs::read_to_string(project.get_shared_path("order"))?;
    let expected_words = ["first", "high", "high", "direct", "low", "low"];
    assert_eq!(order.lines().count(), expected_words.len());
    for (line, word) in order.lines().zip(expected_words) {
        assert!(line.contains(word), "{order}");
    }
    Ok(())
}

#[test]
fn a_cycle_keeps_one_binding_up_to_the_depth_limit() -> Result<()> {
    let project = Project::start(&["--slots", "16"])?;
    for (name, callee, call) in [
        ("/even", "/odd", "call_ndn"),
        ("/odd", "/even", "call_http"),
    ] {
        let script = format!(
            r#"count=$(echo "$params" | tr -dc 0-9)
            if [ $count = 0 ]; then printf {name}; else {call} {callee} "{{\"count\":$((count - 1))}}"; fi"#
        );
        project.deploy_program(name, "1", &format!("calls = ['{callee}']"), &script)?;
    }
    let build_params = |count| format!(r#"{{"count":{count}}}"#);
    let reply = project.send_request("call/even", &build_params(MAX_CALL_DEPTH + 1))?;
    assert_failure(&reply, "unavailable", "nested at most 16 deep");
    let result = nearfield_testkit::local::harness::wait_for_value("a result", TIMEOUT, || {
        project
            .get_result("call/odd", &build_params(MAX_CALL_DEPTH))
            .map(Some)
    })?;
    assert_eq!((&*result.0, result.1.trim()), ("1,/even@1", "/odd"));
    Ok(())
}

#[test]
fn a_secure_cluster_relays_https_only_with_the_processs_token() -> Result<()> {
    let project = Project::start(&["--secure"])?;
    project.deploy_program("/child", "1", "", "printf done")?;
    let script = r#"
        for token in wrong $NEARFIELD_TOKEN; do
            curl --silent --show-error --stderr - --noproxy '*' --cacert $NEARFIELD_CA_FILE --oauth2-bearer $token \
                --data {} https://$NEARFIELD_HTTP_EDGES/v1/call/child
            echo $token > ~/token
            $BINARY call /child --params {} --edge ${NEARFIELD_EDGES%%,*} \
                --ca-file $NEARFIELD_CA_FILE --token-file ~/token 2>&1
        done
    "#;
    project.deploy_program("/parent", "1", "calls = ['/child']", script)?;
    // The node's own token has no right to high priority.
    let output = project.run_command("call /parent --params {} --priority high")?;
    assert_eq!(output.matches("not this process's").count(), 2, "{output}");
    assert_eq!(output.matches("done").count(), 2, "{output}");
    Ok(())
}

#[test]
fn ndn_calls_keep_the_nodes_rights_if_every_ndn_listener_is_open() -> Result<()> {
    let project = Project::start(&[
        "--secure",
        "--edge-routers=1",
        r#"--set=node.edge-0.open_listeners=["ndn"]"#,
        r#"--set=node.edge-0.open_prefixes=["/public"]"#,
    ])?;
    project.deploy_program("/child", "1", "", "head -c 3000000 /dev/zero")?;
    let script = r#"
        echo $NEARFIELD_TOKEN > ~/token
        $BINARY call /child --params {} --edge ${NEARFIELD_EDGES%%,*} \
            --ca-file $NEARFIELD_CA_FILE --token-file ~/token | wc -c
    "#;
    project.deploy_program("/public/parent", "1", "calls = ['/child']", script)?;
    let address = project.cluster.get_node("edge-0")?.ndn_address;
    let output = std::process::Command::new(BINARY)
        .args([
            "call",
            "/public/parent",
            "--params",
            "{}",
            "--edge",
            &address,
        ])
        .output()?;
    assert_eq!(output.stdout, b"3000000\n", "{output:?}");
    Ok(())
}
