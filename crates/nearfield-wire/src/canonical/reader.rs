//! Tokenizer for well-formed CBOR in any encoding, restricted to the parameter data model.

use std::borrow::Cow;

use crate::canonical::Reason;
use crate::canonical::head::{self, Head};
use crate::canonical::number::{Fraction, decode_float};

pub enum Token<'a> {
    /// The initial byte of `false`, `true` or `null`.
    Simple(u8),
    /// An integer in range, in its shortest encoding.
    Integer(Head),
    /// A finite float.
    Float(f64),
    /// A decimal fraction of any value.
    Fraction(Fraction),
    Bytes(Cow<'a, [u8]>),
    /// Valid UTF-8.
    Text(Cow<'a, [u8]>),
    /// An array or a map; `length` is `None` if it is indefinite.
    Container {
        major: u8,
        length: Option<u64>,
    },
}

pub struct Reader<'a> {
    input_size: usize,
    remaining: &'a [u8],
    /// Offset of the most recently read token, for error messages.
    pub token_offset: usize,
}

impl<'a> Reader<'a> {
    /// Fails unless `input` starts with a map.
    pub fn new(input: &'a [u8]) -> Result<Self, Reason> {
        match input.first().map(|initial| initial & head::MAJOR_MASK) {
            Some(head::MAP) => Ok(Self {
                input_size: input.len(),
                remaining: input,
                token_offset: 0,
            }),
            Some(head::TAG) => Err(Reason::Tag),
            _ => Err(Reason::NotAMap),
        }
    }

    pub fn read_token(&mut self) -> Result<Token<'a>, Reason> {
        self.token_offset = self.input_size - self.remaining.len();
        let initial = *self.remaining.first().ok_or(Reason::UnexpectedEnd)?;
        let major = initial & head::MAJOR_MASK;
        Ok(match major {
            head::UNSIGNED | head::NEGATIVE => {
                let argument = self.read_head()?.argument;
                if major == head::NEGATIVE && i64::try_from(argument).is_err() {
                    return Err(Reason::IntegerOutOfRange);
                }
                Token::Integer(Head::new(major, argument))
            }
            head::BYTES => Token::Bytes(self.read_string(major)?),
            head::TEXT => Token::Text(self.read_string(major)?),
            head::ARRAY | head::MAP if self.consume_byte(major | head::INDEFINITE) => {
                Token::Container {
                    major,
                    length: None,
                }
            }
            head::ARRAY | head::MAP => Token::Container {
                major,
                length: Some(self.read_head()?.argument),
            },
            head::TAG => Token::Fraction(self.read_fraction()?),
            _ => match decode_float(self.read_head()?) {
                Some(value) if value.is_finite() => Token::Float(value),
                Some(_) => return Err(Reason::NotFinite),
                None if (head::FALSE..=head::NULL).contains(&initial) => Token::Simple(initial),
                None => return Err(Reason::UnsupportedItem(initial)),
            },
        })
    }

    pub fn read_key(&mut self) -> Result<Cow<'a, [u8]>, Reason> {
        match self.read_token()? {
            Token::Text(key) => Ok(key),
            _ => Err(Reason::Expected("a text key")),
        }
    }

    /// Advances to the next element of a container that has `length` elements left. Returns false
    /// at the container's end.
    pub fn advance_element(&mut self, length: &mut Option<u64>) -> bool {
        match length {
            None => !self.consume_byte(head::BREAK),
            Some(0) => false,
            Some(count) => {
                *count -= 1;
                true
            }
        }
    }

    pub fn expect_end(&mut self) -> Result<(), Reason> {
        self.token_offset = self.input_size - self.remaining.len();
        if self.remaining.is_empty() {
            Ok(())
        } else {
            Err(Reason::TrailingData)
        }
    }

    fn consume_byte(&mut self, expected: u8) -> bool {
        let is_match = self.remaining.first() == Some(&expected);
        self.remaining = &self.remaining[is_match.into()..];
        is_match
    }

    fn read_head(&mut self) -> Result<Head, Reason> {
        let (head, remaining) =
            Head::split(self.remaining).ok_or_else(|| match self.remaining {
                [initial, ..] if initial & !head::MAJOR_MASK > 27 => {
                    Reason::UnsupportedItem(*initial)
                }
                _ => Reason::UnexpectedEnd,
            })?;
        self.remaining = remaining;
        Ok(head)
    }

    fn read_fraction(&mut self) -> Result<Fraction, Reason> {
        const MALFORMED: Reason = Reason::Expected("a decimal fraction of two 64-bit integers");
        if Head::new(head::TAG, self.read_head()?.argument).initial != head::DECIMAL_FRACTION {
            return Err(Reason::Tag);
        }
        let is_indefinite = self.consume_byte(head::ARRAY | head::INDEFINITE);
        if !is_indefinite {
            let array = self.read_head()?;
            if (array.get_major_type(), array.argument) != (head::ARRAY, 2) {
                return Err(MALFORMED);
            }
        }
        let (exponent, mantissa) = (self.read_head()?, self.read_head()?);
        let is_integer = |item: Head| item.get_major_type() <= head::NEGATIVE;
        let is_closed = !is_indefinite || self.consume_byte(head::BREAK);
        (is_integer(exponent) && is_integer(mantissa) && is_closed)
            .then_some(Fraction { exponent, mantissa })
            .ok_or(MALFORMED)
    }

    fn read_string(&mut self, major: u8) -> Result<Cow<'a, [u8]>, Reason> {
        if !self.consume_byte(major | head::INDEFINITE) {
            return self.read_chunk(major).map(Cow::Borrowed);
        }
        let mut content = Vec::new();
        while !self.consume_byte(head::BREAK) {
            content.extend_from_slice(self.read_chunk(major)?);
        }
        Ok(Cow::Owned(content))
    }

    fn read_chunk(&mut self, major: u8) -> Result<&'a [u8], Reason> {
        let head = self.read_head()?;
        if head.get_major_type() != major {
            return Err(Reason::Expected("a string chunk of the same type"));
        }
        let chunk = usize::try_from(head.argument)
            .ok()
            .and_then(|length| self.remaining.split_off(..length))
            .ok_or(Reason::UnexpectedEnd)?;
        if major == head::TEXT && str::from_utf8(chunk).is_err() {
            return Err(Reason::InvalidUtf8);
        }
        Ok(chunk)
    }
}
