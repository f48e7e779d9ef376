//! Keeps a controller's vote, snapshot and log in one file, which each change replaces atomically.

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::Mutex;

use super::{Entry, LogId, SnapshotData, SnapshotMeta, Vote};

const FILE_NAME: &str = "raft-state";
const FORMAT_VERSION: u32 = 1;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum StateFileError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("{} is not in format version {FORMAT_VERSION}, which this release reads", .0.display())]
    UnknownFormat(PathBuf),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RaftState {
    pub vote: Option<Vote>,
    pub snapshot: Option<(SnapshotMeta, SnapshotData)>,
    pub last_purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
}

impl RaftState {
    pub fn get_last_log_id(&self) -> Option<&LogId> {
        self.entries
            .values()
            .next_back()
            .map(|entry| &entry.log_id)
            .or(self.last_purged.as_ref())
    }
}

/// A shared handle to the file and its content.
#[derive(Clone)]
pub struct StateFile {
    state: Rc<RefCell<RaftState>>,
    /// Locked for the duration of a write.
    directory: Rc<Mutex<PathBuf>>,
}

impl StateFile {
    /// A corrupt file counts as an empty disk, which the catch-up refills.
    pub fn open(directory: &Path) -> Result<Self, StateFileError> {
        let path = directory.join(FILE_NAME);
        let state = match fs::read(&path) {
            Ok(content) => match content.split_first_chunk::<32>() {
                Some((checksum, body)) if Sha256::digest(body)[..] == checksum[..] => {
                    match postcard::from_bytes(body) {
                        Ok((FORMAT_VERSION, state)) => state,
                        _ => return Err(StateFileError::UnknownFormat(path)),
                    }
                }
                _ => {
                    tracing::warn!(path = %path.display(), "discarding Raft state with a wrong checksum");
                    RaftState::default()
                }
            },
            Err(error) if error.kind() == io::ErrorKind::NotFound => RaftState::default(),
            Err(error) => return Err(StateFileError::Read { path, error }),
        };
        Ok(Self {
            state: Rc::new(RefCell::new(state)),
            directory: Rc::new(Mutex::new(directory.to_owned())),
        })
    }

    pub fn get_state(&self) -> Ref<'_, RaftState> {
        self.state.borrow()
    }

    /// Applies `change` and returns once it is synced. It waits while the disk is full or failing.
    pub async fn update_state(&self, change: impl FnOnce(&mut RaftState)) {
        change(&mut self.state.borrow_mut());
        let directory = self.directory.lock().await;
        while let Err(error) = self.save_state(directory.clone()).await {
            tracing::error!(%error, directory = %directory.display(), "cannot save the Raft state");
            tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
        }
    }

    async fn save_state(&self, directory: PathBuf) -> io::Result<()> {
        let body =
            postcard::to_stdvec(&(FORMAT_VERSION, &*self.get_state())).map_err(io::Error::other)?;
        let write_file = move || {
            let path = directory.join(FILE_NAME);
            let temporary_path = path.with_extension("new");
            let mut file = File::create(&temporary_path)?;
            file.write_all(&Sha256::digest(&body))?;
            file.write_all(&body)?;
            file.sync_all()?;
            fs::rename(temporary_path, path)?;
            File::open(directory)?.sync_all()
        };
        tokio::task::spawn_blocking(write_file).await?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_format_is_refused_rather_than_discarded() {
        let directory = tempfile::tempdir().unwrap();
        let body = postcard::to_stdvec(&(FORMAT_VERSION + 1, RaftState::default())).unwrap();
        fs::write(
            directory.path().join(FILE_NAME),
            [&Sha256::digest(&body)[..], &body].concat(),
        )
        .unwrap();
        assert!(matches!(
            StateFile::open(directory.path()),
            Err(StateFileError::UnknownFormat(_))
        ));
    }
}
