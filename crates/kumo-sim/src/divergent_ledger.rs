//! The application of [`Defect::DivergentApplication`](crate::Defect::DivergentApplication).

use kumo_ledger::Ledger;
use kumo_view::{Application, Context, KeyList, Outcome, Reason, Transaction};

/// The ledger, except that the third entry of each log has no effect.
pub(crate) struct DivergentLedger;

impl Application for DivergentLedger {
    fn name(&self) -> &'static str {
        Ledger.name()
    }

    fn rules_version(&self) -> u32 {
        Ledger.rules_version()
    }

    fn get_request_version(&self, rules_version: u32) -> u32 {
        Ledger.get_request_version(rules_version)
    }

    fn reasons(&self) -> &'static [Reason] {
        Ledger.reasons()
    }

    fn declare_keys(&self, operation: &[u8], keys: &mut KeyList) {
        Ledger.declare_keys(operation, keys);
    }

    fn record_rejection(
        &self,
        operation: &[u8],
        reason: Reason,
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> bool {
        Ledger.record_rejection(operation, reason, context, transaction)
    }

    fn apply(
        &self,
        operation: &[u8],
        context: &Context<'_>,
        transaction: &mut dyn Transaction,
    ) -> Outcome {
        match context.id.index {
            2 => Outcome::Applied,
            _ => Ledger.apply(operation, context, transaction),
        }
    }
}
