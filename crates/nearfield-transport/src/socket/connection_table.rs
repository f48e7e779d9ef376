//! Bounds a process's accepted connections, so that idle ones can neither lock callers out nor take
//! the descriptors that the store and the links to other nodes need.

use std::collections::HashMap;
use std::net::{IpAddr, Shutdown};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::{Arc, LazyLock, Mutex, Weak};

use nix::sys::resource::{Resource, getrlimit};
use socket2::SockRef;

use super::output::OutputState;
use super::{LastArrival, Socket};

/// Bounds the memory of connections where the descriptor limit is very high.
const MAX_CONNECTIONS: usize = 131_072;
/// One eviction closes this fraction of an address's connections, which pays for sorting them.
const EVICTION_DIVISOR: usize = 16;

static TABLE: LazyLock<Mutex<ConnectionTable>> = LazyLock::new(|| {
    let (file_limit, _) = getrlimit(Resource::RLIMIT_NOFILE).expect("the resource is valid");
    Mutex::new(ConnectionTable::new(
        MAX_CONNECTIONS.min(file_limit as usize / 4 * 3),
    ))
});

struct ConnectionTable {
    connections_by_ip: HashMap<IpAddr, HashMap<RawFd, LastArrival>>,
    outputs: HashMap<RawFd, Weak<OutputState>>,
    connection_count: usize,
    limit: usize,
}

impl ConnectionTable {
    fn new(limit: usize) -> Self {
        Self {
            connections_by_ip: HashMap::new(),
            outputs: HashMap::new(),
            connection_count: 0,
            limit,
        }
    }

    /// Returns the connections to close: the least recently active of the address that has the most.
    fn insert(&mut self, ip: IpAddr, descriptor: RawFd, arrival: LastArrival) -> Vec<RawFd> {
        let mut evicted = Vec::new();
        if self.connection_count >= self.limit
            && let Some((&evicted_ip, connections)) =
                (self.connections_by_ip.iter()).max_by_key(|(_, connections)| connections.len())
        {
            evicted.extend(connections.keys());
            evicted.sort_by_cached_key(|descriptor| connections[descriptor].get_time());
            evicted.truncate(connections.len().div_ceil(EVICTION_DIVISOR));
            for &descriptor in &evicted {
                self.remove(evicted_ip, descriptor);
            }
        }
        self.connections_by_ip
            .entry(ip)
            .or_default()
            .insert(descriptor, arrival);
        self.connection_count += 1;
        evicted
    }

    fn remove(&mut self, ip: IpAddr, descriptor: RawFd) {
        self.outputs.remove(&descriptor);
        if let Some(connections) = self.connections_by_ip.get_mut(&ip) {
            self.connection_count -= usize::from(connections.remove(&descriptor).is_some());
            if connections.is_empty() {
                self.connections_by_ip.remove(&ip);
            }
        }
    }
}

/// Keeps a connection in the table until it is dropped together with its stream.
pub(crate) struct Entry {
    ip: IpAddr,
    descriptor: RawFd,
}

impl Drop for Entry {
    fn drop(&mut self) {
        TABLE
            .lock()
            .expect("a panic aborts")
            .remove(self.ip, self.descriptor);
    }
}

pub(super) fn list_outputs() -> HashMap<RawFd, Weak<OutputState>> {
    TABLE.lock().expect("a panic aborts").outputs.clone()
}

/// Adds `socket` to the table. If that is full, it shuts other connections down, and waits for their
/// tasks to close them.
pub(super) async fn register_connection(ip: IpAddr, socket: &Socket) -> Entry {
    let descriptor = socket.stream.as_raw_fd();
    let evicted = {
        let mut table = TABLE.lock().expect("a panic aborts");
        (table.outputs).insert(descriptor, Arc::downgrade(&socket.output));
        let evicted = table.insert(ip, descriptor, socket.last_arrival.clone());
        for &descriptor in &evicted {
            // SAFETY: a stream locks the table before it closes its descriptor.
            let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
            let _ = SockRef::from(&descriptor).shutdown(Shutdown::Both);
        }
        evicted
    };
    let entry = Entry { ip, descriptor };
    if !evicted.is_empty() {
        tracing::warn!(
            count = evicted.len(),
            "at the connection limit; closed the least recently active connections of the busiest address"
        );
        tokio::task::yield_now().await;
    }
    entry
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_evicts_the_idle_connections_of_the_busiest_address() {
        let [crane, flooder] = [1, 2].map(|host| IpAddr::from([127, 0, 0, host]));
        let create_arrival = |millis| LastArrival::new(nearfield_wire::Time::from_millis(millis));
        let mut table = ConnectionTable::new(33);
        assert!(table.insert(crane, 100, create_arrival(0)).is_empty());
        for descriptor in 0..32 {
            let arrival = create_arrival(1000 - descriptor as u64);
            assert!(table.insert(flooder, descriptor, arrival).is_empty());
        }
        assert_eq!(table.insert(crane, 101, create_arrival(0)), [31, 30]);
        table.remove(flooder, 31);
        assert_eq!(table.connection_count, 32);
    }
}
