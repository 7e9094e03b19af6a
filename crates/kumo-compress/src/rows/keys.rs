//! Codes a key as its first byte, which usually selects a table, and components that zero bytes separate.
//! A short binary key, such as a hash, is a number instead, coded as its difference from the previous key.

use kumo_log::DecodeError;
use xxhash_rust::xxh3::xxh3_64;

use crate::model::{Alphabet, Contexts, Domain, Model, Origin, hash_parts};

/// The last component may contain zero bytes.
const MAX_COMPONENT_COUNT: usize = 4;
/// The table of the empty key.
const NO_TABLE: u64 = 256;
/// Replaces the hash of a component that is in no dictionary, and so is unlikely to recur.
const UNIQUE_COMPONENT: u64 = 1;

/// Hashes of the parts of a key that predict its value. They are 0 if the key has too few components.
#[derive(Clone, Copy, Default)]
pub struct KeyFeatures {
    pub table: u64,
    /// The first component.
    pub prefix: u64,
    /// The second component.
    pub middle: u64,
    /// Every component but the first.
    pub suffix: u64,
}

impl KeyFeatures {
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        let (table, components) = split_table(key);
        let Some(length) = memchr::memchr(0, components) else {
            return Self {
                table,
                ..Self::default()
            };
        };
        let suffix = &components[length + 1..];
        Self {
            table,
            prefix: xxh3_64(&components[..length]),
            middle: memchr::memchr(0, suffix).map_or(0, |length| xxh3_64(&suffix[..length])),
            suffix: xxh3_64(suffix),
        }
    }
}

fn split_table(key: &[u8]) -> (u64, &[u8]) {
    key.split_first()
        .map_or((NO_TABLE, key), |(&table, rest)| (table.into(), rest))
}

#[derive(Default)]
struct Component {
    bytes: Vec<u8>,
    hash: u64,
}

/// The previous key.
#[derive(Default)]
pub struct KeyModel {
    key: Vec<u8>,
    table: u64,
    components: [Component; MAX_COMPONENT_COUNT],
    /// Two bits each for the indexes of the last component and the first new one, then a bit for a new table.
    header: u32,
    /// Whether the key was coded as a number. The other fields then describe the last one that was not.
    is_number: bool,
    /// Whether the last difference of two numbers was small, as between serial numbers.
    is_in_run: bool,
}

impl KeyModel {
    pub fn code_key(&mut self, model: &mut Model, key: &[u8]) -> Result<&[u8], DecodeError> {
        let length = self.key.len();
        let is_number =
            key.len() == length && key > &self.key[..] && (self.is_number || !key.is_ascii());
        let context = [Domain::Key.hash_member(2), self.table];
        self.is_number = length <= size_of::<u64>()
            && model
                .predictor
                .code_flag(context, is_number && key[0] == self.key[0]);
        if !self.is_number {
            return self.code_components(model, key);
        }
        model.reserve_output(length as u64)?;
        let to_number =
            |key: &[u8]| (key.iter()).fold(0, |number, &byte| number << 8 | u64::from(byte));
        let previous = to_number(&self.key);
        let context = [
            Domain::Key.hash_member(3),
            self.table,
            self.is_in_run.into(),
        ];
        let difference =
            (model.predictor).code_count(context, to_number(key).wrapping_sub(previous));
        self.is_in_run = difference <= u8::MAX.into();
        let bytes = previous.wrapping_add(difference).to_be_bytes();
        self.key.copy_from_slice(&bytes[bytes.len() - length..]);
        Ok(&self.key)
    }

    fn code_components(&mut self, model: &mut Model, key: &[u8]) -> Result<&[u8], DecodeError> {
        let (table, rest) = split_table(key);
        let (mut inputs, mut last_index) = ([&[][..]; MAX_COMPONENT_COUNT], 0);
        for (index, component) in rest
            .splitn(MAX_COMPONENT_COUNT, |&byte| byte == 0)
            .enumerate()
        {
            (inputs[index], last_index) = (component, index);
        }
        let shared_count = (0..last_index)
            .take_while(|&index| inputs[index] == self.components[index].bytes)
            .count();
        let header = (last_index << 3 | shared_count << 1) as u32 | u32::from(table != self.table);
        let class = hash_parts([Domain::Key.hash_member(0), self.table]);
        let last_hash = self.components[self.header as usize >> 3].hash;
        let contexts = Contexts::new(class, [self.header.into()], [last_hash]);
        self.header = model
            .predictor
            .code_symbol(Alphabet::Bits(5), &contexts, header);
        if self.header & 1 != 0 {
            self.table = model
                .predictor
                .coder
                .code_uniform(table as usize, NO_TABLE as usize + 1)
                as u64;
        }
        let (last_index, shared_count) = (self.header as usize >> 3, self.header as usize >> 1 & 3);

        self.key.clear();
        self.key.extend(u8::try_from(self.table).ok());
        model.reserve_output((self.key.len() + last_index) as u64)?;
        let mut parent_hash = UNIQUE_COMPONENT;
        for (index, component) in self.components[..=last_index].iter_mut().enumerate() {
            self.key.extend((index > 0).then_some(0));
            if index < shared_count {
                model.reserve_output(component.bytes.len() as u64)?;
                self.key.extend_from_slice(&component.bytes);
            } else {
                let column = hash_parts([Domain::Key.hash_member(1), self.table, index as u64]);
                let sparse = [
                    component.hash,
                    hash_parts([parent_hash, component.hash]),
                    parent_hash,
                ];
                let contexts = Contexts::new(column, [0], sparse);
                let origin = Origin {
                    reference: &component.bytes,
                    ..Origin::from_column(column)
                };
                let start = self.key.len();
                let coded = model.code_value(origin, &contexts, inputs[index], &mut self.key)?;
                self.key[start..].clone_into(&mut component.bytes);
                component.hash = coded
                    .id
                    .map_or(UNIQUE_COMPONENT, |id| hash_parts([id.into()]));
            }
            parent_hash = component.hash;
        }
        Ok(&self.key)
    }
}
