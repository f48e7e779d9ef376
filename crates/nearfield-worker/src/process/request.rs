//! Encodes a request of the worker protocol.

use std::fmt::{self, Write};
use std::io::IoSlice;

use bytes::Bytes;

use crate::run::Run;

/// One request, ready to be written without a copy of its parameters or blobs.
pub(super) struct EncodedRequest {
    header: String,
    params_json: String,
    blobs: Vec<Bytes>,
}

impl EncodedRequest {
    pub fn new(id: u64, batch_size: usize, params_json: String, run: &Run) -> Self {
        let mut header = String::with_capacity(64 + 100 * run.blobs.len());
        write_header(&mut header, id, batch_size, run).expect("a string accepts any text");
        Self {
            header,
            params_json,
            blobs: run.blobs.iter().map(|blob| blob.1.clone()).collect(),
        }
    }

    pub fn list_slices(&self) -> impl Iterator<Item = IoSlice<'_>> {
        let line = [&self.header, &self.params_json, "}\n"].map(str::as_bytes);
        let blobs = self.blobs.iter().map(|content| &content[..]);
        line.into_iter().chain(blobs).map(IoSlice::new)
    }
}

/// Writes a request's line up to the value of `params`.
fn write_header(header: &mut String, id: u64, batch_size: usize, run: &Run) -> fmt::Result {
    write!(header, r#"{{"id":{id},"#)?;
    if batch_size > 1 {
        write!(header, r#""batch_size":{batch_size},"#)?;
    }
    if let Some(traceparent) = &run.traceparent {
        write!(header, r#""traceparent":"{traceparent}","#)?;
    }
    header.push_str(r#""blobs":["#);
    for (index, (digest, content)) in run.blobs.iter().enumerate() {
        let separator = if index == 0 { "" } else { "," };
        let (length, digest) = (content.len(), hex::encode(digest));
        write!(
            header,
            r#"{separator}{{"length":{length},"sha256":"{digest}"}}"#
        )?;
    }
    header.write_str(r#"],"params":"#)
}
