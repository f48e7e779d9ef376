//! Keeps a controller's vote, snapshot and log in one file, which each change replaces atomically.
//!
//! The file holds a SHA-256 checksum, a format version and JSON. A new field of the map needs only
//! `#[serde(default)]`; any other change needs a new format version and a migration.
//! An earlier format is converted in memory, and the next change replaces the file.

use std::cell::{Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use nearfield_membership::Command;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio::sync::Mutex;

use super::{Entry, LogId, SnapshotData, SnapshotMeta, Vote, format_1, format_2};

const FILE_NAME: &str = "raft-state";
/// Has the JSON of format 3. Release 0.7.0 would drop the fields of protocol version 2, and refuses this number.
const FORMAT_VERSION: u8 = 4;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum StateFileError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot decode {}: {error}", path.display())]
    UnknownFormat { path: PathBuf, error: anyhow::Error },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RaftState {
    pub vote: Option<Vote>,
    pub snapshot: Option<(SnapshotMeta, SnapshotData)>,
    pub last_purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
}

impl RaftState {
    /// Applies the whole log to the snapshot, whether it has committed or not.
    pub fn compute_latest_map(&self) -> SnapshotData {
        let mut map = self.snapshot.clone().and_then(|(_, map)| map);
        for entry in self.entries.values() {
            if let EntryPayload::Normal(command) = &entry.payload {
                command.apply_to(&mut map);
            }
        }
        map
    }

    /// Returns the voters of the latest membership: two sets during a change, and none before bootstrap.
    pub fn list_voter_sets(&self) -> &[BTreeSet<String>] {
        let snapshot = self.snapshot.as_ref().map(|(meta, _)| meta);
        let snapshot_index = snapshot.and_then(|meta| Some(meta.last_log_id.as_ref()?.index));
        let entries = self.entries.values().rev();
        let logged = entries
            .take_while(|entry| Some(entry.log_id.index) > snapshot_index)
            .find_map(|entry| match &entry.payload {
                EntryPayload::Membership(membership) => Some(membership),
                _ => None,
            });
        logged
            .or(snapshot.map(|meta| meta.last_membership.membership()))
            .map_or(&[], |membership| membership.get_joint_config())
    }

    /// A controller may return to release 0.7.0 until a map or a delta has protocol version 2.
    fn get_format_version(&self) -> u8 {
        let snapshot = self.snapshot.iter().filter_map(|(_, map)| map.as_ref());
        let logged = self
            .entries
            .values()
            .filter_map(|entry| match &entry.payload {
                EntryPayload::Normal(Command::Update(delta)) => delta.protocol_version,
                EntryPayload::Normal(Command::Bootstrap(map) | Command::Recover { map, .. }) => {
                    Some(map.get_protocol_version())
                }
                _ => None,
            });
        match (snapshot.map(|map| map.get_protocol_version()).chain(logged)).max() {
            Some(2..) => FORMAT_VERSION,
            _ => 3,
        }
    }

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
    /// Why the latest write failed, until one succeeds.
    save_error: Rc<RefCell<Option<String>>>,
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
                    decode_state(body)
                        .map_err(|error| StateFileError::UnknownFormat { path, error })?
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
            save_error: Rc::default(),
            directory: Rc::new(Mutex::new(directory.to_owned())),
        })
    }

    pub fn get_state(&self) -> Ref<'_, RaftState> {
        self.state.borrow()
    }

    /// Returns why Raft is blocked in [`Self::update_state`], if it is.
    pub fn get_save_error(&self) -> Option<String> {
        self.save_error.borrow().clone()
    }

    /// Applies `change` and returns once it is synced. It waits while the disk is full or failing.
    pub async fn update_state(&self, change: impl FnOnce(&mut RaftState)) {
        change(&mut self.state.borrow_mut());
        let directory = self.directory.lock().await;
        while let Err(error) = self.save_state(directory.clone()).await {
            tracing::error!(%error, directory = %directory.display(), "cannot save the Raft state");
            self.save_error.replace(Some(format!(
                "the controller cannot save its state in {}: {error}",
                directory.display()
            )));
            tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
        }
        self.save_error.take();
    }

    async fn save_state(&self, directory: PathBuf) -> io::Result<()> {
        let mut body = vec![self.get_state().get_format_version()];
        serde_json::to_writer(&mut body, &*self.get_state())?;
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

fn decode_state(body: &[u8]) -> anyhow::Result<RaftState> {
    Ok(match body {
        [3 | FORMAT_VERSION, json @ ..] => serde_json::from_slice(json)?,
        [2, json @ ..] => format_2::decode_state(json)?,
        [1, content @ ..] => format_2::decode_state(&format_1::convert_to_json(content)?)?,
        _ => anyhow::bail!("this release reads format versions 1 to {FORMAT_VERSION}"),
    })
}

#[cfg(test)]
mod tests {
    use nearfield_membership::ClusterMap;
    use nearfield_membership::migration::released;

    use super::*;

    fn read_latest_map(directory: &Path) -> ClusterMap {
        let map = StateFile::open(directory)
            .unwrap()
            .get_state()
            .compute_latest_map();
        (*map.unwrap()).clone()
    }

    #[tokio::test]
    async fn the_state_of_release_0_3_0_opens_whole_and_survives_a_rewrite() {
        let directory = tempfile::tempdir().unwrap();
        let content = include_bytes!("../../../tests/data/raft-state-0.3.0");
        fs::write(directory.path().join(FILE_NAME), content).unwrap();
        let json = include_str!("../../../tests/data/map-0.3.0.json");
        let expected =
            ClusterMap::from(serde_json::from_str::<released::ClusterMap>(json).unwrap());
        assert_eq!(read_latest_map(directory.path()), expected);

        let file = StateFile::open(directory.path()).unwrap();
        file.update_state(|_| {}).await;
        assert_eq!(read_latest_map(directory.path()), expected);
    }

    #[tokio::test]
    async fn the_format_excludes_release_0_7_0_from_protocol_version_2_on() {
        let directory = tempfile::tempdir().unwrap();
        let content = include_bytes!("../../../tests/data/raft-state-0.3.0");
        fs::write(directory.path().join(FILE_NAME), content).unwrap();
        let mut fields = serde_json::json!(read_latest_map(directory.path()));
        for (protocol_version, format_version) in [(1, 3), (2, 4)] {
            fields["protocol_version"] = protocol_version.into();
            let map: ClusterMap = serde_json::from_value(fields.clone()).unwrap();
            let file = StateFile::open(directory.path()).unwrap();
            file.update_state(|state| {
                state.snapshot = Some((SnapshotMeta::default(), Some(map.clone().into())));
                state.entries.clear();
            })
            .await;
            let content = fs::read(directory.path().join(FILE_NAME)).unwrap();
            assert_eq!(content[32], format_version);
            assert_eq!(read_latest_map(directory.path()), map);
        }
    }

    #[test]
    fn a_later_format_is_refused_rather_than_discarded() {
        let directory = tempfile::tempdir().unwrap();
        let body = [FORMAT_VERSION + 1, b'{', b'}'];
        fs::write(
            directory.path().join(FILE_NAME),
            [&Sha256::digest(body)[..], &body].concat(),
        )
        .unwrap();
        assert!(matches!(
            StateFile::open(directory.path()),
            Err(StateFileError::UnknownFormat { .. })
        ));
    }

    mod known_issues {
        use nearfield_membership::AgeCounter;
        use openraft::storage::{IOFlushed, RaftLogStorage};

        use super::*;

        fn count_written_bytes() -> usize {
            let text = fs::read_to_string("/proc/self/io").unwrap();
            let value = text.lines().find_map(|line| line.strip_prefix("wchar: "));
            value.unwrap().parse().unwrap()
        }

        /// The leader commits one such entry each second: see `journal/age-counter.md`.
        #[tokio::test]
        #[should_panic(expected = "the entry has rewritten the state")]
        async fn an_advance_of_the_age_counter_does_not_rewrite_the_state() {
            let directory = tempfile::tempdir().unwrap();
            let content = include_bytes!("../../../tests/data/raft-state-0.3.0");
            fs::write(directory.path().join(FILE_NAME), content).unwrap();
            let mut file = StateFile::open(directory.path()).unwrap();
            // This converts the format.
            file.update_state(|_| {}).await;
            let state_bytes = fs::read(directory.path().join(FILE_NAME)).unwrap().len();
            let map = read_latest_map(directory.path());
            let mut log_id = file.get_state().get_last_log_id().unwrap().clone();
            log_id.index += 1;
            let payload = EntryPayload::Normal(Command::AdvanceAge {
                map_version: map.get_version(),
                counter: AgeCounter {
                    epoch: map.get_position(),
                    seconds: 1,
                    doubtful_seconds: 0,
                    reading_seconds: 1,
                },
            });

            let previous_bytes = count_written_bytes();
            let entries = [Entry { log_id, payload }];
            file.append(entries, IOFlushed::noop()).await.unwrap();
            let written_bytes = count_written_bytes() - previous_bytes;
            assert!(
                written_bytes < state_bytes / 2,
                "the entry has rewritten the state: {written_bytes} bytes for a state of {state_bytes}"
            );
        }
    }
}
