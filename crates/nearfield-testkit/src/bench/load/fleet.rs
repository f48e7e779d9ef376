//! Thousands of devices as one endpoint, sending on schedule whether or not replies arrive.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use nearfield_client::{Device, DeviceConfig, Edge, EdgeLocation, select_spread_edges};
use nearfield_wire::{Endpoint, FaceId, Frame, Outbox, Peer, Time};
use slotmap::SecondaryMap;

use super::inputs::{Inputs, load_schedule};
use super::protocol::Assignment;
use super::recorder::Recorder;
use super::timers::DeviceTimers;
use crate::bench::schedule::ScheduledRequest;

/// Sends within this interval share one wake-up. The delay counts toward latency, as send lag.
const SEND_GRANULARITY: Duration = Duration::from_micros(50);
/// After a stall, the fleet reads its sockets between batches of this many overdue requests.
const MAX_SEND_BATCH_SIZE: usize = 256;
/// A device suspects a stalled edge router within this time. One that still answers probes this long
/// after the device's own timeout, and has not replied, has dropped the request.
const DEADLINE_GRACE: Duration = Duration::from_millis(300);

pub struct Fleet {
    devices: Vec<Device>,
    timers: DeviceTimers,
    positions_by_face: SecondaryMap<FaceId, usize>,
    share: crate::bench::arguments::Share,
    schedule: Vec<ScheduledRequest>,
    inputs: Inputs,
    pub recorder: Recorder,
}

/// Connections are named `POSITION/EDGE`, because many devices dial the same edge router.
pub fn parse_device_position(connection_name: &str) -> usize {
    let position = connection_name
        .split_once('/')
        .and_then(|(text, _)| text.parse().ok());
    position.expect("the fleet named the connection")
}

impl Fleet {
    pub fn new(assignment: &Assignment) -> Result<Self> {
        let Assignment {
            topology,
            share,
            device_count,
            ..
        } = assignment;
        let attachment = topology.get_attachment(*device_count);
        let locations: Vec<_> = (topology.edges.iter())
            .map(|edge| EdgeLocation::new(&edge.zone, &edge.ndn_address))
            .collect();
        let build_device = |(position, device)| {
            let indexes =
                select_spread_edges(attachment.get_edge(device), &locations, device.into());
            let edges = indexes.into_iter().map(|index| Edge {
                name: format!("{position}/{}", topology.edges[index].name),
                address: topology.edges[index].ndn_address.clone(),
            });
            Device::new(DeviceConfig {
                deadline_grace: DEADLINE_GRACE,
                ..DeviceConfig::new(edges.collect())
            })
        };
        let devices: Vec<_> = share
            .list_devices(*device_count)
            .enumerate()
            .map(build_device)
            .collect();
        let (schedule, inputs) = load_schedule(assignment)?;
        Ok(Self {
            timers: DeviceTimers::new(devices.len()),
            devices,
            positions_by_face: SecondaryMap::new(),
            share: *share,
            recorder: Recorder::new(schedule.len(), topology.stand_in_cpu_share.is_some()),
            schedule,
            inputs,
        })
    }

    pub fn get_device_count(&self) -> usize {
        self.devices.len()
    }

    pub fn count_connected(&self) -> usize {
        self.devices
            .iter()
            .filter(|device| device.is_connected())
            .count()
    }

    pub fn is_finished(&self) -> bool {
        self.recorder.counters.replied == self.schedule.len() as u64
    }

    pub fn start_devices(&mut self, now: Time, positions: Range<usize>, out: &mut impl Outbox) {
        self.devices[positions]
            .iter_mut()
            .for_each(|device| device.start(now, out));
    }

    /// Returns when to call it again, or `None` after the last request.
    pub fn send_due_requests(&mut self, now: Time, out: &mut impl Outbox) -> Option<Time> {
        for _ in 0..MAX_SEND_BATCH_SIZE {
            let Some((_, scheduled)) = self.get_next_send().filter(|&(time, _)| time <= now) else {
                break;
            };
            let input = self.inputs.take_input(scheduled.input);
            let id = self.recorder.record_send(now, &scheduled, &input);
            let request = input
                .request
                .with_deadline(Duration::from_millis(scheduled.deadline_ms.into()));
            let position = self.share.get_position(scheduled.device);
            self.update_device(now, position, |device| device.submit(now, id, request, out));
        }
        self.get_next_send()
            .map(|(time, _)| time.round_up(SEND_GRANULARITY))
    }

    fn get_next_send(&self) -> Option<(Time, ScheduledRequest)> {
        let scheduled = *self.schedule.get(self.recorder.counters.sent as usize)?;
        Some((
            self.recorder.get_start()? + Duration::from_micros(scheduled.at_us),
            scheduled,
        ))
    }

    /// Applies `action` to a device, records its events, and updates its timer.
    fn update_device(&mut self, now: Time, position: usize, action: impl FnOnce(&mut Device)) {
        let device = &mut self.devices[position];
        action(device);
        while let Some(event) = device.poll_event() {
            self.recorder.record_event(now, event);
        }
        self.timers.set_timeout(position, device.poll_timeout());
    }
}

impl Endpoint for Fleet {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        let position = parse_device_position(&peer.name);
        self.positions_by_face.insert(face, position);
        self.update_device(now, position, |device| {
            device.handle_open(now, face, peer, out)
        });
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        let position = self.positions_by_face[face];
        self.update_device(now, position, |device| {
            device.handle_frame(now, face, frame, out)
        });
    }

    fn handle_drain(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        let position = self.positions_by_face[face];
        self.update_device(now, position, |device| device.handle_drain(now, face, out));
    }

    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        if let Some(position) = self.positions_by_face.remove(face) {
            self.update_device(now, position, |device| device.handle_close(now, face, out));
        }
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        while let Some((timeout, position)) = self.timers.get_earliest()
            && timeout <= now
        {
            self.update_device(now, position, |device| device.handle_timeout(now, out));
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_earliest().map(|(timeout, _)| timeout)
    }
}
