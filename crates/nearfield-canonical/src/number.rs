//! The one encoding of each number.

use half::f16;

use crate::Reason;
use crate::head::{self, Head};

/// Significant decimal digits that identify every 64-bit float.
const FLOAT_DIGITS: usize = 17;
/// Significant digits in the longest exact decimal expansion of a 64-bit float.
const MAX_EXACT_DIGITS: usize = 767;
const TWO_POW_64: f64 = (1u128 << 64) as f64;

/// Returns `None` if `value` is outside -2^63 to 2^64-1.
fn encode_integer(value: i128) -> Option<Head> {
    match u64::try_from(value) {
        Ok(unsigned) => Some(Head::new(head::UNSIGNED, unsigned)),
        Err(_) => Some(Head::new(
            head::NEGATIVE,
            !i64::try_from(value).ok()? as u64,
        )),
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

/// Returns `None` if `head` is not a float.
pub fn decode_float(head: Head) -> Option<f64> {
    match head.initial {
        head::FLOAT16 => Some(f16::from_bits(head.argument as u16).to_f64()),
        head::FLOAT32 => Some(f32::from_bits(head.argument as u32).into()),
        head::FLOAT64 => Some(f64::from_bits(head.argument)),
        _ => None,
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

impl Decimal<'_> {
    pub fn encode(&self) -> Result<Head, Reason> {
        let is_negative = self.text.starts_with('-');
        let is_integer_literal = self.fraction_digits.is_empty() && self.exponent.is_empty();
        let magnitude = if is_integer_literal {
            self.integer_digits.parse().ok()
        } else {
            self.compute_exact_magnitude()
        };
        if magnitude == Some(0) && is_negative {
            return encode_float(-0.0);
        }
        let sign = if is_negative { -1 } else { 1 };
        match magnitude.and_then(|magnitude| encode_integer(sign * i128::from(magnitude))) {
            Some(integer) => Ok(integer),
            None if is_integer_literal => Err(Reason::IntegerOutOfRange),
            None => encode_float(self.round_to_float()?),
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

    /// Returns the absolute value if it is exactly an integer below 2^64. Rounding to a float first
    /// would merge 9007199254740993.0 with 9007199254740992.
    fn compute_exact_magnitude(&self) -> Option<u64> {
        let significand = self
            .iter_significant_digits()
            .try_fold(0u64, |value, digit| {
                value.checked_mul(10)?.checked_add((digit - b'0').into())
            })?;
        if significand == 0 {
            return Some(0);
        }
        let exponent: i32 = if self.exponent.is_empty() {
            0
        } else {
            self.exponent.parse().ok()?
        };
        let scale = i64::from(exponent) + self.count_trailing_zeros() as i64
            - self.fraction_digits.len() as i64;
        significand.checked_mul(10u64.checked_pow(scale.try_into().ok()?)?)
    }

    /// Returns the nearest float to a non-zero number, unless rounding would drop information.
    fn round_to_float(&self) -> Result<f64, Reason> {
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
        let digits = self.iter_significant_digits();
        let digit_count = digits.clone().count();
        if digit_count > MAX_EXACT_DIGITS {
            return Err(Reason::PrecisionLoss);
        }
        if digit_count > FLOAT_DIGITS {
            let printed = format!("{:.*e}", digit_count - 1, value.abs());
            if !printed
                .bytes()
                .filter(u8::is_ascii_digit)
                .take(digit_count)
                .eq(digits)
            {
                return Err(Reason::PrecisionLoss);
            }
        }
        Ok(value)
    }
}
