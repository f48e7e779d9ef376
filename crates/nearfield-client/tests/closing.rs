//! A dropped client closes its connection, although other clients keep its thread alive.

use std::io::{self, Read};
use std::net::TcpListener;
use std::time::Duration;

use nearfield_client::{Client, ClientConfig};

#[test]
fn a_dropped_client_closes_its_connection() -> io::Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let config = ClientConfig::from_addresses([listener.local_addr()?.to_string()]);
    let mut connections = Vec::new();
    // There are more clients than threads.
    for _ in 0..8 {
        connections.push((Client::new(config.clone())?, listener.accept()?.0));
    }
    let (client, mut socket) = connections.pop().expect("there are eight connections");
    drop(client);
    socket.set_read_timeout(Some(Duration::from_secs(30)))?;
    socket.read_to_end(&mut Vec::new()).map(drop)
}
