//! The interface between a compute node and its functions.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_transport::{Task, spawn_scoped_task, spawn_task};

use crate::context::{FunctionContext, RunnerContext, RunnerOptions};
use crate::process::{IdleWorkers, Program, RerunPool, WorkerPool, maintain_secrets};
use crate::run::{Execution, Run};
use crate::stand_in::{self, StandIn, StandInHost};
use crate::startup::StartupLimiter;
use crate::{Event, FunctionCounters, WorkerStatus, remove_directory_tree};

#[derive(Debug, thiserror::Error)]
#[error("cannot prepare {}: {error}", path.display())]
pub struct RunnerError {
    path: PathBuf,
    error: std::io::Error,
}

/// Why a function gets more workers than its `min_workers`.
#[derive(Clone, Copy)]
pub enum StartCause {
    /// Requests are waiting.
    Requests,
    /// It is about to take over another version's requests, so commands wait for these workers.
    Deployment,
}

enum Implementation {
    StandIn(Rc<StandIn>),
    Workers(Rc<WorkerPool>),
    Program(Rc<Program>),
}

struct Function {
    context: Rc<FunctionContext>,
    implementation: Implementation,
    /// Only a multiplexed function has one.
    rerun_pool: Option<Rc<RerunPool>>,
    /// Dropping them kills the function's workers.
    tasks: Vec<Task<()>>,
}

impl Function {
    /// Sends the idle workers end of file and kills the others. The future ends once those have exited,
    /// and dropping it kills them.
    fn stop_workers(self) -> impl Future<Output = ()> {
        let mut tasks = self.tasks.into_iter();
        let mut worker_tasks = match &self.implementation {
            Implementation::Workers(pool) => pool.close(&mut tasks),
            _ => Vec::new(),
        };
        worker_tasks.extend(self.rerun_pool.iter().flat_map(|pool| pool.close()));
        // A worker may need its secrets to clean up.
        let other_tasks = (!worker_tasks.is_empty()).then_some(tasks);
        async move {
            for task in worker_tasks {
                let _ = task.await;
            }
            drop(other_tasks);
        }
    }
}

/// Runs executions as tasks of the current local runtime. Its processes end with that runtime.
pub struct Runner {
    context: Rc<RunnerContext>,
    functions: HashMap<usize, Function>,
}

impl Runner {
    /// `on_event` is only ever called from the runner's own tasks.
    pub fn new(options: RunnerOptions, on_event: impl Fn(Event) + 'static) -> Self {
        let scratch_directory = &options.scratch_directory;
        // Each run has a new name there, so what an earlier one has left only takes space.
        if scratch_directory.exists()
            && let Err(error) = remove_directory_tree(scratch_directory)
        {
            tracing::warn!(path = %scratch_directory.display(), %error, "cannot empty the scratch directory");
        }
        Self {
            context: Rc::new(RunnerContext {
                gpu_users: RefCell::new(vec![Vec::new(); options.gpus.len()]),
                idle_workers: IdleWorkers::new(options.memory_reserve_percent),
                options,
                on_event: Box::new(on_event),
                is_cancelled_by_id: RefCell::default(),
                startup_limiter: StartupLimiter::new(),
                resource_monitor: Rc::default(),
                sandbox_mechanism: Default::default(),
            }),
            functions: HashMap::new(),
        }
    }

    /// Starts the function's workers. The caller chooses `function_index`, and never reuses it.
    pub fn add_function(
        &mut self,
        function_index: usize,
        config: FunctionConfig,
    ) -> Result<(), RunnerError> {
        let context = Rc::new(FunctionContext {
            runner: self.context.clone(),
            config,
            index: function_index,
            status: RefCell::default(),
            counters: Cell::default(),
            secrets: Default::default(),
            has_exceeded_memory: Cell::new(false),
            retried_requests: Rc::default(),
        });
        let create_stand_in = |plan_execution, cpu_share| {
            let options = &self.context.options;
            let path = options.execution_log_path.clone();
            let host = StandInHost::open(&options.node_name, &context.config, &path)
                .map_err(|error| RunnerError { path, error })?;
            let stand_in = Rc::new(StandIn::new(host, plan_execution, cpu_share));
            let context = context.clone();
            let task = spawn_scoped_task(async move { context.set_start_error(None) });
            Ok((Implementation::StandIn(stand_in), vec![task]))
        };
        let (implementation, mut tasks) = match context.config.kind {
            FunctionKind::Worker => {
                let (pool, tasks) = WorkerPool::start(context.clone());
                (Implementation::Workers(pool), tasks)
            }
            FunctionKind::Program => {
                let program = Rc::new(Program::new(context.clone()));
                let task = spawn_scoped_task(program.clone().monitor_availability());
                (Implementation::Program(program), vec![task])
            }
            FunctionKind::Fault => create_stand_in(stand_in::fault::plan_execution, 0.0)?,
            FunctionKind::OcrStandIn { cpu_share } => {
                create_stand_in(stand_in::ocr::plan_execution, cpu_share)?
            }
            FunctionKind::StackPlanStandIn { cpu_share } => {
                create_stand_in(stand_in::stack_plan::plan_execution, cpu_share)?
            }
        };
        if !context.config.secrets.is_empty() {
            tasks.push(spawn_scoped_task(maintain_secrets(context.clone())));
        }
        let rerun_pool = (context.config.is_multiplexed()).then(|| RerunPool::new(context.clone()));
        tasks.extend((rerun_pool.clone()).map(|pool| spawn_scoped_task(pool.stop_idle_workers())));
        let function = Function {
            rerun_pool,
            context,
            implementation,
            tasks,
        };
        self.functions.insert(function_index, function);
        Ok(())
    }

