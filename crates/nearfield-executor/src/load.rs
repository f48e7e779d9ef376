//! The delay that this node reports to its routers, and when a change is worth a message.

use std::time::Duration;

use nearfield_wire::link::{FunctionLoad, LinkMessage, LoadReport};
use nearfield_wire::{FaceId, Outbox, Time};

use crate::catalog::Catalog;

/// The weight of one claim in the mean.
const CLAIM_WEIGHT: f64 = 1.0 / 16.0;

/// A slower claim counts as this long, so that one pause does not dominate the mean.
const MAX_CLAIM_SAMPLE: Duration = Duration::from_millis(250);

/// Routers avoid a slow node, which then has no claims to measure. So the mean decays, until they
/// send it requests again.
const CLAIM_TIME_HALF_LIFE: Duration = Duration::from_secs(1);

/// A delay is reported again once it has changed by this much, and by a quarter. Both must be well
/// below what a zone router tolerates, or an old report would hide a delay that exceeds it.
const MIN_REPORTED_CHANGE_MS: u32 = 5;

/// The least time between two reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Debug, Default)]
pub(crate) struct LoadMonitor {
    /// A claim crosses this node's event loop, its links and a disk, so any of them slows it.
    mean_claim_time: Duration,
    sampled_at: Time,
    /// Each served function's index, and its delay in the last report.
    reported_delays: Vec<(usize, u32)>,
    /// The zone routers that understand load reports.
    subscribers: Vec<FaceId>,
    next_check: Time,
    pub reaches_replicas: bool,
}

impl LoadMonitor {
    pub fn record_claim(&mut self, now: Time, duration: Duration) {
        let sample = duration.min(MAX_CLAIM_SAMPLE).mul_f64(CLAIM_WEIGHT);
        self.mean_claim_time = self.get_claim_time(now).mul_f64(1.0 - CLAIM_WEIGHT) + sample;
        self.sampled_at = now;
    }

    /// Returns the time that a request spends in its claim and its store, which take equally long.
    pub fn get_overhead(&self, now: Time) -> Duration {
        2 * self.get_claim_time(now)
    }

    fn get_claim_time(&self, now: Time) -> Duration {
        let age = (now - self.sampled_at).div_duration_f64(CLAIM_TIME_HALF_LIFE);
        self.mean_claim_time.div_f64(1.0 + age * age)
    }

    /// Returns whether to compare the delays with the last report now.
    pub fn start_check(&mut self, now: Time) -> bool {
        let is_due = self.next_check <= now;
        if is_due {
            self.next_check = now + REPORT_INTERVAL;
        }
        is_due
    }

    /// Makes the next check due, after an event that may end a `CANNOT_SERVE`.
    pub fn request_check(&mut self) {
        self.next_check = Time::ZERO;
    }

    /// Sends `delays` to the subscribers, if they differ enough from the last report.
    pub fn update_report(
        &mut self,
        delays: &[(usize, u32)],
        catalog: &Catalog,
        out: &mut impl Outbox,
    ) {
        let is_similar = |((index, new), (reported_index, old)): (&(usize, u32), &(usize, u32))| {
            index == reported_index
                && new.abs_diff(*old) <= MIN_REPORTED_CHANGE_MS.max(new.min(old) / 4)
        };
        let has_changed = delays.len() != self.reported_delays.len()
            || !delays.iter().zip(&self.reported_delays).all(is_similar);
        if has_changed {
            self.reported_delays = delays.to_vec();
            self.send_report(&self.subscribers, catalog, out);
        }
    }

    pub fn add_subscriber(&mut self, face: FaceId, catalog: &Catalog, out: &mut impl Outbox) {
        self.subscribers.push(face);
        self.send_report(&[face], catalog, out);
    }

    pub fn remove_subscriber(&mut self, face: FaceId) {
        self.subscribers.retain(|subscriber| *subscriber != face);
    }

    fn send_report(&self, faces: &[FaceId], catalog: &Catalog, out: &mut impl Outbox) {
        let delays = self.reported_delays.iter();
        let functions = delays.map(|&(index, delay_ms)| {
            let config = catalog.get_installed(index);
            FunctionLoad {
                function: config.name.clone(),
                version: config.version.clone(),
                delay_ms,
            }
        });
        let message = LinkMessage::Load(LoadReport {
            functions: functions.collect(),
        });
        faces.iter().for_each(|face| message.send(*face, out));
    }
}
