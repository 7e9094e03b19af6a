//! Shipment names that a node generates: `KS-` and twelve digits of Crockford's base 32, in groups of four.
//!
//! The digits are the period modulo 32, a serial number of nine digits, and two check digits. A code names one trip, and
//! its period tells whether the view still has every receipt of that trip.
//! Parsing is part of the rules, which derive the key of a receipt row from a code.

use std::sync::atomic::{AtomicU64, Ordering};

const PREFIX: &str = "KS";
const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const DIGIT_BITS: u32 = 5;
const DIGIT_COUNT: u32 = 12;
const GROUP_LENGTH: usize = 4;
const CODE_BYTES: usize = "KS-0000-0000-0000".len();
const SERIAL_BITS: u32 = 45;
const CHECK_BITS: u32 = 10;
/// The greatest prime of two digits. It detects every wrong digit, and every transposition.
const CHECK_MODULUS: i128 = 1021;
/// A code may be this many periods ahead of an offline reader's view.
const MAX_PERIOD_LEAD: i64 = 8;

/// Generates the codes of one process. Consecutive codes share a prefix, which the entry codec omits.
#[derive(Debug)]
pub struct ShipmentCodeGenerator {
    next_serial: AtomicU64,
}

impl ShipmentCodeGenerator {
    /// `random_serial` must be uniformly random, so that the codes of different processes differ.
    pub fn new(random_serial: u64) -> Self {
        Self {
            next_serial: random_serial.into(),
        }
    }

    /// Returns a new code. `period` is [the current one](kumo_view::Periods::current) of the node's view.
    pub fn generate_code(&self, period: i64) -> String {
        ShipmentCode::new(period, self.next_serial.fetch_add(1, Ordering::Relaxed)).to_string()
    }
}

/// The digits of a name that has the form of a code.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ShipmentCode(u64);

impl ShipmentCode {
    fn new(period: i64, serial: u64) -> Self {
        // The check digits cover the whole period, so a code is not valid again 32 periods later.
        let number = i128::from(period) << SERIAL_BITS | i128::from(serial % (1 << SERIAL_BITS));
        let number = number << CHECK_BITS;
        Self(
            (number + (-number).rem_euclid(CHECK_MODULUS)) as u64
                % (1 << (DIGIT_COUNT * DIGIT_BITS)),
        )
    }

    /// Accepts lower case, `O` for 0, and `I` or `L` for 1.
    pub(crate) fn parse(name: &[u8]) -> Option<Self> {
        let (prefix, groups) = <&[u8; CODE_BYTES]>::try_from(name)
            .ok()?
            .split_at(PREFIX.len());
        let mut number = prefix
            .eq_ignore_ascii_case(PREFIX.as_bytes())
            .then_some(0)?;
        for group in groups.chunks(1 + GROUP_LENGTH) {
            for byte in group.strip_prefix(b"-")? {
                let byte = match byte.to_ascii_uppercase() {
                    b'O' => b'0',
                    b'I' | b'L' => b'1',
                    byte => byte,
                };
                number = number << DIGIT_BITS | ALPHABET.binary_search(&byte).ok()? as u64;
            }
        }
        Some(Self(number))
    }

    /// Returns 56 bits: the remainder of the check, which is the same for a period's valid codes, the period's lowest
    /// bit, and the serial number.
    pub(crate) fn to_key_number(self) -> u64 {
        let modulus = 1 << (SERIAL_BITS + 1);
        self.0 % CHECK_MODULUS as u64 * modulus + (self.0 >> CHECK_BITS) % modulus
    }

    /// Whether `name` may be a code with other separators, or with one digit more or less. Unlike most serial numbers,
    /// 999 of 1,000 codes have three letters.
    pub(crate) fn resembles(name: &[u8]) -> bool {
        let Some((prefix, rest)) = name.split_at_checked(PREFIX.len()) else {
            return false;
        };
        let count_bytes =
            |predicate: fn(&u8) -> bool| rest.iter().filter(|byte| predicate(byte)).count();
        prefix.eq_ignore_ascii_case(PREFIX.as_bytes())
            && count_bytes(u8::is_ascii_alphanumeric).abs_diff(DIGIT_COUNT as usize) <= 1
            && count_bytes(u8::is_ascii_alphabetic) >= 3
    }

    /// Returns the period in which the code was generated, or `None` if its check digits fit none near `current_period`.
    pub(crate) fn find_period(self, current_period: i64) -> Option<i64> {
        let last_period = current_period + MAX_PERIOD_LEAD;
        let first_digit = (self.0 >> (SERIAL_BITS + CHECK_BITS)) as i64;
        let period = last_period - (last_period - first_digit).rem_euclid(1 << DIGIT_BITS);
        (Self::new(period, self.0 >> CHECK_BITS) == self).then_some(period)
    }
}

impl std::fmt::Display for ShipmentCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(PREFIX)?;
        for (index, exponent) in (0..DIGIT_COUNT).rev().enumerate() {
            let separator = if index % GROUP_LENGTH == 0 { "-" } else { "" };
            let digit = ALPHABET[(self.0 >> (exponent * DIGIT_BITS)) as usize % ALPHABET.len()];
            write!(formatter, "{separator}{}", char::from(digit))?;
        }
        Ok(())
    }
}
