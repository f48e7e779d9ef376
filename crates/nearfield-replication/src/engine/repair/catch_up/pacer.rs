//! Limits the rate at which a replica that is saving outcomes sends its peers outcomes by key.
//!
//! The source has the limit because all receivers share its event loop and its disk. See
//! `journal/zone-loss.md`.

use nearfield_wire::Time;

use crate::Storage;
use crate::database::Database;
use crate::limits::{COPIES_PER_WRITE, COPY_INTERVAL, MAX_FETCH_KEYS, PACED_FETCH_KEYS};
use crate::message::{CatchUpMessage, ListRequest};

/// The last batch that this node has sent.
#[derive(Default)]
pub(in crate::engine) struct Pacer {
    send_time: Time,
    /// The end of the change log at `send_time`.
    sequence: u64,
    outcome_count: usize,
}

/// Returns whether `message` is a request that reads storage. A routine poll reads only memory.
pub(super) fn is_paced(database: &Database<impl Storage>, message: &CatchUpMessage) -> bool {
    match message {
        CatchUpMessage::List(ListRequest::Changes(request)) => {
            database.find_stored_changes(request.position).is_some()
        }
        CatchUpMessage::List(ListRequest::Outcomes { .. }) | CatchUpMessage::Fetch(_) => true,
        _ => false,
    }
}

impl Pacer {
    /// Records a batch that has cost as much as reading `outcome_count` outcomes.
    pub fn record_batch(
        &mut self,
        now: Time,
        database: &Database<impl Storage>,
        outcome_count: usize,
    ) {
        *self = Self {
            send_time: now,
            sequence: database.get_log_end().sequence,
            outcome_count,
        };
    }

    /// Returns the earliest time at which to handle `message`.
    pub fn get_resume_time(
        &self,
        database: &Database<impl Storage>,
        message: &CatchUpMessage,
    ) -> Time {
        if is_paced(database, message) && self.count_credits(database) < self.outcome_count {
            self.send_time + COPY_INTERVAL * self.outcome_count as u32
        } else {
            Time::ZERO
        }
    }

    /// Returns the most outcomes in the next reply.
    pub fn get_batch_size(&self, database: &Database<impl Storage>) -> usize {
        (self.count_credits(database)).clamp(PACED_FETCH_KEYS, MAX_FETCH_KEYS)
    }

    /// Returns how many copies the writes since the last batch allow. They keep the copy rate above
    /// any write rate. A replica without recent writes has no limit.
    fn count_credits(&self, database: &Database<impl Storage>) -> usize {
        if database.recent_writes.is_empty() {
            return usize::MAX;
        }
        (database.get_log_end().sequence - self.sequence) as usize * COPIES_PER_WRITE
    }
}
