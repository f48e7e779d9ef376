//! Reads a request from the command line.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, bail};
use nearfield_client::Request;
use nearfield_wire::limits::MAX_PARAMS_BYTES;
use nearfield_wire::{ErrorCode, Failure};

/// The options that name a request.
#[derive(Debug, clap::Args)]
pub struct RequestArguments {
    /// Function name, such as /port/ocr-container-id
    pub name: String,
    /// Parameters as a JSON object; @FILE reads JSON or CBOR from a file, and @- from standard input
    #[arg(long, value_name = "JSON|@FILE")]
    pub params: String,
}

impl RequestArguments {
    pub fn to_request(&self) -> Result<Request> {
        let params = match self.params.strip_prefix('@') {
            Some(path) => read_input(Path::new(path), MAX_PARAMS_BYTES)?,
            None => self.params.clone().into_bytes(),
        };
        Ok(Request::new(&self.name, params)?)
    }
}

/// Reads a file, or standard input for `-`, and stops as soon as it exceeds `max_bytes`.
pub fn read_input(path: &Path, max_bytes: usize) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    let mut read =
        |reader: &mut dyn Read| reader.take(max_bytes as u64 + 1).read_to_end(&mut content);
    match path.to_str() {
        Some("-") => read(&mut io::stdin()),
        _ => File::open(path).and_then(|mut file| read(&mut file)),
    }
    .with_context(|| format!("cannot read {}", path.display()))?;
    if content.len() > max_bytes {
        let message = format!("{} exceeds the limit of {max_bytes} bytes", path.display());
        bail!(Failure::new(ErrorCode::TooLarge, message));
    }
    Ok(content)
}
