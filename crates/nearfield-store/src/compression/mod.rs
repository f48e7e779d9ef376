//! Compresses each outcome by itself, with a Zstandard dictionary that is trained on earlier ones.
//!
//! A *frame* here is a Zstandard frame without its magic number.

mod files;

use std::cell::RefCell;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
pub(crate) use files::{DictionaryFiles, DictionaryId};
use hashbrown::HashMap;
use zstd::zstd_safe::{
    CParameter, DCtx, DDict, MAGICNUMBER, get_error_name, get_frame_content_size,
};

use crate::error::{JobError, JobResult, Result, build_corruption_error};
use crate::file_reads::ReadMode;
use crate::threads::NO_PANIC;

/// The id of the dictionary that has no content and no file.
const EMPTY_DICTIONARY_ID: DictionaryId = 0;
const COMPRESSION_LEVEL: i32 = 1;
const DICTIONARY_BYTES: usize = 2048;
/// More samples gain nothing, and training takes 0.1 ms for each.
const SAMPLE_COUNT: usize = 256;
/// A dictionary gains little on longer values.
const MAX_SAMPLE_BYTES: usize = 2048;
/// Functions change, so a new dictionary is tried after this many outcomes.
const OUTCOMES_PER_TRAINING: usize = 1 << 20;
/// It is adopted if it needs at most this percentage of the current one's bytes.
const ADOPTION_PERCENTAGE: usize = 95;
/// Exceeds every outcome.
const MAX_CONTENT_BYTES: u64 = 1 << 20;

thread_local! {
    static DECOMPRESSION_CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

pub(crate) struct Compressor {
    pub dictionary_id: DictionaryId,
    context: zstd::bulk::Compressor<'static>,
    outcomes_until_training: usize,
}

impl Compressor {
    /// Starts without a dictionary. A file of an earlier process may have failed its sync.
    pub fn new() -> Self {
        Self::with_dictionary(&[]).expect("an empty dictionary is valid")
    }

    fn with_dictionary(dictionary: &[u8]) -> io::Result<Self> {
        let mut context = zstd::bulk::Compressor::with_dictionary(COMPRESSION_LEVEL, dictionary)?;
        context.set_parameter(CParameter::DictIdFlag(false))?;
        Ok(Self {
            dictionary_id: EMPTY_DICTIONARY_ID,
            context,
            outcomes_until_training: 0,
        })
    }

    /// Trains a dictionary on `outcomes` if one is due, and adopts it if it is better.
    pub fn update_dictionary(
        &mut self,
        outcomes: &[&[u8]],
        dictionaries: &Dictionaries,
    ) -> JobResult<()> {
        self.outcomes_until_training = self.outcomes_until_training.saturating_sub(outcomes.len());
        if self.outcomes_until_training > 0 {
            return Ok(());
        }
        // Outcomes are sorted by a hash, so the first ones are a random sample.
        let samples: Vec<_> = (outcomes.iter().copied())
            .filter(|outcome| outcome.len() <= MAX_SAMPLE_BYTES)
            .take(SAMPLE_COUNT)
            .collect();
        if samples.len() < SAMPLE_COUNT {
            return Ok(());
        }
        if let Ok(dictionary) = zstd::dict::from_samples(&samples, DICTIONARY_BYTES)
            && let Ok(mut candidate) = Self::with_dictionary(&dictionary)
            && 100 * candidate.sum_lengths(&samples)
                <= ADOPTION_PERCENTAGE * self.sum_lengths(&samples)
        {
            candidate.dictionary_id = dictionaries.adopt_dictionary(&dictionary)?;
            *self = candidate;
        }
        self.outcomes_until_training = OUTCOMES_PER_TRAINING;
        Ok(())
    }

    pub fn compress_frame(&mut self, outcome: &[u8]) -> Vec<u8> {
        let mut frame =
            (self.context.compress(outcome)).expect("the buffer has room for any frame");
        frame.drain(..size_of_val(&MAGICNUMBER));
        frame
    }

    fn sum_lengths(&mut self, outcomes: &[&[u8]]) -> usize {
        outcomes
            .iter()
            .map(|outcome| self.compress_frame(outcome).len())
            .sum()
    }
}

pub(crate) struct Dictionary {
    pub content: Bytes,
    prepared: DDict<'static>,
}

impl Dictionary {
    pub fn decompress_frame(&self, frame: &[u8]) -> std::result::Result<Vec<u8>, &'static str> {
        let frame = [&MAGICNUMBER.to_le_bytes(), frame].concat();
        let length = (get_frame_content_size(&frame).ok().flatten())
            .filter(|length| *length <= MAX_CONTENT_BYTES)
            .ok_or("a compressed outcome has no valid length")?;
        let mut outcome = Vec::with_capacity(length as usize);
        DECOMPRESSION_CONTEXT
            .with_borrow_mut(|context| {
                context.decompress_using_ddict(&mut outcome, &frame, &self.prepared)
            })
            .map_err(get_error_name)?;
        Ok(outcome)
    }
}

pub(crate) struct Dictionaries {
    pub files: DictionaryFiles,
    loaded: Mutex<HashMap<DictionaryId, Arc<Dictionary>>>,
    /// The dictionaries that this process has made durable.
    adopted_ids: Mutex<HashMap<Vec<u8>, DictionaryId>>,
}

impl Dictionaries {
    pub fn open(store_directory: &Path) -> Self {
        Self {
            files: DictionaryFiles::new(store_directory),
            loaded: Mutex::default(),
            adopted_ids: Mutex::new([(Vec::new(), EMPTY_DICTIONARY_ID)].into()),
        }
    }

    /// Makes the dictionary with `content` durable, and returns its id.
    pub fn adopt_dictionary(&self, content: &[u8]) -> JobResult<DictionaryId> {
        let mut ids = self.adopted_ids.lock().expect(NO_PANIC);
        if !ids.contains_key(content) {
            let id = (self.files.add_dictionary(content))
                .map_err(|error| JobError::from_engine(error, &self.files.directory))?;
            ids.insert(content.to_vec(), id);
        }
        Ok(ids[content])
    }

    /// Replaces the copies that are damaged on the disk. The lock excludes a dictionary that is being added.
    pub fn repair_copies(&self) -> Result<()> {
        let _adopted_ids = self.adopted_ids.lock().expect(NO_PANIC);
        self.files.repair_copies(ReadMode::Direct)
    }

    pub fn load_dictionary(&self, id: DictionaryId) -> Result<Arc<Dictionary>> {
        let mut loaded = self.loaded.lock().expect(NO_PANIC);
        if !loaded.contains_key(&id) {
            let content = match id {
                EMPTY_DICTIONARY_ID => Bytes::new(),
                _ => self.files.read_dictionary(id)?.into(),
            };
            let prepared = DDict::try_create(&content)
                .ok_or_else(|| self.build_error("a dictionary is invalid"))?;
            loaded.insert(id, Arc::new(Dictionary { content, prepared }));
        }
        Ok(loaded[&id].clone())
    }

    pub fn decompress_frame(&self, id: DictionaryId, frame: &[u8]) -> Result<Vec<u8>> {
        (self.load_dictionary(id)?.decompress_frame(frame))
            .map_err(|reason| self.build_error(reason))
    }

    pub fn build_error(&self, reason: &str) -> nearfield_replication::StorageError {
        build_corruption_error(&self.files.directory, reason)
    }
}
