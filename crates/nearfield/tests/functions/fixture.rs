use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_transport::Runtime;
use nearfield_wire::SegmentedBytes;
use nearfield_worker::{
    Event, Execution, ExecutionResult, Runner, RunnerOptions, Sandbox, WorkerStatus,
};
use nix::unistd::Pid;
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
    pub ids_with_progress: BTreeSet<u64>,
    pub checkpoints: Vec<(u64, Bytes)>,
    pub status: WorkerStatus,
    /// The result of each execution that has ended, or its error after the kind of its result.
    pub results: BTreeMap<u64, Result<String, String>>,
    execution_count: u64,
    pub runner: Runner,
    pub runtime: Runtime,
    events: UnboundedReceiver<Event>,
    directory: TempDir,
}

impl TestRunner {
    pub fn new(
        kind: FunctionKind,
        script: &str,
        configure: impl FnOnce(&mut FunctionConfig),
    ) -> Self {
        Self::with_sandbox(kind, script, configure, Sandbox::default())
    }

    pub fn with_sandbox(
        kind: FunctionKind,
        script: &str,
        configure: impl FnOnce(&mut FunctionConfig),
        sandbox: Sandbox,
    ) -> Self {
        Self::with_options(kind, script, configure, |options| {
            options.sandbox = Some(sandbox)
        })
    }

    pub fn with_options(
        kind: FunctionKind,
        script: &str,
        configure: impl FnOnce(&mut FunctionConfig),
        configure_runner: impl FnOnce(&mut RunnerOptions),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let mut function = FunctionConfig::new("/test/script".parse().unwrap(), "1", kind);
        function.command = ["sh", "-c", script].map(String::from).into();
        function.directory = directory.path().into();
        configure(&mut function);
        let mut options = RunnerOptions {
            gateway: None,
            node_name: "compute-0".into(),
            execution_log_path: directory.path().join("executions.jsonl"),
            scratch_directory: directory.path().join("scratch"),
            homes_directory: directory.path().join("homes"),
            gpus: ["a", "b", "c"].map(String::from).into(),
            reaper_executable: env!("CARGO_BIN_EXE_nearfield").into(),
            memory_reserve_percent: 0,
            slot_count: 1024,
            environment: Vec::new(),
            sandbox: None,
        };
        configure_runner(&mut options);
        let (sender, events) = unbounded_channel();
        let runtime = nearfield_transport::create_runtime().unwrap();
        let mut runner = Runner::new(options, move |event| _ = sender.send(event));
        (runtime.block_on(async { runner.add_function(0, function) })).unwrap();
        Self {
            fractions: Vec::new(),
            ids_with_progress: BTreeSet::new(),
            checkpoints: Vec::new(),
            status: WorkerStatus::default(),
            results: BTreeMap::new(),
            execution_count: 0,
            runner,
            events,
            runtime,
            directory,
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn start_execution(&mut self, params: &str, blobs: Vec<([u8; 32], Bytes)>) -> u64 {
        let execution = self.create_execution(params, blobs);
        self.runtime
            .block_on(async { self.runner.start(0, [execution]) });
        self.execution_count
    }

    pub fn run_last_attempt(&mut self, params: &str) -> Result<String, String> {
        let execution = self.create_execution(params, Vec::new());
        (self.runtime).block_on(async { self.runner.start_rerun(0, execution, None) });
        self.wait_for_result(self.execution_count)
    }

    pub fn start_after(
        &mut self,
        predecessor_id: u64,
        timeout: Duration,
        params: &str,
        blobs: Vec<([u8; 32], Bytes)>,
    ) -> u64 {
        let execution = self.create_execution(params, blobs);
        (self.runtime)
            .block_on(async { (self.runner).start_after(0, execution, predecessor_id, timeout) });
        self.execution_count
    }

    pub fn start_batch<const N: usize>(&mut self, params: [&str; N]) -> [u64; N] {
        let executions = params.map(|params| self.create_execution(params, Vec::new()));
        let ids = executions.each_ref().map(|execution| execution.id);
        self.runtime
            .block_on(async { self.runner.start(0, executions) });
        ids
    }

    fn create_execution(&mut self, params: &str, blobs: Vec<([u8; 32], Bytes)>) -> Execution {
        self.execution_count += 1;
        let params = nearfield_wire::canonical::canonicalize_json(params.as_bytes()).unwrap();
        Execution {
            traceparent: None,
            id: self.execution_count,
            params: params.into(),
            blobs: blobs.into_iter().map(split_blob).collect(),
        }
    }

    /// Returns the pid that the function writes to the file `name`.
    pub fn wait_for_pid(&mut self, name: &str) -> Pid {
        let path = self.get_path(name);
        let read_pid = || std::fs::read_to_string(&path).ok()?.trim().parse().ok();
        self.wait_until(|_| read_pid().is_some());
        Pid::from_raw(read_pid().unwrap())
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = Instant::now() + duration;
        self.wait_until(|_| Instant::now() >= end_time);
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
        const POLL_INTERVAL: Duration = Duration::from_millis(20);
        let deadline = Instant::now() + TIMEOUT;
        while !condition(self) {
            assert!(Instant::now() < deadline, "{:?}", self.status);
            let event = async { tokio::time::timeout(POLL_INTERVAL, self.events.recv()).await };
            match self.runtime.block_on(event).ok().flatten() {
                Some(Event::Progress { id, fraction }) => {
                    self.fractions.push(fraction);
                    self.ids_with_progress.insert(id);
                }
                Some(Event::Checkpoint { id, content }) => self.checkpoints.push((id, content)),
                Some(Event::Workers { status, .. }) => self.status = status,
                Some(Event::Ended {
                    id,
                    execution_result,
                }) => {
                    assert!(
                        self.results
                            .insert(id, format_execution_result(execution_result))
                            .is_none()
                    )
                }
                Some(Event::Started { .. }) | None => {}
            }
        }
    }
}

/// Splits a blob into segments, as an upload does.
fn split_blob((digest, content): ([u8; 32], Bytes)) -> ([u8; 32], SegmentedBytes) {
    let segments = content.chunks(50_000);
    (
        digest,
        segments.map(|segment| content.slice_ref(segment)).collect(),
    )
}

fn format_execution_result(execution_result: ExecutionResult) -> Result<String, String> {
    match execution_result {
        ExecutionResult::Result(bytes) => Ok(String::from_utf8(bytes.into()).unwrap()),
        ExecutionResult::Error(message) => Err(format!("error: {message}")),
        ExecutionResult::Transient(message) => Err(format!("transient: {message}")),
        ExecutionResult::Crashed(message) => Err(format!("crashed: {message}")),
        ExecutionResult::NotStarted(error) => Err(format!("not started: {error}")),
        ExecutionResult::Cancelled => Err("cancelled".into()),
    }
}

#[track_caller]
pub fn assert_error_contains(result: Result<String, String>, expected_text: &str) {
    let message = result.unwrap_err();
    assert!(message.contains(expected_text), "{message}");
}
