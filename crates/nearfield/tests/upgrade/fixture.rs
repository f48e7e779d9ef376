//! Unpacks a recorded data directory, and compares a cluster's replies with the recorded ones.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_admin::control::ControllerClient;
use nearfield_membership::ClusterMap;
use nearfield_membership::migration::released;
use nearfield_testkit::local::harness::{LocalCluster, wait_for_value};
use nearfield_transport::create_runtime;
use nearfield_wire::compute_sha256;
use serde::Deserialize;
use serde_json::{Value, json};

pub const TIMEOUT: Duration = Duration::from_secs(120);
const TRANSIENT_EXIT_CODE: i32 = 75;

/// The content of `expected.json`. A list is empty if the release lacked the feature.
#[derive(Deserialize)]
pub struct Expected {
    pub replies: Vec<Reply>,
    /// The results of version 3 of `/package`, which is retired.
    pub retired: Vec<Reply>,
    pub jobs: Vec<Job>,
    /// The arguments of lookups whose results have a retention of a few seconds.
    pub expiring: Vec<Vec<String>>,
    pub references: Vec<Reference>,
    map: Value,
}

#[derive(Debug, Deserialize)]
pub struct Reply {
    pub arguments: Vec<String>,
    sha256: Option<String>,
    pub error: Option<String>,
}

/// A job that was pending at the stop.
#[derive(Deserialize)]
pub struct Job {
    /// Those of its lookup.
    pub arguments: Vec<String>,
    pub blob_sha256: String,
}

#[derive(Deserialize)]
pub struct Reference {
    pub reference: String,
    pub sha256: String,
}

pub struct Fixture {
    pub cluster: LocalCluster,
    pub expected: Expected,
}

impl Fixture {
    /// Returns the cluster `name` of `release`, not yet started, after the documented upgrade steps.
    pub fn unpack(release: &str, name: &str) -> Result<Self> {
        let cluster = LocalCluster::prepare(env!("CARGO_BIN_EXE_nearfield"))?;
        let directory = cluster.get_directory();
        let archive = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join(format!("tests/upgrade/fixtures/{release}.tar.xz"));
        let mut tar = Command::new("tar");
        tar.arg("-xJf").arg(&archive).arg("-C").arg(directory);
        let status = tar.args(["--strip-components=1", name]).status()?;
        ensure!(status.success(), "cannot unpack {}", archive.display());

        let path = directory.join("cluster.toml");
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        config["functions_file"] = "functions/functions.toml".into();
        if let Some(compute) = config["compute"].as_table_mut() {
            compute.remove("sync_grants_first");
        }
        fs::write(path, config.to_string())?;
        adopt_host_locks(directory)?;
        let expected = serde_json::from_slice(&fs::read(directory.join("expected.json"))?)?;
        Ok(Self { cluster, expected })
    }

    /// Returns the map that the earlier release served just before its stop.
    pub fn get_recorded_map(&self) -> Result<ClusterMap> {
        Ok(released::ClusterMap::deserialize(&self.expected.map)?.into())
    }

    pub fn read_map(&self) -> Result<ClusterMap> {
        let client = ControllerClient::new(self.cluster.load_config()?)?;
        create_runtime()?.block_on(client.read_map())
    }

    pub fn wait_until_healthy(&self) -> Result<()> {
        (self.cluster.run_command(&["status", "--wait", "2m"])).map(drop)
    }

    /// Runs a command in the cluster's directory, and repeats it after a transient failure.
    pub fn run_command(&self, arguments: &[impl AsRef<str>]) -> Result<Output> {
        let arguments = Vec::from_iter(arguments.iter().map(AsRef::as_ref));
        let mut command = self.cluster.build_command(&arguments);
        command.current_dir(self.cluster.get_directory());
        wait_for_value(&arguments.join(" "), TIMEOUT, || {
            let output = command.output()?;
            Ok((output.status.code() != Some(TRANSIENT_EXIT_CODE)).then_some(output))
        })
    }

    /// Returns the standard output of a command that must succeed.
    pub fn read_output(&self, arguments: &[impl AsRef<str>]) -> Result<String> {
        let output = self.run_command(arguments)?;
        ensure!(output.status.success(), "{output:?}");
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Each run has a random token, so a request that runs again has another reply.
    pub fn check_replies<'a>(&self, replies: impl IntoIterator<Item = &'a Reply>) -> Result<()> {
        for reply in replies {
            let output = self.run_command(&reply.arguments)?;
            let text = [&output.stderr[..], &output.stdout].concat();
            let text = String::from_utf8_lossy(&text);
            let is_expected = match &reply.error {
                Some(error) => !output.status.success() && text.contains(error),
                None => reply.sha256 == Some(hex::encode(compute_sha256(&output.stdout))),
            };
            ensure!(is_expected, "expected {reply:?}, got {text:.300}");
        }
        Ok(())
    }
}

/// Makes the nodes' previous processes those of an earlier boot of this machine. Otherwise nothing
/// would prove them dead.
fn adopt_host_locks(directory: &Path) -> Result<()> {
    let machine = fs::read_to_string("/proc/sys/kernel/hostname")?
        + &fs::read_to_string("/etc/machine-id").unwrap_or_default();
    for entry in fs::read_dir(directory.join("nodes"))? {
        let path = entry?.path().join("host-lock.json");
        if path.exists() {
            let mut record: Value = serde_json::from_slice(&fs::read(&path)?)?;
            record["host"]["machine"] = json!(machine);
            fs::write(path, record.to_string())?;
        }
    }
    Ok(())
}
