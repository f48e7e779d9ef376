use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use nearfield_config::{FunctionConfig, FunctionKind};
use nearfield_function::{Event, Execution, Runner, RunnerOptions};
use nearfield_server::Runtime;
use tempfile::TempDir;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

pub const TIMEOUT: Duration = Duration::from_secs(30);

/// Starts a daemon outside the script's process group, and waits until its pid is in `daemon.pid`.
pub const START_DAEMON: &str = r#"
    (setsid sh -c 'echo $$ > daemon.pid; exec sleep 120' &)
    until [ -s daemon.pid ]; do sleep 0.01; done
"#;

/// Returns a worker that runs `startup` once, and `handler` for each `$request`.
pub fn build_worker_script(startup: &str, handler: &str) -> String {
    format!(
        r#"
        send_result() {{ printf '{{"type":"result","id":%d,"length":%d}}\n%s' $id ${{#1}} "$1" >&0; }}
        {startup}
        echo '{{"type":"ready","protocol":1}}' >&0
        while read -r request; do
            id=$((id + 1))
            {handler}
        done
        "#
    )
}

/// Returns whether the process whose pid is in the file at `pid_path` exists and is no zombie.
pub fn is_process_alive(pid_path: &Path) -> bool {
    let pid: u32 = std::fs::read_to_string(pid_path)
        .unwrap()
        .trim()
        .parse()
        .unwrap();
    std::fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !status.contains("(zombie)"))
}

/// A runner with one function, whose tasks run only while a method waits.
pub struct TestRunner {
    pub fractions: Vec<Option<f32>>,
    pub availability_error: Option<String>,
    results: BTreeMap<u64, Result<String, String>>,
    execution_count: u64,
    runner: Runner,
    runtime: Runtime,
    events: UnboundedReceiver<Event>,
    directory: TempDir,
}

impl TestRunner {
    pub fn new(
        kind: FunctionKind,
        script: &str,
        configure: impl FnOnce(&mut FunctionConfig),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let mut function = FunctionConfig::new("/test/script".parse().unwrap(), "1", kind);
        function.command = ["sh", "-c", script].map(String::from).into();
        function.directory = directory.path().into();
        configure(&mut function);
        let options = RunnerOptions {
            node_name: "compute-0".into(),
            functions: vec![function],
            execution_log_path: directory.path().join("executions.jsonl"),
            scratch_directory: directory.path().join("scratch"),
            reaper_executable: env!("CARGO_BIN_EXE_nearfield").into(),
        };
        let (sender, events) = unbounded_channel();
        let runtime = nearfield_server::create_runtime().unwrap();
        let runner = async { Runner::new(options, move |event| sender.send(event).unwrap()) };
        Self {
            fractions: Vec::new(),
            availability_error: None,
            results: BTreeMap::new(),
            execution_count: 0,
            runner: runtime.block_on(runner).unwrap(),
            events,
            runtime,
            directory,
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn start_execution(&mut self, params: &str, blobs: Vec<([u8; 32], Bytes)>) -> u64 {
        self.execution_count += 1;
        let params = nearfield_canonical::canonicalize_json(params.as_bytes())
            .unwrap()
            .into();
        let _guard = self.runtime.enter();
        self.runner.start(Execution {
            id: self.execution_count,
            function_index: 0,
            params,
            blobs,
        });
        self.execution_count
    }

    pub fn wait_for_result(&mut self, id: u64) -> Result<String, String> {
        self.wait_until(|runner| runner.results.contains_key(&id));
        self.results[&id].clone()
    }

    pub fn run_execution(&mut self, params: &str) -> Result<String, String> {
        let id = self.start_execution(params, Vec::new());
        self.wait_for_result(id)
    }

    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        while !condition(self) {
            let event = async { tokio::time::timeout_at(deadline, self.events.recv()).await };
            match self.runtime.block_on(event).unwrap().unwrap() {
                Event::Progress { fraction, .. } => self.fractions.push(fraction),
                Event::Availability { error, .. } => self.availability_error = error,
                Event::NotStarted { id, error } => {
                    assert!(
                        self.results
                            .insert(id, Err(format!("not started: {error}")))
                            .is_none()
                    );
                }
                Event::Finished { id, result } => {
                    let result = result.map(|bytes| String::from_utf8(bytes.into()).unwrap());
                    assert!(self.results.insert(id, result).is_none());
                }
            }
        }
    }
}

#[track_caller]
pub fn assert_error_contains(result: Result<String, String>, expected_text: &str) {
    let message = result.unwrap_err();
    assert!(message.contains(expected_text), "{message}");
}
