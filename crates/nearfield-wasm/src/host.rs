//! The JavaScript object that owns a device's WebSockets and receives its events.

use nearfield_client::Edge;
use nearfield_wire::{FaceId, Outbox, tlv};
use slotmap::SlotMap;
use wasm_bindgen::prelude::*;

#[wasm_bindgen(typescript_custom_section)]
const HOST_INTERFACE: &str = r#"
/** No method may call the device. Byte arrays are valid only until the method returns. */
export interface Host {
  connect(edge: number): void;
  disconnect(edge: number): void;
  close(edge: number): void;
  send(edge: number, packet: Uint8Array): void;
  getQueuedBytes(edge: number): number;
  handleProgress(id: number, fraction: number | undefined): void;
  handleReply(id: number, fields: string, content: Uint8Array): void;
  handleFailure(id: number, error: Error): void;
}
"#;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "Host")]
    pub type Host;

    #[wasm_bindgen(method)]
    fn connect(this: &Host, edge: usize);
    #[wasm_bindgen(method)]
    fn disconnect(this: &Host, edge: usize);
    #[wasm_bindgen(method)]
    fn close(this: &Host, edge: usize);
    #[wasm_bindgen(method)]
    fn send(this: &Host, edge: usize, packet: &[u8]);
    #[wasm_bindgen(method, js_name = getQueuedBytes)]
    fn get_queued_bytes(this: &Host, edge: usize) -> usize;
    #[wasm_bindgen(method, js_name = handleProgress)]
    pub fn handle_progress(this: &Host, id: f64, fraction: Option<f32>);
    #[wasm_bindgen(method, js_name = handleReply)]
    pub fn handle_reply(this: &Host, id: f64, fields: &str, content: &[u8]);
    #[wasm_bindgen(method, js_name = handleFailure)]
    pub fn handle_failure(this: &Host, id: f64, error: JsValue);
}

/// Translates faces and names to indexes into `edges`. An index has at most one open face.
pub struct HostOutbox {
    pub host: Host,
    pub edges: Vec<Edge>,
    pub faces: SlotMap<FaceId, usize>,
    buffer: Vec<u8>,
}

impl HostOutbox {
    pub fn new(host: Host, edges: Vec<Edge>) -> Self {
        Self {
            host,
            edges,
            faces: SlotMap::default(),
            buffer: Vec::new(),
        }
    }

    pub fn find_face(&self, edge: usize) -> Option<FaceId> {
        (self.faces.iter()).find_map(|(face, &index)| (index == edge).then_some(face))
    }

    fn find_edge(&self, name: &str) -> usize {
        (self.edges.iter().position(|edge| edge.name == name))
            .expect("the device dials only its configured edge routers")
    }
}

impl Outbox for HostOutbox {
    fn send(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(&edge) = self.faces.get(face) else {
            return;
        };
        self.buffer.clear();
        write(&mut self.buffer);
        // Each WebSocket message must be exactly one packet.
        let mut packets = &self.buffer[..];
        while let Some(length) = tlv::get_frame_length(packets) {
            self.host.send(edge, &packets[..length]);
            packets = &packets[length..];
        }
    }

    fn get_queued_bytes(&self, face: FaceId) -> usize {
        (self.faces.get(face)).map_or(0, |&edge| self.host.get_queued_bytes(edge))
    }

    fn close(&mut self, face: FaceId) {
        if let Some(&edge) = self.faces.get(face) {
            self.host.close(edge);
        }
    }

    fn connect(&mut self, name: &str, _address: &str) {
        self.host.connect(self.find_edge(name));
    }

    fn disconnect(&mut self, name: &str) {
        self.host.disconnect(self.find_edge(name));
    }
}
