//! CBOR in any encoding to canonical CBOR.

use std::borrow::Cow;

use crate::canonical::number::{Number, encode_float};
use crate::canonical::reader::{Reader, Token};
use crate::canonical::writer::Writer;
use crate::canonical::{Error, Reason, check_size, head, is_canonical};

/// Converts a CBOR map to canonical CBOR, borrowing `input` if it is already canonical.
pub fn canonicalize_cbor(input: &[u8]) -> Result<Cow<'_, [u8]>, Error> {
    if is_canonical(input) {
        return Ok(Cow::Borrowed(input));
    }
    check_size(input.len())?;
    let mut converter = Converter {
        reader: Reader::new(input).map_err(|reason| Error::at_offset(reason, 0))?,
        writer: Writer::with_capacity(input.len()),
    };
    converter.convert_value()?;
    converter
        .reader
        .expect_end()
        .map_err(|reason| converter.build_error(reason))?;
    converter.writer.finish().map(Cow::Owned)
}

struct Converter<'a> {
    reader: Reader<'a>,
    writer: Writer,
}

impl Converter<'_> {
    fn build_error(&self, reason: Reason) -> Error {
        self.writer.build_error(reason, self.reader.token_offset)
    }

    fn convert_value(&mut self) -> Result<(), Error> {
        match self
            .reader
            .read_token()
            .map_err(|reason| self.build_error(reason))?
        {
            Token::Simple(initial) => self.writer.write_simple(initial),
            Token::Integer(integer) => self.writer.write_number(Number::Scalar(integer)),
            Token::Float(value) => {
                let number = encode_float(value).map_err(|reason| self.build_error(reason))?;
                self.writer.write_number(Number::Scalar(number));
            }
            Token::Fraction(fraction) => {
                let number = fraction
                    .canonicalize()
                    .map_err(|reason| self.build_error(reason))?;
                self.writer.write_number(number);
            }
            Token::Bytes(content) => self.writer.write_string(head::BYTES, &content),
            Token::Text(content) => self.writer.write_string(head::TEXT, &content),
            Token::Container { major, mut length } => {
                self.writer
                    .begin_container(major, self.reader.token_offset)?;
                while self.reader.advance_element(&mut length) {
                    if major == head::MAP {
                        let key = self
                            .reader
                            .read_key()
                            .map_err(|reason| self.build_error(reason))?;
                        self.writer.write_key(&key, self.reader.token_offset);
                    }
                    self.convert_value()?;
                    self.writer.end_element();
                }
                self.writer.end_container()?;
            }
        }
        Ok(())
    }
}

/// Like [`is_canonical`], and reports the first broken rule.
pub fn validate_canonical(input: &[u8]) -> Result<(), Error> {
    let Cow::Owned(canonical) = canonicalize_cbor(input)? else {
        return Ok(());
    };
    let offset = canonical
        .iter()
        .zip(input)
        .take_while(|(left, right)| left == right)
        .count();
    Err(Error::at_offset(Reason::NotCanonical, offset))
}
