//! A buffer that other threads and the forwarder read while the event loop appends to it.

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use nearfield_server::grow_buffer;

/// Written bytes are never modified, and a vector that a [`Prefix`] shares is never reallocated.
#[derive(Default)]
pub(super) struct AppendBuffer(Arc<Mutex<Vec<u8>>>);

struct Prefix {
    bytes: *const [u8],
    _owner: Arc<Mutex<Vec<u8>>>,
}

// SAFETY: `bytes` is only read, and `_owner` is `Send`.
unsafe impl Send for Prefix {}

impl AsRef<[u8]> for Prefix {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: `_owner` keeps `bytes` allocated, and `AppendBuffer` neither moves nor modifies them.
        unsafe { &*self.bytes }
    }
}

impl AppendBuffer {
    /// `max_bytes` bounds the buffer's final length.
    pub fn append_chunk(&mut self, chunk: &[u8], max_bytes: usize) {
        if self.lock_vector().spare_capacity_mut().len() < chunk.len() {
            if Arc::get_mut(&mut self.0).is_none() {
                let copy = self.lock_vector().clone();
                self.0 = Arc::new(copy.into());
            }
            grow_buffer(&mut self.lock_vector(), chunk.len(), max_bytes);
        }
        self.lock_vector().extend_from_slice(chunk);
    }

    /// Returns the content so far, without copying it.
    pub fn share_content(&self) -> Bytes {
        Bytes::from_owner(Prefix {
            bytes: self.lock_vector().as_slice(),
            _owner: self.0.clone(),
        })
    }

    pub fn get_capacity(&self) -> usize {
        self.lock_vector().capacity()
    }

    fn lock_vector(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_prefixes_survive_growth_and_large_ones_are_not_copied() {
        let content = Vec::from_iter((0..3 << 20).map(|index| (index % 251) as u8));
        let mut buffer = AppendBuffer::default();
        let prefixes = Vec::from_iter(content.chunks(1 << 18).map(|chunk| {
            buffer.append_chunk(chunk, content.len());
            buffer.share_content()
        }));
        drop(buffer);
        for (index, prefix) in prefixes.iter().enumerate() {
            assert!(*prefix == content[..(index + 1) << 18], "prefix {index}");
        }
        assert_eq!(prefixes[4].as_ptr(), prefixes[11].as_ptr());
    }
}
