//! A serde adapter that limits the heap memory of a decoded record.
//!
//! An item of a list can be one byte long in its encoding and take a hundred in memory, so the size
//! limit of a message does not bound its decoded size. The adapter charges every item of a collection and
//! every string before it is allocated, whatever the record's type.

use std::{cell::Cell, fmt};

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// Charged for each string and collection, for the allocator's rounding.
const ALLOCATION_OVERHEAD_BYTES: usize = 16;

/// The heap bytes that one record may take, and those charged so far.
pub(crate) struct Budget {
    pub limit: usize,
    pub used: Cell<usize>,
    /// Whether the contents of strings count. They cannot exceed the input.
    pub charges_contents: bool,
}

impl Budget {
    pub fn new(limit: usize) -> Self {
        let used = Cell::new(0);
        Self {
            limit,
            used,
            charges_contents: true,
        }
    }

    /// Wraps a deserializer, or a value that serde passes to one or receives from one.
    #[inline]
    pub fn wrap<T>(&self, inner: T) -> Budgeted<'_, T> {
        let budget = self;
        Budgeted { inner, budget }
    }

    #[inline]
    fn charge<E: Error>(&self, byte_count: usize) -> Result<(), E> {
        self.used.set(self.used.get().saturating_add(byte_count));
        match self.used.get() <= self.limit {
            true => Ok(()),
            false => Err(E::custom("the memory budget is exhausted")),
        }
    }
}

/// Forwards to `inner`, and passes the budget on to nested values.
pub(crate) struct Budgeted<'a, T> {
    inner: T,
    budget: &'a Budget,
}

/// The visitor of a list or a map, or its items. Those of a tuple or a struct are not on the heap.
struct Collection<'a, T>(Budgeted<'a, T>);

macro_rules! forward_with_visitor {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(
            self,
            $($argument: $type,)*
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            self.inner.$method($($argument,)* self.budget.wrap(visitor))
        }
    )*};
}

macro_rules! forward_scalars {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method(visitor)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Budgeted<'_, D> {
    type Error = D::Error;

    forward_scalars! {
        deserialize_bool deserialize_char deserialize_f32 deserialize_f64 deserialize_unit
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128
        deserialize_identifier
    }

    forward_with_visitor! {
        deserialize_any() deserialize_ignored_any() deserialize_option()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_unit_struct(name: &'static str)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.budget.charge(ALLOCATION_OVERHEAD_BYTES)?;
        (self.inner).deserialize_seq(Collection(self.budget.wrap(visitor)))
    }

    #[inline]
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.budget.charge(ALLOCATION_OVERHEAD_BYTES)?;
        (self.inner).deserialize_map(Collection(self.budget.wrap(visitor)))
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! charge_strings {
    ($($method:ident($type:ty))*) => {$(
        #[inline]
        fn $method<E: Error>(self, string: $type) -> Result<Self::Value, E> {
            let byte_count = if self.budget.charges_contents { string.len() } else { 0 };
            self.budget.charge(ALLOCATION_OVERHEAD_BYTES + byte_count)?;
            self.inner.$method(string)
        }
    )*};
}

/// Has only the methods that postcard calls. Any other one fails.
impl<'de, V: Visitor<'de>> Visitor<'de> for Budgeted<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    charge_strings! {
        visit_str(&str) visit_borrowed_str(&'de str)
        visit_bytes(&[u8]) visit_borrowed_bytes(&'de [u8])
    }

    #[inline]
    fn visit_unit<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_unit()
    }

    #[inline]
    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    #[inline]
    fn visit_some<D: Deserializer<'de>>(self, content: D) -> Result<V::Value, D::Error> {
        self.inner.visit_some(self.budget.wrap(content))
    }

    #[inline]
    fn visit_newtype_struct<D: Deserializer<'de>>(self, content: D) -> Result<V::Value, D::Error> {
        self.inner.visit_newtype_struct(self.budget.wrap(content))
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, fields: A) -> Result<V::Value, A::Error> {
        self.inner.visit_seq(self.budget.wrap(fields))
    }

    #[inline]
    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<V::Value, A::Error> {
        self.inner.visit_enum(self.budget.wrap(variant))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Budgeted<'_, S> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        self.inner.deserialize(self.budget.wrap(deserializer))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Budgeted<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(self.budget.wrap(seed))
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Budgeted<'a, A> {
    type Error = A::Error;
    type Variant = Budgeted<'a, A::Variant>;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let (tag, content) = self.inner.variant_seed(seed)?;
        Ok((tag, self.budget.wrap(content)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Budgeted<'_, A> {
    type Error = A::Error;

    forward_with_visitor! {
        tuple_variant(length: usize)
        struct_variant(fields: &'static [&'static str])
    }

    #[inline]
    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(self.budget.wrap(seed))
    }
}

impl<T> Collection<'_, T> {
    #[inline]
    fn charge_item<I, E: Error>(&self, item: I) -> Result<I, E> {
        self.0.budget.charge(size_of::<I>()).map(|()| item)
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Collection<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(formatter)
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        (self.0.inner).visit_seq(Collection(self.0.budget.wrap(items)))
    }

    #[inline]
    fn visit_map<A: MapAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        (self.0.inner).visit_map(Collection(self.0.budget.wrap(items)))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Collection<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let item = self.0.next_element_seed(seed)?;
        item.map(|item| self.charge_item(item)).transpose()
    }

    /// serde reserves at most 1 MiB for this hint.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.0.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Collection<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let key = self.0.inner.next_key_seed(self.0.budget.wrap(seed))?;
        key.map(|key| self.charge_item(key)).transpose()
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        let value = self.0.inner.next_value_seed(self.0.budget.wrap(seed))?;
        self.charge_item(value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::codec;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Newtype(Vec<u64>);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Record {
        Unit,
        Newtype(Newtype),
        Tuple([u8; 32], Option<Vec<u64>>),
        Struct { items: Vec<u64> },
        Nested(Vec<Vec<u64>>),
        Map(BTreeMap<u64, Vec<u64>>),
        Strings(String, bytes::Bytes),
    }

    #[test]
    fn every_collection_and_string_is_charged_at_any_depth() {
        let items = || vec![0; 10];
        let list_bytes = ALLOCATION_OVERHEAD_BYTES + 80;
        let nested_bytes = ALLOCATION_OVERHEAD_BYTES + size_of::<Vec<u64>>() + list_bytes;
        let strings = Record::Strings("ab".into(), "cde".into());
        for (record, expected_bytes) in [
            (Record::Unit, 0),
            (Record::Tuple([0; 32], None), 0),
            (Record::Newtype(Newtype(items())), list_bytes),
            (Record::Tuple([0; 32], Some(items())), list_bytes),
            (Record::Struct { items: items() }, list_bytes),
            (Record::Nested(vec![items()]), nested_bytes),
            (Record::Map([(1, items())].into()), 8 + nested_bytes),
            (strings, 2 * ALLOCATION_OVERHEAD_BYTES + 5),
        ] {
            let bytes = codec::encode(&record);
            let decode = |limit| {
                let mut deserializer = postcard::Deserializer::from_bytes(&bytes);
                Record::deserialize(Budget::new(limit).wrap(&mut deserializer)).ok()
            };
            assert_eq!(expected_bytes.checked_sub(1).and_then(decode), None);
            assert_eq!(decode(expected_bytes), Some(record));
        }
    }
}
