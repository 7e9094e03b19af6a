//! Codes changed rows: first their keys, and then each value against the one that it replaces.
//!
//! A decoder therefore reads only the changed rows of its view, whatever the view's size. Unlike the other codecs, this
//! one mixes no predictions: each symbol has one context. See `journal/codecs/step-codec.md`.

mod dictionary;
mod integers;
mod keys;
mod literals;
mod range_coder;
mod segments;
mod strings;
mod suffixes;
mod symbols;
mod values;

use kumo_log::DecodeError;
use kumo_log::codec::check_limit;
use kumo_log::work::{WorkKind, record_work};

use crate::model::{Costs, Part, ValueList};
use crate::{MAX_PIECE_BYTES, MAX_PIECE_ROWS};
use keys::KeyModel;
use range_coder::RangeCoder;
use suffixes::{Activity, Occurrence};
use symbols::{Symbols, refine_context};
use values::{RowContext, ValueModel};

const PIECE_DOMAIN: u64 = 0x91ec;

/// A row that changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Change<'a> {
    /// Its key.
    pub key: &'a [u8],
    /// Whether `key` is only a prefix, of the decoder's first key that does not sort before it. It then has no zero
    /// byte, and its base is known.
    pub is_abbreviated: bool,
    /// Whether `base` is the decoder's present value. Otherwise it is `None`.
    pub is_base_known: bool,
    /// The present value.
    pub base: Option<&'a [u8]>,
    /// The new value, or `None` for a deletion.
    pub value: Option<&'a [u8]>,
}

/// Encodes pieces of changes. One [`ChangeDecoder`] must decode all of them, in order.
#[derive(Default)]
pub struct ChangeEncoder(ChangeCodec);

impl ChangeEncoder {
    /// Returns the bytes of each part since the last call. The first call starts recording them.
    pub fn take_costs(&mut self) -> Costs {
        self.0.model.costs.replace(Costs::new()).unwrap_or_default()
    }

    /// Encodes `changes`, whose keys ascend and are not empty. A decoder accepts [`MAX_PIECE_ROWS`], and a third of [`MAX_PIECE_BYTES`].
    pub fn encode_piece(&mut self, changes: &[Change<'_>]) -> Vec<u8> {
        record_work(WorkKind::ModeledChange, changes.len());
        let codec = &mut self.0;
        (codec.model.symbols.coder, codec.model.output_limit) =
            (RangeCoder::start_encoding(), usize::MAX);
        (codec.code_keys(changes, |_| ()))
            .and_then(|()| codec.code_values(changes.iter().copied(), |_| ()))
            .expect("only a decoder fails");
        codec.model.symbols.coder.finish_encoding()
    }
}

/// Decodes the pieces of one [`ChangeEncoder`].
#[derive(Default)]
pub struct ChangeDecoder {
    codec: ChangeCodec,
    has_failed: bool,
}

impl ChangeDecoder {
    /// Passes each change of the next piece to `visit`. `read_base` gets them without values, and passes the index
    /// and the present value of each that has one to its second argument.
    ///
    /// Damaged `bytes`, or other present values than the encoder's, give an error or wrong rows, so the caller must verify
    /// the result. After an error, every later call fails.
    pub fn decode_piece<E: From<DecodeError>>(
        &mut self,
        bytes: &[u8],
        read_base: impl FnOnce(&[Change<'_>], &mut dyn FnMut(usize, &[u8])) -> Result<(), E>,
        visit: impl FnMut(Change<'_>),
    ) -> Result<(), E> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(DecodeError::Invalid("piece after a damaged one").into());
        }
        let codec = &mut self.codec;
        (codec.model.symbols.coder, codec.model.output_limit) =
            (RangeCoder::start_decoding(bytes), MAX_PIECE_BYTES);
        let (mut keys, mut changes) = (ValueList::default(), Vec::new());
        codec.code_keys(&[], |change| {
            keys.push(change.key);
            changes.push(Change {
                is_abbreviated: change.is_abbreviated,
                is_base_known: change.is_base_known,
                ..Change::default()
            });
        })?;
        for (index, change) in changes.iter_mut().enumerate() {
            change.key = keys.get(index).unwrap_or_default();
        }
        if !changes.is_sorted_by(|left, right| left.key < right.key) {
            return Err(DecodeError::Invalid("key order of a piece").into());
        }
        let (mut base_bytes, mut base_ranges) = (Vec::new(), vec![None; changes.len()]);
        read_base(&changes, &mut |index, value| {
            if changes[index].is_base_known && base_bytes.len() <= MAX_PIECE_BYTES {
                base_ranges[index] = Some(base_bytes.len()..base_bytes.len() + value.len());
                base_bytes.extend_from_slice(value);
            }
        })?;
        record_work(WorkKind::ModeledChange, changes.len());
        let changes = changes
            .into_iter()
            .zip(base_ranges)
            .map(|(change, range)| Change {
                base: range.map(|range| &base_bytes[range]),
                ..change
            });
        codec.code_values(changes, visit)?;
        codec.model.symbols.coder.finish_decoding()?;
        self.has_failed = false;
        Ok(())
    }
}

/// What keys and values share.
#[derive(Default)]
struct Model {
    symbols: Symbols,
    successors: dictionary::Successors,
    vocabulary: strings::Vocabulary,
    formats: literals::Formats,
    /// The bytes that the piece may still yield.
    output_limit: usize,
    costs: Option<Costs>,
}

impl Model {
    #[inline(always)]
    fn is_encoder(&self) -> bool {
        self.symbols.coder.is_encoder()
    }

