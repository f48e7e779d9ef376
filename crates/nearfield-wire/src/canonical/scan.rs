//! Fast scans for the commonest values.

/// Reads overlapping words, where the standard library reads a short text or a tail by bytes.
#[inline(always)]
pub fn is_ascii(text: &[u8]) -> bool {
    match text.len() {
        0..4 => text.iter().all(u8::is_ascii),
        4..8 => is_ascii_by_words::<4>(text),
        8..16 => is_ascii_by_words::<8>(text),
        _ => is_ascii_by_words::<16>(text),
    }
}

#[inline(always)]
fn is_ascii_by_words<const WIDTH: usize>(text: &[u8]) -> bool {
    let is_ascii_word = |word: &[u8; WIDTH]| {
        let mut padded = [0; 16];
        padded[..WIDTH].copy_from_slice(word);
        u128::from_ne_bytes(padded) & u128::from_ne_bytes([0x80; 16]) == 0
    };
    text.last_chunk().is_some_and(is_ascii_word) && text.as_chunks().0.iter().all(is_ascii_word)
}

/// Returns the number of bytes before the first quote, backslash or control character.
#[inline(always)]
pub fn count_unescaped_bytes(input: &[u8]) -> usize {
    let repeat_byte = |byte| u64::from_ne_bytes([byte; 8]);
    // The lowest set bit is in the first byte below `limit`; the borrow can set higher ones.
    let mark_bytes_below =
        |word: u64, limit| word.wrapping_sub(repeat_byte(limit)) & !word & repeat_byte(0x80);
    let (words, tail) = input.as_chunks();
    for (index, &word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(word);
        // Flipping this bit turns a quote into 0x20, and keeps control characters below it.
        let marks = mark_bytes_below(word ^ repeat_byte(0x02), 0x21)
            | mark_bytes_below(word ^ repeat_byte(b'\\'), 1);
        if marks != 0 {
            return 8 * index + marks.trailing_zeros() as usize / 8;
        }
    }
    let is_unescaped = |byte: &&u8| !matches!(byte, b'"' | b'\\' | ..b' ');
    8 * words.len() + tail.iter().take_while(is_unescaped).count()
}

/// Returns the value and length of a JSON number that is only digits, at most 19 of them.
#[inline(always)]
pub fn parse_plain_integer(input: &[u8]) -> Option<(u64, usize)> {
    let mut value = 0;
    for (length, &byte) in input.iter().enumerate() {
        match byte {
            b'0'..=b'9' if length < 19 && (length == 0 || value > 0) => {
                value = 10 * value + u64::from(byte - b'0')
            }
            b'0'..=b'9' | b'.' | b'e' | b'E' => return None,
            _ => return (length > 0).then_some((value, length)),
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_find_every_byte_at_every_offset() {
        for length in 1..40 {
            for (offset, byte) in
                (0..length).flat_map(|offset| (0..=255).map(move |byte| (offset, byte)))
            {
                let mut text = vec![b'#'; length];
                text[offset] = byte;
                assert_eq!(is_ascii(&text), byte < 0x80);
                let is_special = byte < b' ' || b"\"\\".contains(&byte);
                assert_eq!(
                    count_unescaped_bytes(&text),
                    if is_special { offset } else { length }
                );
            }
        }
    }

    #[test]
    fn plain_integer_excludes_every_other_number() {
        assert_eq!(parse_plain_integer(b"0}"), Some((0, 1)));
        assert_eq!(
            parse_plain_integer(b"9999999999999999999,"),
            Some((9_999_999_999_999_999_999, 19))
        );
        for text in [
            "-1}",
            "01}",
            "00}",
            "1.0}",
            "1e2}",
            "1E2}",
            "12",
            "18446744073709551616}",
        ] {
            assert_eq!(parse_plain_integer(text.as_bytes()), None, "{text}");
        }
    }
}
