//! A directory of functions whose answer shows which code made it.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_testkit::local::harness::{LocalCluster, wait_for_value};
use serde_json::Value;
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const FUNCTION: &str = "/test/model";
pub const NODES: [&str; 3] = ["compute-0", "compute-1", "compute-2"];

/// Answers every request with the first line of `model.txt`, which it reads each time.
const WORKER_SCRIPT: &str = r#"
    echo '{"type":"ready","protocol":1}' >&0
    while read -r request; do
        id=$((id + 1))
        case $request in *slow*) sleep 2;; esac
        read -r answer < model.txt
        printf '{"type":"result","id":%d,"length":%d}\n%s' $id ${#answer} "$answer" >&0
    done
"#;
pub const WORKER_KEYS: &str = "kind = 'worker'\ncommand = ['sh', 'worker.sh']\nfiles = ['*.txt']\n";

pub struct Project(TempDir);

impl Project {
    /// Declares [`FUNCTION`] with `keys`, beside the worker and a model that answers `old`.
    pub fn new(keys: &str) -> Result<Self> {
        let project = Self(TempDir::new()?);
        project.write_file("worker.sh", WORKER_SCRIPT)?;
        project.write_file("model.txt", "old\n")?;
        project.write_declaration(keys)?;
        Ok(project)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) -> Result<()> {
        Ok(fs::write(self.get_path(name), content)?)
    }

    pub fn write_declaration(&self, keys: &str) -> Result<()> {
        self.write_file(
            "functions.toml",
            format!("[[function]]\nname = '{FUNCTION}'\n{keys}"),
        )
    }

    /// Starts a cluster whose nodes have this directory installed.
    pub fn start_cluster(&self) -> Result<LocalCluster> {
        start_cluster(&[
            "--functions",
            &self.get_path("functions.toml").to_string_lossy(),
        ])
    }

    /// Deploys the worker as `version`, with a model that answers `answer`.
    pub fn deploy_model(
        &self,
        cluster: &LocalCluster,
        version: &str,
        answer: &str,
    ) -> Result<String> {
        self.write_file("model.txt", format!("{answer}\n"))?;
        self.write_declaration(&format!("version = '{version}'\n{WORKER_KEYS}"))?;
        self.deploy(cluster)
    }

    pub fn deploy(&self, cluster: &LocalCluster) -> Result<String> {
        cluster.run_command(&[
            "function",
            "deploy",
            &self.get_path("functions.toml").to_string_lossy(),
        ])
    }
}

/// Node `i` and edge router `i` share a zone.
pub fn start_cluster(arguments: &[&str]) -> Result<LocalCluster> {
    let arguments = [&["--compute-nodes", "3", "--zone-routers", "1"], arguments].concat();
    LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &arguments)
}

/// Returns the version and the content of the result for `{"n": index}`.
pub fn call_model(cluster: &LocalCluster, index: usize) -> Result<(String, String)> {
    let reply = cluster.call(
        &format!("edge-{}", index % 3),
        FUNCTION,
        &format!("{{\"n\": {index}}}"),
    )?;
    ensure!(reply.status == 200, "{}", reply.get_text());
    Ok((
        reply
            .get_header("Nearfield-Version")
            .unwrap_or_default()
            .into(),
        reply.get_text(),
    ))
}

#[track_caller]
pub fn assert_answers(
    cluster: &LocalCluster,
    indexes: std::ops::Range<usize>,
    version: &str,
    answer: &str,
) {
    for index in indexes {
        assert_eq!(
            call_model(cluster, index).unwrap(),
            (version.into(), answer.into())
        );
    }
}

#[track_caller]
pub fn assert_fails_with(result: Result<String>, expected: &str) {
    let error = result.expect_err("the command succeeded").to_string();
    assert!(error.contains(expected), "{error}");
}

/// Returns the rows of `function list` for [`FUNCTION`].
pub fn list_versions(cluster: &LocalCluster) -> Result<Vec<Value>> {
    let rows: Vec<Value> =
        serde_json::from_str(&cluster.run_command(&["function", "list", "--json"])?)?;
    Ok(rows
        .into_iter()
        .filter(|row| row["function"] == FUNCTION)
        .collect())
}

pub fn wait_for_status_text(cluster: &LocalCluster, expected: &str) -> Result<String> {
    wait_for_value(&format!("status shows {expected:?}"), TIMEOUT, || {
        Ok(Some(cluster.run_command(&["status"])?).filter(|text| text.contains(expected)))
    })
}

pub fn wait_for_answer(cluster: &LocalCluster, index: usize) -> Result<String> {
    wait_for_value("a call succeeds", TIMEOUT, || {
        Ok(Some(call_model(cluster, index)?.1))
    })
}
