//! Carries out bulk copies of results. Their bytes do not pass through the simulated network.

use std::io;

use nearfield_replication::{CopyError, ResultCopy};

use super::Simulation;
use crate::disk::Disk;
use crate::host::{HostId, Input};
use crate::scenario::choose_value;

impl Simulation {
    /// The source pins its results after one delay, and the copy ends after another.
    pub(super) fn start_result_copy(&mut self, host: HostId, copy: ResultCopy<Disk>) {
        let map = self
            .get_compute_process_mut(host)
            .node
            .get_agent()
            .get_map();
        let address = map.expect("an engine has a map")[copy.source]
            .address
            .clone();
        let source = self.network.resolve_address(&address);
        let round_trip_seconds = 2.0 * self.scenario.network.max_latency_seconds;
        let delay = self.timeline.draw_duration(0.0..=round_trip_seconds);
        self.schedule_for_process(host, delay, move |simulation| {
            let export = (simulation.can_copy(source, host))
                .then(|| {
                    simulation
                        .get_compute_process_mut(source)
                        .node
                        .get_executor_mut()
                })
                .and_then(|executor| Some(executor?.get_engine_mut().export_results()));
            let max_seconds = round_trip_seconds + simulation.scenario.max_sync_seconds;
            let factor = choose_value(&mut simulation.timeline.rng, &[1.0, 1.0, 1.0, 8.0]);
            let delay = simulation
                .timeline
                .draw_duration(0.0..=factor * max_seconds);
            simulation.schedule_for_process(host, delay, move |simulation| {
                let id = copy.id;
                let result = match export.filter(|_| simulation.can_copy(source, host)) {
                    Some(mut export) => copy.run(&mut export),
                    None => Err(CopyError::Connection(io::ErrorKind::TimedOut.into())),
                };
                if (result.as_ref()).is_ok_and(|import| import.summary.result_count > 0) {
                    simulation.recorder.coverage.increment("disk", "import");
                }
                simulation.push_input(host, Input::CopyEnded(id, result));
            });
        });
    }

    fn can_copy(&self, source: HostId, receiver: HostId) -> bool {
        self.hosts[source].is_responsive() && self.network.are_connected(source, receiver)
    }
}
