//! Codes a byte string by its id, as tokens, or as a literal.

use kumo_log::DecodeError;

use super::Model;
use super::dictionary::Dictionary;
use super::symbols::{SYMBOL_COUNT, refine_context};
use crate::model::tokenizer::{TokenKind, is_text, read_token};

/// A column adds this many strings to the dictionary, and [`STRINGS_PER_HIT`] more for each one that recurs.
const INITIAL_STRING_COUNT: u32 = 2_048;
const STRINGS_PER_HIT: u32 = 2;
const COLUMN_INDEX_BITS: u32 = 10;
/// The classes of tokens. Each has a dictionary, and the words of each group of scripts have a class of their own.
const END: u32 = 0;
const SEPARATOR: u32 = 1;
const NUMBER: u32 = 2;
const FIRST_WORD: u32 = 3;
/// Later words after a separator share their context.
const MAX_WORD_INDEX: u64 = 12;
/// Separates the contexts that all columns share from those of columns.
const TOKEN_DOMAIN: u64 = 0x70ce;

/// The strings of all columns, and the tokens of all texts.
pub struct Vocabulary {
    strings: Dictionary,
    tokens: [Dictionary; SYMBOL_COUNT as usize],
    /// By the hash of a column, how many more strings it has added than its hits have earned.
    debts: Vec<i32>,
}

impl Default for Vocabulary {
    fn default() -> Self {
        Self {
            strings: Dictionary::default(),
            tokens: Default::default(),
            debts: vec![0; 1 << COLUMN_INDEX_BITS],
        }
    }
}

/// What predicts a string.
#[derive(Clone, Copy)]
pub struct StringContext<'a> {
    pub column: u64,
    /// A common value that predicts whether it is new.
    pub hint: u64,
    /// A rare value that predicts the string itself.
    pub predecessor: Option<u64>,
    /// A string with which a new one may share a prefix.
    pub reference: &'a [u8],
}

impl Model {
    #[inline]
    pub fn find_string_id(&self, string: &[u8]) -> Option<u32> {
        self.vocabulary.strings.find_id(string)
    }

    /// Codes `input`, and appends it to `output`. Returns its id, if it has one.
    pub fn code_string(
        &mut self,
        context: StringContext<'_>,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<u32>, DecodeError> {
        let column = context.column;
        let [ids, successors] = [0, 1].map(|part| refine_context(column.rotate_left(2), part));
        if self.vocabulary.strings.is_full() {
            self.vocabulary.strings = Dictionary::default();
        }
        let expected = (self.is_encoder()).then(|| self.vocabulary.strings.find_id(input));
        let (expected, start) = (expected.flatten(), output.len());
        let predecessor = (context.predecessor).map(|value| refine_context(successors, value));
        let mut id = predecessor
            .and_then(|context| {
                (self.successors).code_successor(&mut self.symbols, [successors, context], expected)
            })
            .or_else(|| {
                (self.symbols).code_id([refine_context(ids, context.hint), ids], [ids], expected)
            });
        let debt = &mut self.vocabulary.debts[(column >> (u64::BITS - COLUMN_INDEX_BITS)) as usize];
        if let Some(id) = id {
            *debt = debt.saturating_sub_unsigned(STRINGS_PER_HIT);
            output.extend_from_slice(self.vocabulary.strings.get_string(id).ok_or(UNKNOWN_ID)?);
            self.reserve_output((output.len() - start) as u64)?;
        } else {
            let is_added = *debt < INITIAL_STRING_COUNT as i32;
            *debt += i32::from(is_added);
            self.code_new_string(column, context.reference, input, output)?;
            id = (is_added.then(|| self.vocabulary.strings.insert_string(&output[start..])))
                .flatten();
            id.inspect(|&id| self.symbols.add_id([ids], id));
        }
        if let Some((context, id)) = predecessor.zip(id) {
            self.successors.add_successor(context, id);
        }
        Ok(id)
    }

    /// Codes `input` without the dictionary of strings, and appends it to `output`.
    pub fn code_new_string(
        &mut self,
        column: u64,
        reference: &[u8],
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        match (self.symbols).code_flag([refine_context(column.rotate_left(3), 0)], is_text(input)) {
            true => self.code_text(column, input, output),
            false => self.code_literal(column, reference, input, output),
        }
    }

