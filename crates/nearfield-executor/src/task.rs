//! Work on whole large contents, which would delay every other request if the event loop did it.

use bytes::Bytes;
use nearfield_wire::{BlobReference, Failure, Key, Sha256Digest};

use crate::inputs::list_blob_digests;

/// Work on at most this many bytes takes about as long as handing it to another thread.
const MAX_INLINE_TASK_BYTES: usize = 256 << 10;

/// A pure computation for one job, which waits for the output.
#[derive(Clone, Debug)]
pub struct Task {
    pub(crate) key: Key,
    pub(crate) content: Bytes,
    pub(crate) kind: TaskKind,
}

#[derive(Clone, Debug)]
pub(crate) enum TaskKind {
    ParseParams { blob_fields: Vec<String> },
    HashResult,
}

/// The argument of [`Executor::handle_task_output`](crate::Executor::handle_task_output).
#[derive(Clone, Debug)]
pub struct TaskOutput {
    pub(crate) key: Key,
    pub(crate) value: TaskValue,
}

#[derive(Clone, Debug)]
pub(crate) enum TaskValue {
    BlobDigests(Result<Vec<Sha256Digest>, Failure>),
    HashedResult(BlobReference, Bytes),
}

impl Task {
    /// Takes about a millisecond per megabyte of content.
    pub fn run(self) -> TaskOutput {
        let Self { key, content, kind } = self;
        let value = match kind {
            TaskKind::ParseParams { blob_fields } => {
                TaskValue::BlobDigests(list_blob_digests(&content, &blob_fields))
            }
            TaskKind::HashResult => {
                TaskValue::HashedResult(BlobReference::from_content(&content), content)
            }
        };
        TaskOutput { key, value }
    }

    pub fn get_content_length(&self) -> usize {
        self.content.len()
    }

    pub(crate) fn is_small(&self) -> bool {
        self.content.len() <= MAX_INLINE_TASK_BYTES
    }
}
