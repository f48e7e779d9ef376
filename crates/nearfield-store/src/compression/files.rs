//! The files of the compression dictionaries. Each has two copies, since many values depend on it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use nearfield_replication::StorageError;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::directory::try_resync_directory;
use crate::error::{PathContext, Result, build_corruption_error, is_out_of_space};
use crate::file_reads::{ReadMode, read_file_range};

const FILE_PREFIX: &str = "dictionary-";
const COPY_EXTENSIONS: [&str; 2] = ["a", "b"];
const TEMPORARY_FILE_NAME: &str = "dictionary.tmp";
/// Ids are random, because values may refer to a dictionary whose files are lost, and another one
/// would decode them to wrong bytes. These take four bytes, and exceed the sequential ids of format 2.
const NEW_IDS: Range<DictionaryId> = 1 << 21..1 << 28;

pub(crate) type DictionaryId = u32;

pub(crate) struct DictionaryFiles {
    pub directory: PathBuf,
}

impl DictionaryFiles {
    pub fn new(store_directory: &Path) -> Self {
        Self {
            directory: store_directory.to_owned(),
        }
    }

    /// Reports corruption only if both copies are damaged.
    pub fn read_dictionary(&self, id: DictionaryId) -> Result<Vec<u8>> {
        match self.read_copies(id, ReadMode::Cached) {
            [Ok(dictionary), _] | [_, Ok(dictionary)] => Ok(dictionary),
            [Err(StorageError::Corrupt(_)), Err(error)] | [Err(error), _] => Err(error),
        }
    }

    /// Makes `dictionary` durable, and returns its id.
    pub fn add_dictionary(&self, dictionary: &[u8]) -> io::Result<DictionaryId> {
        let used_ids = self.list_ids()?;
        let id = std::iter::repeat_with(|| rand::random_range(NEW_IDS))
            .find(|id| !used_ids.contains(id))
            .expect("the iterator is infinite");
        for extension in COPY_EXTENSIONS {
            write_copy(&self.get_path(id, extension), id, dictionary)?;
        }
        File::open(&self.directory)?.sync_all()?;
        Ok(id)
    }

    /// Replaces each damaged or missing copy of a dictionary whose other copy is intact.
    pub fn repair_copies(&self, mode: ReadMode) -> Result<()> {
        for id in self.list_ids().with_path(&self.directory)? {
            let (index, dictionary) = match self.read_copies(id, mode) {
                [Err(_), Ok(dictionary)] => (0, dictionary),
                [Ok(dictionary), Err(_)] => (1, dictionary),
                _ => continue,
            };
            let path = self.get_path(id, COPY_EXTENSIONS[index]);
            tracing::warn!(path = %path.display(), "replacing a damaged copy of a dictionary");
            // After a failed sync, a copy written in place would look intact in the page cache.
            let temporary_path = self.directory.join(TEMPORARY_FILE_NAME);
            let result = write_copy(&temporary_path, id, &dictionary)
                .and_then(|()| fs::rename(&temporary_path, &path))
                .and_then(|()| try_resync_directory(&self.directory));
            match result {
                // A node on a full disk must still start, to serve its stored results.
                Err(error) if is_out_of_space(&error) => {
                    tracing::warn!(path = %path.display(), "disk full; the next start replaces the copy");
                }
                result => result.with_path(&path)?,
            }
        }
        Ok(())
    }

    /// Returns the id of each file, intact or not.
    fn list_ids(&self) -> io::Result<BTreeSet<DictionaryId>> {
        let mut ids = BTreeSet::new();
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            ids.extend(path.file_stem().and_then(|name| {
                name.to_str()?
                    .strip_prefix(FILE_PREFIX)?
                    .parse::<DictionaryId>()
                    .ok()
            }));
        }
        Ok(ids)
    }

    fn read_copies(&self, id: DictionaryId, mode: ReadMode) -> [Result<Vec<u8>>; 2] {
        COPY_EXTENSIONS.map(|extension| {
            let path = self.get_path(id, extension);
            let length = fs::metadata(&path).with_path(&path)?.len();
            match read_file_range(&path, 0..length, mode)?.split_first_chunk() {
                Some((checksum, dictionary)) if *checksum == compute_checksum(id, dictionary) => {
                    Ok(dictionary.to_vec())
                }
                _ => Err(build_corruption_error(&path, "checksum mismatch")),
            }
        })
    }

    fn get_path(&self, id: DictionaryId, extension: &str) -> PathBuf {
        self.directory
            .join(format!("{FILE_PREFIX}{id}.{extension}"))
    }
}

fn write_copy(path: &Path, id: DictionaryId, dictionary: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(&[&compute_checksum(id, dictionary), dictionary].concat())?;
    file.sync_all()
}

fn compute_checksum(id: DictionaryId, dictionary: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(dictionary, id.into()).to_le_bytes()
}
