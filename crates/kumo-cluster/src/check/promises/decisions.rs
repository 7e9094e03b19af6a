//! P2 for bulletins: a receipt's `decision` is the entry's result in the final order.

use super::Index;
use super::report::{Promise, Report};
use crate::check::record::ReceiptStatus;

pub(super) fn check_decisions(index: &Index<'_>, report: &mut Report) {
    for event in &index.record.events {
        for receipt in event.get_entries() {
            let Some(decision) = &receipt.decision else {
                continue;
            };
            let is_early = receipt.status != Some(ReceiptStatus::Confirmed);
            report.add_count("decisions_ahead_of_the_view", is_early.into());
            // No loss of the node's disk exempts a decided entry, since the hubs have it.
            let is_final = index.find_entry(receipt.id).is_some_and(|entry| {
                (entry.position, &entry.reason) == (decision.position, &decision.reason)
            });
            if !is_final {
                let problem = format!(
                    "the decision of {} differs from the final order",
                    receipt.id
                );
                index.report_event(report, Promise::P2, &problem, event);
            }
        }
    }
}
