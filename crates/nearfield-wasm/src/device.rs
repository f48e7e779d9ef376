//! The device, with JavaScript's types: times are milliseconds, and call IDs are safe integers.

use std::time::Duration;

use nearfield_client::{
    DeviceConfig, Edge, Event, MAX_EDGE_COUNT, RequestStatus, Stage, VersionedStatus,
};
use nearfield_wire::{Endpoint, Peer, Role, Time};
use serde_json::{Map, json};
use wasm_bindgen::prelude::*;

use crate::convert_failure;
use crate::host::{Host, HostOutbox};
use crate::request::Request;

const NANOS_PER_MS: f64 = 1e6;

#[wasm_bindgen]
pub struct Device {
    device: nearfield_client::Device,
    out: HostOutbox,
}

#[wasm_bindgen]
impl Device {
    /// `addresses` must be distinct.
    #[wasm_bindgen(constructor)]
    pub fn new(
        addresses: Vec<String>,
        silence_timeout_ms: f64,
        host: Host,
    ) -> Result<Self, JsError> {
        let edge_count = addresses.len();
        if !(1..=MAX_EDGE_COUNT).contains(&edge_count) {
            return Err(JsError::new(&format!(
                "a client needs 1 to {MAX_EDGE_COUNT} edge routers, not {edge_count}"
            )));
        }
        let edges = Vec::from_iter(addresses.into_iter().map(|address| Edge {
            name: address.clone(),
            address,
        }));
        let device = nearfield_client::Device::new(DeviceConfig {
            silence_timeout: Duration::from_nanos((silence_timeout_ms * NANOS_PER_MS) as u64),
            ..DeviceConfig::new(edges)
        })
        // A WebSocket reports no drain, and a browser's timers fire every 4 ms.
        .with_segment_queue_bytes(nearfield_wire::transfer::WINDOW_BYTES as usize);
        let out = HostOutbox::new(host, device.get_dial_targets().to_vec());
        Ok(Self { device, out })
    }

    /// Returns the address of each `edge` index. A sole edge router has two indexes.
    #[wasm_bindgen(js_name = listAddresses)]
    pub fn list_addresses(&self) -> Vec<String> {
        Vec::from_iter(self.out.edges.iter().map(|edge| edge.address.clone()))
    }

    pub fn start(&mut self, now_ms: f64) {
        self.device.start(convert_time(now_ms), &mut self.out);
    }

    #[wasm_bindgen(js_name = isConnected)]
    pub fn is_connected(&self) -> bool {
        self.device.is_connected()
    }

    pub fn submit(&mut self, now_ms: f64, id: f64, request: &Request) {
        let now = convert_time(now_ms);
        (self.device).submit(now, id as u64, request.0.clone(), &mut self.out);
    }

    pub fn cancel(&mut self, id: f64) {
        self.device.cancel(id as u64, &mut self.out);
    }

    #[wasm_bindgen(js_name = handleOpen)]
    pub fn handle_open(&mut self, now_ms: f64, edge: usize) {
        let face = self.out.faces.insert(edge);
        let peer = Peer::new_node(&self.out.edges[edge].name, Role::Edge, "");
        (self.device).handle_open(convert_time(now_ms), face, &peer, &mut self.out);
    }

    #[wasm_bindgen(js_name = handlePacket)]
    pub fn handle_packet(&mut self, now_ms: f64, edge: usize, packet: &[u8]) {
        if let Some(face) = self.out.find_face(edge) {
            (self.device).handle_frame(convert_time(now_ms), face, &packet.into(), &mut self.out);
        }
    }

    #[wasm_bindgen(js_name = handleClose)]
    pub fn handle_close(&mut self, now_ms: f64, edge: usize) {
        if let Some(face) = self.out.find_face(edge) {
            self.out.faces.remove(face);
            (self.device).handle_close(convert_time(now_ms), face, &mut self.out);
        }
    }

    #[wasm_bindgen(js_name = handleTimeout)]
    pub fn handle_timeout(&mut self, now_ms: f64) {
        (self.device).handle_timeout(convert_time(now_ms), &mut self.out);
    }

    /// Passes the queued events to the host. Returns the time for `handleTimeout`, or infinity.
    #[wasm_bindgen(js_name = deliverEvents)]
    pub fn deliver_events(&mut self) -> f64 {
        let host = &self.out.host;
        while let Some(event) = self.device.poll_event() {
            match event {
                Event::Progress { id, progress } => {
                    host.handle_progress(id as f64, progress.fraction)
                }
                Event::Reply { id, reply, .. } => match reply {
                    Ok(result) => deliver_reply(host, id, result.into()),
                    Err(failure) => host.handle_failure(id as f64, convert_failure(failure)),
                },
                _ => {}
            }
        }
        while let Some((id, status)) = self.device.poll_versioned_status() {
            deliver_reply(host, id, status);
        }
        let timeout = self.device.poll_timeout().filter(|&time| time < Time::MAX);
        timeout.map_or(f64::INFINITY, |time| time.as_nanos() as f64 / NANOS_PER_MS)
    }
}

fn convert_time(time_ms: f64) -> Time {
    Time::from_nanos((time_ms * NANOS_PER_MS) as u64)
}

/// The fields are those of `Status` and `Result` in `replies.ts`.
fn deliver_reply(host: &Host, id: u64, VersionedStatus { status, version }: VersionedStatus) {
    let mut content: &[u8] = &[];
    let fields = match &status {
        RequestStatus::Queued => json!({"state": "queued", "version": version, "fraction": null}),
        RequestStatus::Cancelled => json!({"state": "cancelled"}),
        RequestStatus::Running { fraction } => {
            json!({"state": "running", "version": version, "fraction": fraction})
        }
        RequestStatus::Finished(result) => {
            content = &result.content;
            let stages = Stage::ALL.iter().filter(|_| result.source.is_execution());
            let stage_times = Map::from_iter(stages.map(|&stage| {
                let time_ms =
                    result.stage_times.get_duration(stage).as_nanos() as f64 / NANOS_PER_MS;
                (stage.as_str().to_owned(), time_ms.into())
            }));
            json!({
                "state": "finished",
                "function": result.function.to_string(),
                "version": version,
                "paramsSha256": hex::encode(result.params_sha256),
                "source": result.source.as_str(),
                "node": result.node,
                "site": result.get_site(),
                "stageTimesMs": stage_times,
            })
        }
    };
    host.handle_reply(id as f64, &fields.to_string(), content);
}
