//! Compares ways to make a log write durable, without a store.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise, posix_fallocate};
use nix::libc;

use crate::measurement::{format_latencies, run_threads};
use crate::workload::sample_interval;

const FILE_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4096;
const RECORD_BYTES: usize = 1300;
const RECORDS_PER_SECOND: f64 = 400.0;

#[repr(align(4096))]
struct AlignedBytes([u8; FILE_BYTES]);
static CONTENT: AlignedBytes = AlignedBytes([1; FILE_BYTES]);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Method {
    /// `pwrite` to reserved, unwritten blocks, then `fdatasync`
    Allocated,
    /// The same on written blocks, as in all methods below
    Overwrite,
    /// After each sync, waits as long as it took
    Pause,
    /// Two syncs in flight for each log
    Overlap,
    /// A shared mapping, then `fdatasync`
    Mapped,
    /// `O_DIRECT | O_DSYNC`
    Direct,
    /// The same through `io_submit`, which needs no sync thread
    Asynchronous,
    /// `sync_file_range`, then `fdatasync` of a clean file. Not durable on every file system
    Range,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 150)]
    writers: usize,
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    #[arg(value_enum, required = true)]
    methods: Vec<Method>,
}

struct Log {
    file: File,
    clean_file: File,
    /// The mapping's address, or the asynchronous I/O context.
    handle: usize,
    /// The next arrival, and the offset of its record.
    cursor: Mutex<(Option<Instant>, usize)>,
}

impl Arguments {
    pub fn run(&self, directory: &Path) -> Result<()> {
        for &method in &self.methods {
            let paths = (0..self.writers).map(|index| directory.join(format!("{method:?}{index}")));
            let logs = run_threads(paths.collect(), |path| Log::create(&path, method))?;
            let thread_count = logs.len() * if method == Method::Overlap { 2 } else { 1 };
            let start_ticks = read_busy_ticks()?;
            let threads = logs.iter().cycle().take(thread_count).collect();
            let (syncs, commits): (Vec<_>, Vec<_>) =
                run_threads(threads, |log| self.run_writer(log, method))?
                    .into_iter()
                    .unzip();
            let core_count = (read_busy_ticks()? - start_ticks) as f64 / 100.0 / self.seconds;
            let syncs = syncs.concat();
            println!(
                "{method:?}: {:.0}/s, {core_count:.1} cores; commit {}",
                syncs.len() as f64 / self.seconds,
                format_latencies(commits.concat()),
            );
        }
        Ok(())
    }

    fn run_writer(&self, log: &Log, method: Method) -> Result<(Vec<Duration>, Vec<Duration>)> {
        let end_time = Instant::now() + Duration::from_secs_f64(self.seconds);
        let (mut syncs, mut commits) = (Vec::new(), Vec::new());
        while Instant::now() < end_time {
            let mut cursor = log.cursor.lock().expect("no writer panics");
            let arrival_time = cursor.0.get_or_insert_with(Instant::now);
            std::thread::sleep(*arrival_time - Instant::now());
            let start_time = Instant::now();
            let mut arrivals = Vec::new();
            while *arrival_time <= start_time {
                arrivals.push(*arrival_time);
                *arrival_time += sample_interval(RECORDS_PER_SECOND);
            }
            let length = (arrivals.len() * RECORD_BYTES).min(FILE_BYTES);
            let offset = if cursor.1 + length > FILE_BYTES {
                0
            } else {
                cursor.1
            };
            cursor.1 = offset + length;
            drop(cursor);
            log.commit_bytes(method, offset, length)?;
            syncs.push(start_time.elapsed());
            commits.extend(arrivals.iter().map(Instant::elapsed));
            if method == Method::Pause {
                std::thread::sleep(start_time.elapsed());
            }
        }
        Ok((syncs, commits))
    }
}

