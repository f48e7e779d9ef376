//! The directory of result files and index files, which are written once and then only read.
//!
//! Every read opens its file, so that the number of descriptors does not depend on the store's size.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nearfield_replication::StorageError;
use nix::errno::Errno;
use nix::libc;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::RetainedFile;
use crate::directory::try_resync_directory;
use crate::error::{JobError, JobResult, PathContext, Result, build_corruption_error};
use crate::file_reads::{ReadMode, STEP_BYTES, read_file_range};
use crate::threads::NO_PANIC;

pub(crate) const DIRECTORY_NAME: &str = "results";
/// A bad sector makes this much of a file unreadable.
const PAGE_BYTES: u64 = 4096;
const STEP_PAUSE: Duration = Duration::from_micros(300);
/// The offset of the footer.
const TRAILER_BYTES: u64 = 8;

/// Random, so that no id is ever reused.
pub(crate) type FileId = u64;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum FileKind {
    Results,
    Index,
}

impl FileKind {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Results => "results",
            Self::Index => "index",
        }
    }
}

/// A file, which is deleted once nothing but its [`Directory`] refers to it.
pub(super) struct StoredFile {
    pub id: FileId,
    pub kind: FileKind,
    pub path: PathBuf,
    length: AtomicU64,
    /// Prevents the deletion. It is set while the catalog on the disk may name the file.
    pub is_cataloged: AtomicBool,
    read_mode: ReadMode,
}

impl StoredFile {
    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Relaxed)
    }

    pub fn read_bytes(&self, range: Range<u64>) -> Result<Vec<u8>> {
        if range.start > range.end || range.end > self.get_length() {
            return Err(build_corruption_error(&self.path, "the file is truncated"));
        }
        read_file_range(&self.path, range, self.read_mode)
    }

    /// Returns a handle that reads from the disk itself. It does not prevent the file's deletion.
    pub fn bypass_page_cache(&self) -> Self {
        Self {
            path: self.path.clone(),
            length: self.get_length().into(),
            is_cataloged: false.into(),
            read_mode: ReadMode::Direct,
            ..*self
        }
    }

    /// Like [`Self::read_bytes`], but a bad sector gives zeros, which no checksum accepts.
    pub fn read_damaged_bytes(&self, range: Range<u64>) -> Result<Vec<u8>> {
        match self.read_bytes(range.clone()) {
            Err(StorageError::Corrupt(_)) => {}
            result => return result,
        }
        let (mut bytes, mut start) = (Vec::new(), range.start);
        while start < range.end {
            let end = (start + 1).next_multiple_of(PAGE_BYTES).min(range.end);
            match self.read_bytes(start..end) {
                Err(StorageError::Corrupt(_)) => bytes.resize((end - range.start) as usize, 0),
                page => bytes.extend(page?),
            }
            start = end;
        }
        Ok(bytes)
    }

    /// Reads a value that [`FileWriter::append_block`] wrote to `range`.
    pub fn read_block<T: DeserializeOwned>(&self, range: Range<u64>) -> Result<T> {
        self.decode_block(range.start, &self.read_bytes(range)?)
    }

    /// Decodes the block whose `bytes` were read at `offset`.
    pub fn decode_block<T: DeserializeOwned>(&self, offset: u64, bytes: &[u8]) -> Result<T> {
        let seed = self.id ^ offset;
        (bytes.split_first_chunk())
            .filter(|(checksum, block)| **checksum == xxh3_64_with_seed(block, seed).to_le_bytes())
            .and_then(|(_, block)| postcard::from_bytes(block).ok())
            .ok_or_else(|| build_corruption_error(&self.path, "checksum mismatch"))
    }

    pub fn read_footer<T: DeserializeOwned>(&self) -> Result<T> {
        let end = self.get_length().saturating_sub(TRAILER_BYTES);
        let trailer = self.read_bytes(end..end + TRAILER_BYTES)?;
        let start = u64::from_le_bytes(*trailer.first_chunk().expect("the trailer has 8 bytes"));
        self.read_block(start..end)
    }
}

pub(super) struct Directory {
    pub path: PathBuf,
    files: Mutex<Vec<Arc<StoredFile>>>,
    /// Held during a sync, since one that fails could otherwise make a concurrent one skip entries.
    /// It tells whether the directory's own entry is durable.
    is_durable: Mutex<bool>,
}

impl Directory {
    /// Returns the directory with its files. It creates nothing, since the disk may be full.
    pub fn open(store_directory: &Path) -> Result<(Self, Vec<Arc<StoredFile>>)> {
        let path = store_directory.join(DIRECTORY_NAME);
        let mut files = Vec::new();
        for (id, kind, path) in list_files(&path).with_path(&path)? {
            files.push(Arc::new(StoredFile {
                id,
                kind,
                length: fs::metadata(&path).with_path(&path)?.len().into(),
                path,
                is_cataloged: false.into(),
                read_mode: ReadMode::Cached,
            }));
        }
        let directory = Self {
            path,
            files: Mutex::new(files.clone()),
            is_durable: Mutex::new(false),
        };
        Ok((directory, files))
    }

