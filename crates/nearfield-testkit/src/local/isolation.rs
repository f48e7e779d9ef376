//! Silent packet loss around nodes, imposed from outside and without privileges.
//!
//! As the ancestor of every node, `up` may duplicate their sockets with `pidfd_getfd`. It sets a TCP
//! MD5 key (RFC 2385) on one end of a connection that the other end lacks. The kernel then discards
//! the segments of both directions without a reset, and retransmits them once the key is removed.
//! A key on a listener discards connection attempts in the same way. See `journal/local-cluster.md`.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::{Context, Result};
use nearfield_wire::config::NodeConfig;
use rustix::io::Errno;
use rustix::net::{getpeername, getsockname, sockopt};
use rustix::process::{self, Pid, PidfdFlags, PidfdGetfdFlags};

const LOOPBACK_NETWORK: (Ipv4Addr, u8) = (Ipv4Addr::new(127, 0, 0, 0), 8);

/// The two addresses that a node's NDN connections have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkAddresses {
    listener: SocketAddrV4,
    source_ip: Ipv4Addr,
}

impl LinkAddresses {
    pub fn from_config(node: &NodeConfig) -> Result<Self> {
        match (node.ndn_address.parse(), node.source_ip) {
            (Ok(listener), Some(IpAddr::V4(source_ip))) => Ok(Self {
                listener,
                source_ip,
            }),
            _ => anyhow::bail!(
                "isolation needs an IPv4 ndn_address and source_ip on {}",
                node.name
            ),
        }
    }

    fn contains(&self, address: SocketAddrV4) -> bool {
        address == self.listener || *address.ip() == self.source_ip
    }
}

#[derive(Default)]
pub struct Isolation {
    /// Whether each node is isolated. A healed node stays until its keys have been removed.
    nodes: BTreeMap<LinkAddresses, bool>,
    /// By process group, the process that held the node's listener at the last scan.
    listener_owners: HashMap<Pid, Pid>,
}

impl Isolation {
    pub fn is_active(&self) -> bool {
        !self.nodes.is_empty()
    }

    /// Takes effect at the next [`update_sockets`](Self::update_sockets).
    pub fn set_isolated(&mut self, node: LinkAddresses, is_isolated: bool) {
        self.nodes.insert(node, is_isolated);
        self.invalidate_scan();
    }

    pub fn invalidate_scan(&mut self) {
        self.listener_owners.clear();
    }

    /// Sets or removes the keys on the sockets of the running nodes, given by process group.
    ///
    /// A node that restarts opens a listener without keys, so the caller polls this function. It
    /// scans nothing while every known listener's process is alive.
    pub fn update_sockets(&mut self, groups: &HashMap<Pid, LinkAddresses>) -> Result<()> {
        self.listener_owners
            .retain(|_, owner| process::test_kill_process(*owner).is_ok());
        if groups
            .keys()
            .all(|group| self.listener_owners.contains_key(group))
        {
            return Ok(());
        }
        let members: Vec<_> = list_numbered_entries("/proc")
            .filter_map(Pid::from_raw)
            .filter_map(|pid| Some((pid, groups.get_key_value(&get_process_group(pid)?)?)))
            .collect();
        // Listeners come first, so that no connection can open behind the scan.
        for is_listener_pass in [true, false] {
            for &(pid, (&group, node)) in &members {
                for socket in duplicate_sockets(pid)? {
                    if !is_listener_pass {
                        self.update_connection(&socket, node)?;
                    } else if self.update_listener(&socket, node)? {
                        self.listener_owners.insert(group, pid);
                    }
                }
            }
        }
        self.nodes.retain(|_, is_isolated| *is_isolated);
        Ok(())
    }

    /// Returns whether `socket` is the NDN listener of `owner`.
    fn update_listener(&self, socket: &OwnedFd, owner: &LinkAddresses) -> Result<bool> {
        if get_local_address(socket) != Some(owner.listener) || !sockopt::socket_acceptconn(socket)?
        {
            return Ok(false);
        }
        for (node, is_isolated) in &self.nodes {
            let peers = if node == owner {
                LOOPBACK_NETWORK
            } else {
                (node.source_ip, 32)
            };
            set_md5_key(socket, peers, is_isolated.then_some(owner))?;
        }
        Ok(true)
    }

