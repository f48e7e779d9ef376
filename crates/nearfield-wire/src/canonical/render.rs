//! CBOR parameters to JSON, for functions and operators that read JSON.

use crate::canonical::number::decode_integer;
use crate::canonical::reader::{Reader, Token};
use crate::canonical::scan::{count_unescaped_bytes, is_ascii};
use crate::canonical::{Error, MAX_DEPTH, Reason, head};

/// Renders canonical parameters as compact JSON with keys in canonical order.
///
/// JSON has no byte strings, so they become lowercase hexadecimal text. For parameters without byte
/// strings, [`canonicalize_json`](crate::canonical::canonicalize_json) restores `canonical` exactly.
pub fn to_json(canonical: &[u8]) -> Result<String, Error> {
    let mut reader = Reader::new(canonical).map_err(|reason| Error::at_offset(reason, 0))?;
    let mut output = Vec::with_capacity(canonical.len() + canonical.len() / 2);
    render_value(&mut reader, 0, &mut output)
        .and_then(|()| reader.expect_end())
        .map_err(|reason| Error::at_offset(reason, reader.token_offset))?;
    Ok(String::from_utf8(output).expect("the reader validates text"))
}

fn render_value(reader: &mut Reader, depth: usize, output: &mut Vec<u8>) -> Result<(), Reason> {
    let written = match reader.read_token()? {
        Token::Simple(head::NULL) => serde_json::to_writer(output, &()),
        Token::Simple(initial) => serde_json::to_writer(output, &(initial == head::TRUE)),
        Token::Integer(integer) => serde_json::to_writer(output, &decode_integer(integer)),
        Token::Fraction(fraction) => {
            output.extend(fraction.to_json().bytes());
            Ok(())
        }
        Token::Float(value) => serde_json::to_writer(output, &value),
        Token::Bytes(content) => serde_json::to_writer(output, &hex::encode(content)),
        Token::Text(content) => return render_text(&content, output),
        Token::Container { .. } if depth == MAX_DEPTH => return Err(Reason::TooDeep),
        Token::Container { major, length } => {
            return render_container(reader, major, length, depth + 1, output);
        }
    };
    written.expect(INFALLIBLE_WRITE);
    Ok(())
}

const INFALLIBLE_WRITE: &str = "writing a scalar to a Vec cannot fail";

fn render_text(content: &[u8], output: &mut Vec<u8>) -> Result<(), Reason> {
    if is_ascii(content) && count_unescaped_bytes(content) == content.len() {
        output.push(b'"');
        output.extend_from_slice(content);
        output.push(b'"');
        return Ok(());
    }
    let text = str::from_utf8(content).map_err(|_| Reason::InvalidUtf8)?;
    serde_json::to_writer(output, text).expect(INFALLIBLE_WRITE);
    Ok(())
}

fn render_container(
    reader: &mut Reader,
    major: u8,
    mut length: Option<u64>,
    depth: usize,
    output: &mut Vec<u8>,
) -> Result<(), Reason> {
    let [opening, closing] = if major == head::MAP { *b"{}" } else { *b"[]" };
    output.push(opening);
    let content_start = output.len();
    while reader.advance_element(&mut length) {
        if output.len() > content_start {
            output.push(b',');
        }
        if major == head::MAP {
            render_text(&reader.read_key()?, output)?;
            output.push(b':');
        }
        render_value(reader, depth, output)?;
    }
    output.push(closing);
    Ok(())
}
