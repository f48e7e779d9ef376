//! First-seen image requests: their latency against the floor, and where their time went.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use nearfield_checker::RequestRecord;
use serde::Serialize;

use super::get_latency;
use super::percentiles::{Latency, Percentiles};
use crate::bench::floor::FloorSample;
use crate::bench::image_record::ImageRecord;
use crate::bench::image_worker::RUNTIME;
use crate::bench::images::ImageKind;
use crate::bench::run_conditions::Run;

/// They add up to a request's latency. `docs/reference/bench.md` defines them.
pub const PHASE_NAMES: [&str; 9] = [
    "send_lag", "to_node", "upload", "queue", "claim", "hand_off", "work", "store", "reply",
];
const RUNTIME_US: u64 = RUNTIME.as_micros() as u64;
/// The slowest requests are grouped by intervals of this length, to show whether they share a stall.
const INTERVAL_US: u64 = 100_000;

#[derive(Serialize)]
pub struct ImageReport {
    #[serde(flatten)]
    pub whole_run: Comparison,
    /// Empty without `--split-at`.
    pub periods: Vec<Period>,
    pub floor_parts_ms: BTreeMap<&'static str, Percentiles>,
    /// Of the requests with a result, as are the remaining fields.
    pub phases: Vec<Phase>,
    pub slowest: Slowest,
    pub compute_nodes: BTreeMap<String, NodeReport>,
    pub edge_routers: BTreeMap<String, NodeReport>,
}

#[derive(Serialize)]
pub struct Comparison {
    pub first_seen_ms: Percentiles,
    pub without_result: usize,
    /// Includes the work.
    pub floor_ms: Percentiles,
    /// `None` if either p99 is infinite or has no sample.
    pub p99_to_floor: Option<f64>,
}

#[derive(Serialize)]
pub struct Period {
    pub start_s: f64,
    #[serde(flatten)]
    pub comparison: Comparison,
}

#[derive(Serialize)]
pub struct Phase {
    pub name: &'static str,
    #[serde(flatten)]
    pub duration_ms: Percentiles,
    /// The mean among the slowest 1%.
    pub slowest_mean_ms: Latency,
    /// The share of the slowest 1% in which this phase exceeded its median by the most.
    pub slowest_cause_share: f64,
}

/// The slowest 1% of the results.
#[derive(Serialize)]
pub struct Slowest {
    pub mean_bytes: u64,
    /// How many intervals of 100 ms contain the scheduled times of half of them.
    pub intervals_with_half: usize,
}

#[derive(Serialize)]
pub struct NodeReport {
    pub latency_ms: Percentiles,
    pub slowest_share: f64,
    pub phase_p99_ms: BTreeMap<&'static str, Latency>,
}

struct Sample<'a> {
    request: &'a RequestRecord,
    image: &'a ImageRecord,
    latency: Latency,
    phase_us: [u64; PHASE_NAMES.len()],
}

impl<'a> Sample<'a> {
    fn new(request: &'a RequestRecord, image: &'a ImageRecord) -> Self {
        let received_us = request.reply.map_or(0, |reply| reply.received_us);
        // Without an execution, a copy of the request overtook it on the way to the node.
        let (stage_us, finished_us) = (image.execution.as_ref())
            .map_or(([0; _], received_us), |execution| {
                (execution.stage_us.map(u64::from), execution.finished_us)
            });
        let [upload, queue, claim, run, store] = stage_us;
        let outside_us = received_us.saturating_sub(request.sent_us + stage_us.iter().sum::<u64>());
        let to_node = finished_us.saturating_sub(request.sent_us + upload + queue + claim + run);
        let (to_node, work) = (to_node.min(outside_us), run.min(RUNTIME_US));
        let send_lag = request.sent_us.saturating_sub(request.scheduled_us);
        let (hand_off, reply) = (run - work, outside_us - to_node);
        Self {
            request,
            image,
            latency: get_latency(request),
            phase_us: [
                send_lag, to_node, upload, queue, claim, hand_off, work, store, reply,
            ],
        }
    }
}

