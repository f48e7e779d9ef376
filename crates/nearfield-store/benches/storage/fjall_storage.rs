//! The alternative design: fjall with its own journal, synced by a second thread.

use std::path::Path;
use std::sync::mpsc::{Sender, channel};

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use nearfield_claims::{ScanVisitor, Storage, StorageError, SyncId, Table};

use crate::workload::Completions;

pub struct FjallStorage {
    database: Database,
    keyspace: Keyspace,
    sync_requests: Sender<SyncId>,
}

pub fn open_store(directory: &Path) -> anyhow::Result<(FjallStorage, Completions)> {
    let database = Database::builder(directory)
        .worker_threads(1)
        .cache_size(32 << 20)
        .manual_journal_persist(true)
        .open()?;
    let keyspace = database.keyspace("entries", || {
        KeyspaceCreateOptions::default()
            .manual_journal_persist(true)
            .max_memtable_size(8 << 20)
            .with_kv_separation(Some(
                KvSeparationOptions::default().separation_threshold(128),
            ))
    })?;
    let (sync_requests, requests) = channel();
    let (sender, completions) = channel();
    let journal = database.clone();
    std::thread::spawn(move || {
        while let Ok(id) = requests.recv() {
            let id = requests.try_iter().last().unwrap_or(id);
            let _ = sender.send(
                journal
                    .persist(PersistMode::SyncData)
                    .map(|()| id)
                    .map_err(convert_error),
            );
        }
    });
    Ok((
        FjallStorage {
            database,
            keyspace,
            sync_requests,
        },
        completions,
    ))
}

fn convert_error(error: fjall::Error) -> StorageError {
    StorageError::Io(error.to_string())
}

fn encode_key(table: Table, key: &[u8]) -> Vec<u8> {
    [&[table as u8], key].concat()
}

impl Storage for FjallStorage {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        let value = self
            .keyspace
            .get(encode_key(table, key))
            .map_err(convert_error)?;
        Ok(value.as_deref().map(Bytes::copy_from_slice))
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.keyspace
            .insert(encode_key(table, key), value)
            .map_err(convert_error)
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        self.keyspace
            .remove(encode_key(table, key))
            .map_err(convert_error)
    }

    fn scan(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        visit: &mut ScanVisitor<'_>,
    ) -> Result<(), StorageError> {
        for entry in self
            .keyspace
            .range(encode_key(table, start)..encode_key(table, end))
        {
            let (key, value) = entry.into_inner().map_err(convert_error)?;
            if visit(&key[1..], &value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write_log(&mut self) -> Result<(), StorageError> {
        self.database
            .persist(PersistMode::Buffer)
            .map_err(convert_error)
    }

    fn request_sync(&mut self, id: SyncId) {
        let _ = self.sync_requests.send(id);
    }

    fn get_free_bytes(&self) -> u64 {
        u64::MAX
    }
}
