//! Deploying functions that have `secrets`.

use std::fs;

use anyhow::Result;
use nearfield_testkit::local::harness::wait_for_value;
use tempfile::TempDir;

use crate::support::{
    FUNCTION, Project, TIMEOUT, WORKER_KEYS, assert_answers, assert_fails_with, call_model,
    start_cluster,
};

fn write_program(project: &Project, version: &str, secrets: &str, paths: &str) -> Result<()> {
    project.write_file("read.sh", format!("cat {paths}; true"))?;
    project.write_declaration(&format!(
        "version = '{version}'\nkind = 'program'\ncommand = ['sh', 'read.sh']\nsecrets = [{secrets}]"
    ))
}

#[test]
fn a_version_pins_the_names_of_its_secrets_and_not_their_contents() -> Result<()> {
    let directory = TempDir::new()?;
    let root = directory.path();
    fs::write(root.join("password"), "old")?;
    fs::write(root.join("token"), "token")?;
    let cluster = start_cluster(&[&format!("--set=compute.secrets_directory={root:?}")])?;
    let project = Project::new("")?;
    let paths = format!("$NEARFIELD_SECRETS/* {}/*", root.display());

    write_program(&project, "1", "'password'", &paths)?;
    project.deploy(&cluster)?;
    assert_answers(&cluster, 0..6, "1", "old");

    fs::write(root.join("password"), "new")?;
    let mut index = 100;
    wait_for_value("the password has changed", TIMEOUT, || {
        index += 1;
        Ok((call_model(&cluster, index)? == ("1".into(), "new".into())).then_some(()))
    })?;
    assert_answers(&cluster, 0..6, "1", "old");

    write_program(&project, "1", "'password', 'token'", &paths)?;
    assert_fails_with(project.deploy(&cluster), "another declaration");
    write_program(&project, "2", "'token', 'absent'", &paths)?;
    assert_fails_with(project.deploy(&cluster), "secrets[1]");

    std::os::unix::fs::symlink(root.join("token"), project.get_path("token.txt"))?;
    project.write_declaration(&format!("version = '3'\n{WORKER_KEYS}"))?;
    assert_fails_with(project.deploy(&cluster), "is in compute.secrets_directory");

    // The copies of version 1 are still in the nodes' directories.
    let paths = format!("$HOME/../../scratch/*/* {}/*", root.display());
    write_program(&project, "3", "", &paths)?;
    project.deploy(&cluster)?;
    cluster.run_command(&["function", "activate", FUNCTION, "3"])?;
    assert_answers(&cluster, 0..6, "3", "");
    Ok(())
}

#[test]
fn deploy_names_the_setting_that_secrets_need() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let project = Project::new("")?;
    write_program(&project, "1", "'password'", "/dev/null")?;
    assert_fails_with(project.deploy(&cluster), "needs compute.secrets_directory");
    Ok(())
}
