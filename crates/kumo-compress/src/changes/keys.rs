//! Codes a key against the previous one. Its first byte selects a table, and zero bytes separate its components.

use kumo_log::DecodeError;

use super::Model;
use super::literals::count_common_prefix;
use super::strings::StringContext;
use super::suffixes::{Occurrence, Suffixes};
use super::symbols::refine_context;

/// The forms of a key. This one has the previous key's first component, and a suffix that an earlier group had.
const KNOWN_SUFFIX: u32 = 0;
/// The previous key's first component, and then components.
const NEW_SUFFIX: u32 = 1;
/// One component, which is coded against the previous key.
const NAME: u32 = 2;
/// The previous key with a greater number in its last bytes.
const INCREMENT: u32 = 3;
/// Other bytes, and then such a number.
const BINARY: u32 = 4;
/// These two are followed by their value, and then by another form.
const NEW_GROUP: u32 = 5;
const NEW_TABLE: u32 = 6;

const NUMBER_BYTES: usize = size_of::<u64>();
/// Later components of a suffix share the column of this one.
const MAX_COMPONENT_INDEX: u64 = 3;
const KEY_DOMAIN: u64 = 0x4e75;

/// The previous key.
#[derive(Default)]
pub struct KeyModel {
    key: Vec<u8>,
    /// The length of its table and its group, with the zero byte, or 0 if it has no group.
    group_length: usize,
    column: u64,
    /// The last forms, the newest lowest.
    forms: u64,
    /// The bit count of the last increment.
    increment_bits: u64,
    previous_key: Vec<u8>,
    names: [Vec<u8>; 3],
    pub suffixes: Suffixes,
}

impl KeyModel {
    /// Codes `input`, which must not be empty.
    #[inline]
    pub fn code_key(
        &mut self,
        model: &mut Model,
        input: &[u8],
    ) -> Result<(&[u8], Occurrence), DecodeError> {
        let mut starts_group = false;
        for _ in 0..3 {
            let (form, position) = match model.is_encoder() {
                true => self.select_form(input),
                false => (0, 0),
            };
            let general = refine_context(self.column, self.forms & 15);
            let state = (self.forms & 0xff0) << 4 | self.suffixes.classify_progress();
            let form = (model.symbols).code_symbol([refine_context(general, state), general], form);
            self.forms = self.forms << 4 | u64::from(form);
            let mut occurrence = Occurrence::default();
            match form {
                KNOWN_SUFFIX => {
                    let suffix;
                    (suffix, occurrence) =
                        (self.suffixes.code_position(&mut model.symbols, position))
                            .ok_or(DecodeError::Invalid("suffix of a key"))?;
                    self.key.truncate(self.group_length);
                    self.key.extend_from_slice(suffix);
                }
                NEW_SUFFIX => occurrence = self.code_suffix(model, input)?,
                NAME => self.code_name(model, input)?,
                INCREMENT => self.code_increment(model, input),
                BINARY => self.code_binary(model, input)?,
                NEW_GROUP => {
                    self.code_group(model, input)?;
                    starts_group = true;
                    continue;
                }
                _ => {
                    let table = model
                        .symbols
                        .coder
                        .code_bits(input.first().copied().unwrap_or(0).into(), 8);
                    *self = Self {
                        key: vec![table as u8],
                        column: refine_context(KEY_DOMAIN, table),
                        ..Self::default()
                    };
                    continue;
                }
            }
            model.reserve_output(self.key.len() as u64)?;
            occurrence.starts_group = starts_group;
            return Ok((&self.key, occurrence));
        }
        Err(DecodeError::Invalid("form of a key"))
    }

    /// Returns the form of `key`, and the position of a known suffix.
    #[inline]
    fn select_form(&self, key: &[u8]) -> (u32, usize) {
        if self.group_length > 0
            && let Some(suffix) = key.strip_prefix(&self.key[..self.group_length])
        {
            return match self.suffixes.find_position(suffix) {
                Some(position) => (KNOWN_SUFFIX, position),
                None => (NEW_SUFFIX, 0),
            };
        }
        if key.first() != self.key.first() {
            return (NEW_TABLE, 0);
        }
        let is_binary = !is_text(&key[1..])
            || (self.forms as u32 & 15 == INCREMENT && key.len() <= NUMBER_BYTES);
        let form = match is_binary {
            true if key.len() == self.key.len()
                && count_common_prefix(key, &self.key) >= find_number_start(key) =>
            {
                INCREMENT
            }
            true => BINARY,
            false if key[1..].contains(&0) => NEW_GROUP,
            false => NAME,
        };
        (form, 0)
    }

    fn code_name(&mut self, model: &mut Model, input: &[u8]) -> Result<(), DecodeError> {
        let [name, reference, output] = &mut self.names;
        decrement_bytes(input.get(1..).unwrap_or_default(), name);
        decrement_bytes(self.key.get(1..).unwrap_or_default(), reference);
        output.clear();
        model.code_literal(refine_context(self.column, !0), reference, name, output)?;
        self.key.truncate(1);
        self.key
            .extend(output.iter().map(|byte| byte.wrapping_add(1)));
        self.group_length = 0;
        Ok(())
    }

    fn code_group(&mut self, model: &mut Model, input: &[u8]) -> Result<(), DecodeError> {
        self.previous_key.clone_from(&self.key);
        self.key.truncate(1);
        self.code_component(model, (0, None), input)?;
        self.key.push(0);
        self.group_length = self.key.len();
        self.suffixes.start_group();
        Ok(())
    }

