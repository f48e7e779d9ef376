//! Messages between the executors of two compute nodes, on [`Channel::Executor`].
//!
//! They affect only where and when a job claims. Losing one never affects who runs.

use std::time::Duration;

use nearfield_config::FunctionConfig;
use nearfield_wire::{Channel, FaceId, IdentityRef, Key, Outbox};
use serde::{Deserialize, Serialize};

use crate::queries::{Answer, Question};

/// A function's version. Its index differs between nodes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VersionName<'a> {
    function: &'a [u8],
    version: &'a [u8],
}

impl<'a> VersionName<'a> {
    pub fn new(config: &'a FunctionConfig) -> Self {
        Self {
            function: config.name.as_bytes(),
            version: config.version.as_bytes(),
        }
    }

    pub fn to_identity(self) -> IdentityRef<'a> {
        IdentityRef {
            function: self.function,
            version: self.version,
            params: &[],
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage<'a> {
    /// Whether the sender has queued jobs. It is also the last reply to a [`Self::WorkRequest`].
    Backlog {
        #[serde(borrow)]
        name: VersionName<'a>,
        has_jobs: bool,
    },
    /// The sender has idle workers, and asks for up to `job_count` Interests.
    WorkRequest {
        #[serde(borrow)]
        name: VersionName<'a>,
        job_count: u32,
    },
    /// The sender's first measurement of a slow function.
    Runtime {
        #[serde(borrow)]
        name: VersionName<'a>,
        runtime: Duration,
    },
    Query {
        id: u64,
        key: Key,
        question: Question,
    },
    Answer {
        id: u64,
        answer: Answer,
    },
}

impl PeerMessage<'_> {
    pub fn send(&self, face: FaceId, out: &mut impl Outbox) {
        out.send_message(face, Channel::Executor, self);
    }
}
