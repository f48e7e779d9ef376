//! `function deploy`, `activate`, `retire` and `list`.

use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Restart, RestartEmpty};
use nearfield_testkit::local::harness::{
    LocalCluster, compute_params_sha256, send_post, wait_until,
};
use nearfield_wire::Role;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::RngCore;

use crate::support::*;

fn create_weights(byte_count: usize) -> Vec<u8> {
    let mut weights = vec![0; byte_count];
    rand::rng().fill_bytes(&mut weights);
    weights
}

/// Returns whether `node` has a package in which `weights.txt` is `expected`.
fn has_weights(cluster: &LocalCluster, node: &str, expected: &[u8]) -> bool {
    let packages = std::fs::read_dir(
        cluster
            .get_directory()
            .join("nodes")
            .join(node)
            .join("packages"),
    );
    (packages.into_iter().flatten().flatten()).any(|package| {
        std::fs::read(package.path().join("files/weights.txt"))
            .is_ok_and(|content| content == expected)
    })
}

fn wait_for_ready_workers(cluster: &LocalCluster, expected_count: u64) -> Result<()> {
    wait_until("the workers are ready", TIMEOUT, || {
        Ok(list_versions(cluster)?[0]["ready_workers"] == expected_count)
    })
}

#[test]
fn deploying_activating_and_rolling_back_fail_no_request() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    assert!(
        project
            .deploy_model(&cluster, "1", "old")?
            .contains("is active")
    );
    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let load = scope.spawn(|| {
            for index in (1000..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                let (version, answer) = call_model(&cluster, index).unwrap();
                assert_eq!(answer, if version == "1" { "old" } else { "new" });
            }
        });
        let operations = scope.spawn(|| {
            project.write_file("weights.txt", create_weights(5 << 20))?;
            assert!(
                project
                    .deploy_model(&cluster, "2", "new")?
                    .contains("is ready")
            );
            assert_answers(&cluster, 0..6, "1", "old");
            let path = format!("/v1/call{FUNCTION}?version=2");
            let reply = send_post(&cluster.get_node("edge-0")?.http_address, &path, b"{}")?;
            assert_eq!(reply.get_text(), "new");

            cluster.run_command(&["function", "activate", FUNCTION, "2", "--share", "25%"])?;
            for index in 0..30 {
                let digest = compute_params_sha256(&format!("{{\"n\": {index}}}"))?;
                let expected = if digest.as_str() < "4" { "2" } else { "1" };
                assert_eq!(call_model(&cluster, index)?.0, expected);
            }
            cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
            assert_answers(&cluster, 0..6, "2", "new");

            // New settings replace the workers, and keep the version.
            project.write_declaration(&format!("version = '2'\nconcurrency = 2\n{WORKER_KEYS}"))?;
            project.deploy(&cluster)?;
            assert_eq!(list_versions(&cluster)?[1]["ready_workers"], 6);

            cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
            cluster.run_command(&["function", "retire", FUNCTION, "2"])?;
            assert_answers(&cluster, 0..12, "1", "old");
            anyhow::Ok(())
        });
        let result = operations.join();
        is_stopped.store(true, Ordering::Relaxed);
        load.join().unwrap();
        result.unwrap()
    })?;
    let versions = list_versions(&cluster)?;
    assert_eq!(
        (&versions[0]["state"], &versions[0]["error_rate"]),
        (&"active".into(), &0.0.into())
    );
    assert!(versions[0]["p99_runtime_ms"].as_f64() > Some(0.0));
    assert_eq!(
        (&versions[1]["state"], &versions[1]["ready_workers"]),
        (&"retired".into(), &0.into())
    );
    Ok(())
}

#[test]
fn a_retired_version_finishes_its_work_and_keeps_its_results_and_its_name() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "old")?;
    project.deploy_model(&cluster, "2", "new")?;
    let retire = ["function", "retire", FUNCTION, "1"];
    assert_fails_with(cluster.run_command(&retire), "is active");
    let call_slowly = || {
        cluster
            .call("edge-0", FUNCTION, "{\"slow\": 1}")
            .map(|reply| reply.get_text())
    };
    let count_executions =
        || cluster.sum_metric(&[Role::Compute], "nearfield_executions_started_total");
    // An edge router without a recent round trip would repeat the call under the next version.
    assert_answers(&cluster, 0..1, "1", "old");
    std::thread::scope(|scope| {
        let call = scope.spawn(call_slowly);
        wait_until("the execution starts", TIMEOUT, || {
            Ok(count_executions()? > 1.0)
        })?;
        cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
        cluster.run_command(&retire)?;
        assert_eq!(call.join().unwrap()?, "old");
        anyhow::Ok(())
    })?;
    assert_fails_with(
        cluster.run_command(&["function", "activate", FUNCTION, "1"]),
        "is retired",
    );
    assert_fails_with(
        project.deploy_model(&cluster, "1", "other"),
        "exists with another declaration or other files",
    );

    project.deploy_model(&cluster, "1", "old")?;
    cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
    assert_eq!((call_slowly()?.as_str(), count_executions()?), ("old", 2.0));
    Ok(())
}