/// `period_starts` are relative to the start of the run, and omit the first period's.
pub fn summarize_images(
    run: &Run,
    first_seen: &[&RequestRecord],
    images: &[ImageRecord],
    floor: &[FloorSample],
    period_starts: &[Duration],
) -> BTreeMap<ImageKind, ImageReport> {
    let images: HashMap<_, _> = images.iter().map(|image| (image.identity, image)).collect();
    let mut samples_by_kind: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for request in first_seen {
        if let Some(image) = images.get(&request.identity) {
            let samples = samples_by_kind.entry(image.size.kind).or_default();
            samples.push(Sample::new(request, image));
        }
    }
    let reports = samples_by_kind.into_iter().map(|(kind, samples)| {
        let floor = floor.iter().filter(|sample| sample.size.kind == kind);
        let floor: Vec<_> = floor.collect();
        let report = ImageReport::build(run, samples, &floor, period_starts);
        (kind, report)
    });
    reports.collect()
}

impl ImageReport {
    fn build(
        run: &Run,
        mut samples: Vec<Sample>,
        floor: &[&FloorSample],
        period_starts: &[Duration],
    ) -> Self {
        samples.sort_unstable_by_key(|sample| (sample.latency, sample.request.identity));
        let results =
            &samples[..samples.partition_point(|sample| sample.latency < Latency::INFINITE)];
        let slowest = &results[results.len() - results.len().div_ceil(100)..];
        let summarize_floor = |get_micros: fn(&FloorSample) -> u32| {
            summarize_micros(floor.iter().map(|sample| get_micros(sample).into()))
        };
        let attachment = run.topology.get_attachment(run.device_count);
        Self {
            whole_run: Comparison::build(&samples, floor, |_| true),
            periods: summarize_periods(run, &samples, floor, period_starts),
            floor_parts_ms: BTreeMap::from([
                ("network", summarize_floor(|sample| sample.network_us)),
                ("hash", summarize_floor(|sample| sample.hash_us)),
                ("syncs", summarize_floor(|sample| sample.sync_us)),
            ]),
            phases: summarize_phases(results, slowest),
            slowest: Slowest::build(slowest),
            compute_nodes: summarize_nodes(results, slowest.len(), |sample| {
                Some(&sample.image.execution.as_ref()?.node)
            }),
            edge_routers: summarize_nodes(results, slowest.len(), |sample| {
                let edge = attachment.get_edge(sample.request.device);
                Some(&run.topology.edges.get(edge)?.name)
            }),
        }
    }
}

impl Comparison {
    fn build(
        samples: &[Sample],
        floor: &[&FloorSample],
        is_in_period: impl Fn(u64) -> bool,
    ) -> Self {
        let latencies: Vec<_> = (samples.iter())
            .filter(|sample| is_in_period(sample.request.scheduled_us))
            .map(|sample| sample.latency)
            .collect();
        let without_result = (latencies.iter())
            .filter(|&&latency| latency == Latency::INFINITE)
            .count();
        let first_seen_ms = Percentiles::from_samples(latencies);
        let floor = (floor.iter()).filter(|sample| is_in_period(sample.started_us));
        let floor_ms =
            summarize_micros(floor.map(|sample| RUNTIME_US + u64::from(sample.total_us)));
        let p99s = first_seen_ms.p99.as_millis().zip(floor_ms.p99.as_millis());
        Self {
            first_seen_ms,
            without_result,
            floor_ms,
            p99_to_floor: p99s.map(|(latency, floor)| latency / floor),
        }
    }
}

