mod host_changes;
mod known_issues;
mod sites;

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use nearfield_daemon::config::ClusterConfig;
use nearfield_daemon::node::REFUSED_EXIT_CODE;
use nearfield_testkit::local::harness::{
    OCR_FUNCTION, build_ocr_params, compute_params_sha256, wait_until,
};
use nearfield_transport::create_runtime;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use crate::{BINARY, TIMEOUT};

const CONFIG: &str = "--config=nearfield-cluster/cluster.toml";

fn run_command(directory: &Path, arguments: &[&str]) -> Result<String> {
    let output = Command::new(BINARY)
        .args(arguments)
        .current_dir(directory)
        .output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8(output.stderr)?
    );
    Ok(String::from_utf8(output.stdout)?)
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(paths.flat_map(|path| {
        if path.is_dir() {
            list_files(&path)
        } else {
            vec![path]
        }
    }));
    files.sort();
    files
}

struct Service(Child);

impl Service {
    /// Runs the `ExecStart` of `unit` with only the files of its host's bundle.
    fn start(unit: &Path) -> Result<Self> {
        let text = fs::read_to_string(unit)?;
        let arguments = text
            .lines()
            .find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/nearfield "))
            .context("no ExecStart")?;
        let mut command = Command::new(BINARY);
        command
            .args(arguments.replace("/etc/nearfield/", "").split(' '))
            .current_dir(unit.with_file_name("etc"));
        Ok(Self(
            command.process_group(0).stderr(Stdio::null()).spawn()?,
        ))
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = killpg(Pid::from_raw(self.0.id() as i32), Signal::SIGKILL);
        let _ = self.0.wait();
    }
}

#[test]
fn generated_units_run_a_secured_cluster_that_an_operator_can_observe() -> Result<()> {
    let temporary = tempfile::tempdir()?;
    let (directory, run) = (temporary.path(), |arguments: &[&str]| {
        run_command(temporary.path(), arguments)
    });
    // The ports are fixed, so each run uses its own loopback addresses.
    let subnet = format!(
        "127.{}.{}",
        rand::random_range(128..255),
        rand::random::<u8>()
    );
    fs::write(
        directory.join("hosts"),
        format!("{subnet}.1 quay\n{subnet}.2 yard\n{subnet}.3 gate\n"),
    )?;
    run(&["init", "hosts"])?;
    let config_path = directory.join("nearfield-cluster/cluster.toml");
    fs::write(
        &config_path,
        fs::read_to_string(&config_path)?.replace("/var/lib/nearfield", "data"),
    )?;
    run(&["init", "hosts"])?;

    let files = list_files(&directory.join("nearfield-cluster/hosts"));
    let units = files
        .iter()
        .filter(|path| path.extension() == Some("service".as_ref()));
    let _services = units
        .map(|unit| Service::start(unit))
        .collect::<Result<Vec<_>>>()?;
    wait_until("a node answers", TIMEOUT, || {
        run(&["status", CONFIG]).map(|_| true)
    })?;
    let error = run(&["status", CONFIG, "--wait=1ms"]).unwrap_err();
    assert!(error.to_string().contains("not ready and fully"), "{error}");
    wait_until("bootstrap succeeds", TIMEOUT, || {
        run(&["bootstrap", CONFIG]).map(|_| true)
    })?;
    assert!(run(&["status", CONFIG, "--wait=1m"])?.contains("Nodes ready: 15 of 15"));

    let issued = run(&["credentials", "issue", CONFIG, "--prefix=/port", "crane-17"])?;
    fs::write(
        directory.join("token"),
        issued.split_once(',').context("no token")?.1,
    )?;
    let call = |params: &str| {
        run(&[
            "call",
            CONFIG,
            "--token-file=token",
            OCR_FUNCTION,
            "--params",
            params,
        ])
    };
    let params = build_ocr_params(1, 4).to_string();
    assert!(call(&params)?.contains(&compute_params_sha256(&params)?));
    assert!(call("{}").is_err());
    wait_until(
        "the failure is logged under the device's name",
        TIMEOUT,
        || Ok(run(&["failures", CONFIG, "--device=crane-17"])?.contains("function-error")),
    )?;
    assert_alert_metrics_are_exported(&ClusterConfig::load(&config_path)?)
}

