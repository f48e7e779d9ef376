//! Versions that nodes have installed: one version is one declaration and one code.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::Restart;
use nearfield_testkit::local::harness::{LocalCluster, wait_until};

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
fn an_edit_does_not_reach_a_running_version() -> Result<()> {
    for keys in [
        "kind = 'program'\ncommand = ['./solver']",
        "kind = 'program'\ncommand = ['sed', '-z', 's/\\n//', 'model.txt']",
        "kind = 'worker'\ncommand = ['sh', 'worker.sh', 'model.txt']",
        "kind = 'worker'\ncommand = ['sh', 'worker.sh', 'model.txt']\nmax_requests_per_worker = 1",
    ] {
        let project = Project::new(&format!("version = '1'\n{keys}"))?;
        project.write_file("solver", "#!/bin/sh\nprintf old")?;
        std::fs::set_permissions(project.get_path("solver"), PermissionsExt::from_mode(0o755))?;
        let cluster = project.start_cluster()?;
        assert_answers(&cluster, 0..3, "1", "old");
        project.write_file("solver", "#!/bin/sh\nprintf new")?;
        project.write_file("model.txt", "new\n")?;
        project.write_file("worker.sh", "exit 1")?;
        assert_answers(&cluster, 3..12, "1", "old");
        cluster.run_command(&["status", "--wait", "60s"])?;
    }
    Ok(())
}

#[test]
fn an_unlisted_file_is_absent_and_its_error_names_the_key() -> Result<()> {
    let project = Project::new("kind = 'program'\ncommand = ['sh', '-c', 'cat model.txt']")?;
    let mut cluster = project.start_cluster()?;
    assert_fails_with(
        call_model(&cluster, 0).map(|reply| reply.1),
        "`files` lists",
    );

    project.write_declaration("kind = 'worker'\ncommand = ['sh', '-c', 'exec sh worker.sh']")?;
    cluster.stop()?;
    cluster.resume(&[])?;
    wait_for_status_text(&cluster, "`files` lists").map(drop)
}

#[test]
fn every_file_can_be_pinned_beside_the_data_and_the_keys_of_a_cluster() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    project.write_declaration("kind = 'program'\ncommand = ['ls']\nfiles = ['**']")?;
    project.write_file("hosts.txt", "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n")?;
    let status = std::process::Command::new(env!("CARGO_BIN_EXE_nearfield"))
        .args(["init", "hosts.txt"])
        .current_dir(project.get_path(""))
        .status()?;
    assert!(status.success());
    std::os::unix::fs::symlink(cluster.get_directory(), project.get_path("data"))?;
    project.deploy(&cluster)?;
    assert_eq!(
        call_model(&cluster, 0)?.1,
        "functions.toml\nhosts.txt\nmodel.txt\nworker.sh\n"
    );
    Ok(())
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
fn an_edit_under_up_keeps_the_accepted_jobs_of_the_previous_version() -> Result<()> {
    let markers = tempfile::tempdir()?;
    let marker = markers.path().join("released");
    let project = Project::new(&format!(
        "version = '1'\nkind = 'program'\nfiles = ['model.txt']\n\
         command = ['sh', '-c', '[ -e {} ] || exit 75; cat model.txt']",
        marker.display()
    ))?;
    let mut cluster = project.start_cluster()?;
    // A `submit` gets the transient error of a run that ends before the job is accepted.
    wait_until("the job is accepted", TIMEOUT, || {
        (cluster.run_command(&["submit", FUNCTION, "--params={}"])).map(|_| true)
    })?;
    cluster.stop()?;
    std::fs::write(marker, "")?;
    project.write_file("model.txt", "new\n")?;
    cluster.resume(&[])?;
    assert_eq!(call_model(&cluster, 0)?.1, "new\n");
    let versions = list_versions(&cluster)?;
    assert!(
        (versions.iter()).any(|row| row["version"] == "1" && row["state"] != "retired"),
        "{versions:?}"
    );

    cluster.stop()?;
    project.write_file("model.txt", "old\n")?;
    cluster.resume(&[])?;
    wait_until("the job has a result", TIMEOUT, || {
        Ok((cluster.run_command(&["lookup", FUNCTION, "--params={}"])?).starts_with("old"))
    })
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
fn a_script_outside_the_directory_is_refused_until_directory_and_files_cover_it() -> Result<()> {
    let external = Project::new("")?;
    external.write_file("main.py", "import answer\nprint(answer.TEXT, end='')")?;
    external.write_file("answer.py", "TEXT = 'old'")?;
    let script_path = external.get_path("main.py");
    let keys = format!("version = '1'\nkind = 'program'\ncommand = ['python3', {script_path:?}]");
    let (project, cluster) = (Project::new(&keys)?, start_cluster(&[])?);
    assert_fails_with(project.deploy(&cluster), "set `directory`");

    let directory = external.get_path("");
    project.write_declaration(&format!(
        "{keys}\ndirectory = {directory:?}\nfiles = ['*.py']"
    ))?;
    project.deploy(&cluster)?;
    external.write_file("answer.py", "TEXT = 'edited'")?;
    assert_eq!(wait_for_answer(&cluster, 0)?, "old");
    assert_fails_with(project.deploy(&cluster), "other files");
    Ok(())
}

#[test]
fn a_version_that_was_pinned_without_its_external_script_serves_only_saved_results() -> Result<()> {
    for is_installed in [false, true] {
        let external = Project::new("")?;
        let script_path = external.get_path("program");
        // While the script is missing, the declaration gets the empty manifest that release 0.5.0 gave it.
        let project = Project::new(&format!(
            "version = '1'\nkind = 'program'\ncommand = ['sh', {script_path:?}]"
        ))?;
        let mut cluster = match is_installed {
            true => project.start_cluster()?,
            false => start_cluster(&[])?,
        };
        if !is_installed {
            project.deploy(&cluster)?;
        }
        external.write_file("program", "printf old")?;
        assert_answers(&cluster, 0..6, "1", "old");
        cluster.stop()?;
        external.write_file("program", "printf edited")?;
        cluster.resume(&[])?;
        for index in 0..6 {
            assert_eq!(wait_for_answer(&cluster, index)?, "old");
        }
        let error = call_model(&cluster, 6).unwrap_err().to_string();
        assert!(
            error.contains("unavailable") && error.contains("set `directory`"),
            "{error}"
        );
        assert_fails_with(
            cluster.run_command(&["status", "--wait", "1s"]),
            "set `directory`",
        );
    }
    Ok(())
}

#[test]
fn up_keeps_a_deployed_version_after_the_installed_one_is_retired() -> Result<()> {
    let project = Project::new(&format!("version = '1'\n{WORKER_KEYS}"))?;
    let mut cluster = project.start_cluster()?;
    Project::new("")?.deploy_model(&cluster, "2", "deployed")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    cluster.run_command(&["function", "retire", FUNCTION, "1"])?;
    cluster.stop()?;
    cluster.resume(&[])?;
    assert_eq!(wait_for_answer(&cluster, 0)?, "deployed");
    Ok(())
}

#[test]
fn up_replaces_a_deployed_version_only_with_edited_code() -> Result<()> {
    let project = Project::new(&format!("version = '1'\n{WORKER_KEYS}"))?;
    let mut cluster = project.start_cluster()?;
    Project::new("")?.deploy_model(&cluster, "2", "deployed")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    for (model, expected) in [("old\n", "deployed"), ("edited\n", "edited")] {
        cluster.stop()?;
        project.write_file("model.txt", model)?;
        cluster.resume(&[])?;
        assert_eq!(wait_for_answer(&cluster, 0)?, expected);
    }
    Ok(())
}
