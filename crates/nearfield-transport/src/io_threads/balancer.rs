//! Decides which thread serves each connection. Every load is a fraction of one core.

use std::time::Duration;

use nearfield_wire::Time;

/// Below this sustained load a message rarely waits for the protocol thread, and a second thread would
/// only add its wake-ups.
const START_LOAD: f32 = 0.5;
/// One interval at this load suffices. A few frames take a lightly loaded node above `START_LOAD`.
const BURST_START_LOAD: f32 = 0.85;
/// The weight of one interval in the sustained load, which thus covers about 100 ms.
const SUSTAINED_WEIGHT: f32 = 0.25;
/// The connections return once the sustained load has been below this for `STOP_DELAY`.
const STOP_LOAD: f32 = 0.4;
/// Replaces both while the host is short of cores. Another thread then takes its time from the others,
/// so it pays only for a load that one thread can hardly carry.
const SHORTAGE_LOAD: f32 = 0.8;
const STOP_DELAY: Duration = Duration::from_secs(1);
/// An I/O thread is filled to this load before the next is used, since a busy thread needs fewer wake-ups.
const TARGET_LOAD: f32 = 0.5;
/// An I/O thread above this load gives connections away.
const MAX_LOAD: f32 = 0.7;
/// A move between I/O threads must lower the higher load of the two by this much.
const MIN_GAIN: f32 = 0.1;

/// After this long without an overloaded thread, the connections gather on as many threads as have
/// an average of `MIN_LOAD` each.
const GATHER_DELAY: Duration = Duration::from_secs(1);
const MIN_LOAD: f32 = 0.25;
/// The weight of one interval in the average load.
const AVERAGE_WEIGHT: f32 = 0.05;

/// A connection that was active in the last interval.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ConnectionLoad {
    /// `None` stands for the protocol thread.
    pub thread_index: Option<usize>,
    pub load: f32,
}

#[derive(Default)]
pub(super) struct Balancer {
    /// The protocol thread often waits for a core.
    pub lacks_cores: bool,
    /// The I/O threads are in use until then.
    stop_time: Time,
    gather_time: Time,
    /// Of all I/O threads together.
    average_load: f32,
    /// Of those and the protocol thread.
    sustained_load: f32,
}

impl Balancer {
    /// Returns whether to use the I/O threads, and if so assigns one of them to all `connections`.
    pub fn assign_threads(
        &mut self,
        now: Time,
        protocol_load: f32,
        thread_count: usize,
        connections: &mut [ConnectionLoad],
    ) -> bool {
        let mut thread_loads = vec![0.0; thread_count];
        for connection in &*connections {
            if let Some(index) = connection.thread_index {
                thread_loads[index] += connection.load;
            }
        }
        let io_load: f32 = thread_loads.iter().sum();
        self.average_load += AVERAGE_WEIGHT * (io_load - self.average_load);
        let total_load = protocol_load + io_load;
        self.sustained_load += SUSTAINED_WEIGHT * (total_load - self.sustained_load);
        let min_load = match now < self.stop_time {
            _ if self.lacks_cores => SHORTAGE_LOAD,
            true => STOP_LOAD,
            false => START_LOAD,
        };
        // After an idle period, which is one long interval, the sustained load is outdated.
        if protocol_load >= BURST_START_LOAD || self.sustained_load.min(total_load) >= min_load {
            self.stop_time = now + STOP_DELAY;
        }
        if now >= self.stop_time {
            return false;
        }
        if thread_loads.iter().any(|&load| load > MAX_LOAD) {
            self.gather_time = now + GATHER_DELAY;
        }
        let needed_count = match now < self.gather_time {
            true => thread_count,
            false => (self.average_load.max(io_load) / MIN_LOAD).ceil() as usize,
        };
        for ConnectionLoad { thread_index, load } in connections {
            if let Some(index) = thread_index.take_if(|index| *index >= needed_count) {
                thread_loads[index] -= *load;
            }
            if thread_index.is_some_and(|index| thread_loads[index] <= MAX_LOAD) {
                continue;
            }
            let target = select_thread(&thread_loads, *load);
            if let Some(source) = *thread_index {
                if thread_loads[target] + *load + MIN_GAIN > thread_loads[source] {
                    continue;
                }
                thread_loads[source] -= *load;
            }
            thread_loads[target] += *load;
            *thread_index = Some(target);
        }
        true
    }
}

