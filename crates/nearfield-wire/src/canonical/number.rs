//! The one encoding of each number.

use half::f16;

use crate::canonical::Reason;
use crate::canonical::head::{self, Head};

/// A decimal of this many significant digits is always reproduced by its nearest normal float.
const ALWAYS_REPRODUCED_DIGITS: usize = f64::DIGITS as usize;
/// Significant digits of the longest decimal that keeps its exact value.
const MAX_FRACTION_DIGITS: usize = 19;
/// Significant digits in the longest exact decimal expansion of a 64-bit float.
const MAX_EXACT_DIGITS: usize = 767;
const TWO_POW_64: f64 = (1u128 << 64) as f64;

/// Returns `None` if `value` is outside -2^63 to 2^64-1.
fn encode_integer(value: i128) -> Option<Head> {
    (i128::from(i64::MIN)..=u64::MAX.into())
        .contains(&value)
        .then(|| encode_wide_integer(value))
}

/// Returns the value of an unsigned or a negative integer.
pub fn decode_integer(integer: Head) -> i128 {
    match integer.get_major_type() {
        head::NEGATIVE => !i128::from(integer.argument),
        _ => integer.argument.into(),
    }
}

/// Encodes an integer from -2^64 to 2^64-1, which is all that a CBOR head holds.
fn encode_wide_integer(value: i128) -> Head {
    match value {
        ..0 => Head::new(head::NEGATIVE, !value as u64),
        _ => Head::new(head::UNSIGNED, value as u64),
    }
}

/// Encodes `value` as an integer if it is one, and otherwise as the shortest exact float.
pub fn encode_float(value: f64) -> Result<Head, Reason> {
    if !value.is_finite() {
        return Err(Reason::NotFinite);
    }
    let is_negative_zero = value == 0.0 && value.is_sign_negative();
    if value.fract() == 0.0
        && value.abs() < TWO_POW_64
        && !is_negative_zero
        && let Some(integer) = encode_integer(value as i128)
    {
        return Ok(integer);
    }
    let (half, single) = (f16::from_f64(value), value as f32);
    let (initial, argument) = if half.to_f64() == value {
        (head::FLOAT16, half.to_bits().into())
    } else if f64::from(single) == value {
        (head::FLOAT32, single.to_bits().into())
    } else {
        (head::FLOAT64, value.to_bits())
    };
    Ok(Head { initial, argument })
}

/// Appends the canonical CBOR of `value` to `output`.
pub fn write_canonical_float(value: f64, output: &mut Vec<u8>) -> Result<(), Reason> {
    encode_float(value).map(|head| head.encode(output))
}

/// Returns `None` if `head` is not a float.
pub fn decode_float(head: Head) -> Option<f64> {
    match head.initial {
        head::FLOAT16 => Some(f16::from_bits(head.argument as u16).to_f64()),
        head::FLOAT32 => Some(f32::from_bits(head.argument as u32).into()),
        head::FLOAT64 => Some(f64::from_bits(head.argument)),
        _ => None,
    }
}

/// A number in canonical form.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Number {
    /// An integer or a float.
    Scalar(Head),
    /// A decimal that no float reproduces. Its mantissa has no trailing zero.
    Fraction(Fraction),
}

/// The value `mantissa` × 10^`exponent`: a CBOR decimal fraction (RFC 8949 §3.4.4).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fraction {
    pub exponent: Head,
    pub mantissa: Head,
}

impl Fraction {
    const PREFIX: [u8; 2] = [head::DECIMAL_FRACTION, head::ARRAY | 2];

    /// Splits a fraction in canonical form from `input`.
    #[cold]
    pub fn split_canonical(input: &[u8]) -> Option<&[u8]> {
        let (exponent, rest) = Head::split(input.strip_prefix(&Self::PREFIX)?)?;
        let (mantissa, rest) = Head::split(rest)?;
        let fraction = Self { exponent, mantissa };
        (fraction.canonicalize() == Ok(Number::Fraction(fraction))).then_some(rest)
    }

    pub fn encode(self, output: &mut Vec<u8>) {
        output.extend(Self::PREFIX);
        self.exponent.encode(output);
        self.mantissa.encode(output);
    }

    /// Returns the number that the same value has in JSON.
    pub fn canonicalize(self) -> Result<Number, Reason> {
        let text = format!(
            "{}e{}",
            decode_integer(self.mantissa),
            decode_integer(self.exponent)
        );
        Decimal::split(&text).encode()
    }

    /// Spells the value as a JSON number, with a decimal point where one falls among its digits.
    pub fn to_json(self) -> String {
        let (mantissa, exponent) = (decode_integer(self.mantissa), decode_integer(self.exponent));
        let mut text = mantissa.to_string();
        let digit_count = text.trim_start_matches('-').len() as i128;
        if !(1 - digit_count..0).contains(&exponent) {
            return format!("{text}e{exponent}");
        }
        text.insert(text.len() - exponent.unsigned_abs() as usize, '.');
        text
    }
}

