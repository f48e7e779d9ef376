//! Building a request does all of its canonicalization and hashing, so that
//! the thread that drives the connections does none.

use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::binding::covers_version;
use nearfield_wire::limits::{DEFAULT_DEADLINE, MAX_BOUND_VERSION_BYTES, MAX_INLINE_PARAMS_BYTES};
use nearfield_wire::{
    Attachments, BlobReference, ErrorCode, Failure, FunctionName, IdentityRef, InterestFlags,
    InterestOptions, Method, OutgoingInterest, Priority, Reference, Sha256Digest, Time,
    Traceparent, compute_parameters_digest, compute_sha256,
};

use crate::blob::{Blob, check_blob_size};

/// About 49 days. It keeps deadline arithmetic from saturating.
const MAX_DEADLINE: Duration = Duration::from_millis(u32::MAX as u64);

/// Converts JSON or CBOR to canonical CBOR. Fails with `invalid-params` or `too-large`.
pub fn canonicalize_params(params: &[u8]) -> Result<Vec<u8>, Failure> {
    let params = nearfield_wire::canonical::canonicalize(params).map_err(|error| {
        let code = match error {
            nearfield_wire::canonical::Error::TooLarge { .. } => ErrorCode::TooLarge,
            nearfield_wire::canonical::Error::Invalid { .. } => ErrorCode::InvalidParams,
        };
        Failure::new(code, error.to_string())
    })?;
    Ok(params.into_owned())
}

/// A function name with canonical parameters, blobs and a deadline. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct Request {
    function: FunctionName,
    params: Blob,
    name_digest: Sha256Digest,
    blobs: Vec<Blob>,
    /// Sorted, because routers merge only requests with equal lists.
    references: Vec<Reference>,
    pub(crate) omits_content: bool,
    deadline: Duration,
    pub(crate) method: Method,
    priority: Priority,
    is_detached: bool,
    traceparent: Option<Traceparent>,
    /// A running function makes the call.
    pub(crate) is_child: bool,
    pub(crate) is_uploaded_on_demand: bool,
    /// Empty for the active version.
    version: Bytes,
}

impl Request {
    /// Builds a request from `params` in JSON or CBOR, with the default deadline of 120 s.
    pub fn new(function: &str, params: impl AsRef<[u8]>) -> Result<Self, Failure> {
        let function = function.parse().map_err(|error| {
            Failure::new(
                ErrorCode::UnknownFunction,
                format!("invalid function name: {error}"),
            )
        })?;
        Ok(Self::from_canonical(
            function,
            canonicalize_params(params.as_ref())?.into(),
        ))
    }

    /// Builds a request without checking `params`. The network refuses them if they are not
    /// canonical CBOR.
    pub fn from_canonical(function: FunctionName, params: Bytes) -> Self {
        let mut request = Self {
            function,
            params: Blob {
                sha256: compute_sha256(&params),
                content: params,
            },
            name_digest: [0; 32],
            blobs: Vec::new(),
            references: Vec::new(),
            omits_content: false,
            deadline: DEFAULT_DEADLINE,
            method: Method::Call,
            priority: Priority::Normal,
            is_detached: false,
            traceparent: None,
            is_child: false,
            is_uploaded_on_demand: false,
            version: Bytes::new(),
        };
        request.name_digest = request.with_wire_params(compute_parameters_digest);
        request
    }

    /// Sets how long after its submission the request must have a reply.
    pub fn with_deadline(self, deadline: Duration) -> Self {
        Self {
            deadline: deadline.min(MAX_DEADLINE),
            ..self
        }
    }

    /// Sets the order in which contended capacity is given out. [`Priority::High`] needs a token that
    /// allows it.
    pub fn with_priority(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }

    /// Sets the W3C trace context, which the request log records and the function receives.
    pub fn with_traceparent(self, traceparent: Option<Traceparent>) -> Self {
        Self {
            traceparent,
            ..self
        }
    }

    /// With `true`, queued work is kept after its callers have left.
    pub fn with_detach(self, is_detached: bool) -> Self {
        Self {
            is_detached,
            ..self
        }
    }

    /// With `true`, small blobs are sent only if the edge router has neither them nor the result, and
    /// no identical request is pending there. That saves the uploads of duplicates, and is off
    /// because it costs every other request a round trip. Use it on a metered uplink whose requests
    /// are mostly duplicates. See `journal/small-inputs.md`.
    pub fn with_upload_on_demand(self, is_uploaded_on_demand: bool) -> Self {
        Self {
            is_uploaded_on_demand,
            ..self
        }
    }

    /// Makes the request a lookup or a cancellation, for [`Device::submit`](crate::Device::submit).
    /// A [`Client`](crate::Client) sets the method itself.
    pub fn with_method(self, method: Method) -> Self {
        Self { method, ..self }
    }

    /// Names a deployed version, which need not be active, or a binding as a result shows it. Fails
    /// with `unknown-function` unless it has 1 to 4,096 bytes.
    pub fn with_version(self, version: &str) -> Result<Self, Failure> {
        if !(1..=MAX_BOUND_VERSION_BYTES).contains(&version.len()) {
            let message = format!(
                "version has {} bytes; it must have 1 to {MAX_BOUND_VERSION_BYTES}",
                version.len()
            );
            return Err(Failure::new(ErrorCode::UnknownFunction, message));
        }
        Ok(Self {
            version: Bytes::copy_from_slice(version.as_bytes()),
            ..self
        })
    }

