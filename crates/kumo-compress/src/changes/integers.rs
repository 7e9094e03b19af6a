//! Codes an integer as its difference from the reference that has been the closest.
//!
//! An integer that packs two fields, or that is a time in milliseconds, is first divided by a **radix**.

use kumo_log::codec::{decode_zigzag, encode_zigzag};

use super::symbols::{MAX_ID_COUNT, Symbols, refine_context};
use crate::model::count_bits;

/// The references are the base value's integer, 0, two other candidates, and the previous integer of the field.
const REFERENCE_COUNT: usize = 5;
/// What each reference must gain over the first one.
const MARGINS: [u32; REFERENCE_COUNT] = [0, 64, 96, 96, 256];
/// A cost is a moving sum over this many integers, in this many units per bit.
const COST_WINDOW: u16 = 32;
const COST_PER_BIT: u16 = 4;
const VARIANT_INDEX_BITS: u32 = 12;
const FIELD_INDEX_BITS: u32 = 8;
/// The first ones apply if their remainders recur, and the last if the integers exceed it.
const RADIXES: [u64; 3] = [1000, BYTE_RADIX, WORD_RADIX];
const BYTE_RADIX: u64 = 1 << 8;
const WORD_RADIX: u64 = 1 << 32;
/// A smaller integer is no evidence for a radix.
const MIN_PACKED_INTEGER: u64 = 1 << 13;
/// A score is a moving sum over this many integers, in this many units per match.
const SCORE_WINDOW: u8 = 16;
const SCORE_PER_MATCH: u8 = 15;
const MIN_SCORE: u8 = 48;
/// Quantities are often multiples of this. A difference's last digit is coded by itself at this score.
const DECIMAL: u64 = 10;
const MIN_DECIMAL_SCORE: u8 = 112;

/// What predicts an integer.
#[derive(Clone, Copy)]
pub struct IntegerContext {
    /// Identifies the table and the index of the segment.
    pub field: u64,
    /// Identifies the same within one shape.
    pub variant: u64,
    /// A small number that predicts the size of the difference.
    pub hint: u64,
    /// The base value's integer, and two other references.
    pub references: [u64; 3],
}

/// A coded integer.
#[derive(Clone, Copy)]
pub struct CodedInteger {
    pub integer: u64,
    /// Its difference from the reference, or that of its high field.
    pub difference: i64,
    /// The field above its lowest byte, if it has two.
    pub high_field: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct Field {
    previous: u64,
    scores: [u8; RADIXES.len()],
}

#[derive(Clone, Copy, Default)]
struct Variant {
    /// The bits that each reference has left.
    costs: [u16; REFERENCE_COUNT],
    decimal_score: u8,
}

pub struct IntegerModel {
    /// By the hash of a field.
    fields: Box<[Field; 1 << FIELD_INDEX_BITS]>,
    /// By the hash of a variant.
    variants: Box<[Variant; 1 << VARIANT_INDEX_BITS]>,
}

impl Default for IntegerModel {
    fn default() -> Self {
        Self {
            fields: Box::new([Field::default(); _]),
            variants: Box::new([Variant::default(); _]),
        }
    }
}

impl IntegerModel {
    #[inline(always)]
    pub fn code_integer(
        &mut self,
        symbols: &mut Symbols,
        context: IntegerContext,
        integer: u64,
    ) -> CodedInteger {
        let index = (context.field >> (u64::BITS - FIELD_INDEX_BITS)) as usize;
        let Field { previous, scores } = self.fields[index];
        let coded = match scores.iter().position(|&score| score >= MIN_SCORE) {
            Some(radix_index) => {
                self.code_parts(symbols, context, [previous, integer], RADIXES[radix_index])
            }
            None => self.code_difference(symbols, context, [previous, integer]),
        };
        let (field, integer) = (&mut self.fields[index], coded.integer);
        field.previous = integer;
        if integer >= MIN_PACKED_INTEGER || scores != [0; _] {
            let is_repeated = |radix| {
                integer >= MIN_PACKED_INTEGER
                    && integer != previous
                    && integer % radix == previous % radix
            };
            let matches = [
                is_repeated(RADIXES[0]),
                is_repeated(RADIXES[1]),
                integer >= RADIXES[2],
            ];
            for (score, is_match) in field.scores.iter_mut().zip(matches) {
                update_score(score, is_match);
            }
        }
        coded
    }

