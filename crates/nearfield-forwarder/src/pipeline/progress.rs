//! Relays progress from next hops to waiters.

use std::time::Duration;

use nearfield_wire::link::{LinkMessage, ProgressReport};
use nearfield_wire::{InterestFlags, Outbox, Time};

use super::Forwarder;
use crate::table::entry_id::EntryId;
use crate::table::next_hop::HopIndex;
use crate::{LocalEvent, Observer};

const MAX_REPORTS_PER_MESSAGE: usize = 2048;

impl<O: Observer> Forwarder<O> {
    pub(super) fn handle_progress(&mut self, now: Time, hop: HopIndex, reports: &[ProgressReport]) {
        for report in reports {
            if let Some(id) = self.find_awaiting_entry(hop, report.token) {
                self.record_progress(
                    now,
                    id,
                    now - Duration::from_millis(report.age_ms.into()),
                    report.fraction,
                );
            }
        }
    }

    /// Extends the entry's life from `advanced_at`, and passes the report to the waiters that asked
    /// for progress.
    pub(super) fn record_progress(
        &mut self,
        now: Time,
        id: EntryId,
        advanced_at: Time,
        fraction: Option<f32>,
    ) {
        // The timer is left alone: it is set again when it fires, which is cheaper than on every
        // report.
        let entry = self.pit.get_mut(id);
        entry.has_progress |= advanced_at >= entry.last_progress;
        entry.last_progress = entry.last_progress.max(advanced_at);
        let age_ms = (now - advanced_at).as_millis() as u32;
        for waiter in entry
            .iter_waiters()
            .filter(|waiter| waiter.flags.contains(InterestFlags::PROGRESS))
        {
            if let Some((face, token)) = waiter.get_link() {
                self.progress_batches
                    .entry(face)
                    .or_default()
                    .push(ProgressReport {
                        token,
                        age_ms,
                        fraction,
                    });
            } else if waiter.face.id.is_none() && waiter.face.is_open.get() {
                self.replier.local_events.push_back(LocalEvent::Progress {
                    token: waiter.get_numeric_token(),
                    fraction,
                });
            }
        }
    }

    #[inline]
    pub(super) fn send_progress_batches(&mut self, out: &mut impl Outbox) {
        while let Some((face, reports)) = self.progress_batches.pop_first() {
            for chunk in reports.chunks(MAX_REPORTS_PER_MESSAGE) {
                LinkMessage::Progress(chunk.to_vec()).send(face, out);
            }
        }
    }
}
