//! A node restarts with an intact, old, empty or corrupt disk, or its disk fills.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION, build_ocr_params, wait_until};
use nearfield_wire::ErrorCode;

use crate::cluster::{
    RECOVERY_TIMEOUT, Request, get_compute_status, start_cluster, wait_until_idle,
};
use crate::load::{Load, OcrRequests};
use crate::measurement::record_time;

const NODES: [&str; 3] = ["compute-0", "compute-1", "compute-2"];

fn get_store_directory(cluster: &LocalCluster, node: &str) -> Result<PathBuf> {
    Ok(cluster
        .load_config()?
        .get_node_directory(node)
        .join("store"))
}

/// Returns how long `node` takes to be a voting replica of all its shards again.
pub fn restart_node(cluster: &LocalCluster, action: FaultAction, node: &str) -> Result<Duration> {
    let started_at = Instant::now();
    cluster.apply_fault(action, node)?;
    cluster.wait_until_ready(node)?;
    Ok(started_at.elapsed())
}

fn request_batch(cluster: &LocalCluster, seed: u64) -> Result<OcrRequests> {
    Load::start_distinct(cluster, 1, 150, seed)?.check_promises()
}

/// Inverts one byte in every 512 of each file under `path`, after the file's header.
fn corrupt_files(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| corrupt_files(&entry?.path()));
    }
    let mut content = fs::read(path)?;
    content
        .iter_mut()
        .skip(300)
        .step_by(512)
        .for_each(|byte| *byte = !*byte);
    Ok(fs::write(path, content)?)
}

#[test]
fn node_catches_up_from_any_disk_and_then_restores_both_other_disks() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3", "--slots", "24"])?;
    let store_directory = get_store_directory(&cluster, NODES[0])?;
    let backup_directory = cluster.get_directory().join("backup");
    let load = Load::start_port(&cluster, 9)?;

    let mut batches = Vec::new();
    for (seed, disk) in (1..).zip(["intact", "old", "corrupt"]) {
        cluster.apply_fault(FaultAction::Kill, NODES[0])?;
        batches.push((seed, request_batch(&cluster, seed)?));
        match disk {
            "intact" => ensure!(
                Command::new("cp")
                    .arg("-a")
                    .args([&store_directory, &backup_directory])
                    .status()?
                    .success()
            ),
            "old" => {
                fs::remove_dir_all(&store_directory)?;
                fs::rename(&backup_directory, &store_directory)?;
            }
            _ => corrupt_files(&store_directory)?,
        }
        record_time(
            &format!("restart with the {disk} disk"),
            restart_node(&cluster, FaultAction::Restart, NODES[0])?,
            5000,
        );
        for node in &NODES[1..] {
            record_time(
                "restart with an empty disk",
                restart_node(&cluster, FaultAction::RestartEmpty, node)?,
                5000,
            );
        }
    }
    assert_eq!(
        cluster
            .read_log(NODES[0])
            .matches("moved the corrupt store")
            .count(),
        1
    );

    for (seed, original) in batches {
        request_batch(&cluster, seed)?.expect_same_results(&original);
    }
    load.check_promises()?;
    wait_until_idle(&cluster)
}

#[test]
fn results_survive_a_destroyed_manifest_on_every_replica() -> Result<()> {
    let cluster = start_cluster(&[
        "--compute-nodes",
        "3",
        "--slots",
        "24",
        "--set",
        "store.log_segment_bytes=65536",
    ])?;
    let original = request_batch(&cluster, 1)?;
    for node in NODES {
        cluster.apply_fault(FaultAction::Kill, node)?;
    }
    for node in NODES {
        fs::write(
            get_store_directory(&cluster, node)?.join("tree/current"),
            "",
        )?;
        cluster.apply_fault(FaultAction::Restart, node)?;
    }
    for node in NODES {
        cluster.wait_until_ready(node)?;
        assert!(cluster.read_log(node).contains("salvaged a corrupt store"));
    }
    request_batch(&cluster, 1)?.expect_same_results(&original);
    Ok(())
}

#[test]
fn abandoned_store_without_outcomes_is_refused_after_its_salvage() -> Result<()> {
    let (cluster, node) = (start_cluster(&["--compute-nodes", "3"])?, NODES[0]);
    cluster.apply_fault(FaultAction::Kill, node)?;
    cluster.run_command(&["node", "remove", "--force", node])?;
    fs::write(
        get_store_directory(&cluster, node)?.join("tree/current"),
        "",
    )?;
    cluster.apply_fault(FaultAction::Restart, node)?;
    wait_until("the salvaged store is refused", RECOVERY_TIMEOUT, || {
        let log = cluster.read_log(node);
        Ok(log.contains("salvaged a corrupt store") && log.contains("was abandoned by"))
    })
}

#[test]
fn full_disks_refuse_new_work_and_serve_saved_results_until_space_returns() -> Result<()> {
    const QUOTA_BYTES: u64 = 1 << 30;
    let cluster = start_cluster(&[
        "--compute-nodes",
        "3",
        "--slots",
        "24",
        "--set",
        &format!("store.max_bytes={QUOTA_BYTES}"),
    ])?;
    let set_disk_full = |nodes: &[&str], is_full: bool| {
        for node in nodes {
            let filler = fs::File::create(get_store_directory(&cluster, node)?.join("filler"))?;
            filler.set_len(if is_full { QUOTA_BYTES } else { 0 })?;
        }
        nodes.iter().try_for_each(|node| {
            wait_until("the node has measured its disk", RECOVERY_TIMEOUT, || {
                Ok((get_compute_status(&cluster, node)?.disk_available_bytes == 0) == is_full)
            })
        })
    };
    let call_ocr =
        |edge, seed| cluster.call(edge, OCR_FUNCTION, &build_ocr_params(seed, 4).to_string());
    let load = Load::start_port(&cluster, 5)?;

    set_disk_full(&NODES[..1], true)?;
    let saved = call_ocr("edge-0", 1)?.into_result()?;
    let plan = Request::new_plan(1, 3000);
    let caller = plan.spawn_caller(&cluster, "edge-1")?;
    let execution = plan.wait_for_execution(&cluster, 0)?;

    set_disk_full(&NODES, true)?;
    for edge in ["edge-0", "edge-1", "edge-2"] {
        let refusal = call_ocr(edge, 2)?;
        assert!(
            refusal.status == 429 && refusal.get_text().contains("disk full"),
            "{}",
            refusal.get_text()
        );
        assert_eq!(call_ocr(edge, 1)?.into_result()?, saved);
    }
    // Work that was granted earlier is saved in the reserve.
    caller
        .wait_for_replies()?
        .expect_no_retry()?
        .expect_result_of(&execution)?;

    let freed_at = Instant::now();
    set_disk_full(&NODES, false)?;
    call_ocr("edge-0", 2)?.into_result()?;
    record_time("free space to a new result", freed_at.elapsed(), 5000);
    let errors = load.check_promises()?.count_errors();
    assert!(
        errors.keys().all(|code| *code == ErrorCode::Busy),
        "{errors:?}"
    );
    wait_until_idle(&cluster)
}
