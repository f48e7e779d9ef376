//! Records on their way from the event loop to a log's thread. Queuing one allocates nothing.

use nearfield_wire::Sha256Digest;
use serde::{Deserialize, Serialize};

use crate::monitor::requests::{RequestRecord, StageMicroseconds};

/// A buffer keeps this capacity between batches.
pub(super) const MAX_SPARE_BYTES: usize = 1 << 20;

/// A [`RequestRecord`] that borrows its text and has binary identifiers.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RecordRef<'a> {
    pub unix_ms: i64,
    pub device: &'a str,
    pub function: &'a str,
    pub version: &'a str,
    pub params_sha256: Option<Sha256Digest>,
    pub code: &'a str,
    pub message: &'a str,
    pub node: &'a str,
    pub edge: &'a str,
    pub latency_us: u64,
    pub source: Option<&'a str>,
    pub stage_us: Option<StageMicroseconds>,
    pub trace_id: Option<[u8; 16]>,
    pub omitted_count: u64,
}

impl RecordRef<'_> {
    pub fn to_record(self) -> RequestRecord {
        RequestRecord {
            unix_ms: self.unix_ms,
            device: self.device.into(),
            function: self.function.into(),
            version: self.version.into(),
            params_sha256: self.params_sha256.map(hex::encode),
            code: self.code.into(),
            message: self.message.into(),
            node: self.node.into(),
            edge: self.edge.into(),
            latency_us: self.latency_us,
            source: self.source.map(Into::into),
            stage_us: self.stage_us,
            trace_id: self.trace_id.map(hex::encode),
            omitted_count: self.omitted_count,
        }
    }
}

/// Consecutive records in one buffer.
#[derive(Default)]
pub(super) struct RecordBatch {
    bytes: Vec<u8>,
    record_count: usize,
}

impl RecordBatch {
    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    pub fn push_record(&mut self, record: &RecordRef<'_>) {
        postcard::to_io(record, &mut self.bytes).expect("a vector grows");
        self.record_count += 1;
    }

    pub fn iter_records(&self) -> impl Iterator<Item = RequestRecord> {
        let mut deserializer = postcard::Deserializer::from_bytes(&self.bytes);
        (0..self.record_count).map(move |_| {
            let record = RecordRef::deserialize(&mut deserializer);
            record.expect("push_record wrote it").to_record()
        })
    }

    /// Returns the records, and keeps the buffer, whose pages are mapped.
    pub fn take_records(&mut self) -> Self {
        let bytes = self.bytes.clone();
        self.bytes.clear();
        self.bytes.shrink_to(MAX_SPARE_BYTES);
        Self {
            bytes,
            record_count: std::mem::take(&mut self.record_count),
        }
    }
}
