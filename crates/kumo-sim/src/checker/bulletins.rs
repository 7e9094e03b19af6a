//! A bulletin states only confirmed facts (P2), and never makes a precheck accept more.

use std::ops::ControlFlow;

use kumo_log::{Hash, Payload};
use kumo_view::{HistoryItem, Reason, Rows, ViewReader};

use super::{CheckError, Checker};
use crate::Violation;
use crate::violation::{ensure, violation};

pub(super) fn hash_entry(bytes: &[u8]) -> Hash {
    Hash::compute("simulated entry", &[bytes])
}

impl Checker {
    /// If the unconfirmed `item` of `view` has a decision, that is the confirmed result of exactly its bytes.
    pub(super) fn check_decision(
        &self,
        view: &ViewReader,
        item: &HistoryItem,
    ) -> Result<(), Violation> {
        let Some(decision) = view.find_reported_decision(item.id) else {
            return Ok(());
        };
        let (id, position) = (item.id, decision.position as usize);
        let expected = self.confirmed.get(position);
        ensure!(
            expected == Some(&(id, decision.outcome)),
            StablePrefix,
            "{id} has the decision {decision:?}, and that position has {expected:?}"
        );
        ensure!(
            self.confirmed_hashes[position] == hash_entry(item.bytes()),
            StablePrefix,
            "{id} has the decision of another branch"
        );
        Ok(())
    }

    /// If `item` was saved with a precheck, its writer's view has applied it, or has found it to be a retry.
    pub(super) fn check_precheck(&self, item: &HistoryItem) -> Result<(), Violation> {
        if let Payload::Operation {
            bytes,
            writer_applied: false,
            request,
        } = item.entry().payload
            && !matches!(
                request,
                Some(kumo_log::Request::Duplicate | kumo_log::Request::LateCopy { .. })
            )
            && item.outcome.reason() != Some(Reason::DUPLICATE)
        {
            ensure!(
                !self.ledger.has_precheck(bytes),
                ExactlyOnce,
                "{} has passed a precheck, although its writer's view rejects it",
                item.id
            );
        }
        Ok(())
    }

    /// Each urgent row of `view` is one of a confirmed view that it has not reached.
    pub(super) fn check_urgent_rows(&self, view: &ViewReader) -> Result<(), CheckError> {
        let mut rows = Vec::new();
        view.urgent_rows().scan(&[], None, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        })?;
        let later_models = &self.models[view.chain().checkpoint_count() as usize + 1..];
        for model in later_models.iter().rev() {
            if rows.is_empty() {
                break;
            }
            let confirmed_rows = view.application().list_urgent_rows(&model.replay)?;
            rows.retain(|row| !confirmed_rows.contains(row));
        }
        match rows.first() {
            Some(row) => {
                Err(violation!(StablePrefix, "no later view has the urgent row {row:?}").into())
            }
            None => Ok(()),
        }
    }
}
