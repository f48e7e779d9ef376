//! A result with the wrong identity is rejected at every hop.
//!
//! Each router's advertised address belongs to a proxy, which rewrites the Data of a selected hop.

use std::io::Write;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use nearfield_client::{Client, ClientConfig, Request};
use nearfield_daemon::config::ClusterConfig;
use nearfield_testkit::local::harness::{LocalCluster, OCR_FUNCTION, build_ocr_params};
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{Content, Data, ErrorCode, FunctionName, Packet, Role, Signature};

use crate::raw_device::{RawDevice, read_frame};
use crate::{TIMEOUT, start_cluster, wait_for_empty_pits};

const LISTENER_IP: &str = "127.0.0.1";
const PROXY_IP: &str = "127.0.0.2";
/// Its zone has no compute node, so its requests cross every kind of hop.
const EDGE: &str = "edge-3";
const MISMATCH_METRIC: &str = "nearfield_identity_mismatches_total";

#[derive(Clone, Copy, Debug)]
enum Field {
    Function,
    Version,
    Params,
}

#[derive(Clone, Copy, Debug)]
struct Forgery {
    /// The roles of the sender and the receiver.
    hop: (Role, Role),
    field: Field,
}

type SharedForgery = Arc<Mutex<Option<Forgery>>>;

/// Keeps the name and the PIT token, so that only the identity check can catch the forgery.
fn forge_data(data: Data, field: Field) -> Vec<u8> {
    let other_function: FunctionName = "/port/stack-plan".parse().unwrap();
    let mut other_params = data.identity.params.to_vec();
    *other_params.last_mut().unwrap() ^= 1;
    let mut forged = Data {
        content: Content::Inline(b"forged"),
        ..data
    };
    match field {
        Field::Function => forged.identity.function = other_function.as_bytes(),
        Field::Version => forged.identity.version = b"other",
        Field::Params => forged.identity.params = &other_params,
    }
    let mut frame = Vec::new();
    forged.encode(&mut frame, Signature::Null);
    frame
}

fn relay_frames(
    mut sender: TcpStream,
    mut receiver: TcpStream,
    hop: (Role, Role),
    forgery: SharedForgery,
) {
    while let Ok(mut frame) = read_frame(&mut sender) {
        let forgery = forgery.lock().unwrap().filter(|forgery| forgery.hop == hop);
        if let (Some(forgery), Ok(Packet::Data(data))) = (forgery, Packet::parse(&frame)) {
            frame = forge_data(data, forgery.field);
        }
        if receiver.write_all(&frame).is_err() {
            break;
        }
    }
    let _ = receiver.shutdown(Shutdown::Both);
}

fn run_proxy(
    listener: TcpListener,
    node: NodeConfig,
    config: ClusterConfig,
    forgery: SharedForgery,
) -> Result<()> {
    loop {
        let (client, address) = listener.accept()?;
        let Ok(server) = TcpStream::connect(&node.ndn_address) else {
            continue;
        };
        let dialer = config
            .nodes
            .iter()
            .find(|node| node.source_ip == Some(address.ip()));
        let ends = [
            (client, dialer.map_or(Role::Device, |node| node.role)),
            (server, node.role),
        ];
        for [(sender, from), (receiver, to)] in [[&ends[0], &ends[1]], [&ends[1], &ends[0]]] {
            receiver.set_nodelay(true)?;
            let (sender, receiver, hop, forgery) = (
                sender.try_clone()?,
                receiver.try_clone()?,
                (*from, *to),
                forgery.clone(),
            );
            std::thread::spawn(move || relay_frames(sender, receiver, hop, forgery));
        }
    }
}

fn start_proxied_cluster(forgery: &SharedForgery) -> Result<LocalCluster> {
    let mut cluster = start_cluster(&["--zones=4", "--zone-routers=1", "--compute-nodes=3"])?;
    let config = cluster.load_config()?;
    let mut arguments = Vec::new();
    for node in config
        .list_nodes(Role::ZoneRouter)
        .chain(config.list_nodes(Role::Edge))
    {
        let proxy_address = node.ndn_address.replace(LISTENER_IP, PROXY_IP);
        arguments.push(format!(
            "--set=node.{}.ndn_address={proxy_address}",
            node.name
        ));
        arguments.push(format!("--set=node.{}.listen_ip={LISTENER_IP}", node.name));
        let (listener, node, config, forgery) = (
            TcpListener::bind(proxy_address)?,
            node.clone(),
            config.clone(),
            forgery.clone(),
        );
        std::thread::spawn(move || run_proxy(listener, node, config, forgery));
    }
    cluster.stop()?;
    cluster.resume(&Vec::from_iter(arguments.iter().map(String::as_str)))?;
    Ok(cluster)
}

#[test]
fn routers_reject_and_count_forged_results_and_still_reply_once() -> Result<()> {
    let forgery = SharedForgery::default();
    let cluster = start_proxied_cluster(&forgery)?;
    let hops = [
        (Role::Compute, Role::ZoneRouter),
        (Role::ZoneRouter, Role::ZoneRouter),
        (Role::ZoneRouter, Role::Edge),
    ];
    let cases = hops.into_iter().flat_map(|hop| {
        [Field::Function, Field::Version, Field::Params].map(|field| Forgery { hop, field })
    });

    for (seed, case) in (0..).zip(cases) {
        let count_mismatches = || cluster.sum_metric(&[case.hop.1], MISMATCH_METRIC);
        let initial_count = count_mismatches()?;
        let params = build_ocr_params(seed, 4).to_string();
        *forgery.lock().unwrap() = Some(case);
        let mut devices = [
            RawDevice::connect(&cluster, EDGE)?,
            RawDevice::connect(&cluster, EDGE)?,
        ];
        for device in &mut devices {
            device.send_interest(OCR_FUNCTION, params.as_bytes())?;
        }
        for device in &mut devices {
            let reply = device.read_reply()?.map_err(|failure| failure.code);
            assert_eq!(reply, Err(ErrorCode::Unavailable), "{case:?}");
        }
        wait_for_empty_pits(&cluster)?;
        assert!(count_mismatches()? > initial_count, "{case:?}");
        for device in &mut devices {
            assert!(!device.has_unread_reply()?, "{case:?}");
        }

        // No content store has kept the forgery.
        *forgery.lock().unwrap() = None;
        let result = cluster.call(EDGE, OCR_FUNCTION, &params)?.into_result()?;
        let executions = cluster.find_executions(&params)?;
        assert_eq!(executions.len(), 1, "{case:?}");
        assert_eq!(
            result["execution_id"], executions[0].execution_id,
            "{case:?}"
        );
    }
    Ok(())
}

#[tokio::test]
async fn the_client_rejects_forged_results() -> Result<()> {
    let forgery = SharedForgery::default();
    let cluster = start_proxied_cluster(&forgery)?;
    let request =
        Request::new(OCR_FUNCTION, build_ocr_params(1, 4).to_string())?.with_deadline(TIMEOUT);
    // A device names no version, so it accepts any.
    for field in [Some(Field::Function), Some(Field::Params), None] {
        *forgery.lock().unwrap() = field.map(|field| Forgery {
            hop: (Role::Edge, Role::Device),
            field,
        });
        let client = Client::new(ClientConfig::from_addresses([cluster
            .get_node(EDGE)?
            .ndn_address]))?;
        let reply = client.call(request.clone()).await;
        assert_eq!(reply.is_ok(), field.is_none(), "{field:?}: {reply:?}");
    }
    Ok(())
}
