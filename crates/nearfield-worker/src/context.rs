//! The state that the functions of a runner, and the processes of a function, share.

use std::cell::{Cell, RefCell};
use std::ffi::OsString;
use std::path::PathBuf;
use std::rc::Rc;

use foldhash::HashMap;
use nearfield_membership::function::FunctionConfig;

use crate::gateway::Gateway;
use crate::process::{IdleWorkers, ResourceMonitor, SecretsStatus};
use crate::sandbox::RetriedRequests;
use crate::startup::StartupLimiter;
use crate::{Event, FunctionCounters, Sandbox, SandboxMechanism, WorkerStatus};

pub struct RunnerOptions {
    pub node_name: String,
    /// The file to which stand-ins append a line as they start. It is created only if there is one.
    pub execution_log_path: PathBuf,
    /// A directory for the blobs of running programs and the copies of secrets, which the sandbox must
    /// hide. The runner deletes its contents.
    pub scratch_directory: PathBuf,
    /// An absolute path. It holds each function's `HOME`, which outlasts versions and restarts.
    pub homes_directory: PathBuf,
    /// An executable that has this crate's [`Command`](crate::Command), normally `/proc/self/exe`.
    pub reaper_executable: PathBuf,
    /// How many executions the node runs at once. They share its cores.
    pub slot_count: u32,
    /// Idle workers give way while a smaller percentage of the memory is available.
    pub memory_reserve_percent: u8,
    /// The node's devices, as `CUDA_VISIBLE_DEVICES` names them.
    pub gpus: Vec<String>,
    /// Variables for every function. A function's own `environment` overrides them.
    pub environment: Vec<(&'static str, OsString)>,
    pub sandbox: Option<Sandbox>,
    /// Relays the calls that functions make.
    pub gateway: Option<Rc<Gateway>>,
}

/// What all functions of a runner share.
pub(crate) struct RunnerContext {
    pub options: RunnerOptions,
    pub on_event: Box<dyn Fn(Event)>,
    /// Has an entry for each execution that has not ended.
    pub is_cancelled_by_id: RefCell<HashMap<u64, bool>>,
    pub startup_limiter: StartupLimiter,
    pub idle_workers: Rc<IdleWorkers>,
    pub resource_monitor: Rc<ResourceMonitor>,
    /// For each of the node's GPUs, the function index of each process that has it.
    pub gpu_users: RefCell<Vec<Vec<usize>>>,
    pub sandbox_mechanism: tokio::sync::OnceCell<SandboxMechanism>,
}

/// What all processes of one function version share.
pub(crate) struct FunctionContext {
    pub runner: Rc<RunnerContext>,
    pub config: FunctionConfig,
    pub index: usize,
    pub status: RefCell<WorkerStatus>,
    pub counters: Cell<FunctionCounters>,
    pub secrets: SecretsStatus,
    /// The node has killed one of its processes for exceeding `memory_bytes`.
    pub has_exceeded_memory: Cell<bool>,
    pub retried_requests: Rc<RetriedRequests>,
}

impl FunctionContext {
    pub fn set_status(&self, status: WorkerStatus) {
        let previous = self.status.replace(status.clone());
        if previous == status {
            return;
        }
        let FunctionConfig { name, version, .. } = &self.config;
        let is_unavailable = |status: &WorkerStatus| status.ready == 0 && status.error.is_some();
        if is_unavailable(&status) && (previous.ready > 0 || previous.error != status.error) {
            tracing::error!(function = %name, version, error = status.error, "function is unavailable");
        } else if is_unavailable(&previous) && status.ready > 0 {
            tracing::info!(function = %name, version, "function is available again");
        }
        (self.runner.on_event)(Event::Workers {
            function_index: self.index,
            status,
        });
    }

    pub fn report_start(&self, id: u64) {
        let function_index = self.index;
        (self.runner.on_event)(Event::Started { id, function_index });
    }

    /// Sets the status of a function that has no workers.
    pub fn set_start_error(&self, error: Option<String>) {
        let concurrency = self.config.concurrency.unwrap_or(u32::MAX);
        self.set_status(WorkerStatus {
            ready: if error.is_some() { 0 } else { concurrency },
            error,
            ..WorkerStatus::default()
        });
    }

    pub fn get_counters(&self) -> FunctionCounters {
        self.counters.get()
    }

    pub fn update_counters(&self, update: impl FnOnce(&mut FunctionCounters)) {
        let mut counters = self.counters.get();
        update(&mut counters);
        self.counters.set(counters);
    }
}