#[test]
fn a_failed_or_interrupted_deployment_leaves_the_old_version_serving() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "old")?;
    let script = std::fs::read(project.get_path("worker.sh"))?;
    project.write_file("worker.sh", "echo 'No module named cv2' >&2; exit 1")?;
    assert_fails_with(
        project.deploy_model(&cluster, "2", "new"),
        "No module named cv2",
    );
    assert_eq!(list_versions(&cluster)?.len(), 1);

    project.write_file("worker.sh", "exec sleep 600")?;
    let path = project.get_path("functions.toml");
    let mut command = cluster.build_command(&["function", "deploy", &path.to_string_lossy()]);
    let mut process = command.stderr(Stdio::null()).spawn()?;
    wait_until("version 2 is staged", TIMEOUT, || {
        Ok(list_versions(&cluster)?.len() == 2)
    })?;
    process.kill()?;
    process.wait()?;
    assert_fails_with(
        cluster.run_command(&["function", "activate", FUNCTION, "2", "--force"]),
        "has not finished",
    );
    assert_answers(&cluster, 0..6, "1", "old");

    // Neither attempt could have made a result, so the name is still free.
    project.write_file("worker.sh", script)?;
    project.deploy_model(&cluster, "2", "new")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&cluster, 0..6, "2", "new");
    Ok(())
}

#[test]
fn the_cluster_completes_or_reverts_an_interrupted_deployment() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "old")?;
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    let (hold_path, path) = (project.get_path("hold"), project.get_path("functions.toml"));
    project.write_file("model.txt", "new\n")?;
    project.write_declaration(&format!("version = '2'\n{WORKER_KEYS}"))?;
    for (body, expected_states) in [
        ("exit 1", &["active"][..]),
        (&script, &["standby", "active"]),
    ] {
        project.write_file("hold", "")?;
        let wait = format!("while [ -e {hold_path:?} ]; do sleep 0.05; done");
        project.write_file("worker.sh", format!("{wait}\n{body}"))?;
        let arguments = ["function", "deploy", &path.to_string_lossy(), "--activate"];
        let mut process = (cluster.build_command(&arguments).stderr(Stdio::null())).spawn()?;
        let staging = wait_until("version 2 is staged", TIMEOUT, || {
            Ok(list_versions(&cluster)?.len() == 2)
        });
        process.kill()?;
        process.wait()?;
        staging?;
        std::fs::remove_file(&hold_path)?;
        wait_until("the rollout ends", TIMEOUT, || {
            let versions = list_versions(&cluster)?;
            Ok((versions.iter().map(|row| &row["state"])).eq(expected_states))
        })?;
    }
    wait_until("version 2 answers", TIMEOUT, || {
        Ok(call_model(&cluster, 0)? == ("2".into(), "new".into()))
    })
}

#[test]
fn a_node_that_was_down_is_empty_or_has_a_damaged_copy_gets_the_package_by_itself() -> Result<()> {
    let (project, mut cluster) = (Project::new("")?, start_cluster(&[])?);
    let weights = create_weights((3 << 20) + 17);
    project.write_file("weights.txt", &weights)?;
    cluster.apply_fault(Kill, NODES[0])?;
    project.deploy_model(&cluster, "1", "old")?;
    drop(project);
    for (action, node) in [(Restart, NODES[0]), (RestartEmpty, NODES[1])] {
        cluster.apply_fault(action, node)?;
        cluster.run_command(&["status", "--wait", "60s"])?;
        assert!(has_weights(&cluster, node, &weights), "{node}");
    }

    cluster.stop()?;
    for package in std::fs::read_dir(cluster.get_directory().join("nodes/compute-2/packages"))? {
        let path = package?.path().join("files/model.txt");
        if path.exists() {
            std::fs::remove_file(&path)?;
            std::fs::write(path, "bad\n")?;
        }
    }
    cluster.resume(&[])?;
    wait_for_ready_workers(&cluster, 3)?;
    assert_answers(&cluster, 0..30, "1", "old");
    Ok(())
}

