//! Keeps a device's transfers from timing out while its slow link carries bytes.
//!
//! Each direction of a connection is one queue. While its bytes flow, a missing segment or range
//! request may only be queued. See `journal/slow-link-transfers.md`.

use nearfield_wire::link::LinkMessage;
use nearfield_wire::transfer::LinkActivity;
use nearfield_wire::{Outbox, Time};

use super::Forwarder;
use crate::Observer;
use crate::table::face::Face;

impl<O: Observer> Forwarder<O> {
    /// Ignores a link between nodes, whose activity says nothing about any one device behind it.
    pub(super) fn record_link_activity(
        &mut self,
        now: Time,
        face: &Face,
        activity: LinkActivity,
        out: &mut impl Outbox,
    ) {
        let Some(id) = face.id.filter(|_| face.is_device() && face.is_native.get()) else {
            return;
        };
        if !face.activity_limiter.try_admit(now, activity) {
            return;
        }
        let has_queued_upload =
            (self.blob_relay).report_queued_transfers(now, &mut self.pit, &self.faces, id, out);
        if activity == LinkActivity::Segment && !has_queued_upload {
            return;
        }
        self.replier.offers.renew_offers(now, id);
        if activity != LinkActivity::PeerReport {
            LinkMessage::Receiving.send(id, out);
        }
    }
}
