//! Collects the small inputs that travel with a new entry's Interests.

use bytes::Bytes;
use nearfield_wire::limits::MAX_REATTACHED_BYTES;
use nearfield_wire::{Attachments, Sha256Digest};

use super::Forwarder;
use crate::Observer;

pub type Inputs = Vec<(Sha256Digest, Bytes)>;

impl<O: Observer> Forwarder<O> {
    /// Returns the inputs to attach to the Interests of a request with `attachments` or `uploads`,
    /// or `None` if the device has offered a blob that it must send first.
    pub(super) fn collect_attachments(
        &mut self,
        attachments: Attachments<'_>,
        uploads: &[(Sha256Digest, Bytes)],
        is_private: bool,
    ) -> Option<Inputs> {
        let mut inputs = uploads.to_vec();
        for (digest, content) in attachments.iter() {
            let content = match Attachments::is_offer(digest, content) {
                true => self.blob_store.find(digest)?.clone(),
                false => Bytes::copy_from_slice(content),
            };
            inputs.push((*digest, content));
        }
        let is_pulled = Attachments::new(&inputs).is_none_or(|attachments| {
            attachments.count_bytes() > MAX_REATTACHED_BYTES
                && (inputs.iter())
                    .all(|(digest, content)| self.blob_store.find(digest) == Some(content))
        });
        for (digest, content) in inputs.iter().filter(|_| !is_private) {
            self.blob_store.insert(*digest, content);
        }
        if is_pulled {
            inputs.clear();
        }
        Some(inputs)
    }
}
