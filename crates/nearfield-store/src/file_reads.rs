//! Reads ranges of immutable files without readahead, behind which log syncs would wait.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::libc::O_DIRECT;

use crate::directory::read_with_diagnosis;
use crate::error::Result;

/// The length of each write, and of each sequential read. Log syncs queue behind at most this much.
pub(crate) const STEP_BYTES: usize = 256 << 10;
/// `O_DIRECT` needs the address, the offset and the length to be multiples of the disk's sector size.
const DIRECT_ALIGNMENT: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) enum ReadMode {
    Cached,
    /// Bypasses the page cache, which may have an intact copy of a damaged sector.
    Direct,
}

pub(crate) fn read_file_range(path: &Path, range: Range<u64>, mode: ReadMode) -> Result<Vec<u8>> {
    read_with_diagnosis(path, || match mode {
        ReadMode::Cached => read_buffered(path, &range, PosixFadviseAdvice::POSIX_FADV_RANDOM),
        ReadMode::Direct => match read_direct(path, &range) {
            // The file system does not support `O_DIRECT`.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                read_buffered(path, &range, PosixFadviseAdvice::POSIX_FADV_DONTNEED)
            }
            result => result,
        },
    })
}

fn read_buffered(
    path: &Path,
    range: &Range<u64>,
    advice: PosixFadviseAdvice,
) -> io::Result<Vec<u8>> {
    let (file, mut bytes) = (
        File::open(path)?,
        vec![0; (range.end - range.start) as usize],
    );
    posix_fadvise(&file, 0, 0, advice)?;
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes)
}

fn read_direct(path: &Path, range: &Range<u64>) -> io::Result<Vec<u8>> {
    let file = File::options()
        .read(true)
        .custom_flags(O_DIRECT)
        .open(path)?;
    let padding_length = range.start as usize % DIRECT_ALIGNMENT;
    let length = padding_length + (range.end - range.start) as usize;
    let aligned_length = length.next_multiple_of(DIRECT_ALIGNMENT);
    let mut allocation = vec![0; aligned_length + DIRECT_ALIGNMENT];
    let start = allocation.as_ptr().align_offset(DIRECT_ALIGNMENT);
    let buffer = &mut allocation[start..start + aligned_length];
    let (offset, mut read_length) = (range.start - padding_length as u64, 0);
    // `read_exact_at` would fail in the last sector of the file.
    while read_length < length {
        match file.read_at(&mut buffer[read_length..], offset + read_length as u64)? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            byte_count => read_length += byte_count,
        }
    }
    Ok(buffer[padding_length..length].to_vec())
}