    #[inline(always)]
    fn reserve_output(&mut self, byte_count: u64) -> Result<usize, DecodeError> {
        let byte_count = check_limit("decoded_bytes", byte_count, self.output_limit)?;
        self.output_limit -= byte_count;
        Ok(byte_count)
    }

    /// Attributes the output since the last call to `part`, if costs are recorded.
    #[inline(always)]
    fn record_cost(&mut self, part: Part) {
        if let Some(costs) = &mut self.costs {
            crate::model::add_cost(costs, part, self.symbols.coder.take_new_byte_count());
        }
    }
}

#[derive(Default)]
struct ChangeCodec {
    model: Model,
    keys: KeyModel,
    values: ValueModel,
    activity: Activity,
    /// One for each row of the piece.
    occurrences: Vec<Occurrence>,
}

impl ChangeCodec {
    /// Codes the key and the flags of each of `changes`, and passes them to `visit`.
    fn code_keys(
        &mut self,
        changes: &[Change<'_>],
        mut visit: impl FnMut(Change<'_>),
    ) -> Result<(), DecodeError> {
        let model = &mut self.model;
        let row_count =
            (model.symbols).code_count(refine_context(PIECE_DOMAIN, 0), changes.len() as u64);
        let are_bases_known = changes.iter().all(|change| change.is_base_known);
        let are_bases_known =
            (model.symbols).code_flag([refine_context(PIECE_DOMAIN, 1)], are_bases_known);
        model.record_cost(Part::Headers);
        self.occurrences.clear();
        let mut history = 0;
        for index in 0..check_limit("row_count", row_count, MAX_PIECE_ROWS)? {
            let change = changes.get(index).copied().unwrap_or_default();
            let (key, occurrence) = self.keys.code_key(model, change.key)?;
            let table = key.first().copied().unwrap_or(0);
            let context = refine_context(PIECE_DOMAIN + 1 + u64::from(table), history & 15);
            let is_base_known =
                are_bases_known || model.symbols.code_flag([context], change.is_base_known);
            history = history << 1 | u64::from(is_base_known);
            let context = refine_context(
                PIECE_DOMAIN,
                (key.len() as u64) << 16 | u64::from(table) << 8 | 2,
            );
            let is_abbreviated = is_base_known
                && !occurrence.has_known_suffix()
                && model.symbols.code_flag([context], change.is_abbreviated);
            model.record_cost(Part::Keys { table });
            model.symbols.coder.check_input()?;
            self.occurrences.push(occurrence);
            visit(Change {
                key,
                is_abbreviated,
                is_base_known,
                ..Change::default()
            });
        }
        Ok(())
    }

    /// Codes the value of each of `changes`, and passes the result to `visit`.
    fn code_values<'a>(
        &mut self,
        changes: impl Iterator<Item = Change<'a>>,
        mut visit: impl FnMut(Change<'_>),
    ) -> Result<(), DecodeError> {
        let mut previous_key = &[][..];
        for (change, &occurrence) in changes.zip(&self.occurrences) {
            let row = RowContext {
                key: change.key,
                previous_key: std::mem::replace(&mut previous_key, change.key),
                base: change.base,
                occurrence,
                level: self.activity.predict_level(occurrence),
            };
            let (value, event_count) =
                self.values
                    .code_value(&mut self.model, &row, change.value)?;
            self.model.symbols.coder.check_input()?;
            self.activity.add_events(occurrence, event_count);
            self.keys.suffixes.add_events(occurrence, event_count);
            visit(Change { value, ..change });
        }
        Ok(())
    }
}
