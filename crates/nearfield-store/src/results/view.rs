//! The files and runs that reads use at one time.

use std::sync::Arc;

use hashbrown::HashMap;

use super::builder::NewFile;
use super::directory::FileId;
use super::file::ResultFile;
use super::index::{IndexEntry, Run};

#[derive(Clone, Default)]
pub(super) struct View {
    pub files: HashMap<FileId, Arc<ResultFile>>,
    /// Every file is in one of them, and each has at least one file.
    pub runs: Vec<Arc<Run>>,
}

impl View {
    pub fn count_entries(&self) -> u64 {
        self.runs.iter().map(|run| run.layout.entry_count).sum()
    }

    pub fn count_live_entries(&self, run: &Run) -> u64 {
        self.iter_files(run)
            .map(|file| file.footer.run.entry_count)
            .sum()
    }

    pub fn iter_files<'a>(&'a self, run: &'a Run) -> impl Iterator<Item = &'a Arc<ResultFile>> {
        run.file_ids.iter().filter_map(|id| self.files.get(id))
    }

    pub fn find_file(&self, run: &Run, entry: IndexEntry) -> Option<&ResultFile> {
        Some(self.files.get(run.file_ids.get(entry.slot as usize)?)?)
    }

    pub fn add_files(&mut self, files: &[NewFile]) {
        for NewFile { file, run } in files {
            self.files.insert(file.get_id(), file.clone());
            self.runs.push(run.clone());
        }
    }

    pub fn remove_files(&mut self, files: &[Arc<ResultFile>]) {
        files
            .iter()
            .for_each(|file| drop(self.files.remove(&file.get_id())));
        self.remove_empty_runs();
    }

    /// Does nothing if a run that still has files is no longer in the view, since another replacement has covered them.
    pub fn replace_runs(
        &mut self,
        old_runs: &[Arc<Run>],
        new_runs: impl IntoIterator<Item = Arc<Run>>,
    ) {
        let contains = |runs: &[Arc<Run>], run| runs.iter().any(|other| Arc::as_ptr(other) == run);
        if (old_runs.iter()).all(|run| {
            contains(&self.runs, Arc::as_ptr(run)) || self.iter_files(run).next().is_none()
        }) {
            self.runs
                .retain(|run| !contains(old_runs, Arc::as_ptr(run)));
            self.runs.extend(new_runs);
            self.remove_empty_runs();
        }
    }

    fn remove_empty_runs(&mut self) {
        (self.runs).retain(|run| run.file_ids.iter().any(|id| self.files.contains_key(id)));
    }
}
