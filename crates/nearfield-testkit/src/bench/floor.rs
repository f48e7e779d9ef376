//! Samples the latency floor: what a request needs of the machines, without any of Nearfield's code.
//!
//! A sample is four round trips on plain TCP. The first uploads the image, which the server hashes.
//! In each of the next two, the server syncs a record to its disk.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::bench::clock::{get_time_until, get_unix_us};
use crate::bench::images::{ImageMix, ImageSize, MAX_IMAGE_BYTES};

const MESSAGE_BYTES: usize = 300;
const RECORD_BYTES: usize = 600;
const LOG_BYTES: usize = 2000 * RECORD_BYTES;
/// The longest pause between samples. The syncs must stay a small part of the disk's load.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct ServerArguments {
    /// Address to listen on, for `bench --floor-servers`
    address: SocketAddr,
    /// A directory on the compute node's disk
    directory: PathBuf,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FloorSample {
    pub started_us: u64,
    pub size: ImageSize,
    /// The sum of the next three.
    pub total_us: u32,
    pub network_us: u32,
    pub hash_us: u32,
    pub sync_us: u32,
}

pub fn run_server(arguments: &ServerArguments) -> Result<()> {
    let ServerArguments { address, directory } = arguments;
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    loop {
        let (connection, log) = (listener.accept()?.0, create_log(directory)?);
        std::thread::spawn(move || serve_connection(connection, &log));
    }
}

/// Like the store's log, the file is overwritten, so that no sync allocates blocks.
fn create_log(directory: &Path) -> Result<File> {
    let mut log = tempfile::tempfile_in(directory)
        .with_context(|| format!("cannot create a file in {}", directory.display()))?;
    log.write_all(&vec![0; LOG_BYTES])?;
    log.sync_all()?;
    Ok(log)
}

/// A request starts with the size of the image that follows it and with whether to sync. A reply starts
/// with the microseconds spent on hashing or syncing.
fn serve_connection(mut connection: TcpStream, log: &File) -> io::Result<()> {
    connection.set_nodelay(true)?;
    let (mut message, mut buffer) = ([0; MESSAGE_BYTES], vec![0; MAX_IMAGE_BYTES as usize]);
    let mut log_offset = 0;
    loop {
        connection.read_exact(&mut message)?;
        let image = buffer.get_mut(..read_prefix(&message) as usize);
        let image = image.ok_or(io::ErrorKind::InvalidData)?;
        connection.read_exact(image)?;
        let start = Instant::now();
        if message[4] == 0 {
            std::hint::black_box(Sha256::digest(image));
        } else {
            log.write_all_at(&[1; RECORD_BYTES], log_offset as u64)?;
            log.sync_data()?;
            log_offset = (log_offset + RECORD_BYTES) % LOG_BYTES;
        }
        message[..4].copy_from_slice(&(start.elapsed().as_micros() as u32).to_be_bytes());
        connection.write_all(&message)?;
    }
}

fn read_prefix(message: &[u8; MESSAGE_BYTES]) -> u32 {
    u32::from_be_bytes(*message.first_chunk().expect("a message is long enough"))
}

pub struct FloorSampler {
    connections: Vec<TcpStream>,
    mix: ImageMix,
    /// A message, followed by room for the largest image.
    buffer: Vec<u8>,
}

impl FloorSampler {
    /// Connects to the `bench-floor` processes at `addresses`.
    pub fn connect(addresses: &[String], mix: ImageMix) -> Result<Self> {
        let connect = |address: &String| {
            let connection = TcpStream::connect(address)
                .with_context(|| format!("cannot connect to the floor server {address}"))?;
            connection.set_nodelay(true)?;
            connection.set_read_timeout(Some(SOCKET_TIMEOUT))?;
            connection.set_write_timeout(Some(SOCKET_TIMEOUT))?;
            Ok(connection)
        };
        Ok(Self {
            connections: addresses.iter().map(connect).collect::<Result<_>>()?,
            mix,
            buffer: vec![1; MESSAGE_BYTES + MAX_IMAGE_BYTES as usize],
        })
    }

    /// Connects over loopback to a new thread that syncs in `directory`.
    pub fn connect_locally(directory: &Path, mix: ImageMix) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let sampler = Self::connect(&[listener.local_addr()?.to_string()], mix)?;
        let (connection, log) = (listener.accept()?.0, create_log(directory)?);
        std::thread::spawn(move || serve_connection(connection, &log));
        Ok(sampler)
    }

    /// Samples each kind of image equally often, between two Unix times. A server that fails, as in a
    /// fault test, is not sampled again.
    pub fn spawn(mut self, start_us: u64, end_us: u64) -> JoinHandle<Vec<FloorSample>> {
        std::thread::spawn(move || {
            let (mut random, kinds) = (SmallRng::from_os_rng(), self.mix.list_kinds());
            let mut samples = Vec::new();
            std::thread::sleep(get_time_until(start_us));
            while get_unix_us() < end_us && !self.connections.is_empty() {
                let kind = *kinds.choose(&mut random).expect("a mix has an image");
                let server_index = random.random_range(..self.connections.len());
                match self.take_sample(server_index, self.mix.sample_size(kind, &mut random)) {
                    Ok(sample) => samples.push(sample),
                    Err(error) => {
                        eprintln!("warning: a floor server failed: {error}");
                        self.connections.swap_remove(server_index);
                    }
                }
                std::thread::sleep(random.random_range(Duration::ZERO..MAX_SAMPLE_INTERVAL));
            }
            samples
        })
    }

    fn take_sample(&mut self, server_index: usize, size: ImageSize) -> io::Result<FloorSample> {
        let mut connection = &self.connections[server_index];
        let mut exchange = |image_bytes: u32, should_sync: bool| {
            self.buffer[..4].copy_from_slice(&image_bytes.to_be_bytes());
            self.buffer[4] = should_sync.into();
            connection.write_all(&self.buffer[..MESSAGE_BYTES + image_bytes as usize])?;
            let mut reply = [0; MESSAGE_BYTES];
            (connection.read_exact(&mut reply)).map(|()| read_prefix(&reply))
        };
        let (started_us, start) = (get_unix_us(), Instant::now());
        let hash_us = exchange(size.byte_count, false)?;
        let sync_us = exchange(0, true)? + exchange(0, true)?;
        exchange(0, false)?;
        let total_us = start.elapsed().as_micros() as u32;
        Ok(FloorSample {
            started_us,
            size,
            total_us,
            network_us: total_us.saturating_sub(hash_us + sync_us),
            hash_us,
            sync_us,
        })
    }
}
