//! Chooses the least time between the ends of two batches. See `journal/paced-event-loop.md`.
//!
//! The end of a batch wakes the log's thread, the I/O threads and the replicas, and each of their answers
//! starts another batch. An event loop thus spends its spare time on wake-ups, its own and its peers', and has
//! none left for a burst. The interval grows with its load, which lowers that load.

use std::ops::Range;
use std::time::Duration;

use nearfield_wire::Role;

/// A compute node's interval grows to its maximum over these loads of its protocol thread, in cores.
const COMPUTE_LOADS: Range<f32> = 0.45..0.85;
const MAX_COMPUTE_INTERVAL: Duration = Duration::from_millis(1);
/// A router's wake-ups cost its I/O threads most, so its interval follows their total load.
const ROUTER_LOADS: Range<f32> = 0.6..1.0;
const MAX_ROUTER_INTERVAL: Duration = Duration::from_micros(500);
/// The weight of one sample in the average loads. A much higher one would make the interval oscillate.
const SAMPLE_WEIGHT: f32 = 0.25;

#[derive(Default)]
pub(super) struct Pacer {
    protocol_load: f32,
    io_load: f32,
}

impl Pacer {
    pub fn record_loads(&mut self, protocol_load: f32, io_load: f32) {
        self.protocol_load += SAMPLE_WEIGHT * (protocol_load - self.protocol_load);
        self.io_load += SAMPLE_WEIGHT * (io_load - self.io_load);
    }

    pub fn compute_interval(&self, role: Role) -> Duration {
        let (load, loads, max_interval) = match role {
            Role::Compute => (self.protocol_load, COMPUTE_LOADS, MAX_COMPUTE_INTERVAL),
            _ => (self.io_load, ROUTER_LOADS, MAX_ROUTER_INTERVAL),
        };
        let fraction = (load - loads.start) / (loads.end - loads.start);
        max_interval.mul_f64(fraction.clamp(0.0, 1.0).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last intervals of a compute node that spends `work_load` on its input, and 200 µs on each batch.
    fn simulate_node(pacer: &mut Pacer, work_load: f32) -> [Duration; 2] {
        let mut intervals = [Duration::ZERO; 2];
        for _ in 0..100 {
            let interval = pacer.compute_interval(Role::Compute);
            let batch_load = Duration::from_micros(200).div_duration_f32(interval);
            pacer.record_loads((work_load + batch_load.min(0.4)).min(1.0), 2.0);
            intervals = [intervals[1], interval];
        }
        intervals
    }

    #[test]
    fn interval_settles_between_its_bounds_and_ends_with_the_load() {
        let pacer = &mut Pacer::default();
        let [previous, interval] = simulate_node(pacer, 0.35);
        assert!(Duration::ZERO < interval && interval < MAX_COMPUTE_INTERVAL);
        assert!(previous.abs_diff(interval) < Duration::from_micros(1));
        assert_eq!(simulate_node(pacer, 1.0), [MAX_COMPUTE_INTERVAL; 2]);
        assert_eq!(simulate_node(pacer, 0.0), [Duration::ZERO; 2]);
    }

    #[test]
    fn router_is_paced_only_for_busy_io_threads() {
        for (loads, expected) in [
            ((1.0, 0.5), Duration::ZERO),
            ((0.2, 3.0), MAX_ROUTER_INTERVAL),
        ] {
            let mut pacer = Pacer::default();
            (0..100).for_each(|_| pacer.record_loads(loads.0, loads.1));
            assert_eq!(pacer.compute_interval(Role::Edge), expected);
        }
    }
}
