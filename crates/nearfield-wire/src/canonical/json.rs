//! Strict JSON (RFC 8259) to canonical CBOR.
//!
//! General JSON parsers round a number to a float before the caller sees its digits, which would
//! merge distinct parameters. This one hands the digits to [`Decimal`].

use std::borrow::Cow;

use crate::canonical::head::Head;
use crate::canonical::number::{Decimal, Number};
use crate::canonical::scan::{count_unescaped_bytes, parse_plain_integer};
use crate::canonical::writer::Writer;
use crate::canonical::{Error, Reason, check_size, head};

pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Converts a JSON object to canonical CBOR.
pub fn canonicalize_json(input: &[u8]) -> Result<Vec<u8>, Error> {
    check_size(input.len())?;
    let text = str::from_utf8(input)
        .map_err(|error| Error::at_offset(Reason::InvalidUtf8, error.valid_up_to()))?;
    let offset = if input.starts_with(BYTE_ORDER_MARK) {
        BYTE_ORDER_MARK.len()
    } else {
        0
    };
    let mut parser = Parser::new(text, offset);
    if parser.peek_token() != Some(b'{') {
        return Err(parser.build_error(Reason::NotAMap));
    }
    parser.parse_value()?;
    parser.finish()
}

/// Converts one JSON number to canonical CBOR, for clients that encode parameters value by value.
pub fn canonicalize_json_number(text: &str) -> Result<Vec<u8>, Error> {
    let mut parser = Parser::new(text, 0);
    parser.parse_number()?;
    parser.finish()
}

struct Parser<'a> {
    text: &'a str,
    offset: usize,
    writer: Writer,
}

impl<'a> Parser<'a> {
    fn new(text: &'a str, offset: usize) -> Self {
        Self {
            text,
            offset,
            writer: Writer::with_capacity(text.len()),
        }
    }

    fn finish(mut self) -> Result<Vec<u8>, Error> {
        if self.peek_token().is_some() {
            return Err(self.build_error(Reason::TrailingData));
        }
        self.writer.finish()
    }

    fn build_error(&self, reason: Reason) -> Error {
        self.writer.build_error(reason, self.offset)
    }

    fn build_syntax_error(&self, expected: &'static str) -> Error {
        self.build_error(match self.peek_byte() {
            Some(_) => Reason::Expected(expected),
            None => Reason::UnexpectedEnd,
        })
    }

