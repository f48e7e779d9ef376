//! Writes another store's results to new files.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use nearfield_replication::{
    Import, ImportError, ImportSummary, ResultImporter, StorageError, Window,
};
use nearfield_wire::Shard;
use xxhash_rust::xxh3::xxh3_64;

use super::description::{Description, GroupName};
use super::export::ChunkHeader;
use super::index::{Prefix, compute_prefix};
use super::partition::FULL_FILE_BYTES;
use super::record::{MAX_RECORD_BYTES, Record};
use super::{Builder, NewFile, Results};
use crate::compression::DictionaryId;
use crate::error::{JobError, JobResult};
use crate::space::SpaceMonitor;

/// The prefix and the digest of a result, and whether the record only adds its commit.
type RecordId = (Prefix, u64, bool);

/// The output of a [`DiskImporter`].
pub struct ImportedFiles(pub(crate) Vec<NewFile>);

/// The [`ResultImporter`] of a [`DiskStorage`](crate::DiskStorage). It holds up to 16 MiB of results in
/// memory. It is fastest if it receives the chunks of one export after those of another.
pub struct DiskImporter {
    results: Arc<Results>,
    space: Arc<SpaceMonitor>,
    builder: Builder,
    files: Vec<NewFile>,
    summary: ImportSummary,
    /// The window and the shards of the last chunk.
    block: Option<(Window, Range<Shard>)>,
    /// The records that would add nothing to those that the store has in `block`.
    redundant_records: HashSet<RecordId>,
}

impl DiskImporter {
    pub(crate) fn new(results: Arc<Results>, space: Arc<SpaceMonitor>) -> Self {
        Self {
            results,
            space,
            // The pages are touched only as it fills.
            builder: Builder::for_background(FULL_FILE_BYTES + MAX_RECORD_BYTES as u64),
            files: Vec::new(),
            summary: ImportSummary::default(),
            block: None,
            redundant_records: HashSet::new(),
        }
    }

    /// Returns this store's id for a dictionary of another one.
    pub(super) fn adopt_dictionary(&self, content: &[u8]) -> JobResult<DictionaryId> {
        self.results.dictionaries.adopt_dictionary(content)
    }

    /// `record` must name a dictionary of this store.
    pub(super) fn add_record(
        &mut self,
        record: Record,
        group_name: GroupName,
        description: Description,
    ) -> JobResult<()> {
        (self.summary).add_result(record.key.get_shard(), &description.facts);
        self.builder.add_record(record, group_name, description);
        match self.builder.get_length() < FULL_FILE_BYTES {
            true => Ok(()),
            false => self.write_files(),
        }
    }

    fn write_files(&mut self) -> JobResult<()> {
        let rules = self.results.get_rules();
        (self.files).extend(self.builder.write_files(&self.results, &rules, 0)?);
        Ok(())
    }

    fn load_block(&mut self, window: Window, shards: Range<Shard>) -> Result<(), StorageError> {
        if self.block == Some((window, shards.clone())) {
            return Ok(());
        }
        self.redundant_records.clear();
        for file in self.results.get_view().files.values() {
            let slices = file.read_slices(&shards, &(window..window.saturating_add(1)))?;
            self.results.visit_slices(file, &slices, |_, result| {
                let (prefix, digest) = (compute_prefix(&result.key.0), result.compute_digest());
                let ids = &mut self.redundant_records;
                ids.insert((prefix, digest, result.is_repeated));
                ids.extend(result.is_committed().then_some((prefix, digest, true)));
            })?;
        }
        self.block = Some((window, shards));
        Ok(())
    }
}

/// Removes the first record from `bytes`, with the index of its group's name and its description.
fn take_record<'a>(bytes: &mut &'a [u8]) -> Option<(Record<'a>, u32, Description)> {
    let record = Record::decode(bytes)?;
    let ((group_index, description), remainder) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = remainder;
    Some((record, group_index, description))
}

impl ResultImporter for DiskImporter {
    type Files = ImportedFiles;

    fn add_chunk(&mut self, chunk: &[u8]) -> Result<(), ImportError> {
        let build_error = |reason: &str| ImportError::InvalidChunk(reason.to_owned());
        let (header, mut records): (ChunkHeader, _) = (chunk.split_first_chunk())
            .filter(|(checksum, payload)| **checksum == xxh3_64(payload).to_le_bytes())
            .and_then(|(_, payload)| postcard::take_from_bytes(payload).ok())
            .ok_or_else(|| build_error("checksum mismatch"))?;
        if self.space.get_usage().free_bytes < self.builder.get_length() + chunk.len() as u64 {
            return Err(ImportError::OutOfSpace);
        }
        self.load_block(header.window, header.shards.clone())?;
        let mut local_ids = HashMap::new();
        for (id, content) in &header.dictionaries {
            local_ids.insert(*id, self.adopt_dictionary(content)?);
        }
        while !records.is_empty() {
            let (mut record, group_index, description) =
                take_record(&mut records).ok_or_else(|| build_error("a record is truncated"))?;
            record.dictionary_id = *(local_ids.get(&record.dictionary_id))
                .ok_or_else(|| build_error("a dictionary is missing"))?;
            let [function, version] = (header.group_names.get(group_index as usize))
                .ok_or_else(|| build_error("a version is missing"))?;
            if description.facts.get_window() != header.window
                || !header.shards.contains(&record.key.get_shard())
            {
                return Err(build_error(
                    "a record is no result of the chunk's window and shards",
                ));
            }
            let (prefix, facts) = (compute_prefix(&record.key.0), description.facts);
            let id = (prefix, facts.compute_digest(record.key), facts.is_repeated);
            self.summary.record_receipt(record.key, &facts);
            if !self.redundant_records.contains(&id) {
                self.add_record(record, [function, version], description)?;
            }
        }
        Ok(())
    }

    fn finish(mut self) -> Result<Import<ImportedFiles>, ImportError> {
        self.write_files()?;
        Ok(Import {
            files: ImportedFiles(self.files),
            summary: self.summary,
        })
    }
}

impl From<JobError> for ImportError {
    fn from(error: JobError) -> Self {
        match error {
            JobError::OutOfSpace(_) => Self::OutOfSpace,
            error => Self::Storage(error.into()),
        }
    }
}
