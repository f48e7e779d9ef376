//! A cluster with deployed shell scripts, which share a directory with the test.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_testkit::local::harness::{HttpReply, LocalCluster, send_post, wait_until};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const BINARY: &str = env!("CARGO_BIN_EXE_nearfield");

/// Each function takes a callee's name and parameters, prints the result, and fails without one.
/// None of them sends anything that identifies its run.
const LIBRARY: &str = r#"
    call_ndn() { "$BINARY" call "$1" --params "$2" --edge "${NEARFIELD_EDGES%%,*}" < /dev/null; }
    post() {
        curl --silent --noproxy '*' --data "$2" "http://${NEARFIELD_HTTP_EDGES%%,*}/v1/call$1" --header "$3"
    }
    call_http() {
        reply=$(post "$1" "$2" 'Accept: */*')
        case $reply in '{"error"'*) echo "$reply" >&2; return 1;; esac
        printf %s "$reply"
    }
    call_events() {
        reply=$(post "$1" "$2" 'Accept: text/event-stream')
        case $reply in *'event: result'*) ;; *) echo "$reply" >&2; return 1;; esac
        printf %s "$reply" | sed -n 's/.*"text":"\(.*\)"}$/\1/p' | tr -d '\n'
    }
    wait_for_file() { until [ -e "$SHARED/$1" ]; do sleep 0.01; done; }
"#;
pub const TRANSPORTS: [&str; 3] = ["ndn", "http", "events"];

/// Calls `/child` with its own parameters, through the transport that they name.
pub const CALL_CHILD: &str = r#"
    case $params in *http*) call=call_http;; *events*) call=call_events;; *) call=call_ndn;; esac
    $call /child "$params"
"#;

pub struct Project {
    pub cluster: LocalCluster,
    directory: TempDir,
}

impl Project {
    pub fn start(arguments: &[&str]) -> Result<Self> {
        let arguments = [&["--compute-nodes", "3", "--zone-routers", "1"], arguments].concat();
        let directory = TempDir::new()?;
        fs::create_dir(directory.path().join("shared"))?;
        let cluster = LocalCluster::start(BINARY, &arguments)?;
        Ok(Self { cluster, directory })
    }

    /// Returns the path that a script has as `$SHARED/NAME`.
    pub fn get_shared_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("shared").join(name)
    }

    pub fn wait_for_file(&self, name: &str) -> Result<()> {
        wait_until(name, TIMEOUT, || Ok(self.get_shared_path(name).exists()))
    }

    pub fn count_lines(&self, name: &str) -> usize {
        fs::read_to_string(self.get_shared_path(name)).map_or(0, |text| text.lines().count())
    }

    /// Deploys a program whose `script` has the parameters in `$params`.
    pub fn deploy_program(
        &self,
        name: &str,
        version: &str,
        keys: &str,
        script: &str,
    ) -> Result<()> {
        let keys = format!("kind = 'program'\n{keys}");
        self.deploy_script(name, version, &keys, &format!("read -r params\n{script}"))
    }

    /// Deploys version 1 of a program that runs one request at a time, so that the others queue.
    pub fn deploy_serial_program(&self, name: &str, script: &str) -> Result<()> {
        self.deploy_program(name, "1", "nodes = ['compute-0']\nconcurrency = 1", script)
    }

    pub fn deploy_script(&self, name: &str, version: &str, keys: &str, script: &str) -> Result<()> {
        let (directory, shared_path) = (self.directory.path(), self.get_shared_path(""));
        fs::write(directory.join("script.sh"), format!("{LIBRARY}\n{script}"))?;
        let declaration = format!(
            "[[function]]\nname = '{name}'\nversion = '{version}'\ncommand = ['sh', 'script.sh']\n\
             environment = {{BINARY = {BINARY:?}, SHARED = {shared_path:?}}}\n{keys}"
        );
        let path = directory.join("functions.toml");
        fs::write(&path, declaration)?;
        self.run_command(&format!("function deploy {}", path.display()))
            .map(drop)
    }

    /// Runs `nearfield` with the words of `line`.
    pub fn run_command(&self, line: &str) -> Result<String> {
        self.cluster.run_command(&Vec::from_iter(line.split(' ')))
    }

    /// Sends `POST /v1/PATH`.
    pub fn send_request(&self, path: &str, params: &str) -> Result<HttpReply> {
        let address = self.cluster.get_node("edge-0")?.http_address;
        send_post(&address, &format!("/v1/{path}"), params.as_bytes())
    }

    /// Returns the version and the content of a result.
    pub fn get_result(&self, path: &str, params: &str) -> Result<(String, String)> {
        let reply = self.send_request(path, params)?;
        ensure!(reply.status == 200, "{}", reply.get_text());
        let version = reply.get_header("Nearfield-Version").unwrap_or_default();
        Ok((version.into(), reply.get_text()))
    }
}

#[track_caller]
pub fn assert_failure(reply: &HttpReply, expected_code: &str, expected_text: &str) {
    let text = reply.get_text();
    assert_eq!(
        reply.get_error_code().as_deref(),
        Some(expected_code),
        "{text}"
    );
    assert!(text.contains(expected_text), "{text}");
}
