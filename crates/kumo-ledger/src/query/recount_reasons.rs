//! Says why a stock row needs a recount.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::rows::RecountCauses;

/// One cause of `needs_recount`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecountReason {
    /// A stable identifier, such as `concurrent` or `shortfall`.
    pub code: String,
    /// A sentence for a clerk.
    pub message: String,
}

const MESSAGES: &[(RecountCauses, &str)] = &[
    (
        RecountCauses::CONCURRENT,
        "It is unknown whether a count came before or after a movement or another count.",
    ),
    (
        RecountCauses::STALE_COUNT,
        "The stock moved while its count was being entered.",
    ),
    (
        RecountCauses::REJECTED_ENTRY,
        "A count or a movement was saved but rejected, so the figure omits it.",
    ),
    (
        RecountCauses::REPEATED_RECEIPT,
        "A shipment may have been received twice.",
    ),
    (
        RecountCauses::DECISION,
        "An entry was corrected or reversed after a count, or on two devices, which may both have entered its replacement. Or a dispatch was amended without its receipt: check the goods in transit and the losses.",
    ),
    (
        RecountCauses::POSSIBLE_RETRY,
        "A write that was sent again may count twice.",
    ),
    (
        RecountCauses::REQUESTED,
        "The writer of an entry asked for a recount, or a device that could take these goods was removed, wiped or restored.",
    ),
    (
        RecountCauses::EXCESS_GOODS,
        "More goods arrived than were sent.",
    ),
    (
        RecountCauses::SHORTFALL,
        "More goods left than the ledger had, so a receipt may be missing.",
    ),
    (
        RecountCauses::LATE_DISPATCH,
        "A dispatch was recorded after its receipt, so a count may already include it.",
    ),
    (
        RecountCauses::STRAY_RECEIPT,
        "Goods were received under a waybill that may belong to another shipment, or may have been received before.",
    ),
    (
        RecountCauses::UNCERTAIN_TIME,
        "A movement's time does not tell whether the last count includes it.",
    ),
    (
        RecountCauses::EARLIER_RULES,
        "Entries of several devices leave the figure in doubt. Rules before version 5 kept no cause.",
    ),
];

pub(super) fn list_reasons(causes: RecountCauses) -> Vec<RecountReason> {
    let describe_cause = |(name, cause): (&str, _)| {
        let (_, message) = MESSAGES.iter().find(|(other, _)| *other == cause)?;
        Some(RecountReason {
            code: name.to_ascii_lowercase(),
            message: (*message).to_owned(),
        })
    };
    causes.iter_names().filter_map(describe_cause).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cause_has_a_message() {
        assert_eq!(
            list_reasons(RecountCauses::all()).len(),
            RecountCauses::all().iter().count()
        );
    }
}
