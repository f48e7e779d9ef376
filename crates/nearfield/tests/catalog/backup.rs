//! `backup` and `restore` of functions and deletions.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::Result;
use nearfield_daemon::checksummed_line::{decode_checksummed_line, encode_checksummed_line};
use nearfield_testkit::local::FaultAction::{Kill, Restart, RestartEmpty};
use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION, build_ocr_params, wait_until};
use serde_json::{Value, json};

use crate::support::*;

pub fn create_backup(project: &Project, cluster: &LocalCluster) -> Result<String> {
    let path = project.get_path("backup").to_string_lossy().into_owned();
    cluster.run_command(&["backup", &path])?;
    Ok(path)
}

fn list_states(cluster: &LocalCluster) -> Result<Value> {
    let rows = list_versions(cluster)?.into_iter();
    Ok(rows
        .map(|row| json!([row["version"], row["state"], row["share_ppm"]]))
        .collect())
}

/// Returns the identifier of the execution that produced the result of request `index`.
pub fn get_execution_id(cluster: &LocalCluster, index: u64) -> Result<Value> {
    let params = build_ocr_params(index, 1).to_string();
    Ok(cluster
        .call("edge-0", OCR_FUNCTION, &params)?
        .into_result()?["execution_id"]
        .take())
}

fn delete_result(cluster: &LocalCluster, index: u64) -> Result<String> {
    let params = build_ocr_params(index, 1).to_string();
    cluster.run_command(&["delete", OCR_FUNCTION, "--params", &params, "--yes"])
}

#[test]
fn a_router_that_outlives_the_disks_serves_no_result_of_a_lost_version() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    let backup = create_backup(&project, &cluster)?;
    let names = [NODES, ["controller-0", "controller-1", "controller-2"]].concat();
    let apply_fault = |action, names: &[&str]| {
        (names.iter()).try_for_each(|name| cluster.apply_fault(action, name))
    };
    let get_disk = |name: &str| cluster.get_directory().join("nodes").join(name);
    apply_fault(Kill, &names)?;
    for name in NODES {
        let mut copy = Command::new("cp");
        assert!(
            copy.arg("-aT")
                .args([get_disk(name), project.get_path(name)])
                .status()?
                .success()
        );
    }
    apply_fault(Restart, &names)?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    project.deploy_model(&cluster, "2", "lost")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&cluster, 0..3, "2", "lost");

    apply_fault(Kill, &names)?;
    for name in NODES {
        fs::remove_dir_all(get_disk(name))?;
        fs::rename(project.get_path(name), get_disk(name))?;
    }
    apply_fault(RestartEmpty, &names[3..])?;
    apply_fault(Restart, &NODES)?;
    cluster.run_command(&["bootstrap", "--recover"])?;
    cluster.run_command(&["restore", &backup])?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    project.deploy_model(&cluster, "2", "corrected")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&cluster, 0..3, "2", "corrected");
    Ok(())
}

#[test]
fn a_new_cluster_and_older_disks_get_the_versions_packages_and_shares() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    let weights = Vec::from_iter((0..2_500_000).map(|index| (index % 251) as u8));
    project.write_file("weights.txt", &weights)?;
    project.deploy_model(&cluster, "1", "first")?;
    cluster.copy_disks_to(&project.get_path("disks"))?;
    project.deploy_model(&cluster, "2", "second")?;
    project.deploy_model(&cluster, "3", "third")?;
    cluster.run_command(&["function", "activate", FUNCTION, "3"])?;
    cluster.run_command(&["function", "activate", FUNCTION, "2", "--share", "30%"])?;
    cluster.run_command(&["function", "retire", FUNCTION, "1"])?;
    let list_answers = |cluster: &LocalCluster| {
        Result::<Vec<_>>::from_iter((0..12).map(|index| call_model(cluster, index)))
    };
    let expected = (list_states(&cluster)?, list_answers(&cluster)?);
    let backup = create_backup(&project, &cluster)?;
    let metadata = fs::metadata(&backup)?;
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    assert_eq!(
        metadata.len() as usize / weights.len(),
        1,
        "a shared file is stored once"
    );

    let new_cluster = cluster.start_beside(&["--compute-nodes", "3", "--zone-routers", "1"])?;
    cluster.roll_back_disks(&project.get_path("disks"))?;
    for cluster in [&new_cluster, &cluster, &new_cluster] {
        cluster.run_command(&["restore", &backup])?;
        assert_eq!((list_states(cluster)?, list_answers(cluster)?), expected);
    }
    assert_fails_with(
        project.deploy_model(&new_cluster, "1", "other"),
        "exists with another declaration",
    );
    Ok(())
}

