//! Keeps calls and downloads from timing out while a slow link carries bytes.
//!
//! Each direction of a connection is one queue. While its bytes flow, a missing segment, reply or
//! progress report may only be queued. See `journal/slow-link-transfers.md`.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::transfer::LinkActivity;
use nearfield_wire::{Outbox, Time};

use super::Device;
use super::replies::Source;

impl Device {
    pub(super) fn record_link_activity(
        &mut self,
        now: Time,
        source: Source,
        activity: LinkActivity,
        out: &mut impl Outbox,
    ) {
        let Some(open) = self.links.pool.get_connection_mut(source.edge) else {
            return;
        };
        open.record_reply(now, Time::ZERO);
        if !open.activity_limiter.try_admit(now, activity) {
            return;
        }
        let has_queued_download = self.fetcher.record_link_activity(now, source.face);
        self.handle_fetch_events(now, out);
        if activity == LinkActivity::Segment && !has_queued_download {
            return;
        }
        for call in (self.calls.values_mut()).filter(|call| call.edge == source.edge) {
            call.last_slow_activity = now;
        }
        if activity != LinkActivity::PeerReport {
            LinkMessage::Receiving.send(source.face, out);
        }
    }
}
