//! Compresses each outcome by itself, with a Zstandard dictionary that is trained on earlier ones.
//!
//! An encoded value is [`MARKER`], the postcard encoding of a dictionary id and a Zstandard frame
//! without its magic number, and padding. Any other value is not compressed, as in format 1.
//! Both kinds then pass through [`escape_value`].

use std::borrow::Cow;
use std::cell::RefCell;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use hashbrown::HashMap;
use lsm_tree::Slice;
use nearfield_replication::Table;
use zstd::zstd_safe::{
    CParameter, DCtx, DDict, MAGICNUMBER, get_error_name, get_frame_content_size,
};

use super::dictionaries::{DictionaryFiles, DictionaryId};
use super::engine::SEPARATED_VALUE_LENGTH;
use super::escaping::{escape_value, unescape_value};
use crate::error::{JobError, JobResult, Result, build_corruption_error};
use crate::key::has_table;
use crate::threads::NO_PANIC;

/// A padded encoding of the integer 0. No outcome of format 1 starts with it, because those start
/// with an integer that postcard wrote.
const MARKER: [u8; 2] = [0x80, 0];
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

thread_local! {
    static DECOMPRESSION_CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

pub(super) struct Compressor {
    dictionary_id: DictionaryId,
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
        decompressor: &Decompressor,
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
            let files = &decompressor.files;
            candidate.dictionary_id = (files.add_dictionary(&dictionary))
                .map_err(|error| JobError::from_engine(error, &files.directory))?;
            *self = candidate;
        }
        self.outcomes_until_training = OUTCOMES_PER_TRAINING;
        Ok(())
    }

    pub fn encode_value<'a>(&mut self, key: &[u8], value: &'a [u8]) -> Cow<'a, [u8]> {
        escape_value(key, self.compress_value(key, value))
    }

    fn compress_value<'a>(&mut self, key: &[u8], value: &'a [u8]) -> Cow<'a, [u8]> {
        if !has_table(key, Table::Outcomes) {
            return value.into();
        }
        let encoded_value = self.compress_outcome(value);
        let min_length = SEPARATED_VALUE_LENGTH as usize;
        if (min_length..=encoded_value.len()).contains(&value.len()) && !value.starts_with(&MARKER)
        {
            return value.into();
        }
        encoded_value.into()
    }

    fn sum_lengths(&mut self, outcomes: &[&[u8]]) -> usize {
        outcomes
            .iter()
            .map(|outcome| self.compress_outcome(outcome).len())
            .sum()
    }

    fn compress_outcome(&mut self, outcome: &[u8]) -> Vec<u8> {
        let frame = self
            .context
            .compress(outcome)
            .expect("the buffer has room for any frame");
        let fields = (self.dictionary_id, &frame[size_of_val(&MAGICNUMBER)..]);
        let mut value = postcard::to_extend(&fields, MARKER.to_vec()).expect("a vector grows");
        // In a value file, an outcome can be salvaged without the tables.
        value.resize(value.len().max(SEPARATED_VALUE_LENGTH as usize), 0);
        value
    }
}

pub(super) struct Decompressor {
    files: DictionaryFiles,
    dictionaries: Mutex<HashMap<DictionaryId, Arc<DDict<'static>>>>,
}

impl Decompressor {
    pub fn open(store_directory: &Path) -> Self {
        let empty_dictionary = (EMPTY_DICTIONARY_ID, Arc::new(DDict::create(&[])));
        Self {
            files: DictionaryFiles::new(store_directory),
            dictionaries: Mutex::new(HashMap::from_iter([empty_dictionary])),
        }
    }

    pub fn decode_value(&self, key: &[u8], value: Slice) -> Result<Bytes> {
        let value = unescape_value(key, value).ok_or_else(|| {
            build_corruption_error(&self.files.directory, "an escaped value is truncated")
        })?;
        match value.strip_prefix(&MARKER) {
            Some(fields) if has_table(key, Table::Outcomes) => {
                self.decompress_outcome(fields).map(Bytes::from)
            }
            _ => Ok(Bytes::from_owner(value)),
        }
    }

    fn decompress_outcome(&self, fields: &[u8]) -> Result<Vec<u8>> {
        let build_error = |reason: &str| build_corruption_error(&self.files.directory, reason);
        let (dictionary_id, frame): (_, &[u8]) = postcard::from_bytes(fields)
            .map_err(|_| build_error("a compressed outcome is truncated"))?;
        let dictionary = self.load_dictionary(dictionary_id)?;
        let frame = [&MAGICNUMBER.to_le_bytes(), frame].concat();
        let length = (get_frame_content_size(&frame).ok().flatten())
            .ok_or_else(|| build_error("a compressed outcome has no length"))?;
        let mut outcome = Vec::with_capacity(length as usize);
        DECOMPRESSION_CONTEXT
            .with_borrow_mut(|context| {
                context.decompress_using_ddict(&mut outcome, &frame, &dictionary)
            })
            .map_err(|code| build_error(get_error_name(code)))?;
        Ok(outcome)
    }

    fn load_dictionary(&self, id: DictionaryId) -> Result<Arc<DDict<'static>>> {
        let mut dictionaries = self.dictionaries.lock().expect(NO_PANIC);
        if !dictionaries.contains_key(&id) {
            dictionaries.insert(
                id,
                Arc::new(DDict::create(&self.files.read_dictionary(id)?)),
            );
        }
        Ok(dictionaries[&id].clone())
    }
}
