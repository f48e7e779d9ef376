//! Chooses the least time between the ends of two batches. See `journal/paced-event-loop.md`.
//!
//! The end of a batch wakes the log's thread, the I/O threads and the replicas, and each of their answers
//! starts another batch. An event loop thus spends its spare time on wake-ups, its own and its peers', and has
//! none left for a burst. The interval grows with its load, which lowers that load.

use std::time::Duration;

/// Up to this load, as a fraction of one core, a batch ends as soon as no input is ready.
const MIN_LOAD: f32 = 0.45;
/// At this load the interval reaches `MAX_INTERVAL`.
const MAX_LOAD: f32 = 0.85;
const MAX_INTERVAL: Duration = Duration::from_millis(1);
/// The weight of one sample in the average load. A much higher one would make the interval oscillate.
const SAMPLE_WEIGHT: f32 = 0.25;

#[derive(Default)]
pub(super) struct Pacer {
    average_load: f32,
}

impl Pacer {
    pub fn record_load(&mut self, load: f32) {
        self.average_load += SAMPLE_WEIGHT * (load - self.average_load);
    }

    pub fn compute_interval(&self) -> Duration {
        let fraction = (self.average_load - MIN_LOAD) / (MAX_LOAD - MIN_LOAD);
        MAX_INTERVAL.mul_f32(fraction.clamp(0.0, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last intervals of a thread that spends `work_load` on its input, and 200 µs on each batch.
    fn simulate_thread(pacer: &mut Pacer, work_load: f32) -> [Duration; 2] {
        let mut intervals = [Duration::ZERO; 2];
        for _ in 0..100 {
            let interval = pacer.compute_interval();
            let batch_load = Duration::from_micros(200).div_duration_f32(interval);
            pacer.record_load((work_load + batch_load.min(0.4)).min(1.0));
            intervals = [intervals[1], interval];
        }
        intervals
    }

    #[test]
    fn interval_settles_between_its_bounds_and_ends_with_the_load() {
        let pacer = &mut Pacer::default();
        let [previous, interval] = simulate_thread(pacer, 0.35);
        assert!(Duration::ZERO < interval && interval < MAX_INTERVAL);
        assert!(previous.abs_diff(interval) < Duration::from_micros(1));
        let [_, interval] = simulate_thread(pacer, 1.0);
        assert!(interval.abs_diff(MAX_INTERVAL) < Duration::from_micros(1));
        assert_eq!(simulate_thread(pacer, 0.0), [Duration::ZERO; 2]);
    }
}
