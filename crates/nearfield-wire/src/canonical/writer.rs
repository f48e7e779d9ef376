//! Streaming encoder of canonical CBOR, shared by the JSON and CBOR parsers.
//!
//! Values are appended in input order. Closing a container patches its length and, for a map whose
//! keys arrived unsorted, reorders its entries, so no tree of values is built.

use std::cmp::Ordering;

use crate::canonical::head::{self, Head};
use crate::canonical::number::Number;
use crate::canonical::{Error, MAX_DEPTH, Reason, check_size};

/// Characters of a key that an error message shows.
const MAX_DISPLAYED_KEY_CHARS: usize = 40;

/// Offsets of one map entry. They fit 32 bits because the input size is bounded.
struct Entry {
    start: u32,
    key_end: u32,
    /// Zero until the value is complete.
    end: u32,
    input_offset: u32,
}

impl Entry {
    fn get_key<'a>(&self, output: &'a [u8]) -> &'a [u8] {
        &output[self.start as usize..self.key_end as usize]
    }

    /// Encoded text keys are ordered by length, then by content.
    #[inline(always)]
    fn compare_keys(&self, other: &Self, output: &[u8]) -> Ordering {
        (self.key_end - self.start)
            .cmp(&(other.key_end - other.start))
            .then_with(|| self.get_key(output).cmp(other.get_key(output)))
    }

    fn format_key(&self, output: &[u8]) -> String {
        let text = Head::split(self.get_key(output)).map_or(&[][..], |(_, text)| text);
        let text = String::from_utf8_lossy(text);
        text.chars()
            .take(MAX_DISPLAYED_KEY_CHARS)
            .flat_map(char::escape_debug)
            .collect()
    }
}

struct Container {
    major: u8,
    head_offset: usize,
    first_entry_index: usize,
    element_count: u64,
}

pub struct Writer {
    output: Vec<u8>,
    containers: Vec<Container>,
    /// Entries of every open map, outermost first.
    entries: Vec<Entry>,
    scratch: Vec<u8>,
}

impl Writer {
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            output: Vec::with_capacity(capacity),
            containers: Vec::with_capacity(4),
            entries: Vec::with_capacity(16),
            scratch: Vec::new(),
        }
    }

    pub fn write_simple(&mut self, initial: u8) {
        self.output.push(initial);
    }

    #[inline(always)]
    pub fn write_number(&mut self, number: Number) {
        match number {
            Number::Scalar(head) => head.encode(&mut self.output),
            Number::Fraction(fraction) => fraction.encode(&mut self.output),
        }
    }

    /// Writes a text or byte string, as `major` selects.
    #[inline(always)]
    pub fn write_string(&mut self, major: u8, content: &[u8]) {
        Head::new(major, content.len() as u64).encode(&mut self.output);
        self.output.extend_from_slice(content);
    }

    #[inline(always)]
    pub fn write_key(&mut self, key: &[u8], input_offset: usize) {
        let start = self.output.len() as u32;
        self.write_string(head::TEXT, key);
        let key_end = self.output.len() as u32;
        self.entries.push(Entry {
            start,
            key_end,
            end: 0,
            input_offset: input_offset as u32,
        });
    }

    /// Opens an array or a map, as `major` selects.
    pub fn begin_container(&mut self, major: u8, input_offset: usize) -> Result<(), Error> {
        if self.containers.len() == MAX_DEPTH {
            return Err(Error::at_offset(Reason::TooDeep, input_offset));
        }
        self.containers.push(Container {
            major,
            head_offset: self.output.len(),
            first_entry_index: self.entries.len(),
            element_count: 0,
        });
        self.output.push(major);
        Ok(())
    }

    /// Completes one array element or map entry of the innermost container.
    pub fn end_element(&mut self) {
        let container = self.containers.last_mut().expect("a container is open");
        container.element_count += 1;
        if let Some(entry) = self.entries[container.first_entry_index..].last_mut() {
            entry.end = self.output.len() as u32;
        }
    }

    pub fn end_container(&mut self) -> Result<(), Error> {
        check_size(self.output.len())?;
        let container = self.containers.pop().expect("a container is open");
        self.sort_entries(&container)?;
        self.entries.truncate(container.first_entry_index);

        let head = Head::new(container.major, container.element_count);
        let offset = container.head_offset;
        if container.element_count < 24 {
            self.output[offset] = head.initial;
        } else {
            self.scratch.clear();
            head.encode(&mut self.scratch);
            self.output
                .splice(offset..=offset, self.scratch.iter().copied());
        }
        Ok(())
    }

    fn sort_entries(&mut self, container: &Container) -> Result<(), Error> {
        let output = &self.output;
        let entries = &mut self.entries[container.first_entry_index..];
        if entries.is_sorted_by(|left, right| left.compare_keys(right, output).is_lt()) {
            return Ok(());
        }
        entries.sort_unstable_by(|left, right| left.compare_keys(right, output));
        if let Some([left, right]) = entries
            .array_windows()
            .find(|[left, right]| left.compare_keys(right, output).is_eq())
        {
            let reason = Reason::DuplicateKey(left.format_key(output));
            let offset = left.input_offset.max(right.input_offset) as usize;
            return Err(self.build_error(reason, offset));
        }
        self.scratch.clear();
        self.scratch.reserve(output.len() - container.head_offset);
        for entry in entries {
            self.scratch
                .extend_from_slice(&output[entry.start as usize..entry.end as usize]);
        }
        self.output[container.head_offset + 1..].copy_from_slice(&self.scratch);
        Ok(())
    }

    /// Builds an error that names the field being written.
    #[cold]
    pub fn build_error(&self, reason: Reason, offset: usize) -> Error {
        let mut field = String::new();
        for container in &self.containers {
            let entry_index = container.first_entry_index + container.element_count as usize;
            if container.major == head::ARRAY {
                field += &format!("[{}]", container.element_count);
            } else if let Some(entry) = self.entries.get(entry_index) {
                if !field.is_empty() {
                    field.push('.');
                }
                field += &entry.format_key(&self.output);
            }
        }
        Error::Invalid {
            reason,
            offset,
            field,
        }
    }

    pub fn finish(self) -> Result<Vec<u8>, Error> {
        check_size(self.output.len())?;
        Ok(self.output)
    }
}