#[test]
fn older_disks_stop_serving_a_function_that_the_backup_has_removed() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    cluster.copy_disks_to(&project.get_path("one-version"))?;
    project.deploy_model(&cluster, "2", "second")?;
    cluster.copy_disks_to(&project.get_path("two-versions"))?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    cluster.run_command(&["function", "retire", FUNCTION, "2", "--force"])?;
    let expected_states = list_states(&cluster)?;
    let backup = create_backup(&project, &cluster)?;
    for snapshot in ["one-version", "two-versions"] {
        cluster.roll_back_disks(&project.get_path(snapshot))?;
        cluster.run_command(&["restore", &backup])?;
        assert_eq!(cluster.call("edge-0", FUNCTION, "{}")?.status, 404);
        assert_eq!(list_states(&cluster)?, expected_states);
    }
    cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
    cluster.run_command(&["restore", &backup])?;
    assert_answers(&cluster, 0..3, "1", "first");
    Ok(())
}

#[test]
fn an_old_backup_replaces_lost_packages_and_undoes_no_later_activation() -> Result<()> {
    let (project, cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    project.deploy_model(&cluster, "2", "second")?;
    let backup = create_backup(&project, &cluster)?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    cluster.run_command(&["function", "retire", FUNCTION, "1"])?;
    let expected_states = list_states(&cluster)?;
    for node in NODES {
        cluster.run_command(&["fault", "kill", node])?;
        fs::remove_dir_all(
            cluster
                .get_directory()
                .join(format!("nodes/{node}/packages")),
        )?;
    }
    for node in NODES {
        cluster.run_command(&["fault", "restart", node])?;
    }
    wait_for_status_text(&cluster, "if every copy is lost")?;
    cluster.run_command(&["restore", &backup])?;
    cluster.run_command(&["status", "--wait", "1m"])?;
    assert_eq!(list_states(&cluster)?, expected_states);
    assert_answers(&cluster, 0..3, "2", "second");
    Ok(())
}

#[test]
fn restore_does_not_wait_for_offline_routers() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    cluster.copy_disks_to(&project.get_path("disks"))?;
    project.deploy_model(&cluster, "2", "second")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    let backup = create_backup(&project, &cluster)?;
    cluster.roll_back_disks(&project.get_path("disks"))?;
    let mut arguments = vec!["restore", &backup];
    for node in ["edge-2", "zone-router-2"] {
        cluster.run_command(&["fault", "pause", node])?;
        arguments.extend(["--offline", node]);
    }
    cluster.run_command(&arguments)?;
    assert_answers(&cluster, 0..2, "2", "second");
    Ok(())
}

#[test]
fn a_repeated_restore_undoes_no_later_rollback() -> Result<()> {
    let (project, cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    project.deploy_model(&cluster, "2", "second")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    let earlier_backup = project.get_path("earlier").to_string_lossy().into_owned();
    cluster.run_command(&["backup", &earlier_backup])?;
    delete_result(&cluster, 0)?;
    let backup = create_backup(&project, &cluster)?;
    let cluster = cluster.start_beside(&["--compute-nodes", "3", "--zone-routers", "1"])?;
    cluster.run_command(&["restore", &backup])?;
    cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
    cluster.run_command(&["function", "retire", FUNCTION, "2"])?;
    let expected_states = list_states(&cluster)?;
    for path in [backup, earlier_backup] {
        cluster.run_command(&["restore", &path])?;
        assert_eq!(list_states(&cluster)?, expected_states);
    }
    assert_answers(&cluster, 0..3, "1", "first");
    Ok(())
}

#[test]
fn restored_deletions_neither_meet_nor_use_up_the_limit() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    let original_id = get_execution_id(&cluster, 0)?;
    let backup = create_backup(&project, &cluster)?;
    cluster.copy_disks_to(&project.get_path("disks"))?;
    delete_result(&cluster, 0)?;
    let log_path = cluster.get_directory().join("restore-log-v1.txt");
    let mut log = fs::read_to_string(&log_path)?;
    let mut entry: Value = decode_checksummed_line(&log)?;
    for index in 0..1000 {
        let digest = nearfield_wire::compute_sha256(index.to_string().as_bytes());
        entry["deletion"]["record"]["selector"]["params_sha256"] = json!(digest);
        log += &encode_checksummed_line(&entry);
    }
    fs::write(log_path, log)?;
    cluster.roll_back_disks(&project.get_path("disks"))?;
    let output = cluster.run_command(&["restore", &backup])?;
    assert!(output.contains("Restored 1001 deletion(s)"), "{output}");
    assert_ne!(get_execution_id(&cluster, 0)?, original_id);
    delete_result(&cluster, 1)?;
    Ok(())
}

