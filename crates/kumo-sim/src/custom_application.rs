//! An application with only the required methods, which shows that no promise rests on the ledger.

use kumo_log::Hash;
use kumo_view::{Application, Context, KeyList, Outcome, Reason, Slot, Transaction};

const REFUSED: Reason = Reason::new(0, "refused");
const ROW_COUNT: usize = 8;

/// Hashes each operation into one of a few rows, so that rows and outcomes depend on the whole order.
pub(crate) struct CustomApplication;

impl Application for CustomApplication {
    fn name(&self) -> &'static str {
        "hash-rows"
    }

    fn rules_version(&self) -> u32 {
        1
    }

    fn reasons(&self) -> &'static [Reason] {
        &[REFUSED]
    }

    fn declare_keys(&self, operation: &[u8], keys: &mut KeyList) {
        keys.push(&[b's', (operation.len() % ROW_COUNT) as u8]);
    }

    fn apply(
        &self,
        operation: &[u8],
        _: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        let previous = transaction.get(Slot::declared(0)).unwrap_or_default();
        let Hash(next) = Hash::compute("hash-rows", &[previous, operation]);
        if next[0].is_multiple_of(4) {
            return Outcome::Rejected(REFUSED);
        }
        transaction.put(Slot::declared(0), &next);
        Outcome::Applied
    }
}