    fn code_text(
        &mut self,
        column: u64,
        mut input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), DecodeError> {
        // The last separator identifies a member of JSON, and the one before it an element of a list.
        let (mut field, mut separators) = (refine_context(column, TOKEN_DOMAIN), [0; 3]);
        let (mut place, mut previous_token) = (field, field);
        let (mut previous_class, mut word_class, mut word_index) = (END, END, 0);
        loop {
            let (kind, token) = read_token(&mut input);
            let general = refine_context(field, previous_class.into());
            let specific = refine_context(
                place,
                (word_index << 8) + u64::from(previous_class << 4 | word_class),
            );
            let class = self
                .symbols
                .code_symbol([specific, general], classify_token(kind, token));
            self.symbols.coder.check_input()?;
            if class == END {
                return Ok(());
            }
            if class >= NUMBER && previous_class >= NUMBER {
                self.reserve_output(1)?;
                output.push(b' ');
            }
            let id = self.code_token(class, [place, field, previous_token], token, output)?;
            previous_token = refine_context(
                TOKEN_DOMAIN + u64::from(class),
                id.map_or(u64::MAX, u64::from),
            );
            if class == SEPARATOR {
                field = previous_token;
                place = separators.into_iter().fold(field, refine_context);
                (separators, word_index) = ([field, separators[0], separators[1]], 0);
            } else {
                word_index = (word_index + 1).min(MAX_WORD_INDEX);
                word_class = if class == NUMBER { word_class } else { class };
            }
            previous_class = class;
        }
    }

    #[inline(always)]
    fn code_token(
        &mut self,
        class: u32,
        [place, field, previous_token]: [u64; 3],
        token: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<u32>, DecodeError> {
        let dictionary = &mut self.vocabulary.tokens[class as usize];
        if dictionary.is_full() {
            *dictionary = Dictionary::default();
        }
        let expected = (self.symbols.coder.is_encoder()).then(|| dictionary.find_id(token));
        let (expected, start) = (expected.flatten(), output.len());
        let [place, local, shared, predecessor] = [place, field, TOKEN_DOMAIN, previous_token]
            .map(|context| refine_context(context.rotate_left(4), class.into()));
        let symbols = &mut self.symbols;
        let mut id = match class {
            SEPARATOR => symbols.code_id([place, local, shared], [place, local, shared], expected),
            NUMBER => symbols.code_id([local, shared], [local, shared], expected),
            _ => (self.successors.code_successor(
                symbols,
                [
                    refine_context(field, (previous_token == field).into()),
                    predecessor,
                ],
                expected,
            ))
            .or_else(|| symbols.code_id([local, shared], [shared], expected)),
        };
        if let Some(id) = id {
            output.extend_from_slice(dictionary.get_string(id).ok_or(UNKNOWN_ID)?);
            self.reserve_output((output.len() - start) as u64)?;
        } else {
            if class == NUMBER {
                self.code_literal(local, &[], token, output)?;
            } else {
                let length = self
                    .symbols
                    .code_count(refine_context(shared, 0), token.len() as u64);
                let length = self.reserve_output(length)?;
                self.code_characters(shared, 0..length, token, output)?;
            }
            id = self.vocabulary.tokens[class as usize].insert_string(&output[start..]);
            match (id, class) {
                (Some(id), SEPARATOR) => self.symbols.add_id([place, local, shared], id),
                (Some(id), NUMBER) => self.symbols.add_id([local, shared], id),
                (Some(id), _) => self.symbols.add_id([shared], id),
                (None, _) => {}
            }
        }
        if let Some(id) = id.filter(|_| class >= FIRST_WORD) {
            self.successors.add_successor(predecessor, id);
        }
        // Each token uses some of the limit, so that a damaged text ends.
        match output.len() > start {
            true => Ok(id),
            false => Err(DecodeError::Invalid("empty token")),
        }
    }
}

pub const UNKNOWN_ID: DecodeError = DecodeError::Invalid("id in a dictionary");

fn classify_token(kind: TokenKind, token: &[u8]) -> u32 {
    match (kind, token) {
        (TokenKind::End, _) => END,
        (TokenKind::Separator, _) => SEPARATOR,
        (TokenKind::Number, _) => NUMBER,
        (TokenKind::Word, _) => {
            FIRST_WORD
                + match *token {
                    // Greek, Cyrillic, Armenian and Hebrew, Arabic, the scripts of India, and all later ones.
                    [0xcd..=0xcf, ..] => 1,
                    [0xd0..=0xd3, ..] => 2,
                    [0xd4..=0xd7, ..] => 3,
                    [0xd8..=0xdf, ..] => 4,
                    [0xe0, ..] => 5,
                    [0xe1..=0xff, ..] => 6,
                    _ => 0,
                }
        }
    }
}
