//! Writes another store's results to new files.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use nearfield_replication::{
    Import, ImportError, ImportSummary, ResultImporter, StorageError, StoredResult, Window,
};
use nearfield_wire::Shard;
use xxhash_rust::xxh3::xxh3_64;

use super::export::{ChunkHeader, list_extents};
use super::index::{Prefix, compute_prefix};
use super::partition::FULL_FILE_BYTES;
use super::record::{MAX_RECORD_BYTES, Record};
use super::{Builder, NewFile, Results};
use crate::compression::DictionaryId;
use crate::error::{JobError, JobResult};
use crate::space::SpaceMonitor;

/// The output of a [`DiskImporter`].
pub struct ImportedFiles(pub(crate) Vec<NewFile>);

/// The [`ResultImporter`] of a [`DiskStorage`](crate::DiskStorage). It holds up to 32 MiB of results in
/// memory. It is fastest if it receives the chunks of one export after those of another.
pub struct DiskImporter {
    results: Arc<Results>,
    space: Arc<SpaceMonitor>,
    builder: Builder,
    files: Vec<NewFile>,
    summary: ImportSummary,
    /// The window and the shards of the last chunk.
    block: Option<(Window, Range<Shard>)>,
    /// The prefix and the digest of each result that the store has in `block`.
    stored_results: HashSet<(Prefix, u64)>,
}

impl DiskImporter {
    pub(crate) fn new(results: Arc<Results>, space: Arc<SpaceMonitor>) -> Self {
        Self {
            results,
            space,
            builder: Builder::default(),
            files: Vec::new(),
            summary: ImportSummary::default(),
            block: None,
            stored_results: HashSet::new(),
        }
    }

    /// Returns this store's id for a dictionary of another one.
    pub(super) fn adopt_dictionary(&self, content: &[u8]) -> JobResult<DictionaryId> {
        self.results.dictionaries.adopt_dictionary(content)
    }

    pub(super) fn add_result(
        &mut self,
        result: &StoredResult,
        dictionary_id: DictionaryId,
        frame: &[u8],
    ) -> JobResult<()> {
        if self.builder.get_length() == 0 {
            // A buffer that grows would be copied, and would end at twice this length.
            self.builder = Builder::for_background(FULL_FILE_BYTES + MAX_RECORD_BYTES as u64);
        }
        self.summary.add_result(result);
        self.builder.add_result(result, dictionary_id, frame);
        match self.builder.get_length() < FULL_FILE_BYTES {
            true => Ok(()),
            false => self.write_files(),
        }
    }

    fn write_files(&mut self) -> JobResult<()> {
        let (builder, rules) = (std::mem::take(&mut self.builder), self.results.get_rules());
        self.files
            .extend(builder.write_files(&self.results, &rules, 0)?);
        Ok(())
    }

    fn load_block(&mut self, window: Window, shards: Range<Shard>) -> Result<(), StorageError> {
        if self.block == Some((window, shards.clone())) {
            return Ok(());
        }
        self.stored_results.clear();
        let blocks = list_extents(&self.results.get_view(), &shards, window)?;
        for (file, range) in blocks.into_iter().flat_map(|(_, extents)| extents) {
            file.visit_records(&self.results.damage, range, |record| {
                let (result, _) = self.results.decode_record(record)?;
                self.stored_results
                    .extend((!result.is_repeated).then(|| identify_result(&result)));
                Ok(())
            })?;
        }
        self.block = Some((window, shards));
        Ok(())
    }
}

fn identify_result(result: &StoredResult) -> (Prefix, u64) {
    (compute_prefix(&result.key.0), result.compute_digest())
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
        let mut dictionaries = HashMap::new();
        for (id, content) in &header.dictionaries {
            let local_id = self.adopt_dictionary(content)?;
            dictionaries.insert(
                *id,
                (
                    local_id,
                    self.results.dictionaries.load_dictionary(local_id)?,
                ),
            );
        }
        while !records.is_empty() {
            let record =
                Record::decode(&mut records).ok_or_else(|| build_error("a record is truncated"))?;
            let (local_id, dictionary) = (dictionaries.get(&record.dictionary_id))
                .ok_or_else(|| build_error("a dictionary is missing"))?;
            let value = dictionary
                .decompress_frame(record.frame)
                .map_err(build_error)?;
            let result = StoredResult::decode(record.key, false, &value)
                .filter(|result| {
                    result.get_window() == header.window
                        && header.shards.contains(&result.key.get_shard())
                })
                .ok_or_else(|| {
                    build_error("a record is no result of the chunk's window and shards")
                })?;
            if !self.stored_results.contains(&identify_result(&result)) {
                self.add_result(&result, *local_id, record.frame)?;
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
