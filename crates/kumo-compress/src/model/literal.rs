//! Codes a new identifier, word or binary string byte by byte.

use kumo_log::DecodeError;

use super::{Alphabet, Contexts, Domain, Model, NO_CONTEXT, hash_parts};

/// The longest prefix that a literal takes from its reference.
pub const MAX_REFERENCE_BYTES: usize = 128;
/// Longer literals share their positional statistics.
const MAX_POSITION: usize = 96;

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
        let reference = &reference[..reference.len().min(MAX_REFERENCE_BYTES)];
        let context = [
            Domain::LiteralLength.hash_member(column),
            variant,
            reference.len() as u64,
        ];
        let length = self.predictor.code_count(context, value.len() as u64);
        self.reserve_output(length)?;
        let length = length as usize;
        let format = hash_parts([column, variant, length.min(MAX_POSITION) as u64]);
        let reference = &reference[..reference.len().min(length)];
        let shared_length = self.code_shared_length(column, format, reference, value);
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
            let base_context = hash_parts([format, position.min(MAX_POSITION) as u64, distance]);
            let has_matched = self.predictor.has_matched(1);
            let build_contexts = || {
                let class = Domain::LiteralByte.hash_member(column ^ distance);
                let [order_0, order_1, order_2, order_3] =
                    [0, 1, 2, 3].map(|order| history.hash_characters(order));
                if distance < 2 {
                    let replaced = get_byte(reference, position);
                    let dense = [0, replaced, hash_parts([base_context, replaced])];
                    return Contexts::new(
                        class,
                        dense,
                        [NO_CONTEXT, hash_parts([order_1, replaced])],
                    );
                }
                let remaining = (length - position).min(5) as u64;
                let sparse = [
                    if has_matched {
                        hash_parts([order_3, remaining])
                    } else {
                        NO_CONTEXT
                    },
                    order_2,
                ];
                Contexts::new(class, [0, hash_parts([order_0, variant]), order_1], sparse)
            };
            let byte = get_byte(value, position) as u32;
            let byte = self.predictor.code_symbol_with_bypass(
                Alphabet::Bits(8),
                base_context,
                build_contexts,
                byte,
            ) as u8;
            history.push(byte);
            output.push(byte);
            self.predictor.coder.check_input()?;
        }
        Ok(())
    }

    /// Codes one flag for each byte, since a digit changes more often if the next one is about to carry.
    fn code_shared_length(
        &mut self,
        column: u64,
        format: u64,
        reference: &[u8],
        value: &[u8],
    ) -> usize {
        let class = Domain::LiteralMatch.hash_member(column);
        let is_shared = |&position: &usize| {
            let base_context = hash_parts([class, format, position as u64]);
            let build_contexts = || {
                let [current, next, third] =
                    [0, 1, 2].map(|offset| get_byte(reference, position + offset));
                let dense = [
                    0,
                    hash_parts([base_context, current]),
                    hash_parts([base_context, next]),
                    hash_parts([base_context, next, third]),
                ];
                Contexts::new(class, dense, [])
            };
            let flag = value.get(position) == Some(&reference[position]);
            self.predictor.code_symbol_with_bypass(
                Alphabet::Bits(1),
                base_context,
                build_contexts,
                flag.into(),
            ) != 0
        };
        (0..reference.len()).take_while(is_shared).count()
    }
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