#[test]
fn a_package_that_would_take_the_space_of_results_is_refused() -> Result<()> {
    let usage = nix::sys::statvfs::statvfs(&std::env::temp_dir())?;
    // The free space is above the store's floor, and within the packages' reserve.
    let floor_bytes = usage.blocks_available() * usage.fragment_size() / 5 * 4;
    let setting = format!("store.free_space_floor_bytes={floor_bytes}");
    let (project, cluster) = (Project::new("")?, start_cluster(&["--set", &setting])?);
    project.deploy_model(&cluster, "1", "old")?;
    project.write_file("weights.txt", create_weights(2 << 20))?;
    assert_fails_with(
        project.deploy_model(&cluster, "2", "new"),
        "reserved for results",
    );
    assert_answers(&cluster, 0..6, "1", "old");

    cluster.run_command(&["function", "retire", FUNCTION, "1", "--force"])?;
    wait_until("the unused packages are deleted", TIMEOUT, || {
        let paths = NODES.map(|node| {
            cluster
                .get_directory()
                .join(format!("nodes/{node}/packages/objects"))
        });
        Ok(paths
            .iter()
            .all(|path| path.read_dir().is_ok_and(|entries| entries.count() == 0)))
    })
}

#[test]
fn labels_choose_the_nodes_and_others_keep_the_package() -> Result<()> {
    let project = Project::new(&format!("labels = ['tpu']\n{WORKER_KEYS}"))?;
    let cluster = start_cluster(&["--set", "node.compute-1.labels=[\"gpu\"]"])?;
    assert_fails_with(project.deploy(&cluster), "function[0].labels");
    project.write_declaration(&format!("labels = ['gpu']\n{WORKER_KEYS}"))?;
    project.deploy(&cluster)?;
    let version = list_versions(&cluster)?.remove(0);
    assert_eq!(
        version["version"],
        version["digest"].as_str().unwrap()[..12]
    );

    // The only node that runs the function loses its disk.
    cluster.apply_fault(RestartEmpty, NODES[1])?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    wait_for_ready_workers(&cluster, 1)?;
    assert_answers(&cluster, 0..9, version["version"].as_str().unwrap(), "old");
    assert_eq!(
        cluster.get_metric(NODES[1], "nearfield_executions_started_total")?,
        9.0
    );
    Ok(())
}

#[test]
fn a_deployment_outlasts_a_restart_of_the_controllers_and_of_a_node() -> Result<()> {
    let (project, cluster) = (Project::new("")?, start_cluster(&[])?);
    project.deploy_model(&cluster, "1", "old")?;
    let script = std::fs::read_to_string(project.get_path("worker.sh"))?;
    let release_path = project.get_path("released");
    let wait = format!(
        "until [ -e {} ]; do sleep 0.05; done",
        release_path.display()
    );
    project.write_file("worker.sh", format!("{wait}\n{script}"))?;
    std::thread::scope(|scope| {
        let deployment = scope.spawn(|| project.deploy_model(&cluster, "2", "new"));
        let faults = (|| {
            wait_until("version 2 is staged", TIMEOUT, || {
                Ok(list_versions(&cluster)?.len() == 2)
            })?;
            for node in ["controller-0", "controller-1", "controller-2"] {
                cluster.apply_fault(Restart, node)?;
            }
            cluster.apply_fault(RestartEmpty, NODES[2])?;
            cluster.run_command(&["status", "--wait", "60s"])?;
            (0..6)
                .map(|index| Ok(call_model(&cluster, index)?.1))
                .collect::<Result<Vec<_>>>()
        })();
        project.write_file("released", "")?;
        assert_eq!(faults?, ["old"; 6]);
        deployment.join().unwrap()
    })?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&cluster, 0..6, "2", "new");
    Ok(())
}

#[test]
fn a_draining_node_extends_its_stop_timeout_by_the_deployed_max_runtime() -> Result<()> {
    let project = Project::new(&format!(
        "max_runtime = '2h'\nconcurrency = 1\n{WORKER_KEYS}"
    ))?;
    let cluster = start_cluster(&[])?;
    let socket_path = project.get_path("notify");
    let socket = UnixDatagram::bind(&socket_path)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    cluster.apply_fault(Kill, "compute-0")?;
    let mut supervisor = Command::new(env!("CARGO_BIN_EXE_nearfield"))
        .args(["compute", "--node=compute-0", "--config"])
        .arg(cluster.get_directory().join("cluster.toml"))
        .env("NOTIFY_SOCKET", &socket_path)
        .stderr(Stdio::null())
        .spawn()?;
    let mut message = [0; 64];
    let length = (|| {
        cluster.run_command(&["status", "--wait=60s"])?;
        project.deploy(&cluster)?;
        wait_for_ready_workers(&cluster, 3)?;
        kill(
            Pid::from_raw(supervisor.id().cast_signed()),
            Signal::SIGTERM,
        )?;
        anyhow::Ok(socket.recv(&mut message)?)
    })();
    supervisor.kill()?;
    supervisor.wait()?;
    assert_eq!(&message[..length?], b"EXTEND_TIMEOUT_USEC=7800000000");
    Ok(())
}