#[test]
fn a_failed_append_leaves_the_log_readable() -> Result<()> {
    let (project, cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    // The file size limit, of two blocks of 512 bytes, ends within the next line.
    let log_path = cluster.get_directory().join("restore-log-v1.txt");
    fs::write(&log_path, "\n".repeat(1000))?;
    let command = cluster.build_command(&["delete", OCR_FUNCTION, "--older-than=0s", "--yes"]);
    let output = Command::new("sh")
        .args(["-c", r#"trap '' XFSZ; ulimit -f 2; exec "$0" "$@""#])
        .arg(command.get_program())
        .args(command.get_args())
        .output()?;
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(error.contains("committed, but not logged"), "{error}");
    delete_result(&cluster, 0)?;
    cluster.run_command(&["restore", &create_backup(&project, &cluster)?])?;
    Ok(())
}

#[test]
fn a_deletion_is_restored_although_its_command_was_killed_before_logging_it() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    let original_id = get_execution_id(&cluster, 0)?;
    let backup = create_backup(&project, &cluster)?;
    cluster.copy_disks_to(&project.get_path("disks"))?;
    let log = fs::File::create(cluster.get_directory().join("restore-log-v1.txt"))?;
    log.lock()?;
    let arguments = ["delete", OCR_FUNCTION, "--older-than=0s", "--yes"];
    let mut command = cluster.build_command(&arguments).spawn()?;
    let result = wait_until("the result is deleted", TIMEOUT, || {
        Ok(get_execution_id(&cluster, 0)? != original_id)
    });
    command.kill()?;
    command.wait()?;
    result?;
    log.unlock()?;
    cluster.roll_back_disks(&project.get_path("disks"))?;
    cluster.run_command(&["restore", &backup])?;
    assert_ne!(get_execution_id(&cluster, 0)?, original_id);
    Ok(())
}

#[test]
fn a_restored_deletion_spares_the_results_that_were_saved_after_it() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    let list_ids = |cluster: &LocalCluster| {
        Result::<Vec<_>>::from_iter((0..3).map(|index| get_execution_id(cluster, index)))
    };
    let original_ids = list_ids(&cluster)?;
    cluster.copy_disks_to(&project.get_path("disks"))?;
    // Only the backup has the first deletion, and only the log the second.
    delete_result(&cluster, 0)?;
    fs::remove_file(cluster.get_directory().join("restore-log-v1.txt"))?;
    let backup = create_backup(&project, &cluster)?;
    delete_result(&cluster, 1)?;
    let rerun_ids = list_ids(&cluster)?;
    let output = cluster.run_command(&["restore", &backup])?;
    assert!(
        output.contains("last known deletion, in /port/ocr-container-id, is from 2"),
        "{output}"
    );
    assert_eq!(list_ids(&cluster)?, rerun_ids);

    cluster.roll_back_disks(&project.get_path("disks"))?;
    assert_eq!(list_ids(&cluster)?, original_ids);
    cluster.run_command(&["restore", &backup])?;
    let restored_ids = list_ids(&cluster)?;
    assert_eq!(
        [0, 1, 2].map(|index| restored_ids[index] == original_ids[index]),
        [false, false, true]
    );
    assert!(
        cluster
            .run_command(&["restore", &backup])?
            .contains("Restored 0 deletion(s)")
    );
    assert_eq!(list_ids(&cluster)?, restored_ids);

    cluster.run_command(&["delete", OCR_FUNCTION, "--older-than", "0s", "--yes"])?;
    cluster.roll_back_disks(&project.get_path("disks"))?;
    let later_id = get_execution_id(&cluster, 3)?;
    cluster.run_command(&["restore", &backup])?;
    assert_ne!(get_execution_id(&cluster, 2)?, original_ids[2]);
    assert_eq!(get_execution_id(&cluster, 3)?, later_id);
    Ok(())
}

#[test]
fn restore_neither_redefines_a_version_nor_shortens_a_retention() -> Result<()> {
    let (project, cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    let other_cluster = cluster.start_beside(&["--compute-nodes", "3", "--zone-routers", "1"])?;
    project.deploy_model(&other_cluster, "1", "first")?;
    project.write_declaration(&format!("version = '1'\nretention = '1s'\n{WORKER_KEYS}"))?;
    project.deploy(&cluster)?;
    project.deploy_model(&cluster, "2", "second")?;
    project.deploy_model(&other_cluster, "2", "other")?;
    let backup = create_backup(&project, &cluster)?;
    for expected in [
        "version 1 of /test/model is left as it is",
        "version 2 of /test/model: the cluster has given this version another",
    ] {
        assert_fails_with(other_cluster.run_command(&["restore", &backup]), expected);
    }
    other_cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&other_cluster, 0..3, "2", "other");
    Ok(())
}

#[test]
fn damaged_files_are_refused() -> Result<()> {
    let (project, cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    delete_result(&cluster, 0)?;
    let backup = create_backup(&project, &cluster)?;
    let content = fs::read_to_string(&backup)?;
    for (damaged, expected) in [
        ("", "not a Nearfield backup"),
        (
            &content.replacen("backup 2", "backup 3", 1),
            "format version \"3\"",
        ),
        (&content[..100], "index is damaged"),
        (
            &content.replacen("params_sha256", "params_sha257", 1),
            "index is damaged",
        ),
        (&content[..content.len() - 1], "bytes instead of"),
        (
            &content.replace("first\n", "wrong\n"),
            "damaged within the 6 bytes",
        ),
    ] {
        fs::write(&backup, damaged)?;
        assert_fails_with(cluster.run_command(&["restore", &backup]), expected);
    }

    fs::write(&backup, content)?;
    let log_path = cluster.get_directory().join("restore-log-v1.txt");
    fs::write(&log_path, &fs::read(&log_path)?[..50])?;
    delete_result(&cluster, 1)?;
    assert_fails_with(cluster.run_command(&["restore", &backup]), "line 1 of");
    fs::write(&log_path, &fs::read(&log_path)?[50..])?;
    cluster.run_command(&["restore", &backup])?;

    let other_file = project.get_path("model.txt");
    assert_fails_with(
        cluster.run_command(&["backup", &other_file.to_string_lossy()]),
        "exists and is not a Nearfield backup",
    );
    Ok(())
}

#[test]
fn repeated_restore_after_a_recovery_undoes_no_rollback() -> Result<()> {
    let (project, mut original) = (Project::new("")?, start_cluster(&[])?);
    project.deploy_model(&original, "1", "first")?;
    project.deploy_model(&original, "2", "second")?;
    original.run_command(&["function", "activate", FUNCTION, "2"])?;
    let backup = create_backup(&project, &original)?;
    original.stop()?;

    let cluster = original.start_beside(&["--compute-nodes=3", "--zone-routers=1"])?;
    cluster.run_command(&["restore", &backup])?;
    cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
    for action in [Kill, RestartEmpty] {
        (0..3).try_for_each(|index| cluster.apply_fault(action, &format!("controller-{index}")))?;
    }
    wait_for_status_text(&cluster, "bootstrap --recover")?;
    cluster.run_command(&["bootstrap", "--recover"])?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    assert_eq!(wait_for_answer(&cluster, 0)?, "first");
    cluster.run_command(&["restore", &backup])?;
    assert_eq!(wait_for_answer(&cluster, 1)?, "first");
    Ok(())
}

#[test]
fn a_restore_keeps_the_relocation_of_a_version_that_the_cluster_has() -> Result<()> {
    let project = Project::new("")?;
    let model_path = project.get_path("model.txt");
    let keys = format!(
        "version = '1'\nkind = 'program'\ncommand = ['sh', '-c', 'cat {}']\nfiles = ['*.txt']\n",
        model_path.display()
    );
    project.write_declaration(&keys)?;
    let cluster = start_cluster(&[])?;
    project.deploy(&cluster)?;
    // From another directory, the same version does not relocate `model_path`, as in release 0.5.0.
    let checkout = Project::new(&format!("{keys}concurrency = 2"))?;
    let other_cluster = cluster.start_beside(&["--compute-nodes", "3", "--zone-routers", "1"])?;
    checkout.deploy(&other_cluster)?;
    let backup = create_backup(&checkout, &other_cluster)?;
    project.write_file("model.txt", "edited\n")?;
    let output = cluster.run_command(&["restore", &backup])?;
    assert!(output.contains("is restored"), "{output}");
    assert_answers(&cluster, 0..3, "1", "old\n");
    Ok(())
}

#[test]
fn installed_code_that_a_new_cluster_has_activated_does_not_supersede_the_backup() -> Result<()> {
    let project = Project::new(WORKER_KEYS)?;
    let cluster = project.start_cluster()?;
    let package = Project::new("")?;
    package.deploy_model(&cluster, "2", "second")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    let backup = create_backup(&project, &cluster)?;

    // The new cluster derives a version that the backup lacks, as another release may for the same files.
    let installed = Project::new(WORKER_KEYS)?;
    installed.write_file("unused.txt", "")?;
    let path = installed.get_path("functions.toml");
    let arguments = ["--compute-nodes", "3", "--zone-routers", "1", "--functions"];
    let new_cluster =
        cluster.start_beside(&[&arguments[..], &[&path.to_string_lossy()]].concat())?;
    let installed_version = call_model(&new_cluster, 0)?.0;
    new_cluster.run_command(&["restore", &backup])?;
    assert_answers(&new_cluster, 0..3, "2", "second");

    new_cluster.run_command(&["function", "activate", FUNCTION, &installed_version])?;
    new_cluster.run_command(&["restore", &backup])?;
    assert_answers(&new_cluster, 0..3, &installed_version, "old");
    Ok(())
}

#[test]
fn a_newer_active_version_does_not_prevent_the_retirements_of_the_backup() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    cluster.copy_disks_to(&project.get_path("disks"))?;
    project.deploy_model(&cluster, "2", "second")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    cluster.run_command(&["function", "retire", FUNCTION, "1"])?;
    let backup = create_backup(&project, &cluster)?;
    cluster.roll_back_disks(&project.get_path("disks"))?;
    project.deploy_model(&cluster, "3", "third")?;
    cluster.run_command(&["function", "activate", FUNCTION, "3"])?;
    cluster.run_command(&["restore", &backup])?;
    let expected = json!([
        ["1", "retired", 0],
        ["3", "active", 1_000_000],
        ["2", "standby", 0]
    ]);
    assert_eq!(list_states(&cluster)?, expected);
    Ok(())
}

#[test]
fn restore_publishes_every_version_before_it_waits_for_a_stopped_router() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    cluster.copy_disks_to(&project.get_path("disks"))?;
    project.deploy_model(&cluster, "2", "second")?;
    project.deploy_model(&cluster, "3", "third")?;
    let backup = create_backup(&project, &cluster)?;
    cluster.roll_back_disks(&project.get_path("disks"))?;
    cluster.apply_fault(Kill, "edge-0")?;
    let file = fs::File::create(project.get_path("output"))?;
    let mut command = cluster.build_command(&["restore", &backup]);
    let status = command.stdout(file.try_clone()?).stderr(file).status()?;
    let output = fs::read_to_string(project.get_path("output"))?;
    let (_, rest) = output.split_once("\nwaiting for 1 nodes").expect(&output);
    assert!(
        status.success() && !rest.contains("is restored"),
        "{output}"
    );
    assert_eq!(list_versions(&cluster)?.len(), 3);
    Ok(())
}

#[test]
fn an_older_backup_undoes_no_rollback_of_one_that_followed_its_restoration() -> Result<()> {
    const ARGUMENTS: [&str; 4] = ["--compute-nodes", "3", "--zone-routers", "1"];
    let (project, cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "first")?;
    project.deploy_model(&cluster, "2", "second")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    let older_backup = project.get_path("older").to_string_lossy().into_owned();
    cluster.run_command(&["backup", &older_backup])?;

    let cluster = cluster.start_beside(&ARGUMENTS)?;
    cluster.run_command(&["restore", &older_backup])?;
    cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
    let newer_backup = create_backup(&project, &cluster)?;

    let cluster = cluster.start_beside(&ARGUMENTS)?;
    for path in [newer_backup, older_backup] {
        cluster.run_command(&["restore", &path])?;
        assert_answers(&cluster, 0..3, "1", "first");
    }
    Ok(())
}