    /// Attaches `blob`. Fails with `too-large` if the request's blobs exceed 64 MiB in total.
    pub fn with_blob(mut self, blob: Blob) -> Result<Self, Failure> {
        if self.find_content(&blob.sha256).is_none() {
            self.blobs.push(blob);
            check_blob_size(self.blobs.iter().map(|blob| blob.content.len()).sum())?;
        }
        Ok(self)
    }

    /// Supplies the blob with the SHA-256 of a saved result, which the executor reads from a replica.
    /// Fails with `too-large` past 256 references, or 64 MiB of their results.
    pub fn with_reference(mut self, reference: Reference) -> Result<Self, Failure> {
        if let Err(index) = self.references.binary_search(&reference) {
            self.references.insert(index, reference);
            Reference::check_limits(&self.references)?;
        }
        Ok(self)
    }

    /// With `false`, the function's bytes stay in the cluster, and the result's `content` is the text
    /// of their [`Reference`]. [`Client::call_for_reference`](crate::Client::call_for_reference) parses it.
    pub fn with_content(self, has_content: bool) -> Self {
        Self {
            omits_content: !has_content,
            ..self
        }
    }

    /// Returns the [`Reference::parameters_digest`] of this request's results.
    pub fn get_parameters_digest(&self) -> Sha256Digest {
        self.name_digest
    }

    pub(crate) fn create_reference(&self, version: &str, content: BlobReference) -> Reference {
        Reference {
            function: self.function.clone(),
            version: version.into(),
            parameters_digest: self.name_digest,
            content,
        }
    }

    /// Returns the name of the requested function.
    pub fn get_function(&self) -> &FunctionName {
        &self.function
    }

    /// Returns the parameters as canonical CBOR.
    pub fn get_canonical_params(&self) -> &[u8] {
        &self.params.content
    }

    /// Returns the SHA-256 of the canonical parameters.
    pub fn get_params_sha256(&self) -> Sha256Digest {
        self.params.sha256
    }

    /// Returns how long after its submission the request must have a reply.
    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    pub(crate) fn find_content(&self, digest: &Sha256Digest) -> Option<&Bytes> {
        let mut blobs = self.blobs.iter().chain([&self.params]);
        blobs
            .find(|blob| blob.sha256 == *digest)
            .map(|blob| &blob.content)
    }

    /// Returns the length of the largest blob, or of the parameters.
    pub(crate) fn get_max_input_length(&self) -> usize {
        let lengths = self.blobs.iter().map(|blob| blob.content.len());
        lengths.fold(self.params.content.len(), usize::max)
    }

    /// Lists the blobs, and the parameters if they are not inline.
    pub(crate) fn list_inputs(&self) -> Vec<(Sha256Digest, Bytes)> {
        let params =
            Some(&self.params).filter(|params| params.content.len() > MAX_INLINE_PARAMS_BYTES);
        (self.blobs.iter().chain(params))
            .map(|blob| (blob.sha256, blob.content.clone()))
            .collect()
    }

    /// Compares every byte of the function name, the parameters and a named version.
    pub(crate) fn has_identity(&self, identity: IdentityRef) -> bool {
        identity.function == self.function.as_bytes()
            && (self.version.is_empty() || covers_version(&self.version, identity.version))
            && self.with_wire_params(|params| identity.params == params)
    }

    /// Calls `visit` with the Interest.
    pub(crate) fn with_interest(
        &self,
        now: Time,
        token: u64,
        lifetime: Duration,
        attachments: Attachments<'_>,
        upload_window: u32,
        visit: impl FnOnce(&OutgoingInterest<'_>),
    ) {
        let mut flags = InterestFlags::NATIVE | InterestFlags::PROGRESS;
        flags.set(InterestFlags::CONFIRMS_CALL, self.method != Method::Lookup);
        flags.set(InterestFlags::CHILD, self.is_child);
        flags.set(InterestFlags::DETACH, self.is_detached);
        flags.set(InterestFlags::NO_CONTENT, self.omits_content);
        self.with_wire_params(|params| {
            let interest = OutgoingInterest {
                token: &token.to_be_bytes(),
                flags,
                options: InterestOptions {
                    method: self.method,
                    priority: self.priority,
                    traceparent: self.traceparent,
                    version: &self.version,
                    references: &Reference::encode_list(&self.references),
                    attachments,
                    upload_window,
                    timestamp_ns: now.as_nanos(),
                    ..InterestOptions::default()
                },
                identity: IdentityRef {
                    function: self.function.as_bytes(),
                    version: &[],
                    params,
                },
                digest: &self.name_digest,
                lifetime_ms: Some(lifetime.as_millis() as u64),
            };
            visit(&interest);
        });
    }

    /// Calls `visit` with the parameters as packets carry them: inline, or a reference if large.
    pub fn with_wire_params<T>(&self, visit: impl FnOnce(&[u8]) -> T) -> T {
        let Blob {
            sha256,
            ref content,
        } = self.params;
        if content.len() <= MAX_INLINE_PARAMS_BYTES {
            visit(content)
        } else {
            visit(
                &BlobReference {
                    sha256,
                    length: content.len() as u32,
                }
                .encode(),
            )
        }
    }
}
