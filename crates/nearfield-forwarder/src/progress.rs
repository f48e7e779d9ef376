//! Relays progress from next hops to waiters.

use std::collections::{BTreeMap, VecDeque};

use nearfield_wire::link::{LinkMessage, ProgressReport};
use nearfield_wire::{FaceId, InterestFlags, Outbox, Time};

use crate::LocalEvent;
use crate::table::entry::Entry;

const MAX_REPORTS_PER_MESSAGE: usize = 2048;

#[derive(Debug, Default)]
pub struct ProgressRelay {
    /// Reports to send when the current batch of events ends.
    batches: BTreeMap<FaceId, Vec<ProgressReport>>,
}

impl ProgressRelay {
    /// Extends the entry's life from `advanced_at`, and passes the report to the waiters that asked
    /// for progress.
    pub fn record_progress(
        &mut self,
        now: Time,
        entry: &mut Entry,
        advanced_at: Time,
        fraction: Option<f32>,
        local_events: &mut VecDeque<LocalEvent>,
    ) {
        // The timer is left alone: it is set again when it fires, which is cheaper than on every
        // report.
        entry.has_progress |= advanced_at >= entry.last_progress;
        entry.last_progress = entry.last_progress.max(advanced_at);
        let age_ms = (now - advanced_at).as_millis() as u32;
        for waiter in entry
            .iter_waiters()
            .filter(|waiter| waiter.flags.contains(InterestFlags::PROGRESS))
        {
            if let Some((face, token)) = waiter.get_link() {
                self.batches.entry(face).or_default().push(ProgressReport {
                    token,
                    age_ms,
                    fraction,
                });
            } else if waiter.face.id.is_none() && waiter.face.is_open.get() {
                local_events.push_back(LocalEvent::Progress {
                    token: waiter.get_numeric_token(),
                    fraction,
                });
            }
        }
    }

    #[inline]
    pub fn send_batches(&mut self, out: &mut impl Outbox) {
        while let Some((face, reports)) = self.batches.pop_first() {
            for chunk in reports.chunks(MAX_REPORTS_PER_MESSAGE) {
                LinkMessage::Progress(chunk.to_vec()).send(face, out);
            }
        }
    }
}
