//! The distinct byte strings of a column.
//!
//! A literal omits the prefix that it shares with the previous one. A random hexadecimal identifier
//! of any layout becomes a template, which nearly always repeats, and its digits at two per byte.

use super::chunks::{Compression, Content, read_stream};
use crate::{
    DecodeError,
    codec::{read_byte, read_bytes, read_varint, write_varint},
};

/// A shorter common prefix is usually an accident.
const MIN_SHARED_BYTES: usize = 3;
const MAX_IDENTIFIER_BYTES: usize = 160;
/// Fewer new digits than this are a counter or a word, which compress better as text.
const MIN_IDENTIFIER_DIGITS: usize = 12;
const MIN_DIGIT_RUN: usize = 4;
/// Stands for one digit in a template. It occurs in no UTF-8 text.
const DIGIT_MARKER: u8 = 0xff;
/// Form 0 is plain text. Form `n` above 0 is a template with the digits `ALPHABETS[n - 1]`.
const ALPHABETS: [&[u8; 16]; 2] = [b"0123456789abcdef", b"0123456789ABCDEF"];
const FORM_COUNT: u64 = 3;
const NOT_A_DIGIT: u8 = 16;

/// The value of each byte as a digit of each alphabet.
const DIGIT_VALUES: [[u8; 256]; 2] = {
    let mut values = [[NOT_A_DIGIT; 256]; 2];
    let mut digit = 0;
    while digit < 16 {
        values[0][ALPHABETS[0][digit] as usize] = digit as u8;
        values[1][ALPHABETS[1][digit] as usize] = digit as u8;
        digit += 1;
    }
    values
};

#[derive(Default)]
pub(super) struct LiteralWriter<'a> {
    /// Per literal: the shared length times [`FORM_COUNT`], plus the form.
    headers: Vec<u8>,
    suffix_lengths: Vec<u8>,
    suffixes: Vec<u8>,
    digits: Vec<u8>,
    previous_value: &'a [u8],
    previous_text: &'a [u8],
    previous_template: Vec<u8>,
    template: Vec<u8>,
}

impl<'a> LiteralWriter<'a> {
    pub fn push(&mut self, value: &'a [u8]) {
        let new_bytes = &value[count_shared_bytes(self.previous_value, value)..];
        self.previous_value = value;
        let (form, previous, current) = match choose_alphabet(value, new_bytes) {
            Some(alphabet) => {
                self.split_identifier(value, &DIGIT_VALUES[alphabet]);
                (
                    alphabet + 1,
                    &self.previous_template[..],
                    &self.template[..],
                )
            }
            None => (0, std::mem::replace(&mut self.previous_text, value), value),
        };
        let shared_length = count_shared_bytes(previous, current);
        let suffix = &current[shared_length..];
        let header = shared_length as u64 * FORM_COUNT + form as u64;
        write_varint(&mut self.headers, header);
        write_varint(&mut self.suffix_lengths, suffix.len() as u64);
        self.suffixes.extend_from_slice(suffix);
    }

    /// Builds the template of `value` and appends its digits, padded to whole bytes.
    fn split_identifier(&mut self, value: &[u8], digit_values: &[u8; 256]) {
        std::mem::swap(&mut self.template, &mut self.previous_template);
        value.clone_into(&mut self.template);
        let mut pending_digit = None;
        for run in self
            .template
            .split_mut(|&byte| digit_values[usize::from(byte)] == NOT_A_DIGIT)
        {
            if run.len() < MIN_DIGIT_RUN {
                continue;
            }
            for byte in run {
                let digit = digit_values[usize::from(std::mem::replace(byte, DIGIT_MARKER))];
                match pending_digit.take() {
                    None => pending_digit = Some(digit << 4),
                    Some(high) => self.digits.push(high | digit),
                }
            }
        }
        self.digits.extend(pending_digit);
    }

    pub fn finish(&self, content: &mut Content) {
        content.write_stream(&self.headers, Compression::Entropy);
        if !self.headers.is_empty() {
            content.write_stream(&self.suffix_lengths, Compression::Entropy);
            content.write_stream(&self.suffixes, Compression::Text);
            content.write_stream(&self.digits, Compression::Entropy);
        }
    }
}

fn count_shared_bytes(previous: &[u8], value: &[u8]) -> usize {
    let pairs = previous.iter().zip(value);
    match pairs.take_while(|(left, right)| left == right).count() {
        length if length < MIN_SHARED_BYTES => 0,
        length => length,
    }
}

/// Returns the alphabet in which `new_bytes`, a suffix of `value`, is mostly digits.
fn choose_alphabet(value: &[u8], new_bytes: &[u8]) -> Option<usize> {
    if new_bytes.len() < MIN_IDENTIFIER_DIGITS || value.len() > MAX_IDENTIFIER_BYTES {
        return None;
    }
    let [lowercase_count, uppercase_count] = [b'a', b'A'].map(|first_letter| {
        let is_digit = |byte: u8| byte.is_ascii_digit() | (byte.wrapping_sub(first_letter) < 6);
        new_bytes
            .iter()
            .map(|&byte| u8::from(is_digit(byte)))
            .sum::<u8>()
    });
    let digit_count = usize::from(lowercase_count.max(uppercase_count));
    let is_identifier = digit_count >= MIN_IDENTIFIER_DIGITS
        && digit_count * 3 >= new_bytes.len() * 2
        && !value.contains(&DIGIT_MARKER);
    is_identifier.then_some(usize::from(uppercase_count > lowercase_count))
}

/// Reads the streams that [`LiteralWriter::finish`] wrote, and calls `visit` with each literal.
pub(super) fn read_literals(
    input: &mut &[u8],
    mut visit: impl FnMut(&[u8]) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    let mut headers = read_stream(input)?;
    if headers.is_empty() {
        return Ok(());
    }
    let mut suffix_lengths = read_stream(input)?;
    let mut suffixes = read_stream(input)?;
    let mut digits = read_stream(input)?;
    let (mut text, mut template, mut identifier) = (Vec::new(), Vec::new(), Vec::new());
    while !headers.is_empty() {
        let header = read_varint(&mut headers)?;
        let (shared_length, form) = (header / FORM_COUNT, (header % FORM_COUNT) as usize);
        let current = if form == 0 { &mut text } else { &mut template };
        if shared_length > current.len() as u64 {
            return Err(DecodeError::Invalid("shared prefix length"));
        }
        current.truncate(shared_length as usize);
        current.extend_from_slice(read_bytes(
            &mut suffixes,
            read_varint(&mut suffix_lengths)?,
        )?);
        if form == 0 {
            visit(&text)?;
        } else {
            template.clone_into(&mut identifier);
            fill_template(&mut identifier, ALPHABETS[form - 1], &mut digits)?;
            visit(&identifier)?;
        }
    }
    Ok(())
}

#[inline]
fn fill_template(
    template: &mut [u8],
    alphabet: &[u8; 16],
    digits: &mut &[u8],
) -> Result<(), DecodeError> {
    let mut markers = template.iter_mut().filter(|byte| **byte == DIGIT_MARKER);
    while let Some(high) = markers.next() {
        let pair = usize::from(read_byte(digits)?);
        *high = alphabet[pair >> 4];
        if let Some(low) = markers.next() {
            *low = alphabet[pair & 15];
        }
    }
    Ok(())
}
