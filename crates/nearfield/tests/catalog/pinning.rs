//! Versions that nodes have installed: one version is one declaration and one code.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::Result;
use nearfield_local::FaultAction::Restart;
use nearfield_local::harness::{LocalCluster, wait_until};

use crate::support::*;

const PROGRAM_KEYS: &str = "kind = 'program'\ncommand = ['cat', 'model.txt']\n";

fn count_executions(cluster: &LocalCluster, node: &str) -> Result<f64> {
    cluster.get_metric(node, "nearfield_executions_started_total")
}

#[test]
fn a_node_that_differs_serves_nothing_and_status_names_the_difference() -> Result<()> {
    let keys = format!("version = '1'\n{WORKER_KEYS}");
    let project = Project::new(&keys)?;
    let cluster = project.start_cluster()?;
    let cases = [
        (format!("{keys}blobs = ['image']"), "old", "`blobs` differs"),
        (keys.clone(), "new", "the file \"model.txt\" differs"),
        (
            keys.replace("'1'", "'2'"),
            "new",
            "declares only other versions",
        ),
    ];
    for (round, (keys, model, expected_text)) in cases.into_iter().enumerate() {
        project.write_declaration(&keys)?;
        project.write_file("model.txt", format!("{model}\n"))?;
        cluster.apply_fault(Restart, NODES[0])?;
        let status = wait_for_status_text(&cluster, expected_text)?;
        assert!(
            status.contains(&format!("does not serve version 1 of {FUNCTION}")),
            "{status}"
        );
        assert_answers(&cluster, 20 * round..20 * (round + 1), "1", "old");
        assert_eq!(count_executions(&cluster, NODES[0])?, 0.0);
    }

    // One node of three has the edited version. It exists, but takes no traffic.
    wait_until("version 2 is pinned", TIMEOUT, || {
        Ok(list_versions(&cluster)?.len() == 2)
    })?;
    assert_answers(&cluster, 100..120, "1", "old");
    assert_fails_with(
        cluster.run_command(&["function", "activate", FUNCTION, "2"]),
        "are ready, and it needs 75%",
    );
    Ok(())
}

#[test]
fn a_program_does_not_run_from_an_edited_file() -> Result<()> {
    let project = Project::new(&format!("version = '1'\n{PROGRAM_KEYS}"))?;
    let cluster = project.start_cluster()?;
    assert_answers(&cluster, 0..3, "1", "old\n");
    project.write_file("model.txt", "new\n")?;
    for index in 3..9 {
        let error = call_model(&cluster, index).unwrap_err().to_string();
        assert!(error.contains("unavailable"), "{error}");
    }
    wait_until("a caller learns the cause", TIMEOUT, || {
        Ok(call_model(&cluster, 3)
            .unwrap_err()
            .to_string()
            .contains("model.txt has changed"))
    })?;
    assert_answers(&cluster, 0..3, "1", "old\n");

    project.write_file("model.txt", "old\n")?;
    wait_until("the nodes accept the restored file", TIMEOUT, || {
        Ok(call_model(&cluster, 3).is_ok())
    })?;
    assert_answers(&cluster, 3..4, "1", "old\n");
    Ok(())
}

#[test]
fn a_worker_does_not_restart_from_an_edited_script() -> Result<()> {
    let keys = "version = '1'\nkind = 'worker'\ncommand = ['sh', 'worker.sh']\nmax_requests_per_worker = 1";
    let project = Project::new(keys)?;
    // An executable is checked only when a worker starts.
    let make_executable =
        |name| std::fs::set_permissions(project.get_path(name), PermissionsExt::from_mode(0o755));
    make_executable("worker.sh")?;
    let cluster = project.start_cluster()?;
    wait_until("every worker is ready", TIMEOUT, || {
        Ok(list_versions(&cluster)?[0]["ready_workers"] == 3)
    })?;
    // A rename leaves the script that the running shells read intact.
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    project.write_file(
        "edited.sh",
        script.replace("read -r answer < model.txt", "answer=new"),
    )?;
    make_executable("edited.sh")?;
    std::fs::rename(project.get_path("edited.sh"), project.get_path("worker.sh"))?;
    let mut index = 0;
    wait_until("a replacement is refused", TIMEOUT, || {
        index += 1;
        Ok(match call_model(&cluster, index) {
            Ok((_, answer)) => {
                assert_eq!(answer, "old");
                false
            }
            Err(error) => index > 12 && error.to_string().contains("worker.sh has changed"),
        })
    })
}

