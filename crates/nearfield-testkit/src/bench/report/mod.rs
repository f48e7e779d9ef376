//! The report of a run, computed from its recording alone.

mod images;
mod percentiles;
#[cfg(test)]
mod tests;
mod text;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use nearfield_checker::{
    IdentityHistory, RequestRecord, Tolerances, Verdict, ViolationKind, check_history,
};
use nearfield_membership::function::STACK_PLAN_STAND_IN_NAME;
use nearfield_wire::ErrorCode;
use rayon::prelude::*;
use serde::Serialize;

use self::images::{ImageReport, summarize_images};
use self::percentiles::{Latency, Percentiles};
use super::run_conditions::Run;
use crate::bench::host::HostUsage;
use crate::bench::images::ImageKind;
use crate::bench::recording::Recording;

/// The per-second series counts the first-seen requests that took longer than this.
const SLOW_REQUEST_US: u64 = 50_000;

#[derive(Serialize)]
pub struct Report {
    workload: String,
    seed: Option<u64>,
    devices: u32,
    start_unix_us: u64,
    duration_s: f64,
    requests: usize,
    results: usize,
    busy: usize,
    failures: usize,
    failures_by_code: BTreeMap<ErrorCode, usize>,
    /// Executions of the requested identities that started during the run. `None` without logs.
    executions: Option<usize>,
    violations: BTreeMap<&'static str, u64>,
    latency_ms: BTreeMap<String, Percentiles>,
    first_seen_latency_ms: BTreeMap<String, Percentiles>,
    images: BTreeMap<ImageKind, ImageReport>,
    /// From the scheduled to the actual send. Every latency includes it.
    send_lag_ms: Percentiles,
    edge_failovers: u64,
    device_timeouts: u64,
    /// The share of first executions that ran in the zone of the first requester.
    same_zone_share: Option<f64>,
    stand_in_cpu_share: Option<f64>,
    hosts: Vec<HostUsage>,
    stack_plans: Option<StackPlans>,
    /// First-seen requests other than stack plans, by the second of their scheduled send.
    first_seen_series: Vec<SeriesPoint>,
    #[serde(skip)]
    pub verdict: Verdict,
}

/// The latency of first-seen stack plans against their nominal runtime.
#[derive(Serialize)]
struct StackPlans {
    /// How many took at most their runtime plus 5% plus 0.5 s.
    within_target: usize,
    overhead_ms: Percentiles,
    plans: Vec<PlanLatency>,
}

#[derive(Serialize)]
struct PlanLatency {
    runtime_ms: u64,
    latency_ms: Latency,
}

#[derive(Serialize)]
struct SeriesPoint {
    second: u64,
    count: usize,
    p50: Latency,
    p99: Latency,
    max: Latency,
    over_50_ms: usize,
}

/// What the report needs from the records of one identity.
struct IdentitySummary<'a> {
    /// `None` if another load machine sent the first request.
    first_seen: Option<&'a RequestRecord>,
    execution_count: u32,
    is_same_zone: Option<bool>,
}

impl Report {
    /// Checks the history and computes the statistics.
    pub fn build(recording: &mut Recording, period_starts: &[Duration]) -> Self {
        let Recording {
            run,
            history,
            images,
            floor,
        } = recording;
        let verdict = check_history(history, &Tolerances::default());

        let requests: Vec<_> = history.requests.par_iter().collect();
        let request_count = requests.len();
        let result_count = requests
            .par_iter()
            .filter_map(|request| request.get_result())
            .count();
        let mut failures_by_code = BTreeMap::new();
        for (code, _) in requests.iter().filter_map(|request| request.get_failure()) {
            *failures_by_code.entry(code).or_default() += 1;
        }
        let latency_ms = summarize_by_function(run, &requests);
        let send_lags = requests
            .into_par_iter()
            .map(|request| {
                Latency::from_micros(request.sent_us.saturating_sub(request.scheduled_us))
            })
            .collect();

        let identities: Vec<_> = history
            .group_by_identity()
            .map(|identity| summarize_identity(run, identity))
            .collect();
        let first_seen: Vec<_> = identities
            .iter()
            .filter_map(|identity| identity.first_seen)
            .collect();
        let execution_count = identities
            .iter()
            .map(|identity| identity.execution_count as usize);
        let placements = || {
            identities
                .iter()
                .filter_map(|identity| identity.is_same_zone)
        };
        let same_zone_count = placements().filter(|&is_same_zone| is_same_zone).count();
        Self {
            workload: run.workload.clone(),
            seed: run.seed,
            devices: run.device_count,
            start_unix_us: run.start_us,
            duration_s: run.duration_us as f64 / 1e6,
            requests: request_count,
            results: result_count,
            busy: failures_by_code.remove(&ErrorCode::Busy).unwrap_or(0),
            failures: failures_by_code.values().sum(),
            failures_by_code,
            executions: run.has_execution_logs.then(|| execution_count.sum()),
            violations: ViolationKind::ALL
                .map(|kind| (kind.as_str(), verdict.get_count(kind)))
                .into(),
            latency_ms,
            first_seen_latency_ms: summarize_by_function(run, &first_seen),
            images: summarize_images(run, &first_seen, images, floor, period_starts),
            send_lag_ms: Percentiles::from_samples(send_lags),
            edge_failovers: run.edge_failover_count,
            device_timeouts: run.device_timeout_count,
            same_zone_share: placements()
                .next()
                .map(|_| same_zone_count as f64 / placements().count() as f64),
            stand_in_cpu_share: run.topology.stand_in_cpu_share,
            hosts: run.hosts.clone(),
            stack_plans: summarize_plans(run, &first_seen),
            first_seen_series: build_series(run, &first_seen),
            verdict,
        }
    }
}

