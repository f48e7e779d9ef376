//! The messages between the coordinator and a load process, over the latter's standard streams.

use std::io::{Read, Write};
use std::path::PathBuf;

use anyhow::Result;
use nearfield_checker::{IdentityId, RequestRecord};
use nearfield_wire::FunctionName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bench::arguments::Share;
use crate::bench::image_record::ImageRecord;
use crate::bench::schedule::Source;
use crate::bench::topology::Topology;

/// The first message to a load process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub source: Source,
    pub functions: Vec<FunctionName>,
    pub topology: Topology,
    pub credentials_directory: Option<PathBuf>,
    /// Over all shares.
    pub device_count: u32,
    pub share: Share,
}

/// The second message: the start of the run on both of the host's clocks. All load processes convert
/// with the same pair, so their times are comparable even if the wall clock steps.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StartTime {
    pub unix_us: u64,
    pub boot_ns: u64,
}

/// From a load process, in this order.
#[derive(Debug, Serialize, Deserialize)]
pub enum LoadMessage {
    Ready {
        connected_count: usize,
    },
    Counters(Counters),
    Records(Vec<RequestRecord>),
    Images(Vec<ImageRecord>),
    Finished {
        plan_runtimes: Vec<(IdentityId, u64)>,
        edge_failover_count: u64,
        device_timeout_count: u64,
    },
    /// Replaces the rest of the sequence.
    Failed(String),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub sent: u64,
    pub replied: u64,
    /// Replies other than results.
    pub failed: u64,
}

pub fn write_message(writer: &mut impl Write, message: &impl Serialize) -> Result<()> {
    let bytes = postcard::to_stdvec(message)?;
    writer.write_all(&bytes.len().to_ne_bytes())?;
    writer.write_all(&bytes)?;
    Ok(writer.flush()?)
}

pub fn read_message<T: DeserializeOwned>(reader: &mut impl Read) -> Result<T> {
    let mut length = 0_usize.to_ne_bytes();
    reader.read_exact(&mut length)?;
    let mut bytes = Vec::new();
    reader
        .take(usize::from_ne_bytes(length) as u64)
        .read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
