//! Moves the records of a log segment into the tree.

use std::collections::BTreeSet;

use lsm_tree::AbstractTree;
use nearfield_replication::Table;

use super::values::encode_value;
use super::{CHECKPOINT_KEY, JobKind, NEWEST, Tree};
use crate::checkpoint::Checkpoint;
use crate::compression::Compressor;
use crate::error::{JobResult, Result};
use crate::key::{get_prefix, has_table};
use crate::record::Record;

/// The state that one flush leaves for the next.
pub(crate) struct TreeWriter<'a> {
    tree: &'a Tree,
    pub compressor: Compressor,
    /// The claims in the tree. Most others are deleted before their flush, and need no tombstone.
    claim_keys: BTreeSet<Vec<u8>>,
}

impl<'a> TreeWriter<'a> {
    pub fn new(tree: &'a Tree) -> Result<Self> {
        let prefix = get_prefix(Table::Claims);
        let mut claim_keys = BTreeSet::new();
        tree.visit_keys(&[prefix], &[prefix + 1], usize::MAX, |key| {
            claim_keys.insert(key.to_vec());
        })?;
        Ok(Self {
            tree,
            compressor: Compressor::new(),
            claim_keys,
        })
    }

    /// Adds `records` and `checkpoint` to the tree, durably and atomically. After a failure the
    /// engine must be reopened.
    pub fn flush_records(
        &mut self,
        mut records: Vec<Record<'_>>,
        checkpoint: Option<Checkpoint>,
    ) -> JobResult<()> {
        records.retain(|(key, value)| {
            value.is_some() || !has_table(key, Table::Claims) || self.claim_keys.contains(*key)
        });
        self.tree.run_job(JobKind::Short, |engine| {
            let (tree, sequence) = (&engine.tree, engine.sequence.next());
            for &(key, value) in &records {
                match value {
                    Some(value) => tree.insert(
                        key,
                        &*encode_value(&mut self.compressor, key, value),
                        sequence,
                    ),
                    None => tree.remove(key, sequence),
                };
            }
            if let Some(checkpoint) = checkpoint {
                tree.insert(CHECKPOINT_KEY, checkpoint.encode(), sequence);
            }
            tree.rotate_memtable();
            tree.flush(&tree.get_flush_lock(), NEWEST)
        })?;
        let outcomes = (records.iter())
            .filter(|(key, value)| value.is_some() && has_table(key, Table::Outcomes));
        self.tree.filter.insert_keys(outcomes.map(|(key, _)| *key));
        // Only now, because the retry of a failed flush must write the same tombstones.
        for (key, value) in records
            .iter()
            .filter(|(key, _)| has_table(key, Table::Claims))
        {
            match value {
                Some(_) => self.claim_keys.insert(key.to_vec()),
                None => self.claim_keys.remove(*key),
            };
        }
        Ok(())
    }
}
