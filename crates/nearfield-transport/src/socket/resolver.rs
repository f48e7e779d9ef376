//! Resolves host names without waiting for a slow name server twice.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// After this long, the addresses from the previous lookup of a host are used.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(100);
/// A slow lookup is not repeated sooner, since each one occupies a thread.
const SLOW_LOOKUP_INTERVAL: Duration = Duration::from_secs(5);

static RESOLVER: Resolver = Resolver::new(|host| {
    Ok(Vec::from_iter(
        (host, 0).to_socket_addrs()?.map(|address| address.ip()),
    ))
});

/// Resolves `HOST:PORT`. Only the process's first lookup of a host waits for a slow name server.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.resolve_address(address).await
}

#[derive(Clone, Default)]
struct KnownHost {
    addresses: Vec<IpAddr>,
    /// The start of a lookup that has exceeded [`LOOKUP_TIMEOUT`] and not succeeded since.
    slow_since: Option<Instant>,
}

struct Resolver {
    look_up_host: fn(&str) -> io::Result<Vec<IpAddr>>,
    /// It has no lock, which a forked process could inherit.
    hosts: LazyLock<ArcSwap<BTreeMap<String, KnownHost>>>,
}

impl Resolver {
    const fn new(look_up_host: fn(&str) -> io::Result<Vec<IpAddr>>) -> Self {
        Self {
            look_up_host,
            hosts: LazyLock::new(ArcSwap::default),
        }
    }

    async fn resolve_address(&'static self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let (host, port) = (address.rsplit_once(':'))
            .and_then(|(host, port)| Some((host, port.parse().ok()?)))
            .ok_or_else(|| {
                let message = format!("the address {address:?} is not HOST:PORT");
                io::Error::new(io::ErrorKind::InvalidInput, message)
            })?;
        let addresses = self.resolve_host(host).await?.into_iter();
        Ok(Vec::from_iter(
            addresses.map(|ip| SocketAddr::new(ip, port)),
        ))
    }

    async fn resolve_host(&'static self, host: &str) -> io::Result<Vec<IpAddr>> {
        let Some(known) = self.hosts.load().get(host).cloned() else {
            return self.start_lookup(host).await;
        };
        if (known.slow_since).is_some_and(|time| time.elapsed() < SLOW_LOOKUP_INTERVAL) {
            return Ok(known.addresses);
        }
        let started_at = Instant::now();
        let outcome = timeout(LOOKUP_TIMEOUT, self.start_lookup(host)).await;
        outcome.unwrap_or_else(|_| {
            self.update_host(host, |known| known.slow_since = Some(started_at));
            Ok(known.addresses)
        })
    }

    /// The lookup records its addresses even if the future is dropped.
    async fn start_lookup(&'static self, host: &str) -> io::Result<Vec<IpAddr>> {
        let host = host.to_owned();
        let lookup = spawn_blocking(move || {
            let addresses = (self.look_up_host)(&host)?;
            self.update_host(&host, |known| {
                (known.addresses, known.slow_since) = (addresses.clone(), None)
            });
            Ok(addresses)
        });
        lookup.await?
    }

    fn update_host(&self, host: &str, update: impl Fn(&mut KnownHost)) {
        self.hosts.rcu(|hosts| {
            let mut hosts = BTreeMap::clone(hosts);
            update(hosts.entry(host.into()).or_default());
            hosts
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering};
    use std::sync::{Mutex, mpsc};

    use super::*;

    /// Each lookup waits for a message, and returns 10.0.0.N for the Nth one.
    static REPLIES: Mutex<Option<mpsc::Receiver<()>>> = Mutex::new(None);
    static LOOKUP_COUNT: AtomicU8 = AtomicU8::new(0);
    static TEST_RESOLVER: Resolver = Resolver::new(|_| {
        let number = LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst) + 1;
        let reply = REPLIES.lock().unwrap().as_ref().unwrap().recv();
        reply.map_err(io::Error::other)?;
        Ok(vec![[10, 0, 0, number].into()])
    });

    #[tokio::test]
    async fn a_silent_name_server_delays_only_the_first_lookup_of_a_host() {
        let (sender, receiver) = mpsc::channel();
        *REPLIES.lock().unwrap() = Some(receiver);
        let resolve = async |address| TEST_RESOLVER.resolve_address(address).await.unwrap();
        sender.send(()).unwrap();
        assert_eq!(resolve("edge:1").await, ["10.0.0.1:1".parse().unwrap()]);
        assert_eq!(resolve("edge:2").await, ["10.0.0.1:2".parse().unwrap()]);

        sender.send(()).unwrap();
        while resolve("edge:1").await == ["10.0.0.1:1".parse().unwrap()] {
            tokio::task::yield_now().await;
        }
        assert_eq!(resolve("edge:1").await, ["10.0.0.2:1".parse().unwrap()]);
        drop(sender);
    }

    #[tokio::test]
    async fn an_address_without_a_port_is_named_in_the_error() {
        let error = resolve_address("edge").await.unwrap_err();
        assert_eq!(error.to_string(), r#"the address "edge" is not HOST:PORT"#);
    }
}
