//! Finds the parts of a multipart body, and hashes its blobs, while the body arrives.
//!
//! multer parses only each part's complete head. Given the body it would copy it, and it refuses
//! some bodies that are split before the first boundary. See `journal/http-uploads.md`.

use std::convert::Infallible;
use std::ops::Range;

use bytes::Bytes;
use futures_util::{FutureExt, stream};
use memchr::memmem;
use multer::Multipart;
use nearfield_wire::limits::MAX_BLOB_BYTES;
use nearfield_wire::{ErrorCode, Failure, Sha256Digest};
use sha2::{Digest as _, Sha256};

use super::body::check_size;

const PARAMS_PART_NAME: &str = "params";
const MAX_BLOB_PARTS: usize = 4096;
const CRLF: &str = "\r\n";

pub(super) type Blobs = Vec<(Sha256Digest, Bytes)>;

pub(super) struct MultipartParser {
    boundary: String,
    content: Bytes,
    section: Section,
    section_start: usize,
    /// The current section does not end before this offset. A blob is hashed up to it.
    scan_offset: usize,
    params: Vec<Range<usize>>,
    blobs: Vec<(Sha256Digest, Range<usize>)>,
}

/// A blob that is still arriving.
pub(super) struct PartialBlob<'a> {
    /// The request's encoded parameters.
    pub params: &'a [u8],
    pub prefix: Bytes,
    /// The length if only the final boundary's line follows the blob.
    pub expected_length: usize,
}

enum Section {
    Preamble,
    /// The rest of a boundary's line, and the part's headers.
    Head,
    Params,
    Blob(Sha256),
}

impl MultipartParser {
    pub fn new(boundary: String) -> Self {
        Self {
            boundary,
            content: Bytes::new(),
            section: Section::Preamble,
            section_start: 0,
            scan_offset: 0,
            params: Vec::new(),
            blobs: Vec::new(),
        }
    }

    /// Continues with `prefix`, which is the whole body so far.
    pub fn parse_prefix(&mut self, prefix: Bytes) -> Result<(), Failure> {
        self.content = prefix;
        let delimiter = format!("{CRLF}--{}", self.boundary);
        let dash_boundary = &delimiter[CRLF.len()..];
        while !self.has_final_boundary() {
            let terminator = match self.section {
                Section::Preamble => dash_boundary,
                Section::Head => "\r\n\r\n",
                Section::Params | Section::Blob(_) => &delimiter,
            };
            let Some(range) = self.scan_section(terminator.as_bytes()) else {
                break;
            };
            match std::mem::replace(&mut self.section, Section::Head) {
                Section::Preamble => {}
                Section::Head => {
                    let head = range.start - dash_boundary.len()..self.section_start;
                    self.section = self.parse_head(&self.content[head])?;
                }
                Section::Params => self.params.push(range),
                Section::Blob(hasher) => self.blobs.push((hasher.finalize().into(), range)),
            }
        }
        Ok(())
    }

    /// Returns the current part if it is the first blob and follows the parameters.
    pub fn find_partial_blob(&self, body_length: usize) -> Option<PartialBlob<'_>> {
        let (Section::Blob(_), [params], []) = (&self.section, &self.params[..], &self.blobs[..])
        else {
            return None;
        };
        let trailer = format!("{CRLF}--{}--{CRLF}", self.boundary);
        Some(PartialBlob {
            params: &self.content[params.clone()],
            prefix: self.content.slice(self.section_start..self.scan_offset),
            expected_length: body_length.checked_sub(self.section_start + trailer.len())?,
        })
    }

    /// Returns the encoded parameters and the blobs. The body's buffer has `capacity` bytes.
    pub fn into_parts(self, capacity: usize) -> Result<(Bytes, Blobs), Failure> {
        if !self.has_final_boundary() {
            return Err(convert_error(multer::Error::IncompleteStream));
        }
        let blob_bytes = self.blobs.iter().map(|(_, range)| range.len()).sum();
        check_size("the total of the blobs", blob_bytes, MAX_BLOB_BYTES)?;
        let [params] = <[_; 1]>::try_from(self.params).map_err(|_| {
            Failure::new(
                ErrorCode::InvalidParams,
                format!("a multipart body needs exactly one part named {PARAMS_PART_NAME:?}"),
            )
        })?;
        // Slices keep the whole buffer allocated, and the forwarder's limits count only them.
        let should_copy = capacity - blob_bytes > blob_bytes / 8;
        let content = self.content;
        let blobs = self.blobs.into_iter().map(|(sha256, range)| {
            if should_copy {
                (sha256, Bytes::copy_from_slice(&content[range]))
            } else {
                (sha256, content.slice(range))
            }
        });
        Ok((content.slice(params), blobs.collect()))
    }

    fn has_final_boundary(&self) -> bool {
        matches!(self.section, Section::Head)
            && self.content[self.section_start..].starts_with(b"--")
    }

    /// Returns the current section's range and advances past `terminator`, once that has arrived.
    fn scan_section(&mut self, terminator: &[u8]) -> Option<Range<usize>> {
        let unscanned = &self.content[self.scan_offset..];
        let index = memmem::find(unscanned, terminator);
        // The last bytes may be a prefix of `terminator`.
        let byte_count = index.unwrap_or(unscanned.len().saturating_sub(terminator.len() - 1));
        if let Section::Blob(hasher) = &mut self.section {
            hasher.update(&unscanned[..byte_count]);
        }
        self.scan_offset += byte_count;
        index?;
        let range = self.section_start..self.scan_offset;
        self.scan_offset += terminator.len();
        self.section_start = self.scan_offset;
        Some(range)
    }

    /// Returns the section that follows `head`, which starts with its boundary.
    fn parse_head(&self, head: &[u8]) -> Result<Section, Failure> {
        let chunks = stream::iter([Ok::<_, Infallible>(head.to_vec())]);
        let part = Multipart::new(chunks, &self.boundary)
            .next_field()
            .now_or_never()
            .expect("the whole head is in memory")
            .map_err(convert_error)?;
        if self.params.len() + self.blobs.len() > MAX_BLOB_PARTS {
            return Err(Failure::new(
                ErrorCode::TooLarge,
                format!("the request has more than {MAX_BLOB_PARTS} blobs"),
            ));
        }
        Ok(match part.as_ref().and_then(|part| part.name()) {
            Some(PARAMS_PART_NAME) => Section::Params,
            _ => Section::Blob(Sha256::new()),
        })
    }
}

pub(super) fn convert_error(error: multer::Error) -> Failure {
    Failure::new(
        ErrorCode::InvalidParams,
        format!("invalid multipart body: {error}"),
    )
}

#[cfg(test)]
mod tests;