#[test]
fn retention_shortens_only_when_every_node_has_the_change() -> Result<()> {
    let keys = format!("version = '1'\n{WORKER_KEYS}");
    let project = Project::new(&keys)?;
    let cluster = project.start_cluster()?;
    project.write_declaration(&format!("{keys}retention = '1s'"))?;
    let count_all_executions = || {
        NODES
            .iter()
            .map(|node| count_executions(&cluster, node))
            .sum::<Result<f64>>()
    };
    let mut index = 0;
    let mut is_result_kept = || {
        index += 12;
        assert_answers(&cluster, index..index + 12, "1", "old");
        let execution_count = count_all_executions()?;
        std::thread::sleep(Duration::from_millis(1500));
        // Other edge routers than before, so that no cache answers.
        for index in index..index + 12 {
            let edge = format!("edge-{}", (index + 1) % 3);
            assert_eq!(
                cluster
                    .call(&edge, FUNCTION, &format!("{{\"n\": {index}}}"))?
                    .status,
                200
            );
        }
        anyhow::Ok(count_all_executions()? == execution_count)
    };
    for node in &NODES[1..] {
        cluster.apply_fault(Restart, node)?;
        cluster.run_command(&["status", "--wait", "60s"])?;
        assert!(is_result_kept()?);
    }
    cluster.apply_fault(Restart, NODES[0])?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    wait_until("results expire", TIMEOUT, || Ok(!is_result_kept()?))
}

#[test]
fn a_restart_of_up_runs_edited_code_as_a_new_version() -> Result<()> {
    let project = Project::new(&format!("version = '1'\n{PROGRAM_KEYS}"))?;
    let mut cluster = project.start_cluster()?;
    assert_answers(&cluster, 0..3, "1", "old\n");
    let mut restart_with_model = |model: &str| {
        project.write_file("model.txt", model)?;
        cluster.stop()?;
        cluster.resume(&[])?;
        let (version, answer) = call_model(&cluster, 0)?;
        assert_eq!(answer, model);
        let execution_count = NODES
            .iter()
            .map(|node| count_executions(&cluster, node))
            .sum::<Result<f64>>()?;
        anyhow::Ok((version, execution_count))
    };
    let (version, _) = restart_with_model("new\n")?;
    assert!(version.starts_with("1+"), "{version}");
    assert_eq!(restart_with_model("old\n")?, ("1".into(), 0.0));

    project.write_declaration(PROGRAM_KEYS)?;
    let (version, _) = restart_with_model("derived\n")?;
    assert_eq!(restart_with_model("derived\n")?, (version.clone(), 0.0));
    assert_ne!(restart_with_model("edited\n")?.0, version);
    Ok(())
}

#[test]
fn up_starts_with_a_broken_worker_and_status_shows_its_output() -> Result<()> {
    let project = Project::new(WORKER_KEYS)?;
    project.write_file("worker.sh", "echo 'No module named cv2'; exit 1")?;
    let cluster = project.start_cluster()?;
    assert_fails_with(
        cluster.run_command(&["status", "--wait", "1s"]),
        "No module named cv2",
    );
    Ok(())
}

#[test]
fn a_running_worker_does_not_answer_from_an_edited_model() -> Result<()> {
    let keys = "version = '1'\nkind = 'worker'\ncommand = ['sh', 'worker.sh', 'model.txt']";
    let project = Project::new(keys)?;
    let cluster = project.start_cluster()?;
    assert_answers(&cluster, 0..6, "1", "old");
    project.write_file("model.txt", "new\n")?;
    for index in 6..12 {
        let error = call_model(&cluster, index).unwrap_err().to_string();
        assert!(error.contains("unavailable"), "{error}");
    }
    wait_for_status_text(&cluster, "model.txt has changed")?;

    project.write_file("model.txt", "old\n")?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    wait_until("the request runs again", TIMEOUT, || {
        Ok(call_model(&cluster, 6).is_ok())
    })?;
    assert_answers(&cluster, 6..7, "1", "old");
    Ok(())
}
