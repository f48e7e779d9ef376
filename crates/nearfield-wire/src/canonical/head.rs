//! The head of a CBOR item: a major type in the top three bits, then an argument.

pub const MAJOR_MASK: u8 = 0xe0;

pub const UNSIGNED: u8 = 0x00;
pub const NEGATIVE: u8 = 0x20;
pub const BYTES: u8 = 0x40;
pub const TEXT: u8 = 0x60;
pub const ARRAY: u8 = 0x80;
pub const MAP: u8 = 0xa0;
pub const TAG: u8 = 0xc0;
pub const SIMPLE: u8 = 0xe0;

/// Additional information that marks an indefinite length.
pub const INDEFINITE: u8 = 31;

/// Tag 4, the only tag that parameters may hold.
pub const DECIMAL_FRACTION: u8 = TAG | 4;

pub const FALSE: u8 = 0xf4;
pub const TRUE: u8 = 0xf5;
pub const NULL: u8 = 0xf6;
pub const FLOAT16: u8 = 0xf9;
pub const FLOAT32: u8 = 0xfa;
pub const FLOAT64: u8 = 0xfb;
pub const BREAK: u8 = 0xff;

/// An initial byte and its argument: an integer, a length or the bits of a float.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Head {
    pub initial: u8,
    pub argument: u64,
}

impl Head {
    /// Returns the shortest head that holds `argument`.
    #[inline]
    pub fn new(major: u8, argument: u64) -> Self {
        let additional = match argument {
            0..24 => argument as u8,
            24..=0xff => 24,
            0x100..=0xffff => 25,
            0x1_0000..=0xffff_ffff => 26,
            _ => 27,
        };
        Self {
            initial: major | additional,
            argument,
        }
    }

    /// Splits a definite-length head from `input`; `None` if it is truncated or of another kind.
    #[inline(always)]
    pub fn split(input: &[u8]) -> Option<(Self, &[u8])> {
        let (&initial, rest) = input.split_first()?;
        let (argument, rest) = match initial & !MAJOR_MASK {
            additional @ 0..24 => (additional.into(), rest),
            24 => split_argument::<1>(rest)?,
            25 => split_argument::<2>(rest)?,
            26 => split_argument::<4>(rest)?,
            27 => split_argument::<8>(rest)?,
            _ => return None,
        };
        Some((Self { initial, argument }, rest))
    }

    #[inline]
    pub fn get_major_type(self) -> u8 {
        self.initial & MAJOR_MASK
    }

    /// Whether no shorter head holds the same integer or length.
    #[inline]
    pub fn is_shortest(self) -> bool {
        match self.initial & !MAJOR_MASK {
            0..24 => true,
            24 => self.argument >= 24,
            25 => self.argument > 0xff,
            26 => self.argument > 0xffff,
            _ => self.argument > 0xffff_ffff,
        }
    }

    #[inline(always)]
    pub fn encode(self, output: &mut Vec<u8>) {
        output.push(self.initial);
        match self.initial & !MAJOR_MASK {
            0..24 => {}
            24 => output.push(self.argument as u8),
            25 => output.extend((self.argument as u16).to_be_bytes()),
            26 => output.extend((self.argument as u32).to_be_bytes()),
            _ => output.extend(self.argument.to_be_bytes()),
        }
    }
}

#[inline(always)]
fn split_argument<const WIDTH: usize>(input: &[u8]) -> Option<(u64, &[u8])> {
    let (argument, rest) = input.split_first_chunk::<WIDTH>()?;
    let mut bytes = [0; 8];
    bytes[8 - WIDTH..].copy_from_slice(argument);
    Some((u64::from_be_bytes(bytes), rest))
}