fn assert_alert_metrics_are_exported(config: &ClusterConfig) -> Result<()> {
    let (runtime, client) = (create_runtime()?, config.create_admin_client()?);
    let mut exported = String::new();
    for node in &config.nodes {
        let (_, body) = runtime.block_on(client.send_request(
            node,
            hyper::Method::GET,
            "/metrics",
            Vec::new(),
        ))?;
        exported += str::from_utf8(&body)?;
    }
    let words = include_str!("../../../../deploy/alerts.yml")
        .split(|character: char| !character.is_alphanumeric() && character != '_');
    for metric in words.filter(|word| word.starts_with("nearfield_")) {
        assert!(
            exported
                .lines()
                .any(|line| line.split([' ', '{']).next() == Some(metric)),
            "no node exports {metric}"
        );
    }
    Ok(())
}

#[test]
fn init_gives_each_host_only_its_own_keys_and_keeps_them_on_later_runs() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let run_init = |hosts: &str| {
        fs::write(directory.path().join("hosts.csv"), hosts)?;
        run_command(directory.path(), &["init", "hosts.csv"])
    };
    let error = run_init("a,quay\nb,yard,computer\n")
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("hosts.csv:2: roles: \"computer\""),
        "{error}"
    );
    assert!(!directory.path().join("nearfield-cluster").exists());

    let hosts = include_str!("../../../../deploy/hosts.csv");
    run_init(hosts)?;
    let credentials = directory
        .path()
        .join("nearfield-cluster/hosts/10.0.1.20/etc/credentials");
    let expected_files =
        ["authority.pem", "nodes/compute-0.pem", "token.pub"].map(|name| credentials.join(name));
    assert_eq!(list_files(&credentials), expected_files);
    let read_credentials = || {
        expected_files
            .each_ref()
            .map(|path| fs::read(path).unwrap())
    };
    let original_credentials = read_credentials();

    assert!(run_init(&format!("{hosts}new-a,quay,compute"))?.contains("Added compute-6 at new-a:"));
    assert!(run_init(hosts)?.contains("Dropped compute-6"));
    assert!(run_init(&format!("{hosts}new-b,quay,compute"))?.contains("Added compute-7 at new-b:"));
    assert!(
        !directory
            .path()
            .join("nearfield-cluster/hosts/new-a")
            .exists()
    );
    assert_eq!(read_credentials(), original_credentials);

    let config_path = directory.path().join("nearfield-cluster/cluster.toml");
    let config = fs::read_to_string(&config_path)?.replace("\"credentials\"", "\"keys\"");
    fs::write(config_path, config)?;
    let error = run_init(hosts).unwrap_err().to_string();
    assert!(error.contains("cluster.toml:5: credentials:"), "{error}");
    Ok(())
}

#[test]
fn units_leave_a_draining_node_its_dependencies_and_its_drain_timeout() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let output_directory = directory.path().join("nearfield-cluster");
    fs::write(directory.path().join("hosts"), "a quay\nb quay\nc yard")?;
    run_command(directory.path(), &["init", "hosts"])?;
    let config_path = output_directory.join("cluster.toml");
    let config = fs::read_to_string(&config_path)? + "[router]\ndrain_timeout = '10m'\n";
    fs::write(config_path, config)?;
    run_command(directory.path(), &["init", "hosts"])?;
    for (node, expected) in [
        (
            "compute-0",
            "target nearfield-controller-0.service nearfield-zone-router-0.service\n",
        ),
        ("edge-0", "target nearfield-zone-router-0.service\n"),
        ("edge-0", "TimeoutStopSec=660\n"),
        ("compute-0", "\nNotifyAccess=all\n"),
        (
            "compute-0",
            &format!("\nRestartPreventExitStatus={REFUSED_EXIT_CODE}\n"),
        ),
    ] {
        let path = output_directory.join(format!("hosts/a/nearfield-{node}.service"));
        let unit = fs::read_to_string(path)?;
        assert!(unit.contains(expected), "{unit}");
    }
    Ok(())
}

