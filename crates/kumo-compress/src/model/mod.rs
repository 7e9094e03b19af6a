//! The primitives that both codecs share.

mod alphabet;
mod coder;
mod costs;
mod dictionary;
mod formats;
mod literal;
mod math;
mod mixer;
mod predictor;
mod shortcut;
mod table;
mod text;
pub mod tokenizer;

use kumo_log::DecodeError;
use kumo_log::codec::{check_limit, read_byte};

pub use alphabet::Alphabet;
use coder::Coder;
pub use costs::{Costs, Part, add_cost};
use dictionary::Dictionaries;
pub use dictionary::ValueList;
pub use literal::MAX_REFERENCE_BYTES;
pub use math::{compute_logarithm, count_bits, hash_parts};
pub use predictor::{Contexts, NO_CONTEXT, Predictor};

const FORMAT_VERSION: u8 = 2;

/// Separates the contexts of the kinds of symbols. The discriminants are part of the format.
#[derive(Clone, Copy)]
pub enum Domain {
    LiteralLength,
    LiteralMatch,
    LiteralByte,
    TokenKind,
    Token,
    Directory,
    Schedule,
    Timestamp,
    Checkpoint,
    Heads,
    Shape,
    Field,
    Recency,
    Recollection,
    Piece,
    Key,
    Segment,
    Request,
    Counter,
}

impl Domain {
    /// Returns the hash of the domain's member `index`.
    #[inline(always)]
    pub fn hash_member(self, index: u64) -> u64 {
        hash_parts([self as u64, index])
    }
}

/// Where a byte string occurs.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    /// Selects the dictionary.
    pub column: u64,
    /// Identifies the values that probably have the same author, or is [`NO_CONTEXT`].
    pub scope: u64,
    /// A value with which a new one may share a prefix.
    pub reference: &'a [u8],
}

impl Origin<'_> {
    pub fn from_column(column: u64) -> Self {
        Self {
            column,
            scope: NO_CONTEXT,
            reference: &[],
        }
    }
}

/// How a byte string relates to its column's dictionary.
#[derive(Clone, Copy)]
pub struct CodedValue {
    pub id: Option<u32>,
    pub is_new: bool,
}

/// The symbols that precede a new value. The others are ids, plus [`FIRST_ID_SYMBOL`].
const LITERAL_SYMBOL: u32 = 0;
const TEXT_SYMBOL: u32 = 1;
const FIRST_ID_SYMBOL: u32 = 2;

#[derive(Clone, Copy, PartialEq)]
enum StreamState {
    New,
    BetweenMessages,
    /// A decoder stays in this state after an error.
    InMessage,
}

/// The state that an encoder and its decoder keep equal.
pub struct Model {
    pub predictor: Predictor,
    pub dictionaries: Dictionaries,
    /// Set in an encoder that records its costs.
    pub costs: Option<Costs>,
    scripts: text::ScopeScripts,
    formats: formats::Formats,
    state: StreamState,
    output_bytes: u64,
    max_output_bytes: usize,
}

impl Default for Model {
    fn default() -> Self {
        Self {
            predictor: Predictor::default(),
            dictionaries: Dictionaries::default(),
            costs: None,
            scripts: text::ScopeScripts::default(),
            formats: formats::Formats::default(),
            state: StreamState::New,
            output_bytes: 0,
            max_output_bytes: usize::MAX,
        }
    }
}

impl Model {
    pub fn start_encoding(&mut self) {
        let is_first =
            std::mem::replace(&mut self.state, StreamState::InMessage) == StreamState::New;
        self.predictor.coder =
            Coder::start_encoding(Vec::from_iter(is_first.then_some(FORMAT_VERSION)));
        self.output_bytes = 0;
    }

