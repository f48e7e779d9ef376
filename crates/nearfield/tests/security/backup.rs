//! `backup` and `restore` of credentials and revocations.

use std::fs;

use anyhow::Result;
use nearfield_transport::security::RevokedNodes;
use tempfile::TempDir;

use crate::support::*;

fn issue_tokens(cluster: &SecureCluster) -> Result<Vec<String>> {
    (0..3)
        .map(|index| cluster.issue_token(&format!("crane-{index}"), "--prefix=/test"))
        .collect()
}

fn list_statuses(cluster: &SecureCluster, tokens: &[String]) -> Result<Vec<u16>> {
    (tokens.iter())
        .map(|token| Ok(cluster.send_request(EDGE, CALL, token)?.status))
        .collect()
}

#[test]
fn older_disks_get_the_revocations_of_the_backup_and_of_the_log() -> Result<()> {
    let (mut cluster, directory) = (SecureCluster::start(&[])?, TempDir::new()?);
    let (backup, disks) = (
        directory.path().join("backup"),
        directory.path().join("disks"),
    );
    let mut tokens = issue_tokens(&cluster)?;
    let local = &mut cluster.local;
    local.copy_disks_to(&disks)?;
    local.run_command(&["credentials", "revoke", "crane-0"])?;
    local.run_command(&["backup", &backup.to_string_lossy()])?;
    local.run_command(&["credentials", "revoke", "crane-1"])?;
    local.roll_back_disks(&disks)?;
    assert_eq!(list_statuses(&cluster, &tokens)?, [200; 3]);

    // The operator's machine is lost as well, except for a copy of the log.
    let credentials = cluster.local.get_directory().join("credentials");
    let log = fs::read(credentials.join("restore-log-v1.txt"))?;
    fs::remove_dir_all(&credentials)?;
    fs::create_dir(&credentials)?;
    fs::write(credentials.join("restore-log-v1.txt"), log)?;
    let output = (cluster.local).run_command(&["restore", &backup.to_string_lossy()])?;
    assert!(
        output.contains("last known revocation, of crane-1, is from 2"),
        "{output}"
    );
    tokens.push(cluster.issue_token("crane-1", "--prefix=/test")?);
    assert_eq!(list_statuses(&cluster, &tokens)?, [401, 401, 200, 200]);
    Ok(())
}

#[test]
fn restore_replaces_an_admin_certificate_that_the_log_revokes() -> Result<()> {
    let (cluster, directory) = (SecureCluster::start(&[])?, TempDir::new()?);
    let (local, backup) = (&cluster.local, directory.path().join("backup"));
    let credentials = local.get_directory().join("credentials");
    local.run_command(&["backup", &backup.to_string_lossy()])?;
    let revoked_certificate = cluster.credentials.read_admin_certificate()?;
    let issue = ["credentials", "issue", "alice", "--admin", "--certificate"];
    fs::write(credentials.join("admin.pem"), local.run_command(&issue)?)?;
    local.run_command(&["credentials", "revoke", "nearfield-admin"])?;
    let log = fs::read(credentials.join("restore-log-v1.txt"))?;
    fs::remove_dir_all(&credentials)?;
    fs::create_dir(&credentials)?;
    fs::write(credentials.join("restore-log-v1.txt"), log)?;
    local.run_command(&["restore", &backup.to_string_lossy()])?;
    local.run_command(&["status", "--wait", "1m"])?;

    fs::write(credentials.join("admin.pem"), revoked_certificate)?;
    assert!(local.run_command(&["status"]).is_err());
    Ok(())
}

#[test]
fn a_new_cluster_starts_with_the_restored_keys_and_revocations() -> Result<()> {
    let (mut cluster, directory) = (SecureCluster::start(&[])?, TempDir::new()?);
    let backup = directory.path().join("backup");
    let tokens = issue_tokens(&cluster)?;
    let credentials = cluster.local.get_directory().join("credentials");
    (cluster.local).run_command(&["credentials", "revoke", "crane-0"])?;
    // Only the nodes know a revocation that was made from another copy of the credentials.
    fs::remove_file(credentials.join("restore-log-v1.txt"))?;
    fs::remove_file(credentials.join("revoked-names.txt"))?;
    (cluster.local).run_command(&["credentials", "revoke-node", EDGE])?;
    let revoked_certificate = cluster.credentials.load_certificate(EDGE)?;
    (cluster.local).run_command(&["backup", &backup.to_string_lossy()])?;
    let device_tls = cluster.device_tls.clone();
    drop(cluster);

    cluster = SecureCluster::start(&[])?;
    (cluster.local).run_command(&["restore", &backup.to_string_lossy()])?;
    cluster.local.stop()?;
    cluster.local.resume(&[])?;
    cluster.device_tls = device_tls;
    assert_eq!(list_statuses(&cluster, &tokens)?, [401, 200, 200]);
    let revoked_nodes = RevokedNodes::from_authority_pem(&cluster.credentials.read_authority()?)?;
    assert!(
        revoked_nodes
            .check_certificate(&revoked_certificate)
            .is_err()
    );
    Ok(())
}

