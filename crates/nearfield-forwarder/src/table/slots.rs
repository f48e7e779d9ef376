//! An array that grows by chunks.
//!
//! Doubling a vector of millions of entries would pause the router for the copy.

use std::ops::{Index, IndexMut};

/// A power of two, so that the allocator rounds a chunk up by little.
const CHUNK_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub struct Slots<T> {
    chunks: Vec<Box<[Option<T>]>>,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { chunks: Vec::new() }
    }
}

impl<T> Slots<T> {
    const CHUNK_LENGTH: usize = CHUNK_BYTES / size_of::<Option<T>>();

    /// Adds empty slots until `index` exists.
    pub fn ensure_index(&mut self, index: usize) {
        while self.chunks.len() <= index / Self::CHUNK_LENGTH {
            self.chunks
                .push((0..Self::CHUNK_LENGTH).map(|_| None).collect());
        }
    }
}

impl<T> Index<usize> for Slots<T> {
    type Output = Option<T>;

    #[inline]
    fn index(&self, index: usize) -> &Option<T> {
        &self.chunks[index / Self::CHUNK_LENGTH][index % Self::CHUNK_LENGTH]
    }
}

impl<T> IndexMut<usize> for Slots<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut Option<T> {
        &mut self.chunks[index / Self::CHUNK_LENGTH][index % Self::CHUNK_LENGTH]
    }
}