impl Slowest {
    fn build(slowest: &[Sample]) -> Self {
        let mut counts_by_interval: HashMap<_, usize> = HashMap::new();
        for sample in slowest {
            let interval = sample.request.scheduled_us / INTERVAL_US;
            *counts_by_interval.entry(interval).or_default() += 1;
        }
        let mut counts: Vec<_> = counts_by_interval.into_values().collect();
        counts.sort_unstable();
        let (mut covered_count, mut intervals_with_half) = (0, 0);
        while covered_count * 2 < slowest.len() {
            covered_count += counts.pop().expect("the counts add up to all samples");
            intervals_with_half += 1;
        }
        Self {
            mean_bytes: compute_mean(slowest, |sample| sample.image.size.byte_count.into()),
            intervals_with_half,
        }
    }
}

fn summarize_micros(micros: impl Iterator<Item = u64>) -> Percentiles {
    Percentiles::from_samples(micros.map(Latency::from_micros).collect())
}

fn compute_mean(samples: &[Sample], get_value: impl Fn(&Sample) -> u64) -> u64 {
    samples.iter().map(get_value).sum::<u64>() / samples.len().max(1) as u64
}

fn summarize_periods(
    run: &Run,
    samples: &[Sample],
    floor: &[&FloorSample],
    period_starts: &[Duration],
) -> Vec<Period> {
    if period_starts.is_empty() {
        return Vec::new();
    }
    let mut bounds_us = Vec::from_iter(period_starts.iter().map(|start| start.as_micros() as u64));
    bounds_us.extend([0, u64::MAX]);
    bounds_us.sort_unstable();
    let periods = bounds_us.windows(2).map(|bounds_us| Period {
        start_s: bounds_us[0] as f64 / 1e6,
        comparison: Comparison::build(samples, floor, |unix_us| {
            (bounds_us[0]..bounds_us[1]).contains(&unix_us.saturating_sub(run.start_us))
        }),
    });
    periods.collect()
}

fn summarize_phases(results: &[Sample], slowest: &[Sample]) -> Vec<Phase> {
    let mut phases: Vec<_> = (PHASE_NAMES.into_iter().enumerate())
        .map(|(index, name)| Phase {
            name,
            duration_ms: summarize_micros(results.iter().map(|sample| sample.phase_us[index])),
            slowest_mean_ms: Latency::from_micros(compute_mean(slowest, |sample| {
                sample.phase_us[index]
            })),
            slowest_cause_share: 0.0,
        })
        .collect();
    for sample in slowest {
        let cause = (phases.iter_mut().zip(sample.phase_us))
            .max_by_key(|(phase, micros)| micros.saturating_sub(phase.duration_ms.p50.as_micros()));
        cause.expect("there are phases").0.slowest_cause_share += 1.0 / slowest.len() as f64;
    }
    phases
}

/// `results` is sorted by latency, so its last `slowest_count` samples are the slowest.
fn summarize_nodes<'a>(
    results: &'a [Sample],
    slowest_count: usize,
    get_node: impl Fn(&'a Sample) -> Option<&'a String>,
) -> BTreeMap<String, NodeReport> {
    let mut groups: BTreeMap<_, (Vec<_>, u32)> = BTreeMap::new();
    for (rank, sample) in results.iter().rev().enumerate() {
        if let Some(node) = get_node(sample) {
            let (samples, count) = groups.entry(node).or_default();
            samples.push(sample);
            *count += u32::from(rank < slowest_count);
        }
    }
    let reports = groups.into_iter().map(|(node, (samples, count))| {
        let p99s = (0..PHASE_NAMES.len())
            .map(|index| summarize_micros(samples.iter().map(|sample| sample.phase_us[index])).p99);
        let latencies = samples.iter().map(|sample| sample.latency);
        let report = NodeReport {
            latency_ms: Percentiles::from_samples(latencies.collect()),
            slowest_share: f64::from(count) / slowest_count as f64,
            phase_p99_ms: PHASE_NAMES.into_iter().zip(p99s).collect(),
        };
        (node.clone(), report)
    });
    reports.collect()
}