    pub fn create_file(&self, kind: FileKind, is_background: bool) -> JobResult<FileWriter> {
        let id = rand::random();
        let path = (self.path).join(format!("{id:016x}.{}", kind.get_extension()));
        let output = (fs::create_dir_all(&self.path).and_then(|()| File::create_new(&path)))
            .map_err(|error| JobError::from_engine(error, &path))?;
        let file = Arc::new(StoredFile {
            id,
            kind,
            path,
            length: 0.into(),
            is_cataloged: false.into(),
            read_mode: ReadMode::Cached,
        });
        self.files.lock().expect(NO_PANIC).push(file.clone());
        Ok(FileWriter {
            file,
            output,
            buffer: Vec::new(),
            is_background,
        })
    }

    /// Makes the names of all files durable.
    pub fn sync_entries(&self) -> JobResult<()> {
        let mut is_durable = self.is_durable.lock().expect(NO_PANIC);
        let convert_error = |error| JobError::from_engine(error, &self.path);
        if !*is_durable {
            try_resync_directory(&self.path.join("..")).map_err(convert_error)?;
            *is_durable = true;
        }
        try_resync_directory(&self.path).map_err(convert_error)
    }

    /// Deletes one file, and returns whether there was any.
    pub fn delete_unused_file(&self, is_paced: bool) -> JobResult<bool> {
        // `get_mut` also orders the last user's accesses before the check of the flag.
        let is_unused = |file: &mut Arc<StoredFile>| {
            Arc::get_mut(file).is_some_and(|file| !*file.is_cataloged.get_mut())
        };
        let file = (self.files.lock().expect(NO_PANIC).extract_if(.., is_unused)).next();
        let Some(file) = file else {
            return Ok(false);
        };
        let retained_file = is_paced.then(|| RetainedFile::open(&file.path)).flatten();
        if let Err(error) = fs::remove_file(&file.path)
            && error.kind() != ErrorKind::NotFound
        {
            let error = JobError::from_engine(error, &file.path);
            self.files.lock().expect(NO_PANIC).push(file);
            return Err(error);
        }
        retained_file
            .into_iter()
            .for_each(RetainedFile::free_blocks);
        Ok(true)
    }

    pub fn sum_lengths(&self) -> u64 {
        let files = self.files.lock().expect(NO_PANIC);
        files.iter().map(|file| file.get_length()).sum()
    }
}

pub(super) fn list_files(directory: &Path) -> io::Result<Vec<(FileId, FileKind, PathBuf)>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let parse_name = |path: PathBuf| {
        let (id, extension) = path.file_name()?.to_str()?.split_once('.')?;
        let mut kinds = [FileKind::Results, FileKind::Index].into_iter();
        let kind = kinds.find(|kind| kind.get_extension() == extension)?;
        Some((FileId::from_str_radix(id, 16).ok()?, kind, path))
    };
    (entries.filter_map(|entry| entry.map(|entry| parse_name(entry.path())).transpose())).collect()
}

pub(super) struct FileWriter {
    pub file: Arc<StoredFile>,
    output: File,
    /// The bytes that follow those in `output`.
    pub buffer: Vec<u8>,
    /// Whether each step is followed by a pause, in which log syncs have the disk to themselves.
    is_background: bool,
}

impl FileWriter {
    pub fn get_offset(&self) -> u64 {
        self.file.get_length() + self.buffer.len() as u64
    }

    /// Writes the whole steps in `buffer`, and waits until the disk has each.
    pub fn write_full_steps(&mut self) -> JobResult<()> {
        const FLAGS: u32 = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        while self.buffer.len() >= STEP_BYTES {
            let (descriptor, offset) = (self.output.as_raw_fd(), self.file.get_length() as i64);
            self.write_prefix(STEP_BYTES)?;
            // SAFETY: the call takes no pointer.
            let code =
                unsafe { libc::sync_file_range(descriptor, offset, STEP_BYTES as i64, FLAGS) };
            Errno::result(code).map_err(|errno| self.convert_error(errno.into()))?;
            if self.is_background {
                std::thread::sleep(STEP_PAUSE);
            }
        }
        Ok(())
    }

    /// Appends `value` with a checksum, and returns its range.
    pub fn append_block(&mut self, value: &impl Serialize) -> JobResult<Range<u64>> {
        let start = self.get_offset();
        let block = postcard::to_stdvec(value).expect("stored types have known lengths");
        let checksum = xxh3_64_with_seed(&block, self.file.id ^ start);
        self.buffer.extend_from_slice(&checksum.to_le_bytes());
        for part in block.chunks(STEP_BYTES) {
            self.buffer.extend_from_slice(part);
            self.write_full_steps()?;
        }
        Ok(start..self.get_offset())
    }

    /// Appends `footer` and syncs the file, but not its name.
    pub fn finish(mut self, footer: &impl Serialize) -> JobResult<Arc<StoredFile>> {
        let start = self.append_block(footer)?.start;
        self.buffer.extend_from_slice(&start.to_le_bytes());
        self.write_prefix(self.buffer.len())?;
        (self.output.sync_all()).map_err(|error| self.convert_error(error))?;
        Ok(self.file)
    }

    fn write_prefix(&mut self, length: usize) -> JobResult<()> {
        (self.output.write_all(&self.buffer[..length]))
            .map_err(|error| self.convert_error(error))?;
        self.file.length.fetch_add(length as u64, Ordering::Relaxed);
        self.buffer.drain(..length);
        Ok(())
    }

    fn convert_error(&self, error: io::Error) -> JobError {
        JobError::from_engine(error, &self.file.path)
    }
}
