//! `backup` fails and keeps the previous file unless the new one would be complete.

use std::fs;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Restart};
use nearfield_testkit::local::harness::LocalCluster;

use crate::backup::create_backup;
use crate::support::*;

const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

fn assert_backup_fails(cluster: &LocalCluster, path: &str, expected: &str) -> Result<()> {
    let content = fs::read(path)?;
    assert_fails_with(cluster.run_command(&["backup", path]), expected);
    assert!(fs::read(path)? == content, "the backup has changed");
    Ok(())
}

#[test]
fn backup_waits_for_the_recovery_of_a_stale_map() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    let backup = create_backup(&project, &cluster)?;
    cluster.copy_disks_to(&project.get_path("disks"))?;
    project.deploy_model(&cluster, "1", "one")?;
    let config = cluster.load_config()?;
    for name in CONTROLLERS {
        cluster.apply_fault(Kill, name)?;
        let path = config.get_node_directory(name).join("raft-state");
        fs::copy(
            project.get_path("disks").join(name).join("raft-state"),
            path,
        )?;
    }
    for name in CONTROLLERS {
        cluster.apply_fault(Restart, name)?;
    }
    assert_backup_fails(&cluster, &backup, "bootstrap --recover")?;
    assert_fails_with(
        cluster.run_command(&["restore", &backup]),
        "bootstrap --recover",
    );
    cluster.run_command(&["bootstrap", "--recover"])?;
    assert!(
        cluster
            .run_command(&["backup", &backup])?
            .contains("1 package(s)")
    );
    Ok(())
}

#[test]
fn backup_of_older_disks_waits_for_restore() -> Result<()> {
    let (project, mut cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    cluster.copy_disks_to(&project.get_path("disks"))?;
    project.deploy_model(&cluster, "1", "one")?;
    let backup = create_backup(&project, &cluster)?;
    cluster.roll_back_disks(&project.get_path("disks"))?;
    assert_backup_fails(&cluster, &backup, "run `nearfield restore` first")?;
    cluster.run_command(&["restore", &backup])?;
    create_backup(&project, &cluster).map(drop)
}

#[test]
fn backup_needs_the_cancelled_jobs_of_two_replicas() -> Result<()> {
    let (project, cluster) = (Project::new(WORKER_KEYS)?, start_cluster(&[])?);
    cluster.apply_fault(Kill, NODES[0])?;
    let backup = create_backup(&project, &cluster)?;
    cluster.apply_fault(Kill, NODES[1])?;
    assert_backup_fails(&cluster, &backup, "cannot list the cancelled jobs")
}
