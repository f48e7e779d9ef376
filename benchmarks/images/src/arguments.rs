//! The command line that every load generator has.

use anyhow::{Result, ensure};

#[derive(clap::Args)]
pub struct LoadArguments {
    /// Device N prefers address N modulo the number of addresses
    #[arg(
        long,
        required = true,
        value_delimiter = ',',
        value_name = "HOST:PORT,..."
    )]
    pub edges: Vec<String>,
    #[arg(long, default_value = "/port/read-image")]
    pub function: String,
    /// Number of connections
    #[arg(long, default_value_t = 48)]
    pub devices: usize,
    /// Requests per second, including duplicates
    #[arg(long)]
    pub rate: f64,
    /// Duration of the measured interval
    #[arg(long, default_value_t = 10.0)]
    pub seconds: f64,
    /// Duration of load before the measured interval; only its wrong results are reported
    #[arg(long, default_value_t = 0.0)]
    pub warmup_seconds: f64,
    /// Blobs per request; 0 is allowed
    #[arg(long, default_value_t = 4)]
    pub blob_count: usize,
    #[arg(long, default_value_t = 16384)]
    pub blob_bytes: usize,
    /// Share of requests that are first-seen
    #[arg(long, default_value_t = 0.5)]
    pub distinct_share: f64,
    /// A duplicate follows its first-seen request by a uniform delay of up to this
    #[arg(long, default_value_t = 30.0)]
    pub duplicate_window_ms: f64,
    /// Determines the identities, so each run and generator on one cluster needs its own [default: random]
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    #[arg(long, default_value_t = 2000)]
    pub deadline_ms: u64,
    /// Threads that generate and hash images, at about 1 GB/s each
    #[arg(long, default_value_t = 2)]
    pub prepare_threads: usize,
    /// Threads that receive and check replies
    #[arg(long, default_value_t = 2)]
    pub reply_threads: usize,
}

impl LoadArguments {
    pub fn validate(&self) -> Result<()> {
        ensure!(
            self.rate > 0.0 && self.seconds > 0.0,
            "--rate and --seconds must be positive"
        );
        ensure!(
            self.warmup_seconds >= 0.0 && self.duplicate_window_ms >= 0.0,
            "--warmup-seconds and --duplicate-window-ms must not be negative"
        );
        ensure!(
            self.distinct_share <= 1.0 && self.distinct_share * self.devices as f64 >= 1.0,
            "--distinct-share must be between 1 / --devices and 1, not {}",
            self.distinct_share
        );
        ensure!(
            self.blob_count == 0 || self.blob_bytes >= 8,
            "--blob-bytes must be at least 8, not {}",
            self.blob_bytes
        );
        ensure!(
            self.prepare_threads > 0 && self.reply_threads > 0,
            "--prepare-threads and --reply-threads must be positive"
        );
        Ok(())
    }

    pub fn create_runtime(&self) -> Result<tokio::runtime::Runtime> {
        Ok(tokio::runtime::Builder::new_multi_thread()
            .worker_threads(self.reply_threads)
            .enable_all()
            .build()?)
    }
}