    /// Starts workers until the function has `worker_count` or `concurrency` of them.
    pub fn start_workers(&self, function_index: usize, worker_count: u32, cause: StartCause) {
        if let Some(function) = self.functions.get(&function_index)
            && let Implementation::Workers(pool) = &function.implementation
        {
            pool.start_workers(worker_count as usize, cause);
        }
    }

    /// Stops the workers of a function, all of whose executions must have ended.
    pub fn remove_function(&mut self, function_index: usize) {
        if let Some(function) = self.functions.remove(&function_index) {
            spawn_task(function.stop_workers());
        }
    }

    /// Removes all functions, and returns a future that ends once their workers have exited. It returns
    /// `None` and does nothing if an execution has not ended.
    pub fn remove_idle_functions(&mut self) -> Option<impl Future<Output = ()> + use<>> {
        if !self.context.is_cancelled_by_id.borrow().is_empty() {
            return None;
        }
        let exits = Vec::from_iter(
            self.functions
                .drain()
                .map(|(_, function)| function.stop_workers()),
        );
        Some(async {
            for exit in exits {
                exit.await;
            }
        })
    }

    /// Kills the function's processes, idle ones too, as the node's death would. Returns false for a
    /// stand-in, which has none.
    pub fn kill_processes(&self, function_index: usize, reason: &str) -> bool {
        (self.context.resource_monitor).kill_trees(function_index, reason);
        let function = self.functions.get(&function_index);
        !function
            .is_some_and(|function| matches!(function.implementation, Implementation::StandIn(_)))
    }

    /// A function that is not in the runner has no workers.
    pub fn get_status(&self, function_index: usize) -> WorkerStatus {
        let function = self.functions.get(&function_index);
        function.map_or_else(Default::default, |function| {
            match &function.implementation {
                // The workers that `start_workers` has just added have not been reported yet.
                Implementation::Workers(pool) => pool.compute_status(),
                _ => function.context.status.borrow().clone(),
            }
        })
    }

    pub fn get_counters(&self, function_index: usize) -> FunctionCounters {
        let function = self.functions.get(&function_index);
        function.map_or_else(Default::default, |function| function.context.counters.get())
    }

    /// Gives `executions` to one worker as a batch. Other kinds of function run each by itself.
    pub fn start(&self, function_index: usize, executions: impl IntoIterator<Item = Execution>) {
        let runs =
            (executions.into_iter()).map(|execution| Run::new(execution, self.context.clone()));
        match &self.functions[&function_index].implementation {
            Implementation::Workers(pool) => pool.submit_batch(runs.collect()),
            Implementation::Program(program) => {
                runs.for_each(|run| spawn_task(program.clone().run_execution(run)))
            }
            Implementation::StandIn(stand_in) => {
                runs.for_each(|run| spawn_task(stand_in.clone().run_execution(run)))
            }
        }
    }

    /// Starts a last attempt, which gets a process to itself. Only a worker gets `checkpoint`.
    pub fn start_rerun(
        &self,
        function_index: usize,
        execution: Execution,
        checkpoint: Option<Bytes>,
    ) {
        let function = &self.functions[&function_index];
        let Implementation::Workers(pool) = &function.implementation else {
            return self.start(function_index, [execution]);
        };
        let mut run = Run::new(execution, self.context.clone());
        run.checkpoint = checkpoint;
        run.needs_new_worker = function.context.has_exceeded_memory.get();
        match function.rerun_pool.clone() {
            Some(pool) => spawn_task(pool.run_execution(run)),
            None => pool.submit_batch(vec![run]),
        }
    }

    /// Makes `execution` the next of the worker that runs `predecessor_id`. It ends as `NotStarted`,
    /// before that one ends, if the worker dies, retires or does not get to it within `timeout`. If
    /// `predecessor_id` has ended, this is like [`Self::start`].
    pub fn start_after(
        &self,
        function_index: usize,
        execution: Execution,
        predecessor_id: u64,
        timeout: Duration,
    ) {
        let is_pending = (self.context.is_cancelled_by_id.borrow()).contains_key(&predecessor_id);
        match &self.functions[&function_index].implementation {
            Implementation::Workers(pool) if is_pending => {
                let run = Run::new(execution, self.context.clone());
                pool.submit_successor(run, predecessor_id, timeout)
            }
            _ => self.start(function_index, [execution]),
        }
    }

    /// Ends an execution as `Cancelled`. Its process is killed within 200 ms, unless it is also
    /// running an execution that is not cancelled. The result then follows the function's reply.
    /// A multiplexed worker is first asked to stop the execution.
    pub fn cancel(&self, id: u64) {
        if let Some(is_cancelled) = self.context.is_cancelled_by_id.borrow_mut().get_mut(&id) {
            *is_cancelled = true;
        }
    }
}
