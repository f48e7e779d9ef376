//! `reset` beside calls that are pending in routers.

use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::wait_until;

use crate::support::*;

#[test]
fn call_after_a_reset_does_not_get_an_error_that_was_in_transit() -> Result<()> {
    let project = Project::start(&[])?;
    let script =
        "[ -e $SHARED/started ] && exit; touch $SHARED/started; wait_for_file released; exit 1";
    project.deploy_program("/job", "1", "", script)?;
    let cluster = &project.cluster;
    let send_call = || project.send_request("call/job", "{}");
    thread::scope(|scope| {
        scope.spawn(send_call);
        project.wait_for_file("started")?;
        cluster.apply_fault(FaultAction::Isolate, "edge-0")?;
        fs::write(project.get_shared_path("released"), "")?;
        wait_until("the error is saved", TIMEOUT, || {
            let code = cluster.call("edge-1", "/job", "{}")?.get_error_code();
            Ok(code.as_deref() == Some("function-error"))
        })?;
        project.run_command("reset /job --params {}")?;
        let later_call = scope.spawn(send_call);
        thread::sleep(Duration::from_millis(100));
        cluster.apply_fault(FaultAction::Heal, "edge-0")?;
        let code = later_call.join().unwrap()?.get_error_code();
        assert_ne!(code.as_deref(), Some("function-error"));
        Ok(())
    })
}
