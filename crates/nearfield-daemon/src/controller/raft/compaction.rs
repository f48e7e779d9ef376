//! Bounds the log in bytes. openraft counts only entries, and one entry may hold every version of a function.

use std::time::Duration;

use nearfield_membership::count_encoded_bytes;
use openraft::async_runtime::WatchReceiver;

use super::{Raft, StateFile};

/// Applied entries are purged once the log exceeds this size.
const MAX_LOG_BYTES: usize = 16 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Replaces the applied entries of a log above `MAX_LOG_BYTES` with a snapshot, until Raft stops.
pub async fn compact_log(raft: &Raft, file: &StateFile) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if count_encoded_bytes(&file.get_state().entries) <= MAX_LOG_BYTES {
            continue;
        }
        let metrics = raft.metrics().borrow_watched().clone();
        let convert_error = |error| anyhow::anyhow!("cannot compact the Raft log: {error}");
        if let Some(snapshot) = &metrics.snapshot {
            raft.trigger()
                .purge_log(snapshot.index)
                .await
                .map_err(convert_error)?;
        }
        if metrics.last_applied > metrics.snapshot {
            raft.trigger().snapshot().await.map_err(convert_error)?;
        }
    }
}
