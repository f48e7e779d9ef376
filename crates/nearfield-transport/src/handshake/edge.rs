//! An edge router's side of the handshake with a device.

use std::io;
use std::net::SocketAddr;

use nearfield_wire::config::Listener;
use tokio::io::AsyncWriteExt;

use super::Hello;
use crate::tls::accept_tls;
use crate::{BoxedStream, Caller, LocalNode};

pub(crate) async fn accept_device(
    context: &LocalNode,
    stream: BoxedStream,
    address: SocketAddr,
) -> io::Result<(BoxedStream, Caller)> {
    let is_open = context.node.open_listeners.contains(&Listener::Ndn);
    let Some(authenticator) = context.authenticator.as_ref().filter(|_| !is_open) else {
        return Ok((stream, Caller::new_anonymous(&context.node, address)));
    };
    let handshake = accept_tls(authenticator.tls.device_server.clone(), stream);
    let mut stream = context.io_threads.run_handshake(handshake).await?;
    let Hello::Device { token } = Hello::read(&mut stream).await? else {
        return Err(io::Error::other("the peer is not a device"));
    };
    let admission = async {
        let caller = authenticator.authenticate_token(&token, address.ip())?;
        caller.confirm_credential().await.map(|()| caller)
    };
    match admission.await {
        Ok(caller) => {
            Hello::DeviceAccepted.write(&mut stream).await?;
            Ok((Box::new(stream), caller))
        }
        Err(refusal) => {
            if let Some(observer) = authenticator.handshake_observer.get() {
                observer(&refusal);
            }
            Hello::DeviceRefused {
                error_body: refusal.failure.to_json(),
            }
            .write(&mut stream)
            .await?;
            stream.shutdown().await?;
            Err(io::Error::other(refusal.failure))
        }
    }
}
