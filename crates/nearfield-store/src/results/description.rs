//! All that a [`Builder`](super::Builder) needs of a result besides its record.
//!
//! An export sends it with each record. The sources then decompress the records, and not the one importer.

use nearfield_replication::{ResultFacts, StoredResult};
use serde::{Deserialize, Serialize};

use super::params_filter::{ParamsHash, truncate_digest};

/// An encoded function name and a version.
pub(super) type GroupName<'a> = [&'a [u8]; 2];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Description {
    pub facts: ResultFacts,
    #[serde(with = "postcard::fixint::le")]
    pub params_hash: ParamsHash,
}

pub(super) fn describe_result(result: &StoredResult) -> (GroupName<'_>, Description) {
    let identity = result.get_identity();
    let description = Description {
        facts: ResultFacts::new(result),
        params_hash: truncate_digest(identity.compute_params_sha256()),
    };
    ([identity.function, identity.version], description)
}

/// Numbers group names in the order of their first use.
#[derive(Default)]
pub(super) struct GroupIndexes {
    /// By the length of the function's name, that name and the version.
    indexes: hashbrown::HashMap<Vec<u8>, u32>,
    buffer: Vec<u8>,
}

impl GroupIndexes {
    /// Calls `add_group` if `name` is new.
    pub fn find_index(&mut self, [function, version]: GroupName, add_group: impl FnOnce()) -> u32 {
        self.buffer.clear();
        for part in [&function.len().to_le_bytes(), function, version] {
            self.buffer.extend_from_slice(part);
        }
        let next_index = self.indexes.len() as u32;
        *(self.indexes.entry_ref(&self.buffer[..])).or_insert_with(|| {
            add_group();
            next_index
        })
    }
}