    fn update_connection(&self, socket: &OwnedFd, owner: &LinkAddresses) -> Result<()> {
        let Some((local, peer)) = get_local_address(socket).zip(get_peer_address(socket)) else {
            return Ok(());
        };
        let ends = self
            .nodes
            .iter()
            .filter(|(node, _)| node.contains(local) || node.contains(peer));
        match ends.map(|(_, is_isolated)| is_isolated).max() {
            Some(is_isolated) => {
                set_md5_key(socket, (*peer.ip(), 32), is_isolated.then_some(owner))
            }
            None => Ok(()),
        }
    }
}

/// Returns `None` for an exited process and for a kernel thread, whose group is 0.
fn get_process_group(pid: Pid) -> Option<Pid> {
    // SAFETY: `getpgid` takes no pointer and has no precondition.
    Pid::from_raw(unsafe { libc::getpgid(pid.as_raw_pid()) }.max(0))
}

fn get_local_address(socket: &OwnedFd) -> Option<SocketAddrV4> {
    getsockname(socket).ok()?.try_into().ok()
}

fn get_peer_address(socket: &OwnedFd) -> Option<SocketAddrV4> {
    getpeername(socket).ok()??.try_into().ok()
}

/// Lists process IDs or file descriptors. The directory of an exited process is empty.
fn list_numbered_entries(directory: &str) -> impl Iterator<Item = i32> + use<> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn duplicate_sockets(pid: Pid) -> Result<Vec<OwnedFd>> {
    let pidfd = match process::pidfd_open(pid, PidfdFlags::empty()) {
        Err(Errno::SRCH) => return Ok(Vec::new()),
        result => result.context("isolation needs the pidfd_open system call")?,
    };
    let directory = format!("/proc/{pid}/fd");
    let is_socket = |descriptor: &i32| {
        std::fs::read_link(format!("{directory}/{descriptor}"))
            .is_ok_and(|target| target.to_string_lossy().starts_with("socket:"))
    };
    list_numbered_entries(&directory)
        .filter(is_socket)
        .map(|descriptor| process::pidfd_getfd(&pidfd, descriptor, PidfdGetfdFlags::empty()))
        .filter(|result| !matches!(result, Err(Errno::BADF | Errno::SRCH)))
        .collect::<Result<_, _>>()
        .context("isolation needs the pidfd_getfd system call (in a container, the SYS_PTRACE capability)")
}

/// `struct tcp_md5sig` of `linux/tcp.h`, with its `sockaddr_storage` holding an IPv4 address.
#[repr(C, align(8))]
struct Md5Signature {
    address: libc::sockaddr_in,
    address_padding: [u8; size_of::<libc::sockaddr_storage>() - size_of::<libc::sockaddr_in>()],
    flags: u8,
    prefix_length: u8,
    key_length: u16,
    interface_index: i32,
    key: [u8; libc::TCP_MD5SIG_MAXKEYLEN],
}

/// Sets the key of `key_owner` for the peers in `network`, or removes the key for `None`. Each node
/// has its own key, so that the two ends of a connection never agree.
fn set_md5_key(
    socket: &OwnedFd,
    (network, prefix_length): (Ipv4Addr, u8),
    key_owner: Option<&LinkAddresses>,
) -> Result<()> {
    const TCP_MD5SIG_FLAG_PREFIX: u8 = 1;
    let key = key_owner.map_or(Vec::new(), |owner| owner.source_ip.octets().into());
    let mut signature = Md5Signature {
        address: libc::sockaddr_in {
            sin_family: libc::AF_INET as libc::sa_family_t,
            sin_port: 0,
            sin_addr: libc::in_addr {
                s_addr: network.to_bits().to_be(),
            },
            sin_zero: [0; _],
        },
        address_padding: [0; _],
        flags: TCP_MD5SIG_FLAG_PREFIX,
        prefix_length,
        key_length: key.len() as u16,
        interface_index: 0,
        key: [0; _],
    };
    signature.key[..key.len()].copy_from_slice(&key);
    // SAFETY: the pointer and the length describe `signature`, which outlives the call.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_MD5SIG_EXT,
            (&raw const signature).cast(),
            size_of::<Md5Signature>() as libc::socklen_t,
        )
    };
    let error = io::Error::last_os_error();
    if result == 0 || (key.is_empty() && error.kind() == io::ErrorKind::NotFound) {
        return Ok(());
    }
    Err(error).context("isolation needs a kernel with CONFIG_TCP_MD5SIG")
}
