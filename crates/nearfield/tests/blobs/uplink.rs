//! A device whose connection passes through a proxy that counts and damages its upload.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::Receiver;
use std::thread;

use anyhow::Result;
use nearfield_client::{CallResult, Client, ClientConfig, Failure, Request};
use nearfield_testkit::local::harness::LocalCluster;
use tokio::task::JoinHandle;

/// The number of uploaded bytes after which the fault happens.
pub const FAULT_OFFSET: usize = 2_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Close,
    Stall,
    FlipBit,
}

/// The upload pauses before the fault until the channel has a message.
type GatedFault = (Fault, Receiver<()>);

pub struct ProxiedDevice {
    pub client: Client,
    uploaded_bytes: Arc<AtomicUsize>,
}

impl ProxiedDevice {
    /// The proxy accepts one connection, so the device cannot return after its fault.
    pub fn connect(
        cluster: &LocalCluster,
        edge_index: usize,
        fault: Option<GatedFault>,
    ) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let client = Client::new(ClientConfig::from_addresses([listener
            .local_addr()?
            .to_string()]))?;
        let edge =
            TcpStream::connect(cluster.get_node(&format!("edge-{edge_index}"))?.ndn_address)?;
        let uploaded_bytes = Arc::<AtomicUsize>::default();
        let counter = uploaded_bytes.clone();
        thread::spawn(move || {
            let (device, _) = listener.accept()?;
            drop(listener);
            thread::scope(|scope| {
                scope.spawn(|| io::copy(&mut &edge, &mut &device));
                let outcome = relay_upload(&device, &edge, fault, &counter);
                edge.shutdown(Shutdown::Both).and(outcome)
            })
        });
        Ok(Self {
            client,
            uploaded_bytes,
        })
    }

    pub fn spawn_call(&self, request: &Request) -> JoinHandle<Result<CallResult, Failure>> {
        let (client, request) = (self.client.clone(), request.clone());
        tokio::spawn(async move { client.call(request).await })
    }

    pub fn get_uploaded_bytes(&self) -> usize {
        self.uploaded_bytes.load(Ordering::Relaxed)
    }
}

fn relay_upload(
    mut device: &TcpStream,
    mut edge: &TcpStream,
    mut fault: Option<GatedFault>,
    counter: &AtomicUsize,
) -> io::Result<()> {
    let mut buffer = vec![0; 16 << 10];
    while let length @ 1.. = device.read(&mut buffer)? {
        let total = counter.fetch_add(length, Ordering::Relaxed) + length;
        // The images repeat one byte, so a run of equal bytes is content rather than a header.
        let is_content = length >= 32 && buffer[..31] == buffer[1..32];
        let due_fault = fault.take_if(|_| total > FAULT_OFFSET && is_content);
        match due_fault.and_then(|(fault, gate)| gate.recv().ok().map(|()| fault)) {
            None => {}
            Some(Fault::FlipBit) => buffer[16] ^= 1,
            Some(Fault::Close) => break,
            Some(Fault::Stall) => return io::copy(&mut device, &mut io::sink()).map(drop),
        }
        edge.write_all(&buffer[..length])?;
    }
    Ok(())
}
