//! Moves an owner's slow fetches to a source that has proved faster.

use std::time::Duration;

use super::Fetcher;
use crate::link::{CloseReason, TransferMessage};
use crate::transfer::{SEGMENT_BYTES, SourceSampler};
use crate::{Sha256Digest, Time};

impl<L: Copy + Ord, K: Clone + Ord> Fetcher<L, K> {
    /// Makes the fetcher [compare](SourceSampler) the sources of slow fetches.
    pub fn with_source_sampling(mut self) -> Self {
        self.samples_sources = true;
        self
    }

    /// Returns the mean time for one segment of the fetches of `key`, if the fetcher samples sources.
    pub fn estimate_segment_time(&self, now: Time, key: &K) -> Option<Duration> {
        Some(
            self.samplers
                .get(key)?
                .estimate_duration(now, SEGMENT_BYTES),
        )
    }

    /// See [`SourceSampler::renew_source`].
    pub fn renew_source(&mut self, key: &K, source: (L, u64)) {
        if let Some(sampler) = self.samplers.get_mut(key) {
            sampler.renew_source(source);
        }
    }

    pub(super) fn record_source(&mut self, now: Time, key: &K, source: (L, u64)) {
        if self.samples_sources {
            let sampler = self.samplers.entry(key.clone());
            (sampler.or_insert_with(|| SourceSampler::new(now, source))).record_source(now, source);
        }
    }

    /// The current source of `id` has sent `segment_length` bytes, or has reported that they are queued.
    pub(super) fn sample_source(
        &mut self,
        now: Time,
        id: &(K, Sha256Digest),
        segment_length: usize,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let Some(sampler) = self.samplers.get_mut(&id.0) else {
            return;
        };
        sampler.record_segment(segment_length);
        let sources = self.fetches[id].sources.iter().copied();
        let Some(source) = sampler.select_candidate(now, sources) else {
            return;
        };
        if let Some(closed) = sampler.close_sample(send) {
            self.samples.remove(&closed);
        }
        self.next_transfer_id += 1;
        sampler.request_sample(now, source, (self.next_transfer_id, id.1), send);
        (self.samples).insert((source.0, self.next_transfer_id), id.0.clone());
    }

    pub(super) fn handle_sample_response(
        &mut self,
        now: Time,
        link: L,
        message: &TransferMessage<'_>,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let (TransferMessage::Segment(_)
        | TransferMessage::Missing { .. }
        | TransferMessage::Interrupted { .. }) = message
        else {
            return;
        };
        let Some(key) = self.samples.remove(&(link, message.get_transfer())) else {
            return;
        };
        let sampler = (self.samplers.get_mut(&key)).expect("a sample has a sampler");
        let faster_source = sampler.evaluate_sample(now, message);
        sampler.close_sample(send);
        let Some(source) = faster_source else {
            return;
        };
        for id in self.list_fetches(&key) {
            if self.get_fetch(&id).try_prefer_source(source) {
                self.rotate_source(now, &id, CloseReason::Finished, send);
            }
        }
    }

    pub(super) fn remove_sampler(
        &mut self,
        key: &K,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        if let Some(mut sampler) = self.samplers.remove(key)
            && let Some(closed) = sampler.close_sample(send)
        {
            self.samples.remove(&closed);
        }
    }
}
