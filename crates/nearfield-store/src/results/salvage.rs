//! Copies the intact records of a corrupt store's result files.

use std::fs;
use std::path::Path;

use nearfield_replication::{ResultImporter, Storage, StorageError, StoredResult};

use super::description::describe_result;
use super::directory::{DIRECTORY_NAME, FileKind, list_files};
use super::record::{Record, iter_intact_records};
use crate::DiskStorage;
use crate::compression::Dictionaries;
use crate::damaged_file::read_damaged_file;
use crate::error::{PathContext, Result};

/// Copies the files of the store in `source`, and returns the number of their results. `sync` must
/// make the writes to `target` durable.
pub(crate) fn salvage_result_files(
    source: &Path,
    target: &mut DiskStorage,
    mut sync: impl FnMut(&mut DiskStorage) -> Result<()>,
) -> Result<u64> {
    let (directory, dictionaries) = (source.join(DIRECTORY_NAME), Dictionaries::open(source));
    let mut files = list_files(&directory).with_path(&directory)?;
    // The disk may have no room for two copies of the store.
    for (.., path) in files.extract_if(.., |(_, kind, _)| *kind == FileKind::Index) {
        fs::remove_file(&path).with_path(&path)?;
    }
    let mut result_count = 0;
    for (id, _, path) in files {
        let (contents, mut is_complete) = read_damaged_file(&path);
        let mut importer = target.create_importer();
        for record in iter_intact_records(id, &contents) {
            let dictionary = match dictionaries.load_dictionary(record.dictionary_id) {
                Err(StorageError::Corrupt(_)) => None,
                dictionary => Some(dictionary?),
            };
            let Some((dictionary, result)) = dictionary.and_then(|dictionary| {
                let value = dictionary.decompress_frame(record.frame).ok()?;
                Some((
                    dictionary,
                    StoredResult::decode(record.key, record.is_repeated, &value)?,
                ))
            }) else {
                is_complete = false;
                continue;
            };
            let dictionary_id = importer.adopt_dictionary(&dictionary.content)?;
            let (group_name, description) = describe_result(&result);
            importer.add_record(
                Record {
                    dictionary_id,
                    ..record
                },
                group_name,
                description,
            )?;
            result_count += u64::from(!record.is_repeated);
        }
        let import = importer
            .finish()
            .map_err(|error| StorageError::Io(error.to_string()))?;
        target.commit_import(import.files)?;
        sync(target)?;
        if is_complete {
            fs::remove_file(&path).with_path(&path)?;
        }
    }
    Ok(result_count)
}
