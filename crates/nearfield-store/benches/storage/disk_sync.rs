//! The limit under any store: each writer writes to a file of its own and calls `fdatasync`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::measurement::{ResourceSample, format_latencies, run_threads};
use crate::workload::sample_interval;

const PREPARED_FILE_BYTES: usize = 8 << 20;
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Layout {
    /// Each write extends the file
    Append,
    /// The file's blocks are reserved but unwritten
    Allocated,
    /// Each write replaces blocks that were written before
    Overwrite,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 150)]
    writers: usize,
    /// Records per second and writer. Records that arrive during a sync share the next one
    #[arg(long, default_value_t = 600.0)]
    rate: f64,
    #[arg(long, default_value_t = 900)]
    record_bytes: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, value_enum, default_value_t = Layout::Append)]
    layout: Layout,
}

impl Arguments {
    pub fn run(&self, directory: &Path) -> Result<()> {
        let paths = (0..self.writers).map(|index| directory.join(index.to_string()));
        let files = run_threads(paths.collect(), |path| self.prepare_file(&path))?;
        let start_sample = ResourceSample::read_counters()?;
        let latencies = run_threads(files, |file| self.run_writer(&file))?.concat();
        println!("syncs: {}", start_sample.format_cost(latencies.len())?);
        println!("write and sync: {}", format_latencies(latencies));
        Ok(())
    }

    fn prepare_file(&self, path: &Path) -> Result<File> {
        let file = File::create(path)?;
        match self.layout {
            Layout::Append => {}
            Layout::Allocated => nix::fcntl::posix_fallocate(&file, 0, PREPARED_FILE_BYTES as i64)?,
            Layout::Overwrite => {
                for offset in (0..PREPARED_FILE_BYTES as u64).step_by(PAGE_BYTES) {
                    file.write_all_at(&[0; PAGE_BYTES], offset)?;
                }
            }
        }
        file.sync_all()?;
        Ok(file)
    }

    fn run_writer(&self, file: &File) -> Result<Vec<Duration>> {
        let mut arrival_time = Instant::now();
        let end_time = arrival_time + Duration::from_secs(self.seconds);
        let mut offset = 0;
        let mut latencies = Vec::new();
        while arrival_time < end_time {
            std::thread::sleep(arrival_time - Instant::now());
            let start_time = Instant::now();
            let mut length = 0;
            while arrival_time <= start_time {
                length += self.record_bytes;
                arrival_time += sample_interval(self.rate);
            }
            if self.layout == Layout::Overwrite && offset + length > PREPARED_FILE_BYTES {
                offset = 0;
            }
            file.write_all_at(&vec![1; length], offset as u64)?;
            file.sync_data()?;
            latencies.push(start_time.elapsed());
            offset += length;
        }
        Ok(latencies)
    }
}
