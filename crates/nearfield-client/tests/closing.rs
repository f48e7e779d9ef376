//! The end of a client, and of the runtime that drives it.

use std::io::{self, Read};
use std::net::TcpListener;
use std::time::Duration;

use futures_util::FutureExt;
use nearfield_client::{Client, ClientConfig, ErrorCode, Request};

/// Other clients keep its thread alive.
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

#[test]
fn calls_fail_once_the_callers_runtime_has_shut_down() -> anyhow::Result<()> {
    let create_runtime = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
    };
    let (runtime, listener) = (create_runtime()?, TcpListener::bind("127.0.0.1:0")?);
    let config = ClientConfig::from_addresses([listener.local_addr()?.to_string()]);
    let client = Client::new_on_runtime(config, runtime.handle())?;
    let request = Request::new("/port/f", "{}")?;
    let pending = client.lookup(request.clone());
    let timed_out = client.call(request.clone().with_deadline(Duration::from_millis(100)));
    assert!(runtime.block_on(timed_out).is_err());
    drop(runtime);
    for query in [pending, client.lookup(request)] {
        let failure = create_runtime()?.block_on(query).unwrap_err();
        assert_eq!(failure.code, ErrorCode::Unavailable);
        assert!(failure.message.contains("runtime"), "{failure}");
    }
    Ok(())
}

/// Another executor's `block_on` polls like this, without yielding to tokio.
#[tokio::test]
async fn a_reply_is_ready_in_a_tokio_task_that_never_yields() -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let config = ClientConfig::from_addresses([listener.local_addr()?.to_string()]);
    let client = Client::new_on_runtime(config, runtime.handle())?;
    runtime.shutdown_background();
    for index in 0..1000 {
        let reply = client.call(Request::new("/port/f", "{}")?).now_or_never();
        assert!(reply.is_some(), "call {index} is pending");
    }
    Ok(())
}