/// Latency runs from the scheduled send time. Any reply but a result is infinitely late.
fn get_latency(request: &RequestRecord) -> Latency {
    request
        .get_result()
        .map_or(Latency::INFINITE, |(_, received_us)| {
            Latency::from_micros(received_us.saturating_sub(request.scheduled_us))
        })
}

fn is_stack_plan(run: &Run, request: &RequestRecord) -> bool {
    run.functions[usize::from(request.identity.function)] == STACK_PLAN_STAND_IN_NAME
}

fn summarize_identity<'a>(run: &Run, identity: IdentityHistory<'a>) -> IdentitySummary<'a> {
    let first_seen = identity
        .requests
        .first()
        .filter(|request| !request.is_repeat);
    let executions = identity.executions.unwrap_or_default();
    let executions =
        &executions[executions.partition_point(|execution| execution.started_us < run.start_us)..];
    let is_same_zone = first_seen
        .zip(executions.first())
        .and_then(|(request, execution)| {
            let topology = &run.topology;
            let edge = topology
                .get_attachment(run.device_count)
                .get_edge(request.device);
            let executor = topology
                .compute_nodes
                .get(execution.process.node as usize)?;
            Some(topology.edges.get(edge)?.zone == executor.zone)
        });
    IdentitySummary {
        first_seen,
        execution_count: executions.len() as u32,
        is_same_zone,
    }
}

fn summarize_by_function(run: &Run, requests: &[&RequestRecord]) -> BTreeMap<String, Percentiles> {
    let mut samples = vec![Vec::new(); run.functions.len()];
    for request in requests {
        samples[usize::from(request.identity.function)].push(get_latency(request));
    }
    let requested = run
        .functions
        .iter()
        .zip(samples)
        .filter(|(_, samples)| !samples.is_empty());
    requested
        .map(|(name, samples)| (name.clone(), Percentiles::from_samples(samples)))
        .collect()
}

fn summarize_plans(run: &Run, first_seen: &[&RequestRecord]) -> Option<StackPlans> {
    let runtimes: HashMap<_, _> = run.plan_runtimes.iter().copied().collect();
    let mut plans: Vec<_> = first_seen
        .par_iter()
        .filter(|request| is_stack_plan(run, request))
        .filter_map(|request| {
            let runtime_ms = *runtimes.get(&request.identity)?;
            Some(PlanLatency {
                runtime_ms,
                latency_ms: get_latency(request),
            })
        })
        .collect();
    plans.sort_by_key(|plan| plan.runtime_ms);
    let get_overhead = |plan: &PlanLatency| plan.latency_ms.subtract_micros(plan.runtime_ms * 1000);
    let is_within_target = |plan: &&PlanLatency| {
        get_overhead(plan) <= Latency::from_micros(plan.runtime_ms * 1000 / 20 + 500_000)
    };
    (!plans.is_empty()).then(|| StackPlans {
        within_target: plans.iter().filter(is_within_target).count(),
        overhead_ms: Percentiles::from_samples(plans.iter().map(get_overhead).collect()),
        plans,
    })
}

fn build_series(run: &Run, first_seen: &[&RequestRecord]) -> Vec<SeriesPoint> {
    let mut samples_by_second: BTreeMap<u64, Vec<Latency>> = BTreeMap::new();
    for request in first_seen
        .iter()
        .filter(|request| !is_stack_plan(run, request))
    {
        let second = request.scheduled_us.saturating_sub(run.start_us) / 1_000_000;
        samples_by_second
            .entry(second)
            .or_default()
            .push(get_latency(request));
    }
    let slow_latency = Latency::from_micros(SLOW_REQUEST_US);
    let points = samples_by_second.into_par_iter().map(|(second, samples)| {
        let over_50_ms = samples
            .iter()
            .filter(|&&latency| latency > slow_latency)
            .count();
        let Percentiles {
            count,
            p50,
            p99,
            max,
            ..
        } = Percentiles::from_samples(samples);
        SeriesPoint {
            second,
            count,
            p50,
            p99,
            max,
            over_50_ms,
        }
    });
    points.collect()
}
