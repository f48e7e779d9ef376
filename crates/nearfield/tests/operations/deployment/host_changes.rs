//! Later runs of `init`, and how running nodes follow them.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use nearfield_daemon::config::ClusterConfig;
use nearfield_testkit::local::harness::{OCR_FUNCTION, build_ocr_params, wait_until};
use nearfield_wire::Role;

use super::{CONFIG, Service, list_files, run_command};
use crate::TIMEOUT;

const CLUSTER_FILE: &str = "nearfield-cluster/cluster.toml";
const THREE_ZONES: &str = "@1 quay\n@2 yard\n@3 gate\n";

struct Deployment {
    services: BTreeMap<String, Service>,
    directory: tempfile::TempDir,
    subnet: String,
}

impl Deployment {
    fn create(hosts: &str) -> Result<Self> {
        let deployment = Self {
            services: BTreeMap::new(),
            directory: tempfile::tempdir()?,
            subnet: format!(
                "127.{}.{}.",
                rand::random_range(128..255),
                rand::random::<u8>()
            ),
        };
        deployment.run_init(hosts)?;
        let text = deployment
            .read_cluster_file()?
            .replace("/var/lib/nearfield", "data");
        fs::write(deployment.get_path(CLUSTER_FILE), text)?;
        deployment.run_init(hosts)?;
        Ok(deployment)
    }

    fn start(hosts: &str) -> Result<Self> {
        let mut deployment = Self::create(hosts)?;
        (1..=hosts.lines().count()).try_for_each(|host| deployment.install_host(host))?;
        deployment.wait_for_success(&["bootstrap", CONFIG])?;
        deployment.wait_until_ready()?;
        Ok(deployment)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn read_cluster_file(&self) -> Result<String> {
        Ok(fs::read_to_string(self.get_path(CLUSTER_FILE))?)
    }

    fn run_command(&self, arguments: &[&str]) -> Result<String> {
        run_command(self.directory.path(), arguments)
    }

    /// In `hosts`, `@` stands for the loopback subnet.
    fn run_init(&self, hosts: &str) -> Result<String> {
        fs::write(self.get_path("hosts"), hosts.replace('@', &self.subnet))?;
        self.run_command(&["init", "hosts"])
    }

    /// Like `install.sh`, copies the host's bundle and starts the nodes that are not running.
    fn install_host(&mut self, host: usize) -> Result<()> {
        let bundle = self.get_path(&format!("nearfield-cluster/hosts/{}{host}", self.subnet));
        // The files of etc/ sort before the units.
        for source in list_files(&bundle) {
            let path = self
                .get_path(&host.to_string())
                .join(source.strip_prefix(&bundle)?);
            fs::create_dir_all(path.parent().unwrap())?;
            fs::copy(source, &path)?;
            if let Some(name) = path
                .file_stem()
                .unwrap()
                .to_string_lossy()
                .strip_prefix("nearfield-")
                && !self.services.contains_key(name)
            {
                self.services.insert(name.into(), Service::start(&path)?);
            }
        }
        Ok(())
    }

    fn wait_for_success(&self, arguments: &[&str]) -> Result<()> {
        wait_until(arguments[0], TIMEOUT, || {
            self.run_command(arguments).map(|_| true)
        })
    }

    fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_success(&["status", CONFIG, "--wait=1m"])
    }

    fn wait_for_status(&self, expected: &str) -> Result<()> {
        wait_until(expected, TIMEOUT, || {
            Ok(self.run_command(&["status", CONFIG])?.contains(expected))
        })
    }
}

fn assert_init_is_refused(deployment: &Deployment, hosts: &str, expected: &str) -> Result<()> {
    let original = deployment.read_cluster_file()?;
    let error = deployment.run_init(hosts).unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
    assert_eq!(deployment.read_cluster_file()?, original);
    Ok(())
}

#[test]
fn running_nodes_use_a_replaced_zone_router() -> Result<()> {
    let mut deployment =
        Deployment::start("@1 quay edge compute*3 controller*3\n@2 quay zone-router")?;
    deployment.services.remove("zone-router-0");
    deployment.wait_for_status("unreachable")?;
    deployment.run_init("@1 quay edge compute*3 controller*3\n@3 quay zone-router")?;
    deployment.install_host(3)?;
    deployment.wait_for_status("lacks zone-router-1")?;
    deployment.install_host(1)?;
    deployment.wait_until_ready()?;
    let params = build_ocr_params(1, 4).to_string();
    deployment.wait_for_success(&["call", CONFIG, OCR_FUNCTION, "--params", &params])
}

