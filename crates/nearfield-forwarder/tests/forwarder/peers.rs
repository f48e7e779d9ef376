//! The topology of a zone, and the actions of scripted devices and compute nodes.

use std::time::Duration;

use bytes::Bytes;
use nearfield_forwarder::{ForwarderConfig, LocalEvent, LocalReply, LocalRequest, Params};
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::link::{
    Announcement, FunctionClass, FunctionLoad, FunctionRoute, LinkMessage, LoadReport,
    ProgressReport, decode_token,
};
use nearfield_wire::{
    Attachments, Content, Data, ErrorCode, FaceId, Failure, FunctionName, Identity, IdentityRef,
    InterestFlags, InterestOptions, Method, Nack, Outbox, OutgoingInterest, Packet, Peer, Priority,
    Role, Sha256Digest, Signature, compute_parameters_digest, compute_sha256,
};

use crate::network::{Network, NodeId};

pub const OCR: &str = "/port/ocr";
pub const PLAN: &str = "/port/plan";
/// A router suspects a silent next hop within this time.
pub const DETECTION_MS: u64 = 165;

pub fn encode_params(id: usize) -> Vec<u8> {
    nearfield_wire::canonical::canonicalize_json(format!(r#"{{"id":{id}}}"#).as_bytes()).unwrap()
}

pub fn create_announcement(version: &str, epoch: u64) -> Announcement {
    let functions =
        [(OCR, FunctionClass::Short), (PLAN, FunctionClass::Long)].map(|(name, class)| {
            FunctionRoute {
                epoch,
                class,
                ..FunctionRoute::new(name.parse().unwrap(), version)
            }
        });
    Announcement {
        functions: functions.into(),
        short_slots: 8,
        long_slots: 2,
        ..Announcement::default()
    }
}

#[track_caller]
pub fn expect_one<T>(mut values: Vec<T>) -> T {
    assert_eq!(values.len(), 1);
    values.remove(0)
}

/// Two edge routers with one device each. Compute node `i` of `n` replicates the shards congruent
/// to `i`.
pub struct Zone {
    pub routers: Vec<NodeId>,
    pub computes: Vec<NodeId>,
    pub edges: [NodeId; 2],
    pub devices: [NodeId; 2],
}

impl Zone {
    pub fn get_replica(&self, job: &Job) -> NodeId {
        self.computes[usize::from(job.identity.compute_key().get_shard()) % self.computes.len()]
    }
}

pub fn create_zone(router_count: usize, compute_count: usize) -> (Network, Zone) {
    create_configured_zone(router_count, compute_count, |_| {})
}

pub fn create_configured_zone(
    router_count: usize,
    compute_count: usize,
    configure: fn(&mut ForwarderConfig),
) -> (Network, Zone) {
    let mut network = Network::new(configure);
    let zone = network.add_zone("quay", router_count, compute_count);
    (network, zone)
}

/// A device's Interest.
#[derive(Clone)]
pub struct Call {
    pub function: &'static str,
    pub params: Vec<u8>,
    pub token: Vec<u8>,
    pub flags: InterestFlags,
    pub lifetime_ms: u64,
    pub options: InterestOptions<'static>,
    pub attachments: Vec<(Sha256Digest, Bytes)>,
}

impl Call {
    pub fn new(id: usize) -> Self {
        Self {
            function: OCR,
            params: encode_params(id),
            token: (id as u64).to_be_bytes().into(),
            flags: InterestFlags::NATIVE,
            lifetime_ms: 120_000,
            options: InterestOptions::default(),
            attachments: Vec::new(),
        }
    }

    pub fn new_long(id: usize) -> Self {
        Self {
            function: PLAN,
            ..Self::new(id)
        }
    }

    pub fn new_stock(params: impl Into<Vec<u8>>) -> Self {
        Self {
            params: params.into(),
            token: Vec::new(),
            flags: InterestFlags::empty(),
            ..Self::new(0)
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let function: FunctionName = self.function.parse().unwrap();
        let mut frame = Vec::new();
        OutgoingInterest {
            token: &self.token,
            flags: self.flags,
            options: InterestOptions {
                attachments: Attachments::new(&self.attachments).unwrap(),
                ..self.options
            },
            identity: IdentityRef {
                function: function.as_bytes(),
                version: &[],
                params: &self.params,
            },
            digest: &compute_parameters_digest(&self.params),
            lifetime_ms: Some(self.lifetime_ms),
        }
        .encode(&mut frame);
        frame
    }
}

/// An Interest that a scripted next hop has received.
#[derive(Clone, Debug)]
pub struct Job {
    pub node: NodeId,
    pub face: FaceId,
    pub token: u64,
    pub flags: InterestFlags,
    pub name: Vec<u8>,
    pub has_valid_digest: bool,
    pub identity: Identity,
    pub method: Method,
    pub priority: Priority,
    pub caller: u64,
    pub attachments: Vec<(Sha256Digest, Bytes)>,
    pub lifetime_ms: u64,
    pub timestamp_ns: u64,
}

impl Network {
    pub fn add_zone(&mut self, zone: &str, router_count: usize, compute_count: usize) -> Zone {
        let create_peer =
            |role: Role, index| Peer::new_node(format!("{zone}-{role}-{index}"), role, zone);
        let mut routers = Vec::new();
        for index in 0..router_count {
            routers.push(self.add_peer(create_peer(Role::ZoneRouter, index), &routers));
        }
        let mut computes = Vec::new();
        for index in 0..compute_count {
            computes.push(self.add_peer(create_peer(Role::Compute, index), &routers));
            let shards = (index as u16..SHARD_COUNT as u16)
                .step_by(compute_count)
                .collect();
            self.send_announcement(
                computes[index],
                Announcement {
                    shards,
                    ..create_announcement("1", 1)
                },
            );
        }
        let edges = [0, 1].map(|index| self.add_peer(create_peer(Role::Edge, index), &routers));
        let devices =
            [0, 1].map(|index| self.add_peer(create_peer(Role::Device, index), &[edges[index]]));
        Zone {
            routers,
            computes,
            edges,
            devices,
        }
    }

    pub fn add_devices(&mut self, zone: &Zone, count: usize) -> Vec<NodeId> {
        (0..count)
            .map(|index| {
                self.add_peer(
                    Peer::new_device(format!("crane-{index}")),
                    &[zone.edges[index % 2]],
                )
            })
            .collect()
    }

    pub fn send_frame(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        self.out.send(face, write);
        self.deliver_frames();
    }

    pub fn send_announcement(&mut self, node: NodeId, announcement: Announcement) {
        let message = LinkMessage::Announcement(announcement);
        for face in self.list_faces(node) {
            self.send_frame(face, |buffer| message.encode(buffer));
        }
    }

    /// Reports `delay_ms` for version 1 of both functions.
    pub fn send_load_report(&mut self, node: NodeId, delay_ms: u32) {
        let functions = [OCR, PLAN].map(|name| FunctionLoad {
            function: name.parse().unwrap(),
            version: "1".into(),
            delay_ms,
        });
        let message = LinkMessage::Load(LoadReport {
            functions: functions.into(),
        });
        for face in self.list_faces(node) {
            self.send_frame(face, |buffer| message.encode(buffer));
        }
    }

    pub fn send_call(&mut self, device: NodeId, call: &Call) {
        self.send_frame(self.list_faces(device)[0], |buffer| {
            buffer.extend(call.encode())
        });
    }

    pub fn submit_local(
        &mut self,
        edge: NodeId,
        params: &[u8],
        blobs: &[Bytes],
    ) -> Option<LocalReply> {
        let request = LocalRequest {
            token: 7,
            function: OCR,
            params: Params::Encoded(params),
            blobs: blobs
                .iter()
                .map(|blob| (compute_sha256(blob), blob.clone()))
                .collect(),
            started_at: nearfield_wire::Time::MAX,
            timeout: Duration::from_secs(10),
            reports_progress: true,
            options: Default::default(),
        };
        self.run_handler(edge, |forwarder, now, out| {
            let face = forwarder.open_local(&Peer::new_device("tablet"));
            forwarder.submit(now, face, request, out)
        })
        .inspect(|_| self.deliver_frames())?
    }

    pub fn take_local_events(&mut self, edge: NodeId) -> Vec<LocalEvent> {
        self.run_handler(edge, |forwarder, _, _| {
            std::iter::from_fn(|| forwarder.poll_local_event()).collect()
        })
        .unwrap()
    }

    pub fn take_jobs(&mut self, nodes: &[NodeId]) -> Vec<Job> {
        let take_node_jobs = |&node| {
            self.take_frames(node, |face, frame| match Packet::parse(frame).unwrap() {
                Packet::Interest(interest) => Some(Job {
                    node,
                    face,
                    token: decode_token(interest.token).unwrap(),
                    flags: interest.flags,
                    name: interest.name.into(),
                    has_valid_digest: interest.has_valid_digest(),
                    identity: interest.get_identity().unwrap().to_identity(),
                    method: interest.options.method,
                    priority: interest.options.priority,
                    caller: interest.options.caller,
                    attachments: (interest.options.attachments.iter())
                        .map(|(digest, content)| (*digest, Bytes::copy_from_slice(content)))
                        .collect(),
                    lifetime_ms: interest.lifetime_ms,
                    timestamp_ns: interest.options.timestamp_ns,
                }),
                _ => None,
            })
        };
        nodes.iter().flat_map(take_node_jobs).collect()
    }

    /// Sends `call` from the zone's first device, and returns the one resulting job.
    #[track_caller]
    pub fn start_job(&mut self, zone: &Zone, call: &Call) -> Job {
        self.send_call(zone.devices[0], call);
        expect_one(self.take_jobs(&zone.computes))
    }

    /// Answers `job` with its own parameters, so that a test can tell which request a result
    /// belongs to.
    pub fn send_result(&mut self, job: &Job) {
        self.send_content(job, Content::Inline(job.identity.as_ref().params));
    }

    pub fn send_content(&mut self, job: &Job, content: Content<'_>) {
        let data = Data {
            token: &job.token.to_be_bytes(),
            load: Some(8),
            trace: None,
            name: &job.name,
            identity: job.identity.as_ref(),
            content,
        };
        self.send_frame(job.face, |buffer| data.encode(buffer, Signature::Null));
    }

    pub fn send_failure(&mut self, job: &Job, code: ErrorCode) {
        self.send_refusal(job, code, None);
    }

    pub fn send_refusal(&mut self, job: &Job, code: ErrorCode, load: Option<u32>) {
        self.send_nack(job, &Failure::new(code, "scripted"), load);
    }

    pub fn send_nack(&mut self, job: &Job, failure: &Failure, load: Option<u32>) {
        let body = failure.to_json();
        let nack = Nack {
            token: &job.token.to_be_bytes(),
            load,
            name: &job.name,
            body: &body,
        };
        self.send_frame(job.face, |buffer| nack.encode(buffer, Signature::Null));
    }

    pub fn send_progress(&mut self, job: &Job, age_ms: u32) {
        let report = ProgressReport {
            token: job.token,
            age_ms,
            fraction: Some(0.5),
        };
        self.send_frame(job.face, |buffer| {
            LinkMessage::Progress(vec![report]).encode(buffer)
        });
    }

    pub fn run_with_progress(&mut self, job: &Job, milliseconds: u64) {
        for _ in 0..milliseconds / 250 {
            self.advance_ms(250);
            self.send_progress(job, 0);
        }
    }

    /// Returns each reply's content or error code. A reference is returned in its encoded form.
    pub fn take_replies(&mut self, device: NodeId) -> Vec<Result<Vec<u8>, ErrorCode>> {
        self.take_frames(device, |_, frame| match Packet::parse(frame).unwrap() {
            Packet::Data(Data {
                content: Content::Inline(bytes),
                ..
            }) => Some(Ok(bytes.into())),
            Packet::Data(Data {
                content: Content::Reference(reference),
                ..
            }) => Some(Ok(reference.encode().into())),
            Packet::Nack(nack) => Some(Err(nack.parse_failure().code)),
            _ => None,
        })
    }

    #[track_caller]
    pub fn assert_result(&mut self, device: NodeId, id: usize) {
        assert_eq!(self.take_replies(device), [Ok(encode_params(id))]);
    }

    #[track_caller]
    pub fn assert_failure(&mut self, device: NodeId, code: ErrorCode) {
        assert_eq!(self.take_replies(device), [Err(code)]);
    }
}
