//! openraft's log storage on the state file.

use std::io;
use std::ops::RangeBounds;

use nearfield_membership::count_encoded_bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};

use super::{Entry, LogId, StateFile, Types, Vote};

const MAX_APPEND_BYTES: usize = 2 << 20;

impl RaftLogReader<Types> for StateFile {
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let state = self.get_state();
        Ok(state
            .entries
            .values()
            .filter(|entry| range.contains(&entry.log_id.index))
            .cloned()
            .collect())
    }

    /// Returns the entries of one append request: the first, and more up to `MAX_APPEND_BYTES`.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut total_bytes = 0;
        let fitting = entries.iter().take_while(|entry| {
            total_bytes += count_encoded_bytes(entry);
            total_bytes <= MAX_APPEND_BYTES
        });
        entries.truncate(fitting.count().max(1));
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_state().vote.clone())
    }
}

impl RaftLogStorage<Types> for StateFile {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let state = self.get_state();
        Ok(LogState {
            last_purged_log_id: state.last_purged.clone(),
            last_log_id: state.get_last_log_id().cloned(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.update_state(|state| state.vote = Some(vote.clone()))
            .await;
        Ok(())
    }

    async fn append<I: IntoIterator<Item = Entry>>(
        &mut self,
        entries: I,
        callback: IOFlushed<Types>,
    ) -> io::Result<()> {
        let entries = entries.into_iter().map(|entry| (entry.log_id.index, entry));
        self.update_state(|state| state.entries.extend(entries))
            .await;
        callback.io_completed(Ok(()));
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let last_index = last_log_id.map(|log_id| log_id.index);
        self.update_state(|state| state.entries.retain(|index, _| Some(*index) <= last_index))
            .await;
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.update_state(|state| {
            state.entries.retain(|index, _| *index > log_id.index);
            state.last_purged = Some(log_id);
        })
        .await;
        Ok(())
    }
}