#[test]
fn adding_a_zone_router_keeps_the_default_ones() -> Result<()> {
    let deployment = Deployment::create(THREE_ZONES)?;
    let hosts = format!("{THREE_ZONES}@4 quay zone-router");
    for _ in 0..2 {
        let output = deployment.run_init(&hosts)?;
        assert!(
            output.contains("quay: 1 controller, 3 zone-router"),
            "{output}"
        );
    }
    let output =
        deployment.run_init(&hosts.replace("@1 quay", "@1 quay edge compute zone-router*0"))?;
    assert!(
        output.contains("quay: 1 controller, 1 zone-router"),
        "{output}"
    );
    Ok(())
}

#[test]
fn init_refuses_a_misspelled_zone_and_a_file_of_only_new_hosts() -> Result<()> {
    let deployment = Deployment::create(THREE_ZONES)?;
    assert_init_is_refused(&deployment, "@4 quay", "lists none")?;
    assert_init_is_refused(
        &deployment,
        &THREE_ZONES.replace("yard", "yrad"),
        "not in zone \"yrad\"",
    )
}

#[test]
fn init_moves_no_majority_of_controllers_to_one_host_unless_listed() -> Result<()> {
    let deployment = Deployment::create(THREE_ZONES)?;
    assert_init_is_refused(&deployment, "@2 yard\n@3 gate", "most controllers")?;
    deployment.run_init("@2 yard edge compute controller*2\n@3 gate edge compute controller")?;
    Ok(())
}

#[test]
fn init_refuses_ambiguous_csv() -> Result<()> {
    let deployment = Deployment::create("@1 quay")?;
    for (hosts, expected) in [
        (
            "rack,host,zone,roles\n#1,@2,quay,\n2,@1,quay,",
            ":2: this may be a row",
        ),
        (
            "host,zone,roles,notes\n@1,quay,,\"new\n@2,quay,,",
            ":2: a quoted field",
        ),
        (
            "host,zone,role,role\n@1,quay,edge,compute",
            ":1: the header has more than one",
        ),
    ] {
        assert_init_is_refused(&deployment, hosts, expected)?;
    }
    Ok(())
}

#[test]
fn init_writes_nothing_if_the_installed_functions_need_a_dropped_node() -> Result<()> {
    let deployment = Deployment::create(&format!("{THREE_ZONES}@4 quay"))?;
    let declaration = "[[function]]\nname = '/echo'\nversion = '1'\nkind = 'program'\ncommand = ['cat']\nnodes = ['compute-3']";
    fs::write(deployment.get_path("functions.toml"), declaration)?;
    deployment.run_command(&["init", "hosts", "--functions=functions.toml"])?;
    assert_init_is_refused(&deployment, THREE_ZONES, "compute-3")
}

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);

fn deploy_script(deployment: &Deployment, keys: &str, script: &str) {
    fs::create_dir_all(deployment.get_path("code")).unwrap();
    fs::write(deployment.get_path("code/run.sh"), script).unwrap();
    let declaration = format!("[[function]]\nkind = 'program'\ncommand = ['sh', 'run.sh']\n{keys}");
    fs::write(deployment.get_path("code/functions.toml"), declaration).unwrap();
    deployment
        .wait_for_success(&["function", "deploy", CONFIG, "code/functions.toml"])
        .unwrap();
}

fn succeeds_after_recovery(deployment: &Deployment, arguments: &[&str]) -> bool {
    wait_until(arguments[0], RECOVERY_TIMEOUT, || {
        deployment.run_command(arguments).map(|_| true)
    })
    .is_ok()
}