#[test]
fn only_a_host_with_gpus_gets_access_to_devices() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let output_directory = directory.path().join("nearfield-cluster");
    fs::write(directory.path().join("hosts"), "a quay\nb quay\nc yard")?;
    run_command(directory.path(), &["init", "hosts"])?;
    let config_path = output_directory.join("cluster.toml");
    let name_line = "name = \"compute-0\"\n";
    let config = fs::read_to_string(&config_path)?;
    fs::write(
        config_path,
        config.replace(name_line, &format!("{name_line}gpus = [0]\n")),
    )?;
    run_command(directory.path(), &["init", "hosts"])?;
    for (host, node, has_gpus) in [("a", "compute-0", true), ("b", "compute-1", false)] {
        let read_file =
            |name| fs::read_to_string(output_directory.join("hosts").join(host).join(name));
        let unit = read_file(format!("nearfield-{node}.service"))?;
        assert_eq!(unit.contains("nvidia-modprobe"), has_gpus, "{unit}");
        let script = read_file("install.sh".into())?;
        assert_eq!(script.contains("in video render;"), has_gpus, "{script}");
    }
    Ok(())
}

#[test]
fn the_install_script_replaces_only_changed_files() -> Result<()> {
    let (directory, root) = (tempfile::tempdir()?, tempfile::tempdir()?);
    fs::write(
        directory.path().join("hosts"),
        "a a controller zone-router edge compute*2\n",
    )?;
    run_command(directory.path(), &["init", "hosts"])?;
    let bundle = directory.path().join("nearfield-cluster/hosts/a");
    fs::write(bundle.join("nearfield"), "")?;
    let mut script = (fs::read_to_string(bundle.join("install.sh"))?)
        .replace(" -o nearfield", "")
        .replace(" -g nearfield", "");
    for path in ["/etc/", "/usr/local/bin/", "/var/lib/"] {
        script = script.replace(path, &format!("{}{path}", root.path().display()));
    }
    for path in ["etc/systemd/system", "usr/local/bin"] {
        fs::create_dir_all(root.path().join(path))?;
    }
    let stubs = ["id", "sysctl", "systemctl", "sleep"].map(|name| format!("{name}() {{ :; }}\n"));
    fs::write(bundle.join("install.sh"), stubs.concat() + &script)?;
    let path = root.path().join("etc/nearfield/cluster.toml");
    // The open file keeps its inode number from being reused.
    let install = || -> Result<(fs::File, u64)> {
        let status = std::process::Command::new("sh")
            .arg(bundle.join("install.sh"))
            .status()?;
        assert!(status.success());
        Ok((
            fs::File::open(&path)?,
            std::os::unix::fs::MetadataExt::ino(&path.metadata()?),
        ))
    };
    let (_file, inode) = install()?;
    assert_eq!(install()?.1, inode);
    fs::write(bundle.join("etc/cluster.toml"), "changed")?;
    install()?;
    assert_eq!(fs::read_to_string(&path)?, "changed");
    Ok(())
}

#[test]
fn a_controller_that_moves_to_another_host_gets_a_new_certificate() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let issue_certificates =
        |hosts: &str| -> Result<_> {
            fs::write(directory.path().join("hosts"), hosts)?;
            run_command(directory.path(), &["init", "hosts"])?;
            let nodes = directory.path().join("nearfield-cluster/credentials/nodes");
            Ok(["controller-0.pem", "controller-2.pem"]
                .map(|name| fs::read(nodes.join(name)).unwrap()))
        };
    let before = issue_certificates("fd00::1 quay\nb yard\nc gate")?;
    let after = issue_certificates("fd00::1 quay\nb yard\nd gate")?;
    assert_eq!(before[0], after[0]);
    assert_ne!(before[1], after[1]);
    Ok(())
}

#[test]
fn init_succeeds_when_its_output_is_a_closed_pipe() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::write(
        directory.path().join("hosts.txt"),
        "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n",
    )?;
    let (reader, writer) = std::io::pipe()?;
    drop(reader);
    let mut command = Command::new(BINARY);
    command
        .args(["init", "hosts.txt"])
        .current_dir(directory.path());
    assert!(command.stdout(writer).status()?.success());
    Ok(())
}
