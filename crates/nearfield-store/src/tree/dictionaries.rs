//! The files of the compression dictionaries. Each has two copies, since many values depend on it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64_with_seed;

const FILE_PREFIX: &str = "dictionary-";
const COPY_EXTENSIONS: [&str; 2] = ["a", "b"];

pub(super) type DictionaryId = u32;

pub(super) struct DictionaryFiles {
    pub directory: PathBuf,
}

impl DictionaryFiles {
    pub fn new(store_directory: &Path) -> Self {
        Self {
            directory: store_directory.to_owned(),
        }
    }

    /// Returns the highest id of any file, intact or not.
    pub fn find_highest_id(&self) -> io::Result<Option<DictionaryId>> {
        let mut highest_id = None;
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            highest_id = highest_id.max(
                path.file_stem()
                    .and_then(|name| name.to_str()?.strip_prefix(FILE_PREFIX)?.parse().ok()),
            );
        }
        Ok(highest_id)
    }

    pub fn read_dictionary(&self, id: DictionaryId) -> io::Result<Vec<u8>> {
        let [first_copy, second_copy] = COPY_EXTENSIONS;
        (self.read_copy(id, first_copy)).or_else(|_| self.read_copy(id, second_copy))
    }

    /// Makes `dictionary` durable under `id`, which no value may have used.
    pub fn write_dictionary(&self, id: DictionaryId, dictionary: &[u8]) -> io::Result<()> {
        let contents = [&compute_checksum(id, dictionary), dictionary].concat();
        for extension in COPY_EXTENSIONS {
            let mut file = File::create(self.get_path(id, extension))?;
            file.write_all(&contents)?;
            file.sync_all()?;
        }
        File::open(&self.directory)?.sync_all()
    }

    fn read_copy(&self, id: DictionaryId, extension: &str) -> io::Result<Vec<u8>> {
        match fs::read(self.get_path(id, extension))?.split_first_chunk() {
            Some((checksum, dictionary)) if *checksum == compute_checksum(id, dictionary) => {
                Ok(dictionary.to_vec())
            }
            _ => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("checksum mismatch in dictionary {id}"),
            )),
        }
    }

    fn get_path(&self, id: DictionaryId, extension: &str) -> PathBuf {
        self.directory
            .join(format!("{FILE_PREFIX}{id}.{extension}"))
    }
}

fn compute_checksum(id: DictionaryId, dictionary: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(dictionary, id.into()).to_le_bytes()
}
