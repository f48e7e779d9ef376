//! Opens and closes a fetch's transfers, each to one source.

use std::collections::VecDeque;

use super::Fetcher;
use crate::link::{CloseReason, TransferMessage};
use crate::transfer::fetch::Transfer;
use crate::{Sha256Digest, Time};

/// The transfers that wait for their turn to request bytes on one link.
#[derive(Debug, Default)]
pub(super) struct RequestQueue {
    /// The sum of the link's [`Transfer::charged_bytes`].
    outstanding_bytes: u64,
    transfer_ids: VecDeque<u64>,
}

impl<L: Copy + Ord, K: Clone + Ord> Fetcher<L, K> {
    /// Closes the current transfer and opens one to the next source, which may be the same link.
    pub(super) fn rotate_source(
        &mut self,
        now: Time,
        id: &(K, Sha256Digest),
        reason: CloseReason,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        if let Some(transfer) = self.close_transfer(id, reason, send) {
            self.get_fetch(id)
                .sources
                .push_back((transfer.link, transfer.token));
        }
        self.open_transfer(now, id, send);
    }

    pub(super) fn open_transfer(
        &mut self,
        now: Time,
        id: &(K, Sha256Digest),
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let fetch = self.fetches.get_mut(id).expect("the fetch is running");
        if fetch.is_fully_received() {
            return;
        }
        let Some((link, token)) = fetch.sources.pop_front() else {
            return;
        };
        self.next_transfer_id += 1;
        self.transfers
            .insert((link, self.next_transfer_id), id.clone());
        let start_offset = fetch.get_received_length();
        fetch.transfer = Some(Transfer {
            id: self.next_transfer_id,
            link,
            token,
            start_offset,
            last_activity: now,
            is_queued: false,
            charged_bytes: 0,
            window_bytes: 0,
        });
        fetch.window.reset_requests();
        self.record_source(now, &id.0, (link, token));
        self.request_ranges(id, send);
    }

    pub(super) fn close_transfer(
        &mut self,
        id: &(K, Sha256Digest),
        reason: CloseReason,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) -> Option<Transfer<L>> {
        let closed = self.take_transfer(id)?;
        let transfer = closed.id;
        send(closed.link, TransferMessage::Close { transfer, reason });
        self.send_queued_requests(closed.link, send);
        Some(closed)
    }

    /// Refills the window of `id`, at once or in its turn.
    pub(super) fn request_ranges(
        &mut self,
        id: &(K, Sha256Digest),
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let fetch = self.fetches.get_mut(id).expect("the fetch is running");
        if self.max_link_bytes.is_none() {
            return fetch.send_requests(id.1, send);
        }
        let Some(transfer) = &mut fetch.transfer else {
            return;
        };
        let link = transfer.link;
        let queue = self.request_queues.entry(link).or_default();
        if !std::mem::replace(&mut transfer.is_queued, true) {
            queue.transfer_ids.push_back(transfer.id);
        }
        fetch.update_charge(&mut queue.outstanding_bytes);
        self.send_queued_requests(link, send);
    }

    pub(super) fn send_queued_requests(
        &mut self,
        link: L,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let Some(queue) = self.request_queues.get_mut(&link) else {
            return;
        };
        while Some(queue.outstanding_bytes) < self.max_link_bytes
            && let Some(transfer_id) = queue.transfer_ids.pop_front()
        {
            if let Some(id) = self.transfers.get(&(link, transfer_id))
                && let Some(fetch) = self.fetches.get_mut(id)
                && let Some(transfer) = &mut fetch.transfer
            {
                transfer.is_queued = false;
                fetch.send_requests(id.1, send);
                fetch.update_charge(&mut queue.outstanding_bytes);
            }
        }
        if queue.outstanding_bytes == 0 {
            self.request_queues.remove(&link);
        }
    }

    pub(super) fn take_transfer(&mut self, id: &(K, Sha256Digest)) -> Option<Transfer<L>> {
        let transfer = self.get_fetch(id).transfer.take()?;
        self.transfers.remove(&(transfer.link, transfer.id));
        if let Some(queue) = self.request_queues.get_mut(&transfer.link) {
            queue.outstanding_bytes -= transfer.charged_bytes;
        }
        Some(transfer)
    }
}