    #[inline(never)]
    fn code_parts(
        &mut self,
        symbols: &mut Symbols,
        context: IntegerContext,
        integers: [u64; 2],
        radix: u64,
    ) -> CodedInteger {
        let select_part = |hint, get_part: fn(u64, u64) -> u64| {
            let context = IntegerContext {
                field: refine_context(context.field, !radix),
                variant: refine_context(context.variant, !radix),
                hint,
                references: context.references.map(|integer| get_part(integer, radix)),
            };
            (context, integers.map(|integer| get_part(integer, radix)))
        };
        let general = refine_context(context.field, radix);
        if radix == WORD_RADIX {
            // The high field has a few distinct values, such as a number of days, which predict a time in the low one.
            let contexts = [
                refine_context(general, context.references[0] / radix),
                general,
            ];
            let high = (integers[1] / radix) as u32;
            let high = symbols
                .code_id(
                    contexts,
                    contexts,
                    Some(high).filter(|&high| high < MAX_ID_COUNT as u32),
                )
                .unwrap_or_else(|| {
                    symbols.code_count(refine_context(general, u64::MAX), high.into()) as u32
                });
            let hint = if high < MAX_ID_COUNT as u32 {
                high >> high.trailing_zeros().min(6) & 31
            } else {
                0
            };
            let (context, remainders) = select_part(hint.into(), |integer, radix| integer % radix);
            let low = self.code_difference(symbols, context, remainders);
            let integer = (u64::from(high) * radix).wrapping_add(low.integer);
            return CodedInteger { integer, ..low };
        }
        let (context, quotients) = select_part(context.hint, |integer, radix| integer / radix);
        let quotient = self.code_difference(symbols, context, quotients);
        let class = count_bits(quotient.integer) << 1 | quotient.integer & 1;
        let contexts = [refine_context(general, class), general];
        let remainder = symbols.code_id(contexts, contexts, Some((integers[1] % radix) as u32));
        CodedInteger {
            integer: (quotient.integer.wrapping_mul(radix))
                .wrapping_add(remainder.unwrap_or(0).into()),
            difference: quotient.difference,
            high_field: (radix == BYTE_RADIX).then_some(quotient.integer),
        }
    }

    #[inline(always)]
    fn code_difference(
        &mut self,
        symbols: &mut Symbols,
        context: IntegerContext,
        [previous, integer]: [u64; 2],
    ) -> CodedInteger {
        let [base, first, second] = context.references;
        let references = [base, 0, first, second, previous];
        let Variant {
            costs,
            decimal_score,
        } = &mut self.variants[(context.variant >> (u64::BITS - VARIANT_INDEX_BITS)) as usize];
        let ranks: [u32; REFERENCE_COUNT] = std::array::from_fn(|choice| {
            (u32::from(costs[choice]) + MARGINS[choice]) << 3 | choice as u32
        });
        let choice = (ranks.into_iter().fold(u32::MAX, u32::min) & 7) as usize;
        let reference = references[choice];
        let mode = if reference == 0 { 1 } else { choice as u64 };
        let is_decimal = *decimal_score >= MIN_DECIMAL_SCORE && reference != 0;
        let state = context.hint << 4 | u64::from(is_decimal) << 3 | mode;
        let contexts = [
            refine_context(context.variant, state),
            refine_context(context.field, state),
            refine_context(context.field, !(state & 15)),
        ];
        let difference = integer.wrapping_sub(reference) as i64;
        let difference = match (reference, is_decimal) {
            (0, _) => symbols.code_number(contexts, integer) as i64,
            (_, false) => decode_zigzag(symbols.code_number(contexts, encode_zigzag(difference))),
            (_, true) => code_decimal(symbols, contexts, difference),
        };
        let integer = reference.wrapping_add_signed(difference);
        if difference != 0 {
            update_score(
                decimal_score,
                difference.unsigned_abs().is_multiple_of(DECIMAL),
            );
        }
        for (cost, reference) in costs.iter_mut().zip(references) {
            *cost = *cost - *cost / COST_WINDOW
                + COST_PER_BIT * count_bits(integer.abs_diff(reference)) as u16;
        }
        CodedInteger {
            integer,
            difference,
            high_field: None,
        }
    }
}

#[inline(always)]
fn update_score(score: &mut u8, is_match: bool) {
    *score = *score - score.div_ceil(SCORE_WINDOW) + SCORE_PER_MATCH * u8::from(is_match);
}

/// Codes `difference` as its tens, and then its last digit.
#[inline(never)]
fn code_decimal(symbols: &mut Symbols, contexts: [u64; 3], difference: i64) -> i64 {
    let tens = symbols.code_number(
        contexts,
        encode_zigzag(difference.div_euclid(DECIMAL as i64)),
    );
    let context = refine_context(contexts[2], DECIMAL << 8 | count_bits(tens) << 1 | tens & 1);
    let digit = symbols.code_symbol([context], difference.rem_euclid(DECIMAL as i64) as u32);
    (decode_zigzag(tens).wrapping_mul(DECIMAL as i64)).wrapping_add(digit.into())
}
