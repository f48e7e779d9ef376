//! Built-in functions that take a set time, so that tests and benchmarks need no real workload.

mod execution_log;
pub(crate) mod fault;
mod host;
pub(crate) mod ocr;
pub(crate) mod stack_plan;

use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
pub(crate) use host::StandInHost;
use nearfield_transport::{offload_if_large, read_clock, sleep_until};
use nearfield_wire::Time;
use nix::sys::signal::{Signal, raise};
use nix::time::ClockId;
use sha2::{Digest, Sha256};

use crate::ExecutionResult;
use crate::run::{REPORT_INTERVAL, Run};

/// What one execution of a stand-in does, in the order of the fields.
pub(crate) struct ExecutionPlan {
    /// How long it runs and reports progress.
    runtime: Duration,
    /// How long it then runs without reporting progress.
    stall_duration: Duration,
    should_crash_node: bool,
    /// The JSON object members that hold the answer, or an error message. The host turns the members
    /// into the whole object.
    answer: Result<String, String>,
}

impl ExecutionPlan {
    fn new(runtime: Duration, answer: String) -> Self {
        Self {
            runtime,
            stall_duration: Duration::ZERO,
            should_crash_node: false,
            answer: Ok(answer),
        }
    }
}

/// Takes canonical parameters and their SHA-256 digest. An error describes invalid parameters.
pub(crate) type Planner = fn(&[u8], &[u8; 32]) -> Result<ExecutionPlan, String>;

pub(crate) struct StandIn {
    host: Arc<StandInHost>,
    plan_execution: Planner,
    cpu_share: f64,
}

impl StandIn {
    pub fn new(host: StandInHost, plan_execution: Planner, cpu_share: f64) -> Self {
        Self {
            host: Arc::new(host),
            plan_execution,
            cpu_share,
        }
    }

    pub async fn run_execution(self: Rc<Self>, run: Run) {
        let outcome = self.compute_answer(&run).await;
        run.end(outcome.map_or_else(ExecutionResult::Error, ExecutionResult::Result));
    }

    /// Returns early if `run` is cancelled.
    async fn compute_answer(&self, run: &Run) -> Result<Bytes, String> {
        let (start_time, params) = (read_clock(), run.params.clone());
        let (host, plan_execution) = (self.host.clone(), self.plan_execution);
        let plan = offload_if_large(params.len(), move || {
            host.begin_execution(&params, plan_execution)
        })
        .await?;

        let cpu_time = plan.runtime.mul_f64(self.cpu_share);
        let burner = (!cpu_time.is_zero()).then(|| {
            let owner = Arc::new(());
            let weak_owner = Arc::downgrade(&owner);
            let task = tokio::task::spawn_blocking(move || burn_cpu(cpu_time, &weak_owner));
            (owner, task)
        });
        let end_time = start_time + plan.runtime;
        sleep_unless_cancelled(run, end_time, || {
            run.report_progress(Some(
                (read_clock() - start_time).div_duration_f32(plan.runtime),
            ))
        })
        .await?;
        if let Some((_owner, task)) = burner {
            let _ = run.report_during(task).await;
        }

        if !plan.stall_duration.is_zero() {
            run.report_progress(None);
            sleep_unless_cancelled(run, end_time + plan.stall_duration, || {}).await?;
        }
        if plan.should_crash_node {
            raise(Signal::SIGKILL).expect("a process may signal itself");
        }
        plan.answer.map(Bytes::from)
    }
}

async fn sleep_unless_cancelled(
    run: &Run,
    end_time: Time,
    on_tick: impl Fn(),
) -> Result<(), String> {
    while read_clock() + REPORT_INTERVAL < end_time {
        sleep_until(read_clock() + REPORT_INTERVAL).await;
        if run.is_cancelled() {
            return Err("cancelled".into());
        }
        on_tick();
    }
    sleep_until(end_time).await;
    Ok(())
}

/// Consumes `cpu_time` of this thread's CPU time, or stops early when `owner` is dropped.
fn burn_cpu(cpu_time: Duration, owner: &Weak<()>) {
    let read_cpu_time = || {
        let time = ClockId::CLOCK_THREAD_CPUTIME_ID.now();
        Duration::from(time.expect("Linux has a CPU clock per thread"))
    };
    let end_time = read_cpu_time() + cpu_time;
    while read_cpu_time() < end_time && owner.strong_count() > 0 {
        std::hint::black_box(Sha256::digest(std::hint::black_box([0; 16 << 10])));
    }
}

fn deserialize_params<T: serde::de::DeserializeOwned>(params: &[u8]) -> Result<T, String> {
    let json = nearfield_wire::canonical::to_json(params).map_err(|error| error.to_string())?;
    serde_json::from_str(&json).map_err(|error| format!("invalid parameters: {error}"))
}
