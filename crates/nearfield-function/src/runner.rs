//! The interface between a compute node and its functions.

use std::path::PathBuf;
use std::rc::Rc;

use bytes::Bytes;
use nearfield_config::{FunctionConfig, FunctionKind};
use nearfield_server::spawn_task;

use crate::process::{Launcher, Program, WorkerPool};
use crate::progress::ProgressReporter;
use crate::stand_in::{self, StandIn, StandInHost};
use crate::{FunctionResult, StartError};

pub struct RunnerOptions {
    pub node_name: String,
    /// The functions that this node runs.
    pub functions: Vec<FunctionConfig>,
    /// The file to which stand-ins append a line as they start. It is created only if there is one.
    pub execution_log_path: PathBuf,
    /// A directory for the blobs of running programs. The runner deletes its contents.
    pub scratch_directory: PathBuf,
    /// An executable that has this crate's [`Command`](crate::Command), normally `/proc/self/exe`.
    pub reaper_executable: PathBuf,
}

pub struct Execution {
    /// Chosen by the caller, to match events with executions.
    pub id: u64,
    /// An index into [`RunnerOptions::functions`].
    pub function_index: usize,
    /// The complete canonical parameters.
    pub params: Bytes,
    /// The SHA-256 digest and verified content of each blob that the parameters name.
    pub blobs: Vec<([u8; 32], Bytes)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// `fraction` is from 0 to 1, and is present once the function has reported one.
    Progress { id: u64, fraction: Option<f32> },
    /// The last event of an execution that the function never received, because of a fault on this
    /// node. It says nothing about the request, so it must not be saved.
    NotStarted { id: u64, error: StartError },
    /// The last event of every other execution. The function has stopped working on it.
    Finished { id: u64, result: FunctionResult },
    /// The function's command cannot start, for the reason in `error`, or can start again if that
    /// is `None`. Meanwhile the node should not claim its requests.
    Availability {
        function_index: usize,
        error: Option<String>,
    },
}

#[derive(Debug, thiserror::Error)]
#[error("cannot prepare {}: {error}", path.display())]
pub struct RunnerError {
    path: PathBuf,
    error: std::io::Error,
}

pub(crate) type EventCallback = Rc<dyn Fn(Event)>;

enum Function {
    StandIn(StandIn),
    Workers(WorkerPool),
    Program(Program),
}

/// Runs executions as tasks of the current local runtime. Its processes end with that runtime.
pub struct Runner {
    functions: Vec<Rc<Function>>,
    on_event: EventCallback,
}

impl Runner {
    /// Starts every function's workers. `on_event` is only ever called from the runner's own tasks.
    pub fn new(
        options: RunnerOptions,
        on_event: impl Fn(Event) + 'static,
    ) -> Result<Self, RunnerError> {
        let on_event: EventCallback = Rc::new(on_event);
        let scratch_directory = &options.scratch_directory;
        if scratch_directory.exists() {
            std::fs::remove_dir_all(scratch_directory).map_err(|error| RunnerError {
                path: scratch_directory.clone(),
                error,
            })?;
        }
        let mut functions = Vec::new();
        for (function_index, config) in options.functions.iter().enumerate() {
            let create_launcher = || {
                Rc::new(Launcher {
                    config: config.clone(),
                    function_index,
                    reaper_executable: options.reaper_executable.clone(),
                    on_event: on_event.clone(),
                })
            };
            let create_stand_in = |plan_execution, cpu_share| {
                let path = options.execution_log_path.clone();
                let host = StandInHost::open(&options.node_name, config, &path)
                    .map_err(|error| RunnerError { path, error })?;
                Ok(Function::StandIn(StandIn::new(
                    host,
                    plan_execution,
                    cpu_share,
                )))
            };
            functions.push(Rc::new(match config.kind {
                FunctionKind::Worker => Function::Workers(WorkerPool::start(create_launcher())),
                FunctionKind::Program => {
                    Function::Program(Program::new(create_launcher(), scratch_directory.clone()))
                }
                FunctionKind::Fault => create_stand_in(stand_in::fault::plan_execution, 0.0)?,
                FunctionKind::OcrStandIn { cpu_share } => {
                    create_stand_in(stand_in::ocr::plan_execution, cpu_share)?
                }
                FunctionKind::StackPlanStandIn { cpu_share } => {
                    create_stand_in(stand_in::stack_plan::plan_execution, cpu_share)?
                }
            }));
        }
        Ok(Self {
            functions,
            on_event,
        })
    }

    /// Returns `None` for a function that has no persistent workers.
    pub fn count_ready_workers(&self, function_index: usize) -> Option<u32> {
        match &*self.functions[function_index] {
            Function::Workers(pool) => Some(pool.count_ready_workers()),
            _ => None,
        }
    }

    pub fn count_functions(&self) -> usize {
        self.functions.len()
    }

    pub fn start(&self, execution: Execution) {
        let function = self.functions[execution.function_index].clone();
        let progress = ProgressReporter::new(execution.id, self.on_event.clone());
        spawn_task(async move {
            // Boxing the large futures keeps the allocation for a stand-in's task small.
            let result = match &*function {
                Function::StandIn(stand_in) => {
                    Ok(stand_in.run_execution(execution.params, &progress).await)
                }
                Function::Workers(pool) => Box::pin(pool.run_execution(execution, &progress)).await,
                Function::Program(program) => {
                    Box::pin(program.run_execution(execution, &progress)).await
                }
            };
            progress.report_result(result);
        });
    }
}