/// A syntactically valid JSON number and its parts.
pub struct Decimal<'a> {
    pub text: &'a str,
    pub integer_digits: &'a str,
    pub fraction_digits: &'a str,
    /// The exponent with its optional sign; empty if absent.
    pub exponent: &'a str,
}

impl<'a> Decimal<'a> {
    /// Splits a number that this crate has printed.
    fn split(text: &'a str) -> Self {
        let unsigned = text.trim_start_matches('-');
        let (digits, exponent) = unsigned.split_once('e').unwrap_or((unsigned, ""));
        let (integer_digits, fraction_digits) = digits.split_once('.').unwrap_or((digits, ""));
        Self {
            text,
            integer_digits,
            fraction_digits,
            exponent,
        }
    }

    pub fn encode(&self) -> Result<Number, Reason> {
        let is_negative = self.text.starts_with('-');
        let is_integer_literal = self.fraction_digits.is_empty() && self.exponent.is_empty();
        let magnitude = if is_integer_literal {
            self.integer_digits.parse().ok()
        } else {
            self.compute_exact_magnitude()
        };
        if magnitude == Some(0) && is_negative {
            return encode_float(-0.0).map(Number::Scalar);
        }
        let sign = if is_negative { -1 } else { 1 };
        match magnitude.and_then(|magnitude| encode_integer(sign * i128::from(magnitude))) {
            Some(integer) => Ok(Number::Scalar(integer)),
            None if is_integer_literal => Err(Reason::IntegerOutOfRange),
            None => self.encode_non_integer(sign),
        }
    }

    fn iter_digits(&self) -> impl DoubleEndedIterator<Item = u8> + Clone {
        self.integer_digits
            .bytes()
            .chain(self.fraction_digits.bytes())
    }

    fn count_trailing_zeros(&self) -> usize {
        self.iter_digits()
            .rev()
            .take_while(|&digit| digit == b'0')
            .count()
    }

    fn iter_significant_digits(&self) -> impl Iterator<Item = u8> + Clone {
        let digit_count = self.integer_digits.len() + self.fraction_digits.len();
        self.iter_digits()
            .take(digit_count - self.count_trailing_zeros())
            .skip_while(|&digit| digit == b'0')
    }

    /// Returns the significant digits as an integer, and the power of ten that scales them.
    fn compute_significand(&self) -> Option<(u64, i64)> {
        let significand = self
            .iter_significant_digits()
            .try_fold(0u64, |value, digit| {
                value.checked_mul(10)?.checked_add((digit - b'0').into())
            })?;
        if significand == 0 {
            return Some((0, 0));
        }
        let exponent: i32 = if self.exponent.is_empty() {
            0
        } else {
            self.exponent.parse().ok()?
        };
        let scale = i64::from(exponent) + self.count_trailing_zeros() as i64
            - self.fraction_digits.len() as i64;
        Some((significand, scale))
    }

    /// Returns the absolute value if it is exactly an integer below 2^64. Rounding to a float first
    /// would merge 9007199254740993.0 with 9007199254740992.
    fn compute_exact_magnitude(&self) -> Option<u64> {
        let (significand, scale) = self.compute_significand()?;
        significand.checked_mul(10u64.checked_pow(scale.try_into().ok()?)?)
    }

    /// Encodes a non-zero number as its nearest float if that reproduces it, and otherwise exactly.
    fn encode_non_integer(&self, sign: i128) -> Result<Number, Reason> {
        let value: f64 = self
            .text
            .parse()
            .map_err(|_| Reason::Expected("a number"))?;
        if value.is_infinite() {
            return Err(Reason::FloatOverflow);
        }
        if value == 0.0 {
            return Err(Reason::FloatUnderflow);
        }
        let digit_count = self.iter_significant_digits().count();
        if self.is_reproduced_by(value, digit_count) {
            return encode_float(value).map(Number::Scalar);
        }
        let (significand, scale) = self
            .compute_significand()
            .filter(|_| digit_count <= MAX_FRACTION_DIGITS)
            .ok_or(Reason::PrecisionLoss)?;
        Ok(Number::Fraction(Fraction {
            exponent: encode_wide_integer(scale.into()),
            mantissa: encode_wide_integer(sign * i128::from(significand)),
        }))
    }

    /// Whether this number is the shortest spelling of `nearest`, or its spelling in `digit_count` digits.
    fn is_reproduced_by(&self, nearest: f64, digit_count: usize) -> bool {
        if digit_count <= ALWAYS_REPRODUCED_DIGITS && nearest.is_normal() {
            return true;
        }
        let has_same_digits = |text: String| {
            Decimal::split(&text)
                .iter_significant_digits()
                .eq(self.iter_significant_digits())
        };
        // Both printers break a tie towards the even digit, as Python and JavaScript do. The standard
        // library's shortest spelling does not, and would let two decimals of equal length merge.
        digit_count <= MAX_EXACT_DIGITS
            && (has_same_digits(serde_json::Value::from(nearest).to_string())
                || has_same_digits(format!("{:.*e}", digit_count - 1, nearest)))
    }
}
