//! Delivers frames to processes, past the checkers and the faults that observe them.

use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Channel, Endpoint, FaceId, Frame, Packet, tlv};

use super::{Simulation, compute_hash};
use crate::cpu::Work;
use crate::host::{Frames, HostId};
use crate::network::HostOutbox;
use crate::process::{Process, with_endpoint};
use crate::trace::{describe_frame, trace};

/// The connection on which a frame arrives.
#[derive(Clone, Copy)]
pub struct Link {
    pub sender: HostId,
    pub receiver: HostId,
    pub face: FaceId,
}

impl Simulation {
    pub fn receive_frames(
        &mut self,
        receiver: HostId,
        process: &mut Process,
        face: FaceId,
        input: &Frames,
    ) {
        let (frames, due_time) = (&input.frames[..], input.due_time);
        self.network
            .set_input_timing(receiver, Some((input.arrival_time, input.transfer_time)));
        let time = self.timeline.now;
        self.recorder.fingerprint = compute_hash((self.recorder.fingerprint, time, frames));
        self.recorder.traffic_bytes += frames.len() as u64;
        assert!(
            self.recorder.traffic_bytes <= self.scenario.max_traffic_bytes,
            "livelock: the run has delivered {} bytes",
            self.recorder.traffic_bytes
        );
        let mut remaining = frames;
        while !remaining.is_empty()
            && let Some(sender) = self.network.find_sender(receiver, face)
        {
            let frame = tlv::get_frame_length(remaining)
                .and_then(|length| remaining.split_off(..length))
                .expect("endpoints send whole frames");
            let link = Link {
                sender,
                receiver,
                face,
            };
            if !self.intercept_frame(link, frame) {
                self.record_progress_delay(frame, time - due_time);
                self.deliver_frame(link, process, frame);
            }
        }
        self.network.set_input_timing(receiver, None);
    }

    pub fn deliver_frame(&mut self, link: Link, process: &mut Process, frame: &[u8]) {
        let (sender, receiver) = (&self.peers[link.sender], &self.peers[link.receiver]);
        trace!(
            self,
            "{} -> {}: {}",
            sender.name,
            receiver.name,
            describe_frame(frame)
        );
        let roles = [sender.role, receiver.role];
        self.recorder
            .uploads
            .record_frame(link.sender, link.receiver, roles, frame);
        self.recorder.replies.record_frame(link, roles, frame);
        if let Some(cost) = &mut self.recorder.path_cost {
            cost.record_frame(frame);
        }
        for host in [link.sender, link.receiver] {
            self.hosts[host].frame_count += 1;
        }
        self.load_counters.record_frame(roles, frame);
        let work = Work {
            messages: 1,
            bytes: frame.len() as u64,
            ..Work::default()
        };
        self.charge_work(link.receiver, work);
        let now = self.read_clock(link.receiver);
        // A driver hashes on arrival only with I/O threads, so every second compute node does.
        let bytes = Bytes::copy_from_slice(frame);
        let frame = match process {
            Process::Compute(_) if link.receiver.is_multiple_of(2) => {
                let hashers = &mut self.hosts[link.receiver].hashers;
                hashers.entry(link.face).or_default().hash_frame(bytes)
            }
            _ => Frame::new(bytes),
        };
        let out = &mut HostOutbox {
            host: link.receiver,
            network: &mut self.network,
            timeline: &mut self.timeline,
        };
        with_endpoint!(process, |endpoint| endpoint
            .handle_frame(now, link.face, &frame, out));
    }

    fn record_progress_delay(&mut self, frame: &[u8], delay: Duration) {
        if delay > self.recorder.max_progress_delay
            && let Ok(Packet::Message(Channel::Link, payload)) = Packet::parse(frame)
            && let Ok(LinkMessage::Progress(_)) = LinkMessage::decode(payload)
        {
            self.recorder.max_progress_delay = delay;
        }
    }
}
