//! Keys and values.

use kumo_schema::patch::apply_merge_patch;
use kumo_schema::value::{are_values_equal, parse_integer};

use super::{Executor, quote_name};
use crate::MAX_VALUE_BYTES;
use crate::operation::{Condition, Mutation, ValueChange};
use crate::reason::{CONDITION_FAILED, OVERFLOW};
use crate::rows::Table;

impl Executor<'_> {
    pub(super) fn transact_values(
        &mut self,
        conditions: &[Condition<'_>],
        mutations: &[Mutation<'_>],
    ) {
        for condition in conditions {
            let Some(slot) = self.take_large_slot(Table::Value, condition.key) else {
                return;
            };
            let is_met = match (self.transaction.get(slot), condition.expected) {
                (Some(value), Some(expected)) => are_values_equal(value, expected),
                (value, expected) => value == expected,
            };
            if !is_met {
                self.reject(CONDITION_FAILED, || {
                    format!(
                        "the condition on key {} does not hold",
                        quote_name(condition.key)
                    )
                });
            }
        }
        mutations
            .iter()
            .for_each(|mutation| self.mutate_value(mutation));
    }

    pub(super) fn patch_value(&mut self, key: &[u8], patch: &[u8]) {
        let Some(slot) = self.take_large_slot(Table::Value, key) else {
            return;
        };
        match apply_merge_patch(self.transaction.get(slot), patch) {
            value if value.len() <= MAX_VALUE_BYTES => self.transaction.put(slot, &value),
            value => self.reject(OVERFLOW, || {
                format!(
                    "the value of key {} would have {} bytes; the limit is {MAX_VALUE_BYTES}",
                    quote_name(key),
                    value.len()
                )
            }),
        }
    }

    pub(super) fn mutate_value(&mut self, mutation: &Mutation<'_>) {
        let Some(slot) = self.take_large_slot(Table::Value, mutation.key) else {
            return;
        };
        match mutation.change {
            ValueChange::Put(value) => self.transaction.put(slot, value),
            ValueChange::Delete => self.transaction.delete(slot),
            ValueChange::Add(delta) => {
                match self.transaction.get(slot).map_or(Some(0), parse_integer) {
                    Some(counter) => {
                        let sum = self.add_quantity(counter, delta);
                        self.transaction.put(slot, sum.to_string().as_bytes());
                    }
                    None => self.reject(CONDITION_FAILED, || {
                        format!(
                            "the value of key {} is no integer",
                            quote_name(mutation.key)
                        )
                    }),
                }
            }
        }
    }
}