#[test]
fn a_running_zone_router_follows_a_restore() {
    let hosts = "@1 quay edge compute*3 controller*3\n@2 quay zone-router";
    let mut deployment = Deployment::start(hosts).unwrap();
    let restart_host = |deployment: &mut Deployment, script: &str| {
        deployment
            .services
            .retain(|name, _| name == "zone-router-0");
        wait_until(script, TIMEOUT, || {
            Ok(Command::new("sh")
                .args(["-c", script])
                .current_dir(&deployment.directory)
                .status()?
                .success())
        })
        .unwrap();
        deployment.install_host(1).unwrap();
    };
    deploy_script(&deployment, "name = '/echo'\nversion = '1'", "cat");
    deployment
        .wait_for_success(&["backup", CONFIG, "backup"])
        .unwrap();
    restart_host(&mut deployment, "cp -aT 1/etc/data snapshot");
    deployment.wait_until_ready().unwrap();
    deploy_script(&deployment, "name = '/echo'\nversion = '2'", "cat");
    // The restored map must stay behind the epoch that the zone router has seen.
    for version in ["1", "2"].repeat(40) {
        deployment
            .wait_for_success(&["function", "activate", CONFIG, "/echo", version])
            .unwrap();
    }
    restart_host(
        &mut deployment,
        "mv 1/etc/data lost && mv snapshot 1/etc/data",
    );
    deployment
        .wait_for_success(&["restore", CONFIG, "backup"])
        .unwrap();
    let call = ["call", CONFIG, "/echo", "--params={}", "--deadline=5s"];
    deployment.wait_until_ready().unwrap();
    assert!(
        succeeds_after_recovery(&deployment, &call),
        "the restored version is unreachable"
    );
}

#[test]
fn functions_call_through_a_replaced_edge_router() {
    let hosts = "@1 quay compute*3 controller*3 zone-router\n@2 quay edge";
    let mut deployment = Deployment::start(hosts).unwrap();
    deploy_script(&deployment, "name = '/child'\nversion = '1'", "cat");
    let script = r#"curl -sSf --cacert "$NEARFIELD_CA_FILE" -H "Authorization: Bearer $NEARFIELD_TOKEN" \
            -d @- "https://$NEARFIELD_HTTP_EDGES/v1/call/child""#;
    deploy_script(
        &deployment,
        "name = '/parent'\nversion = '1'\ncalls = ['/child']",
        script,
    );
    deployment
        .wait_for_success(&["call", CONFIG, "/parent", "--params={}"])
        .unwrap();
    deployment.services.remove("edge-0");
    deployment.run_init(&hosts.replace("@2", "@3")).unwrap();
    for host in [1, 3] {
        deployment.install_host(host).unwrap();
    }
    deployment.wait_until_ready().unwrap();
    let call = [
        "call",
        CONFIG,
        "/parent",
        r#"--params={"a":1}"#,
        "--deadline=5s",
    ];
    assert!(
        succeeds_after_recovery(&deployment, &call),
        "the parent cannot reach its callee"
    );
}

#[test]
fn a_host_that_one_run_omits_or_mistypes_keeps_its_nodes() -> Result<()> {
    let hosts = "@1 quay\n@2 yard\n@3 gate\n@4 quay\n";
    for wrong_hosts in [THREE_ZONES, &hosts.replace("@1", "@11")] {
        let deployment = Deployment::create(hosts)?;
        let path = deployment.get_path(CLUSTER_FILE);
        let text = (deployment.read_cluster_file()?).replace(
            "role = \"compute\"",
            "role = \"compute\"\nlabels = [\"gpu\"]",
        );
        fs::write(&path, text)?;
        let expected = ClusterConfig::load(&path)?;
        for hosts in [wrong_hosts, wrong_hosts, hosts, hosts] {
            deployment.run_init(hosts)?;
        }
        let config = ClusterConfig::load(&path)?;
        for node in &expected.nodes {
            assert_eq!(config.find_node(&node.name), Some(node));
        }
        let routers = config.list_nodes(Role::ZoneRouter);
        assert!(routers.map(|node| &node.name).is_sorted());
        let [count, expected_count] =
            [&config, &expected].map(|config| config.list_nodes(Role::Compute).count());
        assert_eq!(count, expected_count);
    }
    Ok(())
}

#[test]
fn a_single_controller_stays_the_leader_while_idle() -> Result<()> {
    let deployment = Deployment::start("@1 quay edge compute*3 controller zone-router")?;
    // This exceeds the age at which the acknowledgement of the last write stops counting.
    std::thread::sleep(Duration::from_secs(5));
    deployment.wait_until_ready()
}