#[test]
fn a_running_cluster_gets_its_keys_back_after_others_were_created() -> Result<()> {
    let (cluster, directory) = (SecureCluster::start(&[])?, TempDir::new()?);
    let (local, backup) = (&cluster.local, directory.path().join("backup"));
    local.run_command(&["backup", &backup.to_string_lossy()])?;
    fs::remove_dir_all(local.get_directory().join("credentials"))?;
    (cluster.credentials).create(&local.load_config()?.nodes, false)?;
    local.run_command(&["restore", &backup.to_string_lossy()])?;
    local.run_command(&["status", "--wait", "1m"])?;
    assert_eq!(list_statuses(&cluster, &issue_tokens(&cluster)?)?, [200; 3]);
    Ok(())
}

#[test]
fn credentials_with_their_own_revocations_are_not_replaced() -> Result<()> {
    let directory = TempDir::new()?;
    let backup = directory.path().join("backup");
    (SecureCluster::start(&[])?.local).run_command(&["backup", &backup.to_string_lossy()])?;
    let cluster = SecureCluster::start(&[])?;
    (cluster.local).run_command(&["credentials", "revoke", "--force", "crane-0"])?;
    let files = cluster.credentials.read_files()?;
    let result = (cluster.local).run_command(&["restore", &backup.to_string_lossy()]);
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("its own revocations")
    );
    assert_eq!(cluster.credentials.read_files()?, files);
    Ok(())
}

#[test]
fn revoke_reports_a_misspelled_name_in_a_restored_directory() -> Result<()> {
    let (cluster, directory) = (SecureCluster::start(&[])?, TempDir::new()?);
    let (local, backup) = (&cluster.local, directory.path().join("backup"));
    let mut tokens = issue_tokens(&cluster)?;
    local.run_command(&["backup", &backup.to_string_lossy()])?;
    tokens.push(cluster.issue_token("crane-3", "--prefix=/test")?);
    fs::remove_dir_all(local.get_directory().join("credentials"))?;
    local.run_command(&["restore", &backup.to_string_lossy()])?;
    local.run_command(&["credentials", "revoke", "crane-0"])?;
    for name in ["crane1", "crane-3"] {
        let result = local.run_command(&["credentials", "revoke", name]);
        let error = result.unwrap_err().to_string();
        assert!(error.contains("may be misspelled"), "{error}");
    }
    assert_eq!(list_statuses(&cluster, &tokens)?, [401, 200, 200, 401]);
    Ok(())
}

#[test]
fn restore_replaces_an_admin_certificate_that_only_the_nodes_know_as_revoked() -> Result<()> {
    let (cluster, directory) = (SecureCluster::start(&[])?, TempDir::new()?);
    let (local, backup) = (&cluster.local, directory.path().join("backup"));
    let credentials = local.get_directory().join("credentials");
    local.run_command(&["backup", &backup.to_string_lossy()])?;
    let issue = ["credentials", "issue", "alice", "--admin", "--certificate"];
    fs::write(credentials.join("admin.pem"), local.run_command(&issue)?)?;
    local.run_command(&["credentials", "revoke", "nearfield-admin"])?;
    fs::remove_dir_all(&credentials)?;
    local.run_command(&["restore", &backup.to_string_lossy()])?;
    local.run_command(&["status", "--wait", "1m"]).map(drop)
}

#[test]
fn restore_keeps_the_keys_that_have_replaced_those_of_the_backup() -> Result<()> {
    let (mut cluster, directory) = (SecureCluster::start(&[])?, TempDir::new()?);
    let backup = directory.path().join("backup");
    issue_tokens(&cluster)?;
    (cluster.local).run_command(&["credentials", "revoke", "crane-0"])?;
    (cluster.local).run_command(&["backup", &backup.to_string_lossy()])?;
    cluster.local.stop()?;
    fs::remove_dir_all(cluster.local.get_directory().join("credentials"))?;
    cluster.local.resume(&[])?;
    let authority = cluster.credentials.read_authority()?;
    (cluster.local).run_command(&["restore", &backup.to_string_lossy()])?;
    assert_eq!(cluster.credentials.read_authority()?, authority);

    issue_tokens(&cluster)?;
    cluster.local.stop()?;
    let result = (cluster.local).run_command(&["restore", &backup.to_string_lossy()]);
    assert!(result.unwrap_err().to_string().contains("keeps its keys"));
    assert_eq!(cluster.credentials.read_authority()?, authority);
    Ok(())
}

#[test]
fn restore_replaces_the_unused_keys_of_a_stopped_cluster() -> Result<()> {
    let (original, directory) = (SecureCluster::start(&[])?, TempDir::new()?);
    let backup = directory.path().join("backup");
    (original.local).run_command(&["backup", &backup.to_string_lossy()])?;
    let authority = original.credentials.read_authority()?;
    drop(original);
    let mut cluster = SecureCluster::start(&[])?;
    cluster.local.stop()?;
    (cluster.local).run_command(&["restore", &backup.to_string_lossy()])?;
    assert_eq!(cluster.credentials.read_authority()?, authority);
    Ok(())
}
