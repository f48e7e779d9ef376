//! The bound on the memory that pending jobs' inputs occupy.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::reply::Refusal;

#[derive(Debug)]
pub(super) struct MemoryBudget {
    used_bytes: AtomicU64,
    pub capacity_bytes: u64,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            used_bytes: AtomicU64::new(0),
            capacity_bytes,
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }
}

/// A part of a [`MemoryBudget`]. Dropping it returns the bytes.
#[derive(Debug)]
pub(super) struct Reservation {
    budget: Arc<MemoryBudget>,
    byte_count: u64,
}

impl Reservation {
    pub fn new(budget: &Arc<MemoryBudget>) -> Self {
        Self {
            budget: budget.clone(),
            byte_count: 0,
        }
    }

    pub fn add_bytes(&mut self, byte_count: usize) -> Result<(), Refusal> {
        let byte_count = byte_count as u64;
        if self.budget.get_used_bytes() + byte_count > self.budget.capacity_bytes {
            return Err(Refusal::NoInputMemory);
        }
        (self.budget.used_bytes).fetch_add(byte_count, Ordering::Relaxed);
        self.byte_count += byte_count;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        (self.budget.used_bytes).fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
