//! Shares the memory for incomplete frames, which a peer holds for as long as it takes to finish one.

use std::collections::BTreeMap;

use super::framer::MAX_PARTIAL_BYTES;

/// The share of one device, over all its connections.
const MAX_DEVICE_BYTES: usize = MAX_PARTIAL_BYTES / 4;

/// The bytes of incomplete frames. A `caller` names a device, and is `None` for any other peer. Devices
/// have their own total, so that they cannot make a link between nodes refuse a frame.
#[derive(Default)]
pub(super) struct PartialFrameUsage {
    node_bytes: usize,
    by_caller: BTreeMap<u64, usize>,
    /// Each device counts at most its share, since its small frames are never refused.
    device_bytes: usize,
}

impl PartialFrameUsage {
    /// Returns the bytes that are not available to `caller`, including its own.
    #[inline]
    pub fn get_used_bytes(&self, caller: Option<u64>) -> usize {
        caller.map_or(self.node_bytes, |caller| {
            let own_bytes = self.by_caller.get(&caller).unwrap_or(&0);
            (self.device_bytes).max(MAX_PARTIAL_BYTES - MAX_DEVICE_BYTES + own_bytes)
        })
    }

    /// Records that one face of `caller` holds `new_bytes` instead of `old_bytes`.
    #[inline]
    pub fn record_change(&mut self, caller: Option<u64>, old_bytes: usize, new_bytes: usize) {
        match caller {
            _ if old_bytes == new_bytes => {}
            None => self.node_bytes = self.node_bytes - old_bytes + new_bytes,
            Some(caller) => {
                let old_total = self.by_caller.remove(&caller).unwrap_or(0);
                let new_total = old_total - old_bytes + new_bytes;
                self.by_caller
                    .extend((new_total > 0).then_some((caller, new_total)));
                self.device_bytes -= old_total.min(MAX_DEVICE_BYTES);
                self.device_bytes += new_total.min(MAX_DEVICE_BYTES);
            }
        }
    }
}
