//! Kernel locks that prove a node's earlier processes dead, even if their supervisor was killed.
//!
//! The node and its workers inherit both locks, so the kernel frees them when the last one exits.
//! An abstract socket covers a replaced or emptied disk. A lock on the data directory covers a new
//! address or network namespace, as after a container restart. A file there covers a reboot.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use anyhow::Context;
use nearfield_membership::HostLockId;
use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::process::NodeContext;

const RECORD_FILE_NAME: &str = "host-lock.json";
/// How long to wait for the workers of a killed predecessor to exit.
const ACQUIRE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// Covers several restarts of the host during which no controller was reachable.
const MAX_DEAD_LOCKS: usize = 16;

pub struct HostLock {
    pub id: HostLockId,
    /// This node's earlier locks that no process can still hold, newest first.
    pub dead_locks: Vec<HostLockId>,
    _descriptors: [OwnedFd; 2],
}

/// Where a supervisor runs.
#[derive(Clone, Serialize, Deserialize)]
struct Host {
    /// The host name and the machine ID, since cloned images often share the latter.
    machine: String,
    boot_id: String,
    /// The device and inode of the locked data directory.
    directory: (u64, u64),
}

/// Describes the last supervisor that used a data directory.
#[derive(Serialize, Deserialize)]
struct LockRecord {
    host: Host,
    /// Its lock, followed by its dead locks.
    locks: Vec<HostLockId>,
}

impl Host {
    fn read(directory: &File) -> io::Result<Self> {
        let metadata = directory.metadata()?;
        // Containers often have no machine ID.
        let machine_id = fs::read_to_string("/etc/machine-id").unwrap_or_default();
        Ok(Self {
            machine: fs::read_to_string("/proc/sys/kernel/hostname")? + &machine_id,
            boot_id: fs::read_to_string("/proc/sys/kernel/random/boot_id")?,
            directory: (metadata.dev(), metadata.ino()),
        })
    }

    /// A copy of the directory proves nothing: the original's processes may still be running.
    fn proves_dead(&self, previous: &Self) -> bool {
        if self.boot_id == previous.boot_id {
            self.directory == previous.directory
        } else {
            self.machine == previous.machine
        }
    }
}

impl HostLock {
    pub fn acquire(context: &NodeContext) -> anyhow::Result<Self> {
        let node = &context.node;
        let digest = hash_text(&format!("{} {}", node.name, node.ndn_address));
        let socket_name = format!("nearfield/{:032x}", u128::from_be_bytes(digest));
        let socket_address = SocketAddr::from_abstract_name(&socket_name)?;
        let directory = File::open(&context.directory)?;
        let socket = retry_until_timeout(|| {
            directory.try_lock()?;
            UnixDatagram::bind_addr(&socket_address)
        })
        .with_context(|| {
            format!(
                "cannot lock node {}; it, or one of its workers, may already be running",
                node.name
            )
        })?;

        let host = Host::read(&directory)?;
        let network_namespace = fs::metadata("/proc/self/ns/net")?.ino();
        let id = HostLockId(hash_text(&format!(
            "{} {} {network_namespace} {socket_name}",
            host.machine, host.boot_id
        )));

        // Without a readable record, the predecessor's lease has to run out instead.
        let record_path = context.directory.join(RECORD_FILE_NAME);
        let previous: Option<LockRecord> = fs::read(&record_path)
            .ok()
            .and_then(|content| serde_json::from_slice(&content).ok());
        let previous_locks = previous
            .filter(|record| host.proves_dead(&record.host))
            .into_iter()
            .flat_map(|record| record.locks);
        let dead_locks: Vec<_> = previous_locks
            .filter(|lock| *lock != id)
            .take(MAX_DEAD_LOCKS)
            .collect();

        let record = serde_json::to_vec(&LockRecord {
            host,
            locks: [&[id], &dead_locks[..]].concat(),
        })?;
        let save_record = || {
            let mut file = tempfile::NamedTempFile::new_in(&context.directory)?;
            file.write_all(&record)?;
            file.as_file().sync_all()?;
            file.persist(&record_path)?;
            directory.sync_all()
        };
        // A node with a full disk still starts, to serve its stored results.
        if let Err(error) = save_record() {
            tracing::warn!(%error, path = %record_path.display(), "cannot save the host lock record");
        }

        let descriptors = [OwnedFd::from(directory), OwnedFd::from(socket)];
        for descriptor in &descriptors {
            fcntl(descriptor, FcntlArg::F_SETFD(FdFlag::empty()))?;
        }
        Ok(Self {
            id,
            dead_locks,
            _descriptors: descriptors,
        })
    }
}

fn hash_text(text: &str) -> [u8; 16] {
    *Sha256::digest(text)
        .first_chunk()
        .expect("a SHA-256 digest has 32 bytes")
}

fn retry_until_timeout<T>(operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + ACQUIRE_TIMEOUT;
    loop {
        match operation() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(RETRY_INTERVAL),
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Host;

    #[test]
    fn only_the_same_directory_or_a_reboot_proves_death() {
        let create_host = |machine: &str, boot_id: &str, inode| Host {
            machine: machine.into(),
            boot_id: boot_id.into(),
            directory: (1, inode),
        };
        let previous = create_host("quay-1", "first", 7);
        assert!(create_host("new-container", "first", 7).proves_dead(&previous));
        assert!(create_host("quay-1", "second", 8).proves_dead(&previous));
        assert!(
            !create_host("quay-1", "first", 8).proves_dead(&previous),
            "a copy on the same host"
        );
        assert!(
            !create_host("quay-2", "other", 7).proves_dead(&previous),
            "a disk image on another host"
        );
    }
}