/// Returns the first thread that has room for `added_load`, or else the least loaded one.
fn select_thread(thread_loads: &[f32], added_load: f32) -> usize {
    let mut indexes = 0..thread_loads.len();
    let compare_loads = |a: &usize, b: &usize| thread_loads[*a].total_cmp(&thread_loads[*b]);
    (indexes.clone())
        .find(|&index| thread_loads[index] + added_load <= TARGET_LOAD)
        .or_else(|| indexes.by_ref().min_by(compare_loads))
        .expect("there is an I/O thread")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one interval with three I/O threads, and returns the connections' threads if those are in use.
    fn assign_threads(
        balancer: &mut Balancer,
        now_ms: u64,
        protocol_load: f32,
        connections: &[(Option<usize>, f32)],
    ) -> Option<Vec<usize>> {
        let convert = |&(thread_index, load)| ConnectionLoad { thread_index, load };
        let mut connections = Vec::from_iter(connections.iter().map(convert));
        let now = Time::from_millis(now_ms);
        (balancer.assign_threads(now, protocol_load, 3, &mut connections)).then(|| {
            Vec::from_iter((connections.iter()).map(|connection| connection.thread_index.unwrap()))
        })
    }

    #[test]
    fn threads_are_used_from_a_sustained_load_until_the_total_load_has_stayed_low() {
        let (balancer, mut now_ms) = (&mut Balancer::default(), 0);
        for (interval_count, protocol_load, connection, is_used) in [
            (40, 0.45, (None, 0.3), false),
            (4, 0.55, (None, 0.3), true),
            (80, 0.2, (Some(0), 0.3), true),
            (36, 0.1, (Some(0), 0.1), true),
            (8, 0.1, (Some(0), 0.1), false),
            (1, 0.7, (None, 0.6), false),
            (1, 0.9, (None, 0.8), true),
        ] {
            let intervals = (0..interval_count).map(|_| {
                now_ms += 25;
                assign_threads(balancer, now_ms, protocol_load, &[connection])
            });
            let threads = Vec::from_iter(intervals).pop().flatten();
            assert_eq!(threads.is_some(), is_used, "at {now_ms} ms");
        }
    }

    #[test]
    fn host_that_lacks_cores_needs_a_higher_load_for_the_threads() {
        for (protocol_load, is_used) in [(0.7, false), (0.82, true)] {
            let balancer = &mut Balancer {
                lacks_cores: true,
                ..Balancer::default()
            };
            let intervals =
                (0..40).map(|index| assign_threads(balancer, 25 * index, protocol_load, &[]));
            let threads = Vec::from_iter(intervals).pop().flatten();
            assert_eq!(threads.is_some(), is_used, "protocol_load={protocol_load}");
        }
    }

    #[test]
    fn brief_bursts_do_not_keep_the_threads_in_use() {
        let balancer = &mut Balancer::default();
        assert!(assign_threads(balancer, 0, 1.0, &[]).is_some());
        for index in 1..200 {
            let protocol_load = if index % 8 == 0 { 0.6 } else { 0.1 };
            let threads = assign_threads(balancer, 25 * index, protocol_load, &[]);
            assert_eq!(threads.is_some(), index < 40, "in interval {index}");
        }
    }

    #[test]
    fn connections_fill_as_few_threads_as_their_load_needs() {
        let threads = assign_threads(&mut Balancer::default(), 0, 1.0, &[(None, 0.2); 4]);
        assert_eq!(threads.unwrap(), [0, 0, 1, 1]);
    }

    #[test]
    fn connections_gather_some_time_after_an_overload() {
        let balancer = &mut Balancer::default();
        let idle_connections = [(Some(0), 0.1), (Some(2), 0.1)];
        assign_threads(balancer, 0, 1.0, &[(Some(0), 0.9)]);
        for (now_ms, expected) in [(500, [0, 2]), (1500, [0, 0])] {
            let threads = assign_threads(balancer, now_ms, 1.0, &idle_connections);
            assert_eq!(threads.unwrap(), expected);
        }
    }

    #[test]
    fn overloaded_thread_gives_connections_away_only_if_that_helps() {
        for (connections, expected) in [
            (&[(Some(0), 0.33); 3][..], &[1, 0, 0][..]),
            (&[(Some(0), 1.0)], &[0]),
            (&[(Some(0), 0.9), (Some(0), 0.05)], &[0, 1]),
            (
                &[
                    (Some(0), 0.4),
                    (Some(0), 0.4),
                    (Some(1), 0.6),
                    (Some(2), 0.6),
                ],
                &[0, 0, 1, 2],
            ),
        ] {
            let threads = assign_threads(&mut Balancer::default(), 0, 1.0, connections);
            assert_eq!(threads.unwrap(), expected);
        }
    }
}
