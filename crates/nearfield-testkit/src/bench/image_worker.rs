//! The worker process of the image request. It speaks worker protocol 1, as a port's own code does.
//! Like a model on a GPU, it takes [`RUNTIME`] for a batch of any size, and little CPU time.

use std::fs::File;
use std::io::{BufRead, BufReader, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use memmap2::Mmap;
use nearfield_wire::canonical::canonicalize_json;
use nearfield_wire::compute_sha256;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use crate::bench::clock::get_unix_us;
use crate::bench::images::compute_checksum;
use crate::bench::stand_ins::read_container_number;

pub const COMMAND_NAME: &str = "bench-worker";
pub const RUNTIME: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
struct RequestHeader {
    id: u64,
    batch_size: Option<usize>,
    blobs: Vec<BlobHeader>,
    params: Box<RawValue>,
}

#[derive(Deserialize)]
struct BlobHeader {
    sha256: String,
    length: usize,
    /// In the shared memory. Without it, the blob follows the request's line.
    offset: Option<usize>,
}

#[derive(Deserialize)]
struct Params<'a> {
    #[serde(borrow)]
    chunks: Vec<&'a str>,
}

#[derive(Serialize)]
struct ImageResult {
    params_sha256: String,
    execution_id: String,
    container_id: String,
    /// Unix time. It divides a request's time outside the compute node into its two directions.
    finished_us: u64,
}

#[derive(Default)]
struct Batch {
    headers: Vec<RequestHeader>,
    /// The blobs that came from the socket, in order. It never shrinks, so it is zeroed only once.
    content: Vec<u8>,
    shared_memory: Option<Mmap>,
}

impl Batch {
    /// Maps each shared memory that the node sends meanwhile.
    fn wait_for_request(&mut self, socket: &UnixStream) -> Result<()> {
        loop {
            // A blocked `read` would also wake when the node reads the last reply.
            let mut sources = [PollFd::new(socket.as_fd(), PollFlags::POLLIN)];
            poll(&mut sources, PollTimeout::NONE)?;
            let mut byte = [0];
            recv(socket, &mut byte, RecvFlags::PEEK)?;
            if byte != *b"\n" {
                return Ok(());
            }
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let mut buffers = [IoSliceMut::new(&mut byte)];
            recvmsg(socket, &mut buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?;
            if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next() {
                let descriptor = descriptors.next().context("the node sent no descriptor")?;
                // SAFETY: the file cannot shrink, and the node changes no blob before its reply.
                self.shared_memory = Some(unsafe { Mmap::map(&descriptor)? });
            }
        }
    }

    /// Replaces the batch with the next one. Returns `false` at the end of the file.
    fn read_next(&mut self, reader: &mut impl BufRead) -> Result<bool> {
        self.headers.clear();
        let (mut line, mut end) = (String::new(), 0);
        while reader.read_line(&mut line)? > 0 {
            let header: RequestHeader = serde_json::from_str(&line)?;
            line.clear();
            let start = end;
            let inline_blobs = header.blobs.iter().filter(|blob| blob.offset.is_none());
            end += inline_blobs.map(|blob| blob.length).sum::<usize>();
            self.content.resize(end.max(self.content.len()), 0);
            reader.read_exact(&mut self.content[start..end])?;
            let batch_size = header.batch_size.unwrap_or(1);
            self.headers.push(header);
            if self.headers.len() >= batch_size {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

struct ImageWorker {
    function: String,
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
        Ok(Self {
            function: std::env::var("NEARFIELD_FUNCTION").unwrap_or_default(),
            execution_log: directory.map(open_log).transpose()?,
        })
    }

    /// Returns the replies to all requests of `batch`, after [`RUNTIME`].
    fn run_batch(&mut self, batch: &Batch) -> Result<Vec<u8>> {
        let (start, started_us) = (Instant::now(), get_unix_us());
        let mut content = &batch.content[..];
        let shared_memory = batch.shared_memory.as_deref().unwrap_or_default();
        let results = Vec::from_iter(
            (batch.headers.iter()).map(|header| read_image(header, &mut content, shared_memory)),
        );
        self.log_executions(results.iter().flatten(), started_us);
        std::thread::sleep(RUNTIME.saturating_sub(start.elapsed()));

        let (mut replies, finished_us) = (Vec::new(), get_unix_us());
        for (RequestHeader { id, .. }, result) in batch.headers.iter().zip(results) {
            match result {
                Ok(result) => {
                    let result = serde_json::to_string(&ImageResult {
                        finished_us,
                        ..result
                    })?;
                    let length = result.len();
                    writeln!(
                        replies,
                        r#"{{"type":"result","id":{id},"length":{length}}}"#
                    )?;
                    replies.extend(result.as_bytes());
                }
                Err(error) => {
                    let reply = json!({"type": "error", "id": id, "message": error.to_string()});
                    writeln!(replies, "{reply}")?;
                }
            }
        }
        Ok(replies)
    }

    fn log_executions<'a>(&mut self, results: impl Iterator<Item = &'a ImageResult>, unix_us: u64) {
        let Some(log) = &mut self.execution_log else {
            return;
        };
        let pid = std::process::id();
        let lines = results.map(|result| {
            let line = json!({
                "function": self.function, "params_sha256": result.params_sha256,
                "execution_id": result.execution_id, "pid": pid, "unix_us": unix_us,
            });
            format!("{line}\n")
        });
        // One write, so that lines of several workers do not mix. A full disk must not fail a request.
        let _ = log.write_all(String::from_iter(lines).as_bytes());
    }
}

/// Consumes the request's inline blobs from the start of `content`.
fn read_image(
    header: &RequestHeader,
    content: &mut &[u8],
    shared_memory: &[u8],
) -> Result<ImageResult> {
    let blobs = Vec::from_iter((header.blobs.iter()).map(|blob| match blob.offset {
        Some(offset) => (
            &blob.sha256,
            shared_memory.get(offset..offset + blob.length),
        ),
        None => (&blob.sha256, content.split_off(..blob.length)),
    }));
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
    let canonical_params = canonicalize_json(header.params.get().as_bytes())?;
    Ok(ImageResult {
        params_sha256: hex::encode(compute_sha256(&canonical_params)),
        execution_id: format!("{:032x}", rand::random::<u128>()),
        container_id: read_container_number(compute_checksum(chunks.into_iter())),
        finished_us: 0,
    })
}

pub fn run_worker() -> Result<()> {
    let mut worker = ImageWorker::from_environment()?;
    let mut socket = &UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let ready = json!({
        "type": "ready", "protocol": 1, "pipeline": true, "batch": true, "shared_memory": true,
    });
    socket
        .write_all(format!("{ready}\n").as_bytes())
        .context("a compute node starts this command, with its socket as stdin")?;
    let (mut reader, mut batch) = (BufReader::new(socket), Batch::default());
    loop {
        batch.wait_for_request(socket)?;
        if !batch.read_next(&mut reader)? {
            return Ok(());
        }
        socket.write_all(&worker.run_batch(&batch)?)?;
    }
}