impl Log {
    fn create(directory: &Path, method: Method) -> Result<Self> {
        fs::create_dir(directory)?;
        // As in real stores, the inodes of two logs do not share a disk block.
        for index in 0..20 {
            File::create(directory.join(index.to_string()))?;
        }
        let open_log = |flags| {
            let mut options = File::options();
            options
                .read(true)
                .write(true)
                .custom_flags(flags)
                .open(directory.join("9"))
        };
        let mut file = open_log(0)?;
        posix_fallocate(&file, 0, FILE_BYTES as i64)?;
        if method != Method::Allocated {
            for offset in (0..FILE_BYTES as u64).step_by(PAGE_BYTES) {
                file.write_all_at(&[0; PAGE_BYTES], offset)?;
            }
        }
        file.sync_all()?;
        if matches!(method, Method::Direct | Method::Asynchronous) {
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
            file = open_log(libc::O_DIRECT | libc::O_DSYNC)?;
        }
        let mut handle = 0;
        if method == Method::Mapped {
            let (protection, descriptor) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
            // SAFETY: the kernel chooses an unused address.
            let address = unsafe {
                libc::mmap(
                    std::ptr::null_mut(),
                    FILE_BYTES,
                    protection,
                    libc::MAP_SHARED,
                    descriptor,
                    0,
                )
            };
            ensure!(address != libc::MAP_FAILED, "mmap failed");
            handle = address as usize;
        } else if method == Method::Asynchronous {
            // SAFETY: `handle` is a zeroed word that outlives the call.
            let result = unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut handle) };
            ensure!(result == 0, "io_setup failed");
        }
        Ok(Self {
            file,
            clean_file: File::open(std::env::current_exe()?)?,
            handle,
            cursor: Mutex::default(),
        })
    }

    fn commit_bytes(&self, method: Method, offset: usize, length: usize) -> Result<()> {
        let descriptor = self.file.as_raw_fd();
        let page_offset = offset / PAGE_BYTES * PAGE_BYTES;
        let pages = &CONTENT.0[..(offset + length).next_multiple_of(PAGE_BYTES) - page_offset];
        match method {
            Method::Direct => self.file.write_all_at(pages, page_offset as u64)?,
            Method::Asynchronous => {
                const WRITE_OPCODE: usize = 1;
                // A little-endian `struct iocb`, and its `struct io_event`.
                let request = [
                    0,
                    0,
                    WRITE_OPCODE | (descriptor as usize) << 32,
                    pages.as_ptr() as usize,
                    pages.len(),
                    page_offset,
                    0,
                    0,
                ];
                let (requests, mut event) = ([request.as_ptr()], [0_usize; 4]);
                // SAFETY: the request, its buffer and the event outlive both calls.
                unsafe {
                    ensure!(
                        libc::syscall(libc::SYS_io_submit, self.handle, 1_usize, requests.as_ptr())
                            == 1
                    );
                    libc::syscall(
                        libc::SYS_io_getevents,
                        self.handle,
                        1_usize,
                        1_usize,
                        event.as_mut_ptr(),
                        0_usize,
                    );
                }
                ensure!(event[2] == pages.len(), "the asynchronous write failed");
            }
            Method::Mapped => {
                // SAFETY: the range lies within the mapping, which only this thread writes.
                unsafe { ((self.handle + offset) as *mut u8).write_bytes(1, length) };
                self.file.sync_data()?;
            }
            Method::Range => {
                self.file
                    .write_all_at(&CONTENT.0[..length], offset as u64)?;
                let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
                    | libc::SYNC_FILE_RANGE_WRITE
                    | libc::SYNC_FILE_RANGE_WAIT_AFTER;
                // SAFETY: the call takes no pointer.
                let result = unsafe {
                    libc::sync_file_range(descriptor, offset as i64, length as i64, flags)
                };
                ensure!(result == 0, "sync_file_range failed");
                self.clean_file.sync_data()?;
            }
            _ => {
                self.file
                    .write_all_at(&CONTENT.0[..length], offset as u64)?;
                self.file.sync_data()?;
            }
        }
        Ok(())
    }
}

/// Returns the host's user, nice, system and interrupt time, which includes kernel workers.
fn read_busy_ticks() -> Result<u64> {
    let statistics = fs::read_to_string("/proc/stat")?;
    let columns: Vec<&str> = statistics.split_whitespace().take(8).collect();
    Ok([1, 2, 3, 6, 7]
        .iter()
        .map(|&index| columns[index].parse::<u64>())
        .sum::<Result<_, _>>()?)
}
