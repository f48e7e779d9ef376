//! Models which bytes and directory entries are durable, as Linux does.
//!
//! A failed sync marks the dirty pages clean without writing them. Reads still return them.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs::{self, Metadata};
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::Rng;

const PAGE_BYTES: usize = 4096;

/// Each entry's name, its inode, and whether it is a directory.
type Listing = BTreeSet<(OsString, u64, bool)>;

/// The content of a disk after a power loss: relative paths, with `None` for a directory.
#[derive(Default)]
pub struct Image(Vec<(PathBuf, Option<Vec<u8>>)>);

impl Image {
    pub fn restore_files(&self, root: &Path) {
        for (path, contents) in &self.0 {
            match contents {
                Some(contents) => fs::write(root.join(path), contents).unwrap(),
                None => fs::create_dir(root.join(path)).unwrap(),
            }
        }
    }
}

#[derive(Default)]
struct CachedFile {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty_pages: BTreeSet<usize>,
}

impl CachedFile {
    fn copy_page(&self, page: usize, target: &mut Vec<u8>) {
        let end = self.cached.len().min((page + 1) * PAGE_BYTES);
        if let Some(bytes) = self.cached.get(page * PAGE_BYTES..end) {
            target.resize(target.len().max(end), 0);
            target[page * PAGE_BYTES..end].copy_from_slice(bytes);
        }
    }
}

#[derive(Default)]
struct CachedDirectory {
    durable: Listing,
    /// The entries at a failed sync. Until they change, further syncs write nothing.
    dropped: Option<Listing>,
}

/// Files and directories by inode. tmpfs does not reuse inode numbers.
#[derive(Default)]
pub struct PageCache {
    files: HashMap<u64, CachedFile>,
    directories: HashMap<u64, CachedDirectory>,
}

impl PageCache {
    fn get_file(&mut self, metadata: &Metadata) -> &mut CachedFile {
        let file = self.files.entry(metadata.ino()).or_default();
        file.cached.resize(metadata.len() as usize, 0);
        // A truncation may reach the disk at once.
        file.durable.truncate(metadata.len() as usize);
        file
    }

    /// `metadata` is from before the write.
    pub fn record_write(&mut self, metadata: &Metadata, offset: usize, bytes: &[u8]) {
        let file = self.get_file(metadata);
        let end = offset + bytes.len();
        file.cached.resize(file.cached.len().max(end), 0);
        file.cached[offset..end].copy_from_slice(bytes);
        file.dirty_pages
            .extend(offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES));
    }

    pub fn record_unlink(&mut self, directory: &Metadata) {
        self.directories.entry(directory.ino()).or_default().dropped = None;
    }

    pub fn record_sync(&mut self, path: &Path, has_failed: bool) {
        let metadata = fs::metadata(path).unwrap();
        if metadata.is_dir() {
            let directory = self.directories.entry(metadata.ino()).or_default();
            let listing = read_listing(path);
            if has_failed {
                directory.dropped = Some(listing);
            } else if directory.dropped.as_ref() != Some(&listing) {
                (directory.durable, directory.dropped) = (listing, None);
            }
            return;
        }
        let file = self.get_file(&metadata);
        let dirty_pages = std::mem::take(&mut file.dirty_pages);
        if !has_failed {
            let mut durable = std::mem::take(&mut file.durable);
            durable.resize(file.cached.len(), 0);
            (dirty_pages.into_iter()).for_each(|page| file.copy_page(page, &mut durable));
            file.durable = durable;
        }
    }

    /// Returns what a power loss leaves under `root`. Each dirty page and directory survives it
    /// with `survival_probability`.
    pub fn build_image(
        &self,
        root: &Path,
        survival_probability: f64,
        random: &mut impl Rng,
    ) -> Image {
        let mut image = Image::default();
        let mut pending = vec![(PathBuf::new(), fs::metadata(root).unwrap().ino())];
        let empty_directory = CachedDirectory::default();
        while let Some((parent, inode)) = pending.pop() {
            let directory = self.directories.get(&inode).unwrap_or(&empty_directory);
            let cached_path = root.join(&parent);
            let is_cached = fs::metadata(&cached_path).is_ok_and(|cached| cached.ino() == inode);
            let listing = if is_cached && random.random_bool(survival_probability) {
                read_listing(&cached_path)
            } else {
                directory.durable.clone()
            };
            for (name, inode, is_directory) in listing {
                let path = parent.join(name);
                if is_directory {
                    image.0.push((path.clone(), None));
                    pending.push((path, inode));
                    continue;
                }
                let mut contents = Vec::new();
                if let Some(file) = self.files.get(&inode) {
                    contents.clone_from(&file.durable);
                    (file.dirty_pages.iter())
                        .filter(|_| random.random_bool(survival_probability))
                        .for_each(|page| file.copy_page(*page, &mut contents));
                }
                image.0.push((path, Some(contents)));
            }
        }
        image
    }
}

fn read_listing(path: &Path) -> Listing {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries
        .map(|entry| {
            (
                entry.file_name(),
                entry.ino(),
                entry.file_type().unwrap().is_dir(),
            )
        })
        .collect()
}
