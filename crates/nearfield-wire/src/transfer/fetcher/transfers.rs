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
        Some(closed)
    }

    pub(super) fn take_transfer(&mut self, id: &(K, Sha256Digest)) -> Option<Transfer<L>> {
        let transfer = self.get_fetch(id).transfer.take()?;
        self.transfers.remove(&(transfer.link, transfer.id));
        Some(transfer)
    }
}
