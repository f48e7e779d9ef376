//! Remembers ended submissions, so that a holder that has missed an end does not spread its copy again.
//!
//! Most tombstones are never needed, because every holder has received them. The others are also
//! *retained* in a table of their own, from which ordinary jobs do not evict them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::{Engine, Storage};
use nearfield_wire::{FaceId, Time};

use super::{Submission, Tombstone};
use crate::recent_map::RecentMap;

/// The chunk of a tombstone. It has a sequence number, which orders evictions, and then the renewals
/// of a [`Tombstone::Finished`].
pub(super) const TOMBSTONE_INDEX: u32 = u32::MAX;

/// Set in the sequence number of a retained tombstone.
const RETAINED_FLAG: u64 = 1 << 63;

/// A holder whose face closes may not have received or synced the tombstones of this period.
const UNCONFIRMED_PERIOD: Duration = Duration::from_secs(30);

/// Limits the memory of each face, and the writes when it closes.
const MAX_UNCONFIRMED_COUNT: usize = 8192;

#[derive(Default)]
pub(super) struct TombstoneTable {
    recent: RecentMap<u64, Tombstone>,
    /// Takes precedence over `recent`.
    retained: RecentMap<u64, Tombstone>,
    /// By holder, the submissions whose tombstones this node has lately sent to it, with the times.
    unconfirmed_ids: BTreeMap<FaceId, VecDeque<(Time, u64)>>,
    /// The submissions whose tombstones were added, changed or evicted since the last write.
    changed_ids: Vec<u64>,
    last_number: u64,
}

impl TombstoneTable {
    pub fn find_tombstone(&self, id: u64) -> Option<&Tombstone> {
        self.retained.get(id).or_else(|| self.recent.get(id))
    }

    pub fn add_tombstone(&mut self, id: u64, tombstone: &Tombstone) {
        match (self.retained.get_mut(id)).or_else(|| self.recent.get_mut(id)) {
            Some(known) => (self.changed_ids).extend(known.merge(tombstone).then_some(id)),
            None => {
                let evicted_id = self.recent.insert(id, tombstone.clone());
                self.changed_ids.push(id);
                (self.changed_ids).extend(evicted_id.filter(|id| self.retained.get(*id).is_none()));
            }
        }
    }

    /// This node has ended its copy `submission`, and sends the tombstone to the connected holders.
    pub fn record_ended_copy(&mut self, now: Time, submission: &Submission) {
        if submission.may_have_absent_holder {
            return self.retain_tombstone(submission.id);
        }
        for holder in &submission.holders {
            let ids = self.unconfirmed_ids.entry(holder.face).or_default();
            if ids.len() == MAX_UNCONFIRMED_COUNT {
                ids.pop_front();
            }
            while ids
                .front()
                .is_some_and(|(time, _)| now - *time > UNCONFIRMED_PERIOD)
            {
                ids.pop_front();
            }
            ids.push_back((now, submission.id));
        }
    }

    pub fn handle_close(&mut self, face: FaceId) {
        for (_, id) in self.unconfirmed_ids.remove(&face).unwrap_or_default() {
            self.retain_tombstone(id);
        }
    }

    fn retain_tombstone(&mut self, id: u64) {
        if self.retained.get(id).is_none()
            && let Some(tombstone) = self.recent.get(id)
        {
            let evicted_id = self.retained.insert(id, tombstone.clone());
            self.changed_ids.push(id);
            self.changed_ids.extend(evicted_id);
        }
    }

    /// `chunks` has the content of each submission's chunk [`TOMBSTONE_INDEX`].
    pub fn load_tombstones(&mut self, chunks: impl Iterator<Item = (u64, Bytes)>) {
        let tombstones = chunks.map(|(id, chunk)| {
            let (number, tombstone) = decode_tombstone(&chunk);
            ((number, id), tombstone)
        });
        for ((number, id), tombstone) in BTreeMap::from_iter(tombstones) {
            self.last_number = self.last_number.max(number & !RETAINED_FLAG);
            let table = match number & RETAINED_FLAG {
                0 => &mut self.recent,
                _ => &mut self.retained,
            };
            self.changed_ids.extend(table.insert(id, tombstone));
        }
    }

    pub fn write_tombstones(&mut self, now: Time, engine: &mut Engine<impl Storage>) {
        for id in std::mem::take(&mut self.changed_ids) {
            self.last_number += 1;
            let number = match self.retained.get(id) {
                Some(_) => self.last_number | RETAINED_FLAG,
                None => self.last_number,
            };
            let chunk_id = (id, TOMBSTONE_INDEX);
            match self.find_tombstone(id) {
                Some(tombstone) => engine.write_submission_chunk(
                    now,
                    chunk_id,
                    encode_tombstone(number, tombstone),
                ),
                None => engine.delete_submission_chunk(now, chunk_id),
            }
        }
    }
}

fn encode_tombstone(number: u64, tombstone: &Tombstone) -> Bytes {
    let mut chunk = number.to_be_bytes().to_vec();
    if let Tombstone::Finished(renewals) = tombstone {
        chunk.extend(postcard::to_allocvec(renewals).expect("a map has a known length"));
    }
    chunk.into()
}

fn decode_tombstone(chunk: &[u8]) -> (u64, Tombstone) {
    let (number, renewals) = chunk.split_first_chunk().unwrap_or((&[0; 8], &[]));
    let tombstone =
        postcard::from_bytes(renewals).map_or(Tombstone::Unconditional, Tombstone::Finished);
    (u64::from_be_bytes(*number), tombstone)
}
