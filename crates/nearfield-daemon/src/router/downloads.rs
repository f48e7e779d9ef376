//! Bounds the memory of large results that HTTP callers are reading.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nearfield_forwarder::LocalResult;
use nearfield_wire::{Failure, Sha256Digest};

/// A multiple of 3, so that base64 chunks concatenate without padding.
const CHUNK_BYTES: usize = 48 << 10;
/// A result that has been held this long may be evicted for a device that holds less.
const SLOW_READER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER_MS: u32 = 1000;

/// One copy of a result for all its readers. It is `None` once evicted.
type SharedContent = RefCell<Option<Bytes>>;

pub(crate) struct DownloadTable {
    capacity_bytes: usize,
    results: RefCell<HashMap<Sha256Digest, HeldResult>>,
}

struct HeldResult {
    content: Weak<SharedContent>,
    length: usize,
    /// The first reader, which is charged for the result.
    device: String,
    started_at: Instant,
}

impl DownloadTable {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            results: RefCell::default(),
        }
    }

    /// Moves the content out of `result`. Fails with busy if there is no memory for it.
    pub fn start_download(
        &self,
        now: Instant,
        device: &str,
        result: &mut LocalResult,
        drain_guard: Arc<()>,
    ) -> Result<Download, Failure> {
        let length = result.content.len();
        let mut content = Rc::new(RefCell::new(Some(std::mem::take(&mut result.content))));
        if let Some(sha256) = result.large_content_sha256 {
            let results = &mut *self.results.borrow_mut();
            if let Some(shared) = results.get(&sha256).and_then(|held| held.content.upgrade()) {
                content = shared;
            } else {
                self.reclaim_memory(now, results, device, length)?;
                let (content, device) = (Rc::downgrade(&content), device.into());
                results.insert(
                    sha256,
                    HeldResult {
                        content,
                        length,
                        device,
                        started_at: now,
                    },
                );
            }
        }
        Ok(Download {
            content,
            offset: 0,
            _drain_guard: drain_guard,
        })
    }

    /// Makes space for `length` bytes at the expense of slow devices that hold more than `device` would.
    fn reclaim_memory(
        &self,
        now: Instant,
        results: &mut HashMap<Sha256Digest, HeldResult>,
        device: &str,
        length: usize,
    ) -> Result<(), Failure> {
        results.retain(|_, held| held.content.strong_count() > 0);
        while results.values().map(|held| held.length).sum::<usize>() + length > self.capacity_bytes
        {
            let mut device_bytes = HashMap::from([(device, length)]);
            for held in results.values() {
                *device_bytes.entry(&held.device).or_default() += held.length;
            }
            let victim = (results.iter())
                .filter(|(_, held)| held.started_at + SLOW_READER_TIMEOUT <= now)
                .map(|(sha256, held)| (device_bytes[&*held.device], *sha256))
                .max()
                .filter(|(byte_count, _)| *byte_count > device_bytes[device]);
            let Some(held) = victim.and_then(|(_, sha256)| results.remove(&sha256)) else {
                let message = "large results in transit fill the router's max_transfer_bytes";
                return Err(Failure::new_busy(message, RETRY_AFTER_MS));
            };
            held.content.upgrade().map(|content| content.take());
        }
        Ok(())
    }
}

/// One reader's position in a result. It delays the router's exit.
pub(crate) struct Download {
    content: Rc<SharedContent>,
    offset: usize,
    _drain_guard: Arc<()>,
}

impl Download {
    /// Returns the unread bytes, or `None` after an eviction. Keeping them defeats the eviction.
    pub fn get_remainder(&self) -> Option<Bytes> {
        Some(self.content.borrow().as_ref()?.slice(self.offset..))
    }

    /// Passes the next chunk to `encode`, which returns the number of bytes that it has consumed.
    /// Returns `None` at the end, and after an eviction.
    pub fn read_chunk<T>(&mut self, encode: impl FnOnce(&[u8]) -> (usize, T)) -> Option<T> {
        let (byte_count, encoded) = encode(self.get_remainder()?.chunks(CHUNK_BYTES).next()?);
        self.offset += byte_count;
        Some(encoded)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use nearfield_wire::compute_sha256;

    use super::*;

    pub fn create_result(content: Vec<u8>) -> LocalResult {
        LocalResult {
            reference: None,
            version: "1".into(),
            params_sha256: [0; 32],
            large_content_sha256: Some(compute_sha256(&content)),
            content: content.into(),
            trace: Default::default(),
        }
    }

    #[test]
    fn readers_share_one_copy_and_a_slow_device_yields_to_a_smaller_one() {
        let (table, start) = (DownloadTable::new(1000), Instant::now());
        let start_download = |seconds, device, byte, length| {
            let now = start + Duration::from_secs(seconds);
            table.start_download(
                now,
                device,
                &mut create_result(vec![byte; length]),
                Arc::default(),
            )
        };
        let readers = Vec::from_iter((0..60).map(|_| start_download(0, "slow", 1, 900).unwrap()));
        let get_address = |reader: &Download| reader.get_remainder().unwrap().as_ptr();
        assert!(
            readers
                .iter()
                .all(|reader| get_address(reader) == get_address(&readers[0]))
        );

        assert!(start_download(1, "tablet", 2, 200).is_err());
        assert!(start_download(5, "slow", 2, 200).is_err());
        assert!(start_download(5, "tablet", 2, 900).is_err());
        let tablet = start_download(5, "tablet", 2, 200).unwrap();
        assert!(
            readers
                .iter()
                .all(|reader| reader.get_remainder().is_none())
        );
        drop(tablet);
        assert!(start_download(5, "slow", 3, 1000).is_ok());
    }
}