    /// Starts a message whose values have at most `max_output_bytes`.
    pub fn start_decoding(
        &mut self,
        mut bytes: &[u8],
        max_output_bytes: usize,
    ) -> Result<(), DecodeError> {
        match std::mem::replace(&mut self.state, StreamState::InMessage) {
            StreamState::InMessage => {
                return Err(DecodeError::Invalid(
                    "compressed stream after an earlier error",
                ));
            }
            StreamState::BetweenMessages => {}
            StreamState::New => {
                let version = read_byte(&mut bytes)?.into();
                if version != u64::from(FORMAT_VERSION) {
                    return Err(DecodeError::UnsupportedVersion {
                        format: "compressed stream",
                        version,
                    });
                }
            }
        }
        self.predictor.coder = Coder::start_decoding(bytes);
        (self.output_bytes, self.max_output_bytes) = (0, max_output_bytes);
        Ok(())
    }

    pub fn finish_decoding(&mut self) -> Result<(), DecodeError> {
        self.predictor.coder.finish_decoding()?;
        self.state = StreamState::BetweenMessages;
        Ok(())
    }

    #[inline(always)]
    pub fn is_encoder(&self) -> bool {
        self.predictor.coder.is_encoder()
    }

    /// Counts `byte_count` bytes of output before they are produced. It also fails at the end of the input.
    #[inline]
    pub fn reserve_output(&mut self, byte_count: u64) -> Result<(), DecodeError> {
        self.output_bytes = self.output_bytes.saturating_add(byte_count);
        check_limit("decoded_bytes", self.output_bytes, self.max_output_bytes)?;
        self.predictor.coder.check_input()
    }

    /// Takes back `byte_count` reserved bytes that only described the output.
    pub fn release_output(&mut self, byte_count: u64) {
        self.output_bytes -= byte_count;
    }

    /// Clears full dictionaries and the statistics of their ids, and returns whether it did.
    pub fn clear_if_full(&mut self) -> bool {
        let is_full = self.dictionaries.is_full();
        if is_full {
            self.dictionaries = Dictionaries::default();
            self.predictor.clear_statistics();
        }
        is_full
    }

    /// Returns the id of `value`, in an encoder.
    #[inline]
    pub fn find_id(&self, column: u64, value: &[u8]) -> Option<u32> {
        self.is_encoder()
            .then(|| self.dictionaries.find_id(column, value))?
    }

    /// Codes the byte string `value` as an id, as text or as a literal, and appends it to `output`.
    pub fn code_value<const D: usize, const S: usize>(
        &mut self,
        origin: Origin<'_>,
        contexts: &Contexts<D, S>,
        value: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<CodedValue, DecodeError> {
        let symbol = match self.find_id(origin.column, value) {
            Some(id) => FIRST_ID_SYMBOL + id,
            None if tokenizer::is_text(value) => TEXT_SYMBOL,
            None => LITERAL_SYMBOL,
        };
        let symbol = self
            .predictor
            .code_symbol(Alphabet::Index, contexts, symbol);
        if let Some(id) = symbol.checked_sub(FIRST_ID_SYMBOL) {
            return self.append_value(origin.column, id, output);
        }
        let (lines, start) = (self.predictor.get_last_lines(), output.len());
        match symbol {
            TEXT_SYMBOL => self.code_text(origin, value, output)?,
            _ => self.code_literal(origin.column, 0, origin.reference, value, output)?,
        }
        let id = self
            .dictionaries
            .insert_value(origin.column, &output[start..], self.is_encoder());
        if let Some(id) = id {
            self.predictor.replace_escape(lines, FIRST_ID_SYMBOL + id);
        }
        Ok(CodedValue { id, is_new: true })
    }

    /// Appends the value with `id` in the dictionary of `column` to `output`.
    #[inline]
    pub fn append_value(
        &mut self,
        column: u64,
        id: u32,
        output: &mut Vec<u8>,
    ) -> Result<CodedValue, DecodeError> {
        let Some(value) = self.dictionaries.use_value(column, id) else {
            return Err(DecodeError::Invalid("dictionary id"));
        };
        output.extend_from_slice(value);
        let byte_count = value.len() as u64;
        self.reserve_output(byte_count)?;
        Ok(CodedValue {
            id: Some(id),
            is_new: false,
        })
    }
}
