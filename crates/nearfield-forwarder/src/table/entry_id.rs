//! The identifier of a PIT entry.

/// Names one entry. It is also the PIT token of the entry's Interests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId {
    pub(super) index: u32,
    /// Distinguishes the entry from earlier ones in the same slot.
    pub(super) generation: u32,
}

impl EntryId {
    pub fn to_token(self) -> u64 {
        u64::from(self.generation) << 32 | u64::from(self.index)
    }
}
