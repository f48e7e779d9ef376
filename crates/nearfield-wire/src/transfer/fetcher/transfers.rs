//! Opens and closes a fetch's transfers, each to one source.

use super::Fetcher;
use crate::link::{CloseReason, TransferMessage};
use crate::transfer::fetch::Transfer;
use crate::{Sha256Digest, Time};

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
        let mut link_transfers = self.transfers.range((link, 0)..=(link, u64::MAX));
        let is_deferred = (self.max_link_transfer_count)
            .is_some_and(|count| link_transfers.nth(count - 1).is_some());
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
            is_deferred,
        });
        fetch.window.reset_requests();
        fetch.send_requests(id.1, send);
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
        self.start_deferred_transfer(closed.link, send);
        Some(closed)
    }

    /// Starts the oldest deferred transfer on `link` after another has ended.
    pub(super) fn start_deferred_transfer(
        &mut self,
        link: L,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let mut link_transfers = self.transfers.range((link, 0)..=(link, u64::MAX));
        if let Some(count) = self.max_link_transfer_count
            && let Some((_, id)) = link_transfers.nth(count - 1)
            && let Some(fetch) = self.fetches.get_mut(id)
            && let Some(transfer) = &mut fetch.transfer
            && std::mem::take(&mut transfer.is_deferred)
        {
            fetch.send_requests(id.1, send);
        }
    }

    pub(super) fn take_transfer(&mut self, id: &(K, Sha256Digest)) -> Option<Transfer<L>> {
        let transfer = self.get_fetch(id).transfer.take()?;
        self.transfers.remove(&(transfer.link, transfer.id));
        Some(transfer)
    }
}