    fn code_suffix(&mut self, model: &mut Model, input: &[u8]) -> Result<Occurrence, DecodeError> {
        self.previous_key.clone_from(&self.key);
        self.key.truncate(self.group_length);
        let (mut index, mut id) = (1, None);
        loop {
            id = self.code_component(model, (index, id), input)?;
            let has_next = self.key.len() < input.len();
            if !(model.symbols).code_flag([refine_context(self.column, !1 - index)], has_next) {
                return Ok(self.suffixes.add_suffix(&self.key[self.group_length..]));
            }
            model.reserve_output(1)?;
            model.symbols.coder.check_input()?;
            self.key.push(0);
            index = (index + 1).min(MAX_COMPONENT_INDEX);
        }
    }

    /// Appends the component of `input` that follows the key so far. Returns its id, unless it is the previous key's.
    fn code_component(
        &mut self,
        model: &mut Model,
        (index, previous_id): (u64, Option<u32>),
        input: &[u8],
    ) -> Result<Option<u32>, DecodeError> {
        let [name, reference, output] = &mut self.names;
        decrement_bytes(get_component(input, self.key.len()), name);
        let is_sibling = self.previous_key.starts_with(&self.key);
        let previous = get_component(
            &self.previous_key,
            if is_sibling {
                self.key.len()
            } else {
                usize::MAX
            },
        );
        decrement_bytes(previous, reference);
        let column = refine_context(self.column, !8 - index);
        let hint = (self.forms & 0xf0) << 1 | u64::from(is_sibling);
        let history = refine_context(column, hint << 16 | self.increment_bits & 15);
        let is_repeated =
            !previous.is_empty() && (model.symbols).code_flag([history], name == reference);
        if index == 1 {
            self.increment_bits = self.increment_bits << 1 | u64::from(is_repeated);
        }
        if is_repeated {
            model.reserve_output(previous.len() as u64)?;
            self.key.extend_from_slice(previous);
            return Ok(None);
        }
        let sibling_id = model.find_string_id(reference).filter(|_| is_sibling);
        let context = StringContext {
            column,
            hint,
            predecessor: sibling_id
                .or(previous_id)
                .map(|id| u64::from(id) << 1 | u64::from(is_sibling)),
            reference,
        };
        output.clear();
        let id = model.code_string(context, name, output)?;
        self.key
            .extend(output.iter().map(|byte| byte.wrapping_add(1)));
        Ok(id)
    }

    fn code_increment(&mut self, model: &mut Model, input: &[u8]) {
        let start = find_number_start(&self.key);
        let previous = read_number(&self.key[start..]);
        let increment = read_number(input.get(start..).unwrap_or_default()).wrapping_sub(previous);
        let general = refine_context(self.column, !16);
        let contexts = [refine_context(general, self.increment_bits / 4), general];
        let increment = model.symbols.code_number(contexts, increment);
        self.increment_bits = crate::model::count_bits(increment);
        write_number(previous.wrapping_add(increment), &mut self.key[start..]);
        self.group_length = 0;
    }

    fn code_binary(&mut self, model: &mut Model, input: &[u8]) -> Result<(), DecodeError> {
        let [_, reference, output] = &mut self.names;
        reference.clear();
        reference.extend_from_slice(
            self.key
                .get(1..find_number_start(&self.key))
                .unwrap_or_default(),
        );
        let predecessor = model.find_string_id(reference).map(u64::from);
        // The tables that are keyed by an entry's id have the same logs.
        let context = StringContext {
            column: refine_context(KEY_DOMAIN, !0),
            hint: self.column,
            predecessor,
            reference,
        };
        let (stem, digits) = input.split_at(find_number_start(input));
        output.clear();
        model.code_string(context, stem.get(1..).unwrap_or_default(), output)?;
        let length = model
            .symbols
            .code_count(refine_context(self.column, !17), digits.len() as u64);
        let number = model
            .symbols
            .code_count(refine_context(self.column, !18), read_number(digits));
        self.key.truncate(1);
        self.key.extend_from_slice(output);
        self.key.extend_from_slice(
            &number.to_be_bytes()[NUMBER_BYTES - length.min(NUMBER_BYTES as u64) as usize..],
        );
        self.group_length = 0;
        Ok(())
    }
}

/// Whether `key` may consist of names, as opposed to hashes and big-endian numbers.
fn is_text(key: &[u8]) -> bool {
    let is_printable = |byte: &u8| *byte == 0 || (b' '..=0x7f).contains(byte);
    let has_empty_names = || key.windows(3).any(|bytes| bytes == [0; 3]);
    (key.len() >= NUMBER_BYTES || key.iter().all(is_printable)) && !has_empty_names()
}

/// The ledger stores each byte of a name plus 1. Without that, it is the text that values have.
fn decrement_bytes(input: &[u8], output: &mut Vec<u8>) {
    output.clear();
    output.extend(input.iter().map(|byte| byte.wrapping_sub(1)));
}

fn get_component(key: &[u8], start: usize) -> &[u8] {
    let rest = key.get(start..).unwrap_or_default();
    &rest[..memchr::memchr(0, rest).unwrap_or(rest.len())]
}

/// The number of a binary key is its last bytes, without its table.
fn find_number_start(key: &[u8]) -> usize {
    key.len().saturating_sub(NUMBER_BYTES).max(1).min(key.len())
}

fn read_number(bytes: &[u8]) -> u64 {
    (bytes.iter()).fold(0, |number, &byte| number << 8 | u64::from(byte))
}

fn write_number(number: u64, bytes: &mut [u8]) {
    bytes.copy_from_slice(&number.to_be_bytes()[NUMBER_BYTES - bytes.len()..]);
}
