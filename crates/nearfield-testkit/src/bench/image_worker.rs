//! The worker process of the image request. It speaks worker protocol 1, as a port's own code does.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nearfield_wire::canonical::canonicalize_json;
use nearfield_wire::compute_sha256;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use crate::bench::clock::get_unix_us;
use crate::bench::images::compute_checksum;
use crate::bench::stand_ins::{IMAGE_FUNCTION_NAME, read_container_number};

pub const COMMAND_NAME: &str = "bench-worker";
const RUNTIME: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
struct RequestHeader<'a> {
    id: u64,
    #[serde(borrow)]
    blobs: Vec<BlobHeader<'a>>,
    params: &'a RawValue,
}

#[derive(Deserialize)]
struct BlobHeader<'a> {
    sha256: &'a str,
    length: usize,
}

#[derive(Deserialize)]
struct Params<'a> {
    #[serde(borrow)]
    chunks: Vec<&'a str>,
}

struct ImageWorker {
    node: String,
    /// `None` in a cluster without `[stand_ins]`.
    execution_log: Option<File>,
}

impl ImageWorker {
    fn from_environment() -> Result<Self> {
        let node = std::env::var("NEARFIELD_NODE").unwrap_or_default();
        let open_log = |directory| {
            let path = Path::new(&directory).join(format!("{node}.jsonl"));
            let log = File::options().append(true).create(true).open(&path);
            log.with_context(|| format!("cannot open {}", path.display()))
        };
        let directory = std::env::var_os("NEARFIELD_EXECUTIONS_DIRECTORY");
        let execution_log = directory.map(open_log).transpose()?;
        Ok(Self {
            node,
            execution_log,
        })
    }

    fn read_image(&mut self, header: &RequestHeader, mut content: &[u8]) -> Result<String> {
        let params_sha256 = hex::encode(compute_sha256(&canonicalize_json(
            header.params.get().as_bytes(),
        )?));
        let execution_id = format!("{:032x}", rand::random::<u128>());
        if let Some(log) = &mut self.execution_log {
            let line = json!({
                "function": IMAGE_FUNCTION_NAME, "params_sha256": params_sha256, "execution_id": execution_id,
                "pid": std::process::id(), "unix_us": get_unix_us(),
            });
            // One write, so that lines of several workers do not mix. A full disk must not fail the request.
            let _ = log.write_all(format!("{line}\n").as_bytes());
        }
        let blobs = Vec::from_iter(
            header
                .blobs
                .iter()
                .map(|blob| (blob.sha256, content.split_off(..blob.length))),
        );
        let find_chunk = |digest: &&str| {
            let blob = blobs.iter().find(|(sha256, _)| sha256 == digest);
            blob.and_then(|blob| blob.1)
                .with_context(|| format!("chunk {digest} is not among the blobs"))
        };
        let params: Params = serde_json::from_str(header.params.get())?;
        let chunks = params
            .chunks
            .iter()
            .map(find_chunk)
            .collect::<Result<Vec<_>>>()?;
        let container_id = read_container_number(compute_checksum(chunks.into_iter()));
        let result = json!({
            "params_sha256": params_sha256, "execution_id": execution_id, "node": self.node, "container_id": container_id,
        });
        Ok(result.to_string())
    }
}

pub fn run_worker() -> Result<()> {
    let mut worker = ImageWorker::from_environment()?;
    let mut socket = &UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    socket
        .write_all(b"{\"type\":\"ready\",\"protocol\":1,\"pipeline\":true}\n")
        .context("a compute node starts this command, with its socket as stdin")?;
    let mut reader = BufReader::new(socket);
    let (mut line, mut content) = (String::new(), Vec::new());
    while reader.read_line(&mut line)? > 0 {
        let header: RequestHeader = serde_json::from_str(&line)?;
        content.resize(header.blobs.iter().map(|blob| blob.length).sum(), 0);
        reader.read_exact(&mut content)?;
        let start = Instant::now();
        let reply = match worker.read_image(&header, &content) {
            Ok(result) => format!(
                "{}\n{result}",
                json!({"type": "result", "id": header.id, "length": result.len()})
            ),
            Err(error) => format!(
                "{}\n",
                json!({"type": "error", "id": header.id, "message": error.to_string()})
            ),
        };
        std::thread::sleep(RUNTIME.saturating_sub(start.elapsed()));
        socket.write_all(reply.as_bytes())?;
        line.clear();
        // A blocked `read` would also wake when the node reads the reply.
        let mut sources = [PollFd::new(socket.as_fd(), PollFlags::POLLIN)];
        poll(&mut sources, PollTimeout::NONE)?;
    }
    Ok(())
}