    fn get_remaining(&self) -> &'a [u8] {
        &self.text.as_bytes()[self.offset..]
    }

    fn peek_byte(&self) -> Option<u8> {
        self.text.as_bytes().get(self.offset).copied()
    }

    /// Skips whitespace and returns the first byte of the next token.
    #[inline(always)]
    fn peek_token(&mut self) -> Option<u8> {
        while let Some(b' ' | b'\t' | b'\r' | b'\n') = self.peek_byte() {
            self.offset += 1;
        }
        self.peek_byte()
    }

    #[inline]
    fn consume_prefix(&mut self, prefix: &[u8]) -> bool {
        let is_match = self.get_remaining().starts_with(prefix);
        if is_match {
            self.offset += prefix.len();
        }
        is_match
    }

    fn consume_token(&mut self, token: u8) -> bool {
        let is_match = self.peek_token() == Some(token);
        self.offset += usize::from(is_match);
        is_match
    }

    fn parse_value(&mut self) -> Result<(), Error> {
        match self.peek_token() {
            Some(b'{') => self.parse_container(head::MAP, b'}', "`,` or `}`")?,
            Some(b'[') => self.parse_container(head::ARRAY, b']', "`,` or `]`")?,
            Some(b'-' | b'0'..=b'9') => self.parse_number()?,
            Some(b'"') => {
                let text = self.parse_string()?;
                self.writer.write_string(head::TEXT, text.as_bytes());
            }
            _ if self.consume_prefix(b"true") => self.writer.write_simple(head::TRUE),
            _ if self.consume_prefix(b"false") => self.writer.write_simple(head::FALSE),
            _ if self.consume_prefix(b"null") => self.writer.write_simple(head::NULL),
            _ => return Err(self.build_syntax_error("a JSON value")),
        }
        Ok(())
    }

    fn parse_container(
        &mut self,
        major: u8,
        terminator: u8,
        expected: &'static str,
    ) -> Result<(), Error> {
        self.writer.begin_container(major, self.offset)?;
        self.offset += 1;
        let mut is_closed = self.consume_token(terminator);
        while !is_closed {
            if major == head::MAP {
                self.parse_key()?;
            }
            self.parse_value()?;
            is_closed = self.consume_token(terminator);
            if !is_closed && !self.consume_token(b',') {
                return Err(self.build_syntax_error(expected));
            }
            self.writer.end_element();
        }
        self.writer.end_container()
    }

    fn parse_key(&mut self) -> Result<(), Error> {
        if self.peek_token() != Some(b'"') {
            return Err(self.build_syntax_error("a key in double quotes"));
        }
        let offset = self.offset;
        let key = self.parse_string()?;
        self.writer.write_key(key.as_bytes(), offset);
        if !self.consume_token(b':') {
            return Err(self.build_syntax_error("`:`"));
        }
        Ok(())
    }

    /// Parses the string whose opening quote is at the current offset.
    #[inline(always)]
    fn parse_string(&mut self) -> Result<Cow<'a, str>, Error> {
        self.offset += 1;
        let text = self.take_unescaped();
        if self.consume_prefix(b"\"") {
            return Ok(Cow::Borrowed(text));
        }
        self.parse_string_remainder(text.into()).map(Cow::Owned)
    }

    /// Appends the rest of a string with escapes to `text`.
    fn parse_string_remainder(&mut self, mut text: String) -> Result<String, Error> {
        loop {
            match self.peek_byte() {
                Some(b'"') => {
                    self.offset += 1;
                    return Ok(text);
                }
                Some(b'\\') => {
                    text.push(self.parse_escape()?);
                    text.push_str(self.take_unescaped());
                }
                Some(_) => return Err(self.build_error(Reason::ControlCharacter)),
                None => return Err(self.build_error(Reason::UnexpectedEnd)),
            }
        }
    }

    /// Consumes string content up to the next quote, backslash or control character.
    #[inline(always)]
    fn take_unescaped(&mut self) -> &'a str {
        let start = self.offset;
        self.offset += count_unescaped_bytes(self.get_remaining());
        &self.text[start..self.offset]
    }

    fn parse_escape(&mut self) -> Result<char, Error> {
        let start = self.offset;
        if self.consume_prefix(b"\\u") {
            let first = self.parse_code_unit()?;
            let is_pair = (0xd800..0xdc00).contains(&first) && self.consume_prefix(b"\\u");
            let second = if is_pair {
                Some(self.parse_code_unit()?)
            } else {
                None
            };
            return char::decode_utf16([first].into_iter().chain(second))
                .next()
                .and_then(Result::ok)
                .ok_or_else(|| self.writer.build_error(Reason::LoneSurrogate, start));
        }
        self.offset += 1;
        let character = match self.peek_byte() {
            Some(byte @ (b'"' | b'\\' | b'/')) => byte.into(),
            Some(b'b') => '\u{8}',
            Some(b'f') => '\u{c}',
            Some(b'n') => '\n',
            Some(b'r') => '\r',
            Some(b't') => '\t',
            _ => return Err(self.build_syntax_error("an escape character")),
        };
        self.offset += 1;
        Ok(character)
    }

    fn parse_code_unit(&mut self) -> Result<u16, Error> {
        let mut bytes = [0; 2];
        let digits = self.get_remaining().get(..4).unwrap_or_default();
        hex::decode_to_slice(digits, &mut bytes)
            .map_err(|_| self.build_syntax_error("four hexadecimal digits"))?;
        self.offset += digits.len();
        Ok(u16::from_be_bytes(bytes))
    }

    fn parse_digits(&mut self) -> Result<&'a str, Error> {
        let start = self.offset;
        while let Some(b'0'..=b'9') = self.peek_byte() {
            self.offset += 1;
        }
        if self.offset == start {
            return Err(self.build_syntax_error("a digit"));
        }
        Ok(&self.text[start..self.offset])
    }

    fn parse_exponent(&mut self) -> Result<&'a str, Error> {
        let Some(b'e' | b'E') = self.peek_byte() else {
            return Ok("");
        };
        self.offset += 1;
        let start = self.offset;
        if let Some(b'+' | b'-') = self.peek_byte() {
            self.offset += 1;
        }
        self.parse_digits()?;
        Ok(&self.text[start..self.offset])
    }

    fn parse_number(&mut self) -> Result<(), Error> {
        if let Some((value, length)) = parse_plain_integer(self.get_remaining()) {
            self.offset += length;
            self.writer
                .write_number(Number::Scalar(Head::new(head::UNSIGNED, value)));
            return Ok(());
        }
        let start = self.offset;
        self.consume_prefix(b"-");
        let integer_digits = if self.consume_prefix(b"0") {
            "0"
        } else {
            self.parse_digits()?
        };
        let fraction_digits = if self.consume_prefix(b".") {
            self.parse_digits()?
        } else {
            ""
        };
        let exponent = self.parse_exponent()?;
        let text = &self.text[start..self.offset];
        let number = Decimal {
            text,
            integer_digits,
            fraction_digits,
            exponent,
        }
        .encode()
        .map_err(|reason| self.writer.build_error(reason, start))?;
        self.writer.write_number(number);
        Ok(())
    }
}
