//! What a load run counts, and its table of phases.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use nearfield_checker::Outcome;
use nearfield_wire::Role;

use super::Situation;
use super::phase_report::PhaseReport;
use super::traffic::RUNTIME;
use crate::function::IMAGE_BYTES;
use crate::load_counters::Counters;
use crate::simulation::Simulation;

const REPORTED_ROLES: [Role; 3] = [Role::Edge, Role::ZoneRouter, Role::Compute];

#[derive(Clone, Debug)]
pub struct LoadReport {
    pub situation: Situation,
    pub phases: Vec<PhaseReport>,
}

impl Simulation {
    pub(super) fn read_counters(&self) -> Counters {
        let (history, processors) = (&self.recorder.history, &self.network.cpu.processors);
        Counters {
            time: self.timeline.now,
            request_count: history.requests.len(),
            execution_count: history.executions.as_ref().map_or(0, Vec::len),
            dial_count: self.network.dial_count,
            busy_times: processors
                .iter()
                .map(|processor| processor.busy_time)
                .collect(),
            ..self.load_counters.clone()
        }
    }

    pub(super) fn report_phase(&self, name: &str, start: &Counters, end: &Counters) -> PhaseReport {
        let ids = start.request_count..end.request_count;
        let (mut failure_counts, mut latencies) = (BTreeMap::new(), Vec::new());
        for id in ids.clone() {
            let request = &self.recorder.history.requests[id];
            let reply = request.reply.expect("every deadline has passed");
            let latency = match reply.outcome {
                Outcome::Result(_) => Duration::from_micros(reply.received_us - request.sent_us),
                Outcome::Failure(code) => {
                    *failure_counts.entry(code.as_str()).or_default() += 1;
                    Duration::MAX
                }
            };
            latencies.extend((!self.workload.calls[id].is_repeat).then_some(latency));
        }
        latencies.sort_unstable();
        let (seconds, request_count) = ((end.time - start.time).as_secs_f64(), ids.len() as f64);
        let get_change = |read: &dyn Fn(&Counters) -> u64| (read(end) - read(start)) as f64;
        let worker_count =
            self.scenario.topology.compute_count * self.scenario.compute.slots as usize;
        PhaseReport {
            name: name.into(),
            request_rate: request_count / seconds,
            result_rate: (ids.len() - failure_counts.values().sum::<usize>()) as f64 / seconds,
            failure_counts,
            latencies: [50, 99].map(|percent| latencies[latencies.len() * percent / 100]),
            interests_per_request: get_change(&|counters| counters.compute_interest_count)
                / request_count,
            handoffs_per_request: get_change(&|counters| counters.handoff_count) / request_count,
            image_counts: [0, 1, 2, 3].map(|index| {
                get_change(&|counters| counters.input_bytes[index])
                    / (IMAGE_BYTES * latencies.len()) as f64
            }),
            dial_rate: get_change(&|counters| counters.dial_count) / seconds,
            worker_utilization: get_change(&|counters| counters.execution_count as u64)
                * RUNTIME.as_secs_f64()
                / (seconds * worker_count as f64),
            cpu_utilizations: REPORTED_ROLES.map(|role| {
                let hosts = self
                    .list_hosts(role)
                    .filter(|host| self.hosts[*host].start_count > 0);
                let indexes =
                    BTreeSet::from_iter(hosts.flat_map(|host| self.network.cpu.find_index(host)));
                let values = indexes
                    .iter()
                    .map(|index| end.compute_utilization(start, *index));
                [
                    values.clone().sum::<f64>() / indexes.len() as f64,
                    values.fold(0.0, f64::max),
                ]
            }),
        }
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<17} req/s  results  p50  p99 Interests hand-offs  images: dev zone node peer dials/s workers  CPU %: edge    zone compute",
            self.situation
        )?;
        for phase in &self.phases {
            let [p50, p99] = phase.latencies.map(|latency| match latency {
                Duration::MAX => "-".into(),
                latency => latency.as_millis().to_string(),
            });
            let images = phase.image_counts.map(|count| format!("{count:5.2}"));
            let cpu = (phase.cpu_utilizations).map(|[mean, max]| {
                format!("{:>8}", format!("{:.0}/{:.0}", 100.0 * mean, 100.0 * max))
            });
            let failures =
                (phase.failure_counts.iter()).map(|(code, count)| format!("  {count} {code}"));
            writeln!(
                formatter,
                "  {:<14} {:6.0} {:7.3}% {p50:>4} {p99:>4} {:9.2} {:9.3}        {} {:7.0} {:6.0}%     {}{}",
                phase.name,
                phase.request_rate,
                100.0 * phase.get_result_share(),
                phase.interests_per_request,
                phase.handoffs_per_request,
                images.concat(),
                phase.dial_rate,
                100.0 * phase.worker_utilization,
                cpu.concat(),
                String::from_iter(failures),
            )?;
        }
        Ok(())
    }
}
