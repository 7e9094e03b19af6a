//! Keys and values.

use super::{Executor, Verdict, ensure};
use crate::MAX_QUANTITY;
use crate::json::value::{are_values_equal, parse_integer};
use crate::operation::{Condition, Mutation, ValueChange};
use crate::reason::{CONDITION_FAILED, OVERFLOW};

impl Executor<'_> {
    pub(super) fn transact_values(
        &mut self,
        conditions: &[Condition<'_>],
        mutations: &[Mutation<'_>],
    ) -> Verdict {
        for condition in conditions {
            let slot = self.take_slot();
            let is_met = match (self.transaction.get(slot), condition.expected) {
                (Some(value), Some(expected)) => are_values_equal(value, expected),
                (value, expected) => value == expected,
            };
            ensure(is_met, CONDITION_FAILED)?;
        }
        // `overflow` is reported only if no later mutation fails for another reason.
        let mut verdict = Ok(());
        for mutation in mutations {
            match self.mutate_value(mutation) {
                Err(OVERFLOW) => verdict = Err(OVERFLOW),
                result => result?,
            }
        }
        verdict
    }

    pub fn mutate_value(&mut self, mutation: &Mutation<'_>) -> Verdict {
        let slot = self.take_slot();
        match mutation.change {
            ValueChange::Put(value) => self.transaction.put(slot, value),
            ValueChange::Delete => self.transaction.delete(slot),
            ValueChange::Add(delta) => {
                let counter = self.transaction.get(slot).map_or(Some(0), parse_integer);
                let sum = counter.ok_or(CONDITION_FAILED)?.saturating_add(delta);
                ensure(sum.unsigned_abs() <= MAX_QUANTITY, OVERFLOW)?;
                self.transaction.put(slot, sum.to_string().as_bytes());
            }
        }
        Ok(())
    }
}
