//! Starts clusters, and follows single requests through them.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nearfield_daemon::monitor::status::{ComputeStatus, RoleStatus};
use nearfield_testkit::local::harness::{
    Execution, HttpReply, LocalCluster, PLAN_FUNCTION, build_plan_params, send_post,
    wait_for_value, wait_until,
};
use nearfield_wire::Role;
use serde_json::Value;

use crate::measurement::read_unix_us;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const REPLY_TIMEOUT: Duration = Duration::from_secs(120);
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Starts three zones without content stores, so that every repeated request reaches the replicas.
pub fn start_cluster(arguments: &[&str]) -> Result<LocalCluster> {
    let common_arguments = [
        "--functions",
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/functions.toml"),
        "--set",
        "router.limits.content_store_bytes=0",
    ];
    LocalCluster::start(
        env!("CARGO_BIN_EXE_nearfield"),
        &[&common_arguments, arguments].concat(),
    )
}

pub fn get_compute_status(cluster: &LocalCluster, node: &str) -> Result<ComputeStatus> {
    match cluster.get_status(node)?.detail {
        RoleStatus::Compute(status) => Ok(status),
        _ => anyhow::bail!("{node} is not a compute node"),
    }
}

/// Waits until every running node is ready and has no pending entry, job or used slot.
pub fn wait_until_idle(cluster: &LocalCluster) -> Result<()> {
    wait_until("every table is empty", RECOVERY_TIMEOUT, || {
        for node in cluster
            .list_nodes(Role::Compute)?
            .iter()
            .filter(|node| node.running)
        {
            let status = get_compute_status(cluster, &node.name)?;
            let not_ready_reason = cluster.get_status(&node.name)?.not_ready_reason;
            ensure!(
                not_ready_reason.is_none(),
                "{}: {not_ready_reason:?}",
                node.name
            );
            ensure!(
                status.pending_identities + status.short_slots.used + status.long_slots.used == 0,
                "{}: {status:?}",
                node.name
            );
        }
        Ok(cluster.count_pit_entries()? == 0)
    })
}

/// One identity.
#[derive(Clone)]
pub struct Request {
    pub function: &'static str,
    pub params: String,
}

impl Request {
    pub fn new_plan(seed: u64, runtime_ms: u64) -> Self {
        Self {
            function: PLAN_FUNCTION,
            params: build_plan_params(seed, runtime_ms as usize / 3).to_string(),
        }
    }

    pub fn new_fault(params: &Value) -> Self {
        Self {
            function: "/test/fault",
            params: params.to_string(),
        }
    }

    /// Sends the request through `edge`, and again after each retryable reply.
    pub fn spawn_caller(&self, cluster: &LocalCluster, edge: &str) -> Result<Caller> {
        let (address, request) = (cluster.get_node(edge)?.http_address, self.clone());
        Ok(Caller(thread::spawn(move || {
            let (started_at, mut retried_errors) = (Instant::now(), Vec::new());
            loop {
                let reply = send_post(
                    &address,
                    &format!("/v1/call{}", request.function),
                    request.params.as_bytes(),
                )?;
                let received_us = read_unix_us();
                if reply.parse_json()?["error"]["retryable"] != true {
                    return Ok(Replies {
                        retried_errors,
                        last: reply,
                        last_received_us: received_us,
                    });
                }
                ensure!(
                    started_at.elapsed() < REPLY_TIMEOUT,
                    "every retry failed: {}",
                    reply.get_text()
                );
                retried_errors.push((reply.get_error_code().unwrap_or_default(), received_us));
                thread::sleep(RETRY_INTERVAL);
            }
        })))
    }

    /// Starts the request through `edge-0`, and joins it from both other zones once it runs.
    pub fn start_in_every_zone(&self, cluster: &LocalCluster) -> Result<(Execution, Vec<Caller>)> {
        let mut callers = vec![self.spawn_caller(cluster, "edge-0")?];
        let execution = self.wait_for_execution(cluster, 0)?;
        for edge in ["edge-1", "edge-2"] {
            callers.push(self.spawn_caller(cluster, edge)?);
        }
        // Every caller then has had a progress report.
        thread::sleep(Duration::from_millis(700));
        Ok((execution, callers))
    }

    pub fn wait_for_execution(&self, cluster: &LocalCluster, index: usize) -> Result<Execution> {
        wait_for_value(
            &format!("execution {index} starts"),
            RECOVERY_TIMEOUT,
            || {
                Ok(cluster
                    .find_executions(&self.params)?
                    .into_iter()
                    .nth(index))
            },
        )
    }

    pub fn count_executions(&self, cluster: &LocalCluster) -> Result<usize> {
        Ok(cluster.find_executions(&self.params)?.len())
    }
}

pub struct Caller(JoinHandle<Result<Replies>>);

impl Caller {
    pub fn wait_for_replies(self) -> Result<Replies> {
        self.0.join().expect("a caller does not panic")
    }
}

pub struct Replies {
    /// The code and the Unix time of each retryable reply.
    pub retried_errors: Vec<(String, u64)>,
    pub last: HttpReply,
    pub last_received_us: u64,
}

impl Replies {
    pub fn expect_result_of(&self, execution: &Execution) -> Result<()> {
        assert_eq!(
            self.last.clone().into_result()?["execution_id"],
            execution.execution_id
        );
        Ok(())
    }

    pub fn expect_no_retry(self) -> Result<Self> {
        ensure!(
            self.retried_errors.is_empty(),
            "expected no retry, got {:?}",
            self.retried_errors
        );
        Ok(self)
    }

    /// Returns the time of the first reply, which must be `progress-timeout`.
    pub fn get_failure_notice_us(&self) -> Result<u64> {
        match self.retried_errors.first() {
            Some((code, received_us)) if code == "progress-timeout" => Ok(*received_us),
            other => anyhow::bail!("expected progress-timeout first, got {other:?}"),
        }
    }
}
