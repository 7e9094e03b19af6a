//! Codes a new identifier, word or binary string byte by byte.

use kumo_log::DecodeError;
use kumo_log::codec::{decode_zigzag, encode_zigzag};

use super::formats::MAX_POSITION;
use super::{Alphabet, Contexts, Domain, Model, NO_CONTEXT, Predictor, hash_parts};

/// The longest prefix that a literal takes from its reference.
pub const MAX_REFERENCE_BYTES: usize = 128;

impl Model {
    /// Codes the length of `value`, its common prefix with `reference` and its other bytes.
    /// `variant` is a context within `column`.
    pub(super) fn code_literal(
        &mut self,
        column: u64,
        variant: u64,
        reference: &[u8],
        value: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let (context, reference_length) = (
            hash_parts([column, variant]),
            reference.len().min(MAX_REFERENCE_BYTES),
        );
        let length = self.code_length(hash_parts([context, reference_length as u64]), value)?;
        let reference = &reference[..reference_length.min(length)];
        let (predictor, format) = (
            &mut self.predictor,
            self.formats.get_format(context, length),
        );
        let context = hash_parts([context, length.min(MAX_POSITION) as u64]);
        let mut shared_length = 0;
        if !reference.is_empty() {
            shared_length = code_shared_length(
                predictor,
                [column, context],
                format.get_shared_length(),
                reference,
                value,
            );
            format.add_shared_length(shared_length);
        }
        output.extend_from_slice(&reference[..shared_length]);
        let mut history = History::default();
        reference[..shared_length]
            .iter()
            .for_each(|&byte| history.push(byte));
        for position in shared_length..length {
            // In a sequence or a sorted list, the first bytes that differ depend on those of the reference.
            let distance = if reference.is_empty() {
                2
            } else {
                (position - shared_length).min(2) as u64
            };
            let byte = get_byte(value, position) as u8;
            let code_mixed = |predictor: &mut Predictor| {
                let class = Domain::LiteralByte.hash_member(column ^ distance);
                let base = hash_parts([context, position.min(MAX_POSITION) as u64, distance]);
                if distance == 2 {
                    return history.code_byte(
                        predictor,
                        class,
                        [base, history.hash_characters(0), history.hash_characters(1)],
                        byte,
                    );
                }
                let replaced = get_byte(reference, position);
                let contexts = Contexts::new(class, [hash_parts([base, replaced]), base], []);
                predictor.code_symbol(Alphabet::Bits(8), &contexts, byte.into()) as u8
            };
            let byte = match distance {
                0 => code_mixed(predictor),
                _ => format
                    .get_position(position)
                    .code_byte(predictor, byte, code_mixed),
            };
            history.push(byte);
            output.push(byte);
            predictor.coder.check_input()?;
        }
        Ok(())
    }

    /// Codes the length and the bytes of a `word` that follows one in `script`.
    pub(super) fn code_word(
        &mut self,
        script: u64,
        word: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        let (length, mut history) = (self.code_length(script, word)?, History::default());
        for position in 0..length {
            let remaining = (length - position).min(5) as u64;
            let [order_0, order_1] = [0, 1].map(|order| history.hash_characters(order));
            let dense = [
                hash_parts([script, order_0, position.min(1) as u64]),
                order_1,
                hash_parts([order_1, remaining]),
            ];
            let class = Domain::LiteralByte.hash_member(history.missing_byte_count.into());
            let byte = history.code_byte(
                &mut self.predictor,
                class,
                dense,
                get_byte(word, position) as u8,
            );
            history.push(byte);
            output.push(byte);
            self.predictor.coder.check_input()?;
        }
        Ok(())
    }

    fn code_length(&mut self, context: u64, value: &[u8]) -> Result<usize, DecodeError> {
        let length = self.predictor.code_count(
            [Domain::LiteralLength.hash_member(context)],
            value.len() as u64,
        );
        self.reserve_output(length)?;
        Ok(length as usize)
    }
}

/// The contexts are the bytes of `reference` around `usual_length`, which tell whether a digit carries.
fn code_shared_length(
    predictor: &mut Predictor,
    [column, format]: [u64; 2],
    usual_length: usize,
    reference: &[u8],
    value: &[u8],
) -> usize {
    let [before, current, after] =
        [-1, 0, 1].map(|offset| get_byte(reference, usual_length.wrapping_add_signed(offset)));
    let format = hash_parts([format, reference.len() as u64, usual_length as u64]);
    let dense = [
        hash_parts([format, current]),
        hash_parts([format, before, current]),
        hash_parts([format, after]),
    ];
    let contexts = Contexts::new(Domain::LiteralMatch.hash_member(column), dense, []);
    let length = reference
        .iter()
        .zip(value)
        .take_while(|(left, right)| left == right)
        .count();
    let symbol = encode_zigzag(length as i64 - usual_length as i64) as u32;
    let symbol = predictor.code_symbol(Alphabet::Index, &contexts, symbol);
    (usual_length as i64 + decode_zigzag(symbol.into())).clamp(0, reference.len() as i64) as usize
}

#[inline(always)]
fn get_byte(bytes: &[u8], position: usize) -> u64 {
    bytes.get(position).copied().unwrap_or(0).into()
}

/// The last UTF-8 characters, so that a context has the same order in every script.
#[derive(Default)]
struct History {
    /// The bytes of the incomplete character, then those of the complete ones, the most recent first.
    characters: [u32; 4],
    missing_byte_count: u32,
}

impl History {
    /// Codes the next `byte` in the `dense` contexts, and in those of the last two and three characters.
    fn code_byte(&self, predictor: &mut Predictor, class: u64, dense: [u64; 3], byte: u8) -> u8 {
        let order_3 = if predictor.has_matched(1) {
            self.hash_characters(3)
        } else {
            NO_CONTEXT
        };
        let contexts = Contexts::new(class, dense, [order_3, self.hash_characters(2)]);
        predictor.code_symbol(Alphabet::Bits(8), &contexts, byte.into()) as u8
    }

    #[inline(always)]
    fn push(&mut self, byte: u8) {
        let [partial, first, second, _] = self.characters;
        let partial = partial << 8 | u32::from(byte);
        self.missing_byte_count = match byte.leading_ones() {
            1 => self.missing_byte_count.saturating_sub(1),
            length => length.saturating_sub(1),
        };
        match self.missing_byte_count {
            0 => self.characters = [0, partial, first, second],
            _ => self.characters[0] = partial,
        }
    }

    #[inline(always)]
    fn hash_characters(&self, order: usize) -> u64 {
        (self.characters[..=order].iter())
            .fold(0, |hash, &character| hash_parts([hash, character.into()]))
    }
}
