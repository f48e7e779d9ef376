//! The boundary between the writes that are in the tree and those that are only in the log.

/// Where replay starts. Each flush stores one in the tree, atomically with its entries.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Checkpoint {
    /// The first segment that is not in the tree.
    pub next_segment: u64,
    /// A random value per store, so that a stored value cannot imitate a frame.
    pub salt: u64,
}

impl Checkpoint {
    pub fn encode(self) -> Vec<u8> {
        [self.next_segment, self.salt]
            .map(u64::to_le_bytes)
            .concat()
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        let ([next_segment, salt], []) = value.as_chunks() else {
            return None;
        };
        Some(Self {
            next_segment: u64::from_le_bytes(*next_segment),
            salt: u64::from_le_bytes(*salt),
        })
    }
}
