//! Verifies every table and value file in turn.

use std::path::PathBuf;

use lsm_tree::Checksum;

use super::Tree;
use super::verification::FileVerification;
use crate::error::Result;
use crate::file_reads::ReadMode;

/// One pass over the files that exist at its start.
pub(crate) struct TreeScrub {
    remaining_files: Vec<(PathBuf, Checksum)>,
    verification: Option<FileVerification>,
}

impl TreeScrub {
    pub fn new(tree: &Tree) -> Result<Self> {
        tree.with_snapshot(|snapshot| {
            let files = snapshot.iter_files();
            Ok(Self {
                remaining_files: Vec::from_iter(files.map(|(path, sum)| (path.to_owned(), sum))),
                verification: None,
            })
        })
    }

    /// Verifies the next part, and returns its length unless the pass has ended.
    pub fn run_step(&mut self, tree: &Tree) -> Result<Option<u64>> {
        let start_file = || {
            let (path, checksum) = self.remaining_files.pop()?;
            Some(FileVerification::new(&path, checksum))
        };
        let Some(mut verification) = self.verification.take().or_else(start_file) else {
            return Ok(None);
        };
        let bytes = tree.with_snapshot(|snapshot| {
            // A compaction may have deleted the file, and a later engine may have reused its number.
            match (snapshot.iter_files()).any(|(_, checksum)| checksum == verification.checksum) {
                true => verification.read_step(ReadMode::Direct),
                false => Ok(None),
            }
        })?;
        self.verification = bytes.is_some().then_some(verification);
        Ok(Some(bytes.map_or(0, |bytes| bytes.len() as u64)))
    }
}
